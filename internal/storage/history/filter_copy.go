package history

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Each new random request ID is checked against the filter of every archived run. Those outgrow the memory within days, and the
// archive could not serve their reads. So a replica keeps a copy of each on its disk, as far as they fit. The copy is a local
// run that has only indexRequestFilter, with the same lines in smaller nodes, and whose number is the first word of the archived
// run's id. It is a cache: no state or backup has it, and a damaged one is fetched again. A snapshot has it, and the shard that a
// split or a merge creates gets hard links, since its fetch would take longer with each year, and fails in an outage.

// filterDiskDivisor bounds the copies of a node to a part of its disk. One copy takes at most half of what is left of that, so
// the many small runs always fit.
const filterDiskDivisor = 4

func makeFilterName(number uint64) string { return makeFileName(number, filterSuffix) }

// findFilterCopy returns the usable copy of the filter of archived, or nil.
func (v *version) findFilterCopy(archived *run) *run {
	for _, copied := range v.filterCopies {
		if archived.objects != nil && copied.number == archived.number && !copied.isDamaged.Load() {
			return copied
		}
	}
	return nil
}

// checkFilterCopy is run.mayContainUnordered for archived. isChecked is false if the version has no usable copy.
func (v *version) checkFilterCopy(archived *run, key uint64, mode readMode) (isPossible, isChecked bool) {
	copied := v.findFilterCopy(archived)
	if copied == nil {
		return true, false
	}
	isPossible, err := copied.mayContainUnordered(key, mode)
	if err != nil && !errors.Is(err, errNotCached) {
		copied.isDamaged.Store(true)
	}
	return isPossible, err == nil
}

func (s *runSummary) getFilterNodeCount() uint32 {
	return s.trees[indexRequestFilter].endNode - s.trees[indexRequestFilter].firstNode
}

// openFilterCopy adds the file with number to the version, and reports whether it is a complete copy for the manifest.
func (l *Log) openFilterCopy(number uint64) bool {
	if !slices.ContainsFunc(l.getArchiveManifest().runs, func(listed *archivedRun) bool { return listed.id[0] == number }) {
		return false
	}
	copied, err := l.openRunFile(makeFilterName(number), number)
	if err == nil {
		l.updateVersion(func(next *version) { next.filterCopies = append(next.filterCopies, copied) })
	}
	return err == nil
}

// linkFilterCopies adds the copies of l and its predecessors to an export. Open deletes one that its state does not need, and
// fetches one whose link has failed.
func (l *Log) linkFilterCopies(outputDirectory string) {
	for _, source := range l.listLogs() {
		output := directory{source.directory.fs, outputDirectory, source.directory.prefix}
		for _, copied := range source.publishedVersion.Load().filterCopies {
			source.directory.linkFilterCopy(copied.number, output)
		}
	}
}

func (d directory) linkFilterCopy(number uint64, output directory) {
	_ = d.fs.Link(d.getPath(makeFilterName(number)), output.getPath(makeFilterName(number))) // It is a cache.
}

// filterFetch is a copy in progress, which has the first nodeCount nodes of the filter of source.
type filterFetch struct {
	source    *run
	nodeCount uint32
	writer    *runWriter
}

// copyFilters deletes the copies that are obsolete or damaged, and fetches one part of a missing one, the newest first.
func (l *Log) copyFilters(current *version) (hasAdvanced bool, err error) {
	archiver := &l.archiveProgress.index
	isListed := func(number uint64) bool {
		return l.isArchiveRedundant() && slices.ContainsFunc(current.archived, func(listed *run) bool { return listed.number == number })
	}
	if index := slices.IndexFunc(current.filterCopies, func(copied *run) bool { return copied.isDamaged.Load() || !isListed(copied.number) }); index >= 0 {
		return true, l.changeArchiveFiles(func() error {
			l.updateVersion(func(next *version) { next.filterCopies = slices.Delete(next.filterCopies, index, index+1) })
			return l.deleteFilterFile(current.filterCopies[index].number)
		})
	}
	if fetch := archiver.filterFetch; fetch != nil && !isListed(fetch.source.number) {
		return true, l.abandonFilterFetch()
	}
	for _, source := range slices.Backward(current.archived) {
		if archiver.filterFetch == nil && isListed(source.number) && current.findFilterCopy(source) == nil && l.isFilterWorthACopy(source) {
			err = errors.Join(err, l.startFilterFetch(source))
		}
	}
	if archiver.filterFetch == nil {
		return false, err
	}
	err = l.continueFilterFetch(archiver.filterFetch)
	return err == nil, err
}

