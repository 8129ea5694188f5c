package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/storage/archive"
	"github.com/dovetailforge/meridian/internal/storage/diskio/directories"
)

const (
	// DefaultBaseInterval is the default of FollowOptions.BaseInterval, and fullBaseInterval that for bases that are not incremental.
	DefaultBaseInterval = 10 * time.Minute
	fullBaseInterval    = 6 * time.Hour
	// DefaultScrubBytesPerSecond is the usual FollowOptions.ScrubBytesPerSecond.
	DefaultScrubBytesPerSecond = 32 << 20
	incrementInterval          = time.Second
	// checkInterval is the time between two versions of the catalog, and between two reports for the metric of the last backup.
	checkInterval = 30 * incrementInterval
	// stopTimeout bounds the attempts to store and verify the last increment.
	stopTimeout = 10 * incrementInterval
	// warningInterval is the time between two warnings while no increment can be stored.
	warningInterval = 10 * incrementInterval
)

// FollowOptions configures Follow.
type FollowOptions struct {
	// Location is a directory, or a URL as for archive.Config.
	Location string
	// BaseBytesPerSecond limits the transfer of a base. 0 means no limit.
	BaseBytesPerSecond int64
	// ScrubBytesPerSecond limits the repeated reads of the stored objects. 0 means DefaultScrubBytesPerSecond.
	ScrubBytesPerSecond int64
	// BaseInterval is the time between the starts of two bases. It bounds the entries that a restore replays. 0 means the default.
	BaseInterval time.Duration
	// Retention is how far back a restore must remain possible. With 0 no base or increment is deleted.
	Retention time.Duration
	Logger    *slog.Logger
	// OnIncrement, if set, is called after each stored increment, with the time of the latest cut that has been verified, or 0.
	OnIncrement func(sizeBytes int, restorableTime int64)
}

// source is the cluster of a continuous backup. Only copyBase and readTime are safe on any goroutine.
type source interface {
	readIncrement(ctx context.Context, end chainEnd) (*meridianv1.BackupIncrement, error)
	updateView(ctx context.Context) error
	retainLogs(ctx context.Context, readerID uint64, end chainEnd)
	recordBackup(ctx context.Context, completeTime time.Time)
	copyBase(ctx context.Context, output transfer) (*meridianv1.BackupManifest, error)
	// getBaseFormatVersion returns 0 before the first readIncrement.
	getBaseFormatVersion() uint32
	readTime(ctx context.Context) int64
}

// follower copies the increments from source to writer, and leaves all other work to steps.
type follower struct {
	FollowOptions
	source source
	writer *catalogWriter
	steps  *stepRunner
	gaps   gapDetector
	// storedCredentials is the latest list that this command has stored, if it has also stored all increments since.
	storedCredentials *meridianv1.CredentialList
	restorableTime    int64
}

func newFollower(options FollowOptions, cluster source, identity ClusterIdentity, store archive.Store) *follower {
	options.ScrubBytesPerSecond = cmp.Or(options.ScrubBytesPerSecond, DefaultScrubBytesPerSecond)
	steps := &stepRunner{FollowOptions: options, source: cluster, results: make(chan stepResult, stepKindCount), hasGarbage: true}
	steps.writer = newCatalogWriter(store, identity, options.Logger, steps.stopSteps)
	steps.writer.isDirectory = options.Location != "" && !archive.IsBucketURL(options.Location)
	return &follower{FollowOptions: options, source: cluster, writer: steps.writer, steps: steps}
}

// Follow keeps a continuous backup of the cluster at options.Location, until ctx ends. It then stores a last increment, and
// returns nil only if every object that restores it has been verified.
//
// A continuous backup is a backup of one cut, the base, and increments with the committed log entries of all shards, which a
// restore executes. Follow keeps all its state in the location's catalog.
func Follow(ctx context.Context, credentials *client.Credentials, options FollowOptions) (err error) {
	workContext, cancel := newWorkContext(ctx)
	defer cancel()
	reader := &logReader{cluster: NewCluster(credentials)}
	defer reader.cluster.Close()
	defer reader.notifications.Wait()
	isBucket := archive.IsBucketURL(options.Location)
	var store archive.Store
	if isBucket {
		store, err = archive.OpenStore(workContext, options.Location)
	} else {
		err = cmp.Or(directories.RequireMounted(options.Location, directories.MountTablePath), verifyOutputDirectory(options.Location, repositoryDirectories...))
	}
	if err != nil {
		return err
	}
	// A wrong address, credential or location is reported at once. Later failures are outages.
	if reader.view, err = reader.cluster.findShards(ctx); err != nil {
		return err
	}
	if !isBucket {
		if store, err = openDirectoryLocation(ctx, options.Location, reader); err != nil {
			return err
		}
	}
	return newFollower(options, reader, reader.view.ClusterIdentity, store).run(ctx, workContext)
}

