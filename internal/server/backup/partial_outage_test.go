package backup

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

var errColdStorage = minio.ErrorResponse{StatusCode: http.StatusForbidden, Code: "InvalidObjectState"}

func TestClusterIDIsReadFromEarlierObjects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newTestRepository(t)
		for sequence := range uint64(3) {
			_, err := r.writeIncrement(position{1, sequence}, &meridianv1.BackupIncrement{FormatVersion: formatVersion, ClusterId: "owner"})
			r.requireNoError(err)
		}
		store := failReads(r.store, io.ErrUnexpectedEOF, r.addBase(position{1, 0}, 10, formatVersion).getManifestName(), position{1, 2}.getIncrementName())
		for clusterID, isAccepted := range map[string]bool{"owner": true, "other": false} {
			f := newTestFollower(t, readRetryingStore{newDamageDetectingStore(store), t.Context()})
			f.reader.view.clusterID = clusterID
			if err := f.loadState(); (err == nil) != isAccepted || isPermanent(err) == isAccepted {
				t.Errorf("cluster %s: the error is %v, expected acceptance: %t", clusterID, err, isAccepted)
			}
		}
	})
}

func TestLocationOfAnUnknownClusterIsContinuedOnlyByItsWriter(t *testing.T) {
	r := newTestRepository(t)
	writer := r.addLog(position{1, 0}, 0, 0)
	r.requireNoError(os.Truncate(filepath.Join(r.location, writer.last.getIncrementName()), 1))
	if newTestFollower(t, r.store).loadState() == nil {
		t.Error("a new follower accepts a location without an intact object")
	}
	writer.Logger = slog.New(slog.DiscardHandler)
	r.requireNoError(writer.loadState())
}

func TestRetentionDeletesAnExpiredUnreadableBaseBetweenIntactOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newTestRepository(t)
		earlier, unreadable := r.addChain()
		newest := r.addBase(position{1, 2}, 30, formatVersion)
		store := newDamageDetectingStore(failReads(r.store, io.ErrUnexpectedEOF, unreadable.getPartName(1, 0)))
		r.requireNoError(errors.Join(repository{readRetryingStore{store, t.Context()}}.prune(30), r.verifyParts(earlier), r.verifyParts(newest)))
		manifests, err := r.listBases()
		if r.requireNoError(err); len(manifests) != 2 || r.verifyParts(unreadable) == nil {
			t.Errorf("base %s was kept; the manifests are %v", unreadable.id, manifests)
		}
	})
}

func TestRetentionCountsARefusedBaseOnlyBeforeAReadableOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, startTime := newTestRepository(t), time.Now()
		obsolete, earlier := r.addChain()
		newest := r.addBase(position{1, 2}, 30, formatVersion)
		pruneWithRefusal := func(refused *base) error {
			store := failReads(r.store, errColdStorage, refused.getPartName(1, 0))
			return repository{readRetryingStore{newDamageDetectingStore(store), t.Context()}}.prune(30)
		}
		if pruneWithRefusal(newest) == nil || r.verifyParts(obsolete) != nil {
			t.Error("the retention counted the newest base without reading it")
		}
		r.requireNoError(errors.Join(pruneWithRefusal(earlier), r.verifyParts(earlier), r.verifyParts(newest)))
		if isKept, elapsed := r.verifyParts(obsolete) == nil, time.Since(startTime); isKept || elapsed > 0 {
			t.Errorf("isKept = %t after %v, expected a deletion without retries", isKept, elapsed)
		}
	})
}

func TestRetentionDoesNotCountABaseWhoseAccessIsDenied(t *testing.T) {
	r := newTestRepository(t)
	readable, denied := r.addChain()
	r.addBase(position{1, 2}, 30, formatVersion)
	store := failReads(r.store, minio.ErrorResponse{StatusCode: http.StatusForbidden, Code: "AccessDenied"}, denied.getPartName(1, 0))
	if (repository{store}).prune(25) == nil {
		t.Error("prune did not report the refusal")
	}
	r.requireNoError(r.verifyParts(readable))
}

