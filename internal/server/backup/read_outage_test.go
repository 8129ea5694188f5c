package backup

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"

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

func (r *testRepository) failAllReads() archive.Store {
	return readFaultStore{r.store, func(string) error { return io.ErrUnexpectedEOF }}
}

// failExistingObjects returns a store that can read only the objects that are created later.
func (r *testRepository) failExistingObjects(readError error) archive.Store {
	var names []string
	for _, directory := range repositoryDirectories {
		objects, err := r.store.ListObjects(directory, "")
		r.requireNoError(err)
		for _, object := range objects {
			names = append(names, object.Name)
		}
	}
	return failReads(r.store, readError, names...)
}

func TestReadOutageCausesNoGapAndNoBase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, f := newRunningFollower(t)
		f.storeIncrementsFor(t, r.failAllReads(), 3*retryTimeout+retryTimeout/2)
		f.storeIncrementsFor(t, r.store, incrementInterval)
		state, err := r.readState()
		if r.requireNoError(err); !state.hasBaseInChain() || state.end == nil || state.last != (position{1, 6}) {
			t.Errorf("the state is %+v, expected an intact chain with 1 further increment", state)
		}
	})
}

func TestEndedChainIsNotContinuedDuringAReadOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, f := newRunningFollower(t)
		last, other := f.last, newTestFollower(t, r.store)
		r.requireNoError(errors.Join(r.store.DeleteObject(last.getIncrementName()), other.loadState()))
		_, err := other.endChain()
		r.requireNoError(err)
		f.storeIncrementsFor(t, r.failAllReads(), 3*retryTimeout)
		increments, err := r.listIncrements(last.getNext())
		if r.requireNoError(err); len(increments) > 0 {
			t.Errorf("%s follows the end of its chain", increments[0].Name)
		}
	})
}

func TestNoIncrementIsStoredAtAnotherUnreadableLocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, f := newRunningFollower(t)
		foreign := newTestRepository(t)
		earlier, newest := foreign.addChain()
		// The IDs of addChain are constant, unlike those of newBase.
		for _, added := range []*base{earlier, newest} {
			foreign.requireNoError(os.Rename(filepath.Join(foreign.location, added.getManifestName()), filepath.Join(foreign.location, newBase(added.position).getManifestName())))
		}
		f.storeIncrementsFor(t, foreign.failExistingObjects(io.ErrUnexpectedEOF), 3*retryTimeout)
		increments, err := foreign.listIncrements(position{})
		if foreign.requireNoError(err); len(increments) != 6 {
			t.Errorf("the location has %d increments, expected 6", len(increments))
		}
	})
}

func TestStartingFollowerRefusesAnUnreadableLocation(t *testing.T) {
	r := newTestRepository(t)
	r.addChain()
	f := newTestFollower(t, newDamageDetectingStore(r.failExistingObjects(io.ErrUnexpectedEOF)))
	if err := f.loadState(); !errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, errObjectFailure) {
		t.Errorf("the error is %v, expected the read error without errObjectFailure, which Follow would retry", err)
	}
}

// verifyRecovery runs f while each existing object fails with readError. It returns an error unless a new base is then due.
func (r *testRepository) verifyRecovery(t *testing.T, f *follower, readError error) error {
	if f.storeIncrementsFor(t, r.failExistingObjects(readError), 5*retryTimeout); f.hasBaseInChain() {
		return fmt.Errorf("no new base is due, although each read of an earlier object fails: %w", readError)
	}
	return nil
}

func TestKnownIssueBackupWithoutAReadableObjectReportsAnOutage(t *testing.T) {
	for _, scenario := range []string{"complete listing", "last increment missing", "unknown increment"} {
		t.Run(scenario, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, f := newRunningFollower(t)
				switch scenario {
				case "last increment missing":
					r.requireNoError(r.store.DeleteObject(f.last.getIncrementName()))
				case "unknown increment":
					r.addLog(f.last.getNext(), 0, 0)
				}
				knownissue.ExpectFailure(t, r.verifyRecovery(t, f, io.ErrUnexpectedEOF))
			})
		})
	}
}

func TestKnownIssueRefusedObjectsPreventANewBase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, f := newRunningFollower(t)
		knownissue.ExpectFailure(t, r.verifyRecovery(t, f, minio.ErrorResponse{StatusCode: http.StatusBadRequest, Code: "KMS.DisabledException"}))
	})
}

func TestKnownIssueRestoreWaitsForUnreadableLaterManifests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, startTime := newTestRepository(t), time.Now()
		_, later := r.addChain()
		newest := r.addBase(position{1, 2}, 30, formatVersion)
		_, err := findRestorePointIn(t.Context(), failReads(r.store, io.ErrUnexpectedEOF, later.getManifestName(), newest.getManifestName()), 15)
		r.requireNoError(err)
		var violation error
		if elapsed := time.Since(startTime); elapsed >= 2*retryTimeout {
			violation = fmt.Errorf("the restore waited %v for 2 manifests that it does not need", elapsed)
		}
		knownissue.ExpectFailure(t, violation)
	})
}
