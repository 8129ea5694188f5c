package checker

import (
	"context"
	"errors"
	"math"
	"sort"
	"sync"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

const (
	maxFeedCount = 8
	// coresPerFeed is the number of cores that one feed keeps busy. Slices cost the ledger more CPU.
	coresPerFeed = 8
	// sliceActionCount is the intended size of a slice, and maxSliceBatchCount bounds what it buffers.
	sliceActionCount   = 30_000
	maxSliceBatchCount = 4096
	maxSliceDuration   = time.Second
)

// feedFunction is client.Client.Feed.
type feedFunction func(context.Context, *meridianv1.FeedRequest, func(*meridianv1.FeedBatch) error) error

// historySlice is the transactions up to lastTimestamp that follow the previous slice.
type historySlice struct {
	lastTimestamp int64
	batches       chan []*meridianv1.TransactionRecord
	// These may be read once batches is closed. No transaction lies between lastTimestamp and
	// nextTimestamp. err is errSliceEnded unless the feed failed or reached the present.
	nextTimestamp int64
	err           error
}

var errSliceEnded = errors.New("end of the slice")

// slicePlan divides the history after startTimestamp into slices of one duration, and an unbounded one
// beyond lastTimestamp. With a duration of 0 it is one slice.
type slicePlan struct {
	startTimestamp, lastTimestamp int64
	duration                      time.Duration
	feedCount                     int
}

// readFeedAfter passes the batches after timestamp to consume, up to the present. It tries a position first, because the first
// release ignores start_timestamp. A restored cluster refuses that position between the cut of its backup and its start.
func readFeedAfter(ctx context.Context, feed feedFunction, timestamp int64, consume func(*meridianv1.FeedBatch) error) error {
	after, hasBatch := &meridianv1.Position{Timestamp: timestamp, TransactionId: math.MaxUint64}, false
	err := feed(ctx, &meridianv1.FeedRequest{After: after, StopAtPresent: true}, func(batch *meridianv1.FeedBatch) error {
		hasBatch = true
		return consume(batch)
	})
	if hasBatch || client.GetCode(err) != meridianv1.Code_CODE_INVALID_ARGUMENT {
		return err
	}
	return feed(ctx, &meridianv1.FeedRequest{StartTimestamp: timestamp + 1, StopAtPresent: true}, consume)
}

// planSlices chooses the time in which the recorded clients committed about sliceActionCount actions.
func (r *recordSet) planSlices(startTimestamp int64) slicePlan {
	firstTimestamp, lastTimestamp, actionCount := never, int64(0), int64(0)
	for index := range r.calls {
		if c := &r.calls[index]; c.kind == callAction && c.succeeded() {
			firstTimestamp, lastTimestamp, actionCount = min(firstTimestamp, c.timestamp), max(lastTimestamp, c.timestamp), actionCount+1
		}
	}
	if actionCount < 2*sliceActionCount || r.parallelism <= coresPerFeed {
		return slicePlan{startTimestamp: startTimestamp}
	}
	duration := time.Duration((lastTimestamp-firstTimestamp)/(actionCount/sliceActionCount)) + time.Millisecond
	return slicePlan{startTimestamp, lastTimestamp, min(duration, maxSliceDuration), min(r.parallelism/2+1, maxFeedCount)}
}

// streamHistory passes the history up to the present to consume. One feed is bound by one core at each
// end, so it reads consecutive slices of time with several feeds at once.
func streamHistory(ctx context.Context, feed feedFunction, plan slicePlan, consume func([]*meridianv1.TransactionRecord) error) error {
	if plan.duration == 0 {
		return readFeedAfter(ctx, feed, plan.startTimestamp, func(batch *meridianv1.FeedBatch) error { return consume(batch.Records) })
	}
	var readers sync.WaitGroup
	defer readers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var pending []*historySlice
	startSlice := func(startTimestamp, lastTimestamp int64) {
		slice := &historySlice{lastTimestamp: lastTimestamp, batches: make(chan []*meridianv1.TransactionRecord, maxSliceBatchCount)}
		pending = append(pending, slice)
		readers.Go(func() { slice.readFeed(ctx, feed, startTimestamp) })
	}
	startSlice(plan.startTimestamp, plan.startTimestamp) // This one only finds the first transaction.
	for {
		oldest := pending[0]
		for records := range oldest.batches {
			if err := consume(records); err != nil {
				return err
			}
		}
		if !errors.Is(oldest.err, errSliceEnded) {
			return oldest.err
		}
		for len(pending) <= plan.feedCount && pending[len(pending)-1].lastTimestamp != never {
			start := max(pending[len(pending)-1].lastTimestamp, oldest.nextTimestamp-1)
			end := start + int64(plan.duration)
			if end > plan.lastTimestamp {
				end = never
			}
			startSlice(start, end)
		}
		pending = pending[1:]
	}
}

func (s *historySlice) readFeed(ctx context.Context, feed feedFunction, startTimestamp int64) {
	defer close(s.batches)
	s.err = readFeedAfter(ctx, feed, startTimestamp, func(batch *meridianv1.FeedBatch) error {
		count := sort.Search(len(batch.Records), func(index int) bool { return batch.Records[index].Timestamp > s.lastTimestamp })
		if count > 0 {
			select {
			case s.batches <- batch.Records[:count]:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		if s.nextTimestamp = batch.GetPosition().GetTimestamp(); count < len(batch.Records) {
			s.nextTimestamp = batch.Records[count].Timestamp
		}
		if s.nextTimestamp > s.lastTimestamp {
			return errSliceEnded
		}
		return nil
	})
}
