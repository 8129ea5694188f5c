package lineage

import (
	"log/slog"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

func openRegistry(t *testing.T, files vfs.FS) *Registry {
	runtime := platform.NewSystem(func(err error) { t.Error(err) })
	t.Cleanup(runtime.Stop)
	registry, err := Open(files, "/lineages", 1, runtime, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return registry
}

func TestSupersededLineageStaysRefusedAfterAPowerLoss(t *testing.T) {
	files := vfs.NewCrashableMem()
	for index, step := range []struct {
		history    []uint64
		isAdmitted bool
	}{
		{[]uint64{10, 11}, true},
		{[]uint64{10}, false}, // This node never met it, but its successor names it.
		{[]uint64{10, 11}, true},
		{[]uint64{10, 12}, true}, // An old image of the disk.
		{[]uint64{10, 11}, false},
		{[]uint64{10, 11, 13}, true},
		{[]uint64{10, 12}, false},
	} {
		if isAdmitted := openRegistry(t, files).Admit(2, step.history); isAdmitted != step.isAdmitted {
			t.Fatalf("step %d: Admit(%v) returned %t, expected %t", index, step.history, isAdmitted, step.isAdmitted)
		}
		files = files.CrashClone(vfs.CrashCloneCfg{})
	}
}

func TestConcurrentAdmissionsAreDurableWhenTheyReturn(t *testing.T) {
	files := vfs.NewCrashableMem()
	registry := openRegistry(t, files)
	var admitting sync.WaitGroup
	for index := range 100 {
		admitting.Go(func() {
			node := platform.NodeID(2 + index/2)
			registry.Admit(node, []uint64{7})
			if current := openRegistry(t, files.CrashClone(vfs.CrashCloneCfg{})).GetCurrent(node); current != 7 {
				t.Errorf("node %d has lineage %d after a power loss, expected 7", node, current)
			}
		})
	}
	admitting.Wait()
}

func TestHistoryIsBoundedAndKeepsThePreviousLineage(t *testing.T) {
	own, peer := openRegistry(t, vfs.NewMem()), openRegistry(t, vfs.NewMem())
	for range 3 * maxHistoryLength {
		previous := own.GetHistory(1)
		own.StartLineage()
		if history := own.GetHistory(1); len(history) > maxHistoryLength || !peer.Admit(1, history) || previous != nil && peer.Admit(1, previous) {
			t.Fatalf("history of %d lineages: expected at most %d, and only the last to be admitted", len(history), maxHistoryLength)
		}
	}
}
