package shardserver

import (
	"testing"

	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

func TestLatestVersionHasTheStateMachinesEntries(t *testing.T) {
	if entry := clusterversion.Latest.Formats().Entry; entry != shard.EntryVersion && !clusterversion.HasSynthetic {
		t.Errorf("the latest cluster version has entries of version %d, expected %d", entry, shard.EntryVersion)
	}
}

func TestNextVersionOfLogSurvivesRestartWithStaleTopology(t *testing.T) {
	if !clusterversion.HasSynthetic {
		t.Skip("needs the build tag nextversion")
	}
	c := newTestClusterWithShardCount(t, 1)
	id := c.slotMap.Ranges[0].Shard
	c.execute(c.newMint(1, 1))
	if version := c.groups[id].server.ClusterVersion(); version != clusterversion.Oldest {
		t.Fatalf("version %d before the switch, expected %d", version, clusterversion.Oldest)
	}
	c.runtime.ClusterVersion().Raise(clusterversion.Latest, clusterversion.Latest)
	c.execute(c.newMint(1, 1))
	group, isClosed := c.groups[id], false
	group.RequestCheckpoint()
	c.environment.RunFor(idleTickInterval)
	group.queue.Post(func() { group.server.Close(func() { isClosed = true }) })
	c.environment.RunUntil(func() bool { return isClosed }, idleTickInterval)

	*c.runtime.ClusterVersion() = clusterversion.Gate{}
	c.openShard(id, nil, group.index)
	if version := c.groups[id].server.ClusterVersion(); version != clusterversion.Latest {
		t.Errorf("version %d after the restart, expected %d", version, clusterversion.Latest)
	}
	if balance := getBalance(c.execute(newWalletRead(1))); balance != 2 {
		t.Errorf("balance %d, expected 2", balance)
	}
}
