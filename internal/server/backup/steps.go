package backup

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"
)

// A kind of step that fails is delayed by minStepRetryDelay, which doubles up to checkInterval, or for a base up to maxBaseRetryDelay.
const (
	minStepRetryDelay = time.Second
	maxBaseRetryDelay = 5 * time.Minute
)

// stepRunner runs the steps of planStep in the background. Its methods belong to the goroutine that owns the catalog.
type stepRunner struct {
	FollowOptions
	source source
	writer *catalogWriter
	slots  [stepKindCount]stepSlot
	// results has space for one result of each kind.
	results chan stepResult

	hasGarbage bool
	// deleteTime is when the last stepDelete started, and fullTime when the store last refused a write for lack of space.
	deleteTime, fullTime time.Time
	// clusterTime is the latest that an increment or a stepDelete has reported.
	clusterTime int64
	// currentTime is when the last increment began, on the local clock, or zero if that did not reach the present.
	currentTime time.Time
}

type stepSlot struct {
	// cancel is not nil while a step runs.
	cancel     context.CancelFunc
	retryDelay time.Duration
	nextTime   time.Time
}

// stepWork does the I/O of a step. It returns a function, or nil, that applies the result to the catalog, also after an error.
type stepWork func(ctx context.Context) (apply func(), _ error)

type stepResult struct {
	kind        stepKind
	apply       func()
	err         error
	isCancelled bool
}

// startSteps starts all steps that are due. It must directly follow a successful verifyRole.
func (r *stepRunner) startSteps(ctx context.Context) {
	for ctx.Err() == nil {
		input := planInput{
			now: time.Now(), clusterTime: r.clusterTime, baseInterval: r.getBaseInterval(), retention: r.Retention,
			isChainOpen: r.writer.end != nil && r.writer.isTailKnown, isCurrent: !r.currentTime.IsZero(),
			hasGarbage: r.hasGarbage, hasUploadFailed: r.slots[stepUpload].retryDelay > 0, isLocationFull: r.isLocationFull(),
		}
		for kind, slot := range r.slots {
			input.isRunning[kind], input.isDelayed[kind] = slot.cancel != nil, input.now.Before(slot.nextTime)
		}
		next, isDue := planStep(r.writer.catalog, input)
		if !isDue {
			return
		}
		work := r.prepareWork(ctx, next)
		stepContext, cancel := context.WithCancel(ctx)
		r.slots[next.kind].cancel = cancel
		go func() {
			apply, err := work(stepContext)
			r.results <- stepResult{next.kind, apply, err, stepContext.Err() != nil}
		}()
	}
}

func (r *stepRunner) isLocationFull() bool { return time.Since(r.fullTime) < checkInterval }

func (r *stepRunner) getBaseInterval() time.Duration {
	if r.source.getBaseFormatVersion() < incrementalFormatVersion {
		return cmp.Or(r.BaseInterval, fullBaseInterval)
	}
	return cmp.Or(r.BaseInterval, DefaultBaseInterval)
}

func (r *stepRunner) prepareWork(ctx context.Context, next step) stepWork {
	switch next.kind {
	case stepDelete:
		return r.prepareDeletion()
	case stepUpload:
		return r.prepareUpload()
	case stepExpire:
		return r.prepareExpiry(next)
	case stepCheck:
		checkedTime := r.currentTime
		return r.prepareVerification(next, func() {
			r.slots[stepCheck].nextTime = time.Now().Add(checkInterval)
			if r.writer.catalog.getRestorableTime() != 0 {
				r.source.recordBackup(context.WithoutCancel(ctx), checkedTime)
			}
		})
	}
	return r.prepareVerification(next, func() {})
}

func (r *stepRunner) removeRecords(names ...string) {
	r.writer.catalog.removeRecords(names...)
	r.writer.commitTime, r.hasGarbage = time.Time{}, true
}

// prepareVerification calls onIntact if the step finds no damage. Cold storage is none for a record that was known to be cold.
func (r *stepRunner) prepareVerification(next step, onIntact func()) stepWork {
	return func(ctx context.Context) (func(), error) {
		v := r.writer.newVerifier(ctx)
		v.readsAll = next.kind == stepExpire
		v.firstReadPositions, v.isScrub = next.firstReadPositions, next.kind == stepScrubLatest || next.kind == stepScrubEarlier
		if v.isScrub {
			const scrubKindCount = 2
			v.readsAll, v.concurrency, v.store = true, 1, pacedStore{v.store, ctx, max(1, r.ScrubBytesPerSecond/scrubKindCount)}
		}
		var reports []func()
		isIntact := true
		err := v.verifyRecords(ctx, next.records, func(verified record, damage error) {
			report := func() { r.writer.applyVerification(verified, damage) }
			if next.kind == stepResolve && errors.Is(damage, newMissingObjectError(base{id: verified.BaseID}.getManifestName())) {
				report = func() {
					if r.writer.catalog.resolveAbandoned(verified.BaseID, r.isLocationFull()) {
						r.writer.commitTime, r.hasGarbage = time.Time{}, true
					}
				}
			}
			isStillCold := verified.State == stateCold && slices.ContainsFunc(next.records, func(planned record) bool {
				return planned.State == stateCold && planned.getName() == verified.getName()
			})
			reports, isIntact = append(reports, report), isIntact && (damage == nil || isStillCold)
		})
		return func() {
			for _, report := range reports {
				report()
			}
			if isIntact && err == nil {
				onIntact()
			}
		}, err
	}
}

