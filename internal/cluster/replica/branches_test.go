package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/clusterversion"
)

// startAtVersion5 starts nodes with that cluster version active.
func (c *testCluster) startAtVersion5(nodes ...*testNode) {
	c.startNodes(nodes...)
	for _, n := range nodes {
		n.Process().ClusterVersion().Raise(clusterversion.Version5, clusterversion.Version5)
	}
}

func (n *testNode) getBranches() []Branch { return n.host.groupsByID[testGroup].configuration.branches }

// An older binary could not read the entry, the checkpoint or the messages.
func TestNoBranchIsLoggedBeforeClusterVersion5(t *testing.T) {
	if clusterversion.Oldest >= clusterversion.Version5 {
		t.Skip("this binary does not run at an earlier version")
	}
	c := newTestCluster(t, 1, 3, 3)
	c.cutPower(c.nodes...)
	c.startNodes(c.nodes...)
	c.writeValues(1)
	if branches := findLeader(c.nodes).getBranches(); len(branches) > 0 {
		t.Errorf("branches %v, expected none", branches)
	}
}

func TestEachPowerLossAddsOneBranchThatSnapshotsAndRestartsKeep(t *testing.T) {
	c := newTestCluster(t, 1, 6, 3)
	for count := 1; count <= 3; count++ {
		c.cutPower(c.nodes[:3]...)
		c.startAtVersion5(c.nodes[:3]...)
		c.writeValues(2)
		c.waitUntilReplicated(c.nodes[:3]...)
	}
	expected := findLeader(c.nodes).getBranches()
	if len(expected) != 3 {
		t.Fatalf("branches %v, expected 3", expected)
	}
	c.setPlacement(4, 5, 6)
	c.waitUntilReplicated(c.nodes[3:]...)
	for _, n := range c.nodes[3:] {
		n.Kill()
		c.startAtVersion5(n)
		if c.RunFor(time.Second); !slices.Equal(n.getBranches(), expected) {
			t.Errorf("node %d has the branches %v, expected %v", n.ID(), n.getBranches(), expected)
		}
	}
}

func TestConfirmedDisksStartABranch(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	c.cutPower(c.nodes...)
	c.startAtVersion5(c.nodes[:2]...)
	c.expectNoLeader(time.Second, c.nodes...)
	c.nodes[0].host.ConfirmDisk()
	c.nodes[1].host.ConfirmDisk()
	c.writeValues(1)
	if branches := findLeader(c.nodes).getBranches(); len(branches) != 1 {
		t.Errorf("branches %v, expected 1", branches)
	}
}

// Node 1 is a voter of both histories, and has no leader. It has forgotten what it acknowledged in the present one.
func TestObsoleteVoterElectsNoPresentVoter(t *testing.T) {
	for seed := range uint64(10) {
		c, voters, _ := restoreFormerVoters(t, seed, 1, 1, 4, 5)
		c.startAtVersion5(c.nodes[:3]...)
		c.waitForLeader(c.nodes[:3]...)
		c.RunFor(time.Second)
		for _, n := range c.nodes[:3] {
			n.Kill()
		}
		// Without witnesses, only the candidate's requests reach node 1.
		voters[0].topology, voters[2].topology = nil, nil
		c.startAtVersion5(voters[0], voters[2])
		term := func() uint64 { return voters[2].getStatus().Term }
		c.waitUntil("node 5 has started", func() bool { return term() > 0 })
		expectedTerm := term()
		c.waitUntil("node 1 reports its history", func() bool { return len(voters[0].host.Status().ObsoleteGroups) > 0 })
		if term() != expectedTerm {
			t.Errorf("seed %d: node 5 is in term %d, expected %d", seed, term(), expectedTerm)
		}
	}
}

// An obsolete topology names an index that the present log never reaches.
func TestRecoveryEndsOnceAWitnessTopologyIsReplaced(t *testing.T) {
	c := newTestCluster(t, 1, 4, 3)
	c.cutPower(c.nodes...)
	obsolete := &fixedTopology{nodeCount: 4, configurationIndex: 1000}
	for _, n := range c.nodes {
		n.topology = fixedTopology{nodeCount: 4}
	}
	c.nodes[3].topology = obsolete
	c.startNodes(c.nodes...)
	c.expectNoLeader(5*time.Second, c.nodes...)
	obsolete.configurationIndex = 0
	c.writeValues(1)
}

func TestOnlyHistoryThatChangedItsMembersSupersedesAtAnyTime(t *testing.T) {
	unchanged := configuration{index: 10, voters: []ID{InitialID(1)}, branches: []Branch{{20, 10, 300}}}
	for _, branchTime := range []int64{200, 400} {
		moved := configuration{index: 30, voters: []ID{InitialID(2)}, branches: []Branch{{21, 10, branchTime}}}
		if !moved.supersedes(unchanged) || unchanged.supersedes(moved) {
			t.Errorf("branch time %d: expected that only the moved history supersedes", branchTime)
		}
	}
}

func TestBranchesDecideWhichConfigurationIsObsolete(t *testing.T) {
	newConfiguration := func(index uint64, branches ...Branch) configuration {
		return configuration{index: index, voters: []ID{InitialID(1)}, branches: branches}
	}
	shared, fork := Branch{5, 1, 100}, Branch{20, 10, 300}
	obsolete := newConfiguration(900, shared, fork)
	for _, test := range []struct {
		name     string
		present  configuration
		expected bool
	}{
		{"a change without a branch", newConfiguration(30, shared), true},
		{"a later branch after the change", newConfiguration(30, shared, Branch{40, 30, 400}), true},
		{"a later branch after a change that may have been abandoned", newConfiguration(30, shared, Branch{40, 30, -400}), false},
		{"an earlier branch before the change", newConfiguration(30, shared, Branch{21, 10, 200}), false},
		{"a later branch before the change", newConfiguration(30, shared, Branch{21, 10, 400}), false},
		{"an earlier branch without a change", newConfiguration(10, shared, Branch{21, 10, 200}), false},
		{"a replica that lags", newConfiguration(1), false},
		{"the same history", newConfiguration(950, shared, fork), false},
		{"only an index", configuration{index: 30}, false},
	} {
		if actual := test.present.supersedes(obsolete); actual != test.expected || actual && obsolete.supersedes(test.present) {
			t.Errorf("%s: supersedes is %t, expected %t, and in one direction only", test.name, actual, test.expected)
		}
	}
}
