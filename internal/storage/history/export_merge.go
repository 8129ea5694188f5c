package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// Export is the history of a shard with Slots, as Log.ExportForMerging or another export has put it in Directory for State.
type Export struct {
	Directory string
	State     []byte
	Slots     command.SlotRange
}

// ExportForMerging is ExportForCopying with the copies of filters.
func (l *Log) ExportForMerging(encodedState []byte, outputDirectory string) error {
	defer l.linkFilterCopies(outputDirectory)
	return l.ExportForCopying(encodedState, outputDirectory)
}

// MergeExports creates outputDirectory with the history of the merge of two adjacent shards, and returns the state with
// which Open accepts it. Neither shard may have a record after its State. The files are synced hard links, and no record is
// read. The state needs cluster version 6. It blocks.
func MergeExports(files vfs.FS, outputDirectory string, left, right Export) (encodedState []byte, err error) {
	merger := exportMerger{output: directory{fs: files, path: outputDirectory}}
	if left.Slots.First > right.Slots.First {
		left, right = right, left
	}
	if left.Slots.Last+1 != right.Slots.First {
		err = fmt.Errorf("the slots %v and %v are not adjacent", left.Slots, right.Slots)
	} else if err = merger.output.create(); err == nil {
		err = errors.Join(merger.addExport(left), merger.addExport(right), merger.output.sync())
	}
	if err != nil {
		return nil, fmt.Errorf("history %s: merge %s and %s: %w", outputDirectory, left.Directory, right.Directory, err)
	}
	merged := newMergedState(merger.predecessors, merger.maxGeneration+1, cmp.Or(merger.pagesPerSegment, DefaultSegmentBytes/pageBytes))
	return merged.encode(), nil
}

// exportMerger collects the predecessors of a merged log.
type exportMerger struct {
	output                         directory
	predecessors                   []predecessorState
	maxGeneration, pagesPerSegment uint64
}

// addExport takes the exports in the order of their slots.
func (m *exportMerger) addExport(added Export) error {
	if added.State == nil {
		return nil
	}
	exported, err := decodeState(added.State)
	if err != nil {
		return err
	}
	source := directory{fs: m.output.fs, path: added.Directory}
	names, err := source.listNamesIfPresent()
	if err != nil {
		return err
	}
	m.maxGeneration, m.pagesPerSegment = max(m.maxGeneration, exported.generation), cmp.Or(m.pagesPerSegment, exported.pagesPerSegment)
	for _, earlier := range exported.predecessors {
		earlier.slots = command.SlotRange{First: max(earlier.slots.First, added.Slots.First), Last: min(earlier.slots.Last, added.Slots.Last)}
		earlier.laterPageCount += exported.pageCount
		if earlier.slots.First <= earlier.slots.Last {
			err = errors.Join(err, m.addPredecessor(earlier, source.withPrefix(earlier.getID().getFilePrefix()), names))
		}
	}
	if exported.predecessors = nil; err != nil || exported.pageCount == 0 && len(exported.openPage) <= pageHeaderBytes {
		return err
	}
	return m.addPredecessor(predecessorState{state: exported, number: uint64(added.Slots.First) + 1, slots: added.Slots}, source, names)
}

// addPredecessor links the files of added, unless the other shard has inherited the same log at a split.
func (m *exportMerger) addPredecessor(added predecessorState, source directory, names map[string][]string) error {
	if index := slices.IndexFunc(m.predecessors, func(listed predecessorState) bool { return listed.getID() == added.getID() }); index >= 0 {
		m.predecessors[index].slots.Last = added.slots.Last
		return nil
	}
	m.predecessors = append(m.predecessors, added)
	counts, err := added.countArchivedSegments(names[source.prefix])
	if err != nil {
		return err
	}
	output := m.output.withPrefix(added.getID().getFilePrefix())
	for _, file := range added.listFiles(counts) {
		if err := source.linkFile(file.getName(), output); err != nil {
			return err
		}
	}
	for _, listed := range added.archiveManifest.runs {
		source.linkFilterCopy(listed.id[0], output)
	}
	return nil
}
