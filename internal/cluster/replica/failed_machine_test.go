package replica

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/storage/wal"
)

func (n *testNode) reportCorruption() {
	n.machines[testGroup].group.ReportCorruption(errors.New("wrong block checksum"))
}

// flipCheckpointBit damages, or repairs, the checkpoint of an initial replica.
func (c *testCluster) flipCheckpointBit(n *testNode) {
	paths := directories{n.Disk().Files(), testDirectory}
	found, err := paths.listReplicas()
	index := slices.IndexFunc(found, func(d replicaDirectory) bool { return d.group == testGroup && d.replica == InitialID(n.ID()) })
	if index < 0 {
		c.t.Fatalf("directories %v with error %v, expected one of the initial replica", found, err)
	}
	if err := n.Disk().FlipBit(getListPath(paths.getPath(found[index])), 0); err != nil {
		c.t.Fatal(err)
	}
}

// waitUntilRepaired waits until all nodes hold the acknowledged values in their initial replicas.
func (c *testCluster) waitUntilRepaired() {
	c.t.Helper()
	c.writeValues(1)
	c.waitUntilReplicated(c.nodes...)
	for _, n := range c.nodes {
		if status := n.getStatus(); status.Replica != InitialID(n.ID()) || status.IsDamaged {
			c.t.Fatalf("status %+v, expected the initial replica without damage", status)
		}
	}
}

func TestFailedMachinesOfAllButOneReplicaAreRepaired(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		for failedCount := 1; failedCount < voterCount; failedCount++ {
			t.Run(fmt.Sprintf("%d of %d", failedCount, voterCount), func(t *testing.T) {
				c := newTestCluster(t, uint64(failedCount), voterCount, voterCount)
				c.writeValues(20)
				for _, n := range c.nodes[:failedCount] {
					n.reportCorruption()
				}
				c.RunFor(time.Millisecond)
				c.waitUntilRepaired()
			})
		}
	}
}

func TestPowerLossThatDamagesAllButOneMachineLosesNothing(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		for damagedCount := 1; damagedCount < voterCount; damagedCount++ {
			t.Run(fmt.Sprintf("%d of %d", damagedCount, voterCount), func(t *testing.T) {
				c := newTestCluster(t, uint64(damagedCount), voterCount, voterCount)
				// The log is truncated, and the last node, whose machine is intact, lacks its end.
				c.writeValues(300)
				c.RunFor(time.Second)
				c.cutPower(c.nodes[voterCount-1])
				c.writeValues(5)
				c.cutPower(c.nodes...)
				for _, n := range c.nodes[:damagedCount] {
					c.flipCheckpointBit(n)
				}
				c.startNodes(c.nodes...)
				c.waitUntilRepaired()
			})
		}
	}
}

func TestFailedMachineIsRepairedWhileAnotherNodeIsDown(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	c.nodes[2].Kill()
	c.nodes[0].reportCorruption()
	c.RunFor(time.Millisecond)
	c.writeValues(10)
	c.waitUntil("the machine is repaired", func() bool { return slices.Equal(c.nodes[0].machines[testGroup].getValues(), c.acknowledged) })
	c.startNodes(c.nodes[2])
	c.waitUntilRepaired()
}

func TestGroupWhoseMachinesAllFailedAnswersNothingAndKeepsItsData(t *testing.T) {
	for _, voterCount := range []int{1, 3} {
		c := newTestCluster(t, 1, voterCount, voterCount)
		c.writeValues(300)
		c.RunFor(time.Second)
		c.cutPower(c.nodes...)
		for _, n := range c.nodes {
			c.flipCheckpointBit(n)
		}
		c.startNodes(c.nodes...)
		c.expectNoLeader(20*time.Second, c.nodes...)
		// One file becomes readable again.
		c.nodes[0].Kill()
		c.flipCheckpointBit(c.nodes[0])
		c.startNodes(c.nodes[0])
		c.waitUntilRepaired()
	}
}

func TestReplicaThatCannotBeRepairedDoesNotKeepTheLog(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	c.nodes[0].reportLatentDamage()
	c.nodes[1].reportLatentDamage()
	failed := c.nodes[2]
	failed.reportCorruption()
	c.writeValues(1500)
	if logBytes := failed.host.Status().LogBytes; failed.getStatus().State != StateFailed || logBytes > 2*c.tuning.MaxLogBytes {
		t.Fatalf("status %+v with a log of %d bytes, expected a failed machine and at most %d", failed.getStatus(), logBytes, 2*c.tuning.MaxLogBytes)
	}
	// Its files are intact, but the log no longer continues from them.
	c.nodes[1].Kill()
	failed.Kill()
	c.startNodes(c.nodes[1], failed)
	c.writeValues(1)
	c.waitUntilReplicated(c.nodes...)
}

// The descriptors of earlier versions lack the term and the configuration of the checkpoint, without which Raft cannot start.
func TestMachinesThatFailAtTheFirstStartAfterAnUpgradeKeepTheirVotes(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	c.writeValues(300)
	c.RunFor(time.Second)
	for _, n := range c.nodes[:2] {
		c.eraseCheckpointMetadata(n)
	}
	for _, n := range c.nodes[:2] {
		n.Kill()
		c.flipCheckpointBit(n)
	}
	c.startNodes(c.nodes[:2]...)
	c.RunFor(20 * time.Second)
	if findLeader(c.nodes) == nil {
		t.Fatal("the group has no leader, although one machine and all logs are intact")
	}
	c.waitUntilRepaired()
}

func TestDescriptorOfAnEarlierVersionIsCompletedAtTheFirstOpen(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	c.writeValues(300)
	c.RunFor(time.Second)
	c.eraseCheckpointMetadata(c.nodes[0])
	c.nodes[0].Kill()
	c.startNodes(c.nodes[0])
	c.RunFor(50 * time.Millisecond)
	c.nodes[0].Kill()
	c.flipCheckpointBit(c.nodes[0])
	c.startNodes(c.nodes[0])
	c.waitUntilRepaired()
}

func TestDescriptorOfAnEarlierVersionSufficesWithACompleteLog(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	for _, n := range c.nodes[:2] {
		n.machines[testGroup].group.RequestCheckpoint()
		c.RunFor(time.Second)
		c.eraseCheckpointMetadata(n)
	}
	for _, n := range c.nodes[:2] {
		n.Kill()
		c.flipCheckpointBit(n)
	}
	c.startNodes(c.nodes[:2]...)
	c.waitUntilRepaired()
}

// eraseCheckpointMetadata stores the descriptor as an earlier version did.
func (c *testCluster) eraseCheckpointMetadata(n *testNode) {
	h := n.host
	h.postRequest(func() {
		g := h.groupsByID[testGroup]
		g.checkpointMetadata = nil
		g.write(func([]wal.Location) {}, encodeDescriptor(g.id, g.descriptor))
	})
	c.RunFor(10 * time.Millisecond)
}
