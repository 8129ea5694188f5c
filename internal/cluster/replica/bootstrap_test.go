package replica

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

const childGroup, splitIndex = testGroup + 1, 4

var childValues = []string{"from the parent"}

func newChildOptions() BootstrapOptions {
	return BootstrapOptions{Group: childGroup, Parent: new(testGroup), Index: splitIndex, Voters: []ID{InitialID(1), InitialID(2), InitialID(3)}}
}

// applySplit does what the parent's machine on n does at the split's entry.
func (c *testCluster) applySplit(n *testNode) {
	c.t.Helper()
	options := newChildOptions()
	options.Directory = "/export"
	parentCheckpoint := listCheckpoint{Checkpoint{Index: splitIndex - 1, Metadata: []byte("the parent's")}, childValues}
	if err := errors.Join(writeListCheckpoint(n.Disk().Files(), options.Directory, parentCheckpoint), c.bootstrapReplica(n, options)); err != nil {
		c.t.Fatal(err)
	}
}

func (c *testCluster) createEmptyChild(n *testNode, isSuspect bool) {
	c.t.Helper()
	options := newChildOptions()
	options.Suspect = isSuspect
	if err := c.bootstrapReplica(n, options); err != nil {
		c.t.Fatal(err)
	}
}

func (c *testCluster) waitForChildValues(nodes ...*testNode) {
	c.t.Helper()
	c.waitUntil("the nodes hold the child's state", func() bool {
		return !slices.ContainsFunc(nodes, func(n *testNode) bool {
			return n.machines[childGroup] == nil || !slices.Equal(n.machines[childGroup].getValues(), childValues)
		})
	})
}

func TestChildGroupStartsFromAnExportedDirectory(t *testing.T) {
	c := newTestCluster(t, 1, 4, 3)
	if err := c.bootstrapReplica(c.nodes[3], newChildOptions()); !errors.Is(err, ErrNotInitialVoter) {
		t.Fatalf("Bootstrap on a node without the parent returned %v, expected ErrNotInitialVoter", err)
	}
	// Node 3 never calls Bootstrap.
	c.applySplit(c.nodes[0])
	c.createEmptyChild(c.nodes[1], false)
	c.waitForChildValues(c.nodes[:3]...)
}

func TestChildSurvivesTheLossOfItsFirstReplicaIfTheOthersWereCreatedEmpty(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	first, lagging := c.nodes[0], c.nodes[1:]
	c.applySplit(first)
	c.cutPower(first)
	first.Disk().Wipe()
	for _, n := range lagging {
		c.createEmptyChild(n, true)
		c.applySplit(n)
		n.Kill()
	}
	c.startNodes(c.nodes...)
	c.waitForChildValues(c.nodes...)
}

func TestParentSendsNoSnapshotUntilItsChildIsReplicated(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	lagging := c.nodes[2]
	lagging.Kill()
	c.applySplit(c.nodes[0])
	c.writeValues(600)
	c.RunFor(time.Second)
	c.startNodes(lagging)
	if c.RunFor(5 * time.Second); lagging.host.Status().SnapshotsInstalled != 0 {
		t.Fatal("node 3 skipped the split by a snapshot while the child had one copy")
	}
	c.applySplit(c.nodes[1])
	c.waitUntil("node 3 installs a snapshot", func() bool { return lagging.host.Status().SnapshotsInstalled > 0 })
	c.waitUntilReplicated(c.nodes...)
	c.waitForChildValues(c.nodes...)
}

func TestMissedVoterIsCreatedAfterItsParentMovedAwayAndBack(t *testing.T) {
	c := newTestCluster(t, 1, 4, 3)
	wiped, missed := c.nodes[1], c.nodes[2]
	c.setPlacement(1, 2, 4)
	c.waitUntilReplicated(c.nodes[0], c.nodes[1], c.nodes[3])
	c.setPlacement(1, 2, 3)
	c.waitUntilReplicated(c.nodes[:3]...)
	// The log's first segments are released before the restart.
	c.writeValues(600)
	c.RunFor(time.Second)
	missed.Kill()
	c.cutPower(wiped)
	wiped.Disk().Wipe()
	c.startNodes(wiped, missed)
	if err := c.bootstrapReplica(wiped, newChildOptions()); !errors.Is(err, ErrNotInitialVoter) {
		t.Fatalf("Bootstrap on a wiped disk returned %v, expected ErrNotInitialVoter", err)
	}
	c.applySplit(c.nodes[0])
	c.createEmptyChild(missed, true)
	missed.host.ConfirmDisk()
	c.waitForChildValues(c.nodes[:3]...)
}

// An empty replica under that ID would deny the entries that the removed one acknowledged, as soon as an operator
// confirmed the node's intact disk.
func TestRemovedVoterIsNotCreatedAgainAsAMissedVoter(t *testing.T) {
	c := newTestCluster(t, 1, 4, 3)
	removed := c.nodes[2]
	for _, n := range c.nodes[:3] {
		c.applySplit(n)
	}
	c.waitForChildValues(c.nodes[:3]...)
	for _, n := range c.nodes {
		n.host.SetPlacement(childGroup, []platform.NodeID{1, 2, 4})
	}
	c.waitUntil("node 3 deletes its replica of the child", func() bool { return len(removed.host.Status().Groups) == 1 })
	c.RunFor(time.Second)
	removed.Kill()
	c.startNodes(removed)
	options := newChildOptions()
	options.Suspect = true
	if err := c.bootstrapReplica(removed, options); !errors.Is(err, ErrGroupExists) {
		t.Fatalf("Bootstrap of a removed voter returned %v, expected ErrGroupExists", err)
	}
}

// The leader asks for a snapshot for each empty voter, and cannot export one.
func TestChildWithADamagedLeaderCommitsOnceTheOthersAdoptTheCheckpoint(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	damaged, lagging := c.nodes[0], c.nodes[1:]
	c.applySplit(damaged)
	c.waitForChildValues(damaged)
	damaged.machines[childGroup].exportError = platform.ErrCorrupt
	for _, n := range lagging {
		c.createEmptyChild(n, true)
	}
	c.waitUntil("the child's leader finds the damage", func() bool { return damaged.host.groupsByID[childGroup].damage != nil })
	c.RunFor(time.Second)
	for _, n := range lagging {
		c.applySplit(n)
	}
	c.waitUntil("the damaged replica is rebuilt", func() bool {
		child := damaged.host.groupsByID[childGroup]
		return child != nil && child.directoryID != 0 && child.damage == nil && child.configuration.hasVoter(child.replica)
	})
	c.waitForChildValues(c.nodes...)
}

func TestChildElectsItsFirstVoterAsSoonAsASecondHasOpened(t *testing.T) {
	for seed := range uint64(10) {
		c := newTestCluster(t, seed, 3, 3)
		c.applySplit(c.nodes[0])
		// The first voter has campaigned several times, and its next attempt is at least a heartbeat interval away.
		c.RunFor(100 * time.Millisecond)
		election := &c.nodes[0].host.groupsByID[childGroup].election
		attemptCount := election.attemptCount
		c.waitUntil("the first voter campaigns again", func() bool { return election.attemptCount > attemptCount })
		c.RunFor(2 * time.Millisecond)
		attemptCount = election.attemptCount
		c.applySplit(c.nodes[1])
		child := c.nodes[0].host.groupsByID[childGroup]
		c.waitUntil("the first voter leads or campaigns again", func() bool { return child.isLeader() || election.attemptCount > attemptCount })
		if !child.isLeader() {
			t.Errorf("seed %d: the first voter had to repeat its pre-vote request", seed)
		}
	}
}
