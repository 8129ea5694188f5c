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
)

// GetRemainingBytes returns the size of the known placeholders. Once it has been above 0, it is 0 only when none is left.
func (f *FS) GetRemainingBytes() int64 {
	if f.isFetching.Load() {
		return max(1, f.remainingBytes.Load())
	}
	return 0
}

// FindPlaceholders makes GetRemainingBytes valid before FetchFiles has run.
func (f *FS) FindPlaceholders(directory string) {
	// FetchFiles reports the error.
	placeholders, _ := listPlaceholders(directory)
	f.remainingBytes.Store(sumBytes(placeholders))
	f.isFetching.Store(len(placeholders) > 0)
}

// FetchFiles fills the placeholders below directory until the context of f ends. It looks for them at its start, and
// whenever one has been opened.
func (f *FS) FetchFiles(directory string, logger *slog.Logger) {
	// A pass can miss the files of a directory that is being renamed, so it takes two in a row to show that there are none.
	const requiredEmptyPassCount = 2
	for emptyPassCount := 0; ; {
		placeholders, err := listPlaceholders(directory)
		if emptyPassCount++; len(placeholders) > 0 || err != nil {
			emptyPassCount = 0
		}
		if len(placeholders) > 0 {
			f.remainingBytes.Store(sumBytes(placeholders))
			f.isFetching.Store(true)
			logger.Info("fetching the old history of the restored backup", "bytes", f.GetRemainingBytes(), "location", placeholders[0].Location)
			err = errors.Join(err, f.fetchPlaceholders(placeholders))
		}
		delay := passInterval
		if err != nil && f.ctx.Err() == nil {
			logger.Error("cannot fetch the old history of the restored backup", "error", err, "retry_after", failureInterval)
			delay = failureInterval
		}
		if emptyPassCount >= requiredEmptyPassCount {
			if f.isFetching.Swap(false) {
				logger.Info("this node has all history of the restored backup")
			}
			select {
			case <-f.placeholderSeen:
				emptyPassCount = 0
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
	var firstError error
	_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		found := placeholder{path: path}
		if err == nil && MayDefer(path) {
			if found.info, err = entry.Info(); err == nil && found.info.Size()%2 != 0 {
				found.Source, _, err = ReadPlaceholder(path)
			}
		}
		if found.Source != nil && !slices.ContainsFunc(placeholdersByDigest[found.SHA256], func(other placeholder) bool { return os.SameFile(other.info, found.info) }) {
			placeholdersByDigest[found.SHA256] = append(placeholdersByDigest[found.SHA256], found)
		}
		// The node's user may not be able to read lost+found.
		if !errors.Is(err, fs.ErrNotExist) && (MayDefer(path) || !errors.Is(err, fs.ErrPermission)) {
			firstError = cmp.Or(firstError, err)
		}
		return nil
	})
	placeholders := slices.Concat(slices.Collect(maps.Values(placeholdersByDigest))...)
	return slices.SortedFunc(slices.Values(placeholders), func(left, right placeholder) int {
		return cmp.Or(cmp.Compare(filepath.Ext(left.path), filepath.Ext(right.path)), cmp.Compare(filepath.Base(right.path), filepath.Base(left.path)))
	}), firstError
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
		if err := f.readSource(source, content[:holeBytes], offset, nil); err != nil {
			return err
		}
		if _, err := file.ReadAt(content[holeBytes:], offset+holeBytes); err != nil {
			return err
		}
		hash.Write(content)
		_, err := file.WriteAt(content[:holeBytes], offset)
		if err = errors.Join(err, file.Sync()); err != nil {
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
	return file.Sync()
}
