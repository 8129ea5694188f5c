package simulator

import (
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/movequeue"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

// The work budget of the seeds that have a small one: a read of a few items is free, and two fills exceed the budget.
const (
	smallFreeWorkUnits = 150
	smallTickWorkUnits = 600
)

// limitedCall is the sink of a command that a shard may refuse for its work. It submits that again, as a gateway does.
type limitedCall struct {
	system  *ledgerSystem
	router  routing.Cluster
	runtime platform.Runtime
	// call has the client's sink.
	call routing.Call
}

// limitWork returns call as a gateway would submit it.
func (l *ledgerSystem) limitWork(call routing.Call, router routing.Cluster, runtime platform.Runtime) routing.Call {
	var decoded command.Command
	if decoded.Decode(call.Payload) == nil && shard.NeedsWorkLimit(&decoded) {
		decoded.HasMoveLimit = true
		call.Payload = decoded.Append(nil)
		call.Sink = &limitedCall{l, router, runtime, call}
	}
	return call
}

// DeliverReply implements routing.Sink.
func (c *limitedCall) DeliverReply(token uint64, status routing.Status, payload []byte) {
	refusedUnits := movequeue.ParseRefusal(payload)
	if refusedUnits == 0 {
		c.call.Sink.DeliverReply(token, status, payload)
		return
	}
	c.system.counts["refusal for the work budget"]++
	resubmitted := c.call
	resubmitted.Sink = c
	movequeue.Resubmit(resubmitted, refusedUnits, movequeue.Caller{
		Context: c.system.queryContext, Cluster: c.router, SlotMap: c.router.GetSlotMap(), Runtime: c.runtime,
		OnTimeout: func() { c.call.Sink.DeliverReply(token, routing.StatusOverloaded, nil) },
	})
}
