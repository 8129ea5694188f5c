package history

import (
	"errors"
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/storage/scrub"
)

// newDroppingFixture returns a log whose oldest segments are only in store.
func newDroppingFixture(t *testing.T, store *memoryStore, recordCount int) *fixture {
	store.objects = map[string][]byte{}
	f := newFixture(t, 8, 1<<20)
	f.node.Kill()
	f.options.Archive = &Archive{Store: store, IsRedundant: true, LocalSegmentCount: 2, WaitBeforeRetry: func(error) bool { return false }}
	f.start()
	f.appendRecords(recordCount)
	f.saveCheckpoint()
	requireNoError(t, f.drainArchive())
	if f.countLocalSegments() > 3 {
		t.Fatalf("%d segments are local, expected at most 3", f.countLocalSegments())
	}
	return f
}

func (f *fixture) countDamagedFiles(verifiers []func(vfs.FS) error) (count int) {
	for _, verify := range verifiers {
		_, err := scrub.Check{Verify: verify, ReportDamage: func(error) { count++ }}.Run(f.process.FS())
		requireNoError(f.t, err)
	}
	return count
}

func (f *fixture) scanAllRecords() error {
	view := f.log.NewView()
	defer view.Close()
	return view.Scan(0, math.MaxInt64, func(Entry) error { return nil })
}

func TestScrubAndExportFindDamageInEveryFile(t *testing.T) {
	f := newDroppingFixture(t, &memoryStore{}, 3000)
	for f.log.tail.pageNumber%f.log.segments.pagesPerSegment < 2 {
		f.appendRecords(10)
	}
	f.saveCheckpoint()
	names, err := f.log.directory.listNames()
	requireNoError(t, err)
	disk := f.node.Disk()
	for _, name := range names {
		path := "history/" + name
		for description, damage := range map[string]func() error{
			"missing":     func() error { return disk.Files().Remove(path) },
			"empty":       func() error { return directory{fs: disk.Files()}.writeFile(path, strings.NewReader("")) },
			"flipped bit": func() error { return disk.FlipBit(path, 20) },
		} {
			requireNoError(t, errors.Join(vfs.Copy(disk.Files(), path, "intact"), damage()))
			verifiers, err := f.log.ListVerifiers(f.state)
			requireNoError(t, err)
			if count := f.countDamagedFiles(verifiers); count != 1 {
				t.Errorf("%s, %s: the scrub reported %d files, expected 1", name, description, count)
			}
			if err = f.log.Export(f.state, "export"); err == nil {
				err = f.log.VerifyExport(f.state, "export")
			}
			if !errors.Is(err, platform.ErrCorrupt) {
				t.Errorf("%s, %s: the export returned %v, expected ErrCorrupt", name, description, err)
			}
			requireNoError(t, errors.Join(disk.Files().Rename("intact", path), disk.Files().RemoveAll("export")))
		}
	}
}

func TestScrubSkipsMergedRunsAndDroppedSegments(t *testing.T) {
	f := newDroppingFixture(t, &memoryStore{}, 3000)
	verifiers, err := f.log.ListVerifiers(f.state)
	requireNoError(t, err)
	f.appendRecords(20_000)
	f.saveCheckpoint()
	f.saveCheckpoint()
	requireNoError(t, f.drainArchive())
	if count := f.countDamagedFiles(verifiers); count != 0 {
		t.Fatalf("the scrub reported %d files, expected none", count)
	}
}

func TestLackOfDescriptorsFailsOnlyTheQuery(t *testing.T) {
	f := newDroppingFixture(t, &memoryStore{}, 3000)
	f.log.directory.fs = errorfs.Wrap(f.process.FS(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.HasSuffix(operation.Path, receiptSuffix) {
			return syscall.EMFILE
		}
		return nil
	}))
	if err := f.scanAllRecords(); err == nil || errors.Is(err, platform.ErrCorrupt) || !f.process.IsAlive() {
		t.Fatalf("the scan returned %v, expected an error other than ErrCorrupt and a running node", err)
	}
}

func TestFailedSyncOfAReceiptStopsTheNode(t *testing.T) {
	f := newArchivedFixture(t, &memoryStore{objects: map[string][]byte{}})
	f.appendRecords(3000)
	f.saveCheckpoint()
	recorder := &fatalRecorder{Runtime: f.process}
	f.log.runtime = recorder
	f.node.Disk().FailNextSync(func(path string) bool { return strings.HasSuffix(path, partialSuffix) })
	if err := f.drainArchive(); !errors.Is(recorder.err, syscall.EIO) {
		t.Fatalf("the archive returned %v and the fatal error is %v, expected EIO", err, recorder.err)
	}
}

// A replica may recover from a read error without opening its log again.
func TestMergeThatFailsOnAReadErrorReleasesItsInputs(t *testing.T) {
	f, failedCount := newFixture(t, 3, 100), 0
	f.log.directory.fs = errorfs.Wrap(f.process.FS(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileReadAt || !strings.HasSuffix(operation.Path, runSuffix) {
			return nil
		}
		failedCount++
		return errors.Join(syscall.EIO, platform.ErrCorrupt)
	}))
	for count := 0; failedCount == 0 && count < 20; count++ {
		f.appendRecords(100)
		f.environment.RunFor(time.Minute)
	}
	if isPinned := slices.ContainsFunc(f.log.version.runs, func(listed *run) bool { return listed.isMerging }); isPinned || failedCount == 0 {
		t.Errorf("after %d failed reads, isMerging is set for a run: %t; expected a failed read and false", failedCount, isPinned)
	}
}
