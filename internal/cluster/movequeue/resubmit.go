package movequeue

import (
	"bytes"
	"context"
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy"
)

// maxRefusalBytes exceeds the size of a response with economy.NewLargeMoveRefusal.
const maxRefusalBytes = 512

var largeMoveMessage = []byte(economy.LargeMoveMessage)

// ParseRefusal returns the size at which a shard refused the command whose reply has payload, or 0. It decodes only a payload that
// contains the message. The burned_amounts of a result can have the same bytes.
func ParseRefusal(payload []byte) (movedBytes int) {
	if len(payload) > maxRefusalBytes || !bytes.Contains(payload, largeMoveMessage) {
		return 0
	}
	response := &meridianv1.Response{}
	if response.UnmarshalVT(payload) != nil {
		return 0
	}
	return economy.GetRefusedMoveBytes(response.Error)
}

type senderKey struct{}

// WithSenderID returns a Caller.Context whose moves take turns with those of the credential's other senders.
func WithSenderID(ctx context.Context, senderID uint16) context.Context {
	return context.WithValue(ctx, senderKey{}, senderID)
}

// GetSenderID returns the argument of WithSenderID, or 0.
func GetSenderID(ctx context.Context) uint16 {
	senderID, _ := ctx.Value(senderKey{}).(uint16)
	return senderID
}

func makeMoveID(caller Caller) uint64 {
	return uint64(GetSenderID(caller.Context))<<randomIDBits | caller.Runtime.Random()>>(64-randomIDBits)
}

// Caller is what Resubmit needs of the sender of a command.
type Caller struct {
	// Context ends the wait for a reservation.
	Context context.Context
	Cluster routing.Submitter
	SlotMap *command.SlotMap
	Runtime platform.Runtime
	// OnTimeout replaces the reply if the command has waited for too long.
	OnTimeout func()
}

// Resubmit queues call on its shards for a limit of at least movedBytes, and then submits it again. Its Sink gets the reply,
// which may be a refusal at a larger size.
func Resubmit(call routing.Call, movedBytes int, caller Caller) {
	var compiled command.Command
	if compiled.Decode(call.Payload) != nil {
		call.Sink.DeliverReply(call.Token, routing.StatusUnavailable, nil)
		return
	}
	m := &reservedMove{Caller: caller, call: call, id: makeMoveID(caller), limitBytes: SelectLimit(movedBytes), slots: listShardSlots(&compiled, caller.SlotMap)}
	if compiled.HasMoveLimit, compiled.ReservedMoveBytes = false, 0; m.limitBytes != Unlimited {
		compiled.HasMoveLimit, compiled.ReservedMoveBytes = true, uint32(m.limitBytes)
	}
	m.call.Payload = compiled.Append(nil)
	m.reserveNextShard()
}

// listShardSlots returns one slot of each shard of compiled, in ascending order.
func listShardSlots(compiled *command.Command, slotMap *command.SlotMap) []command.Slot {
	slots := []command.Slot{compiled.Slot}
	for _, leg := range compiled.Legs {
		slots = append(slots, command.AccountSlot(leg.Account))
	}
	if compiled.UsesBook() {
		slots = append(slots, command.BookSlot(compiled.Order.Commodity))
	}
	slices.Sort(slots)
	return slices.CompactFunc(slots, func(left, right command.Slot) bool { return slotMap.FindShard(left) == slotMap.FindShard(right) })
}

// reservedMove is a move that acquires or holds a reservation in the Queue of each of its shards. It has one call in
// flight at a time, apart from those with ignoredReplies, so it needs no mutex.
type reservedMove struct {
	Caller
	call       routing.Call
	id         uint64
	limitBytes int
	// The move holds the reservations of the first heldCount of slots.
	slots       []command.Slot
	heldCount   int
	waitEndTime time.Duration
}

// reserveNextShard waits for at most half of the remaining time, which leaves the other half for the execution.
func (m *reservedMove) reserveNextShard() {
	now := m.Runtime.MonotonicTime()
	m.waitEndTime = now + (m.call.Deadline-now)/2
	m.pollShard(now)
}

func (m *reservedMove) pollShard(now time.Duration) {
	call := m.makeCall(OperationReserve, m.slots[m.heldCount], min(m.waitEndTime, now+PollInterval))
	call.Sink = (*reservationSink)(m)
	m.Cluster.Submit([]routing.Call{call})
}

func (m *reservedMove) makeCall(operation Operation, slot command.Slot, deadline time.Duration) routing.Call {
	request := Request{Operation: operation, MoveID: m.id, LimitBytes: m.limitBytes, IsUrgent: m.heldCount > 0}
	return routing.Call{Slot: slot, Class: m.call.Class, Caller: m.call.Caller, Deadline: deadline, Payload: request.Encode(), Sink: ignoredReplies{}}
}

// notifyShards sends operation to the first shardCount shards. If a call is lost, that reservation is evicted or expires.
func (m *reservedMove) notifyShards(operation Operation, shardCount int) {
	for _, slot := range m.slots[:min(shardCount, len(m.slots))] {
		m.Cluster.Submit([]routing.Call{m.makeCall(operation, slot, m.Runtime.MonotonicTime()+PollInterval)})
	}
}

// DeliverReply implements routing.Sink for the move itself. Without an answer the shards may still execute it, so they keep its
// reservations until those count as stalled.
func (m *reservedMove) DeliverReply(token uint64, status routing.Status, payload []byte) {
	if status != routing.StatusDeadlineExceeded && status != routing.StatusUnavailable {
		m.notifyShards(OperationRelease, m.heldCount)
	}
	m.call.Sink.DeliverReply(token, status, payload)
}

// reservationSink receives the replies to the OperationReserve of a reservedMove.
type reservationSink reservedMove

// DeliverReply implements routing.Sink.
func (s *reservationSink) DeliverReply(_ uint64, status routing.Status, _ []byte) {
	m := (*reservedMove)(s)
	switch now := m.Runtime.MonotonicTime(); {
	case m.Context.Err() != nil:
		m.abandonMove(routing.StatusUnavailable)
	case status == routing.StatusDeadlineExceeded && now < m.waitEndTime:
		m.notifyShards(OperationRenew, m.heldCount)
		m.pollShard(now)
	case status != routing.StatusAnswered:
		m.abandonMove(status)
	case m.heldCount+1 < len(m.slots):
		m.heldCount++
		m.reserveNextShard()
	default:
		call := m.call
		call.Sink, m.heldCount = m, len(m.slots)
		m.Cluster.Submit([]routing.Call{call})
	}
}

// abandonMove ends the wait, and answers the request for the status of its last OperationReserve.
func (m *reservedMove) abandonMove(status routing.Status) {
	m.notifyShards(OperationRelease, m.heldCount+1)
	if status == routing.StatusDeadlineExceeded {
		m.OnTimeout()
	} else {
		m.call.Sink.DeliverReply(m.call.Token, status, nil)
	}
}

type ignoredReplies struct{}

// DeliverReply implements routing.Sink.
func (ignoredReplies) DeliverReply(uint64, routing.Status, []byte) {}
