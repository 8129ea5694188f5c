package history

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

// skipCheck makes the log trust its first archived run, as an earlier release did.
func (f *fixture) skipCheck() {
	f.log.updateVersion(func(next *version) { next.checkResults = map[archivedRunID]bool{next.archived[0].objects.id: true} })
}

// advanceArchiveUntil ignores the errors of Archive.Advance.
func (f *fixture) advanceArchiveUntil(isDone func() bool) {
	f.t.Helper()
	for stepCount := 0; !isDone(); stepCount++ {
		if _, _ = f.options.Archive.Advance(); stepCount == 10_000 {
			f.t.Fatal("the archiver has not reached the expected state after 10,000 steps")
		}
	}
}

// findWrongAbsence returns an error if log treats the request of lost as new, or lists its account without an error.
func (f *fixture) findWrongAbsence(log *Log, lost *meridianv1.TransactionRecord) error {
	view := log.NewView()
	defer view.Close()
	_, mayLog := log.ScreenRequest(lost.Actor, command.RequestID(lost.RequestId), f.timestamp)
	_, requestError := view.FindRequest(lost.Actor, command.RequestID(lost.RequestId))
	_, listError := view.List(Selection{Index: IndexAccount, Key: lost.Actor, Before: MaxPosition, Limit: 10_000, Accept: acceptAll})
	if mayLog || !errors.Is(requestError, ErrArchiveUnavailable) || !errors.Is(listError, ErrArchiveUnavailable) || log.FindMissingHistory() == nil {
		return fmt.Errorf("request %x: mayLog is %t, and the errors of FindRequest, List and FindMissingHistory are %v, expected false and ErrArchiveUnavailable",
			lost.RequestId, mayLog, []error{requestError, listError, log.FindMissingHistory()})
	}
	return nil
}

// assertGapIsRefused also asserts that a new UUIDv7 needs no lookup.
func (f *fixture) assertGapIsRefused(log *Log, lost []*meridianv1.TransactionRecord) {
	f.t.Helper()
	for _, record := range lost {
		requireNoError(f.t, f.findWrongAbsence(log, record))
	}
	now := f.timestamp + int64(time.Second)
	if _, mayLog := log.ScreenRequest(lost[0].Actor, command.RequestID(f.makeRequestID(now)), now); !mayLog {
		f.t.Error("a new time-ordered ID needs a lookup, expected none")
	}
}

// openMergedLog returns the log of a merge of two halves of the fixture's log.
func (f *fixture) openMergedLog() *Log {
	left := Export{"left", f.state, command.SlotRange{Last: command.SlotCount/2 - 1}}
	right := Export{"right", f.state, command.SlotRange{First: command.SlotCount / 2, Last: command.SlotCount - 1}}
	options := f.options
	options.Directory = "merged"
	requireNoError(f.t, errors.Join(f.log.ExportForMerging(f.state, left.Directory), f.log.ExportForMerging(f.state, right.Directory)))
	merged, err := MergeExports(options.FS, options.Directory, left, right)
	requireNoError(f.t, err)
	log, err := Open(options, merged)
	requireNoError(f.t, err)
	f.environment.RunFor(time.Minute)
	return log
}

func TestGapIsRefusedBeforeItsFirstCheckAndAfterEachOpen(t *testing.T) {
	store := &hookedStore{memoryStore: newMemoryStore()}
	replicas := newAgedReplicaSet(t, store)
	lost, f := replicas.rewriteAsEarlierRelease(60), replicas[0]
	f.assertGapIsRefused(f.log, lost)
	f.advanceArchiveUntil(func() bool {
		return f.log.version.hasKnownGap(f.log.version.archived[0]) && f.log.version.findFilterCopy(f.log.version.archived[0]) != nil
	})
	store.beforeRead = func(string) error { return errInjected }
	replicas.restart(f)
	for _, log := range []*Log{f.log, f.openMergedLog()} {
		if _, err := f.options.Archive.Advance(); err == nil {
			t.Fatal("Advance returned no error during the outage")
		}
		f.assertGapIsRefused(log, lost)
	}
	store.beforeRead = nil
	replicas.restart(f)
	replicas.repairArchives()
	replicas.assertAllAnswers()
}

func TestCheckedRunNeedsNoArchiveForNewRandomIDsAfterARestart(t *testing.T) {
	store := newMemoryStore()
	replicas := newAgedReplicaSet(t, store)
	replicas.rewriteAsEarlierRelease(0)
	f := replicas[0]
	f.advanceArchiveUntil(func() bool { return f.log.FindMissingHistory() == nil })
	requireNoError(t, replicas.drainArchives())
	store.isDown = true
	replicas.restart(f)
	requireNoError(t, f.log.FindMissingHistory())
	view, failureCount := f.log.NewView(), 0
	defer view.Close()
	for number := range byte(100) {
		if _, err := view.FindRequest(7, command.RequestID{0: number, 6: 0x40}); err != nil {
			failureCount++
		}
	}
	if failureCount > 10 {
		t.Errorf("the lookups of %d of 100 new random IDs failed, expected at most 10", failureCount)
	}
}

