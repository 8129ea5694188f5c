package query

import "context"

// LargeRecordLimiter bounds the feeds that hold a transaction above feedRoundBytes. Each value serves one feed.
type LargeRecordLimiter interface {
	// TryAcquirePermit queues the feed unless it is queued, and reports whether it has a permit. It must not block.
	TryAcquirePermit() bool
	// ReleasePermit follows the transmission of the transaction. A feed that ends earlier does not call it.
	ReleasePermit()
}

type limiterKey struct{}

// WithLargeRecordLimiter returns a context for one call of Service.Feed, which then obeys limiter.
func WithLargeRecordLimiter(ctx context.Context, limiter LargeRecordLimiter) context.Context {
	return context.WithValue(ctx, limiterKey{}, limiter)
}

// admitRound reports whether the round after the timestamp queuedThrough may run. A large record is read only once all
// before it are sent, so the feed holds one large transaction at a time.
func (f *feed) admitRound(ctx context.Context, queuedThrough int64) (isAdmitted bool, err error) {
	var sizeBytes int
	for _, cursor := range f.cursors {
		if cursor.through == queuedThrough {
			sizeBytes += cursor.largeRecordBytes
		}
	}
	if sizeBytes == 0 {
		return true, nil
	}
	if err := f.queue.waitUntilSent(ctx); err != nil {
		return false, err
	}
	if f.limiter == nil || sizeBytes <= feedRoundBytes {
		return true, nil
	}
	f.hasPermit = f.limiter.TryAcquirePermit()
	return f.hasPermit, nil
}

// releasePermit releases the feed's permit, if it has one, once the queued records are sent.
func (f *feed) releasePermit(ctx context.Context) error {
	if !f.hasPermit {
		return nil
	}
	if err := f.queue.waitUntilSent(ctx); err != nil {
		return err
	}
	f.hasPermit = false
	f.limiter.ReleasePermit()
	return nil
}
