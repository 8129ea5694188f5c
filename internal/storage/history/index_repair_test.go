package history

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// rewriteAsEarlierRelease merges all archived runs into one of level 0. That lacks the postings from the end of the second run
// up to the lostCount-th request. It restarts the replicas, and returns the requests of the gap.
func (r replicaSet) rewriteAsEarlierRelease(lostCount int) (lost []*meridianv1.TransactionRecord) {
	f, archived := r[0], r[0].log.version.archived
	gapAddress, last := archived[1].endAddress, archived[len(archived)-1]
	requests, err := archived[2].readPostings(indexRequest, posting{0, maxAddress}, math.MaxUint64, -1, readBlocking)
	requireNoError(f.t, err)
	slices.SortFunc(requests, func(left, right posting) int { return cmp.Compare(left.address, right.address) })
	var gapLength recordAddress
	if lostCount > 0 {
		gapLength = requests[lostCount-1].address + 1 - gapAddress
	}
	job := f.log.newIndexJob(0, last.endAddress)
	job.output.level = 0
	job.createWriter(f.log, last.maxTimestamp)
	for writer := job.writer; writer.index < treeCount; writer.finishTree() {
		var postings []posting
		if source, hasPostings := writer.getSourceIndex(); hasPostings {
			for _, input := range slices.Backward(archived) {
				read, err := input.readPostings(source, posting{0, maxAddress}, math.MaxUint64, -1, readBlocking)
				requireNoError(f.t, err)
				postings = append(postings, read...)
			}
		}
		slices.SortStableFunc(postings, func(left, right posting) int { return cmp.Compare(left.key, right.key) })
		for _, kept := range postings {
			if kept.address-gapAddress >= gapLength || writer.index > indexRequestFilter {
				writer.addPosting(kept)
			} else if writer.index == indexRequest {
				lost = append(lost, f.records[slices.IndexFunc(f.records, func(record *meridianv1.TransactionRecord) bool {
					return record.Fingerprint != 0 && makeRequestKey(record.Actor, record.RequestId) == kept.key
				})])
			}
		}
	}
	requireNoError(f.t, job.writer.finishRun())
	for job.hasAllNodes = true; !job.isFinished(); {
		requireNoError(f.t, f.log.continueIndexJob(job))
	}
	for _, listed := range r {
		listed.log.MergeArchiveManifest(ArchiveManifest{inheritedPageCount: unknownPageCount, runs: []*archivedRun{job.output}})
		r.restart(listed)
	}
	return lost
}

func newAgedReplicaSet(t *testing.T, store ObjectStore) replicaSet {
	replicas := newReplicaSet(t, store, 8<<10, 12<<10)
	replicas.grow(5, 400)
	return replicas
}

func (r replicaSet) assertAllAnswers() { r.assertAllAnswersAfter(0) }

// assertAllAnswersAfter restarts each replica, and runs it for checkTime first.
func (r replicaSet) assertAllAnswersAfter(checkTime time.Duration) {
	for _, f := range r {
		if r.restart(f); checkTime > 0 {
			f.environment.RunFor(checkTime)
		}
		f.assertLog(f.log, f.records, 10)
		assertAllRequests(f.t, f.log, f.records)
	}
}

// repairArchives is drainArchives for an archive that returns an error until its repair has finished.
func (r replicaSet) repairArchives() {
	for _, f := range r {
		for hasAdvanced := true; hasAdvanced; {
			hasAdvanced, _ = f.options.Archive.Advance()
		}
	}
	_ = r.drainArchives()
	requireNoError(r[0].t, r.drainArchives())
}

func TestIncompleteRunOfAnEarlierReleaseIsReportedAndRebuilt(t *testing.T) {
	for name, testCase := range map[string]struct {
		lostCount   int
		isRedundant bool
	}{"several pages": {60, true}, "part of a page": {1, true}, "before a fetch": {60, false}} {
		t.Run(name, func(t *testing.T) {
			replicas := newAgedReplicaSet(t, newMemoryStore())
			for _, f := range replicas {
				f.options.Archive.IsRedundant = testCase.isRedundant
			}
			lost, f := replicas.rewriteAsEarlierRelease(testCase.lostCount)[0], replicas[0]
			if found := f.log.FindRequest(lost.Actor, command.RequestID(lost.RequestId)); found != nil {
				t.Fatalf("FindRequest returned %v before the repair, expected the gap", found)
			}
			var err error
			for hasAdvanced := true; hasAdvanced && err == nil; {
				hasAdvanced, err = f.options.Archive.Advance()
			}
			if err == nil || !strings.Contains(err.Error(), "lacks records") {
				t.Fatalf("Advance returned %v, expected a report of the gap", err)
			}
			view := f.log.NewView()
			_, mayLog := f.log.ScreenRequest(lost.Actor, command.RequestID(lost.RequestId), f.timestamp)
			_, requestError := view.FindRequest(lost.Actor, command.RequestID(lost.RequestId))
			_, listError := view.List(Selection{Index: IndexAccount, Key: lost.Actor, Before: MaxPosition, Limit: 10_000, Accept: acceptAll})
			if view.Close(); mayLog || !errors.Is(requestError, ErrArchiveUnavailable) || !errors.Is(listError, ErrArchiveUnavailable) {
				t.Fatalf("mayLog is %t, FindRequest returned %v and List %v, expected false and ErrArchiveUnavailable", mayLog, requestError, listError)
			}
			if _, mayLog = f.log.ScreenRequest(lost.Actor, command.RequestID(f.makeRequestID(f.timestamp+2e6)), f.timestamp+2e6); !mayLog {
				t.Error("a new time-ordered ID needs a lookup during the repair, expected none")
			}
			replicas.repairArchives()
			for _, f := range replicas {
				runCount := len(slices.DeleteFunc(f.listFileNames(), func(name string) bool { return !isRunName(name) }))
				if runCount != len(f.log.version.runs) || f.log.NeedsArchive() != testCase.isRedundant {
					t.Errorf("the files are %v, expected %d runs and a need of the archive: %t", f.listFileNames(), len(f.log.version.runs), testCase.isRedundant)
				}
			}
			if testCase.isRedundant {
				replicas.assertAllAnswers()
			} else {
				// A fetched run is checked after each Open.
				replicas.assertAllAnswersAfter(time.Minute)
			}
		})
	}
}

