package lineage

import (
	"log/slog"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

func startRegistry(t *testing.T, node *environment.Node) *Registry {
	process := node.Start()
	registry, err := Open(process.FS(), "/lineages", node.ID(), process, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return registry
}

func TestLineageIsSavedOnceTheDiskHasSpace(t *testing.T) {
	cluster := environment.New(1)
	node := cluster.AddNode(1)
	node.Disk().SetFull(true)
	started := startRegistry(t, node).StartLineage()
	cluster.RunFor(time.Minute)
	node.Disk().SetFull(false)
	cluster.RunFor(time.Second)
	node.PowerOff()
	if current := startRegistry(t, node).GetCurrent(1); current != started {
		t.Errorf("the file has lineage %d, expected %d", current, started)
	}
}

func TestFailedSyncOfTheLineagesStopsTheNode(t *testing.T) {
	for _, failingPath := range []string{"/lineages.new", "/"} {
		cluster := environment.New(1)
		node := cluster.AddNode(1)
		var exitError error
		node.OnExit = func(err error) { exitError = err }
		node.Disk().FailNextSync(func(path string) bool { return path == failingPath })
		startRegistry(t, node).Admit(2, []uint64{21})
		if !cluster.RunUntil(func() bool { return exitError != nil }, time.Second) {
			t.Errorf("the node runs after a failed fsync of %s", failingPath)
		}
	}
}
