package history

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SegmentCopy is a synced copy of the start of a log's open segment. Those pages never change, so a later export needs to
// copy only the rest.
type SegmentCopy struct {
	path    string
	segment storedFile
}

// IndexAtNextSync makes the next Sync write the index of all records. An Open of a state soon after it has few to index again.
func (l *Log) IndexAtNextSync() { l.freezesAtSync = true }

// CopyOpenSegment copies the open segment, as of the confirmed encodedState, to the file path. It returns nil if there is none.
// It runs on any goroutine and blocks.
func (l *Log) CopyOpenSegment(encodedState []byte, path string) (*SegmentCopy, error) {
	copied, err := decodeState(encodedState)
	if err != nil {
		return nil, err
	}
	pageCount, fs := copied.getFilePageCount(), l.directory.fs
	segment := storedFile{pageCount / copied.pagesPerSegment, segmentSuffix, pageCount % copied.pagesPerSegment}
	if segment.pageCount == 0 {
		return nil, nil
	}
	err = l.readSegment(segment, 0, func(source io.Reader) error {
		return directory{fs: fs, path: fs.PathDir(path)}.writeFile(fs.PathBase(path), source)
	})
	if err != nil {
		return nil, err
	}
	return &SegmentCopy{path, segment}, nil
}

// ExportForSnapshot is Export with the copies of filters, without which the receiver would need the archive for each random request ID.
func (l *Log) ExportForSnapshot(encodedState []byte, outputDirectory string) error {
	return l.ExportWithCopy(encodedState, outputDirectory, nil)
}

// ExportWithCopy is Export, but completes and moves prepared if that is not nil and still belongs to the open segment.
// prepared must be from this Log, and cannot be used again. The export also has the copies of filters.
func (l *Log) ExportWithCopy(encodedState []byte, outputDirectory string, prepared *SegmentCopy) error {
	defer l.linkFilterCopies(outputDirectory)
	return l.exportState(encodedState, outputDirectory, func(segment storedFile, output directory) error {
		if prepared == nil || prepared.segment.number != segment.number || prepared.segment.pageCount > segment.pageCount {
			return l.copySegment(segment, output)
		}
		offset := int64(prepared.segment.pageCount) * pageBytes
		return l.readSegment(segment, offset, func(source io.Reader) error {
			file, err := output.fs.OpenReadWrite(prepared.path, vfs.WriteCategoryUnspecified)
			if err != nil {
				return err
			}
			_, err = io.Copy(io.NewOffsetWriter(file, offset), source)
			if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
				return err
			}
			return output.fs.Rename(prepared.path, output.getPath(segment.getName()))
		})
	})
}
