package shardserver

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// maxSpareBatchCount covers the batch that is filled, the one that is sent, and one between them.
const maxSpareBatchCount = 3

// outputBatch is what one task of the apply queue sends.
type outputBatch struct {
	handoffs []routing.Handoff
	packets  []outputPacket
	// packetData is the concatenation of the packets.
	packetData []byte
	replies    replyBuffer
}

type outputPacket struct {
	destination command.ShardID
	// dataEnd is the end of the packet in packetData; it starts where the previous one ends.
	dataEnd int
}

func (b *outputBatch) isEmpty() bool {
	return len(b.handoffs)+len(b.packets)+len(b.replies.replies) == 0
}

// outputStage sends a leader's return paths, packets and replies, in the order in which the apply queue produced them. A
// channel discards a packet that overtakes another, and a return path is useless after its packet.
//
// The apply queue sends a batch itself unless another entry waits for it. So the stage costs an idle shard no goroutine
// switch, and takes the sending off the serial path of a busy one. See journal/design/output-stage.md.
type outputStage struct {
	options  *Options
	proposer *proposer
	queue    platform.Queue
	// open belongs to the apply queue.
	open *outputBatch
	// sendTask is sendPending.
	sendTask func()
	// pendingReplyBytes is the size of the replies that have been flushed but not sent.
	pendingReplyBytes atomic.Int64

	mutex sync.Mutex
	// pending holds the flushed batches, the oldest first, until each has been sent.
	pending, spare []*outputBatch
	isSending      bool
}

func newOutputStage(options *Options, proposer *proposer) *outputStage {
	o := &outputStage{options: options, proposer: proposer, queue: options.Runtime.NewQueue("output")}
	o.open, o.sendTask = o.takeSpareBatch(), o.sendPending
	return o
}

// SendPacket implements channel.Link. The packet waits for the next flush.
func (o *outputStage) SendPacket(destination command.ShardID, packet []byte) {
	b := o.open
	b.packetData = append(b.packetData, packet...)
	b.packets = append(b.packets, outputPacket{destination, len(b.packetData)})
}

// GetLeader implements channel.Link.
func (o *outputStage) GetLeader(shard command.ShardID) platform.NodeID {
	return o.options.Packets.GetLeader(shard)
}

// addHandoff adds a return path to the next flush.
func (o *outputStage) addHandoff(handoff routing.Handoff) {
	o.open.handoffs = append(o.open.handoffs, handoff)
}

// flush empties replies, and sends them and what was added since the last call, after all earlier batches. With
// hasBacklog it leaves that to the stage's queue, unless that has yet to start the previous batch,
// which means that the node has no idle processor.
func (o *outputStage) flush(replies *replyBuffer, hasBacklog bool) {
	if *replies, o.open.replies = o.open.replies, *replies; o.open.isEmpty() {
		return
	}
	o.pendingReplyBytes.Add(int64(len(o.open.replies.payloads)))
	o.mutex.Lock()
	o.pending, o.open = append(o.pending, o.open), o.takeSpareBatch()
	isSending, isFirst := o.isSending, len(o.pending) == 1
	o.mutex.Unlock()
	switch {
	case isSending:
	case hasBacklog && isFirst:
		o.queue.Post(o.sendTask)
	default:
		o.sendPending()
	}
}

// takeSpareBatch returns an empty batch. The caller holds the mutex.
func (o *outputStage) takeSpareBatch() *outputBatch {
	last := len(o.spare) - 1
	if last < 0 {
		return &outputBatch{replies: replyBuffer{earlierBytes: &o.pendingReplyBytes}}
	}
	batch := o.spare[last]
	o.spare = slices.Delete(o.spare, last, last+1)
	return batch
}

// sendPending sends batches until none is pending, unless another goroutine is doing so.
func (o *outputStage) sendPending() {
	o.mutex.Lock()
	if o.isSending {
		o.mutex.Unlock()
		return
	}
	for o.isSending = true; len(o.pending) > 0; {
		batch := o.pending[0]
		o.mutex.Unlock()
		o.sendBatch(batch)
		o.mutex.Lock()
		if o.pending = slices.Delete(o.pending, 0, 1); len(o.spare) < maxSpareBatchCount {
			o.spare = append(o.spare, batch)
		}
	}
	o.isSending = false
	o.mutex.Unlock()
}

// sendBatch sends b and empties it.
func (o *outputStage) sendBatch(b *outputBatch) {
	if len(b.handoffs) > 0 {
		o.options.SendReturnPaths(b.handoffs)
	}
	start := 0
	for _, packet := range b.packets {
		o.options.Packets.SendPacket(packet.destination, b.packetData[start:packet.dataEnd:packet.dataEnd])
		start = packet.dataEnd
	}
	if b.handoffs, b.packets, b.packetData = b.handoffs[:0], b.packets[:0], b.packetData[:0]; cap(b.packetData) > maxIdleOutputBytes {
		b.packetData = nil
	}
	o.pendingReplyBytes.Add(-int64(len(b.replies.payloads)))
	b.replies.deliver(o.proposer)
}

// finishSending sends the pending batches, and reports false if another goroutine is still doing so.
func (o *outputStage) finishSending() bool {
	o.sendPending()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return !o.isSending
}

// close ends the stage's queue. No batch may be pending.
func (o *outputStage) close() { o.queue.Close() }
