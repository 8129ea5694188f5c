package history

import (
	"errors"
	"slices"
)

// fetchedIndexCheck finds and repairs a gap (index_check.go) that an earlier release has copied from the archive into the oldest local
// run. The node may have no archive any more, so it is a background task of each Open, and reads only local files.
type fetchedIndexCheck struct {
	indexCheck
	// checked has isMerging set, and so stays the first run of the log's version.
	checked *run
	// rebuild is nil until a gap is found.
	rebuild *indexRebuild
}

// startFetchedIndexCheck runs before the log can start a merge.
func (l *Log) startFetchedIndexCheck() {
	current := l.publishedVersion.Load()
	if l.isArchiveRedundant() || len(current.archived) == 0 || len(current.runs) == 0 || current.firstLocalAddress > 0 || l.getFirstLocalPage() > 0 {
		return
	}
	check := &fetchedIndexCheck{checked: current.runs[0]}
	l.mutex.Lock()
	check.checked.isMerging = true
	l.mutex.Unlock()
	l.startTask(func() { l.continueFetchedIndexCheck(check) })
}

// continueFetchedIndexCheck runs one step, and schedules the next. After an error, the next Open starts again.
func (l *Log) continueFetchedIndexCheck(check *fetchedIndexCheck) {
	startTime := l.runtime.MonotonicTime()
	hasAdvanced, err := l.runWithVersion(func(current *version) (bool, error) { return check.runStep(l, current) })
	if hasAdvanced && err == nil {
		l.startPacedTask(startTime, 0, func() { l.continueFetchedIndexCheck(check) })
		return
	}
	if check.rebuild != nil {
		err = errors.Join(err, check.rebuild.deleteFiles(l))
	} else {
		l.mutex.Lock()
		check.checked.isMerging = false
		l.mutex.Unlock()
		l.startMerges()
	}
	_ = l.reportReadError(err)
}

// runStep reports whether a further step is needed.
func (c *fetchedIndexCheck) runStep(l *Log, current *version) (needsStep bool, err error) {
	switch {
	case c.rebuild == nil:
		if makeAddress(c.nextPage, 0) >= min(c.checked.endAddress, current.getArchivedEndAddress()) {
			return false, nil
		}
		isIndexed, err := c.checkSegment(l.newConfirmedView(), c.checked)
		if err == nil && !isIndexed {
			c.rebuild = newIndexRebuild(0, c.checked.endAddress)
			l.updateVersion(func(next *version) { next.incompleteLocalRun = c.checked })
		}
		return true, err
	case !c.rebuild.isFinished():
		return true, c.rebuild.runStep(l)
	}
	rebuilt := c.rebuild.runs
	for _, added := range rebuilt {
		l.recentRequests.forgetKeys(added.requests.maxOrderedKey)
	}
	var unlisted []*run
	l.updateVersion(func(next *version) {
		next.runs, next.incompleteLocalRun, unlisted = slices.Replace(next.runs, 0, 1, rebuilt...), nil, l.retireRuns([]*run{c.checked})
	})
	c.rebuild = nil
	l.requestCheckpoint()
	return false, l.deleteRuns(unlisted)
}
