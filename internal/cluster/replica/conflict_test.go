package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

// expectConflict fails unless the replicas of nodes stop and stay, and no node leads or has discarded a history.
func (c *testCluster) expectConflict(nodes ...*testNode) {
	c.t.Helper()
	hasConflicts := func() bool {
		for _, n := range c.nodes {
			if n.host != nil && len(n.host.Status().ObsoleteGroups) > 0 {
				c.t.Fatalf("node %d has discarded its history, expected a conflict", n.ID())
			}
		}
		return !slices.ContainsFunc(nodes, func(n *testNode) bool { return !n.getStatus().HasConflict })
	}
	c.waitUntil("the replicas stop for a conflict", hasConflicts)
	// A machine learns of the end of its leadership on its own queue.
	c.RunFor(100 * time.Millisecond)
	if c.expectNoLeader(5*time.Second, c.nodes...); !hasConflicts() {
		c.t.Fatal("a replica has resumed or ended without an operator")
	}
}

// keepHistory is the operator's choice of the history on voters, which must go on with the values expected. The nodes resume one at a time.
func (c *testCluster) keepHistory(expected []string, voters ...*testNode) {
	c.t.Helper()
	for _, n := range c.nodes {
		if !slices.Contains(voters, n) {
			n.Kill()
		}
	}
	c.RunFor(time.Second)
	for _, n := range voters {
		n.host.ConfirmDisk()
		c.RunFor(3 * witnessQueryInterval)
	}
	c.acknowledged = expected
	c.writeValues(1)
}

// moveObsoleteHistory replaces node 3 with node 7 at a higher index than any of the present history, and returns the history's values and voters.
func (c *testCluster) moveObsoleteHistory() (values []string, voters []*testNode) {
	c.t.Helper()
	acknowledged := c.acknowledged
	c.acknowledged, voters = c.writeObsoleteValues(40), []*testNode{c.nodes[0], c.nodes[1], c.nodes[6]}
	c.startNodes(c.nodes[6])
	for _, n := range voters {
		n.host.SetPlacement(testGroup, []platform.NodeID{1, 2, 7})
	}
	c.nodes[2].host.SetPlacement(testGroup, []platform.NodeID{1, 2, 7})
	c.waitUntilReplicated(voters...)
	values, c.acknowledged = c.acknowledged, acknowledged
	return values, voters
}

// forkAfterAPowerLoss has two histories resume from the same disks and move. The clocks of the obsolete one differ by clockOffset.
func forkAfterAPowerLoss(t *testing.T, seed uint64, clockOffset time.Duration) (c *testCluster, present, obsolete []*testNode, obsoleteValues []string) {
	c = newTestCluster(t, seed, 7, 3)
	c.cutPower(c.nodes[:3]...)
	restoreImages := c.saveImages()
	c.startAtVersion5(c.nodes[:3]...)
	c.writeValues(1)
	present, _ = c.replaceVoters(restoreImages, 4, 5, 6)
	for _, n := range c.nodes[:3] {
		n.JumpClock(clockOffset)
	}
	c.startAtVersion5(c.nodes[:3]...)
	obsoleteValues, obsolete = c.moveObsoleteHistory()
	c.startNodes(present...)
	return c, present, obsolete, obsoleteValues
}

func TestNoClockOrdersHistoriesThatBothResumedAndMoved(t *testing.T) {
	for seed := range uint64(6) {
		c, present, obsolete, obsoleteValues := forkAfterAPowerLoss(t, seed, time.Duration(seed%2)*-time.Hour)
		c.expectConflict(slices.Concat(present, obsolete)...)
		if nodes := present[0].getStatus().ConflictingNodes; !slices.Equal(nodes, []platform.NodeID{1, 2, 7}) {
			t.Errorf("seed %d: node 4 names the conflicting nodes %v, expected [1 2 7]", seed, nodes)
		}
		if seed < 4 {
			c.keepHistory(c.acknowledged, present...)
		} else {
			c.keepHistory(obsoleteValues, obsolete...)
		}
	}
}

func TestConflictReturnsWhileBothHistoriesRun(t *testing.T) {
	c, present, obsolete, _ := forkAfterAPowerLoss(t, 1, 0)
	all := slices.Concat(present, obsolete)
	c.expectConflict(all...)
	for _, n := range all {
		n.host.ConfirmDisk()
	}
	c.RunFor(time.Second)
	c.expectConflict(all...)
	for _, n := range all {
		n.Kill()
	}
	c.startNodes(all...)
	c.expectConflict(all...)
	c.keepHistory(c.acknowledged, present...)
}

