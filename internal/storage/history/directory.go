package history

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/storage/diskio"
)

const (
	segmentSuffix = ".segment"
	runSuffix     = ".run"
	receiptSuffix = ".receipt"
	filterSuffix  = ".filter"
	// partialSuffix marks a receipt that is being written.
	partialSuffix = ".partial"
	// dropMarkerSuffix marks an empty file of the third release, whose number is how many segments the log took for deleted.
	dropMarkerSuffix = ".dropped"
	// prefixSeparator ends the prefix of a predecessor's files, and is in no other name.
	prefixSeparator = "-"
)

func makeFileName(number uint64, suffix string) string { return fmt.Sprintf("%010d%s", number, suffix) }

func makeSegmentName(number uint64) string { return makeFileName(number, segmentSuffix) }

func makeRunName(number uint64) string { return makeFileName(number, runSuffix) }

func makeReceiptName(number uint64) string { return makeFileName(number, receiptSuffix) }

// parseFileName returns the arguments of makeFileName, or an empty suffix for any other name.
func parseFileName(name string) (number uint64, suffix string) {
	digits, _, _ := strings.Cut(name, ".")
	number, err := strconv.ParseUint(digits, 10, 64)
	if err != nil {
		return 0, ""
	}
	return number, name[len(digits):]
}

// directory is the files of one log: those in path whose names have prefix. Its methods take and return names without that.
type directory struct {
	fs           vfs.FS
	path, prefix string
}

func (d directory) withPrefix(prefix string) directory { return directory{d.fs, d.path, prefix} }

func (d directory) getPath(name string) string { return d.fs.PathJoin(d.path, d.prefix+name) }

// create makes the directory, if it does not exist, and syncs its parent.
func (d directory) create() error {
	if err := d.fs.MkdirAll(d.path, 0o755); err != nil {
		return err
	}
	return directory{fs: d.fs, path: d.fs.PathDir(d.path)}.sync()
}

func (d directory) sync() error {
	file, err := d.fs.OpenDir(d.path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// listNamesByPrefix returns the result of groupNames for the files of all logs in d.path.
func (d directory) listNamesByPrefix() (map[string][]string, error) {
	names, err := d.fs.List(d.path)
	return groupNames(names), err
}

// listNamesIfPresent is listNamesByPrefix for a copy of an export, which has no directory if it has no files.
func (d directory) listNamesIfPresent() (map[string][]string, error) {
	names, err := d.listNamesByPrefix()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

// groupNames returns, for each prefix, the rest of its names in ascending order.
func groupNames(names []string) map[string][]string {
	groups := map[string][]string{}
	for _, name := range slices.Sorted(slices.Values(names)) {
		prefixBytes := strings.LastIndex(name, prefixSeparator) + 1
		groups[name[:prefixBytes]] = append(groups[name[:prefixBytes]], name[prefixBytes:])
	}
	return groups
}

// linkFile gives the file with name the same name in output.
func (d directory) linkFile(name string, output directory) error {
	err := vfs.LinkOrCopy(d.fs, d.getPath(name), output.getPath(name))
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// A link also fails if the directory of its target is missing.
	if _, statError := d.fs.Stat(d.getPath(name)); errors.Is(statError, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", err, platform.ErrCorrupt)
	}
	return err
}

// openFile opens a file that must exist.
func (d directory) openFile(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.fs.Open(d.getPath(name), options...)
	if err != nil {
		return nil, classifyFileError(err)
	}
	return file, nil
}

// openSegment opens a segment for reads of whole pages.
func (d directory) openSegment(number, pagesPerSegment uint64, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.openFile(makeSegmentName(number), options...)
	if deferredFile, isDeferred := file.(diskio.DeferredFile); isDeferred {
		deferredFile.SetSourceVerifier(func(pages []byte, offset int64) error {
			return verifyPages(pages, number*pagesPerSegment+uint64(offset/pageBytes))
		})
	}
	return file, err
}

// classifyFileError marks err as corruption if a path that must exist is missing.
func classifyFileError(err error) error {
	if errors.Is(err, fs.ErrNotExist) && !errors.Is(err, platform.ErrCorrupt) {
		return fmt.Errorf("%w: %w", err, platform.ErrCorrupt)
	}
	return err
}

// writeFile creates a synced file with the content of source.
func (d directory) writeFile(name string, source io.Reader) error {
	file, err := d.fs.Create(d.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: writebackBytes})
	_, err = io.Copy(file, source)
	return errors.Join(err, file.Sync(), file.Close())
}
