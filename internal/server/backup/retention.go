package backup

import (
	"cmp"
	"context"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// pruneInterval is the least time between two calls of prune that follow failed writes.
const pruneInterval = 30 * time.Second

// startPruning applies the retention in the background if a write has failed, since no base completes at a full location.
func (f *follower) startPruning(ctx context.Context) {
	if !f.hasWriteFailed || ctx.Err() != nil || time.Since(f.pruneTime) < pruneInterval || f.isPruning.Swap(true) {
		return
	}
	f.hasWriteFailed, f.pruneTime = false, time.Now()
	clusterID := f.reader.view.clusterID
	f.reader.notifications.Go(func() {
		defer f.isPruning.Store(false)
		f.applyRetention(ctx, clusterID, f.reader.cluster.readTime(ctx))
	})
}

// applyRetention prunes the location as of clusterTime, unless it is of another cluster than clusterID.
// For 0 it keeps every base. It is safe on any goroutine.
func (f *follower) applyRetention(ctx context.Context, clusterID string, clusterTime int64) {
	var oldestTime int64
	if f.Retention > 0 {
		oldestTime = clusterTime - int64(f.Retention)
	}
	// A failed listing ends the attempt, since the location may be of another cluster after an outage.
	source := repository{readRetryingStore{f.repository.store, ctx}}
	state, err := source.readState()
	if err = cmp.Or(err, state.verifyClusterID(clusterID)); err == nil {
		err = source.prune(oldestTime)
	}
	if err != nil {
		f.Logger.Warn("deleting old objects failed; it is tried again after the next base or failed write", "error", err)
	}
}

// readTime returns the cluster's time, or 0 if no leader gives it. The local clock may be ahead, and must not shorten the retention.
func (c *Cluster) readTime(ctx context.Context) int64 {
	ctx, cancel := context.WithTimeout(ctx, 2*callTimeout)
	defer cancel()
	view, err := c.findShards(ctx)
	if err != nil {
		return 0
	}
	for _, found := range view.leaders {
		if !found.isKnown() {
			continue
		}
		if cut, err := found.client.GetLogPosition(ctx, &meridianv1.GetLogPositionRequest{Shard: found.shard}); err == nil {
			return cut.Time
		}
	}
	return 0
}