func TestFetchedGapIsRefusedAndRebuiltWithAnyFlagsAndSegments(t *testing.T) {
	for _, testCase := range []struct{ isRedundant, hasSegments, isRepairedByPeer bool }{{true, true, false}, {true, false, false}, {false, false, false}, {true, false, true}} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			replicas := newAgedReplicaSet(t, newMemoryStore())
			f := replicas[0]
			f.options.Archive.IsRedundant = false
			lost := replicas.rewriteAsEarlierRelease(60)
			f.skipCheck()
			f.advanceArchiveUntil(func() bool { return f.log.version.firstLocalAddress == 0 })
			f.saveCheckpoint()
			f.advanceArchiveUntil(func() bool { return !testCase.hasSegments || f.log.getFirstLocalPage() == 0 })
			if peer := replicas[1]; testCase.isRepairedByPeer {
				peer.advanceArchiveUntil(func() bool { return peer.log.archiveProgress.index.repairProposal.Load() != nil })
				f.log.MergeArchiveManifest(ArchiveManifest{inheritedPageCount: unknownPageCount, runs: []*archivedRun{peer.log.archiveProgress.index.repairProposal.Load()}})
			}
			// The replica keeps all its local runs.
			f.options.Archive.IsRedundant, f.options.Archive.LocalSegmentCount = testCase.isRedundant, 10_000
			replicas.restart(f)
			f.assertGapIsRefused(f.log, lost)
			f.environment.RunFor(time.Minute)
			f.advanceArchiveUntil(func() bool { return f.log.FindMissingHistory() == nil })
			f.assertLog(f.log, f.records, 10)
			assertAllRequests(t, f.log, f.records)
		})
	}
}

func TestDamagedRunOfAPredecessorIsReplacedFromTheLocalRuns(t *testing.T) {
	s := newMergedShardSet(t, 2000)
	merged := s.shards[0].log
	requireNoError(t, s.advanceArchiveUntilIdle())
	closed := merged.ancestry.predecessors[0].log
	s.commitTransactions(1000)
	for closed.getArchiveManifest().getCatalogedPageCount() < closed.confirmedSegmentCount.Load()*closed.segments.pagesPerSegment {
		requireNoError(t, s.advanceArchiveUntilIdle())
		proposal, isNew := closed.proposeOwnManifest()
		if closed.mergeOwnManifest(proposal); !isNew {
			t.Fatal("the predecessor has no proposal, expected runs of all its sealed segments")
		}
	}
	damaged := closed.version.archived[len(closed.version.archived)-1]
	delete(s.store.objects, damaged.objects.getPartName(0))
	s.saveCheckpoints()
	s.advanceArchiveUntil(func() bool {
		proposal, _ := closed.proposeOwnManifest()
		closed.mergeOwnManifest(proposal)
		return closed.version.findArchivedRunByID(damaged.objects.id) == nil
	})
	s.drainArchive()
	s.assertShard(s.shards[0])
}

func TestDamagedUncheckedRunIsReplacedFromTheLocalRuns(t *testing.T) {
	store := &hookedStore{memoryStore: newMemoryStore()}
	replicas := newAgedReplicaSet(t, store)[:1]
	f := replicas[0]
	replicas.appendRecords(400)
	f.saveCheckpoint()
	requireNoError(t, f.advanceArchiveUntilIdle())
	proposal, _ := f.log.ProposeArchiveManifest()
	proposal.runs[0].level = 0
	f.log.MergeArchiveManifest(proposal)
	replicas.restart(f)
	damaged := f.log.version.findArchivedRunByID(proposal.runs[0].id)
	store.beforeRead = func(name string) error {
		if strings.HasPrefix(name, damaged.objects.namePrefix) {
			return fs.ErrNotExist
		}
		return nil
	}
	replicas.appendRecords(400)
	f.saveCheckpoint()
	// A follower appends no other run.
	f.log.SetLeader(false)
	f.advanceArchiveUntil(func() bool {
		replicateProposals(f)
		return f.log.version.findArchivedRunByID(damaged.objects.id) == nil
	})
	requireNoError(t, replicas.drainArchives())
	replicas.assertAllAnswers()
}

