package replica

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

func TestOnlyIntactMachineCatchesUpFromTheLogOfAFormerFollower(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	c.writeValues(5)
	c.RunFor(time.Second)
	// The entries that node 3 misses stay within this limit.
	c.tuning.MaxLogBytes = 2 << 20
	for _, n := range c.nodes {
		n.Kill()
	}
	c.startNodes(c.nodes[:2]...)
	c.writeValues(300)
	c.RunFor(time.Second)
	// Each of the two is a follower for a while.
	for _, n := range c.nodes[:2] {
		n.Kill()
		c.RunFor(2 * time.Second)
		c.startNodes(n)
		c.writeValues(5)
	}
	for _, n := range c.nodes[:2] {
		n.Kill()
		c.flipCheckpointBit(n)
	}
	c.startNodes(c.nodes...)
	c.waitUntilRepaired()
}

// newClusterWithLaggingNode returns a stopped cluster in which only node 3 is intact. It has valueCount values, and lacks missedCount.
func newClusterWithLaggingNode(t *testing.T, valueCount, missedCount int) *testCluster {
	c := newTestCluster(t, 1, 3, 3)
	c.tuning.MaxLogBytes = 4 << 20
	for _, n := range c.nodes {
		n.Kill()
	}
	c.startNodes(c.nodes...)
	c.writeValues(valueCount)
	c.RunFor(time.Second)
	c.nodes[2].Kill()
	c.writeValues(missedCount)
	c.damageCheckpoints(c.nodes[:2]...)
	return c
}

// The first entry that the intact replica lacks is at each offset of a segment in turn.
func TestOnlyIntactMachineCatchesUpFromTheFirstRetainedEntry(t *testing.T) {
	for valueCount := 60; valueCount < 80; valueCount++ {
		t.Run(fmt.Sprint(valueCount), func(t *testing.T) {
			c := newClusterWithLaggingNode(t, valueCount, 60)
			c.startNodes(c.nodes...)
			c.waitUntilRepaired()
		})
	}
}

func TestReplayKeepsTheFirstEntryOfAGroup(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	n := c.nodes[0]
	n.machines[testGroup].group.RequestCheckpoint()
	c.RunFor(time.Second)
	n.Kill()
	c.startNodes(n)
	c.waitUntilReplicated(c.nodes...)
	if g := n.host.groupsByID[testGroup]; g.log.base != (entryID{initialTerm, g.initial.index}) {
		t.Fatalf("the log starts after %+v, expected the initial index %d", g.log.base, g.initial.index)
	}
}

// damageCheckpoints kills nodes after a checkpoint and the release of their logs, and damages that checkpoint.
func (c *testCluster) damageCheckpoints(nodes ...*testNode) {
	for _, n := range nodes {
		n.machines[testGroup].group.RequestCheckpoint()
	}
	c.RunFor(time.Second)
	for _, n := range nodes {
		n.Kill()
		c.flipCheckpointBit(n)
	}
}

// newClusterWithUnequalLogs returns a cluster in which node 3 is down. Only longer has retained the entries that it lacks, and shorter leads.
func newClusterWithUnequalLogs(t *testing.T, seed uint64, shorterIndex int) (c *testCluster, shorter, longer *testNode) {
	c = newTestCluster(t, seed, 3, 3)
	shorter, longer = c.nodes[shorterIndex], c.nodes[1-shorterIndex]
	c.RunFor(time.Second)
	for _, n := range c.nodes {
		n.Kill()
	}
	c.tuning.MaxLogBytes = 256 << 10
	c.startNodes(shorter)
	c.tuning.MaxLogBytes = 4 << 20
	c.startNodes(longer)
	c.writeValues(300)
	for _, n := range c.nodes[:2] {
		n.machines[testGroup].group.RequestCheckpoint()
	}
	c.RunFor(time.Second)
	if first, second := shorter.host.groupsByID[testGroup].log.base.index, longer.host.groupsByID[testGroup].log.base.index; first < 20 || second > 5 {
		t.Fatalf("the logs start after %d and %d, expected at least 20 and at most 5", first, second)
	}
	if c.waitForLeader(c.nodes...) == longer {
		longer.host.postRequest(func() { longer.host.groupsByID[testGroup].startTransfer(InitialID(shorter.ID())) })
	}
	c.waitForLeader(shorter)
	return c, shorter, longer
}

func TestOnlyIntactMachineCatchesUpWhicheverFailedReplicaIsElected(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c, _, _ := newClusterWithUnequalLogs(t, seed, int(seed%2))
			c.damageCheckpoints(c.nodes[:2]...)
			c.startNodes(c.nodes...)
			c.waitUntilRepaired()
		})
	}
}

func TestLeaderWithLatentDamageUsesTheLogThatTheIntactMachineNeeds(t *testing.T) {
	c, shorter, longer := newClusterWithUnequalLogs(t, 1, 0)
	shorter.reportLatentDamage()
	longer.reportLatentDamage()
	c.RunFor(time.Second)
	c.startNodes(c.nodes[2])
	c.RunFor(10 * time.Second)
	c.waitUntilRepaired()
}

