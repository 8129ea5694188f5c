package history

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// downgradeState replaces the state by one of format version 2, which ends before the archive manifest.
func (f *fixture) downgradeState() {
	decoded, err := decodeState(f.state)
	requireNoError(f.t, err)
	f.state = slices.Clone(f.state[:len(f.state)-len(decoded.archiveManifest.Append(nil))])
	sealBlockWithVersion(f.state, 0, heldPageStateVersion)
}

// replicateProposals merges the proposal of each replica on all of them.
func replicateProposals(replicas ...*fixture) {
	for _, source := range replicas {
		if proposal, isNew := source.log.ProposeArchiveManifest(); isNew {
			for _, destination := range replicas {
				destination.log.MergeArchiveManifest(proposal)
			}
		}
	}
}

func (f *fixture) recordDamage() *error {
	var reported error
	f.log.reportDamage = func(err error) { reported = err }
	return &reported
}

// Snapshots and backups are such exports.
func TestOldestSegmentThatWasLostBeforeTheUpgradeIsDamageIfAPeerHasIt(t *testing.T) {
	for name, prepareExport := range map[string]func(*fixture, *memoryStore){
		"before the fetch": func(*fixture, *memoryStore) {},
		"without space for the fetch": func(f *fixture, _ *memoryStore) {
			f.node.Disk().LimitSpace("history", minFreeBytesAfterFetch)
			requireNoError(f.t, f.drainArchive())
		},
		"with a damaged object": func(f *fixture, store *memoryStore) {
			store.flipBitInEachObject()
			if err := f.drainArchive(); err == nil {
				f.t.Fatal("the fetch of a damaged object succeeded, expected an error")
			}
		},
		"with the marker of the third release": func(f *fixture, _ *memoryStore) {
			requireNoError(f.t, f.log.directory.writeFile(makeFileName(1, dropMarkerSuffix), strings.NewReader("")))
			f.node.Kill()
			f.start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			store := &memoryStore{objects: map[string][]byte{}}
			f, peer := newArchivedFixture(t, store), newArchivedFixture(t, store)
			f.loseOldestSegment()
			f.start()
			peer.archiveAsEarlierRelease()
			peer.start()
			prepareExport(f, store)
			reported, peerReported := f.recordDamage(), peer.recordDamage()
			if replicateProposals(f, peer); !errors.Is(*reported, platform.ErrCorrupt) || *peerReported != nil {
				t.Errorf("the replica reported %v and its peer %v, expected only the first to report ErrCorrupt", *reported, *peerReported)
			}
			if err := f.log.Export(f.state, "export"); !errors.Is(err, platform.ErrCorrupt) {
				t.Errorf("Export returned %v, expected ErrCorrupt", err)
			}
			f.saveCheckpoint()
			if _, err := Open(f.options, f.state); !errors.Is(err, platform.ErrCorrupt) {
				t.Errorf("Open returned %v, expected ErrCorrupt", err)
			}
			peer.saveCheckpoint()
			requireNoError(t, errors.Join(peer.log.Export(peer.state, "export"), peer.log.VerifyExport(peer.state, "export")))
		})
	}
}

func TestUpgradedReplicasOfARedundantArchiveMayLackDifferentSegments(t *testing.T) {
	store := &memoryStore{}
	first, second := newDroppingFixture(t, store, 3000), newArchivedFixture(t, store)
	// The second replica has archived only the first segments, and has deleted none.
	for index, record := range first.records {
		if second.log.Append(record); index == 1000 {
			second.saveCheckpoint()
			requireNoError(t, second.drainArchive())
		}
	}
	second.records = first.records
	second.saveCheckpoint()
	var reports []*error
	for _, f := range []*fixture{first, second} {
		f.node.Kill()
		f.downgradeState()
		f.options.Archive.IsRedundant = true
		f.start()
		reports = append(reports, f.recordDamage())
	}
	replicateProposals(second, first)
	if err := errors.Join(*reports[0], *reports[1]); err != nil {
		t.Fatal(err)
	}
	first.saveCheckpoint()
	first.node.PowerOff()
	first.start()
	first.assertLog(first.log, first.records, 10)
}

func TestSegmentIsDeletedOnlyOnceAConfirmedStateAllowsIt(t *testing.T) {
	f := newArchivedFixture(t, &memoryStore{objects: map[string][]byte{}})
	f.options.Archive.IsRedundant = true
	f.appendRecords(3000)
	f.saveCheckpoint()
	segmentCount := f.countLocalSegments()
	expectDeletion := func(phase string, expected bool) {
		t.Helper()
		if requireNoError(t, f.advanceArchiveUntilIdle()); (f.countLocalSegments() < segmentCount) != expected {
			t.Fatalf("%s: %d of %d segments are local, expected a deletion: %t", phase, f.countLocalSegments(), segmentCount, expected)
		}
	}
	expectDeletion("before the proposal", false)
	proposal, isNew := f.log.ProposeArchiveManifest()
	if !isNew || !f.log.MergeArchiveManifest(proposal) || f.log.MergeArchiveManifest(proposal) {
		t.Fatalf("proposal %+v with isNew %t, expected a new one whose first merge needs a checkpoint", proposal, isNew)
	}
	expectDeletion("before the checkpoint", false)
	f.saveCheckpoint()
	expectDeletion("after the checkpoint", true)
	if _, isNew := f.log.ProposeArchiveManifest(); isNew {
		t.Fatal("the log repeats a proposal that it has merged")
	}
}