func TestRetentionCountsABaseWhoseIncrementsAreInColdStorage(t *testing.T) {
	r := newTestRepository(t)
	obsolete, earlier := r.addChain()
	r.addBase(position{1, 2}, 30, formatVersion)
	r.requireNoError(repository{failReads(r.store, errColdStorage, earlier.position.getIncrementName())}.prune(30))
	if r.requireNoError(r.verifyParts(earlier)); r.verifyParts(obsolete) == nil {
		t.Errorf("base %s was kept", obsolete.id)
	}
}

// truncateChain deletes the last increment of addChain, and truncates each other increment and manifest.
func (r *testRepository) truncateChain() {
	r.requireNoError(r.store.DeleteObject(position{1, 5}.getIncrementName()))
	for _, directory := range []string{baseDirectory, incrementDirectory} {
		objects, err := r.store.ListObjects(directory, "")
		r.requireNoError(err)
		for _, object := range objects {
			r.requireNoError(os.Truncate(filepath.Join(r.location, object.Name), 0))
		}
	}
}

func TestFollowerContinuesOnlyItsOwnTruncatedLocation(t *testing.T) {
	own, foreign := newTestRepository(t), newTestRepository(t)
	own.addChain()
	_, newest := foreign.addChain()
	// The IDs of addChain are constant, unlike those of newBase.
	foreign.requireNoError(os.Rename(filepath.Join(foreign.location, newest.getManifestName()), filepath.Join(foreign.location, newBase(newest.position).getManifestName())))
	f := newTestFollower(t, own.store)
	own.requireNoError(f.loadState())
	own.truncateChain()
	foreign.truncateChain()
	if f.repository = foreign.repository; f.loadState() == nil {
		t.Error("the follower accepts a location with other manifests")
	}
	f.repository = own.repository
	own.requireNoError(f.loadState())
}

func TestFollowerContinuesATruncatedLocationWithoutItsNewestManifest(t *testing.T) {
	r := newTestRepository(t)
	_, newest := r.addChain()
	f := newTestFollower(t, r.store)
	r.requireNoError(f.loadState())
	r.truncateChain()
	r.requireNoError(r.store.DeleteObject(newest.getManifestName()))
	if r.requireNoError(f.loadState()); f.hasBaseInChain() {
		t.Error("no new base is due")
	}
}

func TestOnlyARunningFollowerContinuesATruncatedLocationWithoutManifests(t *testing.T) {
	r := newTestRepository(t)
	earlier, newest := r.addChain()
	f := newTestFollower(t, r.store)
	r.requireNoError(f.loadState())
	r.requireNoError(errors.Join(r.store.DeleteObject(earlier.getManifestName()), r.store.DeleteObject(newest.getManifestName())))
	r.truncateChain()
	foreign := newTestRepository(t)
	foreign.addLog(position{1, 0}, 0, 0)
	if f.repository.store = failReads(foreign.store, errUnreadable, position{1, 0}.getIncrementName()); f.loadState() == nil {
		t.Error("the follower accepts increments that may be intact")
	}
	if newTestFollower(t, r.store).loadState() == nil {
		t.Error("a new follower accepts a location without an intact object")
	}
	f.repository = r.repository
	r.requireNoError(f.loadState())
}

func TestRunningFollowerDoesNotReadEarlierManifests(t *testing.T) {
	r := newTestRepository(t)
	earlier, newest := r.addChain()
	f := newTestFollower(t, r.store)
	r.requireNoError(f.loadState())
	store := failReads(r.store, errUnreadable, newest.getManifestName(), f.last.getIncrementName())
	f.repository.store = failReads(store, errObjectFailure, earlier.getManifestName())
	r.requireNoError(f.loadState())
}

func TestObjectWhoseReadsStallIsUnreadable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newTestRepository(t)
		_, newest := r.addChain()
		store := readFaultStore{r.store, func(name string) error {
			if name != newest.getPartName(1, 0) {
				return nil
			}
			time.Sleep(retryTimeout + time.Second)
			return os.ErrDeadlineExceeded
		}}
		err := retryingStore{newDamageDetectingStore(store), t.Context()}.ReadObject(newest.getPartName(1, 0), 0, 1, io.Discard)
		if !errors.Is(err, errUnreadable) {
			t.Errorf("the error is %v, expected errUnreadable", err)
		}
	})
}