// A leader retains up to four times MaxLogBytes for a member that gets a snapshot, so it can restart with a log beyond the limit.
func TestFailedReplicaKeepsEntriesBeyondTheLogLimitForTheIntactOne(t *testing.T) {
	c := newClusterWithLaggingNode(t, 60, 300)
	c.tuning.MaxLogBytes = 128 << 10
	c.startNodes(c.nodes[:2]...)
	c.RunFor(5 * time.Second)
	c.startNodes(c.nodes[2])
	c.waitUntilRepaired()
}

// newClusterWithReleasedEntries returns a cluster in which only node 3 is intact, and no log has the entries that it lacks.
func newClusterWithReleasedEntries(t *testing.T) *testCluster {
	c := newTestCluster(t, 1, 3, 3)
	c.nodes[2].Kill()
	c.writeValues(1500)
	c.damageCheckpoints(c.nodes[:2]...)
	c.startNodes(c.nodes...)
	return c
}

// checkCatchUp returns an error unless the machine of n has every acknowledged value within a minute.
func (c *testCluster) checkCatchUp(n *testNode) error {
	c.RunFor(time.Second)
	if !c.RunUntil(func() bool { return slices.Equal(n.machines[testGroup].getValues(), c.acknowledged) }, time.Minute) {
		return errors.New("the only intact replica has not caught up after a minute")
	}
	return nil
}

func TestLimitOnlyIntactReplicaLagsBeyondEveryLog(t *testing.T) {
	c := newClusterWithReleasedEntries(t)
	knownissue.ExpectFailure(t, c.checkCatchUp(c.nodes[2]))
}

func TestDamagedLeaderStaysIfNoLogHasWhatTheIntactMachineNeeds(t *testing.T) {
	c := newClusterWithReleasedEntries(t)
	c.expectNoLeader(10*time.Second, c.nodes...)
	g := c.nodes[0].host.groupsByID[testGroup]
	term := g.hardState.term
	if c.expectNoLeader(time.Minute, c.nodes...); g.hardState.term != term {
		t.Fatalf("term %d, expected %d", g.hardState.term, term)
	}
}

func TestIntactReplicaCatchesUpFromTheLogOfAFailedFollower(t *testing.T) {
	c, shorter, longer := newClusterWithUnequalLogs(t, 1, 0)
	shorter.reportLatentDamage()
	longer.reportCorruption()
	c.RunFor(time.Second)
	c.startNodes(c.nodes[2])
	if err := c.checkCatchUp(c.nodes[2]); err != nil {
		t.Fatal(err)
	}
	c.waitUntilRepaired()
}

// The leader's latent damage prevents the repair, and node 3 lacks every entry since it went down.
func TestFailedReplicaLimitsTheLogThatItKeepsForAMemberThatIsDown(t *testing.T) {
	for name, writtenGroup := range map[string]GroupID{"busy group": testGroup, "idle group": testGroup + 1} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, 3, 3)
			c.bootstrapGroup(testGroup+1, c.nodes[:2])
			c.nodes[2].Kill()
			c.writeValues(5)
			failed := c.nodes[1]
			c.nodes[0].reportLatentDamage()
			failed.reportCorruption()
			c.writeLogBytes(writtenGroup, 8*c.tuning.MaxLogBytes)
			if logBytes := failed.host.Status().LogBytes; failed.getStatus().State != StateFailed || logBytes > 5*c.tuning.MaxLogBytes {
				t.Fatalf("status %+v with a log of %d bytes, expected a failed machine and at most %d", failed.getStatus(), logBytes, 5*c.tuning.MaxLogBytes)
			}
		})
	}
}

func TestFailedReplicasKeepTheOnlyCopyOfEntriesWhileAnotherGroupWrites(t *testing.T) {
	c := newClusterWithLaggingNode(t, 60, 300)
	c.tuning.MaxLogBytes = 128 << 10
	c.startNodes(c.nodes[:2]...)
	c.bootstrapGroup(testGroup+1, c.nodes[:2])
	c.writeLogBytes(testGroup+1, 16*c.tuning.MaxLogBytes)
	c.startNodes(c.nodes[2])
	c.waitUntilRepaired()
}

// writeLogBytes proposes entries of totalBytes to group.
func (c *testCluster) writeLogBytes(group GroupID, totalBytes int64) {
	const entryBytes = 16 << 10
	for range totalBytes / entryBytes {
		c.RunFor(20 * time.Millisecond)
		var machine *listMachine
		c.waitUntil("a leader is elected", func() bool {
			return slices.ContainsFunc(c.nodes, func(n *testNode) bool {
				machine = n.machines[group]
				return machine != nil && machine.getLeadership() != 0
			})
		})
		machine.group.Propose(machine.getLeadership(), bytes.Repeat([]byte("."), entryBytes))
	}
}
