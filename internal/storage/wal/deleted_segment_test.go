package wal

import (
	"slices"
	"testing"
)

func (l *testLog) deleteSegments(numbers ...uint64) {
	l.t.Helper()
	files := l.node.Disk().Files()
	for _, number := range numbers {
		if err := files.Remove(l.segments.getPath(number)); err != nil {
			l.t.Fatal(err)
		}
	}
	if err := SyncDirectory(files, testDirectory); err != nil {
		l.t.Fatal(err)
	}
}

func TestDeletedSegmentIsReleasedWithoutAnError(t *testing.T) {
	for name, numbers := range map[string][]uint64{"oldest": {1}, "middle": {2}, "current": {4}, "spare": {5}, "all": {1, 2, 3, 4, 5, 6}} {
		t.Run(name, func(t *testing.T) {
			l := newTestLog(t, 1)
			l.writeFrames(28)
			l.deleteSegments(numbers...)
			l.writeFrames(28)
			firstSegment := l.Stats().LastSegment
			l.appendTexts(firstSegment, "restated")
			if l.writeFrames(80); len(l.unconfirmed) > 0 {
				t.Fatalf("%d records are not durable, expected 0", len(l.unconfirmed))
			}
			l.expectRecordsAfterRestart(l.records[slices.IndexFunc(l.locations, func(location Location) bool { return location.Segment == firstSegment }):])
		})
	}
}

func TestRecordsInADeletedSpareSurviveAPowerLoss(t *testing.T) {
	for seed := range uint64(10) {
		l := newTestLog(t, seed)
		l.writeFrames(31)
		// The recycled segments suffice as spares, so no later creation syncs the directory.
		l.appendTexts(4, "restated")
		l.writeFrames(8)
		l.deleteSegments(l.Stats().LastSegment + 1)
		l.writeFrames(2)
		l.expectRecordsAfterRestart(l.records[3*testSegmentBytes/BlockBytes:])
	}
}
