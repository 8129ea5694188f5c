// Package archive connects a node's history logs, and continuous backups, to a directory or an S3-compatible store.
package archive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dovetailforge/meridian/internal/base/monotonic"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

const (
	pollInterval = time.Second
	// failureInterval is the pause after a failed upload. The segments stay on the local disk meanwhile.
	failureInterval = 10 * time.Second
	// stallTimeout is how long an attempt may transfer nothing before it counts as failing. A directory's writes have no timeout.
	stallTimeout = 30 * time.Second
	// directoryReadTimeout is above a bucket's, because a disk may have to spin up and a share to be mounted on demand.
	directoryReadTimeout = 15 * time.Second
	// minLocalSegmentCount keeps the records that most queries and repeated requests read on the local disk.
	minLocalSegmentCount = 2
	// maxConcurrentCallCount lets a page of 50 records take one round trip.
	maxConcurrentCallCount = 96
)

// Config says where and how a node archives its history.
type Config struct {
	// Location is a directory, or the URL http(s)://HOST[:PORT]/BUCKET[/PREFIX] of an
	// S3-compatible store. If it is empty, nothing is archived.
	Location string
	// IsRedundant is the operator's declaration that the archive loses no data, so that the replicas may
	// delete their copies, which frees their disks. It is off by default, because the archive then has the only copy.
	// Set it for a replicated store (journal/design/archive-manifest.md).
	IsRedundant bool
	// LocalBytes is about how much of its newest sealed history each replica keeps in that case.
	LocalBytes int64
	// SegmentBytes is history.Options.SegmentBytes.
	SegmentBytes int64
	// DataDirectory and NodeState are those of the node.
	DataDirectory string
	NodeState     NodeState
}

// Store is a history.ObjectStore that also holds a continuous backup. A name may start with one directory and a slash.
type Store interface {
	history.ObjectStore
	// CreateObject is PutObject, but fails with fs.ErrExist if the object exists. VerifyStore checks that.
	CreateObject(name string, content []byte) error
	// ListObjects returns the objects in directory whose names, with the directory, are above startAfter, in order.
	ListObjects(directory, startAfter string) ([]Object, error)
	// ListObjectsWithPrefix returns the objects whose names start with prefix, and have no further slash, in order.
	ListObjectsWithPrefix(prefix string) ([]Object, error)
	// DeleteObject succeeds if the object does not exist.
	DeleteObject(name string) error
	// DeleteAbandonedFiles deletes the temporary files that interrupted writes have left in directory. Only a store
	// in a file system has any. If the writer of one is only paused, its write fails.
	DeleteAbandonedFiles(directory string) error
}

// Object is an element of a Store.
type Object struct {
	Name      string
	SizeBytes int64
	// ModificationTime is in Unix nanoseconds, on the store's clock.
	ModificationTime int64
}

// IsBucketURL reports whether location names an S3-compatible store instead of a directory.
func IsBucketURL(location string) bool { return strings.Contains(location, "://") }

// newTruncationError describes cause, the error of a read that found the object's end before endOffset.
func newTruncationError(endOffset int64, cause error) error {
	return fmt.Errorf("%w, expected at least %d bytes: %w", history.ErrTruncatedObject, endOffset, cause)
}

// OpenStore returns the store at location, whose calls fail once ctx has ended.
func OpenStore(ctx context.Context, location string) (Store, error) {
	if IsBucketURL(location) {
		return openBucket(ctx, location)
	}
	return openDirectory(location)
}

// Archiver advances a node's archive and records its failures. It is safe for concurrent use.
type Archiver struct {
	// Archive is for history.Options. It is nil if nothing is archived.
	Archive *history.Archive
	// FailureCount counts the failed attempts to archive, and the failed reads for which a shard waited.
	FailureCount atomic.Uint64
	lastError    atomic.Value
	growth       growthMeter
	isAdvancing  atomic.Bool
	// directory is nil for a bucket.
	directory *mountedDirectory
}

