package query

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

const (
	// feedRoundBytes is about how much of the stored history one round reads from all shards together.
	feedRoundBytes   = 2 << 20
	minFeedScanBytes = 16 << 10
	// maxFeedBatchBytes of stored records fit a core's cache once they are decoded.
	maxFeedBatchBytes = 32 << 10
	// A record above largeRecordFactor times a shard's share of a round is read only when it is the next to send.
	largeRecordFactor = 2
	// largeRecordByteTime extends the timeout of that call, for a link of 1 Mbit/s.
	largeRecordByteTime = 8 * time.Microsecond
	// feedPollInterval is the pause after a round that reached the closed timestamp.
	feedPollInterval = 50 * time.Millisecond
	feedCallTimeout  = 2 * time.Second
	importKind       = ".import"
)

// feed merges the shards' histories into the serial order.
//
// A cursor has every part of its slots up to a timestamp that its shard has closed. The transactions up to
// the lowest of those timestamps are therefore whole, and none can appear before them later. A cursor is
// only a range of slots and a timestamp, so any replica of any shard that owns the slots can continue it.
type feed struct {
	service *Service
	// cursors is in slot order and covers all slots.
	cursors     []*feedCursor
	skippedKind string
	// position is that of the last batch, or of the request.
	position history.Position
	// endTimestamp is the last timestamp to send.
	endTimestamp int64
	// clock is the highest clock of any shard. The others are advanced to it, so that none holds the feed back.
	clock       int64
	queue       feedQueue
	mergeBuffer []feedPart
	// memory may be nil.
	memory              FeedMemory
	hasRoundReservation bool
}

type feedCursor struct {
	slots   command.SlotRange
	through int64
	// lastShardSlot is the last slot of the shard that has answered last. It is above slots after a merge.
	lastShardSlot command.Slot
	// hasBacklog is true if the shard had closed more than it returned.
	hasBacklog bool
	// largeRecordBytes, if it is not 0, is the size of the unread record at through + 1.
	largeRecordBytes int
	// parts has not been sent, and is in ascending order. It has all that slots have up to through, and nothing of other
	// slots, so a cursor can drop parts and read them again without regard to the other cursors.
	parts []feedPart
}

