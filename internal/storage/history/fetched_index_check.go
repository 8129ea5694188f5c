package history

import (
	"errors"
	"fmt"
	"slices"
)

// fetchedIndexCheck finds and repairs a gap (index_check.go) that an earlier release has copied from the archive into the oldest local
// run. The node may have no archive any more, so each Open starts it as a background task. That task must not wait for the archive:
// it leaves the check to Archive.Advance if a segment is not local, and after an error.
type fetchedIndexCheck struct {
	// checked has isMerging set, and so stays the first run of the log's version. It has no gap before nextPage.
	checked  *run
	nextPage uint64
	// rebuild is nil until a gap is found.
	rebuild *indexRebuild
}

// startFetchedIndexCheck runs before the log can start a merge.
func (l *Log) startFetchedIndexCheck() {
	current := l.publishedVersion.Load()
	if len(current.archived) == 0 || len(current.runs) == 0 || current.firstLocalAddress > 0 {
		return
	}
	check := &fetchedIndexCheck{checked: current.runs[0]}
	if (l.isArchiveRedundant() || l.getFirstLocalPage() > 0) && !current.mayHaveFetchedGap(check.checked) {
		return
	}
	l.updateVersion(func(next *version) { next.uncheckedLocalRun, check.checked.isMerging = check.checked, true })
	l.startTask(func() { l.continueFetchedIndexCheck(check) })
}

// resumeFetchedIndexChecks repeats the failed steps of a history that has no archive.
func (l *Log) resumeFetchedIndexChecks() {
	if l.archive != nil {
		return
	}
	for _, listed := range l.listLogs() {
		if check := listed.archiveProgress.index.pausedCheck.Swap(nil); check != nil {
			listed.startTask(func() { listed.continueFetchedIndexCheck(check) })
		}
	}
}

// continueFetchedIndexCheck runs one step, and schedules the next.
func (l *Log) continueFetchedIndexCheck(check *fetchedIndexCheck) {
	startTime, isFinished := l.runtime.MonotonicTime(), false
	hasAdvanced, err := l.runWithVersion(func(current *version) (_ bool, err error) {
		if l.getFirstLocalPage() > 0 {
			return false, nil
		}
		isFinished, err = check.runStep(l, current)
		return err == nil, err
	})
	runNextStep := func() { l.continueFetchedIndexCheck(check) }
	switch {
	case isFinished:
		l.startMerges()
	case !hasAdvanced:
		_ = l.reportReadError(errors.Join(err, check.abandonRebuild(l)))
		l.archiveProgress.index.pausedCheck.Store(check)
	case check.rebuild == nil:
		l.startTask(runNextStep)
	default:
		l.startPacedTask(startTime, 0, runNextStep)
	}
}

// advanceFetchedIndexCheck runs one step of a check that the background task has left.
func (l *Log) advanceFetchedIndexCheck(current *version) (hasAdvanced bool, err error) {
	pausedCheck := &l.archiveProgress.index.pausedCheck
	check := pausedCheck.Load()
	if check == nil {
		return false, nil
	}
	if check.rebuild != nil {
		l.maintenance.NewThrottle(l.getArchiveUrgency).AddBytes(l.getRunPartBytes())
		l.archive.ProgressCount.Add(1)
	}
	isFinished, err := check.runStep(l, current)
	if isFinished {
		pausedCheck.Store(nil)
	} else if err != nil && !errors.Is(err, ErrArchiveUnavailable) {
		err = errors.Join(err, check.abandonRebuild(l))
	}
	if err != nil {
		return false, fmt.Errorf("check or rebuild a local run of an earlier release: %w", err)
	}
	return true, nil
}

// abandonRebuild makes the next step find the gap again.
func (c *fetchedIndexCheck) abandonRebuild(l *Log) error {
	abandoned := c.rebuild
	if c.rebuild = nil; abandoned == nil {
		return nil
	}
	return abandoned.deleteFiles(l)
}

func (c *fetchedIndexCheck) runStep(l *Log, current *version) (isFinished bool, err error) {
	switch endAddress := min(c.checked.endAddress, current.getArchivedEndAddress()); {
	case c.rebuild == nil && makeAddress(c.nextPage, 0) >= endAddress:
		l.updateVersion(func(next *version) { next.uncheckedLocalRun, c.checked.isMerging = nil, false })
		return true, nil
	case c.rebuild == nil:
		nextPage, isComplete, err := l.newConfirmedView().checkSegments(c.checked, c.nextPage, endAddress)
		if isComplete {
			c.nextPage = nextPage
		} else if err == nil {
			c.rebuild = newIndexRebuild(0, c.checked.endAddress)
			l.updateVersion(func(next *version) { next.incompleteLocalRun = c.checked })
		}
		return false, err
	case !c.rebuild.isFinished():
		return false, c.rebuild.runStep(l)
	}
	err = l.changeArchiveFiles(func() error {
		rebuilt := c.rebuild.runs
		for _, added := range rebuilt {
			l.noteRequestKeys(added.requests.maxOrderedKey)
		}
		var unlisted []*run
		l.updateVersion(func(next *version) {
			next.runs, unlisted = slices.Replace(next.runs, 0, 1, rebuilt...), l.retireRuns([]*run{c.checked})
			next.uncheckedLocalRun, next.incompleteLocalRun = nil, nil
		})
		c.rebuild, isFinished = nil, true
		l.requestCheckpoint()
		return l.deleteRuns(unlisted)
	})
	return isFinished, err
}
