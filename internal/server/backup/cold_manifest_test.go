package backup

import (
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/storage/archive"
)

func TestRetentionCountsAColdManifestOnlyBeforeAReadableBase(t *testing.T) {
	r := newTestRepository(t)
	obsolete, earlier := r.addChain()
	newest := r.addBase(position{1, 2}, 30, formatVersion)
	store := failReads(r.store, errColdStorage, obsolete.getManifestName(), earlier.getManifestName())
	if (repository{failReads(store, errColdStorage, newest.getManifestName())}).prune(30) == nil || r.verifyParts(obsolete) != nil {
		t.Error("the retention counted the newest base without reading it")
	}
	r.requireNoError(repository{store}.prune(30))
	if r.requireNoError(r.verifyParts(earlier)); r.verifyParts(obsolete) == nil {
		t.Errorf("base %s was kept", obsolete.id)
	}
}

// skewedClockStore lists each object with the time of getPositionTime plus skew.
type skewedClockStore struct {
	archive.Store
	skew time.Duration
}

func getPositionTime(at position) int64 { return int64(100+at.sequence) * int64(time.Hour) }

func (s skewedClockStore) ListObjects(directory, startAfter string) ([]archive.Object, error) {
	objects, err := s.Store.ListObjects(directory, startAfter)
	for index, object := range objects {
		at, _ := parsePosition(object.Name)
		objects[index].ModificationTime = getPositionTime(at) + int64(s.skew)
	}
	return objects, err
}

func TestRetentionKeepsTwoExpiredColdBasesWithAnyStoreClock(t *testing.T) {
	for skew, firstKeptSequence := range map[time.Duration]uint64{0: 3, -50 * time.Hour: 3, 2 * time.Hour: 1, 50 * time.Hour: 0} {
		r := newTestRepository(t)
		var bases []*base
		var names []string
		for sequence := range uint64(9) {
			at := position{1, sequence}
			r.addLog(at, 0, 0)
			added := r.addBase(at, getPositionTime(at), formatVersion)
			bases, names = append(bases, added), append(names, added.getManifestName())
		}
		store := skewedClockStore{failReads(r.store, errColdStorage, names[:8]...), skew}
		r.requireNoError(repository{store}.prune(bases[4].getTime() + int64(time.Minute)))
		for _, added := range bases {
			if isKept := r.verifyParts(added) == nil; isKept != (added.position.sequence >= firstKeptSequence) {
				t.Errorf("skew %v: isKept = %t for base %s, expected the bases from sequence %d on", skew, isKept, added.id, firstKeptSequence)
			}
		}
	}
}
