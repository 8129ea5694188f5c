package replica

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

func TestFollowerCatchesUp(t *testing.T) {
	for _, test := range []struct {
		name                  string
		missedCount           int
		expectedSnapshotCount uint64
	}{
		{"from evicted entries", 100, 0},
		{"from a snapshot", 400, 1},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newTestCluster(t, 1, 3, 3)
			leader, follower := c.nodes[0], c.nodes[2]
			follower.Kill()
			c.writeValues(test.missedCount)
			c.RunFor(time.Second)
			if cachedBytes := leader.host.groups[0].log.cachedBytes; cachedBytes > c.tuning.EntryCacheBytes {
				t.Fatalf("leader caches %d bytes, expected at most %d", cachedBytes, c.tuning.EntryCacheBytes)
			}
			c.SetConditions(environment.Conditions{MaxDelay: 3 * time.Millisecond, LossProbability: 0.1, DuplicateProbability: 0.1})
			c.startNodes(follower)
			c.writeValues(20)
			c.waitUntilReplicated(c.nodes...)
			c.RunFor(time.Second)
			if count := follower.host.Status().SnapshotsInstalled; count != test.expectedSnapshotCount {
				t.Fatalf("%d snapshots installed, expected %d", count, test.expectedSnapshotCount)
			}
			if directories, exports := follower.listFiles(replicasDirectoryName), leader.listFiles(exportsDirectoryName); len(directories) != 1 || len(exports) != 0 {
				t.Fatalf("directories %q and exports %q remain, expected one and none", directories, exports)
			}
		})
	}
}

func TestSnapshotInstallSurvivesPowerLossAtEveryStep(t *testing.T) {
	for operationCount, isInterrupted := 1, true; isInterrupted; operationCount++ {
		c := newTestCluster(t, 1, 4, 3)
		joiner := c.nodes[3]
		c.writeValues(10)
		joiner.PowerOffDuringIO(operationCount)
		c.setPlacement(1, 2, 4)
		c.waitUntil("the power fails or the node is a voter", func() bool { return joiner.host == nil || c.nodes[2].getStatus().Replica == 0 })
		if isInterrupted = joiner.host == nil; isInterrupted {
			c.cutPower(joiner)
			c.startNodes(joiner)
			c.setPlacement(1, 2, 4)
		}
		joiner.PowerOffDuringIO(0)
		c.writeValues(1)
		c.waitUntilReplicated(c.nodes[0], c.nodes[1], joiner)
	}
}

func TestIdleGroupDoesNotKeepTheLog(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	c.bootstrapGroup(testGroup+1, c.nodes)
	for range 20 {
		c.writeValues(40)
		c.RunFor(200 * time.Millisecond)
		for _, n := range c.nodes {
			if logBytes := n.host.Status().LogBytes; logBytes > c.tuning.MaxLogBytes {
				t.Fatalf("node %d has a log of %d bytes, expected at most %d", n.ID(), logBytes, c.tuning.MaxLogBytes)
			}
		}
	}
	c.cutPower(c.nodes...)
	c.startNodes(c.nodes...)
	c.waitUntilReplicated(c.nodes...)
}

func TestRequestedCheckpointIsSaved(t *testing.T) {
	c := newTestCluster(t, 1, 1, 1)
	c.nodes[0].machines[testGroup].group.RequestCheckpoint()
	c.RunFor(200 * time.Millisecond)
	if status := c.nodes[0].getStatus(); status.CheckpointIndex != status.LastIndex {
		t.Fatalf("checkpoint at index %d, expected %d", status.CheckpointIndex, status.LastIndex)
	}
}

func TestFollowerWithAnApplyBacklogRefusesEntries(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	follower := c.nodes[2]
	expectedIndex := follower.host.groups[0].lastEntry.index
	backlogBytes := &follower.host.groups[0].applier.backlogBytes
	backlogBytes.Add(1 << 30)
	c.writeValues(20)
	c.RunFor(time.Second)
	if index := follower.getStatus().LastIndex; index != expectedIndex {
		t.Fatalf("log ends at %d, expected %d", index, expectedIndex)
	}
	backlogBytes.Add(-1 << 30)
	c.waitUntilReplicated(c.nodes...)
}

func TestFullDisksCommitNothingAndLoseNothing(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	for _, n := range c.nodes {
		n.Disk().SetFull(true)
	}
	c.RunFor(time.Second)
	c.expectNoLeader(time.Minute, c.nodes...)
	for _, n := range c.nodes {
		if !n.host.Status().DiskFull {
			t.Fatalf("node %d does not report its full disk", n.ID())
		}
		n.Disk().SetFull(false)
	}
	c.writeValues(3)
	c.waitUntilReplicated(c.nodes...)
}

func (c *testCluster) setPlacement(nodes ...platform.NodeID) {
	for _, n := range c.nodes {
		if n.host != nil {
			n.host.SetPlacement(testGroup, nodes)
		}
	}
}

func TestGroupMovesToOtherNodes(t *testing.T) {
	c := newTestCluster(t, 1, 6, 3)
	c.setPlacement(4, 5, 6)
	for range 100 {
		c.writeValues(1)
		c.RunFor(50 * time.Millisecond)
		members := c.waitForLeader(c.nodes...).getStatus().Members
		if voters := slices.DeleteFunc(slices.Clone(members), func(m MemberStatus) bool { return m.IsLearner }); len(voters) < 3 {
			t.Fatalf("voters %+v, expected at least 3", voters)
		}
	}
	c.waitUntilReplicated(c.nodes[3:]...)
	for _, n := range c.nodes[:3] {
		c.waitUntil("the removed replica is deleted", func() bool { return len(n.listFiles(replicasDirectoryName)) == 0 })
		n.Kill()
		c.startNodes(n)
		if err := c.bootstrapReplica(n, BootstrapOptions{Group: testGroup, Voters: []ID{InitialID(n.ID())}}); !errors.Is(err, ErrGroupExists) {
			t.Fatalf("Bootstrap of a removed group returned %v, expected ErrGroupExists", err)
		}
	}
}

func TestReplicaThatMissedItsRemovalIsDeleted(t *testing.T) {
	c := newTestCluster(t, 1, 4, 3)
	removed := c.nodes[2]
	removed.Kill()
	c.setPlacement(1, 2, 4)
	c.waitUntilReplicated(c.nodes[0], c.nodes[1], c.nodes[3])
	c.Partition(removed.ID())
	c.startNodes(removed)
	c.RunFor(time.Second)
	removed.host.RemoveReplica(testGroup, removed.getStatus().ConfigurationIndex)
	if c.RunFor(time.Second); removed.getStatus().Replica == 0 {
		t.Fatal("RemoveReplica deleted a replica on the strength of a configuration that is not newer")
	}
	c.Heal()
	c.waitUntil("the replica is deleted", func() bool { return len(removed.listFiles(replicasDirectoryName)) == 0 })
}
