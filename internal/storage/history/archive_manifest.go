package history

import (
	"fmt"
	"math"
	"slices"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

// unknownPageCount is the inheritedPageCount of a state of an earlier release.
const unknownPageCount = math.MaxUint64

// targetMarker, which is no redundantPageCount, starts the encoding of a proposal whose target is not the zero value.
const targetMarker = math.MaxUint64

// ArchiveManifest says which part of a shard's history a replica may lack, and where the archive has it. A missing file beyond
// it is damage.
//
// It is replicated. A replica proposes what it knows (ProposeArchiveManifest), every replica merges that at the same
// entry of the shard's log (MergeArchiveManifest), and each state holds the result. One count only rises and the other
// only falls, and a run only replaces runs that it covers, so proposals may be repeated, delayed and reordered. They count pages, which are the same on all replicas
// whatever the size of their segments. See journal/design/archive-manifest.md.
type ArchiveManifest struct {
	// redundantPageCount is the prefix that a replica has verified in a redundant archive, and is due to delete.
	redundantPageCount uint64
	// inheritedPageCount is the prefix that every replica lacked when it opened the files of an earlier release. Those
	// do not tell a deleted segment from a lost one, but a segment that one replica still has was not meant to be lost.
	inheritedPageCount uint64
	// runs cover the first pages without a gap, with all their indexes and their catalog. A proposal has at most one. The
	// slice is never changed.
	runs []*archivedRun
	// target is the log of a proposal. One that was made before a merge has a target that the merged history lacks.
	target logID
}

// HasRuns reports whether m needs cluster version 5.
func (m ArchiveManifest) HasRuns() bool { return len(m.runs) > 0 }

// getCatalogedPageCount returns the number of pages that the runs cover.
func (m ArchiveManifest) getCatalogedPageCount() uint64 {
	if len(m.runs) == 0 {
		return 0
	}
	return m.runs[len(m.runs)-1].endAddress.getPageNumber()
}

// findReplacedRuns returns the indexes of the runs that added would replace, and whether it adds pages, replaces several, or
// replaces one of a lower level. Earlier releases ignore the last kind, which moves no boundary, so all replicas go on to accept the same runs.
func (m ArchiveManifest) findReplacedRuns(added *archivedRun) (first, end int, isAccepted bool) {
	countRunsUpTo := func(address recordAddress) (count int, isBoundary bool) {
		index := slices.IndexFunc(m.runs, func(listed *archivedRun) bool { return listed.endAddress == address })
		return index + 1, index >= 0 || address == 0
	}
	first, isAccepted = countRunsUpTo(added.firstAddress)
	if added.endAddress.getPageNumber() > m.getCatalogedPageCount() {
		return first, len(m.runs), isAccepted
	}
	end, _ = countRunsUpTo(added.endAddress)
	return first, end, isAccepted && (end-first > 1 || end-first == 1 && added.level > m.runs[first].level)
}

func (m ArchiveManifest) acceptsRun(added *archivedRun) bool {
	_, _, isAccepted := m.findReplacedRuns(added)
	return isAccepted
}

// Append appends the encoding of m to buffer.
func (m ArchiveManifest) Append(buffer []byte) []byte {
	if m.target != (logID{}) {
		buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, targetMarker), m.target.generation), m.target.number)
	}
	buffer = codec.AppendUint(codec.AppendUint(buffer, m.redundantPageCount), m.inheritedPageCount)
	for _, listed := range m.runs {
		buffer = listed.appendTo(buffer)
	}
	return buffer
}

// ReadArchiveManifest reads what Append wrote, up to the end of reader.
func ReadArchiveManifest(reader *codec.Reader) ArchiveManifest {
	m := ArchiveManifest{redundantPageCount: reader.Uint()}
	if m.redundantPageCount == targetMarker {
		m.target, m.redundantPageCount = logID{reader.Uint(), reader.Uint()}, reader.Uint()
	}
	m.inheritedPageCount = reader.Uint()
	for reader.Len() > 0 {
		m.runs = append(m.runs, readArchivedRun(reader))
	}
	return m
}

// WithoutInheritedLimit returns the proposal m without its claim that some replica has the old segments.
func (m ArchiveManifest) WithoutInheritedLimit() ArchiveManifest {
	m.inheritedPageCount = unknownPageCount
	return m
}

// getDroppablePageCount returns the number of pages that need no local file.
func (m ArchiveManifest) getDroppablePageCount() uint64 {
	return max(m.redundantPageCount, m.inheritedPageCount)
}

// merge returns m with what proposal adds, for a log that has pageCount pages.
func (m ArchiveManifest) merge(proposal ArchiveManifest, pageCount uint64) ArchiveManifest {
	m.redundantPageCount, m.inheritedPageCount = max(m.redundantPageCount, min(proposal.redundantPageCount, pageCount)), min(m.inheritedPageCount, proposal.inheritedPageCount, pageCount)
	for _, added := range proposal.runs {
		if first, end, isAccepted := m.findReplacedRuns(added); isAccepted && added.endAddress.getPageNumber() <= pageCount {
			m.runs = slices.Concat(m.runs[:first], []*archivedRun{added}, m.runs[end:])
		}
	}
	return m
}

