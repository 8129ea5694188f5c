package gatewaytest

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/movequeue"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// moveQueues maps a command.ShardID to its *movequeue.Queue, which all nodes share.
type moveQueues struct{ sync.Map }

// GetMoveQueue returns the queue of the leader of shard.
func (c *Cluster) GetMoveQueue(shard command.ShardID) *movequeue.Queue {
	startTime := time.Now()
	queue, _ := c.moves.LoadOrStore(shard, movequeue.NewQueue(func() time.Duration { return time.Since(startTime) }))
	return queue.(*movequeue.Queue)
}

// submitReservation answers call at its deadline, as a router does.
func (n *Node) submitReservation(call routing.Call) {
	sink := &firstReplySink{sink: call.Sink}
	time.AfterFunc(call.Deadline-n.runtime.MonotonicTime(), func() { sink.DeliverReply(call.Token, routing.StatusDeadlineExceeded, nil) })
	forwarded := call
	forwarded.Sink = sink
	n.cluster.GetMoveQueue(n.cluster.SlotMap.FindShard(call.Slot)).HandleCall(forwarded)
}

// firstReplySink drops every reply after the first.
type firstReplySink struct {
	sink       routing.Sink
	isAnswered atomic.Bool
}

func (s *firstReplySink) DeliverReply(token uint64, status routing.Status, payload []byte) {
	if !s.isAnswered.Swap(true) {
		s.sink.DeliverReply(token, status, payload)
	}
}
