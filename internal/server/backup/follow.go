package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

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
	// maxGapTimeout bounds that wait while a node that may have the entries is silent.
	maxGapTimeout = 20 * time.Second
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
	repository repository
	reader     logReader
	storedState
	probes probeCache
	// isLoaded is false if the store may differ from storedState, as after a failed write, whose object may exist all the same.
	isLoaded atomic.Bool
	// isRecording is true during a call of recordBackup in the background.
	isRecording atomic.Bool
	// isPruning is true during startPruning's work in the background, which last started at pruneTime.
	isPruning atomic.Bool
	pruneTime time.Time
	// hasWriteFailed is true from a failed write of an increment or a base until startPruning acts on it.
	hasWriteFailed bool
	// hasIncrement is true once this process has found or stored an increment.
	hasIncrement bool
	// storedCredentials is the latest list that this process has stored.
	storedCredentials *meridianv1.CredentialList
	// gapTime is when errLogReleased first occurred since the last increment.
	gapTime time.Time
	// missingAnswerTime is when errAnswerMissing last occurred.
	missingAnswerTime time.Time
	// logReadTime is when the nodes were last asked for their logs.
	logReadTime time.Time

	// baseResults is not nil while a base is taken, which began after the increment at basePosition.
	baseResults    chan *base
	basePosition   position
	cancelBase     context.CancelFunc
	baseRetryDelay time.Duration
	baseRetryTime  time.Time
	// failedBases may still have parts in the store. basesInDoubt keep all theirs: see base.isManifestInDoubt. Only takeBase uses both.
	failedBases, basesInDoubt []*base
}

// Follow keeps a continuous backup of the cluster at options.Location, until ctx ends. It then stores a last increment.
//
// A continuous backup is a full backup, the base, and increments with the committed log entries of all shards, which a
// restore executes. Follow keeps no state of its own: it continues after the last increment that it finds.
func Follow(ctx context.Context, credentials *client.Credentials, options FollowOptions) (err error) {
	workContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(stopTimeout, cancel) })()
	f := &follower{FollowOptions: options, reader: logReader{cluster: NewCluster(credentials)}}
	defer f.reader.cluster.Close()
	defer f.reader.notifications.Wait()
	if !archive.IsBucketURL(options.Location) {
		if _, err := prepareOutputDirectory(options.Location, repositoryDirectories...); err != nil {
			return err
		}
	}
	store, err := archive.OpenStore(workContext, options.Location)
	if err != nil {
		return err
	}
	f.repository.store = newDamageDetectingStore(store)
	// A wrong address, credential or location is reported at once. Later failures are outages.
	if f.reader.view, err = f.reader.cluster.findShards(ctx); err != nil {
		return err
	}
	if err := f.loadState(); err != nil && !errors.Is(err, errObjectFailure) {
		return fmt.Errorf("read the continuous backup: %w", err)
	}
	if err := archive.VerifyStore(store, baseDirectory); errors.Is(err, archive.ErrConditionalWriteIgnored) {
		return err
	}
	baseContext, cancelBase := context.WithCancel(ctx)
	stopTime, err := f.run(baseContext, workContext)
	if cancelBase(); f.baseResults != nil {
		f.finishBase(<-f.baseResults)
	}
	if err != nil {
		return err
	}
	return f.recordLastBackup(workContext, stopTime)
}

// recordLastBackup decides the exit status, which vouches for the store.
func (f *follower) recordLastBackup(ctx context.Context, startTime time.Time) error {
	return f.recordBackup(ctx, f.reader.view.leaders[0].node, &f.storedState, startTime)
}

// IsContinuous reports whether location is a bucket, or a directory to which Follow has written.
func IsContinuous(location string) bool {
	_, err := os.Stat(filepath.Join(location, incrementDirectory))
	return err == nil || archive.IsBucketURL(location)
}

