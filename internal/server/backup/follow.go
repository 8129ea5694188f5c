package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/zeebo/xxh3"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/storage/archive"
)

const (
	// DefaultBaseInterval is the usual FollowOptions.BaseInterval.
	DefaultBaseInterval = 6 * time.Hour
	incrementInterval   = time.Second
	// A base that fails is taken again after minBaseRetryDelay, which doubles up to maxBaseRetryDelay.
	minBaseRetryDelay = time.Second
	maxBaseRetryDelay = 5 * time.Minute
	// gapTimeout is how long no replica must have had the next entries before a new chain starts.
	gapTimeout = 3 * time.Second
	// stopTimeout bounds the attempts to store the last increment.
	stopTimeout = 10 * time.Second
	// recordInterval is the time between two reports to the topology group, for the metric of the last backup.
	recordInterval = 30 * time.Second
	// warningInterval is the time between two warnings while no increment can be stored.
	warningInterval = 10 * time.Second
)

// FollowOptions configures Follow.
type FollowOptions struct {
	// Location is a directory, or a URL as for archive.Config.
	Location string
	// BaseBytesPerSecond limits the transfer of a base. 0 means no limit.
	BaseBytesPerSecond int64
	// BaseInterval is the time between the starts of two bases. It bounds the entries that a restore replays.
	BaseInterval time.Duration
	// Retention is how far back a restore must remain possible. With 0 nothing is deleted.
	Retention time.Duration
	Logger    *slog.Logger
	// OnIncrement, if set, is called after each stored increment, with the time of the latest cut that can be restored, or 0.
	OnIncrement func(sizeBytes int, restorableTime int64)
}

// follower is the state of Follow.
type follower struct {
	FollowOptions
	credentials *client.Credentials
	repository  repository
	reader      logReader
	// isLoaded is false after a failed write, whose object may exist all the same.
	isLoaded bool
	// last is the position of the last increment. indexes has its last entry of each shard, or is nil if a chain must start.
	last    position
	indexes map[uint32]uint64
	// storedCredentials is the latest list that this process has stored.
	storedCredentials *meridianv1.CredentialList
	restorableTime    int64
	// gapTime is when errLogReleased first occurred since the last increment.
	gapTime time.Time

	newestBase *base
	// baseResults is not nil while a base is taken.
	baseResults    chan *base
	baseRetryDelay time.Duration
	baseRetryTime  time.Time
}

// Follow keeps a continuous backup of the cluster at options.Location, until ctx ends. It then stores a last increment.
//
// A continuous backup is a full backup, the base, and increments with the committed log entries of all shards, which a
// restore executes. Follow keeps no state of its own: it continues after the last increment that it finds.
func Follow(ctx context.Context, credentials *client.Credentials, options FollowOptions) (err error) {
	workContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(stopTimeout, cancel) })()
	f := &follower{FollowOptions: options, credentials: credentials, reader: logReader{cluster: NewCluster(credentials)}}
	defer f.reader.cluster.Close()
	defer f.reader.notifications.Wait()
	if !archive.IsBucketURL(options.Location) {
		if _, err := prepareOutputDirectory(options.Location, incrementDirectory, baseDirectory, basePartDirectory); err != nil {
			return err
		}
	}
	if f.repository.store, err = archive.OpenStore(workContext, options.Location); err != nil {
		return err
	}
	// A wrong address, credential or location is reported at once. Later failures are outages.
	current, err := f.reader.cluster.getStatus(ctx)
	if err != nil {
		return err
	}
	f.reader.clusterID = current.ClusterId
	if err := f.loadState(); err != nil {
		return fmt.Errorf("read the continuous backup: %w", err)
	}
	baseContext, cancelBase := context.WithCancel(ctx)
	err = f.run(baseContext, workContext)
	if cancelBase(); f.baseResults != nil {
		f.finishBase(<-f.baseResults)
	}
	if err == nil && !f.hasBaseInChain() {
		return errors.New("stopped before a base was complete: the latest actions cannot be restored")
	}
	return err
}

// IsContinuous reports whether location is a bucket, or a directory to which Follow has written.
func IsContinuous(location string) bool {
	_, err := os.Stat(filepath.Join(location, incrementDirectory))
	return err == nil || archive.IsBucketURL(location)
}

// run stores increments until one that began after the end of ctx is complete, or until workContext ends.
func (f *follower) run(ctx, workContext context.Context) error {
	var warningTime, recordTime time.Time
	for {
		startTime, isStopping := time.Now(), ctx.Err() != nil
		isCurrent, err := f.storeIncrement(workContext)
		if f.indexes != nil {
			f.reader.retainLogs(workContext, &meridianv1.RetainLogsRequest{ReaderId: xxh3.HashString(f.Location), Indexes: f.indexes})
		}
		switch {
		case isPermanent(err):
			return err
		case err != nil && workContext.Err() != nil:
			return fmt.Errorf("store the last increment: %w", err)
		case err != nil:
			if time.Since(warningTime) >= warningInterval {
				f.Logger.Warn("the backup is not advancing; retrying", "error", err)
				warningTime = time.Now()
			}
			time.Sleep(retryInterval)
			continue
		case !warningTime.IsZero():
			f.Logger.Info("the backup is advancing again")
			warningTime = time.Time{}
		}
		if isCurrent && f.hasBaseInChain() && (isStopping || time.Since(recordTime) >= recordInterval) {
			f.reader.recordBackup(workContext, startTime)
			recordTime = startTime
		}
		if isCurrent && isStopping {
			return nil
		}
		if f.startBaseIfDue(ctx); isCurrent {
			f.waitUntil(ctx, startTime.Add(incrementInterval))
		}
	}
}

