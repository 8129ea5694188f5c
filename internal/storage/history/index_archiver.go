package history

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/storage/diskio"
)

const (
	defaultRunPartBytes = 8 << 20
	// archivedRunsPerWindow runs are archived while the log grows by its local segments.
	archivedRunsPerWindow = 4
	// archivedReadDivisor relates a part to one read of a merge's input.
	archivedReadDivisor = 16
)

// indexArchiver moves the indexes of a log to a redundant archive. See journal/design/archived-indexes.md.
//
// The leader merges its local runs into an archived run that continues the ArchiveManifest, and proposes it. It also merges
// archived runs, so that their number grows with the logarithm of the log's size. No object is ever deleted or changed:
// snapshots, backups and the other half of a split refer to them. Each replica reads an archived run back itself, before it
// deletes the local runs and the receipts that the run replaces (index_drop.go).
//
// Its fields belong to Archive.Advance, apart from the atomic ones.
type indexArchiver struct {
	isLeader atomic.Bool
	// proposal is the output of a finished job that the manifest lacks, or nil.
	proposal atomic.Pointer[archivedRun]
	// jobs write runs of disjoint ranges. A merge can take hours, so later runs are added and merged meanwhile.
	jobs []*indexJob
	// damaged, if it is not nil, is a run of the manifest that failed its verification, and that the local files can replace.
	damaged      *archivedRun
	verification runVerification
	// nextCheckedPages has, for each run whose check has started, the page before which it has no gap.
	nextCheckedPages map[archivedRunID]uint64
	// pausedCheck, if it is not nil, is the fetchedIndexCheck, while no goroutine runs it.
	pausedCheck atomic.Pointer[fetchedIndexCheck]
	// repair is nil unless one is in progress. repairProposal is the result of selectRepairProposal.
	repair         *indexRepair
	repairProposal atomic.Pointer[archivedRun]
	// failedReads has a failedRead for the archivedRunID of each run: the first since findFaultyRun last deleted it.
	failedReads sync.Map
	// nextRepairAddress is where findFaultyRun starts, so that a repair continues, and one that cannot start holds back no other.
	nextRepairAddress recordAddress
	catalogCopies     catalogCopies
	// fetch and filterFetch are nil unless one is in progress.
	fetch       *indexFetch
	filterFetch *filterFetch
}

// indexJob writes one archived run.
type indexJob struct {
	merge
	output          *archivedRun
	catalogBuilder  catalogBuilder
	storedPartCount int64
	hasAllNodes     bool
	hasCatalogCopy  bool
}

func (j *indexJob) isFinished() bool { return j.hasCatalogCopy }

// isAppending reports whether a job archives local runs.
func (a *indexArchiver) isAppending() bool {
	return slices.ContainsFunc(a.jobs, func(job *indexJob) bool { return job.pinned != nil })
}

// SetLeader says whether this replica starts the work that one replica does for all. It is safe on any goroutine.
func (l *Log) SetLeader(isLeader bool) {
	for _, listed := range l.listLogs() {
		listed.archiveProgress.index.isLeader.Store(isLeader)
	}
}

// advanceIndex does one step of each job, and reports whether there was one.
func (l *Log) advanceIndex(current *version) (hasAdvanced bool, err error) {
	if !l.isArchiveRedundant() || l.runtime.ClusterVersion().Active() < clusterversion.Version5 {
		return false, nil
	}
	archiver, manifest := &l.archiveProgress.index, l.getArchiveManifest()
	firstReceipt := l.archiveProgress.firstReceipt.Load()
	l.removeIndexJobs(func(job *indexJob) bool {
		// Another leader's run has replaced the receipts that the job has yet to read.
		lacksReceipts := job.writer == nil && job.catalogBuilder.nextSegment < firstReceipt
		return lacksReceipts || !manifest.acceptsRun(job.output) || !current.hasArchivedRuns(job.inputs)
	})
	l.startIndexAppend(current)
	l.startArchivedMerge(current)
	var proposal *archivedRun
	var failed []*indexJob
	for _, job := range archiver.jobs {
		if !job.isFinished() {
			jobError := l.continueIndexJob(job)
			if hasAdvanced, err = hasAdvanced || jobError == nil, errors.Join(err, jobError); diskio.IsDamage(jobError) {
				failed = append(failed, job)
			}
		}
		if job.isFinished() {
			proposal = cmp.Or(proposal, job.output)
		}
	}
	l.removeIndexJobs(func(job *indexJob) bool { return slices.Contains(failed, job) })
	archiver.proposal.Store(proposal)
	return hasAdvanced, err
}

