package lineage

import (
	"errors"
	"log/slog"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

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

// unwritableFS fails each overwrite of a file and, with failsCreation, each creation.
type unwritableFS struct {
	vfs.FS
	failsCreation bool
}

func (unwritableFS) OpenReadWrite(string, vfs.DiskWriteCategory, ...vfs.OpenOption) (vfs.File, error) {
	return nil, syscall.EIO
}

func (f unwritableFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if f.failsCreation {
		return nil, syscall.EIO
	}
	return f.FS.Create(name, category)
}

func TestFailedWriteOfTheLineagesReplacesTheFileOrStopsTheNode(t *testing.T) {
	for _, failsCreation := range []bool{false, true} {
		cluster := environment.New(1)
		node := cluster.AddNode(1)
		var exitError error
		node.OnExit = func(err error) { exitError = err }
		registry := startRegistry(t, node)
		registry.Admit(2, []uint64{21})
		registry.file.files = unwritableFS{registry.file.files, failsCreation}
		registry.Admit(2, []uint64{21, 23})
		cluster.RunFor(time.Second)
		if errors.Is(exitError, syscall.EIO) != failsCreation {
			t.Fatalf("with failsCreation %t, the node's exit error is %v", failsCreation, exitError)
		}
		if !failsCreation {
			node.PowerOff()
			if current := startRegistry(t, node).GetCurrent(2); current != 23 {
				t.Errorf("the file has lineage %d, expected 23", current)
			}
		}
	}
}
