package shardserver

import (
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/codec"
	"github.com/dovetailforge/meridian/internal/routing"
	"github.com/dovetailforge/meridian/internal/shard"
)

// waiterTable holds the logged calls that await the shard's response. A shard.Waiter is an index and
// a generation, so a response that comes after its call has expired finds nothing.
type waiterTable struct {
	slots       []waiterSlot
	freeIndexes []uint32
	added       []shard.Waiter
}

type waiterSlot struct {
	// call.Sink is nil if the slot is free.
	call       routing.Call
	generation uint32
}

// addAll returns a waiter for each call, in a slice that the next call reuses.
func (t *waiterTable) addAll(calls []routing.Call) []shard.Waiter {
	t.added = t.added[:0]
	for _, call := range calls {
		index := uint32(len(t.slots))
		if last := len(t.freeIndexes) - 1; last >= 0 {
			index, t.freeIndexes = t.freeIndexes[last], t.freeIndexes[:last]
		} else {
			t.slots = append(t.slots, waiterSlot{})
		}
		slot := &t.slots[index]
		slot.call, slot.call.Payload = call, nil
		t.added = append(t.added, shard.Waiter(slot.generation)<<32|shard.Waiter(index+1))
	}
	return t.added
}

// remove returns the call of waiter, unless it was removed before.
func (t *waiterTable) remove(waiter shard.Waiter) (call routing.Call, found bool) {
	index := uint32(waiter) - 1
	if t.slots[index].generation != uint32(waiter>>32) {
		return routing.Call{}, false
	}
	return t.freeSlot(index), true
}

func (t *waiterTable) freeSlot(index uint32) routing.Call {
	slot := &t.slots[index]
	call := slot.call
	*slot = waiterSlot{generation: slot.generation + 1}
	t.freeIndexes = append(t.freeIndexes, index)
	return call
}

func (t *waiterTable) removeExpired(now time.Duration, visit func(routing.Call)) {
	for index := range t.slots {
		if call := &t.slots[index].call; call.Sink != nil && call.Deadline <= now {
			visit(t.freeSlot(uint32(index)))
		}
	}
}

const (
	// maxReplyBytes is the size of one task's replies at which further reads are refused. A read of
	// 50 bytes can have a response of 1 MiB, so the limits on the calls do not bound it.
	maxReplyBytes = 32 << 20
	// maxIdleReplyBytes is the most capacity that an empty replyBuffer keeps for payloads.
	maxIdleReplyBytes = 4 << 20
)

// replyBuffer collects the replies of one task, so that they reach each connection together.
type replyBuffer struct {
	replies  []reply
	payloads []byte
}

type reply struct {
	call   routing.Call
	status routing.Status
	// payloadEnd is the end of the reply's payload in payloads; it starts where the previous one ends.
	payloadEnd int
}

func (b *replyBuffer) add(call routing.Call, status routing.Status) {
	b.replies = append(b.replies, reply{call, status, len(b.payloads)})
}

func (b *replyBuffer) addAll(calls []routing.Call, status routing.Status) {
	for _, call := range calls {
		b.add(call, status)
	}
}

func (b *replyBuffer) isFull() bool { return len(b.payloads) >= maxReplyBytes }

func (b *replyBuffer) addResponse(call routing.Call, response *meridianv1.Response) {
	if response.Read != nil && b.isFull() {
		b.add(call, routing.StatusOverloaded)
		return
	}
	b.payloads = codec.AppendProto(b.payloads, response)
	b.add(call, routing.StatusAnswered)
}

// deliver releases the calls' admission and passes the replies to their sinks.
func (b *replyBuffer) deliver(in *intake) {
	if len(b.replies) == 0 {
		return
	}
	in.mutex.Lock()
	for index := range b.replies {
		in.releaseCall(&b.replies[index].call)
	}
	in.mutex.Unlock()
	start := 0
	for index := range b.replies {
		next := &b.replies[index]
		next.call.Sink.DeliverReply(next.call.Token, next.status, b.payloads[start:next.payloadEnd:next.payloadEnd])
		start = next.payloadEnd
	}
	clear(b.replies)
	b.replies, b.payloads = b.replies[:0], b.payloads[:0]
	if cap(b.payloads) > maxIdleReplyBytes {
		b.payloads = nil
	}
}

// observer is the Server as its shard sees it.
type observer Server

// Respond implements shard.Observer.
func (o *observer) Respond(waiter shard.Waiter, response *meridianv1.Response) {
	if call, found := o.waiters.remove(waiter); found {
		o.replies.addResponse(call, response)
	}
}

// Redirect implements shard.Observer.
func (o *observer) Redirect(waiter shard.Waiter) {
	if call, found := o.waiters.remove(waiter); found {
		o.replies.add(call, routing.StatusWrongShard)
	}
}

// RetryReads implements shard.Observer.
func (o *observer) RetryReads(account uint64) {
	if len(o.reads.parked) > 0 {
		(*Server)(o).retryParkedReads(account)
	}
}
