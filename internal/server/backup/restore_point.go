package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/storage/archive"
)

// LatestTime selects the latest cut of a continuous backup.
const LatestTime = math.MaxInt64

// FormatTime returns Unix nanoseconds in the form that `meridian restore --until` takes.
func FormatTime(timestamp int64) string {
	return time.Unix(0, timestamp).UTC().Format("2006-01-02T15:04:05.000000Z")
}

// formatExactTime is FormatTime for a time that an error recommends, which must parse back to timestamp.
func formatExactTime(timestamp int64) string {
	return time.Unix(0, timestamp).UTC().Format(time.RFC3339Nano)
}

// RestorePoint is a time to which a continuous backup can be restored.
type RestorePoint struct {
	ClusterIdentity
	// Warnings names a final gap, the bases that were skipped, and the credentials whose state at the point is not known. Replay adds to it.
	Warnings []error

	repository repository
	// location is that of repository, as a result of ResolveLocation.
	location string
	// parts is the listing of the last selectPlan.
	parts *partListing
	// catalog says which objects must exist, and is empty if the location has none. A restore verifies what it reads, so it
	// also tries a record that is not usable.
	catalog   *catalog
	untilTime int64
	replayPlan
	// unusableBases holds, by ID, the errors of the bases with a missing or damaged object.
	unusableBases map[string]error
}

// replayPlan is a base and the increments that follow it.
type replayPlan struct {
	// IsSealed is true if the cluster was sealed by then, so that the point lacks no action.
	IsSealed bool

	base *base
	// The first completeCount of increments end with one that has cuts. The replay ends in the first whose CompleteTime
	// is at least untilTime. For LatestTime it goes on into the others, as far as they are consistent.
	increments    []archive.Object
	completeCount int
	// latestTime is the time up to which the plan has every action.
	latestTime int64
	// hasLaterChain is true if the listing or the catalog has a later chain than the base's.
	hasLaterChain bool
	// tailError is that of the first unusable increment after latestTime, or nil.
	tailError error
}

// OpenRestoreStore is archive.OpenStore for the archive that a restore reads. It repeats the failed reads of a bucket.
func OpenRestoreStore(ctx context.Context, location string) (archive.Store, error) {
	store, err := archive.OpenStore(ctx, location)
	if err == nil && archive.IsBucketURL(location) {
		store = newRetryingStore(ctx, store)
	}
	return store, err
}

// FindRestorePoint selects the base and the increments for untilTime, in Unix nanoseconds, in the continuous backup at location.
func FindRestorePoint(ctx context.Context, location string, untilTime int64) (*RestorePoint, error) {
	store, err := openLocation(ctx, location)
	if err != nil {
		return nil, err
	}
	point, err := findRestorePointIn(ctx, store, untilTime)
	if err == nil {
		point.location, err = ResolveLocation(location)
	}
	return point, err
}

func findRestorePointIn(ctx context.Context, store archive.Store, untilTime int64) (*RestorePoint, error) {
	point := &RestorePoint{untilTime: untilTime, unusableBases: map[string]error{}}
	point.repository.store = newRetryingStore(ctx, store)
	var err error
	if point.catalog, err = point.repository.readNewestCatalog(ClusterIdentity{}); err != nil {
		return nil, err
	}
	if point.catalog.getVersion() > 0 && point.catalog.FormatVersion == 0 {
		point.Warnings = append(point.Warnings, errors.New("no version of the catalog is usable, so a loss of the newest objects cannot be detected: check the time of the cut"))
	}
	if err := point.selectPlan(); err != nil {
		return nil, err
	}
	point.ClusterIdentity = GetIdentity(point.base.manifest)
	return point, nil
}

// skipBase excludes source from the plans, because of err.
func (p *RestorePoint) skipBase(source *base, err error) {
	if p.unusableBases[source.id] == nil {
		p.unusableBases[source.id], p.Warnings = err, append(p.Warnings, fmt.Errorf("skipped a base: %w", err))
	}
}

// DescribeSkippedBases returns the errors of the bases that the point would have used if they were intact, or nil.
func (p *RestorePoint) DescribeSkippedBases() error {
	return errors.Join(slices.Collect(maps.Values(p.unusableBases))...)
}

