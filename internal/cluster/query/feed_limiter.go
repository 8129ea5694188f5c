package query

import (
	"context"
	"time"
)

const (
	// A feed reserves memory for a batch above maxUnreservedBytes as stored, which is one large transaction.
	maxUnreservedBytes = 2 * maxFeedBatchBytes
	// A transaction is copied storedCopyCount times between its shards and the caller. Its decoded effects take up to
	// decodedFactor times its stored size, and those of the largest transaction about maxDecodedBytes.
	storedCopyCount, decodedFactor, maxDecodedBytes = 3, 25, 16 << 20
)

// FeedMemory is the reservation of one feed for its large transactions. Its owner releases it after the end of the feed.
type FeedMemory interface {
	// Reserve reports whether the feed holds sizeBytes, or gets them within timeout. Otherwise the feed stays queued. A
	// feed that holds less gets the rest at once.
	Reserve(sizeBytes int, timeout time.Duration) bool
	// Release returns what the feed holds, if anything.
	Release()
}

type feedMemoryKey struct{}

// WithFeedMemory returns a context for one call of Service.Feed, which then obeys memory.
func WithFeedMemory(ctx context.Context, memory FeedMemory) context.Context {
	return context.WithValue(ctx, feedMemoryKey{}, memory)
}

// tryReserveMemory reports whether the feed may hold a transaction of storedBytes.
func (f *feed) tryReserveMemory(storedBytes int) bool {
	return f.memory == nil || storedBytes <= maxUnreservedBytes ||
		f.memory.Reserve(storedCopyCount*storedBytes+min(decodedFactor*storedBytes, maxDecodedBytes), feedPollInterval)
}

func (f *feed) releaseMemory() {
	if f.memory != nil {
		f.memory.Release()
	}
}

// admitRound reports whether the round after the timestamp queuedThrough may run. A large record is read only once all
// before it are sent, so the feed holds one large transaction at a time, and the sender holds no reservation meanwhile.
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
	isAdmitted = f.tryReserveMemory(sizeBytes)
	f.hasRoundReservation = f.hasRoundReservation || isAdmitted && sizeBytes > maxUnreservedBytes
	return isAdmitted, nil
}

// releaseRound ends the reservation of admitRound once the queued records are sent. The sender does that too, unless the
// transaction was before the feed's position.
func (f *feed) releaseRound(ctx context.Context) error {
	if !f.hasRoundReservation {
		return nil
	}
	if err := f.queue.waitUntilSent(ctx); err != nil {
		return err
	}
	f.hasRoundReservation = false
	f.releaseMemory()
	return nil
}
