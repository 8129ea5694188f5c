package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// A fakeSource with a history adds recordBytes to it each second, seals a segment every segmentSeconds, and replaces its only run every runSeconds.
const (
	recordBytes    = 20
	segmentSeconds = 15
	runSeconds     = 35
)

func (s *fakeSource) listHistoryFiles() (files []*meridianv1.BackupFile, contents [][]byte) {
	if s.historyStartTime.IsZero() {
		return nil, nil
	}
	addFile := func(path string, content []byte, isImmutable bool) {
		file := &meridianv1.BackupFile{Path: path, SizeBytes: int64(len(content))}
		if isImmutable {
			file.Fingerprint = []byte(path)
		}
		files, contents = append(files, file), append(contents, content)
	}
	var records []byte
	age := int(time.Since(s.historyStartTime) / time.Second)
	for second := range age {
		records = fmt.Appendf(records, "%0*d", recordBytes, second)
	}
	for number, segment := range slices.Collect(slices.Chunk(records, segmentSeconds*recordBytes)) {
		addFile(fmt.Sprintf("history/%010d.segment", number), segment, len(segment) == segmentSeconds*recordBytes)
	}
	addFile(fmt.Sprintf("history/%010d.run", age/runSeconds), fmt.Appendf(nil, "run %d", age/runSeconds), true)
	return files, contents
}

