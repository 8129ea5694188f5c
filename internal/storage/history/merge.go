package history

import (
	"errors"
	"math"
	"slices"
	"syscall"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/storage/diskio"
)

const (
	// mergeWidth runs of one level become one run of the next. A lookup therefore searches about
	// mergeWidth/2 runs more each time that the log has grown by this factor.
	mergeWidth = 8
	// mergeStepPostingCount bounds one background task to about a millisecond.
	mergeStepPostingCount = 1 << 15
)

// merge combines adjacent runs in steps, so that a long merge delays neither others nor Close.
type merge struct {
	inputs []*run
	// pinned keeps the files of inputs open.
	pinned *version
	writer *runWriter
	// The output has the postings of the inputs from firstAddress up to its own endAddress.
	firstAddress recordAddress
	// catalog has the sorted postings of the trees that the inputs lack.
	catalog [treeCount][]posting
	// iterators has the inputs with postings left in the writer's index, newest first. failed is the one whose last read failed.
	iterators []*runIterator
	failed    *runIterator
	buffers   []byte
	keys      []uint64
}

// startMerges starts a merge for each sequence of mergeWidth idle runs of one level.
func (l *Log) startMerges() {
	for {
		started := l.selectMerge()
		if started == nil {
			return
		}
		l.startTask(func() { l.continueMerge(started) })
	}
}

func (l *Log) selectMerge() *merge {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	runs, start := l.version.runs, 0
	for index, candidate := range runs {
		switch {
		case candidate.isMerging:
			start = index + 1
		case candidate.level != runs[start].level:
			start = index
		case index+1-start == mergeWidth && !l.mayMergeRuns(start, index):
			start++
		case index+1-start == mergeWidth:
			inputs := runs[start : index+1]
			for _, input := range inputs {
				input.isMerging = true
			}
			return &merge{inputs: inputs, pinned: l.version.acquire()}
		}
	}
	return nil
}

// continueMerge runs one step of current, and schedules the next.
func (l *Log) continueMerge(current *merge) {
	startTime := l.runtime.MonotonicTime()
	isComplete, err := l.runMergeStep(current)
	switch {
	case err == nil && isComplete:
		err = l.installMerge(current)
		l.startMerges()
	case err == nil && !l.isClosed.Load():
		l.startPacedTask(startTime, l.getMergeUrgency(current), func() { l.continueMerge(current) })
		return
	case current.writer != nil:
		if current.writer.run.file.Close(); !l.isClosed.Load() {
			_ = l.deleteRuns([]*run{current.writer.run}) // The next Open deletes a partial file too.
		}
	}
	l.releaseVersion(current.pinned)
	if diskio.IsTransient(err) || errors.Is(err, syscall.EIO) {
		// The inputs may be dropped, or merged once the next run is written.
		l.mutex.Lock()
		for _, input := range current.inputs {
			input.isMerging = false
		}
		l.mutex.Unlock()
	}
	// After an error the inputs stay in use.
	if errors.Is(err, platform.ErrCorrupt) || diskio.IsTransient(err) {
		_ = l.reportReadError(err)
	} else {
		_ = l.reportError(err)
	}
}

// getMergeUrgency rises with each four runs that have reached the level of the inputs since current began.
func (l *Log) getMergeUrgency(current *merge) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	runCount := 0
	for _, listed := range l.version.runs {
		if listed.level == current.inputs[0].level {
			runCount++
		}
	}
	return (runCount - mergeWidth) / 4
}

func (l *Log) runMergeStep(current *merge) (isComplete bool, err error) {
	if current.writer == nil {
		newest := current.inputs[len(current.inputs)-1]
		if current.writer, err = l.createRun(newest.level+1, newest.endAddress, newest.maxTimestamp); err != nil {
			return false, err
		}
		current.buffers = make([]byte, len(current.inputs)*ioChunkBytes/4)
	}
	return current.runStep()
}

// runStep writes up to mergeStepPostingCount postings. After a failed read of the archive it can be called again.
func (m *merge) runStep() (isComplete bool, err error) {
	if len(m.iterators) == 0 {
		if err := m.startTree(); err != nil {
			m.iterators = nil
			return false, err
		}
	}
	if err := m.copyPostings(); err != nil || len(m.iterators) > 0 {
		return false, err
	}
	for _, added := range m.catalog[m.writer.index] {
		m.writer.addPosting(added)
	}
	if m.writer.finishTree(); m.writer.index < treeCount {
		return false, nil
	}
	return true, m.writer.finishRun()
}

