package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// expectInitialStateExit runs start, and returns the time until all of nodes have stopped with ErrInitialStateUnavailable.
func (c *testCluster) expectInitialStateExit(nodes []*testNode, start func()) time.Duration {
	exitCount := 0
	for _, n := range nodes {
		onExit := n.OnExit
		n.lacksInitialState, n.OnExit = true, func(err error) {
			if n.OnExit = onExit; errors.Is(err, ErrInitialStateUnavailable) {
				exitCount, err = exitCount+1, nil
			}
			onExit(err)
		}
	}
	start()
	return c.waitUntil("the nodes stop", func() bool { return exitCount == len(nodes) })
}

// newClusterWithoutThirdState runs testGroup on two of its three voters. The third has stopped before it had the initial state.
func newClusterWithoutThirdState(t *testing.T, nodeCount int) *testCluster {
	c := newEmptyTestCluster(t, 1, nodeCount)
	c.expectInitialStateExit(c.nodes[2:3], func() { c.bootstrapGroup(testGroup, c.nodes[:3]) })
	c.writeValues(3)
	return c
}

func TestMemberWithoutItsInitialStateGetsASnapshot(t *testing.T) {
	for _, isRebooted := range []bool{false, true} {
		c := newClusterWithoutThirdState(t, 3)
		if isRebooted {
			c.nodes[2].positions = &MemoryPositionStore{}
		}
		c.startNodes(c.nodes[2])
		c.waitUntilRepaired()
		c.RunFor(2 * initialStateTimeout)
	}
}

func TestFormerMemberWithoutItsInitialStateIsDeleted(t *testing.T) {
	for _, isInvited := range []bool{false, true} {
		c := newClusterWithoutThirdState(t, 4)
		leader, former := c.waitForLeader(c.nodes...), c.nodes[2]
		leader.host.SetPlacement(testGroup, []platform.NodeID{1, 2, 4})
		c.waitUntilReplicated(c.nodes[0], c.nodes[1], c.nodes[3])
		if c.startNodes(former); isInvited {
			leader.host.SetPlacement(testGroup, []platform.NodeID{1, 2, 3})
			c.waitUntilReplicated(c.nodes[:3]...)
		} else {
			c.RunFor(time.Second)
			former.host.RemoveReplica(testGroup, leader.getStatus().ConfigurationIndex)
			c.waitUntil("the replica is deleted", func() bool { return former.getStatus().Replica == 0 })
		}
		c.RunFor(2 * initialStateTimeout)
	}
}

func TestNodesStopWhileNoReplicaHasTheInitialState(t *testing.T) {
	c := newEmptyTestCluster(t, 1, 3)
	if elapsed := c.expectInitialStateExit(c.nodes, func() { c.bootstrapGroup(testGroup, c.nodes) }); elapsed > time.Second {
		t.Fatalf("the nodes of a new group stopped after %v, expected at most 1 s", elapsed)
	}
	c.expectInitialStateExit(c.nodes, func() {
		c.startNodes(c.nodes...)
		c.RunFor(initialStateTimeout)
	})
	c.nodes[0].lacksInitialState = false
	c.startNodes(c.nodes...)
	c.waitUntilRepaired()
}

func TestReplicaWithoutItsInitialStateCountsTowardNoCommit(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		for seed := range uint64(10) {
			c := newEmptyTestCluster(t, seed, voterCount)
			first, others := c.nodes[0], c.nodes[1:]
			c.expectInitialStateExit(others, func() { c.bootstrapGroup(testGroup, c.nodes) })
			// The snapshots wait, as behind those of other groups.
			first.host.uploadCount += maxUploadCount
			c.startNodes(others...)
			c.expectNoLeader(10*time.Second, c.nodes...)

			// The others have a quorum, but an entry in their logs would count as evidence of a state.
			c.cutPower(first)
			c.RunFor(10 * time.Second)
			c.cutPower(others...)
			c.startNodes(c.nodes...)
			first.host.uploadCount += maxUploadCount
			c.expectNoLeader(10*time.Second, c.nodes...)

			first.host.uploadCount -= maxUploadCount
			c.writeValues(1)
			c.cutPower(first)
			c.nodes = others
			c.writeValues(1)
		}
	}
}

// newClusterWithOneState returns three voters of testGroup. The last two have stopped, since they lack the initial state.
func newClusterWithOneState(t *testing.T) *testCluster {
	c := newEmptyTestCluster(t, 1, 3)
	c.expectInitialStateExit(c.nodes[1:], func() { c.bootstrapGroup(testGroup, c.nodes) })
	c.RunFor(time.Second)
	return c
}

func (c *testCluster) waitUntilElected(n *testNode) {
	c.t.Helper()
	c.waitUntil("the replica is elected", func() bool { return n.getStatus().State == StateLeader })
}

func TestSnapshotOfTheInitialStateIsNotPostponed(t *testing.T) {
	c := newClusterWithOneState(t)
	c.startNodes(c.nodes[1:]...)
	c.waitUntilElected(c.nodes[0])
	if elapsed := c.waitUntil("the leader commits", func() bool { return findLeader(c.nodes) != nil }); elapsed >= logProgressTimeout/2 {
		t.Fatalf("the first commit took %v of simulated time, expected less than %v", elapsed, logProgressTimeout/2)
	}
}

func TestLatentDamageOfTheOnlyStateIsRepairedFromASecondInitialState(t *testing.T) {
	c := newClusterWithOneState(t)
	first, second := c.nodes[0], c.nodes[1]
	first.reportLatentDamage()
	c.startNodes(c.nodes[1:]...)
	c.expectNoLeader(10*time.Second, c.nodes...)
	second.Kill()
	second.lacksInitialState = false
	c.startNodes(second)
	c.waitUntilRebuilt(first)
	c.writeValues(1)
}

func TestRebootedReplicasWithoutAStateCommitNothing(t *testing.T) {
	c := newClusterWithOneState(t)
	first, others := c.nodes[0], c.nodes[1:]
	first.host.uploadCount += maxUploadCount
	c.startNodes(others...)
	c.waitUntilElected(first)
	c.cutPower(others...)
	c.startNodes(others...)
	c.expectNoLeader(10*time.Second, c.nodes...)
	c.cutPower(first)
	c.nodes = others
	c.expectNoLeader(10*time.Second, others...)
	for _, n := range others {
		n.host.ConfirmDisk()
	}
	c.expectNoLeader(10*time.Second, others...)
	others[0].Kill()
	others[0].lacksInitialState = false
	c.startNodes(others[0])
	c.writeValues(1)
}

func TestStatusReportsAMissingInitialStateUntilASnapshot(t *testing.T) {
	c := newClusterWithOneState(t)
	first, second := c.nodes[0], c.nodes[1]
	first.host.uploadCount += maxUploadCount
	c.startNodes(c.nodes[1:]...)
	if c.RunFor(5 * time.Second); first.getStatus().LacksInitialState || !second.getStatus().LacksInitialState {
		t.Fatalf("the statuses are %+v and %+v, expected LacksInitialState only in the second", first.getStatus(), second.getStatus())
	}
	first.host.uploadCount -= maxUploadCount
	c.waitUntil("the replica has a state", func() bool { return !second.getStatus().LacksInitialState })
}
