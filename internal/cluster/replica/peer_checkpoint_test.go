package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// truncateLogs writes enough values that no log reaches back to the creation of the group.
func (c *testCluster) truncateLogs() {
	c.writeValues(300)
	c.RunFor(time.Second)
}

// stopAsEarlierVersion cuts the power of nodes, whose descriptors then lack the checkpoint's metadata.
func (c *testCluster) stopAsEarlierVersion(nodes ...*testNode) {
	for _, n := range nodes {
		n.machines[testGroup].group.RequestCheckpoint()
	}
	c.RunFor(100 * time.Millisecond)
	for _, n := range nodes {
		c.eraseCheckpointMetadata(n)
	}
	c.cutPower(nodes...)
}

// startWithBlockedOpen starts n with a machine that waits for disk space for duration.
func (c *testCluster) startWithBlockedOpen(n *testNode, duration time.Duration) {
	n.isWaitingForSpace = true
	c.startNodes(n)
	n.StallQueues("apply", duration)
}

func TestPowerLossAtAnUpgradeThatDamagesAllButOneMachineLosesNothing(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		for damagedCount := 1; damagedCount < voterCount; damagedCount++ {
			for laggingIndex := range voterCount {
				t.Run(fmt.Sprintf("%d of %d, node %d lags", damagedCount, voterCount, laggingIndex+1), func(t *testing.T) {
					c := newTestCluster(t, uint64(damagedCount), voterCount, voterCount)
					c.truncateLogs()
					c.stopAsEarlierVersion(c.nodes[laggingIndex])
					c.writeValues(5)
					c.stopAsEarlierVersion(slices.Delete(slices.Clone(c.nodes), laggingIndex, laggingIndex+1)...)
					for _, n := range c.nodes[:damagedCount] {
						c.flipCheckpointBit(n)
					}
					c.startNodes(c.nodes...)
					c.waitUntilRepaired()
				})
			}
		}
	}
}

func TestGroupWhoseMachinesAllFailAtAnUpgradeKeepsItsData(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	c.truncateLogs()
	c.stopAsEarlierVersion(c.nodes...)
	for _, n := range c.nodes {
		c.flipCheckpointBit(n)
	}
	c.startNodes(c.nodes...)
	c.expectNoLeader(20*time.Second, c.nodes...)
	c.nodes[0].Kill()
	c.flipCheckpointBit(c.nodes[0])
	c.startNodes(c.nodes[0])
	c.waitUntilRepaired()
}

func TestMachineThatFailsAtAnUpgradeAroundAMoveIsRepairedOrRemoved(t *testing.T) {
	for name, testCase := range map[string]struct {
		placement        []platform.NodeID
		stopsBeforeMove  bool
		remainingIndexes []int
	}{
		"its log has the move":   {[]platform.NodeID{1, 3, 4}, false, []int{0, 2, 3}},
		"its log lacks the move": {[]platform.NodeID{1, 3, 4}, true, []int{0, 2, 3}},
		"it was removed":         {[]platform.NodeID{1, 2, 4}, true, []int{0, 1, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, 4, 3)
			c.truncateLogs()
			damaged := c.nodes[2]
			var remaining []*testNode
			for _, index := range testCase.remainingIndexes {
				remaining = append(remaining, c.nodes[index])
			}
			if testCase.stopsBeforeMove {
				c.stopAsEarlierVersion(damaged)
			}
			c.setPlacement(testCase.placement...)
			c.RunFor(5 * time.Second)
			if !testCase.stopsBeforeMove {
				c.eraseCheckpointMetadata(damaged)
				c.cutPower(damaged)
			}
			c.flipCheckpointBit(damaged)
			c.startNodes(damaged)
			c.setPlacement(testCase.placement...)
			c.writeValues(1)
			c.waitUntilReplicated(remaining...)
			if !slices.Contains(remaining, damaged) {
				c.waitUntil("the removed replica is deleted", func() bool { return len(damaged.listFiles(replicasDirectoryName)) == 0 })
			} else if id := damaged.getStatus().Replica; id != InitialID(damaged.ID()) {
				t.Fatalf("replica %s, expected the initial one", id)
			}
		})
	}
}

func TestBlockedOpenAtAnUpgradeDoesNotBlockTheRecoveryOfTheOthers(t *testing.T) {
	const blockedDuration = 20 * time.Second
	for laggingIndex := range 3 {
		c := newTestCluster(t, 1, 3, 3)
		c.truncateLogs()
		c.stopAsEarlierVersion(c.nodes[laggingIndex])
		c.writeValues(5)
		c.stopAsEarlierVersion(slices.Delete(slices.Clone(c.nodes), laggingIndex, laggingIndex+1)...)
		full, startTime := c.nodes[0], c.Now()
		c.startWithBlockedOpen(full, blockedDuration)
		c.startNodes(c.nodes[1:]...)
		if c.writeValues(3); c.Now()-startTime >= blockedDuration {
			t.Fatalf("with node %d lagging, the group committed only after the blocked open", laggingIndex+1)
		}
		c.RunFor(blockedDuration - (c.Now() - startTime))
		full.isWaitingForSpace = false
		c.waitUntilRepaired()
		if count := full.host.Status().SnapshotsInstalled; count != 0 {
			t.Fatalf("the intact replica installed %d snapshots, expected 0", count)
		}
	}
}

func TestRemovedReplicaFreesItsSpaceWhileItsOpenIsBlocked(t *testing.T) {
	c := newTestCluster(t, 1, 4, 3)
	c.truncateLogs()
	full := c.nodes[2]
	full.Kill()
	c.startWithBlockedOpen(full, time.Minute)
	path := getListPath(directories{full.Disk().Files(), testDirectory}.getPath(replicaDirectory{testGroup, InitialID(full.ID()), 0}))
	hasCheckpoint := func() bool {
		_, err := full.Disk().Files().Stat(path)
		return err == nil
	}
	if c.RunFor(5 * time.Second); !hasCheckpoint() {
		t.Fatalf("%s is missing before the removal", path)
	}
	c.setPlacement(1, 2, 4)
	c.waitUntil("the checkpoint is deleted", func() bool { return !hasCheckpoint() })
	c.RunFor(time.Minute)
	if names := full.listFiles(replicasDirectoryName); len(names) > 0 {
		t.Fatalf("directories %v remain, expected none", names)
	}
}
