package query

import (
	"context"

	"golang.org/x/sync/semaphore"
)

const (
	// maxFeedQueueBytes of batches wait for the sender, so that the next round overlaps their transmission.
	maxFeedQueueBytes = 2 * feedRoundBytes
	feedQueueLength   = maxFeedQueueBytes / maxFeedBatchBytes
)

// feedQueue holds the batches of a feed until they are sent. A batch above maxFeedQueueBytes is alone in it.
type feedQueue struct {
	batches   chan encodedBatch
	freeBytes *semaphore.Weighted
}

func newFeedQueue() feedQueue {
	return feedQueue{make(chan encodedBatch, feedQueueLength), semaphore.NewWeighted(maxFeedQueueBytes)}
}

func getQueuedBytes(batch encodedBatch) int64 {
	return int64(min(getTotalBytes(batch.parts), maxFeedQueueBytes))
}

// addBatch waits until the queue has room for batch.
func (q feedQueue) addBatch(ctx context.Context, batch encodedBatch) error {
	if err := q.freeBytes.Acquire(ctx, getQueuedBytes(batch)); err != nil {
		return err
	}
	select {
	case q.batches <- batch:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// releaseBatch follows the transmission of batch.
func (q feedQueue) releaseBatch(batch encodedBatch) {
	q.freeBytes.Release(getQueuedBytes(batch))
	// The other batches of its round share the array of parts, and must not keep these bodies.
	clear(batch.parts)
}

// waitUntilSent returns once every queued record has been sent.
func (q feedQueue) waitUntilSent(ctx context.Context) error {
	err := q.freeBytes.Acquire(ctx, maxFeedQueueBytes)
	if err == nil {
		q.freeBytes.Release(maxFeedQueueBytes)
	}
	return err
}