// prepareUpload records a base, and stores the catalog, so that no other command takes its parts for garbage.
func (r *stepRunner) prepareUpload() stepWork {
	c, written := r.writer.catalog, newBase(r.writer.catalog.getLast())
	options := baseOptions{formatVersion: max(r.source.getBaseFormatVersion(), catalogFormatVersion), bytesPerSecond: r.BaseBytesPerSecond, checks: &r.writer.checks}
	if options.formatVersion >= incrementalFormatVersion {
		options.parent = selectParent(c)
	}
	c.addBase(record{
		BaseID: written.id, First: written.position, Last: written.position, State: stateUploading,
		ParentID: options.parent.BaseID, OldestOwner: options.parent.OldestOwner,
	})
	commitError := r.writer.commit()
	return func(ctx context.Context) (func(), error) {
		err := commitError
		if err == nil {
			r.Logger.Info("taking a base")
			err = r.writer.newReadRepository(ctx).writeBase(ctx, r.source, written, options)
		}
		if err != nil {
			return func() {
				c.FailedBaseIDs = append(c.FailedBaseIDs, written.id)
				r.removeRecords(written.id)
				r.noteFailedWrite(err)
			}, err
		}
		return func() {
			complete := written.newRecord()
			complete.State, complete.VerifyTime = stateVerified, time.Now()
			r.writer.applyVerification(complete, nil)
			c.FailedBaseIDs = slices.DeleteFunc(c.FailedBaseIDs, func(id string) bool { return id < written.id })
			if !options.parent.isVerified() {
				// The base has written the unusable parts again.
				c.scheduleScrubOfLost()
			}
			r.slots[stepCheck].nextTime, r.hasGarbage, r.fullTime = time.Time{}, true, time.Time{}
			r.Logger.Info("the base is complete", "base", written.id, "cut", FormatTime(written.getTime()), "written_bytes", complete.SizeBytes,
				"total_bytes", SumBackupBytes(written.manifest), "archived_bytes", sumArchivedBytes(written.manifest))
		}, nil
	}
}

func (r *stepRunner) prepareDeletion() stepWork {
	snapshot := r.writer.catalog.clone()
	r.hasGarbage, r.deleteTime = false, time.Now()
	return func(ctx context.Context) (func(), error) {
		deletedParts, err := r.writer.repository.deleteGarbage(ctx, snapshot, r.Retention > 0)
		for _, part := range deletedParts {
			r.writer.checks.checksByName.Delete(part.Name)
		}
		var clusterTime int64
		if r.Retention > 0 {
			// A full location gets no increment, which would have the time.
			clusterTime = r.source.readTime(ctx)
		}
		return func() {
			r.clusterTime, r.hasGarbage = max(r.clusterTime, clusterTime), r.hasGarbage || err != nil
			r.writer.isIncomplete = r.writer.isIncomplete || errors.Is(err, errUnknownBase)
		}, err
	}
}

// noteFailedWrite schedules a deletion, since the location may be full, unless err shows that another command was faster.
func (r *stepRunner) noteFailedWrite(err error) {
	if !errors.Is(err, fs.ErrExist) && !errors.Is(err, errCatalogReplaced) {
		r.hasGarbage = r.hasGarbage || time.Since(r.deleteTime) >= checkInterval
	}
	if isSpaceError(err) {
		r.fullTime = time.Now()
	}
}

func (r *stepRunner) finishStep(result stepResult) {
	slot := &r.slots[result.kind]
	slot.cancel()
	if slot.cancel = nil; result.err == nil {
		slot.retryDelay = 0
	} else if !result.isCancelled {
		maxDelay := checkInterval
		if result.kind == stepUpload {
			maxDelay = maxBaseRetryDelay
		}
		slot.retryDelay = min(max(2*slot.retryDelay, minStepRetryDelay), maxDelay)
		slot.nextTime = time.Now().Add(slot.retryDelay)
		r.Logger.Warn("the "+result.kind.String()+" is incomplete", "error", result.err, "retry_after", slot.retryDelay)
	}
	result.apply()
}

// cancelStep does not wait for the result.
func (r *stepRunner) cancelStep(kind stepKind) {
	if cancel := r.slots[kind].cancel; cancel != nil {
		cancel()
	}
}

// stopSteps cancels all steps, and applies their results.
func (r *stepRunner) stopSteps() {
	for kind := range stepKindCount {
		r.cancelStep(kind)
	}
	for slices.ContainsFunc(r.slots[:], func(slot stepSlot) bool { return slot.cancel != nil }) {
		r.finishStep(<-r.results)
	}
	r.hasGarbage, r.currentTime, r.fullTime, r.slots[stepCheck].nextTime = true, time.Time{}, time.Time{}, time.Time{}
}
