package history

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// storedFile is a file that a state needs. Exports, their verification and the scrub all work from listFiles.
type storedFile struct {
	number uint64
	suffix string
	// pageCount is the number of pages that the state has in a segment.
	pageCount uint64
}

func (f storedFile) getName() string { return makeFileName(f.number, f.suffix) }

// archiveCounts says that the first archivedCount segments are in the archive, and that the first droppedCount of those have
// no local file. The catalog names the objects of those before firstReceipt, which are dropped, and receipts name the others.
type archiveCounts struct{ archivedCount, droppedCount, firstReceipt uint64 }

// listFiles returns the runs, receipts and local segments of the state.
func (s *state) listFiles(counts archiveCounts) (files []storedFile) {
	for _, number := range s.runNumbers {
		files = append(files, storedFile{number: number, suffix: runSuffix})
	}
	for number := counts.firstReceipt; number < min(counts.archivedCount, s.getSealedCount()); number++ {
		files = append(files, storedFile{number: number, suffix: receiptSuffix})
	}
	for number := counts.droppedCount; number < s.getSegmentCount(); number++ {
		files = append(files, storedFile{number, segmentSuffix, min(s.pagesPerSegment, s.getFilePageCount()-number*s.pagesPerSegment)})
	}
	return files
}

// HasDroppedSegments reports whether the history with the file names has segments that are only in the archive. The oldest is dropped first.
func HasDroppedSegments(names []string) bool {
	for _, own := range groupNames(names) {
		if !slices.Contains(own, makeSegmentName(0)) && slices.ContainsFunc(own, func(name string) bool {
			_, suffix := parseFileName(name)
			return suffix == segmentSuffix || suffix == receiptSuffix
		}) {
			return true
		}
	}
	return false
}

// getMaxDroppedCount returns the number of segments that the state may lack. Until a state of an earlier release has a
// manifest, that is the number of the last drop marker in the sorted names, or any number without a marker.
func (s *state) getMaxDroppedCount(names []string) uint64 {
	if s.archiveManifest.inheritedPageCount == unknownPageCount {
		for _, name := range slices.Backward(names) {
			if number, suffix := parseFileName(name); suffix == dropMarkerSuffix {
				return number
			}
		}
	}
	return s.archiveManifest.getDroppablePageCount() / s.pagesPerSegment
}

// countArchivedSegments derives the counts from names, the sorted content of the state's directory. It checks that
// each segment has a local file, or was dropped and has a receipt or is in the catalog.
func (s *state) countArchivedSegments(names []string) (counts archiveCounts, err error) {
	hasFile := func(name string) bool {
		_, isFound := slices.BinarySearch(names, name)
		return isFound
	}
	maxDroppedCount := min(s.getSealedCount(), s.getMaxDroppedCount(names))
	if number, hasMarker := findRetentionMarker(names); hasMarker {
		maxDroppedCount = min(maxDroppedCount, number)
	}
	counts.droppedCount = maxDroppedCount
	if index := slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, segmentSuffix) }); index >= 0 {
		number, _ := parseFileName(names[index])
		counts.droppedCount = min(number, maxDroppedCount)
	}
	for counts.firstReceipt = counts.droppedCount; counts.firstReceipt > 0 && hasFile(makeReceiptName(counts.firstReceipt-1)); {
		counts.firstReceipt--
	}
	if counts.firstReceipt > s.archiveManifest.getCatalogedPageCount()/s.pagesPerSegment {
		return counts, fmt.Errorf("%s and its receipt are missing: %w", makeSegmentName(counts.firstReceipt-1), platform.ErrCorrupt)
	}
	for counts.archivedCount = counts.droppedCount; counts.archivedCount < s.getSealedCount() && hasFile(makeReceiptName(counts.archivedCount)); {
		counts.archivedCount++
	}
	for number := counts.droppedCount; number < s.getSegmentCount(); number++ {
		if !hasFile(makeSegmentName(number)) {
			return counts, newMissingSegmentError(number, maxDroppedCount)
		}
	}
	return counts, nil
}
