package history

import (
	"fmt"
	"math"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

// unknownPageCount is the inheritedPageCount of a state of an earlier release.
const unknownPageCount = math.MaxUint64

// ArchiveManifest says which part of a shard's history a replica may lack. A missing segment beyond it is damage.
//
// It is replicated. A replica proposes what it knows (ProposeArchiveManifest), every replica merges that at the same
// entry of the shard's log (MergeArchiveManifest), and each state holds the result. One count only rises and the other
// only falls, so proposals may be repeated, delayed and reordered. They count pages, which are the same on all replicas
// whatever the size of their segments. See journal/archive-manifest.md.
type ArchiveManifest struct {
	// redundantPageCount is the prefix that a replica has verified in a redundant archive, and is due to delete.
	redundantPageCount uint64
	// inheritedPageCount is the prefix that every replica lacked when it opened the files of an earlier release. Those
	// do not tell a deleted segment from a lost one, but a segment that one replica still has was not meant to be lost.
	inheritedPageCount uint64
}

// Append appends the encoding of m to buffer.
func (m ArchiveManifest) Append(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, m.redundantPageCount), m.inheritedPageCount)
}

// ReadArchiveManifest reads what Append wrote.
func ReadArchiveManifest(reader *codec.Reader) ArchiveManifest {
	return ArchiveManifest{redundantPageCount: reader.Uint(), inheritedPageCount: reader.Uint()}
}

// WithoutInheritedLimit returns the proposal m without its claim that some replica has the old segments.
func (m ArchiveManifest) WithoutInheritedLimit() ArchiveManifest {
	return ArchiveManifest{m.redundantPageCount, unknownPageCount}
}

// getDroppablePageCount returns the number of pages that need no local file.
func (m ArchiveManifest) getDroppablePageCount() uint64 {
	return max(m.redundantPageCount, m.inheritedPageCount)
}

// merge returns m with what proposal adds, for a log that has pageCount pages.
func (m ArchiveManifest) merge(proposal ArchiveManifest, pageCount uint64) ArchiveManifest {
	return ArchiveManifest{max(m.redundantPageCount, min(proposal.redundantPageCount, pageCount)), min(m.inheritedPageCount, proposal.inheritedPageCount, pageCount)}
}

// MayProposeArchiveManifest reports whether ProposeArchiveManifest can have a proposal, now or later.
func (l *Log) MayProposeArchiveManifest() bool {
	return l.isArchiveRedundant() || l.inheritedPageCount != unknownPageCount
}

// ProposeArchiveManifest returns what this replica knows, and reports whether the manifest lacks it.
func (l *Log) ProposeArchiveManifest() (proposal ArchiveManifest, isNew bool) {
	proposal.inheritedPageCount = l.inheritedPageCount
	if l.isArchiveRedundant() {
		// Replicas delete at different times, so what one still has says nothing about the others.
		counts := l.archiveProgress.getCounts()
		dueCount := max(counts.droppedCount, l.getDroppableCount(counts.archivedCount*l.segments.pagesPerSegment))
		proposal = ArchiveManifest{dueCount * l.segments.pagesPerSegment, unknownPageCount}
	}
	manifest := l.getArchiveManifest()
	return proposal, proposal.redundantPageCount > manifest.redundantPageCount || proposal.inheritedPageCount < manifest.inheritedPageCount
}

// MergeArchiveManifest applies the proposal of any replica, and reports damage if this one lacks a segment beyond the
// result. It returns true if the deletions of several segments now wait for a state with that result. A single one
// is left to the next periodic checkpoint, or each segment would cost a checkpoint on all replicas at once.
func (l *Log) MergeArchiveManifest(proposal ArchiveManifest) (needsCheckpoint bool) {
	l.mutex.Lock()
	previous := l.archiveManifest
	l.archiveManifest = previous.merge(proposal, l.tail.pageNumber)
	merged := l.archiveManifest
	l.mutex.Unlock()
	if err := l.checkDroppedSegments(); err != nil {
		l.reportDamage(fmt.Errorf("history %s: %w", l.directory.path, err))
	}
	confirmedCount := l.getDroppableCount(l.archiveProgress.redundantPageCount.Load())
	return merged != previous && l.getDroppableCount(merged.redundantPageCount) > confirmedCount+1
}

func (l *Log) getArchiveManifest() ArchiveManifest {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.archiveManifest
}

func (l *Log) isArchiveRedundant() bool { return l.archive != nil && l.archive.IsRedundant }

// getDroppableCount returns the number of segments that this replica does not keep, given a redundantPageCount.
func (l *Log) getDroppableCount(redundantPageCount uint64) uint64 {
	if !l.isArchiveRedundant() {
		return 0
	}
	sealedCount := l.confirmedSegmentCount.Load()
	return min(redundantPageCount/l.segments.pagesPerSegment, l.indexedSegmentCount.Load(), sealedCount-min(sealedCount, l.archive.LocalSegmentCount))
}

// checkDroppedSegments returns platform.ErrCorrupt if the log lacks more than its manifest allows. It is safe on any goroutine.
func (l *Log) checkDroppedSegments() error {
	droppedCount := l.archiveProgress.droppedCount.Load()
	if maxCount := l.getArchiveManifest().getDroppablePageCount() / l.segments.pagesPerSegment; droppedCount > maxCount {
		return newMissingSegmentError(maxCount, maxCount)
	}
	return nil
}

func newMissingSegmentError(number, maxDroppedCount uint64) error {
	return fmt.Errorf("%s is missing, and at most %d segments were moved to the archive: %w", makeSegmentName(number), maxDroppedCount, platform.ErrCorrupt)
}
