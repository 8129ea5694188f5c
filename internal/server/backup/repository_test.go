package backup

import (
	"errors"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/archive"
)

// testRepository holds bases and increments of one shard, without its state.
type testRepository struct {
	repository
	t        *testing.T
	location string
}

func newTestRepository(t *testing.T) *testRepository {
	r := &testRepository{t: t, location: t.TempDir()}
	var err error
	r.store, err = archive.OpenStore(t.Context(), r.location)
	r.requireNoError(err)
	return r
}

func (r *testRepository) requireNoError(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func newTestCut(time int64) *meridianv1.ShardCut {
	return &meridianv1.ShardCut{Shard: 1, LastSlot: command.SlotCount - 1, Time: time}
}

// addParts stores a base without its manifest.
func (r *testRepository) addParts(at position, time int64, version uint32) *base {
	shard := &meridianv1.ShardBackup{Cut: newTestCut(time), Files: []*meridianv1.BackupFile{{Path: "rows/table", SizeBytes: 1}}}
	added := &base{id: at.String() + "-TEST", position: at, manifest: &meridianv1.BackupManifest{FormatVersion: version, Shards: []*meridianv1.ShardBackup{shard}}}
	r.requireNoError(r.store.CreateObject(added.getPartName(1, 0), []byte{0}))
	return added
}

func (r *testRepository) addBase(at position, time int64, version uint32) *base {
	added := r.addParts(at, time, version)
	encoded, err := encodeManifest(added.manifest)
	r.requireNoError(errors.Join(err, r.store.CreateObject(added.getManifestName(), encoded)))
	return added
}

func (r *testRepository) addIncrement(at position, time int64) {
	_, err := r.writeIncrement(at, &meridianv1.BackupIncrement{FormatVersion: minFormatVersion, Cuts: []*meridianv1.ShardCut{newTestCut(time)}, CompleteTime: time})
	r.requireNoError(err)
}

func TestPruneKeepsThePartsOfARunningBase(t *testing.T) {
	r := newTestRepository(t)
	r.addBase(position{1, 1}, 10, formatVersion)
	running := r.addParts(position{1, 2}, 20, formatVersion)
	r.addBase(position{1, 3}, 30, formatVersion)
	r.requireNoError(errors.Join(r.prune(0), r.verifyParts(running)))
	r.addBase(position{1, 4}, 40, formatVersion)
	if r.requireNoError(r.prune(0)); r.verifyParts(running) == nil {
		t.Fatal("the parts of an abandoned base were kept")
	}
}

func TestRetentionKeepsTheLastWholeBase(t *testing.T) {
	r := newTestRepository(t)
	whole, partless := r.addBase(position{1, 1}, 10, formatVersion), r.addBase(position{1, 2}, 20, formatVersion)
	r.addBase(position{1, 3}, 30, formatVersion)
	r.requireNoError(r.store.DeleteObject(partless.getPartName(1, 0)))
	r.requireNoError(errors.Join(r.prune(25), r.verifyParts(whole)))
}

func TestRetentionKeepsTwoWholeBases(t *testing.T) {
	r := newTestRepository(t)
	obsolete, earlier := r.addBase(position{1, 1}, 10, formatVersion), r.addBase(position{1, 2}, 20, formatVersion)
	newest, partless := r.addBase(position{1, 3}, 30, formatVersion), r.addBase(position{1, 4}, 40, formatVersion)
	r.requireNoError(r.store.DeleteObject(partless.getPartName(1, 0)))
	r.requireNoError(errors.Join(r.prune(100), r.verifyParts(earlier), r.verifyParts(newest)))
	if r.verifyParts(obsolete) == nil {
		t.Fatal("a third base was kept")
	}
}

func TestRestoreTakesTheLaterChainOfAForkedLocation(t *testing.T) {
	r := newTestRepository(t)
	r.addBase(position{1, 0}, 10, minFormatVersion)
	r.addBase(position{2, 0}, 20, minFormatVersion)
	r.addIncrement(position{2, 1}, 30)
	r.addIncrement(position{1, 1}, 40)
	for untilTime, expectedChain := range map[int64]uint64{LatestTime: 1, 35: 1, 25: 2} {
		point, err := FindRestorePoint(t.Context(), r.location, untilTime)
		if r.requireNoError(err); point.base.position.chain != expectedChain {
			t.Errorf("time %d is restored from base %s, expected one of chain %d", untilTime, point.base.id, expectedChain)
		}
	}
}

func TestRestoreDoesNotSilentlyFallBackToAnEarlierChain(t *testing.T) {
	r := newTestRepository(t)
	r.addBase(position{1, 0}, 10, formatVersion)
	r.requireNoError(r.store.DeleteObject(r.addBase(position{2, 0}, 20, formatVersion).getPartName(1, 0)))
	if _, err := FindRestorePoint(t.Context(), r.location, LatestTime); !errors.Is(err, errUnusable) {
		t.Fatalf("the error is %v, expected that of the missing part", err)
	}
}

func TestEndedChainCannotBeContinued(t *testing.T) {
	r := newTestRepository(t)
	r.addIncrement(position{1, 0}, 10)
	var followers [2]follower
	for index := range followers {
		followers[index].repository, followers[index].reader.view = r.repository, &clusterView{}
		r.requireNoError(followers[index].loadState())
	}
	_, err := followers[0].endChain()
	r.requireNoError(err)
	stale := &followers[1]
	if _, err := stale.writeIncrement(stale.last.getNext(), &meridianv1.BackupIncrement{FormatVersion: formatVersion}); !errors.Is(err, fs.ErrExist) {
		t.Fatalf("continuing the chain returned %v, expected %v", err, fs.ErrExist)
	}
	if r.requireNoError(stale.refreshState()); stale.end != nil || !stale.isChainEnded {
		t.Fatalf("the state is %+v, expected an ended chain", stale.storedState)
	}
}

func TestChainOfFormatVersion1IsContinuedFromItsLastEntries(t *testing.T) {
	store, err := archive.OpenStore(t.Context(), "testdata/continuous-a3c38c8")
	if err != nil {
		t.Fatal(err)
	}
	state, err := repository{store}.readState()
	if err != nil || !state.hasBaseInChain() || len(state.end) == 0 {
		t.Fatalf("the state is %+v with error %v, expected a chain with a base", state, err)
	}
	for shard, log := range state.end {
		if log.LastEntry.GetIndex() != log.LastIndex {
			t.Errorf("shard %d ends with %v, expected the digest of its last entry", shard, log)
		}
	}
}

// flakyStore fails the next failureCount reads or listings.
type flakyStore struct {
	archive.Store
	failureCount   atomic.Int32
	listStatusCode int
}

func (s *flakyStore) ReadObject(name string, offset, length int64, output io.Writer) error {
	if s.failureCount.Add(-1) >= 0 {
		_, err := output.Write([]byte("part of the object"))
		return errors.Join(err, errors.New("503 Service Unavailable"))
	}
	return s.Store.ReadObject(name, offset, length, output)
}

func TestFailedReadIsRepeatedAndRecommendsNoEarlierTime(t *testing.T) {
	r := newTestRepository(t)
	r.addBase(position{1, 0}, 10, formatVersion)
	r.addIncrement(position{1, 1}, 20)
	point, err := FindRestorePoint(t.Context(), r.location, LatestTime)
	r.requireNoError(err)
	flaky := &flakyStore{Store: r.store}
	readThrough := func(store archive.Store) error {
		flaky.failureCount.Store(2)
		point.repository.store = store
		return point.readIncrements(func(*meridianv1.BackupIncrement, bool) (bool, error) { return false, nil })
	}
	if err := readThrough(flaky); err == nil || strings.Contains(err.Error(), "--until") {
		t.Errorf("the error is %v, expected that of the store alone", err)
	}
	r.requireNoError(readThrough(retryingStore{flaky, t.Context()}))
}

func (s *flakyStore) ListObjects(directory, startAfter string) ([]archive.Object, error) {
	if s.failureCount.Add(-1) >= 0 {
		return nil, minio.ErrorResponse{StatusCode: s.listStatusCode}
	}
	return s.Store.ListObjects(directory, startAfter)
}

func TestFailedListingIsRepeatedUnlessItIsRefused(t *testing.T) {
	r := newTestRepository(t)
	r.addBase(position{1, 0}, 10, formatVersion)
	for statusCode, isRepeated := range map[int]bool{http.StatusServiceUnavailable: true, http.StatusForbidden: false} {
		flaky := &flakyStore{Store: r.store, listStatusCode: statusCode}
		flaky.failureCount.Store(1)
		if objects, err := (repository{retryingStore{flaky, t.Context()}}).listBases(); (err == nil && len(objects) == 1) != isRepeated {
			t.Errorf("after status %d the listing is %v with error %v, expected a repetition: %v", statusCode, objects, err, isRepeated)
		}
	}
}

// addLog stores an increment with the entries from afterIndex+1 to lastIndex, as a follower does after its start.
func (r *testRepository) addLog(at position, afterIndex, lastIndex uint64) *follower {
	writer := &follower{repository: r.repository, reader: logReader{view: &clusterView{}}}
	r.requireNoError(writer.loadState())
	completeTime := 100 + int64(lastIndex)
	_, err := writer.writeIncrement(at, &meridianv1.BackupIncrement{
		FormatVersion: formatVersion, Cuts: []*meridianv1.ShardCut{newTestCut(completeTime)}, CompleteTime: completeTime,
		Logs: []*meridianv1.ShardLog{{Shard: 1, AfterIndex: afterIndex, LastIndex: lastIndex}},
	})
	r.requireNoError(err)
	return writer
}

func (r *testRepository) hasActionsOf(writer *follower) bool {
	state, err := r.readState()
	r.requireNoError(err)
	return state.hasActionsOf(&writer.storedState)
}

func TestBaseBeforeARewrittenIncrementIsUnusable(t *testing.T) {
	for _, hasNextIncrement := range []bool{false, true} {
		r := newTestRepository(t)
		r.addLog(position{1, 0}, 0, 0)
		intact := r.addBase(position{1, 0}, 10, formatVersion)
		writer := r.addLog(position{1, 1}, 0, 5)
		if hasNextIncrement {
			writer = r.addLog(position{1, 2}, 5, 9)
		}
		// Its cut has index 0.
		r.addBase(position{1, 1}, 20, formatVersion)
		if r.hasActionsOf(writer) {
			t.Error("the follower accepts a base that lacks the entries 1 to 5")
		}
		r.requireNoError(r.prune(25))
		point, err := FindRestorePoint(t.Context(), r.location, LatestTime)
		if r.requireNoError(err); point.base.id != intact.id {
			t.Errorf("the restore uses base %s, expected %s", point.base.id, intact.id)
		}
	}
}

func TestFollowerDetectsEachTruncatedIncrement(t *testing.T) {
	const lastSequence = 3
	for truncated := uint64(1); truncated <= lastSequence; truncated++ {
		r := newTestRepository(t)
		writer := r.addLog(position{1, 0}, 0, 0)
		r.addBase(position{1, 0}, 10, formatVersion)
		for sequence := uint64(1); sequence <= lastSequence; sequence++ {
			writer = r.addLog(position{1, sequence}, sequence-1, sequence)
		}
		if !r.hasActionsOf(writer) {
			t.Fatal("the follower rejects an intact location")
		}
		r.requireNoError(os.Truncate(filepath.Join(r.location, position{1, truncated}.getIncrementName()), 40))
		if r.hasActionsOf(writer) {
			t.Errorf("the follower accepts a location whose increment %d is truncated", truncated)
		}
	}
}
