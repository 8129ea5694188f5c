package replica

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

func (n *testNode) getGroup() *group { return n.host.groupsByID[testGroup] }

func TestReplicaWithStalledLogWriteIsNotElected(t *testing.T) {
	for seed := uint64(1); seed <= 40; seed++ {
		c := newTestCluster(t, seed, 3, 3)
		formerLeader, stalled, third := c.nodes[0], c.nodes[1], c.nodes[2]
		c.RunFor(time.Second)

		// The stalled write stands for that of any other group on the node.
		stalled.Disk().SyncLatency = time.Minute
		stalled.host.postRequest(func() { stalled.host.writes.addRecords(nil, encodeStart(stalled.host.start)) })
		c.RunFor(500 * time.Microsecond)
		// This entry gives the stalled replica the longest log, so that both others would vote for it.
		c.BlockLink(formerLeader.ID(), third.ID())
		formerLeader.machines[testGroup].group.Propose(formerLeader.getLeadership(), []byte("uncommitted"))
		c.RunFor(3 * time.Millisecond)
		c.BlockLink(third.ID(), formerLeader.ID())
		third.host.postRequest(func() { third.host.handleDisconnect(formerLeader.ID()) })
		formerLeader.host.postRequest(func() { formerLeader.getGroup().resign() })
		if c.RunUntil(func() bool { return stalled.getGroup().role == raft.StateLeader }, 500*time.Millisecond) {
			t.Fatalf("seed %d: the replica leads term %d, which it has not stored", seed, stalled.getGroup().hardState.term)
		}

		// Whoever leads after the restarts, its commit survives its failure.
		c.Partition(formerLeader.ID())
		stalled.Kill()
		third.Kill()
		stalled.Disk().SyncLatency = 500 * time.Microsecond
		c.RunFor(100 * time.Millisecond)
		c.Heal()
		c.Partition(formerLeader.ID())
		c.startNodes(stalled)
		c.RunFor(200 * time.Millisecond)
		c.startNodes(third)
		leader, follower := c.waitForLeader(stalled, third), third
		if leader == third {
			follower = stalled
		}
		hasValue := func(n *testNode) bool { return slices.Contains(n.machines[testGroup].getValues(), "acknowledged") }
		leader.machines[testGroup].group.Propose(leader.getLeadership(), []byte("acknowledged"))
		c.waitUntil("the value commits", func() bool { return hasValue(leader) })
		leader.Kill()
		c.Heal()
		c.waitUntil("both survivors have the value", func() bool { return hasValue(formerLeader) && hasValue(follower) })
	}
}

func TestStalePreVoteGrantIsNotCounted(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	isolated := c.nodes[1]
	c.Partition(isolated.ID())
	g, storedTerm := isolated.getGroup(), c.nodes[2].getGroup().hardState.term
	deliverGrant := func(from platform.NodeID) {
		c.waitUntil("the replica is a pre-candidate", func() bool { return g.role == raft.StatePreCandidate })
		isolated.host.postRequest(func() {
			g.handleRaftMessage(&raftpb.Message{
				Type: raftpb.MsgPreVoteResp.Enum(), From: new(uint64(InitialID(from))), To: new(uint64(g.replica)), Term: new(storedTerm + 1),
			}, annotation{})
		})
		c.RunFor(10 * time.Millisecond)
	}
	deliverGrant(1)
	deliverGrant(3) // The delayed answer to the same request.
	if g.hardState.term != storedTerm+1 {
		t.Errorf("the replica requests votes in term %d, expected %d: both peers store term %d", g.hardState.term, storedTerm+1, storedTerm)
	}
}
