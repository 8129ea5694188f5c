package replica

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/storage/wal"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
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

// stopAndReleaseLog cuts the power of n, and leaves it as an earlier version would after releasing the entries up to baseIndex.
func (c *testCluster) stopAndReleaseLog(n *testNode, baseIndex uint64) {
	n.machines[testGroup].group.RequestCheckpoint()
	c.RunFor(100 * time.Millisecond)
	h := n.host
	h.postRequest(func() {
		g := h.groupsByID[testGroup]
		// The base that is stored last is not that of the log, so its term is unknown.
		records := []wal.Record{{Header: beginRecord(recordClearLog, g.id)}, encodeLogBase(g.id, entryID{})}
		for index := baseIndex + 1; index <= g.log.getLastIndex(); index++ {
			data, err := h.log.Read([]wal.Location{g.log.getSlot(index).location})
			if err != nil {
				c.t.Fatal(err)
			}
			records = append(records, wal.Record{Header: data[0]})
		}
		g.checkpointMetadata = nil
		g.write(func([]wal.Location) { c.cutPower(n) }, append(records, encodeDescriptor(g.id, g.descriptor), g.takeHardStateRecord())...)
	})
	c.RunFor(10 * time.Millisecond)
}

// stopBeforeCommitIsStored cuts the power of n, whose stored commit index is below its last index. It returns the last index.
func (c *testCluster) stopBeforeCommitIsStored(n *testNode) uint64 {
	c.writeValues(1)
	c.RunFor(100 * time.Millisecond)
	g := n.host.groupsByID[testGroup]
	if g.writer.hardState.commit >= g.lastEntry.index {
		c.t.Fatalf("the stored commit index is %d, expected less than %d", g.writer.hardState.commit, g.lastEntry.index)
	}
	c.cutPower(n)
	return g.lastEntry.index
}

// upgradeWithDamage releases the logs of nodes up to baseIndex, damages their machines, and starts all nodes.
func (c *testCluster) upgradeWithDamage(baseIndex uint64, nodes ...*testNode) {
	for _, n := range nodes {
		c.stopAndReleaseLog(n, baseIndex)
		c.flipCheckpointBit(n)
	}
	c.startNodes(c.nodes...)
}

func TestIntactReplicaWhoseLastEntryIsThePeersBaseStartsThemAtAnUpgrade(t *testing.T) {
	for _, missedCount := range []int{0, 2} {
		t.Run(fmt.Sprint(missedCount), func(t *testing.T) {
			c := newTestCluster(t, 1, 3, 3)
			lastIndex := c.stopBeforeCommitIsStored(c.nodes[2])
			c.writeValues(missedCount)
			c.upgradeWithDamage(lastIndex, c.nodes[1], c.nodes[0])
			c.waitUntilRepaired()
		})
	}
}

// replaceLeaderWithUncommittedEntry leaves node 1 down with an entry at the returned index, at which the others commit another.
func (c *testCluster) replaceLeaderWithUncommittedEntry() uint64 {
	leader := c.nodes[0]
	c.Partition(leader.ID())
	leader.machines[testGroup].group.Propose(leader.getLeadership(), []byte("uncommitted value"))
	c.RunFor(50 * time.Millisecond)
	lastIndex := leader.host.groupsByID[testGroup].lastEntry.index
	c.cutPower(leader)
	c.RunFor(time.Second)
	c.Heal()
	c.waitForLeader(c.nodes...)
	return lastIndex
}

func TestOverwrittenEntryOfAPeerIsNotTakenForTheBaseAtAnUpgrade(t *testing.T) {
	for _, missedCount := range []int{0, 2} {
		c := newTestCluster(t, 1, 3, 3)
		lastIndex := c.replaceLeaderWithUncommittedEntry()
		c.writeValues(missedCount)
		c.upgradeWithDamage(lastIndex, c.nodes[1:]...)
		c.expectNoLeader(20*time.Second, c.nodes...)
		for _, n := range c.nodes[1:] {
			if g := n.host.groupsByID[testGroup]; g.raft != nil {
				t.Fatalf("node %d has started from entry %+v, expected it to wait", n.ID(), g.log.base)
			}
		}
	}
}

// The replicas cannot tell this from the case in which the new leader has overwritten the last entry of node 1.
func TestLimitUpgradeWithDamageAfterAnElectionAtTheLogsBase(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	lastIndex := c.stopBeforeCommitIsStored(c.nodes[0])
	c.writeValues(2)
	c.upgradeWithDamage(lastIndex, c.nodes[1:]...)
	var violation error
	if !c.RunUntil(func() bool { return findLeader(c.nodes) != nil }, time.Minute) {
		violation = errors.New("one machine is intact and the other logs continue its log, but no replica leads after a minute")
	}
	knownissue.ExpectFailure(t, violation)
}

func TestFailedReplicaThatLagsBehindThePeersLogsKeepsItsIDAtAnUpgrade(t *testing.T) {
	for _, restartsAgain := range []bool{false, true} {
		t.Run(fmt.Sprint(restartsAgain), func(t *testing.T) {
			c := newTestCluster(t, 1, 3, 3)
			lagging := c.nodes[2]
			lastIndex := lagging.host.groupsByID[testGroup].lastEntry.index
			c.stopAndReleaseLog(lagging, lastIndex)
			c.flipCheckpointBit(lagging)
			c.writeValues(3)
			c.stopAndReleaseLog(c.nodes[1], lastIndex)
			c.stopAndReleaseLog(c.nodes[0], lastIndex)
			c.startNodes(c.nodes...)
			if restartsAgain {
				g := lagging.host.groupsByID[testGroup]
				c.waitUntil("Raft starts", func() bool { return g.raft != nil && g.writer.isIdle() })
				// The old files become readable, but the log no longer continues from them.
				lagging.Kill()
				c.flipCheckpointBit(lagging)
				c.startNodes(lagging)
			}
			c.waitUntilRepaired()
		})
	}
}