// Feed calls send with the committed transactions in serial order, until ctx ends, send fails, a shard
// stays unavailable or the request's end is reached. While the shards answer, it sends a batch at
// least every few tenths of a second, with or without records. The records are valid only during the call of send.
func (s *Service) Feed(ctx context.Context, request *meridianv1.FeedRequest, send func(*meridianv1.FeedBatch) error) error {
	clock, lineage, err := s.describeShards(ctx)
	if err == nil {
		err = s.validatePosition(ctx, lineage, request.GetAfter())
	}
	if err != nil {
		return err
	}
	f := &feed{service: s, position: importPosition(request.GetAfter()), endTimestamp: math.MaxInt64, clock: clock, queue: newFeedQueue()}
	f.memory, _ = ctx.Value(feedMemoryKey{}).(FeedMemory)
	if request.GetStopAtPresent() {
		f.endTimestamp = clock
	}
	if start := (history.Position{Timestamp: request.GetStartTimestamp()}); start.Compare(f.position) > 0 {
		f.position = start
	}
	if end := request.GetEndTimestamp(); end != 0 {
		f.endTimestamp = min(f.endTimestamp, max(end, 1)-1)
	}
	if request.GetSkipImports() {
		f.skippedKind = importKind
	}
	for _, slots := range s.listShardSlots() {
		f.cursors = append(f.cursors, &feedCursor{slots: slots, through: max(f.position.Timestamp, 1) - 1})
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sender := feedSender{feed: f, send: send, lineage: lineage, originalID: s.computeOriginalID(lineage), position: f.position, credentialID: request.GetCredentialId()}
	var producer errgroup.Group
	producer.Go(func() error {
		defer close(f.queue.batches)
		return f.produceBatches(ctx)
	})
	for encoded := range f.queue.batches {
		if err := sender.sendReservedBatch(ctx, encoded); err != nil {
			cancel()
			_ = producer.Wait()
			return err
		}
		f.queue.releaseBatch(encoded)
	}
	return producer.Wait()
}

func (f *feed) produceBatches(ctx context.Context) error {
	// stalledTime omits the time that the feed waits for its reader.
	var stalledTime time.Duration
	for {
		previous, startTime := f.findSlowestCursor().through, f.service.runtime.MonotonicTime()
		// A round that is not admitted still sends an empty batch, so that the caller does not time out.
		isAdmitted, err := f.admitRound(ctx, previous)
		if isAdmitted {
			err = f.advanceCursors(ctx, previous)
		}
		if err != nil {
			return err
		}
		slowest := f.findSlowestCursor()
		// Without a higher clock on any shard, there is nothing to wait for.
		if !isAdmitted || slowest.through > previous || slowest.hasBacklog || slowest.through >= min(f.clock, f.endTimestamp) {
			stalledTime = 0
		} else if stalledTime += f.service.runtime.MonotonicTime() - startTime + feedPollInterval; stalledTime > retryTimeout {
			return newError(meridianv1.Code_CODE_UNAVAILABLE, "the shard of slot %d has waited for %v for the decision of a transaction after timestamp %d",
				slowest.slots.First, retryTimeout, slowest.through)
		}
		if err := f.queueBatches(ctx, slowest.through); err != nil || slowest.through >= f.endTimestamp {
			return err
		}
		if slowest.through > previous {
			if err := f.releaseRound(ctx); err != nil {
				return err
			}
		}
		if !slowest.hasBacklog && isAdmitted {
			if err := f.service.sleep(ctx, feedPollInterval); err != nil {
				return err
			}
		}
	}
}

func (f *feed) findSlowestCursor() *feedCursor {
	return slices.MinFunc(f.cursors, func(left, right *feedCursor) int { return cmp.Compare(left.through, right.through) })
}

// advanceCursors runs one round: each cursor that has few unsent parts reads more. The parts up to the timestamp queuedThrough
// are queued.
func (f *feed) advanceCursors(ctx context.Context, queuedThrough int64) error {
	scanBytes := max(minFeedScanBytes, feedRoundBytes/len(f.cursors))
	remainders, clocks := make([]*feedCursor, len(f.cursors)), make([]int64, len(f.cursors))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(f.service.concurrency)
	for index, cursor := range f.cursors {
		if cursor.through < f.endTimestamp && getTotalBytes(cursor.parts) < scanBytes/2 && (cursor.largeRecordBytes == 0 || cursor.through == queuedThrough) {
			group.Go(func() (err error) {
				remainders[index], clocks[index], err = f.advanceCursor(ctx, cursor, scanBytes)
				return err
			})
		}
	}
	err := group.Wait()
	for index, remainder := range slices.Backward(remainders) {
		if remainder != nil {
			f.cursors = slices.Insert(f.cursors, index+1, remainder)
		}
	}
	f.joinMergedCursors()
	f.clock = max(f.clock, slices.Max(clocks))
	return err
}

// joinMergedCursors leaves one cursor for each merged shard, which would otherwise send its records to each. The cursor that is
// ahead drops its later parts, which are unsent.
func (f *feed) joinMergedCursors() {
	for index := len(f.cursors) - 1; index > 0; index-- {
		left, right := f.cursors[index-1], f.cursors[index]
		if left.lastShardSlot < right.slots.Last {
			continue
		}
		through := min(left.through, right.through)
		lists := [][]feedPart{left.parts[:left.countPartsThrough(through)], right.parts[:right.countPartsThrough(through)]}
		totalCount := len(lists[0]) + len(lists[1])
		*left = feedCursor{
			slots: command.SlotRange{First: left.slots.First, Last: right.slots.Last}, through: through, hasBacklog: true,
			parts: mergeParts(lists, make([]feedPart, totalCount), make([]feedPart, totalCount)),
		}
		f.cursors = slices.Delete(f.cursors, index, index+1)
	}
}

// splitAfter moves the slots above lastSlot, with their share of the unsent parts, to a new cursor.
func (c *feedCursor) splitAfter(lastSlot command.Slot) *feedCursor {
	upper := &feedCursor{slots: command.SlotRange{First: lastSlot + 1, Last: c.slots.Last}, through: c.through, hasBacklog: true}
	c.slots.Last = lastSlot
	c.parts, upper.parts = selectParts(c.parts, c.slots), selectParts(c.parts, upper.slots)
	return upper
}

func (c *feedCursor) countPartsThrough(timestamp int64) int {
	return sort.Search(len(c.parts), func(index int) bool { return c.parts[index].Timestamp > timestamp })
}

// advanceCursor reads the next parts of cursor, and returns the shard's clock. If the shard has split, it
// also returns a new cursor for the slots that left.
func (f *feed) advanceCursor(ctx context.Context, cursor *feedCursor, scanBytes int) (remainder *feedCursor, clock int64, err error) {
	to := target{slot: cursor.slots.First, class: routing.ClassBulk, barrier: command.BarrierAdvance, timestamp: f.clock}
	if cursor.hasBacklog {
		to.barrier = command.BarrierNone
	}
	request := shardRequest{operation: operationScan, minTimestamp: cursor.through + 1, maxTimestamp: f.endTimestamp, limit: scanBytes, kind: f.skippedKind}
	if cursor.largeRecordBytes == 0 {
		request.maxRecordBytes = largeRecordFactor * scanBytes
	} else {
		request.maxTimestamp = request.minTimestamp
	}
	reply, err := f.service.queryShardWithRetries(ctx, to, request, feedCallTimeout+time.Duration(cursor.largeRecordBytes)*largeRecordByteTime)
	if err != nil {
		return nil, 0, err
	}
	if cursor.lastShardSlot = reply.slots.Last; reply.slots.Last < cursor.slots.Last {
		remainder = cursor.splitAfter(reply.slots.Last)
	}
	cursor.parts = slices.Grow(cursor.parts, len(reply.entries))
	for _, entry := range reply.entries {
		if entry.Compare(f.position) > 0 {
			cursor.parts = append(cursor.parts, feedPart{entry, cursor.slots})
		}
	}
	cursor.through, cursor.hasBacklog, cursor.largeRecordBytes = reply.through, reply.through < reply.closedTimestamp, reply.largeRecordBytes
	return remainder, reply.clock, nil
}

// takeParts removes the parts up to the timestamp through from the cursors, and returns them in ascending
// order. The parts of one transaction are in slot order.
func (f *feed) takeParts(through int64) []feedPart {
	lists, totalCount := make([][]feedPart, len(f.cursors)), 0
	for index, cursor := range f.cursors {
		count := cursor.countPartsThrough(through)
		lists[index], totalCount = cursor.parts[:count], totalCount+count
	}
	f.mergeBuffer = slices.Grow(f.mergeBuffer[:0], totalCount)[:totalCount]
	merged := mergeParts(lists, make([]feedPart, totalCount), f.mergeBuffer)
	clear(f.mergeBuffer)
	for index, cursor := range f.cursors {
		cursor.parts = slices.Delete(cursor.parts, 0, len(lists[index]))
	}
	return merged
}

// mergeParts merges one or more ascending lists into the start of output, and returns that. Equal positions keep the
// order of their lists. output and buffer each have room for all parts.
func mergeParts(lists [][]feedPart, output, buffer []feedPart) []feedPart {
	merged := output[:0]
	if len(lists) == 1 {
		return append(merged, lists[0]...)
	}
	left := mergeParts(lists[:len(lists)/2], buffer, output)
	right := mergeParts(lists[len(lists)/2:], buffer[len(left):], output)
	for len(left) > 0 && len(right) > 0 {
		if left[0].Compare(right[0].Position) <= 0 {
			merged, left = append(merged, left[0]), left[1:]
		} else {
			merged, right = append(merged, right[0]), right[1:]
		}
	}
	return append(append(merged, left...), right...)
}

// queueBatches queues the transactions up to the timestamp through, in at least one batch.
func (f *feed) queueBatches(ctx context.Context, through int64) error {
	parts := f.takeParts(through)
	var startIndex, sizeBytes int
	for index, part := range parts {
		if sizeBytes += part.getSizeBytes(); sizeBytes > maxFeedBatchBytes && index > startIndex && part.Position != f.position {
			if err := f.queueBatch(ctx, parts[startIndex:index]); err != nil {
				return err
			}
			startIndex, sizeBytes = index, part.getSizeBytes()
		}
		f.position = part.Position
	}
	if end := (history.Position{Timestamp: through, TransactionID: math.MaxUint64}); end.Compare(f.position) > 0 {
		f.position = end
	}
	return f.queueBatch(ctx, parts[startIndex:])
}

func (f *feed) queueBatch(ctx context.Context, parts []feedPart) error {
	return f.queue.addBatch(ctx, encodedBatch{parts, f.position})
}
