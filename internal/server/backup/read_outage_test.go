package backup

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetailforge/meridian/internal/storage/archive"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

// newRunningFollower returns a follower that has loaded the objects of addChain, and whose shard always has further entries.
func newRunningFollower(t *testing.T) (*testRepository, *follower) {
	r := newTestRepository(t)
	r.addChain()
	f := newTestFollower(t, r.store)
	f.reader.view.leaders[0].followers = []node{{client: busyReplica{}}}
	r.requireNoError(f.loadState())
	return r, f
}

// storeIncrementsFor repeats storeIncrement on store for duration.
func (f *follower) storeIncrementsFor(t *testing.T, store archive.Store, duration time.Duration) {
	f.repository.store = newDamageDetectingStore(store)
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(incrementInterval) {
		f.reader.refreshTime = deadline
		_, _ = f.storeIncrement(t.Context())
	}
}

// failExistingObjects returns a store that can read only the objects that are created later.
func (r *testRepository) failExistingObjects() archive.Store {
	var names []string
	for _, directory := range repositoryDirectories {
		objects, err := r.store.ListObjects(directory, "")
		r.requireNoError(err)
		for _, object := range objects {
			names = append(names, object.Name)
		}
	}
	return failReads(r.store, io.ErrUnexpectedEOF, names...)
}

func TestBaseIsDueAfterEveryObjectBecomesUnreadable(t *testing.T) {
	for _, isLastMissing := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r, f := newRunningFollower(t)
			if isLastMissing {
				r.requireNoError(r.store.DeleteObject(f.last.getIncrementName()))
			}
			if f.storeIncrementsFor(t, r.failExistingObjects(), 3*retryTimeout); f.hasBaseInChain() || !errors.Is(f.damage, errUnreadable) || f.isChainEnded != isLastMissing {
				t.Errorf("the state is %+v, expected errUnreadable, no base and isChainEnded = %t", f.storedState, isLastMissing)
			}
		})
	}
}

func TestReadOutageCausesNoGapAndNoBase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, f := newRunningFollower(t)
		f.storeIncrementsFor(t, readFaultStore{r.store, func(string) error { return io.ErrUnexpectedEOF }}, 3*retryTimeout+retryTimeout/2)
		state, err := r.readState()
		if r.requireNoError(err); !state.hasBaseInChain() || state.end == nil || state.last != (position{1, 8}) {
			t.Errorf("the state is %+v, expected an intact chain with 3 further increments", state)
		}
	})
}

func TestNoControlIncrementIsStoredAtAnotherLocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, f := newRunningFollower(t)
		foreign := newTestRepository(t)
		earlier, newest := foreign.addChain()
		// The IDs of addChain are constant, unlike those of newBase.
		for _, added := range []*base{earlier, newest} {
			foreign.requireNoError(os.Rename(filepath.Join(foreign.location, added.getManifestName()), filepath.Join(foreign.location, newBase(added.position).getManifestName())))
		}
		f.storeIncrementsFor(t, foreign.failExistingObjects(), 3*retryTimeout)
		increments, err := foreign.listIncrements(position{})
		if foreign.requireNoError(err); len(increments) != 6 {
			t.Errorf("the location has %d increments, expected 6", len(increments))
		}
	})
}

func TestKnownIssueUnreadableLocationWithAnUnknownIncrementReportsAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, f := newRunningFollower(t)
		r.addLog(f.last.getNext(), 0, 0)
		var violation error
		if f.storeIncrementsFor(t, r.failExistingObjects(), 5*retryTimeout); f.hasBaseInChain() {
			violation = errors.New("no new base is due, although no object can be read")
		}
		knownissue.ExpectFailure(t, violation)
	})
}
