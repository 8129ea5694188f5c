package deferred

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dovetailforge/meridian/internal/base/monotonic"
	"github.com/dovetailforge/meridian/internal/storage/diskio"
	"github.com/dovetailforge/meridian/internal/storage/diskio/directories"
)

const (
	// concurrentFetchCount files are fetched at a time, each in synced steps of fetchStepBytes and at fetchBytesPerSecond. That
	// bounds the delay of the write-ahead log, which shares the disk.
	concurrentFetchCount = 8
	fetchStepBytes       = 1 << 20
	fetchBytesPerSecond  = 16 << 20
	// passInterval is the pause after a pass over the directory, and failureInterval that after one with an error.
	passInterval    = 5 * retryInterval
	failureInterval = 5 * passInterval
	// minFreeBytes is twice the reserve below which a node accepts no entries. The fetch pauses below it.
	minFreeBytes = 256 << 20
)

// GetRemainingBytes returns the size of the known placeholders. Once it has been above 0, it is 0 only when none is left.
func (f *FS) GetRemainingBytes() int64 {
	if f.tracker.needsBackup() {
		return max(1, f.remainingBytes.Load())
	}
	return 0
}

// FindPlaceholders makes GetRemainingBytes valid before FetchFiles has run.
func (f *FS) FindPlaceholders(directory string) {
	// FetchFiles reports the error.
	placeholders, err := listPlaceholders(directory)
	if f.remainingBytes.Store(sumBytes(placeholders)); len(placeholders) > 0 || err != nil {
		f.tracker.notePlaceholder()
	}
}

// FetchFiles fills the placeholders below directory until the context of f ends. It looks for them at its start, and
// whenever one has been added or opened.
func (f *FS) FetchFiles(directory string, logger *slog.Logger) {
	for {
		version := f.tracker.getVersion()
		placeholders, err := listPlaceholders(directory)
		isComplete, wasFetching := false, false
		if len(placeholders) > 0 {
			f.remainingBytes.Store(sumBytes(placeholders))
			f.tracker.notePlaceholder()
			logger.Info("fetching the old history of the restored backup", "bytes", f.GetRemainingBytes(), "location", placeholders[0].Location)
			err = errors.Join(err, f.fetchPlaceholders(placeholders))
		} else if err == nil {
			isComplete, wasFetching = f.tracker.confirmEmpty(version)
		}
		delay := passInterval
		if err != nil {
			if delay = failureInterval; f.ctx.Err() == nil && f.tracker.needsBackup() {
				logger.Error("cannot fetch the old history of the restored backup", "error", err, "retry_after", delay)
			}
		}
		if isComplete {
			if wasFetching {
				logger.Info("this node has all history of the restored backup")
			}
			select {
			case <-f.tracker.wakeups:
			case <-f.ctx.Done():
				return
			}
		} else if monotonic.Sleep(f.ctx, delay) != nil {
			return
		}
	}
}

type placeholder struct {
	path string
	info fs.FileInfo
	*Source
}

func sumBytes(placeholders []placeholder) (sizeBytes int64) {
	for _, listed := range placeholders {
		sizeBytes += listed.SizeBytes
	}
	return sizeBytes
}

// listPlaceholders returns one of the links of each, so that no two fetches write to one file. The indexes come first, since
// every query of old history needs them, and then the newest segments.
func listPlaceholders(directory string) ([]placeholder, error) {
	placeholdersByDigest := map[string][]placeholder{}
	err := visitFiles(directory, nil, func(path string, info fs.FileInfo) (err error) {
		found := placeholder{path: path, info: info}
		if info.Size()%2 != 0 {
			found.Source, _, err = ReadPlaceholder(path)
		}
		if found.Source != nil && !slices.ContainsFunc(placeholdersByDigest[found.SHA256], func(other placeholder) bool { return os.SameFile(other.info, info) }) {
			placeholdersByDigest[found.SHA256] = append(placeholdersByDigest[found.SHA256], found)
		}
		return err
	})
	placeholders := slices.Concat(slices.Collect(maps.Values(placeholdersByDigest))...)
	return slices.SortedFunc(slices.Values(placeholders), func(left, right placeholder) int {
		return cmp.Or(cmp.Compare(filepath.Ext(left.path), filepath.Ext(right.path)), cmp.Compare(filepath.Base(right.path), filepath.Base(left.path)))
	}), err
}

