package query

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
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
	mutex sync.Mutex
	cut   Cut
}

// TallyCut returns a cut that includes every transaction that was acknowledged before the call.
//
// It holds nothing. Each shard tallies a checkpoint, taken at its own instant, and undoes the records that
// are later than the checkpoint's closed timestamp. The histories then bring all shards forward to the
// highest of the checkpoints' clocks.
func (s *Service) TallyCut(ctx context.Context) (Cut, error) {
	var builder cutBuilder
	var snapshots []*shardReply
	err := repeatAfterMerges(func() (err error) {
		builder.cut = Cut{Tally: tally.New()}
		mergeCount := s.countKnownMerges()
		snapshots, err = s.queryEachShardOnce(ctx, s.getScanConcurrency(len(s.listShardSlots())), s.tallyCheckpoint, builder.addSnapshot)
		if err != nil {
			return err
		}
		return s.verifyUnmerged(ctx, snapshots, mergeCount)
	})
	if err != nil {
		return Cut{}, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(s.concurrency)
	for _, snapshot := range snapshots {
		group.Go(func() error {
			return s.tallyInterval(ctx, operationTallyHistory, snapshot.slots, snapshot.through, builder.cut.Timestamp, builder.addEncoded)
		})
	}
	err = group.Wait()
	builder.cut.ShardCount = len(snapshots)
	return builder.cut, err
}

func (s *Service) tallyCheckpoint(ctx context.Context, slot command.Slot) (*shardReply, error) {
	to := target{slot: slot, class: routing.ClassBulk, barrier: command.BarrierCheckpoint}
	return s.queryShardWithRetries(ctx, to, shardRequest{operation: operationTallyRows}, rowScanTimeout)
}

// verifyUnmerged returns errShardsMerged if a shard, or one that was split from it, has merged since its snapshot. Later splits may
// have restored the slots, but supply counters have then moved. See journal/bugs/audit-across-a-merge-and-a-split.md.
// mergeCount is the result of countKnownMerges before the snapshots.
func (s *Service) verifyUnmerged(ctx context.Context, snapshots []*shardReply, mergeCount int64) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(s.concurrency)
	for _, snapshot := range snapshots {
		group.Go(func() error {
			for slot := snapshot.slots.First; slot <= snapshot.slots.Last; {
				to := target{slot: slot, class: routing.ClassBulk}
				present, err := s.queryShardWithRetries(ctx, to, shardRequest{operation: operationGetClock}, defaultCallTimeout)
				if err != nil {
					return err
				}
				if s.mayHaveMerged(snapshot.next, present.next, slot == snapshot.slots.First, mergeCount) {
					return errShardsMerged
				}
				slot = present.slots.Last + 1
			}
			return nil
		})
	}
	return group.Wait()
}

// mayHaveMerged compares the results of identifyShard for a snapshot and for a present shard in its slots.
func (s *Service) mayHaveMerged(snapshot, present *history.Position, hasFirstSlot bool, mergeCount int64) bool {
	switch {
	case snapshot == nil || present == nil:
		// The leader is of an earlier release. The node has just reached the present shard, so its slot map has each merge of these slots.
		return s.countKnownMerges() > mergeCount
	case hasFirstSlot:
		// The shard of a first slot keeps its ID at a split, and gets a new one at a merge.
		return present.TransactionID != snapshot.TransactionID
	default:
		return present.Timestamp > snapshot.Timestamp
	}
}

// countMerges returns a number that rises with each merge in a slot map: a split adds a version and a range, and a merge adds a version and removes a range.
func countMerges(version uint64, rangeCount int) int64 { return int64(version) - int64(rangeCount) }

// countKnownMerges is countMerges for the node's slot map.
func (s *Service) countKnownMerges() int64 {
	slotMap := s.cluster.GetSlotMap()
	return countMerges(slotMap.Version, len(slotMap.Ranges))
}

// identifyShard returns a shardReply.next, which earlier releases omit and ignore. It has the shard's ID, and countMerges for its slot map.
func (s *Source) identifyShard() *history.Position {
	return &history.Position{TransactionID: uint64(s.Shard), Timestamp: countMerges(s.SlotMapVersion, s.SlotMapRangeCount)}
}

// addSnapshot takes the tally out of reply.
func (b *cutBuilder) addSnapshot(reply *shardReply) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	encoded := reply.tally
	b.cut.Timestamp, *reply = max(b.cut.Timestamp, reply.clock), shardReply{slots: reply.slots, through: reply.through, next: reply.next}
	return b.cut.Tally.AddEncoded(encoded)
}

func (b *cutBuilder) addEncoded(encoded []byte) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.cut.Tally.AddEncoded(encoded)
}

// getScanConcurrency returns how many of shardCount shards scan at a time: only a few, because a scan keeps a core busy.
func (s *Service) getScanConcurrency(shardCount int) int {
	return min(s.concurrency, max(minConcurrentScanCount, shardCount/scanWaveCount))
}

// tallyInterval runs tallyOperation on the effects on slots whose timestamps are above after and at most end, and
// passes each partial result to addEncoded.
func (s *Service) tallyInterval(ctx context.Context, tallyOperation operation, slots command.SlotRange, after, end int64, addEncoded func([]byte) error) error {
	for after < end {
		to := target{slot: slots.First, class: routing.ClassBulk, barrier: command.BarrierClosed, timestamp: end}
		request := shardRequest{operation: tallyOperation, slots: slots, minTimestamp: after + 1, maxTimestamp: end, limit: maxScanBytes}
		reply, err := s.queryShardWithRetries(ctx, to, request, defaultCallTimeout)
		if err != nil {
			return err
		}
		if err = addEncoded(reply.tally); err == nil && reply.slots.Last < slots.Last {
			// The shard has split since the caller learned its slots.
			err = s.tallyInterval(ctx, tallyOperation, command.SlotRange{First: reply.slots.Last + 1, Last: slots.Last}, after, end, addEncoded)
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
	reply.through, reply.next = s.ClosedTimestamp, s.identifyShard()
	err := s.History.Scan(s.ClosedTimestamp, math.MaxInt64, makeRecordVisitor(s.Slots, func(record *meridianv1.TransactionRecord) {
		total.AddRecord(record, tally.Backward)
	}))
	if err == nil {
		reply.tally, err = total.Encode()
	}
	return err
}

func (s *Source) tallyHistory(request *shardRequest, reply *shardReply) error {
	total := tally.New()
	return s.tallyRange(request, reply, func(record *meridianv1.TransactionRecord) { total.AddRecord(record, tally.Forward) }, total.Encode)
}

// tallyRange calls addRecord for the next range of request, and puts the result of encode in reply.
func (s *Source) tallyRange(request *shardRequest, reply *shardReply, addRecord func(*meridianv1.TransactionRecord), encode func() ([]byte, error)) error {
	err := s.scanRange(request, reply, makeRecordVisitor(intersectSlots(request.slots, s.Slots), addRecord))
	if err == nil {
		reply.tally, err = encode()
	}
	return err
}

// makeRecordVisitor returns a function that calls visit with an entry's effects on slots.
func makeRecordVisitor(slots command.SlotRange, visit func(*meridianv1.TransactionRecord)) func(history.Entry) error {
	var decoder history.Decoder
	return func(entry history.Entry) error {
		decoder.Reset()
		record, err := decoder.Decode(entry)
		if err == nil {
			err = effect.CheckTypes(record)
		}
		if err == nil && history.TrimToSlots(record, slots) {
			visit(record)
		}
		return err
	}
}
