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
	c.waitUntil("the damaged replica is set aside", func() bool { return n.getStatus().Replica != InitialID(n.ID()) })
	c.waitUntilReplicated(c.nodes...)
}

func TestDamagedMajorityIsRebuiltOneReplicaAtATime(t *testing.T) {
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
	if status := damaged.getStatus(); !status.IsDamaged {
		t.Fatalf("status %+v, expected a damaged replica", status)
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
