package gateway

import (
	"slices"
	"sync"

	"github.com/dovetailforge/meridian/internal/cpucache"
	"github.com/dovetailforge/meridian/internal/routing"
)

const (
	// prefetchReplyCount replies have their exchanges loaded into the cache together.
	prefetchReplyCount = 32
	maxIdleInboxBytes  = 1 << 20
)

// replyInbox is the routing.Sink of the calls that an event loop submits while it polls.
//
// A reply that goes straight to its exchange takes a chain of cache misses, on the goroutine of a shard or a
// peer. The inbox only copies it. The loop, which would not have written it sooner, overlaps the misses of many.
type replyInbox struct {
	wakeLoop func()

	mutex    sync.Mutex
	received replyList

	// The remaining fields belong to the loop's goroutine. A call's token is an index in recipients.
	delivering replyList
	recipients slab[recipient]
}

type recipient struct {
	exchange *exchange
	token    uint64
}

// replyList holds replies, and the concatenation of their payloads.
type replyList struct {
	replies  []reply
	payloads []byte
}

type reply struct {
	recipientIndex, payloadBytes uint32
	status                       routing.Status
}

// redirectCall makes the reply to a call of e pass through the inbox.
func (i *replyInbox) redirectCall(e *exchange, call *routing.Call) {
	call.Sink, call.Token = i, uint64(i.recipients.addElement(recipient{e, call.Token}))
}

// DeliverReply implements routing.Sink.
func (i *replyInbox) DeliverReply(token uint64, status routing.Status, payload []byte) {
	i.mutex.Lock()
	isFirst := len(i.received.replies) == 0
	i.received.replies = append(i.received.replies, reply{uint32(token), uint32(len(payload)), status})
	i.received.payloads = append(i.received.payloads, payload...)
	i.mutex.Unlock()
	if isFirst {
		i.wakeLoop()
	}
}

// forwardReplies passes the received replies to their exchanges.
func (i *replyInbox) forwardReplies() {
	i.mutex.Lock()
	i.received, i.delivering = i.delivering, i.received
	i.mutex.Unlock()
	payloads := i.delivering.payloads
	for replies := range slices.Chunk(i.delivering.replies, prefetchReplyCount) {
		for _, next := range replies {
			cpucache.Prefetch(i.recipients.elements[next.recipientIndex].exchange)
		}
		for _, next := range replies {
			target := i.recipients.elements[next.recipientIndex]
			target.exchange.prefetchRequest(target.token)
		}
		for _, next := range replies {
			target := &i.recipients.elements[next.recipientIndex]
			target.exchange.DeliverReply(target.token, next.status, payloads[:next.payloadBytes])
			target.exchange, payloads = nil, payloads[next.payloadBytes:]
			i.recipients.freeIndex(next.recipientIndex)
		}
	}
	i.delivering = replyList{i.delivering.replies[:0], i.delivering.payloads[:0]}
	if cap(i.delivering.payloads) > maxIdleInboxBytes {
		i.delivering = replyList{}
	}
}