func (l *Log) removeIndexJobs(isRemoved func(*indexJob) bool) {
	archiver := &l.archiveProgress.index
	archiver.jobs = slices.DeleteFunc(archiver.jobs, func(job *indexJob) bool {
		if isRemoved(job) && job.pinned != nil {
			l.releaseVersion(job.pinned)
		}
		return isRemoved(job)
	})
}

// startIndexAppend starts the job that archives the local runs, once enough segments have a receipt and are covered by them.
func (l *Log) startIndexAppend(current *version) {
	archiver, pagesPerSegment := &l.archiveProgress.index, l.segments.pagesPerSegment
	firstPage, endSegment := current.getArchivedEndAddress().getPageNumber(), min(l.archiveProgress.archivedCount.Load(), l.indexedSegmentCount.Load())
	minSegmentCount := max(1, l.getLocalSegmentCount()/archivedRunsPerWindow)
	if damaged := archiver.damaged; damaged != nil && (current.findArchivedRunByID(damaged.id) == nil || !l.hasLocalFilesFrom(current, damaged.firstAddress)) {
		archiver.damaged = nil
	}
	// A predecessor gets no further page, so its replacement needs a higher level.
	isSameRange := l.ancestry.successor != nil && endSegment*pagesPerSegment == firstPage
	if archiver.damaged != nil && current.uncheckedLocalRun == nil && (endSegment*pagesPerSegment > firstPage || isSameRange) {
		firstPage = archiver.damaged.firstAddress.getPageNumber()
	} else if !archiver.isLeader.Load() || endSegment < firstPage/pagesPerSegment+minSegmentCount {
		return
	}
	// The output replaces whatever the manifest has from firstAddress on, so the inputs must cover all of it.
	firstAddress, endAddress := makeAddress(firstPage, 0), makeAddress(endSegment*pagesPerSegment, 0)
	if archiver.isAppending() || !l.hasLocalFilesFrom(current, firstAddress) || current.getFirstAddress(len(current.runs)) < endAddress {
		return
	}
	job := l.addIndexJob(firstAddress, endAddress)
	job.pinned = current.acquire()
	for index, input := range job.pinned.runs {
		if input.endAddress > job.firstAddress && job.pinned.getFirstAddress(index) < job.output.endAddress {
			job.inputs = append(job.inputs, input)
		}
	}
	job.buffers = make([]byte, len(job.inputs)*ioChunkBytes)
	job.catalogBuilder = catalogBuilder{nextSegment: firstPage / pagesPerSegment, endSegment: endSegment, timeSampler: timeSampler{nextPage: firstPage}}
	for _, earlier := range current.archived {
		if earlier.endAddress <= job.firstAddress {
			job.catalogBuilder.maxTimestamp = earlier.maxTimestamp
		} else if isSameRange || current.mayHaveHadGap(earlier) {
			job.output.level = max(job.output.level, max(earlier.level, completeLevel)+1)
		}
	}
}

// hasLocalFilesFrom reports whether the local runs of current and the receipts start at or before address.
func (l *Log) hasLocalFilesFrom(current *version, address recordAddress) bool {
	return max(current.firstLocalAddress, makeAddress(l.archiveProgress.firstReceipt.Load()*l.segments.pagesPerSegment, 0)) <= address
}

// startArchivedMerge merges the longest sequence of the newest runs that is mergeWidth times as large as its first. It leaves
// out those that a replica has yet to verify, as far as this one can tell, and those up to the last that may have a gap.
func (l *Log) startArchivedMerge(current *version) {
	archiver := &l.archiveProgress.index
	if !archiver.isLeader.Load() {
		return
	}
	candidates := slices.DeleteFunc(slices.Clone(current.archived), func(candidate *run) bool {
		return candidate.endAddress > current.firstLocalAddress ||
			slices.ContainsFunc(archiver.jobs, func(job *indexJob) bool { return job.pinned == nil && job.output.endAddress >= candidate.endAddress })
	})
	for index, first := range candidates {
		if slices.ContainsFunc(candidates[index:], func(input *run) bool { return !current.isKnownComplete(input) }) {
			continue
		}
		firstAddress, last := first.objects.firstAddress, candidates[len(candidates)-1]
		if last.endAddress.getPageNumber()-firstAddress.getPageNumber() >= mergeWidth*first.objects.getPageCount() {
			job := l.addIndexJob(firstAddress, last.endAddress)
			job.inputs, job.buffers = candidates[index:], l.makeArchivedBuffers(len(candidates)-index)
			for _, input := range job.inputs {
				job.output.level = max(job.output.level, input.level)
			}
			job.createWriter(l, last.maxTimestamp)
			return
		}
	}
}