func TestCompleteRunOfAnEarlierReleaseIsCheckedOnceAndKept(t *testing.T) {
	replicas := newAgedReplicaSet(t, newMemoryStore())
	replicas.rewriteAsEarlierRelease(0)
	expectedID := replicas[0].log.getArchiveManifest().runs[0].id
	requireNoError(t, replicas.drainArchives())
	for _, f := range replicas {
		if first := f.log.getArchiveManifest().runs[0]; first.id != expectedID || first.level != completeLevel {
			t.Errorf("the first run has ID %x and level %d, expected %x and %d", first.id, first.level, expectedID, completeLevel)
		}
	}
	replicas.assertAllAnswers()
}

func TestDamagedRunThatNoReplicaCoversIsRebuiltOnlyIfItsReadFailsAgain(t *testing.T) {
	for _, isTransient := range []bool{false, true} {
		store := &hookedStore{memoryStore: newMemoryStore()}
		replicas := newAgedReplicaSet(t, store)
		f := replicas[0]
		damaged := f.log.version.archived[0]
		store.beforeRead = func(name string) error {
			if name == damaged.objects.getPartName(0) {
				return fs.ErrNotExist
			}
			return nil
		}
		if err := damaged.readNodes(make([]byte, nodeBytes), 0); !errors.Is(err, errMissingObject) {
			t.Fatalf("readNodes returned %v, expected errMissingObject", err)
		}
		if isTransient {
			store.beforeRead = nil
		}
		replicas.repairArchives()
		if isKept := f.log.getArchiveManifest().runs[0].id == damaged.objects.id; isKept != isTransient {
			t.Errorf("isTransient is %t and isKept %t, expected equal values", isTransient, isKept)
		}
		replicas.assertAllAnswers()
	}
}

func TestRepairSurvivesAFailingStoreAndPowerLosses(t *testing.T) {
	store := &unreliableStore{memoryStore: newMemoryStore(), isFailing: func() bool { return false }}
	replicas := newAgedReplicaSet(t, store)
	replicas.rewriteAsEarlierRelease(60)
	f := replicas[0]
	store.isFailing = func() bool { return f.random.IntN(20) == 0 }
	for stepCount := 5; f.log.getArchiveManifest().runs[0].level == 0; stepCount *= 2 {
		f.node.PowerOff()
		replicas.start(f)
		for range stepCount {
			if _, err := f.options.Archive.Advance(); err != nil && !errors.Is(err, ErrArchiveUnavailable) && !errors.Is(err, errInjected) || stepCount > 10_000 {
				t.Fatalf("Advance returned %v in a round of %d steps", err, stepCount)
			}
		}
		replicateProposals(replicas...)
	}
	store.isFailing = func() bool { return false }
	replicas.assertAllAnswers()
}

func TestGapThatAnEarlierReleaseHasFetchedIsRebuiltWithoutAnArchive(t *testing.T) {
	replicas := newReplicaSet(t, newMemoryStore(), 8<<10)
	replicas.grow(5, 400)
	f := replicas[0]
	f.options.Archive.IsRedundant = false
	lost := replicas.rewriteAsEarlierRelease(60)[0]
	// The earlier release had no check.
	f.skipCheck()
	requireNoError(t, replicas.drainArchives())
	f.saveCheckpoint()
	f.node.PowerOff()
	f.options.Archive = nil
	f.start()
	for deadline := f.process.MonotonicTime() + time.Minute; f.log.FindMissingHistory() == nil; f.environment.RunFor(time.Microsecond) {
		if f.process.MonotonicTime() > deadline {
			t.Fatal("FindMissingHistory returned no error, expected the gap")
		}
	}
	view := f.log.NewView()
	_, err := view.FindRequest(lost.Actor, command.RequestID(lost.RequestId))
	if view.Close(); !errors.Is(err, ErrArchiveUnavailable) {
		t.Fatalf("FindRequest returned %v during the repair, expected ErrArchiveUnavailable", err)
	}
	for range 2 {
		f.environment.RunFor(time.Minute)
		requireNoError(t, f.log.FindMissingHistory())
		f.assertLog(f.log, f.records, 10)
		assertAllRequests(t, f.log, f.records)
		f.saveCheckpoint()
		f.node.PowerOff()
		f.start()
	}
}