// visitFiles passes each file at or below path to visit, and follows symbolic links, unless they lead to one of ancestors. It goes on after
// an error, and returns the first. A file that was deleted is no error, but a link without a target is: its disk may be unmounted.
func visitFiles(path string, ancestors []fs.FileInfo, visit func(path string, info fs.FileInfo) error) error {
	info, err := os.Stat(path)
	var entries []fs.DirEntry
	switch {
	case err != nil:
	case !info.IsDir():
		err = visit(path, info)
	case !slices.ContainsFunc(ancestors, func(ancestor fs.FileInfo) bool { return os.SameFile(ancestor, info) }):
		entries, err = os.ReadDir(path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		if _, linkError := os.Readlink(path); linkError != nil {
			return nil
		}
	}
	for _, entry := range entries {
		// The node's user may not be able to read lost+found.
		if name := entry.Name(); name != directories.LostAndFoundName && (MayDefer(name) || !entry.Type().IsRegular()) {
			err = cmp.Or(err, visitFiles(filepath.Join(path, name), append(ancestors, info), visit))
		}
	}
	return err
}

// fetchPlaceholders goes on after an error, and returns the first.
func (f *FS) fetchPlaceholders(placeholders []placeholder) error {
	var group errgroup.Group
	group.SetLimit(concurrentFetchCount)
	for _, listed := range placeholders {
		group.Go(func() error {
			if err := f.fetchFile(listed.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("%s: %w", listed.path, err)
			}
			f.remainingBytes.Add(-listed.SizeBytes)
			return nil
		})
	}
	return group.Wait()
}

func (f *FS) fetchFile(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	// A snapshot may have replaced the file since it was listed.
	source, err := readSource(file, func() (os.FileInfo, error) { return file.Stat() })
	if source == nil {
		return err
	}
	hash, buffer := sha256.New(), make([]byte, min(fetchStepBytes, source.SizeBytes))
	for offset := int64(0); offset < source.SizeBytes; offset += fetchStepBytes {
		startTime, content := time.Now(), buffer[:min(fetchStepBytes, source.SizeBytes-offset)]
		holeBytes := max(0, min(int64(len(content)), source.TailOffset-offset))
		if usage, err := f.GetDiskUsage(filepath.Dir(path)); err == nil && holeBytes > 0 && usage.AvailBytes < minFreeBytes {
			return fmt.Errorf("the disk has %d bytes free, and the fetch waits until it has %d", usage.AvailBytes, minFreeBytes)
		}
		if err := f.readSource(source, content[:holeBytes], offset, nil); err != nil {
			return err
		}
		if _, err := file.ReadAt(content[holeBytes:], offset+holeBytes); err != nil {
			return err
		}
		hash.Write(content)
		_, err := file.WriteAt(content[:holeBytes], offset)
		if err = errors.Join(err, f.syncFile(file)); err != nil {
			return err
		}
		_ = monotonic.Sleep(f.ctx, time.Duration(len(content))*time.Second/fetchBytesPerSecond-time.Since(startTime))
	}
	if actual := fmt.Sprintf("%x", hash.Sum(nil)); actual != source.SHA256 {
		return fmt.Errorf("one of the objects %v of %s is damaged: they have SHA-256 %s, expected %s", source.Parts, source.Location, actual, source.SHA256)
	}
	if err := file.Truncate(source.SizeBytes); err != nil {
		return err
	}
	return f.syncFile(file)
}

func (f *FS) syncFile(file *os.File) error {
	err := file.Sync()
	if diskio.IsSyncFailure(err) && f.OnSyncFailure != nil {
		f.OnSyncFailure(err)
	}
	return err
}
