package query

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dovetailforge/meridian/internal/cluster/query/tally"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/command/effect"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

const (
	// rowScanTimeout allows for a shard of a billion items.
	rowScanTimeout = 10 * time.Minute
	// The shards scan their rows in up to scanWaveCount successive groups.
	scanWaveCount          = 8
	minConcurrentScanCount = 3
)

// Cut is the sum of all shards' tallies after exactly the transactions up to Timestamp.
type Cut struct {
	Tally      *tally.Tally
	Timestamp  int64
	ShardCount int
}

// cutBuilder adds tallies to a Cut from several goroutines.
type cutBuilder struct {
	service *Service
	mutex   sync.Mutex
	cut     Cut
}

// TallyCut returns a cut that includes every transaction that was acknowledged before the call.
//
// It holds nothing. Each shard tallies a checkpoint, taken at its own instant, and undoes the records that
// are later than the checkpoint's closed timestamp. The histories then bring all shards forward to the
// highest of the checkpoints' clocks.
func (s *Service) TallyCut(ctx context.Context) (Cut, error) {
	builder := cutBuilder{service: s, cut: Cut{Tally: tally.New()}}
	// A scan keeps a core busy, so only a few shards scan at a time.
	ranges := s.listShardSlots()
	snapshots, err := queryAllSlots(ctx, ranges, min(s.concurrency, max(minConcurrentScanCount, len(ranges)/scanWaveCount)), builder.addSnapshot)
	if err != nil {
		return Cut{}, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(s.concurrency)
	for _, snapshot := range snapshots {
		group.Go(func() error { return builder.rollForward(ctx, snapshot.slots, snapshot.through) })
	}
	err = group.Wait()
	builder.cut.ShardCount = len(snapshots)
	return builder.cut, err
}

func (b *cutBuilder) addSnapshot(ctx context.Context, slots command.SlotRange) (*shardReply, command.SlotRange, error) {
	to := target{slot: slots.First, class: routing.ClassBulk, barrier: command.BarrierCheckpoint}
	reply, err := b.service.queryShardWithRetries(ctx, to, shardRequest{operation: operationTallyRows}, rowScanTimeout)
	if err != nil {
		return nil, slots, err
	}
	if reply.slots.First != slots.First || reply.slots.Last > slots.Last {
		return nil, slots, fmt.Errorf("the shard of slot %d has slots %v, expected at most %v; a split is in progress", slots.First, reply.slots, slots)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.cut.Timestamp = max(b.cut.Timestamp, reply.clock)
	return &shardReply{slots: reply.slots, through: reply.through}, reply.slots, b.cut.Tally.AddEncoded(reply.tally)
}

// rollForward adds the effects on slots that are later than the timestamp after, up to that of the cut.
func (b *cutBuilder) rollForward(ctx context.Context, slots command.SlotRange, after int64) error {
	for end := b.cut.Timestamp; after < end; {
		to := target{slot: slots.First, class: routing.ClassBulk, barrier: command.BarrierClosed, timestamp: end}
		request := shardRequest{operation: operationTallyHistory, slots: slots, minTimestamp: after + 1, maxTimestamp: end, limit: maxScanBytes}
		reply, err := b.service.queryShardWithRetries(ctx, to, request, defaultCallTimeout)
		if err != nil {
			return err
		}
		b.mutex.Lock()
		err = b.cut.Tally.AddEncoded(reply.tally)
		b.mutex.Unlock()
		if err == nil && reply.slots.Last < slots.Last {
			// The shard has split since its snapshot.
			err = b.rollForward(ctx, command.SlotRange{First: reply.slots.Last + 1, Last: slots.Last}, after)
			slots.Last = reply.slots.Last
		}
		if err != nil {
			return err
		}
		after = reply.through
	}
	return nil
}

func (s *Source) tallyRows(reply *shardReply) error {
	if s.Rows == nil {
		return errors.New("a tally of the rows needs a checkpoint barrier")
	}
	total := tally.New()
	total.AddRows(s.Rows, s.Slots)
	reply.through = s.ClosedTimestamp
	return s.tallyRecords(total, s.Slots, s.ClosedTimestamp, math.MaxInt64, tally.Backward, reply)
}

func (s *Source) tallyHistory(request *shardRequest, reply *shardReply) error {
	if err := s.limitScan(request, reply); err != nil {
		return err
	}
	return s.tallyRecords(tally.New(), intersectSlots(request.slots, s.Slots), request.minTimestamp-1, reply.through, tally.Forward, reply)
}

// tallyRecords adds the effects on slots with timestamps above after and at most through to total, and
// puts total in reply.
func (s *Source) tallyRecords(total *tally.Tally, slots command.SlotRange, after, through int64, direction tally.Direction, reply *shardReply) error {
	var decoder history.Decoder
	err := s.History.Scan(after, through, func(entry history.Entry) error {
		decoder.Reset()
		record, err := decoder.Decode(entry)
		if err == nil {
			err = effect.CheckTypes(record)
		}
		if err == nil && trimToSlots(record, slots) {
			total.AddRecord(record, direction)
		}
		return err
	})
	if err == nil {
		reply.tally, err = total.Encode()
	}
	return err
}