// listExpectedBases returns the listed manifests and those that only the catalog has, oldest first. A read of the latter fails.
func (p *RestorePoint) listExpectedBases() ([]archive.Object, error) {
	objects, err := p.repository.listBases()
	for _, recorded := range p.catalog.Bases {
		name := base{id: recorded.BaseID}.getManifestName()
		if index, isListed := searchObjects(objects, name); !isListed && !recorded.isUnfinished() {
			objects = slices.Insert(objects, index, archive.Object{Name: name, SizeBytes: unlistedSizeBytes})
		}
	}
	return objects, err
}

// selectPlan takes the newest usable base up to untilTime.
func (p *RestorePoint) selectPlan() error {
	objects, err := p.listExpectedBases()
	if err == nil {
		p.parts, err = p.repository.listParts()
	}
	if err != nil {
		return err
	}
	// nextTime is that of the oldest base after untilTime, and skipped is the newest that is unusable.
	var nextTime int64
	var skipped *base
	var best replayPlan
	plannedChain := uint64(math.MaxUint64)
	for _, object := range slices.Backward(objects) {
		if at, _ := parsePosition(object.Name); at.chain == plannedChain {
			continue
		}
		if recorded := p.catalog.findRecord(parseBaseName(object.Name).id); recorded != nil && recorded.EndTime > p.untilTime {
			nextTime = recorded.EndTime
			continue
		}
		candidate, err := p.repository.readBase(object)
		if err == nil && candidate.getTime() > p.untilTime {
			nextTime = candidate.getTime()
			continue
		} else if err == nil {
			err = p.verifyBase(candidate)
		}
		if err = p.repository.confirmDamage(err); errors.Is(err, errUnusable) {
			p.skipBase(candidate, err)
			skipped = cmp.Or(skipped, candidate)
			continue
		} else if err != nil {
			return err
		}
		plan, err := p.planReplay(candidate)
		if err != nil && (best.base == nil || !errors.Is(err, errUnusable) || errors.Is(err, errUnreadable)) {
			return err
		} else if err == nil && (best.base == nil || plan.latestTime > best.latestTime) {
			best = plan
		}
		// In the first format, one command could continue a chain after another had started the next.
		if plannedChain = candidate.position.chain; best.latestTime >= p.untilTime || candidate.manifest.FormatVersion > minFormatVersion {
			break
		}
	}
	p.replayPlan = best
	return p.verifyPlan(nextTime, skipped)
}

func (p *RestorePoint) verifyBase(candidate *base) error {
	if err := cmp.Or(p.unusableBases[candidate.id], p.parts.verifyBase(candidate)); err != nil {
		return err
	}
	return p.repository.verifyBasePosition(candidate)
}

// verifyPlan returns an error unless the plan reaches untilTime. Its arguments are those of selectPlan, and may be 0 and nil.
func (p *RestorePoint) verifyPlan(nextTime int64, skipped *base) error {
	var baseError error
	if skipped != nil && (p.base == nil || skipped.position.chain > p.base.position.chain) {
		baseError = p.unusableBases[skipped.id]
	}
	switch {
	case p.base == nil && nextTime == 0:
		return cmp.Or(baseError, errors.New("the location has no complete base: it is not a complete backup"))
	case p.base == nil:
		return errors.Join(baseError, fmt.Errorf("the earliest time that can be restored is %s", formatExactTime(nextTime)))
	case p.untilTime <= p.latestTime:
		return nil
	case baseError != nil:
		return fmt.Errorf("%w; the backup can be restored with --until %s", baseError, formatExactTime(p.latestTime))
	case p.untilTime == LatestTime:
		if p.hasLaterChain && p.base.manifest.FormatVersion > minFormatVersion {
			p.Warnings = append(p.Warnings, fmt.Errorf("the backup has a gap after %s, and no base after that", FormatTime(p.latestTime)))
		}
		return nil
	case nextTime != 0:
		return errors.Join(p.tailError, fmt.Errorf("the backup has a gap: no time between %s and %s can be restored", formatExactTime(p.latestTime), formatExactTime(nextTime)))
	}
	return errors.Join(p.tailError, fmt.Errorf("the latest time that can be restored is %s", formatExactTime(p.latestTime)))
}

