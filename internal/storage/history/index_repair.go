package history

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dovetailforge/meridian/internal/storage/diskio"
)

// indexRepair replaces an archived run that is incomplete or unreadable with one of the same pages and a higher level. It indexes the
// segments again, which the run's catalog or its copy names. Every replica that finds the fault does that, until the manifest has a result.
type indexRepair struct {
	replaced *run
	segments []archivedSegment
	rebuild  *indexRebuild
	// job, once rebuild has finished, merges its runs into the archive.
	job *indexJob
}

// failedRead is a range of nodes of an archived run that was missing or wrong.
type failedRead struct {
	firstNode, nodeCount uint32
}

// isObjectFault reports whether err says that the store has answered, with a missing or wrong object. The next read may succeed.
func isObjectFault(err error) bool {
	return errors.Is(err, errDamagedObject) || errors.Is(err, errMissingObject)
}

// repairIndex does one step of a repair, and sets the proposal that replaces or marks a run. It returns an error until the manifest
// has no run that needs a repair, so that the status shows it.
func (l *Log) repairIndex(current *version) (hasAdvanced bool, err error) {
	archiver := &l.archiveProgress.index
	defer func() { archiver.repairProposal.Store(l.selectRepairProposal(current)) }()
	faulty, fault := l.findFaultyRun(current)
	if faulty == nil && fault != nil {
		// The store is unavailable, which says nothing about the run.
		return false, fault
	}
	if archiver.repair != nil && (faulty == nil || faulty.objects.id != archiver.repair.replaced.objects.id) {
		return true, l.abandonIndexRepair()
	}
	if faulty == nil {
		return false, nil
	}
	archiver.nextRepairAddress = faulty.objects.firstAddress
	if hasAdvanced, err = l.continueIndexRepair(faulty); err == nil {
		return hasAdvanced, fault
	}
	if isUploading := archiver.repair != nil && archiver.repair.job != nil; diskio.IsDamage(err) || !isUploading && !errors.Is(err, ErrArchiveUnavailable) {
		err = errors.Join(err, l.abandonIndexRepair())
	}
	if archiver.repair == nil {
		archiver.nextRepairAddress = faulty.endAddress
	}
	return false, fmt.Errorf("%s; the rebuild of that index has failed: %w", fault.Error(), err)
}

// findFaultyRun returns the run that needs a repair, if any, and its fault. It repeats a failed read each time, since a store may answer
// 404 for an object that it has. With another error of that read it returns no run.
func (l *Log) findFaultyRun(current *version) (faulty *run, fault error) {
	archiver := &l.archiveProgress.index
	pageCount := l.confirmedState.Load().pageCount
	for id := range archiver.failedReads.Range {
		if current.findArchivedRunByID(id.(archivedRunID)) == nil {
			archiver.failedReads.Delete(id)
		}
	}
	first := max(0, slices.IndexFunc(current.archived, func(listed *run) bool { return listed.endAddress > archiver.nextRepairAddress }))
	for _, listed := range slices.Concat(current.archived[first:], current.archived[:first]) {
		if !l.needsArchivedRun(current, listed) || listed.endAddress.getPageNumber() > pageCount {
			continue
		}
		if current.hasKnownGap(listed) {
			return listed, newGapError(listed)
		}
		stored, hasFailed := archiver.failedReads.Load(listed.objects.id)
		if !hasFailed {
			continue
		}
		// A run that the local files still cover is replaced from those.
		if failed := stored.(failedRead); !l.hasLocalFilesFrom(current, listed.objects.firstAddress) {
			if fault = listed.readNodes(make([]byte, int(failed.nodeCount)*listed.nodeBytes), failed.firstNode); isObjectFault(fault) {
				return listed, fault
			} else if fault != nil {
				return nil, fault
			}
		}
		archiver.failedReads.Delete(listed.objects.id)
	}
	return nil, nil
}

func (l *Log) continueIndexRepair(faulty *run) (hasAdvanced bool, err error) {
	archiver := &l.archiveProgress.index
	l.archive.ProgressCount.Add(1)
	switch repair := archiver.repair; {
	case repair == nil:
		repair = &indexRepair{replaced: faulty, rebuild: newIndexRebuild(faulty.objects.firstAddress, faulty.endAddress)}
		if repair.segments, err = faulty.readSegments(l.makeArchivedBuffers(1)); err != nil {
			if repair.segments, err = faulty.objects.loadCatalogCopy(err); err != nil {
				return false, fmt.Errorf("read the catalog of its segments: %w", err)
			}
		}
		archiver.repair = repair
	case !repair.rebuild.isFinished():
		l.maintenance.NewThrottle(l.getArchiveUrgency).AddBytes(l.getRunPartBytes())
		err = repair.rebuild.runStep(l)
	case repair.job == nil:
		job := l.newIndexJob(faulty.objects.firstAddress, faulty.endAddress)
		job.inputs, job.buffers = repair.rebuild.runs, make([]byte, len(repair.rebuild.runs)*ioChunkBytes)
		job.catalog[indexTime] = repair.rebuild.timePostings
		for _, segment := range repair.segments {
			job.catalog[indexSegment] = segment.appendPostings(job.catalog[indexSegment])
		}
		// A delayed proposal may yet raise the replaced run to completeLevel.
		job.output.level = max(faulty.level, completeLevel) + 1
		job.createWriter(l, faulty.maxTimestamp)
		repair.job = job
	case repair.job.isFinished():
		return false, nil
	default:
		if err = l.continueIndexJob(repair.job); err != nil || l.archive.IsRedundant {
			break
		}
		// No operator has confirmed such a store, so the part may be in a mount point. The archive is the store that has the old catalog.
		if err = faulty.readNodes(make([]byte, faulty.nodeBytes), faulty.trees[indexSegment].firstNode); isObjectFault(err) {
			_, err = faulty.objects.readCatalogCopy()
		}
		if err != nil {
			repair.job = nil
		}
	}
	return true, err
}

// selectRepairProposal returns the output of the repair, or a run of current that has passed its check with completeLevel, or nil.
func (l *Log) selectRepairProposal(current *version) *archivedRun {
	if repair := l.archiveProgress.index.repair; repair != nil && repair.job != nil && repair.job.isFinished() {
		return repair.job.output
	}
	for _, listed := range current.archived {
		if listed.level < completeLevel && current.isKnownComplete(listed) {
			checked := *listed.objects.archivedRun
			checked.level = completeLevel
			return &checked
		}
	}
	return nil
}

func (l *Log) abandonIndexRepair() error {
	repair := l.archiveProgress.index.repair
	if repair == nil {
		return nil
	}
	l.archiveProgress.index.repair = nil
	return repair.rebuild.deleteFiles(l)
}
