package history

import "slices"

// storedFile is a file that a state needs. Exports, their verification and the scrub all work from listFiles.
type storedFile struct {
	number uint64
	suffix string
	// pageCount is the number of pages that the state has in a segment.
	pageCount uint64
}

func (f storedFile) getName() string { return makeFileName(f.number, f.suffix) }

// archiveCounts says that the first archivedCount segments have a receipt, and the first droppedCount of those no local file.
type archiveCounts struct{ archivedCount, droppedCount uint64 }

// listFiles returns the runs, receipts and local segments of the state.
func (s *state) listFiles(counts archiveCounts) (files []storedFile) {
	for _, number := range s.runNumbers {
		files = append(files, storedFile{number: number, suffix: runSuffix})
	}
	for number := range min(counts.archivedCount, s.getSealedCount()) {
		files = append(files, storedFile{number: number, suffix: receiptSuffix})
	}
	for number := counts.droppedCount; number < s.getSegmentCount(); number++ {
		files = append(files, storedFile{number, segmentSuffix, min(s.pagesPerSegment, s.getFilePageCount()-number*s.pagesPerSegment)})
	}
	return files
}

// HasDroppedSegments reports whether the log with the file names has segments that are only in the archive. The oldest is dropped first.
func HasDroppedSegments(names []string) bool {
	return slices.Contains(names, makeReceiptName(0)) && !slices.Contains(names, makeSegmentName(0))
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
// each segment has a local file, or was dropped and has a receipt.
func (s *state) countArchivedSegments(names []string) (counts archiveCounts, err error) {
	hasFile := func(name string) bool {
		_, isFound := slices.BinarySearch(names, name)
		return isFound
	}
	for counts.archivedCount < s.getSealedCount() && hasFile(makeReceiptName(counts.archivedCount)) {
		counts.archivedCount++
	}
	maxDroppedCount := min(counts.archivedCount, s.getMaxDroppedCount(names))
	for counts.droppedCount < maxDroppedCount && !hasFile(makeSegmentName(counts.droppedCount)) {
		counts.droppedCount++
	}
	for number := counts.droppedCount; number < s.getSegmentCount(); number++ {
		if !hasFile(makeSegmentName(number)) {
			return counts, newMissingSegmentError(number, maxDroppedCount)
		}
	}
	return counts, nil
}