func (s *fakeSource) sendHistory(writer shardWriter, listsFiles bool) error {
	files, contents := s.listHistoryFiles()
	var omittedIndexes []uint32
	if listsFiles {
		omittedIndexes = writer.(*partWriter).omitStoredFiles(files)
	}
	for index, file := range files {
		if !slices.Contains(omittedIndexes, uint32(index)) {
			s.sentBytes.Add(file.SizeBytes)
			if err := writer.writePart(file.Path, contents[index]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *simulation) readCatalog() *catalog {
	c, err := repository{s.memoryStore}.readNewestCatalog(ClusterIdentity{})
	s.requireNoError(err)
	return c
}

func (s *simulation) readBase(recorded record) *base {
	found, err := repository{s.memoryStore}.readRecordedBase(recorded)
	s.requireNoError(err)
	return found
}

// assertVerifiedBasesAreIntact returns the names of their parts.
func (s *simulation) assertVerifiedBasesAreIntact() []string {
	s.Helper()
	listing, err := repository{s.memoryStore}.listParts()
	s.requireNoError(err)
	isNeeded := map[string]bool{}
	for _, recorded := range slices.DeleteFunc(s.readCatalog().Bases, func(other record) bool { return other.isUnfinished() }) {
		found := s.readBase(recorded)
		download := &baseDownload{RestorePoint: &RestorePoint{repository: repository{s.memoryStore}, parts: listing, replayPlan: replayPlan{base: found}}}
		s.requireNoError(listing.verifyBase(found))
		s.requireNoError(download.readShard(s.Context(), found.manifest.Shards[0], func(string, []byte) error { return nil }))
		for _, part := range found.listParts() {
			isNeeded[part.Name] = true
		}
	}
	return slices.Sorted(maps.Keys(isNeeded))
}

// findFirstSegmentPart returns the name of the part with which the history of recorded starts.
func (s *simulation) findFirstSegmentPart(recorded record) string {
	return s.readBase(recorded).manifest.Shards[0].Files[0].Parts[0].Name
}

func TestBaseWritesAndTransfersOnlyTheChanges(t *testing.T) {
	runHistorySimulation(t, func(s *simulation) {
		s.options.BaseInterval = settleTime
		// The second command knows the earlier bases only from the location.
		s.requireNoError(s.runCommand(5 * time.Minute).stop())
		s.cluster.sentBytes.Store(0)
		s.stopAndRestore(s.runCommand(5 * time.Minute))
		const otherFileBytes = 50
		bases := s.readCatalog().Bases
		for index, recorded := range bases[1:] {
			if maxBytes := recordBytes*int64(recorded.WriteTime.Sub(bases[index].WriteTime)/time.Second+1) + otherFileBytes; recorded.SizeBytes > maxBytes {
				s.Errorf("base %d of %d has written %d bytes, expected at most %d", index+1, len(bases), recorded.SizeBytes, maxBytes)
			}
		}
		// Each base transfers the segment that was open at the previous one.
		if maxBytes := int64(len(bases) / 2 * (2*segmentSeconds*recordBytes + otherFileBytes)); s.cluster.sentBytes.Load() > maxBytes {
			s.Errorf("the later bases transferred %d bytes, expected at most %d", s.cluster.sentBytes.Load(), maxBytes)
		}
		s.assertVerifiedBasesAreIntact()
	})
}

func TestRetentionDeletesExactlyThePartsThatNoKeptBaseHas(t *testing.T) {
	runHistorySimulation(t, func(s *simulation) {
		s.options.BaseInterval, s.options.Retention = settleTime, time.Minute
		for range 5 {
			s.stopAndRestore(s.runCommand(2*time.Minute + settleTime/2))
			if needed, listed := s.assertVerifiedBasesAreIntact(), s.listNames("base-parts/"); !slices.Equal(needed, listed) {
				s.Fatalf("the parts are %v, expected %v", listed, needed)
			}
		}
		c := s.readCatalog()
		if ownerID, _ := parsePartName(s.findFirstSegmentPart(c.Bases[0])); len(c.Bases) > 9 || c.findRecord(ownerID) != nil {
			s.Errorf("%d bases remain, expected at most 9, and not the owner %s of the first segment", len(c.Bases), ownerID)
		}
	})
}

func TestRetentionKeepsThePartsOfABaseWhoseManifestItCannotRead(t *testing.T) {
	for _, readError := range []error{io.ErrUnexpectedEOF, errColdStorage} {
		runHistorySimulation(t, func(s *simulation) {
			s.options.BaseInterval, s.options.Retention = settleTime, 2*settleTime
			s.requireNoError(s.runCommand(time.Minute).stop())
			// In the second case, a read shows that the manifests of the expired bases are gone.
			for _, prefixes := range [][]string{{"bases/"}, s.listNames("bases/")} {
				_, err := repository{s.newClient(failCalls(operationRead, readError, prefixes...))}.deleteGarbage(s.Context(), s.readCatalog(), true)
				s.requireNoError(err)
				s.assertVerifiedBasesAreIntact()
			}
		})
	}
}

func TestCommandWithoutACatalogKeepsSharedParts(t *testing.T) {
	runHistorySimulation(t, func(s *simulation) {
		s.options.BaseInterval, s.options.Retention = settleTime, 2*settleTime
		s.requireNoError(s.runCommand(time.Minute).stop())
		firstPart := s.findFirstSegmentPart(s.readCatalog().Bases[0])
		s.editObjects(deleteContent, s.listNames("catalog/")...)
		running := s.startCommand(s.forbidDeletion(nil, firstPart))
		time.Sleep(time.Minute)
		s.stopAndRestore(running)
		s.assertVerifiedBasesAreIntact()
	})
}

// The first command has removed the newest base from its catalog, and is paused before it deletes the manifest.
func TestDelayedDeletionSparesTheParentOfALaterWriter(t *testing.T) {
	runHistorySimulation(t, func(s *simulation) {
		s.options.BaseInterval = settleTime
		s.requireNoError(s.runCommand(2*settleTime + 2*baseDuration).stop())
		stale, resumed, results := s.readCatalog(), make(chan struct{}), make(chan error)
		for len(stale.Bases) > 1 {
			stale.removeRecords(stale.Bases[1].BaseID)
		}
		go func() {
			_, err := repository{s.newClient(func(called operation, _ string) error {
				if called == operationDelete {
					<-resumed
				}
				return nil
			})}.deleteGarbage(s.Context(), stale, true)
			results <- err
		}()
		time.Sleep(incrementInterval)
		stopTime := time.Now().Add(settleTime).UnixNano()
		s.requireNoError(s.runCommand(settleTime + 2*baseDuration).stop())
		if close(resumed); !errors.Is(<-results, errCatalogReplaced) {
			s.Error("the deletion succeeded, expected errCatalogReplaced")
		}
		if point, err := s.restoreTo(s.memoryStore, LatestTime, stopTime); err != nil || len(point.Warnings) > 0 {
			s.Errorf("the restore returned %+v and error %v", point, err)
		}
	})
}

func TestNextBaseRepairsASharedPartForAllBases(t *testing.T) {
	for name, edit := range map[string]func([]byte) []byte{"missing": deleteContent, "truncated": truncateContent, "changed": changeLastByte} {
		t.Run(name, func(t *testing.T) {
			runHistorySimulation(t, func(s *simulation) {
				s.options.BaseInterval = time.Minute
				running := s.runCommand(2*time.Minute + settleTime)
				first := s.readCatalog().Bases[0]
				s.editObjects(edit, s.findFirstSegmentPart(first))
				time.Sleep(10 * time.Minute)
				s.stopAndRestore(running)
				if point, err := s.restoreTo(s.memoryStore, first.EndTime, first.EndTime); err != nil || point.base.id != first.BaseID {
					s.Fatalf("the restore of the first base returned %+v and error %v", point, err)
				}
				for _, recorded := range s.readCatalog().Bases[1:] {
					if maxBytes := int64(recordBytes * (65 + segmentSeconds)); recorded.SizeBytes > maxBytes || !recorded.isVerified() {
						s.Errorf("%v has written %d bytes and is %s, expected at most %d and verified", recorded, recorded.SizeBytes, recorded.State, maxBytes)
					}
				}
			})
		})
	}
}

// The command that found the damage has ended, so the next knows only the state of the base.
func TestBaseDoesNotInheritTheDamageOfItsParent(t *testing.T) {
	runHistorySimulation(t, func(s *simulation) {
		running := s.runCommand(settleTime)
		running.store.setFault(failCalls(operationCreate, syscall.EDQUOT, "base"))
		s.editObjects(changeLastByte, s.findFirstSegmentPart(s.readCatalog().Bases[0]))
		time.Sleep(2 * checkInterval)
		running.kill()
		s.options.ScrubBytesPerSecond = 1
		if point := s.stopAndRestore(s.runCommand(settleTime)); len(point.Warnings) > 0 {
			s.Errorf("the restore has the warnings %v", point.Warnings)
		}
	})
}

func TestSharedPartIsNotReadForEachBase(t *testing.T) {
	runHistorySimulation(t, func(s *simulation) {
		s.options.BaseInterval, s.options.Retention = settleTime, 5*time.Minute
		var readCounts sync.Map
		running := s.startCommand(func(called operation, name string) error {
			if count, _ := readCounts.LoadOrStore(name, new(atomic.Int32)); called == operationRead {
				count.(*atomic.Int32).Add(1)
			}
			return nil
		})
		time.Sleep(16 * time.Minute)
		s.requireNoError(running.stop())
		// Its age has doubled five times, and the retention reads it while its owner is removed.
		count, _ := readCounts.Load(s.findFirstSegmentPart(s.readCatalog().Bases[0]))
		if actual := count.(*atomic.Int32).Load(); actual < 5 || actual > 10 {
			s.Errorf("the first part was read %d times for about 90 bases, expected 5 to 10", actual)
		}
	})
}

func TestScrubOfALargeBaseContinuesInLaterSteps(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		// Each part counts as minPacedReadBytes.
		s.cluster.historyStartTime = time.Now().Add(-3 * maxRunBytes / minPacedReadBytes * segmentSeconds * time.Second / 2)
		s.requireNoError(s.runCommand(settleTime).stop())
		var unread sync.Map
		for _, name := range s.listNames("base-parts/") {
			unread.Store(name, nil)
		}
		s.options.ScrubBytesPerSecond = 2 * maxRunBytes
		running := s.startCommand(func(called operation, name string) error {
			if called == operationRead {
				unread.Delete(name)
			}
			return nil
		})
		time.Sleep(checkInterval + settleTime)
		s.requireNoError(running.stop())
		for name := range unread.Range {
			s.Fatalf("%s was not read", name)
		}
	})
}

func TestRetentionKeepsTheHeldPartsOfARestore(t *testing.T) {
	runHistorySimulation(t, func(s *simulation) {
		s.options.BaseInterval, s.options.Retention = settleTime, settleTime
		running := s.runCommand(settleTime / 2)
		point, err := findRestorePointIn(s.Context(), s.memoryStore, LatestTime)
		s.requireNoError(err)
		download := &baseDownload{RestorePoint: point, DownloadOptions: DownloadOptions{HistoryBytes: 1}}
		s.requireNoError(download.selectDeferredFiles())
		time.Sleep(3 * time.Minute)
		s.stopAndRestore(running)
		hasRun := false
		for file, source := range download.deferredSources {
			hasRun = hasRun || strings.HasSuffix(file.Path, ".run")
			s.requireNoError(s.ReadObject(source.Parts[0].Name, 0, 1, io.Discard))
		}
		if err := download.selectDeferredFiles(); !hasRun || !errors.Is(err, errUnusable) {
			s.Errorf("a run is deferred: %t; the hold of a deleted base returned %v, expected errUnusable", hasRun, err)
		}
	})
}

func TestRestoreThatCannotHoldItsPartsDefersNothing(t *testing.T) {
	runHistorySimulation(t, func(s *simulation) {
		s.requireNoError(s.runCommand(settleTime).stop())
		point, err := findRestorePointIn(s.Context(), s.newClient(failCalls(operationCreate, syscall.EROFS, "")), LatestTime)
		s.requireNoError(err)
		download := &baseDownload{RestorePoint: point, DownloadOptions: DownloadOptions{HistoryBytes: 1}}
		if s.requireNoError(download.selectDeferredFiles()); len(download.deferredSources) > 0 || len(point.Warnings) != 1 {
			s.Errorf("%d files are deferred with the warnings %v, expected none and one warning", len(download.deferredSources), point.Warnings)
		}
	})
}

func TestBasesAreFullCopiesWhileTheClusterCanBeRolledBack(t *testing.T) {
	runHistorySimulation(t, func(s *simulation) {
		s.options.BaseInterval = 0
		s.cluster.isRollbackPossible.Store(true)
		s.stopAndRestore(s.runCommand(DefaultBaseInterval + time.Minute))
		if c := s.readCatalog(); len(c.Bases) != 1 || s.readBase(c.Bases[0]).isIncremental() {
			s.Fatalf("the bases are %v, expected one full copy", c.Bases)
		}
		s.cluster.isRollbackPossible.Store(false)
		s.stopAndRestore(s.runCommand(DefaultBaseInterval + time.Minute))
		if c := s.readCatalog(); len(c.Bases) != 3 || c.Bases[2].ParentID != c.Bases[1].BaseID {
			s.Fatalf("the bases are %+v, expected three, the last with a parent", c.Bases)
		}
		s.assertVerifiedBasesAreIntact()
	})
}

func TestGrowingFileHasABoundedNumberOfParts(t *testing.T) {
	const path, stepBytes, stepCount = "history/0000000000.segment", basePartBytes/20 + 1, 25
	store, content := repository{newMemoryStore()}, []byte{}
	var parent record
	var writtenBytes int64
	for step := range uint64(stepCount) {
		content = append(content, bytes.Repeat([]byte{byte(step)}, stepBytes)...)
		written := newBase(position{1, step})
		upload := newBaseUpload(t.Context(), store, new(partChecks), written)
		writer := upload.newTransfer().newWriter(1)
		err := errors.Join(upload.loadParent(parent), writer.writePart(path, content), writer.writePart("rows/table", nil))
		files, finishError := writer.finish()
		written.manifest = &meridianv1.BackupManifest{FormatVersion: formatVersion, Shards: []*meridianv1.ShardBackup{{Cut: newTestCut(1), Files: files}}}
		if err = errors.Join(err, finishError, upload.writes.Wait(), store.writeManifest(t.Context(), written)); err != nil {
			t.Fatal(err)
		}
		var stored []byte
		for _, part := range files[0].Parts {
			stored = append(stored, store.store.(*memoryStore).contents[part.Name]...)
		}
		if len(files[0].Parts) > maxOpenBlockPartCount || !bytes.Equal(stored, content) {
			t.Fatalf("step %d: %d parts with %d bytes, expected at most %d with the %d of the file", step, len(files[0].Parts), len(stored), maxOpenBlockPartCount, len(content))
		}
		parent = written.newRecord()
		parent.State, writtenBytes = stateVerified, writtenBytes+parent.SizeBytes
	}
	if writtenBytes > 3*int64(len(content)) {
		t.Errorf("the bases wrote %d bytes of a file of %d, expected at most three times that", writtenBytes, len(content))
	}
}
