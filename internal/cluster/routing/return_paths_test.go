package routing_test

import (
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
)

// encodeOutcomePacket returns a channel packet of shard 2 that reports the commit of transactionID with response.
func encodeOutcomePacket(transactionID uint64, response string) []byte {
	const messageActionOutcome = 16
	message := codec.AppendFixed64(codec.AppendUint([]byte{messageActionOutcome}, transactionID), 1)
	return codec.AppendBytes([]byte{2, 0, 1}, codec.AppendBytes(message, []byte(response)))
}

func TestDecidingNodeAnswersAForwardedCallOnce(t *testing.T) {
	const coordinator, decider, transactionID = 1, 2, 77
	for _, caller := range []platform.NodeID{gatewayID, decider} {
		c := newTestCluster(t, 1)
		c.routers[coordinator].SetPlacement(2, []platform.NodeID{decider})
		c.servers[coordinator].isStalled = true
		token := c.submit(caller, routing.Call{Class: routing.ClassInteractive})
		c.RunUntil(func() bool { return len(c.servers[coordinator].stalled) > 0 }, time.Second)
		call := c.servers[coordinator].stalled[0]
		c.routers[coordinator].SendReturnPaths([]routing.Handoff{{TransactionID: transactionID, DecidingShard: 2, Sink: call.Sink, Token: call.Token}})
		c.RunFor(10 * time.Millisecond)
		c.routers[decider].SendPacket(1, encodeOutcomePacket(transactionID+1, "of another transaction"))
		c.routers[decider].SendPacket(1, encodeOutcomePacket(transactionID, "committed"))
		c.expectReply(token, reply{routing.StatusAnswered, "committed"}, 10*time.Millisecond)
		// The test cluster fails on a second reply.
		call.Sink.DeliverReply(call.Token, routing.StatusAnswered, []byte("committed"))
		c.RunFor(10 * time.Millisecond)
	}
}
