package backup

import (
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/dovetailforge/meridian/internal/storage/archive"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

// newCheckedFollower returns a follower whose first check of the objects in r has succeeded.
func newCheckedFollower(t *testing.T, r *testRepository) *follower {
	t.Helper()
	f := newTestFollower(t, r.store)
	// The closed connection fails the report of the metric at once.
	connection, err := grpc.NewClient("passthrough:///unused", grpc.WithTransportCredentials(insecure.NewCredentials()))
	r.requireNoError(err)
	f.reader.view.leaders[0].connection = connection
	r.requireNoError(errors.Join(connection.Close(), f.loadState(), f.recordLastBackup(t.Context(), time.Now())))
	return f
}

func TestKnownIssueRunningBackupMissesAChangedByte(t *testing.T) {
	r := newTestRepository(t)
	earlier, newest := r.addChain()
	f := newCheckedFollower(t, r)
	for _, name := range []string{earlier.getPartName(1, 0), newest.getPartName(1, 0)} {
		r.requireNoError(errors.Join(r.store.DeleteObject(name), r.store.CreateObject(name, []byte{1})))
	}
	var violation error
	if f.recordLastBackup(t.Context(), time.Now()) == nil {
		violation = errors.New("the check succeeded although every base has a damaged part")
	}
	knownissue.ExpectFailure(t, violation)
}

func TestFollowerDetectsEachObjectThatIsLostAfterACheck(t *testing.T) {
	names := []string{base{id: position{1, 1}.String() + "-TEST"}.getPartName(1, 0)}
	for sequence := uint64(2); sequence <= 5; sequence++ {
		names = append(names, position{1, sequence}.getIncrementName())
	}
	for _, name := range names {
		synctest.Test(t, func(t *testing.T) {
			r := newTestRepository(t)
			r.addChain()
			f := newCheckedFollower(t, r)
			f.repository.store = newDamageDetectingStore(failReads(r.store, io.ErrUnexpectedEOF, name))
			if err := f.recordLastBackup(t.Context(), time.Now()); !errors.Is(err, errUnreadable) {
				t.Errorf("%s: the check returned %v, expected errUnreadable", name, err)
			}
			if r.requireNoError(f.loadState()); f.hasBaseInChain() {
				t.Errorf("%s: no new base is due", name)
			}
		})
	}
}

func TestDurableObjectIsProbedOnce(t *testing.T) {
	r := newTestRepository(t)
	objects := []archive.Object{{Name: "old", SizeBytes: 1}, {Name: "recent", SizeBytes: 1, ModificationTime: int64(durableAge)}}
	for _, object := range objects {
		r.requireNoError(r.store.CreateObject(object.Name, []byte{0}))
	}
	var readCount atomic.Int32
	source := repository{readFaultStore{r.store, func(string) error {
		readCount.Add(1)
		return nil
	}}}
	var probes probeCache
	for _, expectedCount := range []int32{2, 1} {
		r.requireNoError(probes.probeObjects(t.Context(), source, objects))
		if count := readCount.Swap(0); count != expectedCount {
			t.Errorf("%d reads, expected %d", count, expectedCount)
		}
	}
}

func TestRetentionDoesNotCountABaseWithAnUnreadablePart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newTestRepository(t)
		intact, lost := r.addChain()
		r.addBase(position{1, 2}, 30, formatVersion)
		store := newDamageDetectingStore(failReads(r.store, io.ErrUnexpectedEOF, lost.getPartName(1, 0)))
		r.requireNoError(errors.Join(repository{readRetryingStore{store, t.Context()}}.prune(25), r.verifyParts(intact), r.verifyParts(lost)))
	})
}
