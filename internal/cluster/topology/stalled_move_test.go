package topology

import (
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/placement"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

// fillDisk leaves the node less free space than the reserve. Its writes still succeed.
func (c *testCluster) fillDisk(id uint32) { c.nodes[id].Disk().LimitSpace("/replicas", 1<<20) }

func (c *testCluster) waitUntilPlacedOn(id uint32) {
	c.t.Helper()
	if !c.RunUntil(func() bool { return slices.Contains(c.findAgent().State().Groups[0].Placement, id) }, time.Minute) {
		c.t.Fatalf("the shard does not move to node %d", id)
	}
}

func (c *testCluster) waitUntilShardHasVoter(id uint32) {
	c.t.Helper()
	c.waitUntil(4*testDeadNodeTimeout, func(status *meridianv1.ClusterStatus) bool {
		return slices.Contains(status.Shards[0].Placement, id) && status.Shards[0].FailuresTolerated == 1
	})
}

// restartWithEmptyDisk keeps the node's ID, as a damaged log does.
func (c *testCluster) restartWithEmptyDisk(id uint32) {
	c.RunUntil(func() bool { return len(c.findAgent().State().Groups[0].InitialVoters) == 0 }, time.Minute)
	c.nodes[id].PowerOff()
	c.nodes[id].Disk().Wipe()
	c.nodes[id].positions = &replica.MemoryPositionStore{}
	c.startNode(id)
}

func TestMoveWhoseTargetFillsItsDiskIsRedirected(t *testing.T) {
	c := startTestCluster(t, 3, 1, 3)
	target, spare := c.joinNode(newLocation(3, 3)), c.joinNode(newLocation(6, 3))
	c.RunFor(2 * testSettleTime)
	c.nodes[target].StallQueues("replica-files", time.Hour)
	c.nodes[1].Kill()
	c.waitUntilPlacedOn(target)
	c.fillDisk(target)
	c.waitUntilShardHasVoter(spare)
}

func TestFullTargetOfADrainDoesNotBlockTheRebuildOfAnotherNode(t *testing.T) {
	c := startTestCluster(t, 3, 1, 3)
	target, spare := c.joinNode(newLocation(3, 3)), c.joinNode(newLocation(4, 3))
	c.RunFor(2 * testSettleTime)
	c.nodes[target].StallQueues("replica-files", time.Hour)
	c.check(c.setNodeState(1, meridianv1.NodeState_NODE_STATE_DRAINING))
	c.waitUntilPlacedOn(target)
	c.fillDisk(target)
	c.nodes[2].Kill()
	c.waitUntilShardHasVoter(spare)
}

func TestLostReplicaOfANodeWithAFullDiskIsRebuiltElsewhere(t *testing.T) {
	c := startTestCluster(t, 3, 1, 3)
	spare := c.joinNode(newLocation(5, 3))
	c.RunFor(2 * testSettleTime)
	c.restartWithEmptyDisk(3)
	c.fillDisk(3)
	c.waitUntilShardHasVoter(spare)
}

func TestNodeThatDiesDuringItsOwnRebuildDoesNotBlockTheRebuildOfAnother(t *testing.T) {
	c := startTestCluster(t, 5, 1, 5)
	spare := c.joinNode(newLocation(8, 5))
	c.RunFor(2 * testSettleTime)
	c.restartWithEmptyDisk(5)
	c.nodes[5].StallQueues("replica-files", time.Hour)
	c.RunFor(5 * time.Second)
	c.nodes[5].Kill()
	c.nodes[4].Kill()
	// The leader gives a silent voter up after 30 s.
	c.RunFor(30 * time.Second)
	c.waitUntilShardHasVoter(spare)
}

func TestMoveWhoseTargetHasAHungDiskIsRedirected(t *testing.T) {
	for _, queueName := range []string{"wal-write", "replica-files"} {
		t.Run(queueName, func(t *testing.T) {
			c := startTestCluster(t, 3, 1, 3)
			target, spare := c.joinNode(newLocation(3, 3)), c.joinNode(newLocation(6, 3))
			c.RunFor(2 * testSettleTime)
			c.nodes[target].StallQueues(queueName, time.Hour)
			c.nodes[1].Kill()
			c.waitUntilPlacedOn(target)
			c.RunFor(time.Minute)
			c.waitUntilShardHasVoter(spare)
		})
	}
}

// findLeaderReport returns the report of group's leader, which the test may change.
func (p *planner) findLeaderReport(group *meridianv1.GroupRecord) *meridianv1.ReplicaReport {
	return findReplicaReport(p.observer.getReport(group.Placement[0]), group.Id)
}

func TestInitialVoterWithAnUnwritableDiskDoesNotBlockMoves(t *testing.T) {
	for name, usage := range map[string]*meridianv1.NodeUsage{"full": {DiskFull: true}, "hung": {SyncLatencyUs: uint64(time.Hour.Microseconds())}} {
		t.Run(name, func(t *testing.T) {
			p := newTestPlanner(t, 6, 3, 1, 3)
			p.plan()
			p.advance()
			shard := p.Shards()[0]
			unwritable, drained := shard.Placement[1], shard.Placement[2]
			for _, member := range p.findLeaderReport(shard).Members {
				member.CaughtUp = getReplicaNode(member.ReplicaId) != unwritable
			}
			p.observer.getReport(unwritable).Usage = usage
			p.editNode(drained).State = meridianv1.NodeState_NODE_STATE_DRAINING
			if p.plan(); slices.Contains(p.Shards()[0].Placement, drained) {
				t.Fatalf("the shard is %v, expected a move off node %d", p.Shards()[0], drained)
			}
		})
	}
}

func TestShardsWithADamagedLeaderDoNotBlockMovesToTheirTarget(t *testing.T) {
	const drained, target = 1, 4
	p := newTestPlanner(t, 3, 3, placement.MaxIncomingReplicaCount+1, 3)
	p.plan()
	p.Nodes = append(p.Nodes, &meridianv1.NodeRecord{Id: target, State: meridianv1.NodeState_NODE_STATE_ACTIVE, Location: newLocation(3, 3)})
	p.advance()
	for _, shard := range p.Shards()[:placement.MaxIncomingReplicaCount] {
		p.findLeaderReport(shard).Damaged = true
	}
	p.editNode(drained).State = meridianv1.NodeState_NODE_STATE_DRAINING
	p.plan()
	p.plan()
	if intact := p.Shards()[placement.MaxIncomingReplicaCount]; !slices.Contains(intact.Placement, target) {
		t.Fatalf("the intact shard has placement %v, expected a move to node %d", intact.Placement, target)
	}
}
