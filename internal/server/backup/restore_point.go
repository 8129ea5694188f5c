package backup

import (
	"context"
	"errors"
	"fmt"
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

// RestorePoint is a time to which a continuous backup can be restored.
type RestorePoint struct {
	ClusterID string
	// IsSealed is true if the cluster was sealed by then, so that the point lacks no action.
	IsSealed bool

	repository repository
	base       *base
	untilTime  int64
	// increments follow the base. The replay ends in the first whose CompleteTime is at least untilTime, or else in the last.
	increments []archive.Object
}

// FindRestorePoint selects the base and the increments for untilTime, in Unix nanoseconds, in the continuous backup at location.
func FindRestorePoint(ctx context.Context, location string, untilTime int64) (_ *RestorePoint, err error) {
	point := &RestorePoint{untilTime: untilTime}
	if point.repository.store, err = archive.OpenStore(ctx, location); err != nil {
		return nil, err
	}
	// nextBase is the oldest after untilTime.
	var nextBase *base
	point.base, err = point.repository.findBase(func(candidate *base) bool {
		if candidate.getTime() > untilTime {
			nextBase = candidate
		}
		return nextBase != candidate
	})
	switch {
	case err != nil:
		return nil, err
	case point.base == nil && nextBase == nil:
		return nil, fmt.Errorf("%s has no complete base: it is not a complete backup", location)
	case point.base == nil:
		return nil, fmt.Errorf("the earliest time that can be restored is %s", FormatTime(nextBase.getTime()+int64(time.Microsecond)))
	}
	point.ClusterID = point.base.manifest.ClusterId
	latestTime, err := point.selectIncrements()
	if err != nil || untilTime == LatestTime || untilTime <= latestTime {
		return point, err
	}
	if nextBase != nil {
		return nil, fmt.Errorf("the backup has a gap: no time between %s and %s can be restored", FormatTime(latestTime), FormatTime(nextBase.getTime()))
	}
	return nil, fmt.Errorf("the latest time that can be restored is %s", FormatTime(latestTime))
}

// selectIncrements takes those of the base's chain up to the last with a cut, and returns the latest time that they reach.
func (p *RestorePoint) selectIncrements() (latestTime int64, err error) {
	if p.increments, err = p.repository.listIncrements(p.base.position.getNext()); err != nil {
		return 0, err
	}
	nextChain := position{chain: p.base.position.chain + 1}.getIncrementName()
	p.increments = slices.DeleteFunc(p.increments, func(object archive.Object) bool { return object.Name >= nextChain })
	cuts, latestTime, isLatest := listCuts(p.base.manifest), p.base.getTime(), p.untilTime == LatestTime
	for ; len(p.increments) > 0; p.increments = p.increments[:len(p.increments)-1] {
		last, err := p.repository.readIncrement(p.increments[len(p.increments)-1])
		if _, isDamaged := errors.AsType[permanentError](err); isDamaged && !isLatest {
			continue
		} else if err != nil {
			return 0, fmt.Errorf("%w; an earlier time may still be restored with --until", err)
		}
		if len(last.Cuts) > 0 {
			if last.CompleteTime > latestTime {
				cuts, latestTime = last.Cuts, last.CompleteTime
			}
			break
		}
	}
	p.IsSealed = isLatest && areSealed(cuts)
	return latestTime, nil
}

// prefetchCount increments are read ahead of the replay.
const prefetchCount = 4

// readIncrements passes the increments to consume, in order, until that returns true.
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
			go func() {
				increment, err := p.repository.readIncrement(p.increments[next])
				pending <- result{increment, err}
			}()
		}
		read := <-results[0]
		results = results[1:]
		if expected = expected.getNext(); object.Name != expected.getIncrementName() {
			read.err = fmt.Errorf("%s is missing", expected.getIncrementName())
		} else if read.err == nil && read.increment.ClusterId != p.ClusterID {
			read.err = fmt.Errorf("%s is of cluster %s, expected %s", object.Name, read.increment.ClusterId, p.ClusterID)
		}
		if read.err != nil {
			return fmt.Errorf("%w; the backup can be restored with --until %s", read.err, FormatTime(reachedTime))
		}
		reachedTime = max(reachedTime, read.increment.CompleteTime)
		if isDone, err := consume(read.increment, index == len(p.increments)-1); isDone || err != nil {
			return err
		}
	}
	return nil
}