// run stores increments until one that began after the end of ctx is complete, or until workContext ends. It returns
// when that one began.
func (f *follower) run(ctx, workContext context.Context) (time.Time, error) {
	var warningTime, recordTime time.Time
	var lastError error
	recordContext, cancelRecording := context.WithCancel(workContext)
	defer cancelRecording()
	for {
		startTime, isStopping := time.Now(), ctx.Err() != nil
		stored, err := f.storeIncrement(workContext)
		if f.end != nil && f.readerID != 0 {
			f.reader.retainLogs(workContext, f.readerID, f.end)
		}
		f.startPruning(ctx)
		switch {
		case isPermanent(err):
			return startTime, err
		case err != nil && workContext.Err() != nil:
			return startTime, fmt.Errorf("store the last increment: %w", cmp.Or(lastError, err))
		case errors.Is(err, fs.ErrExist):
			// Another command has stored the increment.
			time.Sleep(retryInterval)
			continue
		case err != nil:
			if lastError = err; time.Since(warningTime) >= warningInterval {
				f.Logger.Warn("the backup is not advancing on every shard; retrying", "error", err)
				warningTime = time.Now()
			}
			if time.Sleep(retryInterval); stored != nil {
				f.waitUntil(ctx, startTime.Add(incrementInterval))
			}
			continue
		case !warningTime.IsZero():
			f.Logger.Info("the backup is advancing again")
			warningTime, lastError = time.Time{}, nil
		}
		isCurrent := len(stored.Cuts) > 0
		if isCurrent && isStopping {
			return startTime, nil
		}
		if isCurrent && f.hasBaseInChain() && time.Since(recordTime) >= recordInterval {
			f.startRecording(recordContext, startTime)
			recordTime = startTime
		}
		if f.startBaseIfDue(ctx); isCurrent {
			f.waitUntil(ctx, startTime.Add(incrementInterval))
		}
	}
}

// startRecording calls recordBackup in the background, after an increment with cuts that began at startTime.
func (f *follower) startRecording(ctx context.Context, startTime time.Time) {
	if asked, written := f.reader.view.leaders[0].node, f.storedState; !f.isRecording.Swap(true) {
		f.reader.notifications.Go(func() {
			defer f.isRecording.Store(false)
			if f.recordBackup(ctx, asked, &written, startTime) != nil {
				f.isLoaded.Store(false)
			}
		})
	}
}