func (l *Log) getRunPartBytes() int { return cmp.Or(l.archive.RunPartBytes, defaultRunPartBytes) }

// makeArchivedBuffers returns merge.buffers for inputCount archived runs.
func (l *Log) makeArchivedBuffers(inputCount int) []byte {
	return make([]byte, inputCount*max(cachedBlockBytes, l.getRunPartBytes()/archivedReadDivisor))
}

// newIndexJob returns a job whose inputs the caller sets, once it has found that they have all postings of the range.
func (l *Log) newIndexJob(firstAddress, endAddress recordAddress) *indexJob {
	return &indexJob{merge: merge{firstAddress: firstAddress}, output: &archivedRun{
		runSummary: runSummary{level: completeLevel, endAddress: endAddress}, id: archivedRunID{l.runtime.Random(), l.runtime.Random()}, firstAddress: firstAddress,
		nodeBytes: uint64(cmp.Or(l.archive.RunNodeBytes, cachedBlockBytes)), partBytes: uint64(l.getRunPartBytes()),
	}}
}

func (l *Log) addIndexJob(firstAddress, endAddress recordAddress) *indexJob {
	job := l.newIndexJob(firstAddress, endAddress)
	l.archiveProgress.index.jobs = append(l.archiveProgress.index.jobs, job)
	return job
}

func (j *indexJob) createWriter(l *Log, maxTimestamp int64) {
	j.output.maxTimestamp = maxTimestamp
	j.writer = newRunWriter(l.openArchivedRun(j.output))
}

// continueIndexJob adds a batch of segments to the catalog, or stores one part or, at last, the copy of the catalog. After an error of the archive it can be called again.
func (l *Log) continueIndexJob(job *indexJob) (err error) {
	if job.writer == nil {
		builder := &job.catalogBuilder
		if err = builder.addSegments(l, &job.catalog); err == nil && builder.nextSegment == builder.endSegment {
			job.createWriter(l, builder.maxTimestamp)
		}
		return err
	}
	writer, partBytes := job.writer, int(job.output.partBytes)
	if job.hasAllNodes && len(writer.output) == 0 {
		err = writer.run.objects.storeCatalogCopy(decodeSegments(writer.segmentPostings))
		job.hasCatalogCopy = err == nil
		return err
	}
	throttle := l.maintenance.NewThrottle(func() int { return l.getIndexUrgency(job) })
	for !job.hasAllNodes && len(writer.output) < partBytes {
		previousBytes := len(writer.output)
		if job.hasAllNodes, err = job.runStep(); err != nil {
			return err
		}
		l.archive.ProgressCount.Add(1)
		throttle.AddBytes(len(writer.output) - previousBytes)
	}
	job.output.runSummary = writer.run.runSummary
	length := min(len(writer.output), partBytes)
	if err := writer.run.objects.storeObject(writer.run.objects.getPartName(job.storedPartCount), writer.output[:length]); err != nil {
		return err
	}
	writer.output, job.storedPartCount = slices.Delete(writer.output, 0, length), job.storedPartCount+1
	return nil
}

// getIndexUrgency rises with each doubling of what the log has grown by since the end of job, relative to the job's size.
func (l *Log) getIndexUrgency(job *indexJob) (urgency int) {
	sealedPageCount := l.confirmedSegmentCount.Load() * l.segments.pagesPerSegment
	laterPageCount := sealedPageCount - min(sealedPageCount, job.output.endAddress.getPageNumber())
	for ; laterPageCount > job.output.getPageCount()/mergeWidth; laterPageCount /= 2 {
		urgency++
	}
	return urgency
}

// releaseIndexJobs abandons the work of a closed log.
func (l *Log) releaseIndexJobs() {
	l.removeIndexJobs(func(*indexJob) bool { return true })
	l.abandonIndexFetch()
	_, _ = l.abandonFilterFetch(), l.abandonIndexRepair() // The next Open deletes the files.
	if check := l.archiveProgress.index.pausedCheck.Swap(nil); check != nil {
		_ = check.abandonRebuild(l)
	}
}