// The obsolete history logs no branch. The present one has none either, or is upgraded and then loses power.
func TestNoIndexOrdersAForkFromBeforeClusterVersion5(t *testing.T) {
	if clusterversion.Oldest >= clusterversion.Version5 {
		t.Skip("this binary does not run at an earlier version")
	}
	for _, test := range []struct{ hasMoved, hasPresentBranch bool }{{false, false}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			for seed := range uint64(4) {
				c := newTestCluster(t, seed, 7, 3)
				restoreImages := c.saveImages()
				if test.hasPresentBranch {
					c.cutPower(c.nodes[:3]...)
					c.startAtVersion5(c.nodes[:3]...)
				}
				c.writeValues(5)
				present, _ := c.replaceVoters(restoreImages, 4, 5, 6)
				for _, n := range c.nodes {
					n.topology = fixedTopology{nodeCount: len(c.nodes), predatesBranches: true}
				}
				obsolete := c.nodes[:3]
				if c.startNodes(obsolete...); test.hasMoved {
					_, obsolete = c.moveObsoleteHistory()
				} else {
					c.writeObsoleteValues(int(seed) * 10)
					c.waitForLeader(obsolete...)
				}
				c.startNodes(present...)
				c.expectConflict(slices.Concat(present, obsolete)...)
				c.keepHistory(c.acknowledged, present...)
			}
		})
	}
}

// forkDuringAChange is restoreFormerVoters for an image of node 1 that ends with a change of members, which the present history drops,
// and with entries for laterAppendCount full appends.
func forkDuringAChange(t *testing.T, hasPresentBranch bool, laterAppendCount int) (c *testCluster, present []*testNode, presentIndex uint64) {
	c = newTestCluster(t, 1, 7, 3)
	leader := c.waitForLeader(c.nodes...)
	c.Partition(leader.ID())
	for range 30 {
		leader.machines[testGroup].group.Propose(leader.getLeadership(), []byte("uncommitted"))
	}
	c.RunFor(10 * time.Millisecond)
	leader.host.postRequest(func() {
		leader.host.groupsByID[testGroup].proposeChange(raftpb.ConfChangeAddLearnerNode, InitialID(7))
	})
	for range laterAppendCount {
		leader.machines[testGroup].group.Propose(leader.getLeadership(), make([]byte, maxAppendBytes))
	}
	c.RunFor(100 * time.Millisecond)
	restoreImages := c.saveImages()
	c.waitForLeader(c.nodes[1:3]...)
	c.Heal()
	if c.waitUntilReplicated(c.nodes[:3]...); hasPresentBranch {
		c.cutPower(c.nodes[:3]...)
		c.startAtVersion5(c.nodes[:3]...)
		c.writeValues(1)
	}
	present, presentIndex = c.replaceVoters(restoreImages, 4, 5, 6)
	return c, present, presentIndex
}

// A replica of the obsolete history has committed the abandoned change, and is cut off from its peers before it commits the branch.
func TestLimitObsoleteReplicaWinsBeforeItsBranchCommits(t *testing.T) {
	c, present, presentIndex := forkDuringAChange(t, true, 4)
	c.startAtVersion5(c.nodes[:3]...)
	hasOnlyTheChange := func(n *testNode) bool {
		g := n.host.groupsByID[testGroup]
		return g != nil && g.configuration.index > presentIndex && len(g.configuration.branches) == 0
	}
	if !c.RunUntil(func() bool { return slices.ContainsFunc(c.nodes[:3], hasOnlyTheChange) }, time.Minute) {
		t.Fatal("no replica has committed the abandoned change without the branch")
	}
	survivor := c.nodes[slices.IndexFunc(c.nodes[:3], hasOnlyTheChange)]
	for _, n := range c.nodes[:3] {
		if n != survivor {
			c.BlockLink(n.ID(), survivor.ID())
			n.Kill()
		}
	}
	c.startNodes(present...)
	c.RunFor(10 * time.Second)
	var violation error
	for _, n := range present {
		if len(n.host.Status().ObsoleteGroups) > 0 {
			violation = fmt.Errorf("node %d has set the present history aside", n.ID())
		}
	}
	knownissue.ExpectFailure(t, violation)
}

