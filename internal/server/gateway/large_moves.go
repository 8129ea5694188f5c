package gateway

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
	"github.com/dovetailforge/meridian/internal/cluster/movequeue"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy"
	"github.com/dovetailforge/meridian/internal/server/quota"
)

// maxRefusalBytes exceeds the size of a response with economy.NewLargeMoveRefusal.
const maxRefusalBytes = 512

var (
	largeMoveMessage       = []byte(economy.LargeMoveMessage)
	largeMoveDelayResponse = encodeQueueFailure("the request waited too long in a shard's queue of large moves and other large requests")
)

// limitedMove is the sink of a command with HasMoveLimit. Only the shards know the size of its items, or the number of rows
// that it visits. If one refuses it for that size, it holds nothing, and becomes a reservedMove.
type limitedMove struct {
	exchange *exchange
	// call has the exchange as its Sink.
	call routing.Call
	// mintCharge is renewed when the move leaves the queue, because it mints only then.
	mintCharge quota.Charge
}

// PrefetchReply implements routing.PrefetchSink.
func (m *limitedMove) PrefetchReply() { cpucache.Prefetch(m) }

// DeliverReply implements routing.Sink.
func (m *limitedMove) DeliverReply(token uint64, status routing.Status, payload []byte) {
	if movedBytes := parseLargeMoveRefusal(payload); movedBytes > 0 {
		m.reserveSize(movedBytes)
	} else {
		m.exchange.DeliverReply(token, status, payload)
	}
}

// parseLargeMoveRefusal returns the size at which a shard refused the move, or 0. It decodes only a payload that contains the
// message. The burned_amounts of a result can have the same bytes.
func parseLargeMoveRefusal(payload []byte) (movedBytes int) {
	if len(payload) > maxRefusalBytes || !bytes.Contains(payload, largeMoveMessage) {
		return 0
	}
	response := &meridianv1.Response{}
	if response.UnmarshalVT(payload) != nil {
		return 0
	}
	return economy.GetRefusedMoveBytes(response.Error)
}

// reserveSize queues the move on its shards, for a limit of at least movedBytes.
func (m *limitedMove) reserveSize(movedBytes int) {
	var compiled command.Command
	if compiled.Decode(m.call.Payload) != nil {
		m.exchange.DeliverReply(m.call.Token, routing.StatusUnavailable, nil)
		return
	}
	reserved := &reservedMove{limitedMove: *m, id: rand.Uint64(), limitBytes: movequeue.SelectLimit(movedBytes), slots: m.exchange.gateway.listShardSlots(&compiled)}
	if compiled.HasMoveLimit, compiled.ReservedMoveBytes = false, 0; reserved.limitBytes != movequeue.Unlimited {
		compiled.HasMoveLimit, compiled.ReservedMoveBytes = true, uint32(reserved.limitBytes)
	}
	// The copy also releases the payloads of the rest of the batch.
	reserved.call.Payload = compiled.Append(nil)
	reserved.reserveNextShard()
}

// listShardSlots returns one slot of each shard of compiled, in ascending order.
func (g *Gateway) listShardSlots(compiled *command.Command) []command.Slot {
	slots, slotMap := []command.Slot{compiled.Slot}, g.options.GetSlotMap()
	for _, leg := range compiled.Legs {
		slots = append(slots, command.AccountSlot(leg.Account))
	}
	if compiled.UsesBook() {
		slots = append(slots, command.BookSlot(compiled.Order.Commodity))
	}
	slices.Sort(slots)
	return slices.CompactFunc(slots, func(left, right command.Slot) bool { return slotMap.FindShard(left) == slotMap.FindShard(right) })
}

// reservedMove is a move that acquires or holds a reservation in the movequeue.Queue of each of its shards. It has one call in
// flight at a time, apart from those with ignoredReplies, so it needs no mutex.
type reservedMove struct {
	limitedMove
	id         uint64
	limitBytes int
	// The move holds the reservations of the first heldCount of slots.
	slots       []command.Slot
	heldCount   int
	waitEndTime time.Duration
}