// recordBackup sets the cluster's metric to startTime, when the last increment of written began, if the store
// still has every object that its restore needs. It repeats failed reads, and is safe on any goroutine.
func (f *follower) recordBackup(ctx context.Context, asked node, written *storedState, startTime time.Time) error {
	source := repository{retryingStore{f.repository.store, ctx}}
	state, err := source.readNewestState()
	if err == nil && state.hasActionsOf(written) {
		err = f.probes.probeObjects(ctx, source, state.neededObjects)
	}
	switch {
	case err != nil:
		return fmt.Errorf("read the continuous backup: %w", err)
	case !state.hasActionsOf(written):
		return errors.Join(errors.New("stopped before a base was complete: the latest actions cannot be restored"), state.damage)
	}
	asked.recordBackup(ctx, startTime)
	return nil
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

// loadState replaces f.storedState.
func (f *follower) loadState() error {
	state, err := f.repository.readStateAfter(&f.storedState)
	if err != nil {
		return err
	}
	// A running follower has already verified or written the increment at f.last. Earlier ones that are damaged and have no base are of no use.
	isEmptied := len(state.manifestNames) == 0 && state.last.String() < f.last.String() && !errors.Is(state.damage, errUnreadable)
	if f.hasIncrement && (state.last == f.last || isEmptied) {
		state.isClusterUnknown = false
	}
	if err := state.verifyClusterID(f.reader.view.clusterID); err != nil {
		return err
	}
	if err := f.probes.findDamage(state.neededObjects); err != nil {
		state.newestBase, state.damage = nil, err
	}
	if state.last.String() < f.last.String() {
		state.damage = newMissingIncrementError(f.last)
	}
	f.logDamage(state.damage)
	if f.excludeStoreWait(); state.last != f.last {
		f.gapTime = time.Time{}
	}
	state.readerID = cmp.Or(state.readerID, f.readerID)
	f.storedState, f.storedCredentials, f.hasIncrement = state, nil, f.hasIncrement || state.last != (position{})
	f.isLoaded.Store(true)
	return nil
}

// logDamage logs damage, unless it is nil or equals f.damage.
func (f *follower) logDamage(damage error) {
	if damage != nil && (f.damage == nil || f.damage.Error() != damage.Error()) {
		f.Logger.Error("the location has lost an object: later times cannot be restored until a new base is complete", "error", damage)
	}
}

// refreshState loads the state unless the store still has the last increment.
func (f *follower) refreshState() error {
	if f.isLoaded.Load() && f.lastDigest != nil {
		if digest, err := f.repository.readIncrementDigest(f.last); err == nil && bytes.Equal(digest, f.lastDigest) {
			return nil
		}
	}
	return f.loadState()
}

// storeIncrement returns the increment that it has stored, or nil. That reaches the present if it has cuts. With an
// error it lacks the entries of an unavailable shard, or the credentials.
func (f *follower) storeIncrement(ctx context.Context) (*meridianv1.BackupIncrement, error) {
	if err := f.refreshState(); err != nil {
		// retainLogs must also reach the nodes that join while the store is unavailable.
		_ = f.reader.updateView(ctx)
		return nil, err
	}
	if f.baseResults != nil && (f.end == nil || f.basePosition.chain != f.last.chain || f.basePosition.sequence > f.last.sequence) {
		// Its cut may be of another log than its chain, or precede the increment that replaces a lost one at its position.
		f.cancelBase()
	}
	if f.end == nil && !f.isChainEnded && f.last != (position{}) {
		return f.endChain()
	}
	increment, readError := f.reader.readIncrement(ctx, f.end)
	f.logReadTime = time.Now()
	if errors.Is(readError, errLogReleased) && f.end != nil {
		// Another command may have stored the entries.
		f.isLoaded.Store(false)
		if f.confirmGap(readError) {
			ending, err := f.endChain()
			if err == nil {
				f.Logger.Error("the backup has a gap: no later time can be restored until a new base is complete", "error", readError)
			}
			return ending, err
		}
	}
	if increment == nil {
		return nil, readError
	}
	at := f.last.getNext()
	if f.end == nil {
		at = position{chain: f.last.chain + 1}
	}
	if increment.Credentials.EqualVT(f.storedCredentials) {
		increment.Credentials = nil
	}
	sizeBytes, err := f.writeIncrement(at, increment)
	if err != nil {
		return nil, err
	}
	if f.storedCredentials = cmp.Or(increment.Credentials, f.storedCredentials); f.OnIncrement != nil {
		f.OnIncrement(sizeBytes, f.getRestorableTime())
	}
	return increment, readError
}

// confirmGap records readError, an errLogReleased, and reports whether the chain must end. A node that
// answers again also gets gapTimeout, because it may refuse calls until it has reached its peers.
func (f *follower) confirmGap(readError error) bool {
	if f.gapTime = cmp.Or(f.gapTime, time.Now()); errors.Is(readError, errAnswerMissing) {
		f.missingAnswerTime = time.Now()
	}
	elapsed := time.Since(f.gapTime)
	return elapsed >= maxGapTimeout || min(elapsed, time.Since(f.missingAnswerTime)) >= gapTimeout
}

// excludeStoreWait postpones the timeouts of confirmGap by the time in which no node was asked.
// Up to gapTimeout of it counts, so that a gap is also confirmed if the store is always slow.
func (f *follower) excludeStoreWait() {
	if excess := min(time.Since(f.logReadTime), time.Since(f.gapTime)) - gapTimeout; excess > 0 && !f.gapTime.IsZero() {
		f.gapTime, f.missingAnswerTime, f.logReadTime = f.gapTime.Add(excess), f.missingAnswerTime.Add(excess), f.logReadTime.Add(excess)
	}
}

// endChain takes the chain's next name, so that no other command continues the chain once a later one exists.
func (f *follower) endChain() (*meridianv1.BackupIncrement, error) {
	ending := &meridianv1.BackupIncrement{FormatVersion: formatVersion, ClusterId: f.reader.view.clusterID, EndsChain: true}
	if _, err := f.writeIncrement(f.last.getNext(), ending); err != nil {
		return nil, err
	}
	f.isLoaded.Store(false)
	return ending, nil
}

func (f *follower) writeIncrement(at position, increment *meridianv1.BackupIncrement) (sizeBytes int, _ error) {
	increment.ReaderId, increment.OffsetBytes = cmp.Or(f.readerID, rand.Uint64()), f.nextOffsetBytes
	content, err := f.repository.writeIncrement(at, increment)
	if err != nil {
		f.hasWriteFailed = f.hasWriteFailed || !errors.Is(err, fs.ErrExist)
		if f.isLoaded.Store(false); isConfigurationError(err) && !f.hasIncrement && f.loadState() == nil && !f.hasIncrement {
			// Nothing was ever written here, so the refusal is not a temporary one.
			err = permanentError{err}
		}
		return 0, err
	}
	f.advanceTo(at, increment, int64(len(content)))
	f.lastDigest, f.gapTime, f.hasIncrement = bytes.Clone(content[:sha256.Size]), time.Time{}, true
	return len(content), nil
}

// startBaseIfDue takes a base while the increments go on. A base of an earlier format was not verified, and its chain
// may have joined two logs, so it is replaced as soon as the nodes are upgraded.
func (f *follower) startBaseIfDue(ctx context.Context) {
	isDue := !f.hasBaseInChain() || f.newestBase.manifest.FormatVersion < f.reader.baseFormatVersion ||
		time.Since(time.Unix(0, f.newestBase.manifest.CompleteTime)) >= f.BaseInterval
	if !isDue || f.end == nil || f.baseResults != nil || time.Now().Before(f.baseRetryTime) || ctx.Err() != nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	results, last := make(chan *base, 1), f.last
	f.baseResults, f.basePosition, f.cancelBase = results, last, cancel
	go func() {
		defer cancel()
		results <- f.takeBase(ctx, last)
	}()
}

// takeBase returns the base that it has completed, which may be an earlier one, or nil.
func (f *follower) takeBase(ctx context.Context, last position) *base {
	cluster := f.reader.cluster.cloneCluster()
	defer cluster.Close()
	f.Logger.Info("taking a base")
	f.deleteFailedBases()
	written := newBase(last)
	if err := f.repository.writeBase(ctx, cluster, written, f.BaseBytesPerSecond); err != nil {
		f.Logger.Warn("the base is incomplete", "error", err)
		if written.isManifestInDoubt {
			f.basesInDoubt = append(f.basesInDoubt, written)
			return nil
		}
		f.failedBases = append(f.failedBases, written)
		f.deleteFailedBases()
		if written = f.completeBaseInDoubt(ctx); written == nil {
			return nil
		}
	}
	f.Logger.Info("the base is complete", "base", written.id, "cut", FormatTime(written.getTime()))
	f.applyRetention(ctx, written.manifest.ClusterId, written.getTime())
	return written
}

// completeBaseInDoubt completes and returns the newest of f.basesInDoubt that is still of use, or returns nil. Their parts may be
// what leaves no space for a new base, and only a further manifest lets the retention delete an older one.
func (f *follower) completeBaseInDoubt(ctx context.Context) *base {
	for len(f.basesInDoubt) > 0 && ctx.Err() == nil {
		lastIndex := len(f.basesInDoubt) - 1
		newest := f.basesInDoubt[lastIndex]
		err := f.repository.repeatManifest(newest)
		if err != nil && !errors.Is(err, errUnusable) {
			f.Logger.Warn("the manifest of an earlier base cannot be written", "base", newest.id, "error", err)
			return nil
		}
		if f.basesInDoubt = slices.Delete(f.basesInDoubt, lastIndex, lastIndex+1); err == nil {
			return newest
		}
	}
	return nil
}

// deleteFailedBases frees the space of f.failedBases, without which the next base may never fit. It stops at the first error.
func (f *follower) deleteFailedBases() {
	for len(f.failedBases) > 0 && f.repository.deleteFailedBase(f.failedBases[0]) == nil {
		f.failedBases = slices.Delete(f.failedBases, 0, 1)
	}
}

func (f *follower) finishBase(written *base) {
	if f.baseResults = nil; written != nil {
		f.baseRetryDelay, f.manifestNames = 0, append(f.manifestNames, written.getManifestName())
		f.isLoaded.Store(false)
		return
	}
	f.hasWriteFailed = true
	f.baseRetryDelay = min(max(2*f.baseRetryDelay, minBaseRetryDelay), maxBaseRetryDelay)
	f.baseRetryTime = time.Now().Add(f.baseRetryDelay)
}
