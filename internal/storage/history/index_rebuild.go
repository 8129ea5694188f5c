package history

import (
	"errors"
	"fmt"
	"slices"
)

// rebuildStepPageCount bounds one step of an indexRebuild to 8 MiB of segments.
const rebuildStepPageCount = defaultRunPartBytes / pageBytes

// indexRebuild indexes a range of addresses again from its pages, in steps and in bounded memory. Its output is local runs that no
// version lists, so the next Open deletes them.
type indexRebuild struct {
	firstAddress, endAddress recordAddress
	// The records before nextAddress are in runs or in table. window has the pages before nextPage, to tell which records are late.
	nextAddress recordAddress
	nextPage    uint64
	window      tail
	table       *memtable
	runs        []*run
	// timePostings has those of indexTime for the pages before nextPage.
	timePostings []posting
	sampler      timeSampler
	// merge, if it is not nil, combines the last mergeWidth of runs.
	merge *merge
}

func newIndexRebuild(firstAddress, endAddress recordAddress) *indexRebuild {
	return &indexRebuild{firstAddress: firstAddress, endAddress: endAddress, nextAddress: firstAddress, nextPage: getWindowPage(firstAddress), table: new(memtable)}
}

// isFinished reports whether the runs cover the whole range.
func (r *indexRebuild) isFinished() bool {
	return r.merge == nil && len(r.runs) > 0 && r.runs[len(r.runs)-1].endAddress == r.endAddress
}

// runStep can be called again after an error that wraps ErrArchiveUnavailable. After any other, the caller calls deleteFiles.
func (r *indexRebuild) runStep(l *Log) error {
	if r.merge != nil {
		return r.continueMerge(l)
	}
	reader := l.newConfirmedView().newPageReader(archiveScanBytes)
	defer reader.release()
	isAtEnd := func() bool { return makeAddress(r.nextPage, 0) >= r.endAddress }
	for count := 0; !isAtEnd() && r.table.postingCount < l.memtableCapacity; count++ {
		if count == rebuildStepPageCount {
			return nil
		}
		if err := r.indexPage(reader); err != nil {
			return err
		}
	}
	return r.writeTable(l)
}

func (r *indexRebuild) indexPage(reader *pageReader) error {
	current, err := reader.readPage(r.nextPage)
	if err != nil {
		return err
	}
	isUnindexed := func(address recordAddress, _ *frame) bool { return r.nextAddress <= address && address < r.endAddress }
	err = reader.visitEntries(r.nextPage, current, isUnindexed, func(address recordAddress, entry Entry) error {
		record, err := reader.decodeEntry(entry)
		if err == nil {
			r.table.addAllPostings(record, address, r.window.isLate(entry.Timestamp, r.nextPage))
			r.nextAddress = address + 1
		}
		return err
	})
	if err != nil {
		return err
	}
	sample := pageTimestamp{r.nextPage, current.maxTimestamp}
	r.window.recentMaxTimestamps[r.nextPage%lateWindowPages], r.table.maxTimestamp = current.maxTimestamp, current.maxTimestamp
	switch r.nextPage++; {
	case makeAddress(r.nextPage, 0) <= r.firstAddress:
		r.sampler = timeSampler{current.maxTimestamp, r.nextPage}
	case r.nextPage%samplePageCount == 0 || makeAddress(r.nextPage, 0) >= r.endAddress:
		r.timePostings = r.sampler.appendSample(r.timePostings, sample)
	}
	return nil
}

// createWriter starts a run, unless that could fill the disk of the log.
func (r *indexRebuild) createWriter(l *Log, level uint64, endAddress recordAddress, maxTimestamp int64, sizeBytes uint64) (writer *runWriter, _ error) {
	if usage, err := l.directory.fs.GetDiskUsage(l.directory.path); err == nil && usage.AvailBytes < sizeBytes+minFreeBytesAfterFetch {
		return nil, fmt.Errorf("%w: the rebuild of an index needs %d free bytes, and the disk has %d", ErrArchiveUnavailable, sizeBytes+minFreeBytesAfterFetch, usage.AvailBytes)
	}
	err := l.changeArchiveFiles(func() (err error) {
		writer, err = l.createRun(level, endAddress, maxTimestamp)
		return err
	})
	return writer, err
}

func (r *indexRebuild) writeTable(l *Log) error {
	writer, err := r.createWriter(l, 0, min(makeAddress(r.nextPage, 0), r.endAddress), r.table.maxTimestamp, uint64(r.table.postingCount)*maxPostingBytes)
	if err != nil {
		return err
	}
	r.runs = append(r.runs, writer.run)
	err = writer.writeMemtable(r.table)
	r.table.reset()
	r.selectMerge()
	return err
}

// selectMerge starts a merge if the last mergeWidth runs have one level.
func (r *indexRebuild) selectMerge() {
	if r.merge = nil; len(r.runs) >= mergeWidth && r.runs[len(r.runs)-mergeWidth].level == r.runs[len(r.runs)-1].level {
		r.merge = &merge{inputs: slices.Clone(r.runs[len(r.runs)-mergeWidth:]), buffers: make([]byte, mergeWidth*ioChunkBytes)}
	}
}

func (r *indexRebuild) continueMerge(l *Log) (err error) {
	current, newest := r.merge, r.runs[len(r.runs)-1]
	if current.writer == nil {
		var sizeBytes uint64
		for _, input := range current.inputs {
			sizeBytes += uint64(input.getNodeCount()) * nodeBytes
		}
		if current.writer, err = r.createWriter(l, newest.level+1, newest.endAddress, newest.maxTimestamp, sizeBytes); err != nil {
			return err
		}
	}
	for startNodeCount := current.writer.nodeCount; (current.writer.nodeCount-startNodeCount)*nodeBytes < defaultRunPartBytes; {
		if isComplete, err := current.runStep(); err != nil {
			return err
		} else if isComplete {
			r.runs = append(r.runs[:len(r.runs)-mergeWidth], current.writer.run)
			r.selectMerge()
			return l.deleteUnlistedRuns(current.inputs)
		}
	}
	return nil
}

// deleteFiles ends the rebuild.
func (r *indexRebuild) deleteFiles(l *Log) error {
	if r.merge != nil && r.merge.writer != nil {
		r.runs = append(r.runs, r.merge.writer.run)
	}
	return l.deleteUnlistedRuns(r.runs)
}

// deleteUnlistedRuns closes and deletes runs that no version has listed.
func (l *Log) deleteUnlistedRuns(runs []*run) (err error) {
	for _, deleted := range runs {
		err = errors.Join(err, deleted.file.Close())
	}
	return errors.Join(err, l.changeArchiveFiles(func() error { return l.deleteRuns(runs) }))
}
