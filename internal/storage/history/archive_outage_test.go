package history

import (
	"slices"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func TestReplicaWithAFullDiskDeletesArchivedSegmentsWithoutALogEntry(t *testing.T) {
	for _, isDiskFull := range []bool{false, true} {
		replicas := newReplicaSet(t, newMemoryStore(), 8<<10)
		f := replicas[0]
		replicas.appendRecords(1000)
		if f.saveCheckpoint(); isDiskFull {
			f.node.Disk().LimitSpace("history", minFreeBytesAfterFetch/2)
		}
		f.log.requestCheckpoint = func() { f.startCheckpoint(true) }
		for range 2 {
			requireNoError(t, f.advanceArchiveUntilIdle())
			if _, isNew := f.log.ProposeArchiveManifest(); !isNew {
				t.Fatal("the proposal is not new, although no entry has had it")
			}
			f.environment.RunFor(time.Minute)
		}
		if hasFirstSegment := slices.Contains(f.listFileNames(), makeSegmentName(0)); hasFirstSegment == isDiskFull {
			t.Fatalf("isDiskFull is %t and the files are %v, expected deletions only with a full disk", isDiskFull, f.listFileNames())
		}
		f.node.PowerOff()
		replicas.start(f)
		f.assertLog(f.log, f.records, 10)
	}
}

func TestReplicaFromASnapshotChecksRandomRequestIDsWithoutTheArchive(t *testing.T) {
	const probeCount, maxFailureCount = 200, 20
	store := newMemoryStore()
	replicas := newReplicaSet(t, store, 8<<10)
	replicas.grow(4, 400)
	f := replicas[0]
	requireNoError(t, f.log.ExportForSnapshot(f.state, "snapshot"))
	options := f.options
	options.Directory, store.isDown = "snapshot", true
	rebuilt, err := Open(options, f.state)
	requireNoError(t, err)
	view, failureCount := rebuilt.NewView(), 0
	defer view.Close()
	for index := range probeCount {
		if _, err := view.FindRequest(f.drawAccount(), command.RequestID{byte(index), 6: 0x40}); err != nil {
			failureCount++
		}
	}
	if failureCount > maxFailureCount {
		t.Errorf("%d of %d lookups of new IDs failed, expected at most %d", failureCount, probeCount, maxFailureCount)
	}
}

func TestLocalSizeCountsTheSegmentsOfEachLog(t *testing.T) {
	const localBytes = 96 << 10
	replicas := newReplicaSet(t, newMemoryStore(), 8<<10, 24<<10)
	for _, f := range replicas {
		f.options.Archive.LocalBytes = localBytes
	}
	replicas.grow(4, 500)
	for _, f := range replicas {
		if sealedCount := f.log.confirmedSegmentCount.Load() - f.log.archiveProgress.droppedCount.Load(); int64(sealedCount)*f.options.SegmentBytes != localBytes {
			t.Errorf("the replica keeps %d segments of %d bytes, expected %d bytes", sealedCount, f.options.SegmentBytes, localBytes)
		}
	}
}
