package history

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
)

// runVerification is how far a replica has read the archived runs back.
type runVerification struct {
	// endAddress is the end of the last run that it has read whole. It has read nodeCount nodes of current.
	endAddress recordAddress
	current    *archivedRun
	nodeCount  uint32
}

// dropIndex does one step toward the deletion of the local runs and the receipts of dropped segments, as far as the manifest
// of a confirmed state replaces them. It reports whether there was one.
func (l *Log) dropIndex(current *version) (hasAdvanced bool, err error) {
	if !l.isArchiveRedundant() {
		return false, nil
	}
	progress := &l.archiveProgress
	verification, pagesPerSegment := &progress.index.verification, l.segments.pagesPerSegment
	receiptAddress := makeAddress(progress.firstReceipt.Load()*pagesPerSegment, 0)
	verification.endAddress = max(verification.endAddress, min(current.firstLocalAddress, receiptAddress))
	dueAddress := makeAddress(min(progress.catalogedPageCount.Load(), l.getFirstLocalPage()), 0)
	for _, listed := range current.archived {
		if !current.isKnownComplete(listed) && listed.endAddress > min(current.firstLocalAddress, receiptAddress) {
			dueAddress = min(dueAddress, listed.objects.firstAddress)
		}
	}
	if verification.endAddress < dueAddress {
		verified := findArchivedRun(current.archived, verification.endAddress)
		// verified is nil if the confirmed manifest is newer than current.
		if verified == nil {
			return false, nil
		}
		isDamaged := progress.index.damaged != nil && progress.index.damaged.id == verified.objects.id
		if isDamaged && progress.index.isAppending() {
			return false, nil
		}
		if err := l.verifyArchivedPart(verified); err != nil {
			if isObjectFault(err) && l.hasLocalFilesFrom(current, verified.objects.firstAddress) {
				progress.index.damaged = verified.objects.archivedRun
			}
			return false, err
		}
		// The part that had failed is the one that was read again.
		if hasAdvanced = true; isDamaged {
			progress.index.damaged = nil
		}
	}
	endAddress := min(dueAddress, verification.endAddress)
	hasDroppedReceipts, err := l.dropReceipts(endAddress.getPageNumber() / pagesPerSegment)
	if err != nil {
		return false, err
	}
	hasDroppedRuns, err := l.dropRuns(endAddress)
	return hasAdvanced || hasDroppedReceipts || hasDroppedRuns, err
}

// verifyArchivedPart checks the nodes of the next part of verified.
func (l *Log) verifyArchivedPart(verified *run) error {
	verification := &l.archiveProgress.index.verification
	if verification.current != verified.objects.archivedRun {
		verification.current, verification.nodeCount = verified.objects.archivedRun, 0
	}
	nodeCount := min(verified.getNodeCount()-verification.nodeCount, verified.getPartNodeCount())
	if err := verified.readNodes(make([]byte, int(nodeCount)*verified.nodeBytes), verification.nodeCount); err != nil {
		return fmt.Errorf("verify an archived run before the deletion of the local ones: %w", err)
	}
	if verification.nodeCount += nodeCount; verification.nodeCount == verified.getNodeCount() {
		verification.endAddress = verified.endAddress
	}
	return nil
}

// maxDroppedReceiptCount bounds one step, for which an export waits.
const maxDroppedReceiptCount = 256

// dropReceipts deletes receipts before endNumber, once it has found that the catalog leads to the same objects.
func (l *Log) dropReceipts(endNumber uint64) (hasDropped bool, err error) {
	progress := &l.archiveProgress
	first := progress.firstReceipt.Load()
	if endNumber = min(endNumber, first+maxDroppedReceiptCount); endNumber <= first {
		return false, nil
	}
	for number := first; number < endNumber; number++ {
		if err := l.compareReceiptWithCatalog(number); err != nil {
			return false, err
		}
	}
	// Open deletes the receipts that a power loss brings back.
	return true, l.changeArchiveFiles(func() (err error) {
		progress.firstReceipt.Store(endNumber)
		for number := first; number < endNumber; number++ {
			err = errors.Join(err, l.directory.fs.Remove(l.directory.getPath(makeReceiptName(number))))
		}
		return err
	})
}

func (l *Log) compareReceiptWithCatalog(number uint64) error {
	expected, err := l.readReceiptSegment(number)
	if err != nil {
		return err
	}
	cataloged, err := l.findCatalogedSegment(expected.firstPage)
	switch {
	case err != nil:
		return err
	case cataloged.pageCount != expected.pageCount:
		// A replica with segments of another size wrote the catalog.
		return l.compareCatalogedPages(expected)
	case !bytes.Equal(cataloged.digest, expected.digest):
		return fmt.Errorf("the archive's catalog has object %s, and this replica has archived %s", cataloged.getObjectName(), expected.getObjectName())
	}
	return nil
}

// compareCatalogedPages checks that the catalog leads to the pages of expected.
func (l *Log) compareCatalogedPages(expected archivedSegment) error {
	pages, err := l.readSegmentPages(expected.firstPage, l.findCatalogedSegment)
	if err == nil && !bytes.Equal(hashPages(pages), expected.digest) {
		err = fmt.Errorf("the pages in the archive's catalog differ from this replica's object %s", expected.getObjectName())
	}
	return err
}

// dropRuns removes the local runs that end at or before endAddress. The newest stays: it tells Open where the memtable starts.
func (l *Log) dropRuns(endAddress recordAddress) (hasDropped bool, err error) {
	countDroppable := func(runs []*run) int {
		return max(0, slices.IndexFunc(runs, func(listed *run) bool {
			return listed.endAddress > endAddress || listed.isMerging || listed == runs[len(runs)-1]
		}))
	}
	l.mutex.Lock()
	hasDropped = countDroppable(l.version.runs) > 0
	l.mutex.Unlock()
	if !hasDropped {
		return false, nil
	}
	return true, l.changeArchiveFiles(func() error {
		var unlisted []*run
		l.updateVersion(func(next *version) {
			count := countDroppable(next.runs)
			unlisted = l.retireRuns(next.runs[:count])
			next.firstLocalAddress, next.runs = next.getFirstAddress(count), next.runs[count:]
		})
		return l.deleteRuns(unlisted)
	})
}

// mayMergeRuns reports whether the local runs from first to last may become one. With a redundant archive, a run can be
// dropped only with its newest segment, so it covers at most half of the local ones. Runs that are overdue, as during an outage
// of the archive, merge as usual. The caller holds l.mutex.
func (l *Log) mayMergeRuns(first, last int) bool {
	if !l.isArchiveRedundant() {
		return true
	}
	runs, localPageCount := l.version.runs, l.getConfiguredSegmentCount()*l.segments.pagesPerSegment
	endPage := runs[last].endAddress.getPageNumber()
	return endPage-l.version.getFirstAddress(first).getPageNumber() <= localPageCount/2 || runs[len(runs)-1].endAddress.getPageNumber()-endPage > 2*localPageCount
}