func TestRunThatCannotBeRebuiltHoldsBackNoOtherRepair(t *testing.T) {
	store := &hookedStore{memoryStore: newMemoryStore()}
	replicas := newAgedReplicaSet(t, store)
	f := replicas[0]
	// The run lost has no catalog either, and its repair is tried first.
	lost, damaged := f.log.version.archived[2], f.log.version.archived[0]
	f.log.archiveProgress.index.nextRepairAddress = lost.objects.firstAddress
	store.beforeRead = func(name string) error {
		if strings.HasPrefix(name, lost.objects.namePrefix) || name == lost.objects.getCatalogCopyName() || name == damaged.objects.getPartName(0) {
			return fs.ErrNotExist
		}
		return nil
	}
	for _, listed := range []*run{lost, damaged} {
		if err := listed.readNodes(make([]byte, nodeBytes), 0); !errors.Is(err, errMissingObject) {
			t.Fatalf("readNodes returned %v, expected errMissingObject", err)
		}
	}
	f.advanceArchiveUntil(func() bool {
		replicateProposals(f)
		return f.log.version.findArchivedRunByID(damaged.objects.id) == nil
	})
}

// newGapWithFutureRequest returns a replica whose index lacks a request with a UUIDv7 that is an hour ahead of all records.
func newGapWithFutureRequest(t *testing.T) (*fixture, *meridianv1.TransactionRecord) {
	// makeGap appends the same records each time. Only that at futureIndex has an ID that is ahead.
	makeGap := func(futureIndex int) (*fixture, []*meridianv1.TransactionRecord) {
		replicas := newReplicaSet(t, newMemoryStore(), 8<<10)
		f := replicas[0]
		for index := range 2000 {
			record := f.makeRecord()
			if futureID := f.makeRequestID(f.timestamp + int64(time.Hour)); index == futureIndex {
				record.RequestId = futureID
			}
			f.records = append(f.records, record)
			if f.log.Append(record); index%400 == 399 {
				requireNoError(t, replicas.drainArchives())
			}
		}
		return f, replicas.rewriteAsEarlierRelease(60)
	}
	f, lost := makeGap(-1)
	futureIndex := slices.Index(f.records, lost[len(lost)/2])
	if f, lost = makeGap(futureIndex); !slices.Contains(lost, f.records[futureIndex]) {
		t.Fatal("the gap lacks the record with the future request ID")
	}
	return f, f.records[futureIndex]
}

// setWallTime also sets the time of the fixture's next record.
func (f *fixture) setWallTime(now int64) {
	f.timestamp = now
	f.node.JumpClock(time.Duration(now - f.process.WallTime()))
}

func TestFutureRequestIDInAGapIsNeverTakenForNew(t *testing.T) {
	for _, isMerged := range []bool{false, true} {
		f, future := newGapWithFutureRequest(t)
		log, requestID, lastTimestamp := f.log, command.RequestID(future.RequestId), f.timestamp
		if isMerged {
			f.options.Archive.logs.Clear()
			log = f.openMergedLog()
		}
		for _, elapsed := range []time.Duration{0, 58 * time.Minute, 62 * time.Minute, 1000 * time.Hour} {
			f.setWallTime(lastTimestamp + int64(elapsed))
			f.assertGapIsRefused(log, []*meridianv1.TransactionRecord{future})
		}
		f.setWallTime(lastTimestamp + int64(time.Hour))
		f.advanceArchiveUntil(func() bool {
			proposal, _ := log.ProposeArchiveManifest()
			log.MergeArchiveManifest(proposal)
			return log.FindMissingHistory() == nil
		})
		_, mayLog := log.ScreenRequest(future.Actor, requestID, f.timestamp)
		if found := log.FindRequest(future.Actor, requestID); mayLog || !isOnlyRecord(found, future) {
			t.Errorf("isMerged %t: after the repair, mayLog is %t and FindRequest returned %v, expected false and the record", isMerged, mayLog, found)
		}
	}
}

// Nothing but the gap's pages tells such a repeat from a new action.
func TestKnownIssueRepeatInAGapAtTheTimeOfItsFutureRequestIDIsTakenForNew(t *testing.T) {
	f, future := newGapWithFutureRequest(t)
	f.setWallTime(f.timestamp + int64(time.Hour))
	knownissue.ExpectFailure(t, f.findWrongAbsence(f.log, future))
}

func TestIndexOfAnEarlierReleaseIsCheckedInAnUnconfirmedStore(t *testing.T) {
	replicas := newAgedReplicaSet(t, newMemoryStore())
	replicas.rewriteAsEarlierRelease(0)
	f, errUnconfirmed := replicas[0], errors.New("the directory is not confirmed")
	if f.log.FindMissingHistory() == nil {
		t.Fatal("the index is trusted before its check")
	}
	f.options.Archive.VerifyStore = func() error { return errUnconfirmed }
	f.advanceArchiveUntil(func() bool { return f.log.FindMissingHistory() == nil })
	assertAllRequests(t, f.log, f.records)
	if hasAdvanced, err := f.options.Archive.Advance(); hasAdvanced || !errors.Is(err, errUnconfirmed) {
		t.Errorf("Advance returned %t and %v after the check, expected false and %v", hasAdvanced, err, errUnconfirmed)
	}
}
