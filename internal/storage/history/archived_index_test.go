package history

import (
	"errors"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// replicaSet is the replicas of one shard with a redundant archive, at the latest cluster version. The first leads.
type replicaSet []*fixture

func newReplicaSet(t *testing.T, store ObjectStore, segmentSizes ...int64) (replicas replicaSet) {
	for index, segmentBytes := range segmentSizes {
		f := newFixture(t, uint64(20+index), 300)
		f.node.Kill()
		f.options.SegmentBytes = segmentBytes
		f.options.Archive = &Archive{Store: store, IsRedundant: true, LocalSegmentCount: 2, RunNodeBytes: nodeBytes, RunPartBytes: 8 * nodeBytes}
		replicas = append(replicas, f)
		replicas.start(f)
	}
	return replicas
}

func (r replicaSet) start(f *fixture) {
	f.options.Archive.logs.Clear()
	f.start()
	f.process.ClusterVersion().Raise(clusterversion.Latest, clusterversion.Latest)
	f.log.SetLeader(f == r[0])
}

func (r replicaSet) restart(f *fixture) {
	f.saveCheckpoint()
	f.node.PowerOff()
	r.start(f)
}

func (r replicaSet) appendRecords(count int) {
	r[0].appendRecords(count)
	for _, f := range r[1:] {
		for _, record := range r[0].records[len(f.records):] {
			f.log.Append(record)
		}
		f.records = slices.Clip(r[0].records)
	}
}

// drainArchives goes through the checkpoints and proposals between an append and the deletions that it allows.
func (r replicaSet) drainArchives() (err error) {
	for range 4 {
		for _, f := range r {
			f.saveCheckpoint()
			err = errors.Join(err, f.advanceArchiveUntilIdle())
		}
		for _, source := range r {
			proposal, _ := source.log.ProposeArchiveManifest()
			for _, f := range r {
				reader := codec.NewReader(proposal.Append(nil))
				f.log.MergeArchiveManifest(ReadArchiveManifest(&reader))
				requireNoError(f.t, reader.Err())
			}
		}
	}
	return err
}

func (r replicaSet) grow(roundCount, recordCount int) {
	for range roundCount {
		r.appendRecords(recordCount)
		requireNoError(r[0].t, r.drainArchives())
	}
}

func (f *fixture) listFileNames() []string {
	names, err := f.log.directory.listNames()
	requireNoError(f.t, err)
	return names
}

func newMemoryStore() *memoryStore { return &memoryStore{objects: map[string][]byte{}} }

func TestFileCountStaysLevelAndAllRecordsStayReadable(t *testing.T) {
	for name, segmentSizes := range map[string][]int64{"equal segments": {8 << 10, 8 << 10}, "different segments": {12 << 10, 20 << 10}} {
		t.Run(name, func(t *testing.T) {
			const maxFileCount = 24
			store := newMemoryStore()
			replicas := newReplicaSet(t, store, segmentSizes...)
			for round := range 70 {
				replicas.grow(1, 150)
				if round%10 == 9 {
					replicas[0], replicas[1] = replicas[1], replicas[0]
					replicas[0].generator = replicas[1].generator
					store.isDown = true
					replicas.restart(replicas[0])
					replicas.restart(replicas[1])
					store.isDown = false
				}
			}
			for _, f := range replicas {
				runs, segmentCount := f.log.getArchiveManifest().runs, f.log.confirmedSegmentCount.Load()
				// Each archived run has a copy of its filter.
				if names := f.listFileNames(); len(names) > maxFileCount+len(runs) || segmentCount < 3*maxFileCount || len(runs) > 2*mergeWidth {
					t.Errorf("%d segments have %d archived runs and the files %v, expected at most %d and %d", segmentCount, len(runs), names, 2*mergeWidth, maxFileCount+len(runs))
				}
				f.assertLog(f.log, f.records, 20)
				requireNoError(t, errors.Join(f.log.Export(f.state, "export"), f.log.VerifyExport(f.state, "export")))
				options := f.options
				options.Directory = "export"
				exported, err := Open(options, f.state)
				requireNoError(t, err)
				f.assertLog(exported, f.records, 5)
				assertAllRequests(t, exported, f.records)
			}
		})
	}
}

func assertAllRequests(t *testing.T, log *Log, records []*meridianv1.TransactionRecord) {
	t.Helper()
	for _, record := range records {
		if found := log.FindRequest(record.Actor, command.RequestID(record.RequestId)); isOnlyRecord(found, record) != (record.Fingerprint != 0) {
			t.Fatalf("FindRequest returned %v for %v", found, record)
		}
	}
}

func TestIndexesStayLocalBeforeClusterVersion5AndWithoutARedundantArchive(t *testing.T) {
	for _, isRedundant := range []bool{false, true} {
		store := newMemoryStore()
		replicas := newReplicaSet(t, store, 8<<10)
		f := replicas[0]
		if f.options.Archive.IsRedundant = isRedundant; isRedundant {
			f.node.Kill()
			f.options.Archive.logs.Clear()
			f.start()
			f.log.SetLeader(true)
		}
		replicas.grow(3, 500)
		if hasRunObject := slices.ContainsFunc(slices.Collect(maps.Keys(store.objects)), isRunName); hasRunObject || f.state[sealBytes-1] != manifestStateVersion {
			t.Errorf("isRedundant %t: the state has version %d and hasRunObject is %t, expected %d and false", isRedundant, f.state[sealBytes-1], hasRunObject, manifestStateVersion)
		}
	}
}

func isRunName(name string) bool { return strings.HasSuffix(name, runSuffix) }

// unreliableStore fails a call if isFailing returns true, and may store a failed upload.
type unreliableStore struct {
	*memoryStore
	isFailing func() bool
}

var errInjected = errors.New("status 503")

func (s *unreliableStore) PutObject(name string, content *io.SectionReader) error {
	if s.isFailing() {
		return errInjected
	}
	if err := s.memoryStore.PutObject(name, content); err != nil || !s.isFailing() {
		return err
	}
	return errInjected
}

func (s *unreliableStore) ReadObject(name string, offset, length int64, output io.Writer) error {
	if s.isFailing() {
		return errInjected
	}
	return s.memoryStore.ReadObject(name, offset, length, output)
}

func TestPowerLossesAndAFailingStoreLoseNothing(t *testing.T) {
	store := &unreliableStore{memoryStore: newMemoryStore()}
	replicas := newReplicaSet(t, store, 8<<10)
	f := replicas[0]
	for round := range 60 {
		store.isFailing = func() bool { return f.random.IntN(12) == 0 }
		replicas.appendRecords(100)
		for range 8 {
			f.saveCheckpoint()
			if round%2 == 0 {
				f.node.PowerOffDuringIO(1 + f.random.IntN(40))
			}
			for range 6 {
				if _, err := f.options.Archive.Advance(); errors.Is(err, platform.ErrCorrupt) && f.process.IsAlive() {
					t.Fatal(err)
				}
			}
			if replicateProposals(f); round%2 == 0 {
				f.node.PowerOff()
				replicas.start(f)
			}
		}
	}
	store.isFailing = func() bool { return false }
	if runs := f.log.getArchiveManifest().runs; f.log.version.firstLocalAddress == 0 || len(runs) >= 30 {
		t.Errorf("the local runs start at %d after %d archived runs, expected deletions and merges", f.log.version.firstLocalAddress, len(runs))
	}
	f.assertLog(f.log, f.records, 30)
	assertAllRequests(t, f.log, f.records)
}

func TestLocalIndexStaysUntilItsArchivedRunIsReadBackOrReplaced(t *testing.T) {
	for name, damageObject := range map[string]func(objects map[string][]byte, name string){
		"flipped bit": func(objects map[string][]byte, name string) { objects[name][len(objects[name])-1] ^= 1 },
		"missing":     func(objects map[string][]byte, name string) { delete(objects, name) },
	} {
		t.Run(name, func(t *testing.T) {
			store := newMemoryStore()
			replicas := newReplicaSet(t, store, 8<<10, 8<<10)
			for _, f := range replicas {
				f.options.Archive.LocalSegmentCount = 30
			}
			replicas.grow(1, 1000)
			names := slices.DeleteFunc(slices.Sorted(maps.Keys(store.objects)), func(name string) bool { return !isRunName(name) })
			damageObject(store.objects, names[0])
			for _, f := range replicas {
				f.options.Archive.LocalSegmentCount = 2
			}
			err := replicas.drainArchives()
			for _, f := range replicas {
				if !errors.Is(err, ErrArchiveUnavailable) || f.log.version.firstLocalAddress != 0 || !slices.Contains(f.listFileNames(), makeReceiptName(0)) {
					t.Fatalf("the archive returned %v and left %v, expected ErrArchiveUnavailable and all runs and receipts", err, f.listFileNames())
				}
			}
			replicas.appendRecords(300)
			_ = replicas.drainArchives() // It reports the damage until the run is replaced.
			replicas.grow(1, 300)
			for _, f := range replicas {
				if f.log.version.firstLocalAddress == 0 {
					t.Error("no local run was deleted, expected a replacement of the damaged run")
				}
				f.assertLog(f.log, f.records, 20)
			}
		})
	}
}

func TestUploadThatIsStoredWronglyIsNotProposed(t *testing.T) {
	store := newMemoryStore()
	replicas := newReplicaSet(t, store, 8<<10)
	f := replicas[0]
	f.log.SetLeader(false)
	replicas.grow(1, 1000)
	f.log.SetLeader(true)
	store.isDamaging = true
	if err := replicas.drainArchives(); err == nil || f.log.getArchiveManifest().HasRuns() {
		t.Fatalf("the archive returned %v, expected an error and no run in the manifest", err)
	}
	store.isDamaging = false
	replicas.grow(1, 100)
	f.assertLog(f.log, f.records, 20)
}

func TestReceiptThatDiffersFromTheCatalogIsKept(t *testing.T) {
	replicas := newReplicaSet(t, newMemoryStore(), 8<<10)
	f := replicas[0]
	f.log.SetLeader(false)
	replicas.grow(1, 1000)
	f.log.SetLeader(true)
	requireNoError(t, f.advanceArchiveUntilIdle())
	requireNoError(t, f.log.writeReceipt(0, make([]byte, 32)))
	if err := replicas.drainArchives(); err == nil || !slices.Contains(f.listFileNames(), makeReceiptName(0)) {
		t.Fatalf("the archive returned %v and left %v, expected an error and receipt 0", err, f.listFileNames())
	}
}

func TestDamagedArchivedRunIsNotCorruption(t *testing.T) {
	store := newMemoryStore()
	replicas := newReplicaSet(t, store, 8<<10)
	f := replicas[0]
	replicas.grow(4, 300)
	replicas.restart(f)
	for name, object := range store.objects {
		for offset := 0; isRunName(name) && offset < len(object); offset += nodeBytes {
			object[offset+100] ^= 1
		}
	}
	view := f.log.NewView()
	defer view.Close()
	_, err := view.List(Selection{Index: IndexAccount, Key: f.records[0].Actor, Before: MaxPosition, Limit: math.MaxInt, Accept: acceptAll})
	if !errors.Is(err, ErrArchiveUnavailable) || errors.Is(err, platform.ErrCorrupt) || !f.process.IsAlive() {
		t.Fatalf("the listing returned %v, expected only ErrArchiveUnavailable and a running node", err)
	}
}

func TestArchivedIndexesAreFetchedOnceTheArchiveIsNotRedundant(t *testing.T) {
	store := newMemoryStore()
	replicas := newReplicaSet(t, store, 8<<10, 12<<10)
	replicas.grow(12, 200)
	for _, f := range replicas {
		f.options.Archive.IsRedundant = false
	}
	replicas.grow(1, 200)
	clear(store.objects)
	for _, f := range replicas {
		replicas.restart(f)
		f.assertLog(f.log, f.records, 20)
		assertAllRequests(t, f.log, f.records)
	}
}

func TestManifestTakesOnlyRunsThatKeepItContiguous(t *testing.T) {
	makeManifest := func(pages ...uint64) (manifest ArchiveManifest) {
		for index, endPage := range pages[1:] {
			manifest.runs = append(manifest.runs, &archivedRun{firstAddress: makeAddress(pages[index], 0), runSummary: runSummary{endAddress: makeAddress(endPage, 0)}})
		}
		return manifest
	}
	original := []uint64{0, 10, 20, 30}
	for proposed, expected := range map[[2]uint64][]uint64{
		{30, 40}: {0, 10, 20, 30, 40}, {0, 20}: {0, 20, 30}, {10, 30}: {0, 10, 30}, {20, 40}: {0, 10, 20, 40},
		{35, 40}: original, {25, 40}: original, {0, 25}: original, {30, 101}: original,
	} {
		actual := []uint64{0}
		for _, listed := range makeManifest(original...).merge(makeManifest(proposed[:]...), 100).runs {
			actual = append(actual, listed.endAddress.getPageNumber())
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("a run of the pages %v gives the boundaries %v, expected %v", proposed, actual, expected)
		}
	}
	if makeManifest(original...).acceptsRun(makeManifest(10, 20).runs[0]) {
		t.Error("a run replaces one of the same pages, so a delayed proposal could bring back a damaged one")
	}
}

func TestIndexIsDeletedOnlyOnceAConfirmedStateAllowsIt(t *testing.T) {
	replicas := newReplicaSet(t, newMemoryStore(), 8<<10)
	f := replicas[0]
	f.log.SetLeader(false)
	replicas.grow(1, 1000)
	f.log.SetLeader(true)
	requireNoError(t, f.advanceArchiveUntilIdle())
	if proposal, _ := f.log.ProposeArchiveManifest(); !f.log.MergeArchiveManifest(proposal) {
		t.Fatalf("proposal %+v needs no checkpoint, expected one for the deletions that wait", proposal)
	}
	for _, isConfirmed := range []bool{false, true} {
		if isConfirmed {
			f.saveCheckpoint()
		}
		requireNoError(t, f.advanceArchiveUntilIdle())
		hasReceipt, hasFirstRun := slices.Contains(f.listFileNames(), makeReceiptName(0)), f.log.version.firstLocalAddress == 0
		if hasReceipt == isConfirmed || hasFirstRun == isConfirmed {
			t.Fatalf("isConfirmed is %t, and the log has receipt 0: %t, and its first run: %t, expected both only without the checkpoint", isConfirmed, hasReceipt, hasFirstRun)
		}
	}
}

func TestMergeOfADamagedArchivedRunHoldsBackNoDeletion(t *testing.T) {
	const maxSegmentCount = 4
	store := newMemoryStore()
	replicas := newReplicaSet(t, store, 8<<10)
	f := replicas[0]
	replicas.grow(3, 100)
	oldest := f.log.version.archived[0]
	// Without its catalog and the copy of that, the run cannot be rebuilt.
	offset, partBytes := int64(oldest.trees[indexSegment].firstNode)*nodeBytes, int64(oldest.objects.partBytes)
	store.objects[oldest.objects.getPartName(offset/partBytes)][offset%partBytes+100] ^= 1
	delete(store.objects, oldest.objects.getCatalogCopyName())
	var err error
	for range 12 {
		replicas.appendRecords(100)
		for range 4 {
			f.saveCheckpoint()
			for range 10 {
				_, err = f.options.Archive.Advance()
			}
			replicateProposals(f)
		}
	}
	if !errors.Is(err, errDamagedObject) || f.countLocalSegments() > maxSegmentCount {
		t.Fatalf("the archive returned %v and left %v, expected a damaged object and at most %d segments", err, f.listFileNames(), maxSegmentCount)
	}
	// That error may be of the repair. Only a merge reads an archived run in advanceIndex.
	for hasAdvanced, mergeError := true, error(nil); !errors.Is(mergeError, errDamagedObject); hasAdvanced, mergeError = f.log.runWithVersion(f.log.advanceIndex) {
		if !hasAdvanced {
			t.Fatalf("advanceIndex returned %v, expected a merge that fails with errDamagedObject", mergeError)
		}
	}
}

func TestJobOfAFormerLeaderEndsOnceItsReceiptsAreDeleted(t *testing.T) {
	replicas := newReplicaSet(t, newMemoryStore(), 8<<10, 8<<10)
	replicas.grow(2, 500)
	log := replicas[1].log
	if log.archiveProgress.firstReceipt.Load() == 0 {
		t.Fatal("firstReceipt is 0, expected that receipts were deleted")
	}
	// An outage of the store has held this job at its first segment while the next leader archived a shorter run.
	endSegment := log.getArchiveManifest().getCatalogedPageCount()/log.segments.pagesPerSegment + 1
	job := log.addIndexJob(0, makeAddress(endSegment*log.segments.pagesPerSegment, 0))
	job.catalogBuilder = catalogBuilder{endSegment: endSegment}
	if _, err := log.runWithVersion(log.advanceIndex); err != nil || slices.Contains(log.archiveProgress.index.jobs, job) {
		t.Fatalf("advanceIndex returned %v, expected no error and the removal of the job", err)
	}
}

// dropIndex reads the version first, so a checkpoint can confirm a later manifest before it reads catalogedPageCount.
func TestIndexDropWaitsForAVersionWithTheConfirmedRuns(t *testing.T) {
	replicas := newReplicaSet(t, newMemoryStore(), 8<<10)
	f := replicas[0]
	f.log.SetLeader(false)
	replicas.grow(1, 1000)
	f.log.archiveProgress.catalogedPageCount.Store(f.log.getFirstLocalPage())
	hasAdvanced, err := f.log.runWithVersion(f.log.dropIndex)
	if hasReceipt := slices.Contains(f.listFileNames(), makeReceiptName(0)); hasAdvanced || err != nil || !hasReceipt {
		t.Fatalf("dropIndex returned %t and %v, and the log has receipt 0: %t, expected no step and the receipt", hasAdvanced, err, hasReceipt)
	}
}

func TestSearchByTimeNeedsNoLostRunThatTheLocalIndexCovers(t *testing.T) {
	store := newMemoryStore()
	replicas := newReplicaSet(t, store, 8<<10)
	f := replicas[0]
	f.options.Archive.LocalSegmentCount = 100
	replicas.grow(1, 4000)
	maps.DeleteFunc(store.objects, func(name string, _ []byte) bool { return isRunName(name) })
	f.options.Archive.LocalSegmentCount = 2
	// No further segment is sealed, so the runs are not replaced.
	var err error
	for range 100 {
		err = replicas.drainArchives()
	}
	if !errors.Is(err, errMissingObject) || f.log.version.firstLocalAddress != 0 || f.log.getFirstLocalPage() <= samplePageCount {
		t.Fatalf("the archive returned %v and left %v, expected errMissingObject, all runs and few segments", err, f.listFileNames())
	}
	f.assertLog(f.log, f.records, 30)
}