// newWorkContext returns a context that ends stopTimeout after ctx.
func newWorkContext(ctx context.Context) (context.Context, context.CancelFunc) {
	workContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() { time.AfterFunc(stopTimeout, cancel) })
	return workContext, func() {
		stop()
		cancel()
	}
}

// IsContinuous reports whether location is a bucket, or a directory to which Follow has written.
func IsContinuous(location string) bool {
	_, err := os.Stat(filepath.Join(location, incrementDirectory))
	return err == nil || archive.IsBucketURL(location)
}

// run stores increments until one that began after the end of ctx is verified, or until workContext ends.
func (f *follower) run(ctx, workContext context.Context) error {
	hasWarned := false
	err := retryAttempt(ctx, func() error {
		err := f.writer.load(workContext, false)
		if err != nil && !isBucketOutage(err) && !errors.Is(err, errIncompleteListing) {
			return permanentError{err}
		} else if err != nil && !hasWarned {
			f.Logger.Warn("the location is unavailable, or its address is wrong; retrying", "error", err, "timeout", retryTimeout)
			hasWarned = true
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("read the continuous backup: %w", err)
	}
	defer f.steps.stopSteps()
	var warningTime time.Time
	var lastError error
	// stopTime is a cluster time after the end of ctx, which the increments of another writer must reach.
	var stopTime int64
	for {
		startTime, isStopping := time.Now(), ctx.Err() != nil
		stored, err := f.advance(ctx, workContext)
		if isStopping && errors.Is(err, errStandby) {
			if stopTime == 0 {
				stopTime = f.source.readTime(workContext)
			} else if f.verifyLastIncrement(workContext) == nil && f.writer.catalog.getRestorableTime() >= stopTime {
				return nil
			}
		}
		switch {
		case isPermanent(err):
			return err
		case err != nil && workContext.Err() != nil:
			return fmt.Errorf("store the last increment: %w", cmp.Or(lastError, err))
		case errors.Is(err, errStandby) || errors.Is(err, fs.ErrExist):
			// Another command has stored the object.
		case err != nil:
			if lastError = err; time.Since(warningTime) >= warningInterval {
				f.Logger.Warn("the backup is not advancing on every shard; retrying", "error", err)
				warningTime = time.Now()
			}
		case isStopping && len(stored.Cuts) > 0:
			return f.finish(workContext, startTime)
		case !warningTime.IsZero():
			f.Logger.Info("the backup is advancing again")
			warningTime, lastError = time.Time{}, nil
		}
		if err != nil {
			time.Sleep(retryInterval)
		}
		// An increment without cuts and without an error is followed by more entries.
		if len(stored.GetCuts()) > 0 || stored != nil && err != nil || errors.Is(err, errStandby) {
			f.waitUntil(ctx, startTime.Add(incrementInterval))
		}
	}
}

// advance stores an increment, and starts the steps that are due unless ctx has ended. Its results are those of storeIncrement.
func (f *follower) advance(ctx, workContext context.Context) (stored *meridianv1.BackupIncrement, err error) {
	startTime, w := time.Now(), f.writer
	for len(f.steps.results) > 0 {
		f.steps.finishStep(<-f.steps.results)
	}
	roleError := w.verifyRole(workContext, ctx.Err() != nil)
	if !w.isTailKnown {
		f.storedCredentials, f.gaps = nil, gapDetector{}
	}
	if err = roleError; err == nil {
		if err = w.prepareAppend(workContext); err != nil {
			f.steps.noteFailedWrite(err)
		}
	}
	if err == nil {
		stored, err = f.storeIncrement(workContext)
	} else {
		// retainLogs must also reach the nodes that join while the store is unavailable.
		_ = f.source.updateView(workContext)
	}
	if w.end != nil {
		f.source.retainLogs(workContext, w.catalog.ReaderID, w.end)
	}
	if f.steps.currentTime = (time.Time{}); err == nil && len(stored.Cuts) > 0 {
		f.steps.currentTime = startTime
	}
	if roleError != nil || isPermanent(err) || errors.Is(err, errCatalogReplaced) || w.role == roleCandidate && errors.Is(err, fs.ErrExist) {
		return stored, err
	}
	// The catalog is stored before a deletion starts, or it would list deleted objects after a crash. The increments do not need it.
	if w.role == roleWriter && time.Since(w.commitTime) >= checkInterval {
		if err := w.commit(); err != nil {
			f.Logger.Warn("the catalog is out of date", "error", err)
		}
	}
	f.steps.startSteps(ctx)
	return stored, err
}

// storeIncrement returns the increment that it has stored, or nil. That reaches the present if it has cuts. With an
// error it lacks the entries of an unavailable shard, or the credentials.
func (f *follower) storeIncrement(ctx context.Context) (*meridianv1.BackupIncrement, error) {
	if f.writer.end == nil {
		// Its cut may be of another log than its chain.
		f.steps.cancelStep(stepUpload)
	}
	f.gaps.excludeStoreWait()
	increment, readError := f.source.readIncrement(ctx, f.writer.end)
	f.gaps.logReadTime = time.Now()
	if errors.Is(readError, errLogReleased) && f.writer.end != nil && f.gaps.confirmGap(readError) {
		f.Logger.Error("the backup has a gap: no later time can be restored until a new base is complete", "error", readError)
		f.writer.end, f.storedCredentials = nil, nil
		f.steps.cancelStep(stepUpload)
	}
	if increment == nil {
		return nil, readError
	}
	if increment.Credentials.EqualVT(f.storedCredentials) {
		increment.Credentials = nil
	}
	sizeBytes, err := f.writer.appendIncrement(increment)
	if err != nil {
		f.steps.noteFailedWrite(err)
		return nil, err
	}
	f.gaps, f.storedCredentials = gapDetector{}, cmp.Or(increment.Credentials, f.storedCredentials)
	if f.steps.clusterTime = max(f.steps.clusterTime, increment.CompleteTime); f.OnIncrement != nil {
		f.restorableTime = max(f.restorableTime, f.writer.catalog.getRestorableTime())
		f.OnIncrement(sizeBytes, f.restorableTime)
	}
	return increment, readError
}

// waitUntil returns at deadline, at the end of ctx, or when a base or a deletion ends, on which further steps wait.
func (f *follower) waitUntil(ctx context.Context, deadline time.Time) {
	for timeout := time.After(time.Until(deadline)); ; {
		select {
		case <-timeout:
			return
		case <-ctx.Done():
			return
		case result := <-f.steps.results:
			if f.steps.finishStep(result); result.kind == stepDelete || result.kind == stepUpload {
				return
			}
		}
	}
}

// finish decides the exit status, after a last increment that began at startTime.
func (f *follower) finish(ctx context.Context, startTime time.Time) error {
	f.steps.stopSteps()
	err := retryAttempt(ctx, func() error { return f.verifyLastIncrement(ctx) })
	// The next writer rebuilds what a failure leaves out.
	if f.writer.repository.verifyEpoch(f.writer.catalog) == nil && f.writer.commit() == nil {
		_, _ = f.writer.repository.deleteGarbage(ctx, f.writer.catalog, false)
	}
	if err == nil {
		f.source.recordBackup(ctx, startTime)
	}
	return err
}

// verifyLastIncrement returns nil if the location lists every object that restores the last increment, and if each has been
// read. It returns a permanent error if one is unusable, or if no base is complete.
func (f *follower) verifyLastIncrement(ctx context.Context) error {
	v := f.writer.newVerifier(ctx)
	var firstDamage error
	for needed := f.writer.catalog.selectRestoreSet(); needed != nil; needed = f.writer.catalog.selectRestoreSet() {
		var lastDamage error
		err := v.verifyRecords(ctx, needed, func(verified record, damage error) {
			f.writer.applyVerification(verified, damage)
			lastDamage = cmp.Or(damage, lastDamage)
		})
		if firstDamage = cmp.Or(firstDamage, lastDamage); err != nil || lastDamage == nil {
			return err
		}
	}
	return permanentError{errors.Join(errors.New("stopped before a base was complete: the latest actions cannot be restored"), firstDamage)}
}