// GetLastError returns the error of the latest attempt to archive, or "" if that succeeded.
func (a *Archiver) GetLastError() string {
	message, _ := a.lastError.Load().(string)
	return message
}

// Open returns an Archiver whose calls fail once ctx has ended.
func Open(ctx context.Context, config Config, logger *slog.Logger) (*Archiver, error) {
	archiver := &Archiver{}
	if config.Location == "" {
		if config.IsRedundant {
			return nil, errors.New("--archive-redundant needs --archive")
		}
		return archiver, nil
	}
	store, err := archiver.openStore(ctx, config)
	if err != nil {
		return nil, fmt.Errorf("--archive: %w", err)
	}
	archiver.Archive = &history.Archive{
		Store: store, IsRedundant: config.IsRedundant, MaxConcurrentCallCount: maxConcurrentCallCount,
		ListObjectNames: func(prefix string) (names []string, _ error) {
			objects, err := store.ListObjectsWithPrefix(prefix)
			for _, object := range objects {
				names = append(names, object.Name)
			}
			return names, err
		},
		LocalSegmentCount: minLocalSegmentCount, LocalBytes: uint64(config.LocalBytes),
		WaitBeforeRetry: func(err error) bool {
			archiver.FailureCount.Add(1)
			logger.Error("a shard waits for the archive, to open or to check a repeated request ID", "error", err)
			return monotonic.Sleep(ctx, pollInterval) == nil
		},
	}
	if archiver.directory != nil {
		archiver.Archive.VerifyStore = archiver.directory.verifyMount
	}
	go func() {
		if err := store.DeleteAbandonedFiles(""); err != nil {
			logger.Warn("cannot delete the temporary files of interrupted uploads from the archive", "error", err)
		}
	}()
	return archiver, nil
}

func (a *Archiver) openStore(ctx context.Context, config Config) (_ Store, err error) {
	if IsBucketURL(config.Location) {
		return OpenStore(ctx, config.Location)
	}
	a.directory, err = openMountedDirectory(config, func() bool { return a.Archive != nil && a.Archive.HasArchivedSegments() })
	return &interruptibleDirectory{mountedDirectory: a.directory, ctx: ctx, readTimeout: directoryReadTimeout}, err
}

// AdvanceArchive runs until ctx ends. It is called once the cluster has formed, because a new archive has no marker before.
func (a *Archiver) AdvanceArchive(ctx context.Context, logger *slog.Logger) {
	if a.Archive == nil {
		return
	}
	go a.reportStalls(ctx, logger)
	var failureTime time.Time
	for delay := pollInterval; monotonic.Sleep(ctx, delay) == nil; {
		message := ""
		a.isAdvancing.Store(true)
		hasAdvanced, err := a.Archive.Advance()
		a.isAdvancing.Store(false)
		if delay = pollInterval; err != nil && ctx.Err() == nil {
			if time.Since(failureTime) >= failureInterval {
				logger.Warn("archiving the history failed", "error", err, "retry_after", failureInterval)
				a.FailureCount.Add(1)
				failureTime = time.Now()
			}
			// The error has a line for each shard, and they usually share the cause.
			message, _, _ = strings.Cut(strings.ToValidUTF8(err.Error(), "\uFFFD"), "\n")
			delay = failureInterval
		}
		// A lasting error of one log must not slow down the other logs, or its own repair.
		if hasAdvanced {
			delay = 0
		}
		a.lastError.Store(message)
	}
}

// reportStalls records a failure for each stallTimeout in which an attempt has made no progress.
func (a *Archiver) reportStalls(ctx context.Context, logger *slog.Logger) {
	for {
		wasAdvancing, count := a.isAdvancing.Load(), a.Archive.ProgressCount.Load()
		if monotonic.Sleep(ctx, stallTimeout) != nil {
			return
		}
		if wasAdvancing && a.isAdvancing.Load() && a.Archive.ProgressCount.Load() == count {
			message := fmt.Sprintf("the archive has made no progress for %v", stallTimeout)
			logger.Warn(message)
			a.FailureCount.Add(1)
			a.lastError.Store(message)
		}
	}
}
