package lineage

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

func TestSupersessionIsSavedOnAFullDisk(t *testing.T) {
	node := environment.New(1).AddNode(1)
	registry := startRegistry(t, node)
	registry.Admit(2, []uint64{21})
	node.Disk().SetFull(true)
	registry.Admit(2, []uint64{21, 23})
	node.PowerOff()
	node.Disk().SetFull(false)
	if startRegistry(t, node).Admit(2, []uint64{21}) {
		t.Error("the original is admitted after a restart, expected it to be refused")
	}
}

func TestFileOfAnEarlierReleaseIsReadAndGetsItsSlots(t *testing.T) {
	node := environment.New(1).AddNode(1)
	if err := topology.WriteFile(node.Disk().Files(), "/lineages", encodeHistories(map[platform.NodeID][]uint64{2: {21, 23}})); err != nil {
		t.Fatal(err)
	}
	registry := startRegistry(t, node)
	node.Disk().SetFull(true)
	registry.Admit(2, []uint64{25})
	node.PowerOff()
	if history := startRegistry(t, node).GetHistory(2); !slices.Equal(history, []uint64{21, 23, 25}) {
		t.Errorf("history %v, expected 21, 23 and 25", history)
	}
}

func TestPowerLossDuringAWriteKeepsEverySavedLineage(t *testing.T) {
	for seed := range uint64(20) {
		node := environment.New(seed).AddNode(1)
		node.Disk().GarblesBlocks, node.Disk().HasWriteBack = true, true
		for lineage := uint64(1); lineage < 10; lineage += 2 {
			registry := startRegistry(t, node)
			if lineage > 1 && !slices.Contains(registry.GetHistory(2), lineage-2) {
				t.Fatalf("seed %d: history %v, expected it to have %d", seed, registry.GetHistory(2), lineage-2)
			}
			registry.Admit(2, []uint64{lineage})
			node.PowerOffDuringIO(1 + int(seed%2))
			registry.Admit(2, []uint64{lineage + 1})
			node.PowerOff()
		}
	}
}

func TestLineageOfAFailedSyncIsSavedAgainAfterARestart(t *testing.T) {
	cluster := environment.New(1)
	node := cluster.AddNode(1)
	registry := startRegistry(t, node)
	registry.Admit(2, []uint64{21})
	node.Disk().FailNextSync(func(string) bool { return true })
	registry.Admit(2, []uint64{21, 23})
	if cluster.RunFor(time.Second); node.Process() != nil {
		t.Fatal("the node runs after a failed fsync")
	}
	startRegistry(t, node).Admit(2, []uint64{21, 23})
	node.PowerOff()
	if current := startRegistry(t, node).GetCurrent(2); current != 23 {
		t.Errorf("the file has lineage %d, expected 23", current)
	}
}

func TestFileGrowsAheadOfItsPayload(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		node := environment.New(1).AddNode(1)
		file := slotFile{files: node.Start().FS(), path: "/lineages"}
		for _, payloadBytes := range []int{1, minSlotBytes * 3 / 4, minSlotBytes * 3 / 2} {
			err := file.writePayload(make([]byte, payloadBytes))
			if expectsError := isFull && payloadBytes > minSlotBytes; (err != nil) != expectsError {
				t.Fatalf("full disk %t: a write of %d bytes returned %v", isFull, payloadBytes, err)
			}
			payload, readErr := (&slotFile{files: node.Disk().Files(), path: file.path}).readPayload()
			if readErr != nil || err == nil && len(payload) != payloadBytes {
				t.Fatalf("full disk %t: read %d bytes with error %v, expected %d", isFull, len(payload), readErr, payloadBytes)
			}
			node.Disk().SetFull(isFull || payloadBytes > 1)
		}
	}
}

func TestDamagedOrDeletedFileIsReplaced(t *testing.T) {
	files := vfs.NewMem()
	if err := topology.ReplaceFile(files, "/lineages", []byte(slotMagic+"damage")); err != nil {
		t.Fatal(err)
	}
	if _, err := (&slotFile{files: files, path: "/lineages"}).readPayload(); !errors.Is(err, platform.ErrCorrupt) {
		t.Fatalf("readPayload returned %v, expected ErrCorrupt", err)
	}
	registry := openRegistry(t, files)
	registry.Admit(2, []uint64{21})
	if err := files.Remove("/lineages"); err != nil {
		t.Fatal(err)
	}
	registry.Admit(2, []uint64{23})
	if history := openRegistry(t, files).GetHistory(2); !slices.Equal(history, []uint64{21, 23}) {
		t.Errorf("history %v, expected 21 and 23", history)
	}
}
