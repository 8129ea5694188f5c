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
	c := newTestCluster(t)
	c.groups[2].server.SetLeadership(0)
	home, parent := c.slotMap.Ranges[0], c.slotMap.Ranges[1].Slots
	c.slotMap = &command.SlotMap{Version: 2, Ranges: []command.ShardRange{
		home, {Shard: 2, Slots: command.SlotRange{First: parent.First, Last: parent.First}}, {Shard: 3, Slots: command.SlotRange{First: parent.First + 1, Last: parent.Last}},
	}}
	open := &meridianv1.OpenSession{Location: c.newAccount(home.Slots), RequestId: c.newRequestID()}
	if unconfirmed := c.execute(&meridianv1.Request{Body: &meridianv1.Request_OpenSession{OpenSession: open}}).Session.UnconfirmedShards; !slices.Equal(unconfirmed, []uint32{2, 3}) {
		t.Fatalf("unconfirmed shards %v, expected [2 3]", unconfirmed)
	}
}
