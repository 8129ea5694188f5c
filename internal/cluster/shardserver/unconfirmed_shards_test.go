package shardserver

import (
	"slices"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// GetSlotMap implements routing.Cluster.
func (c *testCluster) GetSlotMap() *command.SlotMap { return c.slotMap }

func TestUnconfirmedShardsIncludeNewShardThatOnlyTheNodeKnows(t *testing.T) {
	checkUnconfirmedNewShard(t, newTestCluster(t))
}

func TestRepeatWithoutALogEntryIncludesNewShardThatOnlyTheNodeKnows(t *testing.T) {
	c, _ := newLookupCluster(t)
	checkUnconfirmedNewShard(t, c)
}

func checkUnconfirmedNewShard(t *testing.T, c *testCluster) {
	t.Helper()
	home, parent := c.slotMap.Ranges[0], c.slotMap.Ranges[1].Slots
	open := &meridianv1.OpenSession{Location: c.newAccount(home.Slots), RequestId: c.newRequestID(), AcceptPartialFence: true}
	c.execute(&meridianv1.Request{Body: &meridianv1.Request_OpenSession{OpenSession: open}})
	c.groups[2].server.SetLeadership(0)
	c.slotMap = &command.SlotMap{Version: 2, Ranges: []command.ShardRange{
		home, {Shard: 2, Slots: command.SlotRange{First: parent.First, Last: parent.First}}, {Shard: 3, Slots: command.SlotRange{First: parent.First + 1, Last: parent.Last}},
	}}
	open.RequestId = c.newRequestID()
	for attempt := range 2 {
		if unconfirmed := c.execute(&meridianv1.Request{Body: &meridianv1.Request_OpenSession{OpenSession: open}}).Session.UnconfirmedShards; !slices.Equal(unconfirmed, []uint32{2, 3}) {
			t.Fatalf("attempt %d has the unconfirmed shards %v, expected [2 3]", attempt, unconfirmed)
		}
	}
}