// MayProposeArchiveManifest reports whether ProposeArchiveManifest can have a proposal, now or later.
func (l *Log) MayProposeArchiveManifest() bool {
	return l.isArchiveRedundant() || slices.ContainsFunc(l.listLogs(), func(listed *Log) bool {
		return listed.inheritedPageCount != unknownPageCount || l.archive != nil && listed.getArchiveManifest().HasRuns()
	})
}

// ProposeArchiveManifest returns what this replica knows, and reports whether the manifest lacks it. The log and its
// predecessors take turns.
func (l *Log) ProposeArchiveManifest() (proposal ArchiveManifest, isNew bool) {
	logs, last := l.listLogs(), &l.ancestry.lastProposer
	for step := 0; !isNew && step < len(logs); step++ {
		*last = (*last + 1) % len(logs)
		proposal, isNew = logs[*last].proposeOwnManifest()
		proposal.target = logs[*last].ancestry.id
	}
	return proposal, isNew
}

func (l *Log) proposeOwnManifest() (proposal ArchiveManifest, isNew bool) {
	proposal.inheritedPageCount = l.inheritedPageCount
	if l.isArchiveRedundant() {
		// Replicas delete at different times, so what one still has says nothing about the others.
		proposal = ArchiveManifest{redundantPageCount: l.getDueSegmentCount() * l.segments.pagesPerSegment, inheritedPageCount: unknownPageCount}
	}
	manifest := l.getArchiveManifest()
	if l.archiveProgress.isDiskLow.Load() && proposal.redundantPageCount > manifest.redundantPageCount {
		// Only the deletions can free the disk for the entry that would allow them. The count is a maximum, so this replica may take
		// it first. Its state is then true of its own files, and it goes on to propose the count to the others.
		l.unloggedPageCount = proposal.redundantPageCount
		l.setArchiveManifest(manifest.merge(proposal, l.tail.pageNumber))
		l.requestCheckpoint()
	}
	for _, finished := range []*archivedRun{l.archiveProgress.index.proposal.Load(), l.archiveProgress.index.repairProposal.Load()} {
		if finished != nil && manifest.acceptsRun(finished) {
			proposal.runs = []*archivedRun{finished}
		}
	}
	return proposal, l.unloggedPageCount > 0 || proposal.HasRuns() || proposal.redundantPageCount > manifest.redundantPageCount || proposal.inheritedPageCount < manifest.inheritedPageCount
}

// MergeArchiveManifest applies the proposal of any replica, and reports damage if this one lacks a segment beyond the
// result. It returns true if a repair, or the deletions of runs or of several segments, now wait for a state with that result. A single
// segment is left to the next periodic checkpoint, or each segment would cost a checkpoint on all replicas at once.
func (l *Log) MergeArchiveManifest(proposal ArchiveManifest) (needsCheckpoint bool) {
	target := l.findLog(proposal.target)
	return target != nil && target.mergeOwnManifest(proposal)
}

func (l *Log) mergeOwnManifest(proposal ArchiveManifest) (needsCheckpoint bool) {
	if proposal.redundantPageCount >= l.unloggedPageCount {
		l.unloggedPageCount = 0
	}
	previous := l.getArchiveManifest()
	merged := previous.merge(proposal, l.tail.pageNumber)
	isRepair := proposal.HasRuns() && proposal.runs[0].level > completeLevel && previous.acceptsRun(proposal.runs[0])
	if isRepair {
		l.noteRequestKeys(proposal.runs[0].requests.maxOrderedKey)
	}
	l.setArchiveManifest(merged)
	if err := l.checkDroppedSegments(); err != nil {
		l.reportDamage(fmt.Errorf("history %s: %w", l.directory.path, err))
	}
	confirmedCount := l.getDroppableCount(l.archiveProgress.redundantPageCount.Load())
	hasDueIndexes := merged.getCatalogedPageCount() > previous.getCatalogedPageCount() && l.getFirstLocalPage() > l.archiveProgress.catalogedPageCount.Load()
	return isRepair || hasDueIndexes || merged.redundantPageCount != previous.redundantPageCount && l.getDroppableCount(merged.redundantPageCount) > confirmedCount+1
}

func (l *Log) setArchiveManifest(manifest ArchiveManifest) {
	var archived []*run
	for _, listed := range manifest.runs {
		archived = append(archived, l.openArchivedRun(listed))
	}
	l.updateVersion(func(next *version) { l.archiveManifest, next.archived = manifest, archived })
}

func (l *Log) getArchiveManifest() ArchiveManifest {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.archiveManifest
}

func (l *Log) isArchiveRedundant() bool { return l.archive != nil && l.archive.IsRedundant }

// getDueSegmentCount returns the number of segments that the replica has deleted, or has archived and is due to delete.
func (l *Log) getDueSegmentCount() uint64 {
	if !l.isArchiveRedundant() {
		return 0
	}
	counts := l.archiveProgress.getCounts()
	return max(counts.droppedCount, l.getDroppableCount(counts.archivedCount*l.segments.pagesPerSegment))
}

// getDroppableCount returns the number of segments that this replica does not keep, given a redundantPageCount.
func (l *Log) getDroppableCount(redundantPageCount uint64) uint64 {
	if !l.isArchiveRedundant() {
		return 0
	}
	sealedCount := l.confirmedSegmentCount.Load()
	return min(redundantPageCount/l.segments.pagesPerSegment, l.indexedSegmentCount.Load(), sealedCount-min(sealedCount, l.getLocalSegmentCount()))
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
