package history

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math"
	"slices"
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// memoryStore is an ObjectStore that can fail, or damage what it stores.
type memoryStore struct {
	objects            map[string][]byte
	putCount, getCount int
	isDown, isDamaging bool
}

func (s *memoryStore) PutObject(name string, content *io.SectionReader) (err error) {
	s.putCount++
	if s.objects[name], err = io.ReadAll(content); s.isDamaging {
		s.objects[name][100] ^= 1
	}
	return err
}

func (s *memoryStore) ReadObject(name string, offset, length int64, output io.Writer) error {
	if s.getCount++; s.isDown || s.objects[name] == nil {
		return fs.ErrNotExist
	}
	_, err := io.Copy(output, io.NewSectionReader(bytes.NewReader(s.objects[name]), offset, length))
	return err
}

func newArchivedFixture(t *testing.T, store *memoryStore) *fixture {
	f := newFixture(t, 8, 1000)
	f.node.Kill()
	f.options.Archive = &Archive{Store: store, LocalSegmentCount: 2}
	f.start()
	return f
}

// drainArchive does all that is due. With a redundant archive that includes the proposal and the checkpoint that allow deletions.
func (f *fixture) drainArchive() error {
	if err := f.advanceArchiveUntilIdle(); err != nil || !f.options.Archive.IsRedundant || !f.process.IsAlive() {
		return err
	}
	replicateProposals(f)
	f.saveCheckpoint()
	return f.advanceArchiveUntilIdle()
}

func (f *fixture) advanceArchiveUntilIdle() error {
	for {
		if hasAdvanced, err := f.options.Archive.Advance(); err != nil || !hasAdvanced {
			return err
		}
	}
}

func (f *fixture) countLocalSegments() int {
	names, err := f.log.directory.listNames()
	requireNoError(f.t, err)
	return len(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, segmentSuffix) }))
}

func TestReplicasShareObjectsAndKeepTheirSegments(t *testing.T) {
	store := &memoryStore{objects: map[string][]byte{}}
	first, second := newArchivedFixture(t, store), newArchivedFixture(t, store)
	first.appendRecords(3000)
	for index, record := range first.records {
		second.log.Append(record)
		if index%700 == 0 {
			second.saveCheckpoint()
		}
	}
	for _, f := range []*fixture{first, second} {
		f.saveCheckpoint()
		segmentCount := f.countLocalSegments()
		requireNoError(t, f.drainArchive())
		if f.countLocalSegments() != segmentCount || uint64(store.putCount) != f.log.confirmedSegmentCount.Load() || f.log.archiveProgress.archivedCount.Load() < 5 {
			t.Fatalf("%d of %d segments are local after %d uploads", f.countLocalSegments(), segmentCount, store.putCount)
		}
	}
}

func TestDroppedSegmentsStayReadableAfterPowerLossAndExport(t *testing.T) {
	f := newArchivedFixture(t, &memoryStore{objects: map[string][]byte{}})
	for range 10 {
		f.options.Archive.IsRedundant = true
		f.appendRecords(500)
		f.saveCheckpoint()
		f.node.PowerOffDuringIO(1 + f.random.IntN(12))
		requireNoError(t, f.drainArchive())
		f.node.PowerOff()
		f.options.Archive.logs.Clear()
		f.start()
	}
	// The open segment has a file once it has a whole block.
	openCount := min(1, int(f.log.tail.pageNumber%f.log.segments.pagesPerSegment/2))
	if requireNoError(t, f.drainArchive()); f.countLocalSegments() != 2+openCount {
		t.Fatalf("%d segments are local, expected 2 sealed ones and %d open", f.countLocalSegments(), openCount)
	}
	f.assertLog(f.log, f.records, 30)
	requireNoError(t, f.log.Export(f.state, "export"))
	f.options.Directory = "export"
	exported, err := Open(f.options, f.state)
	requireNoError(t, err)
	f.assertLog(exported, f.records, 10)
}

func TestSegmentIsKeptUntilItsObjectIsVerified(t *testing.T) {
	store := &memoryStore{objects: map[string][]byte{}}
	f := newArchivedFixture(t, store)
	f.appendRecords(3000)
	f.saveCheckpoint()
	requireNoError(t, f.drainArchive())
	segmentCount := f.countLocalSegments()
	for _, object := range store.objects {
		object[0] ^= 1
	}
	f.options.Archive.IsRedundant, store.isDamaging = true, true
	if err := f.drainArchive(); err == nil || f.countLocalSegments() != segmentCount {
		t.Fatalf("with damaged objects, %d of %d segments are left and the error is %v", f.countLocalSegments(), segmentCount, err)
	}
	store.isDamaging = false
	requireNoError(t, f.drainArchive())
	f.assertLog(f.log, f.records, 10)
}

func TestArchiveFailureIsNotCorruption(t *testing.T) {
	store := &memoryStore{objects: map[string][]byte{}}
	f := newArchivedFixture(t, store)
	f.options.Archive.IsRedundant = true
	f.appendRecords(3000)
	f.saveCheckpoint()
	requireNoError(t, f.drainArchive())

	retryCount := 0
	store.isDown, f.options.Archive.WaitBeforeRetry = true, func(error) bool {
		retryCount++
		store.isDown = retryCount < 3
		return true
	}
	oldest := f.records[slices.IndexFunc(f.records, func(record *meridianv1.TransactionRecord) bool { return record.Result != nil })]
	if found := f.log.FindRequest(oldest.Actor, command.RequestID(oldest.RequestId)); !isOnlyRecord(found, oldest) || retryCount != 3 {
		t.Fatalf("FindRequest returned %v after %d retries, expected %v after 3", found, retryCount, oldest)
	}

	for _, object := range store.objects {
		object[pageBytes] ^= 1
	}
	view := f.log.NewView()
	defer view.Close()
	err := view.Scan(0, math.MaxInt64, func(Entry) error { return nil })
	if !errors.Is(err, ErrArchiveUnavailable) || errors.Is(err, platform.ErrCorrupt) || !f.process.IsAlive() {
		t.Fatalf("a scan of damaged objects returned %v, expected only ErrArchiveUnavailable and a running node", err)
	}
}