func (f *follower) hasBaseInChain() bool {
	return f.newestBase != nil && f.newestBase.position.chain == f.last.chain
}

// waitUntil returns at deadline, at the end of ctx, or when a base ends.
func (f *follower) waitUntil(ctx context.Context, deadline time.Time) {
	select {
	case <-time.After(time.Until(deadline)):
	case <-ctx.Done():
	case written := <-f.baseResults:
		f.finishBase(written)
	}
}

// loadState finds the newest base and the last increment.
func (f *follower) loadState() error {
	newestBase, err := f.repository.findBase(func(*base) bool { return true })
	if err != nil {
		return err
	}
	var first position
	if f.newestBase = newestBase; newestBase != nil {
		first, f.restorableTime = newestBase.position, max(f.restorableTime, newestBase.manifest.CompleteTime)
	}
	objects, err := f.repository.listIncrements(first)
	if err != nil {
		return err
	}
	f.last, f.indexes, f.storedCredentials = first, nil, nil
	clusterID := f.reader.clusterID
	if len(objects) > 0 {
		last := objects[len(objects)-1]
		if f.last, err = parsePosition(last.Name); err != nil {
			return err
		}
		increment, err := f.repository.readIncrement(last)
		if err != nil {
			return err
		}
		f.advanceTo(f.last, increment)
		clusterID = increment.ClusterId
	} else if newestBase != nil {
		clusterID = newestBase.manifest.ClusterId
	}
	if clusterID != f.reader.clusterID {
		return permanentError{fmt.Errorf("it is of cluster %s, expected %s: give each cluster, also a restored one, its own location", clusterID, f.reader.clusterID)}
	}
	f.isLoaded = true
	return nil
}

func (f *follower) advanceTo(at position, increment *meridianv1.BackupIncrement) {
	f.last, f.indexes, f.gapTime = at, map[uint32]uint64{}, time.Time{}
	for _, log := range increment.Logs {
		f.indexes[log.Shard] = log.LastIndex
	}
	if f.hasBaseInChain() {
		f.restorableTime = max(f.restorableTime, increment.CompleteTime)
	}
}

// storeIncrement reports whether the increment has a cut, and so reaches the present.
func (f *follower) storeIncrement(ctx context.Context) (isCurrent bool, err error) {
	if !f.isLoaded {
		if err := f.loadState(); err != nil {
			return false, err
		}
	}
	increment, err := f.reader.readIncrement(ctx, f.indexes)
	if errors.Is(err, errLogReleased) {
		if f.gapTime = cmp.Or(f.gapTime, time.Now()); time.Since(f.gapTime) >= gapTimeout {
			f.Logger.Error("the backup has a gap: no later time can be restored until a new base is complete", "error", err)
			f.indexes = nil
		}
	}
	if err != nil {
		return false, err
	}
	at := f.last.getNext()
	if f.indexes == nil {
		at = position{chain: f.last.chain + 1}
	}
	if increment.Credentials.EqualVT(f.storedCredentials) {
		increment.Credentials = nil
	}
	sizeBytes, err := f.repository.writeIncrement(at, increment)
	if err != nil {
		if f.isLoaded = false; f.last == (position{}) {
			// Nothing was ever written here, so the cause is probably the location or its permissions.
			err = permanentError{err}
		}
		return false, err
	}
	f.storedCredentials = cmp.Or(increment.Credentials, f.storedCredentials)
	if f.advanceTo(at, increment); f.OnIncrement != nil {
		f.OnIncrement(sizeBytes, f.restorableTime)
	}
	return len(increment.Cuts) > 0, nil
}

// startBaseIfDue takes a base while the increments go on.
func (f *follower) startBaseIfDue(ctx context.Context) {
	isDue := !f.hasBaseInChain() || time.Since(time.Unix(0, f.newestBase.manifest.CompleteTime)) >= f.BaseInterval
	if !isDue || f.baseResults != nil || time.Now().Before(f.baseRetryTime) || ctx.Err() != nil {
		return
	}
	results, last := make(chan *base, 1), f.last
	f.baseResults = results
	go func() { results <- f.takeBase(ctx, last) }()
}

// takeBase returns nil after a failure.
func (f *follower) takeBase(ctx context.Context, last position) *base {
	cluster := NewCluster(f.credentials)
	defer cluster.Close()
	f.Logger.Info("taking a base")
	written, err := f.repository.writeBase(ctx, cluster, last, f.BaseBytesPerSecond)
	if err != nil {
		f.Logger.Warn("the base is incomplete", "error", err)
		return nil
	}
	f.Logger.Info("the base is complete", "base", written.id, "cut", FormatTime(written.getTime()))
	var oldestTime int64
	if f.Retention > 0 {
		oldestTime = written.getTime() - int64(f.Retention)
	}
	if err := f.repository.prune(written, oldestTime); err != nil {
		f.Logger.Warn("deleting old objects failed; it is tried again after the next base", "error", err)
	}
	return written
}

func (f *follower) finishBase(written *base) {
	if f.baseResults = nil; written != nil {
		f.newestBase, f.baseRetryDelay = written, 0
		return
	}
	f.baseRetryDelay = min(max(2*f.baseRetryDelay, minBaseRetryDelay), maxBaseRetryDelay)
	f.baseRetryTime = time.Now().Add(f.baseRetryDelay)
}
