package query

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/cluster/query/statescan"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// scanRenewalInterval is well below the idle timeout of a scan.
const scanRenewalInterval = 15 * time.Second

// stateExport is one call of ScanState.
type stateExport struct {
	service   *Service
	scanID    uint64
	timestamp int64
	// turns admits the pages of the shards in turn.
	turns *semaphore.Weighted
	// mutex serializes send, and protects renewalTime, and timestamp while the scans open.
	mutex       sync.Mutex
	renewalTime time.Duration
	send        func(*meridianv1.StateBatch) error
}

// ScanState passes the state at one cut to send, in at least one batch. The cut includes every transaction that was acknowledged
// before the call: it is the highest clock of the checkpoints that the shards take first.
func (s *Service) ScanState(ctx context.Context, send func(*meridianv1.StateBatch) error) error {
	e := &stateExport{service: s, scanID: s.runtime.Random(), send: send, renewalTime: s.runtime.MonotonicTime()}
	defer e.callAllScans(context.WithoutCancel(ctx), operationCloseScan)
	var opened []*shardReply
	err := repeatAfterMerges(func() error {
		// The first shard admits the exports. Those that wait for it hold no other shard's scan, and so block none that runs.
		first, err := e.openScan(ctx, 0)
		if err != nil {
			return err
		}
		opened, err = s.queryEachShardOnce(ctx, s.concurrency, func(ctx context.Context, slot command.Slot) (*shardReply, error) {
			if slot == 0 {
				return first, nil
			}
			return e.openScan(ctx, slot)
		}, func(*shardReply) error { return nil })
		return err
	})
	if err != nil {
		return err
	}
	if err := send(&meridianv1.StateBatch{Timestamp: e.timestamp}); err != nil {
		return err
	}
	e.turns = semaphore.NewWeighted(int64(s.getScanConcurrency(len(opened))))
	group, groupContext := errgroup.WithContext(ctx)
	for _, reply := range opened {
		group.Go(func() (err error) {
			for cursor, isFirst := []byte(nil), true; err == nil && (isFirst || len(cursor) > 0); isFirst = false {
				cursor, err = e.sendPage(groupContext, reply.slots, cursor)
			}
			return err
		})
	}
	return group.Wait()
}

// openScan counts the clock of every reply for the cut, which is then at least that of whichever checkpoint the shard has kept.
func (e *stateExport) openScan(ctx context.Context, slot command.Slot) (*shardReply, error) {
	to := target{slot: slot, class: routing.ClassBulk, barrier: command.BarrierCheckpoint}
	reply, err := e.service.queryShardWithRetries(ctx, to, shardRequest{operation: operationOpenScan, key: e.scanID}, retryTimeout)
	if err != nil {
		return nil, err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.timestamp = max(e.timestamp, reply.clock)
	return reply, nil
}

func (e *stateExport) sendPage(ctx context.Context, slots command.SlotRange, cursor []byte) (next []byte, err error) {
	if err := e.turns.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer e.turns.Release(1)
	to := target{slot: slots.First, class: routing.ClassBulk}
	if len(cursor) == 0 {
		to.barrier, to.timestamp = command.BarrierClosed, e.timestamp
	}
	request := shardRequest{operation: operationReadScan, key: e.scanID, maxTimestamp: e.timestamp, kind: string(cursor)}
	reply, err := e.service.queryShardWithRetries(ctx, to, request, defaultCallTimeout)
	if err != nil {
		return nil, err
	}
	// A late copy of the opening call may have given the scan to a half of the shard.
	if len(reply.tally) == 0 || len(cursor) == 0 && reply.slots != slots {
		return nil, statescan.ErrScanLost
	}
	reader, batch := codec.NewReader(reply.tally), &meridianv1.StateBatch{}
	next = reader.Bytes()
	if err := errors.Join(batch.UnmarshalVT(reader.Rest()), reader.Err()); err != nil || batch.SizeVT() == 0 {
		return next, err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	// With many shards and a slow reader, a scan waits for its turn for longer than its timeout.
	if now := e.service.runtime.MonotonicTime(); now-e.renewalTime >= scanRenewalInterval {
		e.renewalTime = now
		e.callAllScans(ctx, operationRenewScan)
	}
	batch.Timestamp = e.timestamp
	return next, e.send(batch)
}

// callAllScans ignores failures, after which a scan ends by its timeout.
func (e *stateExport) callAllScans(ctx context.Context, scanOperation operation) {
	ctx, cancel := context.WithTimeout(ctx, defaultCallTimeout)
	defer cancel()
	_, _ = queryAllSlots(ctx, e.service.listShardSlots(), e.service.concurrency, func(ctx context.Context, slots command.SlotRange) (struct{}, command.SlotRange, error) {
		if reply, err := e.service.queryShard(ctx, makeSlotTarget(slots.First), shardRequest{operation: scanOperation, key: e.scanID}); err == nil {
			slots = reply.slots
		}
		return struct{}{}, slots, nil
	})
}

func (s *Source) openScan(request *shardRequest) error {
	if s.RetainRows == nil {
		return errors.New("a scan of the state needs a checkpoint barrier")
	}
	scan := &statescan.Scan{Rows: s.Rows, Slots: s.Slots, Clock: s.Clock, ClosedTimestamp: s.ClosedTimestamp, Included: map[history.Position]bool{}}
	err := s.History.Scan(s.ClosedTimestamp, math.MaxInt64, func(entry history.Entry) error {
		scan.Included[entry.Position] = true
		return nil
	})
	if err != nil {
		return err
	}
	return s.Scans.AddScan(request.key, scan, s.Time, s.RetainRows())
}

// readScan leaves reply.tally empty if the scan is lost, which no retry changes.
func (s *Source) readScan(request *shardRequest, reply *shardReply) error {
	err := s.Scans.UseScan(request.key, s.Time, func(scan *statescan.Scan) error {
		batch, next, err := scan.ReadPage([]byte(request.kind), func(visit func(*meridianv1.TransactionRecord)) error {
			// After a split, the later records of some of the scan's slots are on another shard.
			// A checkpoint from after the cut is that of a late copy of the opening call, and cannot be corrected.
			if s.Slots != scan.Slots || s.ClosedTimestamp < request.maxTimestamp || scan.Clock > request.maxTimestamp {
				return statescan.ErrScanLost
			}
			return s.History.Scan(scan.ClosedTimestamp, request.maxTimestamp, makeRecordVisitor(scan.Slots, visit))
		})
		if err == nil {
			reply.tally = codec.AppendProto(codec.AppendBytes(nil, next), batch)
		}
		return err
	})
	if errors.Is(err, statescan.ErrScanLost) {
		return nil
	}
	return err
}
