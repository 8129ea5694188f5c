package history

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ExportedFile describes a file of an export.
type ExportedFile struct {
	// Name is relative to the export's directory.
	Name string
	// IsImmutable is false for the open segment, which may grow.
	IsImmutable bool
	// IsReplicated is true for a file that is equal on the replicas with the same segment size: a sealed segment or a receipt.
	IsReplicated bool
	// IsUnindexed is true for a segment from which Open rebuilds the memtable: no run covers all its records, or getWindowPage precedes its end.
	IsUnindexed bool
	// ArchiveObject, if it is not empty, names an equal object of a redundant archive, which this process has stored or found.
	// Digest is the SHA-256 digest of both.
	ArchiveObject string
	Digest        []byte
}

// DescribeExport returns the files that an export of this log has put in outputDirectory for encodedState. It reads only the
// receipts and the last runs' summaries. It runs on any goroutine and blocks.
func (l *Log) DescribeExport(encodedState []byte, outputDirectory string) (files []ExportedFile, _ error) {
	err := visitExportedLogs(l.directory.fs, encodedState, outputDirectory, func(exported exportedLog) error {
		var presentCount uint64
		if source := l.findLog(exported.id); source != nil && l.isArchiveRedundant() {
			presentCount = min(exported.counts.archivedCount, source.archiveProgress.presentCount.Load())
		}
		indexedAddress, err := exported.readIndexedAddress(l.cache)
		if err != nil {
			return err
		}
		for _, file := range exported.listFiles(exported.counts) {
			isOpenSegment := file.suffix == segmentSuffix && file.pageCount < exported.pagesPerSegment
			described := ExportedFile{Name: exported.directory.prefix + file.getName(), IsImmutable: !isOpenSegment, IsReplicated: !isOpenSegment && file.suffix != runSuffix}
			described.IsUnindexed = file.suffix == segmentSuffix && file.number >= getWindowPage(indexedAddress)/exported.pagesPerSegment
			if file.suffix == segmentSuffix && file.number < presentCount {
				digest, err := exported.directory.readReceipt(file.number)
				if err != nil {
					return fmt.Errorf("%s: %w", makeReceiptName(file.number), err)
				}
				described.ArchiveObject, described.Digest = makeObjectName(file.number, digest), digest
			}
			files = append(files, described)
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("history %s: describe export: %w", l.directory.path, err)
	}
	return files, nil
}

// exportedLog is a log, or one of its predecessors, in an export.
type exportedLog struct {
	state
	id        logID
	directory directory
	counts    archiveCounts
}

// readIndexedAddress returns the end of the records that the runs cover.
func (e *exportedLog) readIndexedAddress(cache *Cache) (recordAddress, error) {
	if len(e.runNumbers) == 0 {
		return 0, nil
	}
	number := e.runNumbers[len(e.runNumbers)-1]
	file, err := e.directory.openFile(makeRunName(number))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	last := newRun(number, file, cache)
	if err := last.readSummary(); err != nil {
		return 0, fmt.Errorf("%s: %w", makeRunName(number), err)
	}
	return last.endAddress, nil
}

// visitExportedLogs calls visit for each log of encodedState, which may be nil, once it has checked that no segment is missing.
func visitExportedLogs(files vfs.FS, encodedState []byte, outputDirectory string, visit func(exportedLog) error) error {
	if encodedState == nil {
		return nil
	}
	exported, err := decodeState(encodedState)
	if err != nil {
		return err
	}
	output := directory{fs: files, path: outputDirectory}
	names, err := output.listNamesIfPresent()
	if err != nil {
		return err
	}
	for _, listed := range slices.Concat(exported.predecessors, []predecessorState{{state: exported}}) {
		current := exportedLog{state: listed.state, id: listed.getID(), directory: output.withPrefix(listed.getID().getFilePrefix())}
		if current.counts, err = listed.countArchivedSegments(names[current.directory.prefix]); err == nil {
			err = visit(current)
		}
		if err != nil && listed.number != 0 {
			return fmt.Errorf("the files %s*: %w", current.directory.prefix, err)
		} else if err != nil {
			return err
		}
	}
	return nil
}