func TestRestoreWaitsOnlyForIncrementsThatItNeeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, startTime := newTestRepository(t), time.Now()
		r.addBase(position{1, 0}, 10, formatVersion)
		var names []string
		for sequence := range uint64(10) {
			r.addIncrement(position{1, sequence}, 10+int64(sequence))
			names = append(names, position{1, sequence}.getIncrementName())
		}
		store := failReads(r.store, io.ErrUnexpectedEOF, names[6:]...)
		for _, untilTime := range []int64{12, 15} {
			_, err := findRestorePointIn(t.Context(), store, untilTime)
			r.requireNoError(err)
		}
		if elapsed := time.Since(startTime); elapsed > 0 {
			t.Errorf("the restores waited %v for 4 increments that they do not need", elapsed)
		}
		if _, err := findRestorePointIn(t.Context(), store, 16); !errors.Is(err, errUnreadable) {
			t.Errorf("the error is %v for a time in an unreadable increment, expected errUnreadable", err)
		}
		recoveryTime := time.Now().Add(retryTimeout / 2)
		point, err := findRestorePointIn(t.Context(), readFaultStore{r.store, func(name string) error {
			if name >= names[6] && time.Now().Before(recoveryTime) {
				return io.ErrUnexpectedEOF
			}
			return nil
		}}, 16)
		if r.requireNoError(err); len(point.increments) != 9 {
			t.Errorf("%d increments after a transient failure, expected 9", len(point.increments))
		}
	})
}

func TestClusterIDSearchDoesNotWaitForUnreadableManifests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, startTime := newTestRepository(t), time.Now()
		names := []string{position{1, 7}.getIncrementName()}
		for sequence := range uint64(8) {
			_, err := r.writeIncrement(position{1, sequence}, &meridianv1.BackupIncrement{FormatVersion: formatVersion, ClusterId: "owner"})
			if r.requireNoError(err); sequence < 6 {
				names = append(names, r.addBase(position{1, sequence}, 10, formatVersion).getManifestName())
			}
		}
		state, err := repository{readRetryingStore{newDamageDetectingStore(failReads(r.store, io.ErrUnexpectedEOF, names...)), t.Context()}}.readState()
		r.requireNoError(err)
		if elapsed := time.Since(startTime); elapsed >= 3*retryTimeout || state.clusterID != "owner" {
			t.Errorf("readState took %v with 6 unreadable manifests, and found cluster %q", elapsed, state.clusterID)
		}
	})
}

func TestStoreOutageDoesNotCountTowardsTheGapTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newTestRepository(t)
		f := newTestFollower(t, r.store)
		f.confirmGap(errAnswerMissing)
		// During an outage of the store, the follower asks no node. It loads its state afterwards.
		time.Sleep(maxGapTimeout)
		recoveryTime := time.Now()
		for r.requireNoError(f.loadState()); !f.confirmGap(errAnswerMissing) && time.Since(recoveryTime) <= maxGapTimeout; r.requireNoError(f.loadState()) {
			f.logReadTime = time.Now()
			time.Sleep(retryInterval)
		}
		if elapsed := time.Since(recoveryTime); elapsed < maxGapTimeout-gapTimeout || elapsed > maxGapTimeout {
			t.Errorf("the chain ended %v after the outage, expected %v to %v", elapsed, maxGapTimeout-gapTimeout, maxGapTimeout)
		}
	})
}

func TestGapIsConfirmedWithASlowStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newTestRepository(t)
		f := newTestFollower(t, r.store)
		for attemptCount := 1; !f.confirmGap(errAnswerMissing); attemptCount++ {
			if f.logReadTime = time.Now(); attemptCount == 8 {
				t.Fatalf("the chain has not ended after %d attempts", attemptCount)
			}
			time.Sleep(maxGapTimeout)
			r.requireNoError(f.loadState())
		}
	})
}