// planReplay returns source with the later increments of its chain.
func (p *RestorePoint) planReplay(source *base) (plan replayPlan, err error) {
	plan = replayPlan{base: source, latestTime: source.getTime(), hasLaterChain: p.catalog.getHighestPosition().chain > source.position.chain}
	if plan.increments, err = p.repository.listIncrements(source.position.getNext()); err != nil {
		return plan, err
	}
	nextChain := position{chain: source.position.chain + 1}.getIncrementName()
	if index := slices.IndexFunc(plan.increments, func(object archive.Object) bool { return object.Name >= nextChain }); index >= 0 {
		plan.increments, plan.hasLaterChain = plan.increments[:index], true
	}
	if index := findLastIndex(p.catalog.Runs, func(run record) bool { return run.Last.chain == source.position.chain }); index >= 0 {
		// Only the catalog shows that the last increments are lost. The read of this object fails.
		last := p.catalog.Runs[index].Last
		if count := len(plan.increments); source.position.isBefore(last) && (count == 0 || plan.increments[count-1].Name < last.getIncrementName()) {
			plan.increments = append(plan.increments, archive.Object{Name: last.getIncrementName(), SizeBytes: unlistedSizeBytes})
		}
	}
	cuts, isLatest := listCuts(source.manifest), p.untilTime == LatestTime
	if !isLatest {
		plan.increments = p.trimUnreadableTail(plan.increments)
	}
	for plan.completeCount = len(plan.increments); plan.completeCount > 0; plan.completeCount-- {
		last, err := p.repository.readIncrement(plan.increments[plan.completeCount-1])
		switch err = p.repository.confirmDamage(err); {
		case errors.Is(err, errUnusable):
			plan.tailError = err
			continue
		case err != nil:
			return plan, err
		}
		if len(last.Cuts) > 0 {
			if last.CompleteTime > plan.latestTime {
				cuts, plan.latestTime = last.Cuts, last.CompleteTime
			}
			break
		}
	}
	if isLatest && plan.tailError != nil {
		return plan, fmt.Errorf("%w; the backup can be restored with --until %s", plan.tailError, formatExactTime(plan.latestTime))
	}
	if plan.IsSealed = isLatest && areSealed(cuts); !isLatest {
		plan.increments = plan.increments[:plan.completeCount]
	}
	return plan, nil
}

// trimUnreadableTail removes the last of increments whose first read fails, if an earlier one reaches untilTime. The replay ends there at the latest.
func (p *RestorePoint) trimUnreadableTail(increments []archive.Object) []archive.Object {
	for index, object := range slices.Backward(increments) {
		// A store that is down fails every read.
		if len(increments)-index > maxRunLength {
			break
		}
		increment, err := p.repository.disableRetries().readIncrement(object)
		if err != nil || len(increment.Cuts) == 0 {
			continue
		}
		if increment.CompleteTime >= p.untilTime {
			return increments[:index+1]
		}
		break
	}
	return increments
}

// prefetchCount increments are read ahead of the replay.
const prefetchCount = 4

// readIncrements passes the increments to consume, in order, until that returns true. isLast marks the last with cuts.
func (p *RestorePoint) readIncrements(consume func(increment *meridianv1.BackupIncrement, isLast bool) (isDone bool, err error)) error {
	type result struct {
		increment *meridianv1.BackupIncrement
		err       error
	}
	var results []chan result
	expected, reachedTime := p.base.position, p.base.getTime()
	for index, object := range p.increments {
		for next := index + len(results); next < len(p.increments) && len(results) < prefetchCount; next++ {
			pending := make(chan result, 1)
			results = append(results, pending)
			go func(object archive.Object) {
				increment, err := p.repository.readIncrement(object)
				pending <- result{increment, err}
			}(p.increments[next])
		}
		read := <-results[0]
		results = results[1:]
		if expected = expected.getNext(); object.Name != expected.getIncrementName() {
			read.err = p.repository.confirmDamage(newMissingObjectError(expected.getIncrementName()))
		} else if read.err == nil && read.increment.ClusterId != p.ClusterID {
			read.err = unusableError{fmt.Errorf("%s is of cluster %s, expected %s", object.Name, read.increment.ClusterId, p.ClusterID)}
		}
		switch {
		case errors.Is(read.err, errUnusable) && reachedTime >= p.untilTime:
			// The time is that of the base, which needs no increment.
			return nil
		case errors.Is(read.err, errUnusable):
			return fmt.Errorf("%w; the backup can be restored with --until %s", read.err, formatExactTime(reachedTime))
		case read.err != nil:
			return read.err
		}
		reachedTime = max(reachedTime, read.increment.CompleteTime)
		if isDone, err := consume(read.increment, index == p.completeCount-1); isDone || err != nil {
			return err
		}
	}
	return nil
}
