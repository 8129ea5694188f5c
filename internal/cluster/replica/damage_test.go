package replica

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

func (n *testNode) reportLatentDamage() {
	n.machines[testGroup].group.ReportLatentDamage(errors.New("wrong page checksum"))
}

func (c *testCluster) waitUntilRebuilt(n *testNode) {
	c.t.Helper()
	c.waitUntil("the damaged replica has installed a snapshot", func() bool {
		return n.host.Status().SnapshotsInstalled > 0 && !n.getStatus().IsDamaged && n.getStatus().State != StateOpening
	})
	c.waitUntilReplicated(c.nodes...)
	if status := n.getStatus(); status.Replica != InitialID(n.ID()) {
		c.t.Fatalf("status %+v, expected the initial replica", status)
	}
}

func TestDamagedMajorityIsRebuilt(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		c := newTestCluster(t, 1, voterCount, voterCount)
		damaged := c.nodes[:voterCount-1]
		for _, n := range damaged {
			n.reportLatentDamage()
		}
		for _, n := range damaged {
			c.waitUntilRebuilt(n)
		}
		c.writeValues(1)
	}
}

func TestDamagedReplicaVotesWhileAnotherIsDown(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	damaged, stopped := c.nodes[1], c.nodes[2]
	stopped.Kill()
	c.RunFor(2 * activeTimeout)
	damaged.reportLatentDamage()
	c.RunFor(10 * time.Second)
	c.writeValues(1)
	if status := damaged.getStatus(); status.IsDamaged || status.Replica != InitialID(damaged.ID()) {
		t.Fatalf("status %+v, expected the initial replica without damage", status)
	}
	c.startNodes(stopped)
	c.waitUntilRebuilt(damaged)
}

func TestLeaderThatFindsDamageInAnExportKeepsTheQuorum(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	leader, wiped := c.nodes[0], c.nodes[2]
	leader.machines[testGroup].exportError = platform.ErrCorrupt
	c.cutPower(wiped)
	wiped.Disk().Wipe()
	c.startNodes(wiped)
	c.waitUntilRebuilt(leader)
	c.writeValues(1)
}

// Such a leader commits nothing, so no member ever counts as caught up.
func TestDamagedLeaderWhoseQuorumNeedsSnapshotsTransfersItsLeadership(t *testing.T) {
	c := newTestCluster(t, 1, 5, 5)
	complete, rolledBack := c.nodes[:2], c.nodes[2]
	image := rolledBack.Disk().SaveImage()
	c.nodes[3].Kill()
	c.nodes[4].Kill()
	c.writeValues(1500)
	c.RunFor(time.Second)
	c.cutPower(c.nodes...)
	rolledBack.Disk().RestoreImage(image)
	c.startNodes(c.nodes...)
	var leader *testNode
	c.waitUntil("a complete replica is elected", func() bool {
		index := slices.IndexFunc(complete, func(n *testNode) bool { return n.getStatus().State == StateLeader && n.machines[testGroup] != nil })
		if index >= 0 {
			leader = complete[index]
		}
		return index >= 0
	})
	leader.machines[testGroup].exportError = platform.ErrCorrupt
	c.waitUntilRebuilt(leader)
	c.writeValues(1)
}

func TestDamageThatIsFoundOnEveryReplicaInTurnCostsNoVote(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	for _, n := range c.nodes[1:] {
		n.machines[testGroup].exportError = platform.ErrCorrupt
	}
	c.nodes[0].reportLatentDamage()
	c.RunFor(10 * time.Second)
	for _, n := range c.nodes {
		if status := n.getStatus(); !status.IsDamaged || status.Replica != InitialID(n.ID()) {
			t.Fatalf("status %+v, expected the initial replica with damage", status)
		}
	}
	c.waitForLeader(c.nodes...).Kill()
	c.writeValues(1)
}

// The download outlasts several checkpoints and truncations of the log, and writes are always pending.
func TestDamagedReplicaIsRebuiltUnderLoad(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	c.writeValues(200)
	for _, n := range c.nodes {
		n.host.tuning.SnapshotBytesPerSecond, n.host.tuning.CheckpointInterval = 100<<10, 100*time.Millisecond
	}
	leader, damaged := c.nodes[0], c.nodes[1]
	damaged.Disk().SyncLatency = 10 * time.Millisecond
	damaged.machines[testGroup].group.RequestCheckpoint()
	damaged.reportLatentDamage()
	for step := 0; damaged.host.Status().SnapshotsInstalled == 0; step++ {
		if step == 10_000 {
			t.Fatalf("status %+v, expected an installed snapshot", damaged.getStatus())
		}
		leader.machines[testGroup].group.Propose(leader.getLeadership(), []byte("value"))
		c.RunFor(2 * time.Millisecond)
	}
	c.RunFor(time.Second)
	c.waitUntilRepaired()
}
