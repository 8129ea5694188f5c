package history

import (
	"slices"
	"sync/atomic"
)

// version is an immutable list of the parts of a log's indexes, each oldest first. The last memtable is
// the one that receives postings.
type version struct {
	// archived has the runs of the ArchiveManifest. A read uses them for the addresses below firstLocalAddress, where runs starts.
	archived          []*run
	firstLocalAddress recordAddress
	runs              []*run
	// filterCopies has the local copies of the filters of archived, in no order.
	filterCopies   []*run
	memtables      []*memtable
	referenceCount atomic.Int32
	// maxRequestTime is the highest time of a UUIDv7 in any run, in milliseconds.
	maxRequestTime int64
	// filteredRuns has the runs in which an unordered request key is searched, or the copies of their filters.
	filteredRuns []*run
	// droppableAddress is the end of what the ArchiveManifest lets a replica lack.
	droppableAddress recordAddress
	// checkResults says for each archived run that this Log has checked whether it is complete.
	checkResults map[archivedRunID]bool
	// uncheckedLocalRun is the first local run until its fetchedIndexCheck has ended, and incompleteLocalRun is the same once that has
	// found a gap. incompleteRun is the result of findIncompleteRun. Each may be nil.
	uncheckedLocalRun, incompleteLocalRun, incompleteRun *run
}

// acquire adds a reference to a version that has one, and returns the version.
func (v *version) acquire() *version {
	v.referenceCount.Add(1)
	return v
}

// getFirstAddress returns the address at which runs[index] starts. index may be len(runs).
func (v *version) getFirstAddress(index int) recordAddress {
	if index == 0 {
		return v.firstLocalAddress
	}
	return v.runs[index-1].endAddress
}

// getArchivedEndAddress returns the end of the archived runs.
func (v *version) getArchivedEndAddress() recordAddress {
	if len(v.archived) == 0 {
		return 0
	}
	return v.archived[len(v.archived)-1].endAddress
}

// findArchivedRunByID returns nil if the version has no such run.
func (v *version) findArchivedRunByID(id archivedRunID) *run {
	if index := slices.IndexFunc(v.archived, func(listed *run) bool { return listed.objects.id == id }); index >= 0 {
		return v.archived[index]
	}
	return nil
}

// hasArchivedRuns reports whether the version has each of runs that is not local.
func (v *version) hasArchivedRuns(runs []*run) bool {
	return !slices.ContainsFunc(runs, func(listed *run) bool {
		return listed.objects != nil && v.findArchivedRunByID(listed.objects.id) == nil
	})
}

// acquireVersion returns the current version, which the caller passes to releaseVersion.
func (l *Log) acquireVersion() *version {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.version.acquire()
}

// runWithVersion calls step with the current version, unless the log is closed. The version of a closed log has no local runs.
func (l *Log) runWithVersion(step func(current *version) (hasAdvanced bool, err error)) (bool, error) {
	current := l.acquireVersion()
	defer l.releaseVersion(current)
	if l.isClosed.Load() {
		return false, nil
	}
	return step(current)
}

// updateVersion replaces the current version with a copy that change modifies, under l.mutex.
func (l *Log) updateVersion(change func(next *version)) {
	l.mutex.Lock()
	previous := l.version
	next := &version{
		archived: previous.archived, firstLocalAddress: previous.firstLocalAddress,
		checkResults: previous.checkResults, uncheckedLocalRun: previous.uncheckedLocalRun, incompleteLocalRun: previous.incompleteLocalRun,
		runs: slices.Clone(previous.runs), filterCopies: slices.Clone(previous.filterCopies), memtables: slices.Clone(previous.memtables),
	}
	change(next)
	for _, listed := range slices.Concat(next.runs, next.filterCopies) {
		listed.referenceCount.Add(1)
	}
	for _, listed := range next.memtables {
		listed.referenceCount.Add(1)
	}
	next.summarizeRequests(l.archiveManifest)
	next.incompleteRun = next.findIncompleteRun()
	l.version = next.acquire()
	l.publishedVersion.Store(next)
	l.mutex.Unlock()
	l.releaseVersion(previous)
}

// releaseVersion drops a reference. It closes the runs and recycles the memtables that are no longer used.
func (l *Log) releaseVersion(released *version) {
	if released.referenceCount.Add(-1) > 0 {
		return
	}
	for _, listed := range slices.Concat(released.runs, released.filterCopies) {
		if listed.referenceCount.Add(-1) == 0 {
			// Closing an unlinked file frees its blocks, which is too slow for the apply queue.
			l.runtime.RunInBackground(func() {
				listed.evictFilter()
				listed.file.Close()
			})
		}
	}
	for _, listed := range released.memtables {
		if listed.referenceCount.Add(-1) == 0 {
			listed.reset()
			l.cache.memtables.put(listed)
		}
	}
}
