package history

import (
	"errors"
	"testing"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

func TestDamageFailsOnlyTheWorkThatFindsIt(t *testing.T) {
	for name, findDamage := range map[string]func(f *fixture) error{
		"query":   (*fixture).scanAllRecords,
		"archive": (*fixture).drainArchive,
		"merge": func(f *fixture) error {
			requireNoError(t, f.node.Disk().FlipBit("history/"+makeRunName(f.log.version.runs[0].number), 100))
			f.appendRecords(3000)
			f.saveCheckpoint()
			return platform.ErrCorrupt
		},
	} {
		f := newArchivedFixture(t, &memoryStore{objects: map[string][]byte{}})
		var reported error
		f.log.reportDamage = func(err error) { reported = err }
		f.appendRecords(1000)
		f.saveCheckpoint()
		requireNoError(t, f.node.Disk().FlipBit("history/"+makeSegmentName(0), 5000))
		if err := findDamage(f); !errors.Is(err, platform.ErrCorrupt) || !errors.Is(reported, platform.ErrCorrupt) {
			t.Errorf("%s: returned %v and reported %v, expected ErrCorrupt", name, err, reported)
		}
		f.appendRecords(100)
		if f.saveCheckpoint(); !f.process.IsAlive() || f.durableCount != len(f.records) {
			t.Errorf("%s: %d of %d records are durable, expected a running log", name, f.durableCount, len(f.records))
		}
	}
}
