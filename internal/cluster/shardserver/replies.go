package shardserver

import (
	"slices"
	"sync"
	"sync/atomic"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/memory/hashtable"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

const (
	// maxReplyBytes is the size of a shard's unsent replies at which further reads are refused. A read of
	// 50 bytes can have a response of 1 MiB, so the limits on the calls do not bound it.
	maxReplyBytes = 32 << 20
	// maxIdleOutputBytes is the most capacity that an empty buffer keeps for payloads or packets.
	maxIdleOutputBytes = 1 << 20
)

// replyBuffer collects the replies of one task, so that they reach each connection together.
type replyBuffer struct {
	replies  []reply
	payloads []byte
	// earlierBytes is the size of the unsent replies of earlier tasks. Only isFull needs it.
	earlierBytes *atomic.Int64
	// delivered is the scratch space of deliver.
	delivered []routing.Reply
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

func (b *replyBuffer) isFull() bool {
	return int64(len(b.payloads))+b.earlierBytes.Load() >= maxReplyBytes
}

func (b *replyBuffer) addResponse(call routing.Call, response *meridianv1.Response) {
	if response.Read != nil && b.isFull() {
		b.add(call, routing.StatusOverloaded)
		return
	}
	b.payloads = codec.AppendProto(b.payloads, response)
	b.add(call, routing.StatusAnswered)
}

func (b *replyBuffer) addEncodedResponse(call routing.Call, response []byte) {
	b.payloads = append(b.payloads, response...)
	b.add(call, routing.StatusAnswered)
}

// deliver releases the calls' admission and passes the replies to their sinks.
func (b *replyBuffer) deliver(p *proposer) {
	if len(b.replies) == 0 {
		return
	}
	p.mutex.Lock()
	for index := range b.replies {
		p.releaseCall(&b.replies[index].call)
	}
	if slices.ContainsFunc(p.deferred.lanes[:bulkLane], func(lane deferralLane) bool { return len(lane.calls) > 0 }) {
		p.scheduleAndUnlock()
	} else {
		p.mutex.Unlock()
	}
	start := 0
	for index := range b.replies {
		next := &b.replies[index]
		b.delivered = append(b.delivered, routing.Reply{
			Sink: next.call.Sink, Token: next.call.Token, Status: next.status, Payload: b.payloads[start:next.payloadEnd:next.payloadEnd],
		})
		start = next.payloadEnd
	}
	routing.DeliverReplies(b.delivered)
	clear(b.replies)
	clear(b.delivered)
	b.replies, b.delivered, b.payloads = b.replies[:0], b.delivered[:0], b.payloads[:0]
	if cap(b.payloads) > maxIdleOutputBytes {
		b.payloads = nil
	}
}

var replyBufferPool = sync.Pool{New: func() any { return &replyBuffer{} }}

// answerHandedOffCalls answers the calls whose commit on another shard packet reports, without waiting until
// this shard has logged it. It is safe on any goroutine.
func (s *Server) answerHandedOffCalls(packet []byte) {
	replies := replyBufferPool.Get().(*replyBuffer)
	s.waiters.takeHandedOffCalls(packet, replies)
	replies.deliver(s.proposer)
	replyBufferPool.Put(replies)
}

// observer is the Server as its shard sees it.
type observer Server

// Respond implements shard.Observer.
func (o *observer) Respond(waiter shard.Waiter, response *meridianv1.Response) {
	if call, found := o.waiters.remove(waiter); found {
		(*Server)(o).addUnknownShards(response.Session, o.shard.SlotMap())
		o.replies.addResponse(call, response)
	}
}

// ExpectOutcome implements shard.Observer.
func (o *observer) ExpectOutcome(waiter shard.Waiter, transactionID uint64, decidingShard command.ShardID) {
	if sink, token := o.waiters.markHandedOff(waiter, hashtable.ID(transactionID)); sink != nil && o.options.SendReturnPaths != nil {
		o.output.addHandoff(routing.Handoff{TransactionID: transactionID, DecidingShard: decidingShard, Sink: sink, Token: token})
	}
}

// flushOutput ends each task that may have added a reply or used the transmitter.
func (s *Server) flushOutput() { s.output.flush(&s.replies, s.group.HasEntriesAfter(s.appliedIndex)) }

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