func (m *merge) startTree() (err error) {
	sourceIndex, hasPostings := m.writer.getSourceIndex()
	if !hasPostings {
		return nil
	}
	bufferBytes := len(m.buffers) / len(m.inputs)
	for index, input := range slices.Backward(m.inputs) {
		source := &input.trees[sourceIndex]
		iterator := &runIterator{run: input, nextNode: source.firstNode, endNode: source.endNode, buffer: m.buffers[index*bufferBytes:][:bufferBytes]}
		if m.writer.index == indexRequestFilter && source.firstNode < source.endNode {
			if iterator.nextNode, err = input.findLeaf(indexRequest, posting{unorderedRequestBit, maxAddress}, readBlocking); err != nil {
				return err
			}
		}
		if iterator.readNext() {
			m.iterators = append(m.iterators, iterator)
		} else if iterator.err != nil {
			return iterator.err
		}
	}
	return nil
}

// copyPostings copies one step's postings. The runs cover disjoint addresses, so among equal keys the
// newest run goes first.
func (m *merge) copyPostings() error {
	if failed := m.failed; failed != nil && !failed.readNext() {
		if failed.err != nil {
			return failed.err
		}
		m.iterators = slices.DeleteFunc(m.iterators, func(iterator *runIterator) bool { return iterator == failed })
	}
	keys := m.keys[:0]
	for _, iterator := range m.iterators {
		keys = append(keys, iterator.current.key)
	}
	m.keys, m.failed = keys, nil
	// The postings of a catalog do not hold addresses.
	isCatalog, addressCount := m.writer.index > indexRequestFilter, m.writer.run.endAddress-m.firstAddress
	for count := 0; count < mergeStepPostingCount && len(m.iterators) > 0; {
		first, maxKey := findMinimum(keys[:len(m.iterators)])
		iterator, hasNext := m.iterators[first], true
		for ; hasNext && iterator.current.key <= maxKey && count < mergeStepPostingCount; count++ {
			if iterator.current.address-m.firstAddress < addressCount || isCatalog {
				m.writer.addPosting(iterator.current)
			}
			hasNext = iterator.readNext()
		}
		if hasNext {
			keys[first] = iterator.current.key
			continue
		}
		if iterator.err != nil {
			m.failed = iterator
			return iterator.err
		}
		m.iterators = slices.Delete(m.iterators, first, first+1)
		copy(keys[first:], keys[first+1:])
	}
	return m.writer.err
}

// findMinimum returns the index of the first lowest key, and the highest key with which it would remain that. It is
// not inlined, because the compiler uses conditional moves only for a result that no load depends on.
//
//go:noinline
func findMinimum(keys []uint64) (first int, maxKey uint64) {
	lowest, second := keys[0], uint64(math.MaxUint64)
	for index, key := range keys[1:] {
		if second = min(second, max(key, lowest)); key < lowest {
			first, lowest = index+1, key
		}
	}
	return first, max(lowest, max(second, 1)-1)
}

// installMerge replaces the inputs with the output, and deletes those that no state lists.
func (l *Log) installMerge(finished *merge) error {
	var unlisted []*run
	l.updateVersion(func(next *version) {
		start := slices.Index(next.runs, finished.inputs[0])
		next.runs = slices.Replace(next.runs, start, start+len(finished.inputs), finished.writer.run)
		unlisted = l.retireRuns(finished.inputs)
	})
	return l.deleteRuns(unlisted)
}

// retireRuns takes runs that have left the version, and returns those that no state lists. The caller holds l.mutex.
func (l *Log) retireRuns(runs []*run) (unlisted []*run) {
	for _, retired := range runs {
		if retired.lastSequence < max(1, l.confirmedSequence) {
			unlisted = append(unlisted, retired)
		} else {
			l.obsoleteRuns = append(l.obsoleteRuns, retired)
		}
	}
	return unlisted
}

// deleteRuns unlinks the files of runs. Views that still use them have them open.
func (l *Log) deleteRuns(runs []*run) (err error) {
	for _, deleted := range runs {
		err = errors.Join(err, l.directory.fs.Remove(l.directory.getPath(makeRunName(deleted.number))))
	}
	return err
}
