package query

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	// maxConcurrentShardCount bounds the calls that one query has in flight.
	maxConcurrentShardCount = 64
	// A long query retries a call for retryTimeout, which outlasts an election.
	retryTimeout  = 30 * time.Second
	retryInterval = 100 * time.Millisecond
	// maxMergeAttemptCount bounds how often an audit or an export takes its checkpoints.
	maxMergeAttemptCount = 5
)

// listShardSlots returns the slots of each shard in the node's slot map, which may be outdated.
func (s *Service) listShardSlots() []command.SlotRange {
	var ranges []command.SlotRange
	for _, shardRange := range s.cluster.GetSlotMap().Ranges {
		ranges = append(ranges, shardRange.Slots)
	}
	return ranges
}

// queryAllSlots covers every slot once with concurrent calls of query, and returns their results in slot
// order. query asks the shard of slots.First, and returns that shard's slots. If the shard has split,
// query is called again for the rest, so the slot map is only a hint. A merged shard may answer for several ranges.
func queryAllSlots[T any](ctx context.Context, ranges []command.SlotRange, concurrency int, query func(context.Context, command.SlotRange) (T, command.SlotRange, error)) ([]T, error) {
	results := make([][]T, len(ranges))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for index, slots := range ranges {
		group.Go(func() error {
			for slots.First <= slots.Last {
				result, owned, err := query(ctx, slots)
				if err != nil {
					return err
				}
				results[index], slots.First = append(results[index], result), owned.Last+1
			}
			return nil
		})
	}
	err := group.Wait()
	return slices.Concat(results...), err
}

// errShardsMerged reports that two shards have merged between the calls that asked them.
var errShardsMerged = newError(meridianv1.Code_CODE_UNAVAILABLE, "two shards have merged while their checkpoints were taken")

// queryEachShardOnce is queryAllSlots for replies that describe whole shards. It returns one for each shard, and passes each
// to accept when it arrives. It fails with errShardsMerged unless their slots cover every slot once.
func (s *Service) queryEachShardOnce(
	ctx context.Context, concurrency int, query func(context.Context, command.Slot) (*shardReply, error), accept func(*shardReply) error,
) ([]*shardReply, error) {
	replies, err := queryAllSlots(ctx, s.listShardSlots(), concurrency, func(ctx context.Context, slots command.SlotRange) (*shardReply, command.SlotRange, error) {
		reply, err := query(ctx, slots.First)
		if err != nil {
			return nil, slots, err
		}
		if reply.slots.First != slots.First {
			// The call for the shard's first slot stands for it.
			return nil, reply.slots, nil
		}
		return reply, reply.slots, accept(reply)
	})
	if err != nil {
		return nil, err
	}
	replies = slices.DeleteFunc(replies, func(reply *shardReply) bool { return reply == nil })
	var nextSlot command.Slot
	for _, reply := range replies {
		if reply.slots.First != nextSlot {
			return nil, errShardsMerged
		}
		nextSlot = reply.slots.Last + 1
	}
	if nextSlot != command.SlotCount {
		return nil, errShardsMerged
	}
	return replies, nil
}

// repeatAfterMerges calls attempt again while it returns errShardsMerged, up to maxMergeAttemptCount times.
func repeatAfterMerges(attempt func() error) error {
	err := attempt()
	for count := 1; count < maxMergeAttemptCount && errors.Is(err, errShardsMerged); count++ {
		err = attempt()
	}
	return err
}

// queryShardWithRetries is queryShard for a feed or an audit, which goes on across a failover. A call that times out
// gets twice the time, because a slow link or archive would otherwise fail each attempt.
func (s *Service) queryShardWithRetries(ctx context.Context, to target, request shardRequest, callTimeout time.Duration) (*shardReply, error) {
	var firstFailure time.Time
	for timeout := callTimeout; ; {
		callContext, cancel := context.WithTimeout(ctx, timeout)
		reply, err := s.queryShard(callContext, to, request)
		cancel()
		if firstFailure.IsZero() {
			firstFailure = time.Now()
		}
		if err == nil || isCredentialRefused(err) || time.Since(firstFailure) > retryTimeout || s.sleep(ctx, retryInterval) != nil {
			return reply, err
		}
		if convertError(err).Code == meridianv1.Code_CODE_DEADLINE_EXCEEDED {
			timeout *= 2
		}
		timeout = max(callTimeout, min(timeout, retryTimeout-time.Since(firstFailure)))
	}
}