// The obsolete history commits the abandoned change.
func TestAbandonedChangeDoesNotMakeAnObsoleteHistoryWin(t *testing.T) {
	for _, hasPresentBranch := range []bool{false, true} {
		c, present, presentIndex := forkDuringAChange(t, hasPresentBranch, 0)
		c.startObsoleteHistory(1)
		if branches := findLeader(c.nodes).getBranches(); len(branches) != 1 || branches[0].ConfigurationIndex <= presentIndex {
			t.Fatalf("the obsolete history has the branches %v, expected one under a configuration after index %d", branches, presentIndex)
		}
		c.startNodes(present...)
		c.expectConflict(c.nodes[:6]...)
		c.keepHistory(c.acknowledged, present...)
	}
}

// The present voters 4 and 5 start one at a time, so neither has a leader. Each asks node 1, which has the obsolete history and a higher index.
func TestLeaderlessVoterOutlastsARemovalByAHistoryWithoutBranches(t *testing.T) {
	if clusterversion.Oldest >= clusterversion.Version5 {
		t.Skip("this binary does not run at an earlier version")
	}
	for scenario := range 4 {
		// In a later cluster, two shards that both histories have created have no branches.
		hasRebooted, predatesBranches := scenario%2 == 1, scenario < 2
		c, present, _ := restoreFormerVoters(t, 1, 5, 1, 4, 5)
		for _, n := range c.nodes {
			n.topology = fixedTopology{nodeCount: len(c.nodes), predatesBranches: predatesBranches}
		}
		c.startNodes(c.nodes[:3]...)
		_, obsolete := c.moveObsoleteHistory()
		for _, n := range present[1:] {
			if n.topology = (fixedTopology{nodeCount: 5, isActive: true, predatesBranches: predatesBranches}); hasRebooted {
				c.cutPower(n)
			}
			c.startNodes(n)
			if c.RunFor(10 * time.Second); n.getStatus().Replica == 0 {
				t.Fatalf("scenario %d: node %d has deleted its replica of the present history", scenario, n.ID())
			}
			n.Kill()
		}
		if c.startNodes(present[1:]...); !hasRebooted {
			c.expectConflict(slices.Concat(present[1:], obsolete)...)
		}
		for _, n := range present[1:] {
			n.topology = nil
		}
		c.keepHistory(c.acknowledged, present[1:]...)
	}
}

// Node 3 misses its removal. Node 2 is down, and has been replaced too or is still a voter.
func TestLaggingVoterOfAHistoryWithoutBranchesDeletesItself(t *testing.T) {
	for _, placement := range [][]platform.NodeID{{1, 2, 5}, {1, 5, 6}} {
		c := newTestCluster(t, 1, 6, 3)
		c.writeValues(1)
		c.nodes[2].Kill()
		c.setPlacement(placement...)
		c.waitUntilReplicated(c.nodes[placement[0]-1], c.nodes[placement[1]-1], c.nodes[placement[2]-1])
		c.nodes[1].Kill()
		c.nodes[2].topology = placedTopology{fixedTopology{nodeCount: len(c.nodes), predatesBranches: true}, placement}
		c.startNodes(c.nodes[2])
		c.RunFor(5 * time.Second)
		if id := c.nodes[2].getStatus().Replica; id != 0 {
			t.Errorf("placement %v: node 3 has the replica %v, expected none", placement, id)
		}
	}
}

// placedTopology has had the placement from its leader.
type placedTopology struct {
	fixedTopology
	placement []platform.NodeID
}

func (p placedTopology) ListPossibleVoters(GroupID) []platform.NodeID {
	return slices.Clone(p.placement)
}

// The other history has no branch, as a shard that an earlier release has split off, and the present voters return from a power loss.
// They have exactly the inputs of old disks whose group has moved on, and must wait.
func TestLimitRebootedVotersDoNotStopAHistoryWithoutBranches(t *testing.T) {
	if clusterversion.Oldest >= clusterversion.Version5 {
		t.Skip("this binary does not run at an earlier version")
	}
	c, present, _ := restoreFormerVoters(t, 1, 5, 4, 5, 6)
	c.startNodes(c.nodes[:3]...)
	_, obsolete := c.moveObsoleteHistory()
	for _, n := range present {
		n.topology = fixedTopology{nodeCount: len(c.nodes), isActive: true}
	}
	c.cutPower(present...)
	c.startNodes(present...)
	c.RunFor(30 * time.Second)
	var violation error
	if leader := findLeader(obsolete); leader != nil {
		violation = fmt.Errorf("node %d leads the obsolete history 30 s after the contact", leader.ID())
	}
	knownissue.ExpectFailure(t, violation)
}
