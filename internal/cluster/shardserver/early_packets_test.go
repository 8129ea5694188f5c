package shardserver

import (
	"testing"

	"github.com/dovetailforge/meridian/internal/cluster/routing"
)

func TestPacketThatPrecedesLeadershipNeedsNoRetransmission(t *testing.T) {
	c := newTestCluster(t)
	source, destination := c.slotMap.Ranges[0], c.slotMap.Ranges[1]
	actor, account := c.newAccount(source.Slots), c.newAccount(destination.Slots)
	c.execute(c.newMint(actor, account))
	elected := c.groups[destination.Shard]
	elected.queue.Post(func() { elected.server.SetLeadership(0) })
	c.environment.RunFor(10 * commitDelay)
	call := c.start(c.newMint(actor, account))
	c.environment.RunFor(10 * commitDelay)
	elected.queue.Post(func() { elected.server.SetLeadership(2) })
	if c.waitForReply(call, earlyPacketLifetime/3); call.status != routing.StatusAnswered || call.response.Error != nil {
		t.Fatalf("status %v and error %v, expected a commit", call.status, call.response.Error)
	}
}