func (m *reservedMove) getTime() time.Duration {
	return m.exchange.gateway.options.Runtime.MonotonicTime()
}

// reserveNextShard waits for at most half of the remaining time, which leaves the other half for the execution.
func (m *reservedMove) reserveNextShard() {
	now := m.getTime()
	m.waitEndTime = now + (m.call.Deadline-now)/2
	m.pollShard(now)
}

func (m *reservedMove) pollShard(now time.Duration) {
	call := m.makeCall(movequeue.OperationReserve, m.slots[m.heldCount], min(m.waitEndTime, now+movequeue.PollInterval))
	call.Sink = (*reservationSink)(m)
	m.exchange.gateway.options.Cluster.Submit([]routing.Call{call})
}

func (m *reservedMove) makeCall(operation movequeue.Operation, slot command.Slot, deadline time.Duration) routing.Call {
	request := movequeue.Request{Operation: operation, MoveID: m.id, LimitBytes: m.limitBytes, IsUrgent: m.heldCount > 0}
	return routing.Call{Slot: slot, Class: m.call.Class, Caller: m.call.Caller, Deadline: deadline, Payload: request.Encode(), Sink: ignoredReplies{}}
}

// notifyShards sends operation to the first shardCount shards. If a call is lost, that reservation is evicted or expires.
func (m *reservedMove) notifyShards(operation movequeue.Operation, shardCount int) {
	for _, slot := range m.slots[:min(shardCount, len(m.slots))] {
		m.exchange.gateway.options.Cluster.Submit([]routing.Call{m.makeCall(operation, slot, m.getTime()+movequeue.PollInterval)})
	}
}

// DeliverReply implements routing.Sink for the move itself. Without an answer the shards may still execute it, so they keep its
// reservations until those count as stalled.
func (m *reservedMove) DeliverReply(token uint64, status routing.Status, payload []byte) {
	if status != routing.StatusDeadlineExceeded && status != routing.StatusUnavailable {
		m.notifyShards(movequeue.OperationRelease, m.heldCount)
	}
	m.limitedMove.DeliverReply(token, status, payload)
}

// reservationSink receives the replies to the movequeue.OperationReserve of a reservedMove.
type reservationSink reservedMove

// DeliverReply implements routing.Sink.
func (s *reservationSink) DeliverReply(_ uint64, status routing.Status, _ []byte) {
	m, e := (*reservedMove)(s), s.exchange
	switch now := m.getTime(); {
	case e.ctx.Err() != nil:
		m.abandonMove(routing.StatusUnavailable)
	case status == routing.StatusDeadlineExceeded && now < m.waitEndTime:
		m.notifyShards(movequeue.OperationRenew, m.heldCount)
		m.pollShard(now)
	case status != routing.StatusAnswered:
		m.abandonMove(status)
	case m.heldCount+1 < len(m.slots):
		m.heldCount++
		m.reserveNextShard()
	default:
		call := m.call
		call.Sink, m.heldCount = m, len(m.slots)
		e.gateway.quotas.RenewCharge(e.credential, m.mintCharge)
		e.gateway.options.Cluster.Submit([]routing.Call{call})
	}
}

// abandonMove ends the wait, and answers the request for the status of its last movequeue.OperationReserve.
func (m *reservedMove) abandonMove(status routing.Status) {
	m.notifyShards(movequeue.OperationRelease, m.heldCount+1)
	if status != routing.StatusDeadlineExceeded {
		m.exchange.DeliverReply(m.call.Token, status, nil)
		return
	}
	m.exchange.gateway.counters.overloadedCount.Add(1)
	m.exchange.finishRequest(m.call.Token, largeMoveDelayResponse, false)
}

type ignoredReplies struct{}

// DeliverReply implements routing.Sink.
func (ignoredReplies) DeliverReply(uint64, routing.Status, []byte) {}
