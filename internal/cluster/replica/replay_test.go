package replica

import (
	"bytes"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// newLongLogCluster returns three voters that save no checkpoint because of the log's size or age.
func newLongLogCluster(t *testing.T) *testCluster {
	c := newTestCluster(t, 1, 3, 3)
	c.tuning.MaxLogBytes, c.tuning.CheckpointInterval = 1<<30, time.Hour
	c.cutPower(c.nodes...)
	c.startNodes(c.nodes...)
	c.waitUntilReplicated(c.nodes...)
	return c
}

// writeValuesAtOnce commits count values of sizeBytes each, and returns the index of the last one.
func (c *testCluster) writeValuesAtOnce(count, sizeBytes int) uint64 {
	leader := c.waitForLeader(c.nodes...)
	machine := leader.machines[testGroup]
	for range count {
		machine.group.Propose(leader.getLeadership(), bytes.Repeat([]byte("."), sizeBytes))
	}
	c.waitUntil("the values commit", func() bool { return len(machine.getValues()) == len(c.acknowledged)+count })
	c.acknowledged = machine.getValues()
	c.RunFor(200 * time.Millisecond)
	return leader.getStatus().CommitIndex
}

func TestRepeatedRestartsDoNotLengthenTheReplay(t *testing.T) {
	c := newLongLogCluster(t)
	for range 3 {
		index := c.writeValuesAtOnce(20, 100)
		c.writeValues(1)
		c.waitUntilReplicated(c.nodes...)
		c.cutPower(c.nodes...)
		c.startNodes(c.nodes...)
		c.RunFor(2 * time.Second)
		for _, n := range c.nodes {
			if checkpointIndex := n.getStatus().CheckpointIndex; checkpointIndex < index {
				t.Fatalf("node %d has checkpoint index %d after its replay, expected at least %d", n.ID(), checkpointIndex, index)
			}
		}
	}
}

func TestFollowerSavesACheckpointOnlyAfterALongCatchUp(t *testing.T) {
	for entryCount, isCheckpointExpected := range map[int]bool{100: false, 2000: true} {
		c := newLongLogCluster(t)
		follower := c.nodes[c.waitForLeader(c.nodes...).ID()%3]
		c.Partition(follower.ID())
		index := c.writeValuesAtOnce(entryCount, 1000)
		c.Heal()
		c.waitUntilReplicated(c.nodes...)
		c.RunFor(time.Second)
		if checkpointIndex := follower.getStatus().CheckpointIndex; (checkpointIndex >= index) != isCheckpointExpected {
			t.Errorf("checkpoint index is %d after a backlog of %d entries up to index %d, expected a checkpoint: %v", checkpointIndex, entryCount, index, isCheckpointExpected)
		}
	}
}

func TestReplayingLeaderTransfersOnlyToAFollowerThatHasFinished(t *testing.T) {
	for slowNodeCount, isTransferExpected := range map[int]bool{1: true, 3: false} {
		c := newLongLogCluster(t)
		c.writeValuesAtOnce(12, batchBytes)
		c.waitUntilReplicated(c.nodes...)
		c.cutPower(c.nodes...)
		for _, n := range c.nodes[:slowNodeCount] {
			n.applyDelay = time.Second
		}
		c.startNodes(c.nodes...)
		for _, n := range c.nodes {
			n.host.SetPlacement(testGroup, []platform.NodeID{1, 2, 3})
		}
		c.waitUntil("node 1 is elected", func() bool { return c.nodes[0].getStatus().State == StateLeader })
		stall := c.waitUntil("a replica serves", func() bool { return findLeader(c.nodes) != nil })
		if leader := findLeader(c.nodes).ID(); (leader != 1) != isTransferExpected || isTransferExpected && stall > 2*time.Second {
			t.Errorf("%d slow nodes: node %d serves after %v, expected a transfer from node 1 within 2s: %v", slowNodeCount, leader, stall, isTransferExpected)
		}
		c.writeValues(1)
	}
}

func TestLeaderWithALongReplayTransfersAtOnce(t *testing.T) {
	c := newLongLogCluster(t)
	c.writeValuesAtOnce(2*maxFollowerLagEntryCount, 4096)
	c.waitUntilReplicated(c.nodes...)
	c.cutPower(c.nodes...)
	c.nodes[0].applyDelay = time.Second
	c.startNodes(c.nodes...)
	for _, n := range c.nodes {
		n.host.SetPlacement(testGroup, []platform.NodeID{1, 2, 3})
	}
	c.waitUntil("node 1 is elected", func() bool { return c.nodes[0].getStatus().State == StateLeader })
	if stall := c.waitUntil("a replica serves", func() bool { return findLeader(c.nodes) != nil }); stall > replayTimeout/2 {
		t.Errorf("a replica serves after %v, expected at most %v", stall, replayTimeout/2)
	}
}

// Node 1 is the preferred leader and has no checkpoint. Node 3 has a recent one, but a replay too.
func TestReplicaWithTheNewestCheckpointLeadsAfterARestart(t *testing.T) {
	const applyDelay, oldCount, newCount, valueBytes = 200 * time.Millisecond, 3 * maxFollowerLagEntryCount, 1024, 4096
	c := newLongLogCluster(t)
	// A larger step would make a follower save a checkpoint for its catch-up.
	for range oldCount / 512 {
		c.writeValuesAtOnce(512, valueBytes)
	}
	c.nodes[2].machines[testGroup].group.RequestCheckpoint()
	c.RunFor(time.Second)
	for range newCount / 512 {
		c.writeValuesAtOnce(512, valueBytes)
	}
	c.waitUntilReplicated(c.nodes...)
	for _, n := range c.nodes {
		n.Kill()
		n.applyDelay = applyDelay
	}
	c.startNodes(c.nodes...)
	for _, n := range c.nodes {
		n.host.SetPlacement(testGroup, []platform.NodeID{1, 2, 3})
	}
	c.waitUntil("node 1 is elected", func() bool { return c.nodes[0].getStatus().State == StateLeader })
	c.waitUntil("node 3 is elected", func() bool { return c.nodes[2].getStatus().State == StateLeader })
	if valueCount := len(c.nodes[2].machines[testGroup].getValues()); valueCount == len(c.acknowledged) {
		t.Errorf("node 3 was elected with all %d values, expected that during its replay", valueCount)
	}
	if held := c.nodes[0].host.groupsByID[testGroup].applier.held; !held.isBacklog() {
		t.Errorf("node 1 holds %d bytes after its transfer, expected that it replays as a follower", held.totalBytes)
	}
	if leader := c.waitForLeader(c.nodes...); leader.ID() != 3 {
		t.Errorf("node %d serves first, expected node 3", leader.ID())
	}
	c.writeValues(1)
	c.waitUntilReplicated(c.nodes...)
}
