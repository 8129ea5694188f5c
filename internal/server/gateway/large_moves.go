package gateway

import (
	"bytes"

	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
	"github.com/dovetailforge/meridian/internal/cluster/movequeue"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
)

var largeMoveDelayResponse = encodeQueueFailure("the request waited too long in a shard's queue of large moves and other large requests")

// limitedMove is the sink of a command with HasMoveLimit. Only the shards know the size of its items, or the number of rows
// that it visits. If one refuses it for that size, it holds nothing, and is submitted again with a reservation.
type limitedMove struct {
	exchange *exchange
	call     routing.Call
	// sink gets the last reply.
	sink routing.Sink
}

// PrefetchReply implements routing.PrefetchSink.
func (m *limitedMove) PrefetchReply() { cpucache.Prefetch(m) }

// DeliverReply implements routing.Sink.
func (m *limitedMove) DeliverReply(token uint64, status routing.Status, payload []byte) {
	e, movedBytes := m.exchange, movequeue.ParseRefusal(payload)
	if movedBytes == 0 {
		m.sink.DeliverReply(token, status, payload)
		return
	}
	options := &e.gateway.options
	m.call.Sink = m
	// The copy releases the payloads of the rest of the batch.
	m.call.Payload = bytes.Clone(m.call.Payload)
	movequeue.Resubmit(m.call, movedBytes, movequeue.Caller{
		Context: movequeue.WithSenderID(e.ctx, uint16(e.id)), Cluster: options.Cluster, SlotMap: options.GetSlotMap(), Runtime: options.Runtime,
		OnTimeout: func() {
			if checkout, isCheckout := m.sink.(*sessionCall); isCheckout {
				checkout.releaseSlots()
			}
			e.gateway.counters.overloadedCount.Add(1)
			e.finishRequest(token, largeMoveDelayResponse, false)
		},
	})
}
