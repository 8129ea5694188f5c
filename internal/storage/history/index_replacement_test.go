package history

import (
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

// hookedStore fails a read if beforeRead, which may be nil, returns an error.
type hookedStore struct {
	*memoryStore
	beforeRead func(name string) error
}

func (s *hookedStore) ReadObject(name string, offset, length int64, output io.Writer) error {
	if s.beforeRead != nil {
		if err := s.beforeRead(name); err != nil {
			return err
		}
	}
	return s.memoryStore.ReadObject(name, offset, length, output)
}

func TestTransientlyMissingRunIsNotReplacedFromDeletedFiles(t *testing.T) {
	// Receipts are deleted in batches, so those of a long first run outlast the local runs.
	for name, firstRecordCount := range map[string]int{"receipts are deleted": 500, "receipts are left": 40_000} {
		t.Run(name, func(t *testing.T) {
			store := &hookedStore{memoryStore: newMemoryStore()}
			replicas := newReplicaSet(t, store, 4<<10)
			f := replicas[0]
			reportedDamage := f.recordDamage()
			readErrors := map[string]error{}
			store.beforeRead = func(name string) error { return readErrors[name] }
			advanceUntil := func(isDone func(error) bool) {
				for range 10_000 {
					if _, err := f.options.Archive.Advance(); isDone(err) {
						return
					}
				}
				t.Fatal("the archiver has not reached the next state after 10,000 steps")
			}
			// archiveRun lets one run index recordCount records, and fails its read-back with readError.
			archiveRun := func(recordCount int, readError error) *run {
				f.log.SetLeader(false)
				replicas.appendRecords(recordCount)
				f.saveCheckpoint()
				advanceUntil(func(error) bool {
					return f.log.archiveProgress.archivedCount.Load() == f.log.confirmedSegmentCount.Load()
				})
				f.log.SetLeader(true)
				advanceUntil(func(error) bool {
					proposal, _ := f.log.ProposeArchiveManifest()
					return proposal.HasRuns()
				})
				replicateProposals(f)
				f.saveCheckpoint()
				added := f.log.version.archived[len(f.log.version.archived)-1]
				readErrors[added.objects.getPartName(0)] = readError
				advanceUntil(func(error) bool { return f.log.getFirstLocalPage() >= added.endAddress.getPageNumber() })
				return added
			}
			f.options.Archive.LocalSegmentCount = 0
			first, second := archiveRun(firstRecordCount, errInjected), archiveRun(500, fs.ErrNotExist)
			delete(readErrors, first.objects.getPartName(0))
			advanceUntil(func(err error) bool { return errors.Is(err, errMissingObject) })
			delete(readErrors, second.objects.getPartName(0))
			advanceUntil(func(error) bool { return f.log.version.firstLocalAddress > first.endAddress })
			// A receipt that differs from the catalog holds back the deletion of the others, as a slow store does.
			next := f.log.archiveProgress.firstReceipt.Load()
			digest, _ := f.log.directory.readReceipt(next)
			hasReceipts := makeAddress(next*f.log.segments.pagesPerSegment, 0) < first.endAddress
			if hasReceipts {
				requireNoError(t, f.log.writeReceipt(next, make([]byte, sha256.Size)))
			}
			replicas.appendRecords(300)
			f.saveCheckpoint()
			for range 200 {
				_, _ = f.options.Archive.Advance() // It reports that receipt.
				replicateProposals(f)
			}
			if requireNoError(t, *reportedDamage); hasReceipts {
				requireNoError(t, f.log.writeReceipt(next, digest))
			}
			assertAllRequests(t, f.log, f.records)
		})
	}
}

// newFetchingFixture returns a replica that has dropped runs and segments, and whose archive is no longer redundant.
func newFetchingFixture(t *testing.T, store ObjectStore) (replicaSet, *fixture) {
	replicas := newReplicaSet(t, store, 8<<10)
	replicas.grow(6, 200)
	replicas[0].options.Archive.IsRedundant = false
	replicas.restart(replicas[0])
	return replicas, replicas[0]
}

func TestNoSegmentIsFetchedBeforeACheckpointHasTheFetchedIndex(t *testing.T) {
	replicas, f := newFetchingFixture(t, newMemoryStore())
	firstLocalPage := f.log.getFirstLocalPage()
	if requireNoError(t, f.advanceArchiveUntilIdle()); f.log.version.firstLocalAddress != 0 || f.log.getFirstLocalPage() != firstLocalPage {
		t.Fatalf("the runs start at address %d and the segments at page %d, expected 0 and %d", f.log.version.firstLocalAddress, f.log.getFirstLocalPage(), firstLocalPage)
	}
	if requireNoError(t, replicas.drainArchives()); f.log.HasDroppedSegments() {
		t.Fatal("segments are dropped after the checkpoint, expected their fetch")
	}
}

// An earlier release has left this state, if it was restarted before its next checkpoint.
func TestPageInAnOutageEndsAtTheLocalIndexIfAllSegmentsAreLocal(t *testing.T) {
	store := newMemoryStore()
	replicas, f := newFetchingFixture(t, store)
	for f.log.HasDroppedSegments() {
		requireNoError(t, f.log.fetchSegment())
	}
	f.node.PowerOff()
	replicas.start(f)
	store.isDown = true
	view := f.log.NewView()
	defer view.Close()
	for _, record := range f.records[len(f.records)-10:] {
		selection := Selection{Index: IndexAccount, Key: record.Actor, Before: MaxPosition, Limit: 1000, MayEndEarly: true, Accept: acceptAll}
		if listing, err := view.List(selection); !errors.Is(err, ErrArchiveUnavailable) {
			requireNoError(t, err)
			assertEntries(t, "List", listing.Entries, listCommitted(f.records, func(record *meridianv1.TransactionRecord) bool {
				return hasKey(record, IndexAccount, selection.Key) && GetPosition(record).Compare(*listing.Next) >= 0
			}))
		}
	}
}

func TestLogMayCloseDuringAnyReadOfTheArchiver(t *testing.T) {
	for closingReadCount := 1; closingReadCount < 6; closingReadCount++ {
		store := &hookedStore{memoryStore: newMemoryStore()}
		replicas, f := newFetchingFixture(t, store)
		readCount := 0
		store.beforeRead = func(string) error {
			if readCount++; readCount == closingReadCount {
				f.log.Close(func() {})
				f.environment.RunFor(time.Minute)
			}
			return nil
		}
		if requireNoError(t, f.advanceArchiveUntilIdle()); !f.log.isClosed.Load() {
			t.Fatalf("the archiver made %d reads, expected at least %d", readCount, closingReadCount)
		}
		f.node.Kill()
		replicas.start(f)
		assertAllRequests(t, f.log, f.records)
	}
}

func TestLostSegmentIsDamageAfterAllWereFetched(t *testing.T) {
	replicas, f := newFetchingFixture(t, newMemoryStore())
	requireNoError(t, replicas.drainArchives())
	// The first is the directory of the fetch, and the second that of a replica which a snapshot has rebuilt.
	requireNoError(t, f.log.Export(f.state, "export"))
	options := f.options
	options.Archive, options.Directory = nil, "export"
	_, err := Open(options, f.state)
	requireNoError(t, err)
	for _, options.Directory = range []string{"history", "export"} {
		requireNoError(t, options.FS.Remove(options.Directory+"/"+makeSegmentName(0)))
		if _, err := Open(options, f.state); !errors.Is(err, platform.ErrCorrupt) {
			t.Errorf("%s: Open returned %v without segment 0, expected ErrCorrupt", options.Directory, err)
		}
	}
}

func TestReplicaDeletesFetchedSegmentsOnceTheArchiveIsRedundantAgain(t *testing.T) {
	replicas, f := newFetchingFixture(t, newMemoryStore())
	requireNoError(t, replicas.drainArchives())
	f.options.Archive.IsRedundant = true
	for range 2 {
		replicas.restart(f)
		replicas.grow(1, 100)
	}
	if slices.Contains(f.listFileNames(), makeSegmentName(0)) {
		t.Errorf("the files are %v, expected no segment 0", f.listFileNames())
	}
	f.assertLog(f.log, f.records, 10)
}