func (l *Log) isFilterWorthACopy(source *run) bool {
	sizeBytes := uint64(source.getFilterNodeCount()) * uint64(source.nodeBytes)
	if sizeBytes == 0 {
		return false
	}
	var usedBytes uint64
	for _, log := range l.archive.listLogs() {
		for _, copied := range log.publishedVersion.Load().filterCopies {
			usedBytes += uint64(copied.getFilterNodeCount()) * nodeBytes
		}
	}
	usage, err := l.directory.fs.GetDiskUsage(l.directory.path)
	return err == nil && usedBytes+2*sizeBytes <= usage.TotalBytes/filterDiskDivisor && 2*sizeBytes+minFreeBytesAfterFetch <= usage.AvailBytes
}

func (l *Log) startFilterFetch(source *run) error {
	return l.changeArchiveFiles(func() error {
		file, err := l.directory.fs.Create(l.directory.getPath(makeFilterName(source.number)), vfs.WriteCategoryUnspecified)
		if err == nil {
			l.archiveProgress.index.filterFetch = &filterFetch{source: source, writer: newRunWriter(newRun(source.number, file, l.cache))}
		}
		return err
	})
}

func (l *Log) continueFilterFetch(fetch *filterFetch) error {
	source, writer := fetch.source, fetch.writer
	nodeCount := min(source.getFilterNodeCount()-fetch.nodeCount, source.getPartNodeCount())
	nodes := make([]byte, int(nodeCount)*source.nodeBytes)
	if err := source.readNodes(nodes, source.trees[indexRequestFilter].firstNode+fetch.nodeCount); err != nil {
		return fmt.Errorf("copy a filter of request IDs: %w", err)
	}
	var copied [nodeBytes]byte
	for node := range slices.Chunk(nodes, source.nodeBytes) {
		for lines := range slices.Chunk(node[filterLineBytes:], nodeBytes-filterLineBytes) {
			copy(copied[filterLineBytes:], lines)
			writer.writeNode(0, 0, copied[nodeHeaderBytes:])
		}
	}
	if fetch.nodeCount += nodeCount; fetch.nodeCount == source.getFilterNodeCount() {
		writer.run.trees[indexRequestFilter].endNode = writer.nodeCount
		if writer.err = errors.Join(writer.finishRun(), writer.run.file.Sync()); writer.err == nil {
			return l.changeArchiveFiles(func() error {
				l.updateVersion(func(next *version) { next.filterCopies = append(next.filterCopies, writer.run) })
				l.archiveProgress.index.filterFetch = nil
				return nil
			})
		}
	}
	if writer.err != nil {
		return errors.Join(writer.err, l.abandonFilterFetch())
	}
	return nil
}

func (l *Log) abandonFilterFetch() error {
	fetch := l.archiveProgress.index.filterFetch
	if fetch == nil {
		return nil
	}
	l.archiveProgress.index.filterFetch = nil
	fetch.writer.run.file.Close()
	return l.changeArchiveFiles(func() error { return l.deleteFilterFile(fetch.source.number) })
}

func (l *Log) deleteFilterFile(number uint64) error {
	if err := l.directory.fs.Remove(l.directory.getPath(makeFilterName(number))); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
