package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// fixedTopology lists all nodes of a cluster as witnesses. Unless isActive is set, too few of them are possible voters to block a recovery.
type fixedTopology struct {
	nodeCount          int
	configurationIndex uint64
	isActive           bool
	// predatesBranches is true for a cluster that was created before cluster version 5.
	predatesBranches bool
}

func (f fixedTopology) HasAlwaysLoggedBranches() bool { return !f.predatesBranches }

func (fixedTopology) HasUnknownPeer() bool { return false }

func (fixedTopology) RecordBranches(GroupID, []Branch) {}

func (f fixedTopology) ListPossibleVoters(group GroupID) []platform.NodeID {
	if !f.isActive {
		// One silent node makes a recovery wait for witnessTimeout.
		return []platform.NodeID{4}
	}
	return f.ListWitnesses(group)
}

func (f fixedTopology) GetConfigurationIndex(GroupID) uint64 { return f.configurationIndex }

func (f fixedTopology) ListWitnesses(GroupID) (nodes []platform.NodeID) {
	for index := range f.nodeCount {
		nodes = append(nodes, platform.NodeID(index+1))
	}
	return nodes
}

// restoreFormerVoters moves the group from nodes 1 to 3 to the nodes placement, kills all seven nodes, and restores earlier images of the first
// three. It returns the present voters and the index of their configuration.
func restoreFormerVoters(t *testing.T, seed uint64, laterValueCount int, placement ...platform.NodeID) (c *testCluster, voters []*testNode, index uint64) {
	c = newTestCluster(t, seed, 7, 3)
	restoreImages := c.saveImages()
	c.writeValues(laterValueCount)
	voters, index = c.replaceVoters(restoreImages, placement...)
	return c, voters, index
}

// saveImages returns a function that restores the present disks of nodes 1 to 3.
func (c *testCluster) saveImages() (restoreImages func()) {
	var images []environment.Image
	for _, n := range c.nodes[:3] {
		images = append(images, n.Disk().SaveImage())
	}
	return func() {
		for index, image := range images {
			c.cutPower(c.nodes[index])
			c.nodes[index].Disk().RestoreImage(image)
		}
	}
}

// replaceVoters is the part of restoreFormerVoters from the move on.
func (c *testCluster) replaceVoters(restoreImages func(), placement ...platform.NodeID) (voters []*testNode, index uint64) {
	c.setPlacement(placement...)
	for _, id := range placement {
		voters = append(voters, c.nodes[id-1])
	}
	c.waitUntilReplicated(voters...)
	c.writeValues(1)
	c.waitUntilReplicated(voters...)
	index = voters[0].getStatus().ConfigurationIndex
	restoreImages()
	for _, n := range c.nodes[3:] {
		n.Kill()
	}
	for _, n := range c.nodes {
		n.topology = fixedTopology{nodeCount: len(c.nodes)}
	}
	return voters, index
}

// startObsoleteHistory starts the former voters, and returns the values of their history after it has valueCount more.
func (c *testCluster) startObsoleteHistory(valueCount int) (values []string) {
	c.startAtVersion5(c.nodes[:3]...)
	return c.writeObsoleteValues(valueCount)
}

// writeObsoleteValues is writeValues for a history that lacks the acknowledged values. It returns that history's.
func (c *testCluster) writeObsoleteValues(valueCount int) (values []string) {
	acknowledged := c.acknowledged
	c.acknowledged = nil
	c.writeValues(valueCount)
	values, c.acknowledged = c.acknowledged, acknowledged
	return values
}

func TestFormerVotersDoNotRecoverWhileAWitnessHasANewerReplica(t *testing.T) {
	c, voters, _ := restoreFormerVoters(t, 1, 1, 4, 5, 6)
	c.startNodes(c.nodes[:3]...)
	c.expectNoLeader(witnessTimeout/2, c.nodes...)
	c.startNodes(voters[0])
	c.expectNoLeader(10*time.Second, c.nodes...)
	c.startNodes(voters[1:]...)
	c.writeValues(1)
	c.waitUntilReplicated(voters...)
}

func TestFormerVotersDoNotRecoverWhileATopologyNamesANewerConfiguration(t *testing.T) {
	for _, informedIndex := range []int{2, 6} {
		c, voters, index := restoreFormerVoters(t, 1, 1, 1, 4, 5)
		c.nodes[informedIndex].topology = fixedTopology{nodeCount: len(c.nodes), configurationIndex: index}
		c.startNodes(c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[6])
		c.expectNoLeader(10*time.Second, c.nodes...)
		if awaited := c.nodes[0].getStatus().AwaitedProbes; !slices.Contains(awaited, ID(4)<<32) {
			t.Errorf("node 1 awaits %v, expected node 4 among them", awaited)
		}
		c.startNodes(voters[1:]...)
		c.writeValues(1)
		c.waitUntilReplicated(voters...)
	}
}

func TestFormerVotersWaitWhileTheSilentWitnessesCouldBeAMajority(t *testing.T) {
	for _, isConfirmed := range []bool{false, true} {
		c, voters, _ := restoreFormerVoters(t, 1, 1, 1, 4, 5)
		for _, n := range c.nodes {
			n.topology = fixedTopology{nodeCount: len(c.nodes), isActive: true}
		}
		c.startNodes(slices.Concat(c.nodes[:3], c.nodes[5:])...)
		c.expectNoLeader(20*time.Second, c.nodes...)
		if awaited, expected := c.nodes[0].getStatus().AwaitedProbes, []ID{4 << 32, 5 << 32}; !slices.Equal(awaited, expected) {
			t.Errorf("node 1 awaits %v, expected %v", awaited, expected)
		}
		if isConfirmed {
			c.nodes[0].host.ConfirmDisk()
			c.nodes[1].host.ConfirmDisk()
			c.waitForLeader(c.nodes[:3]...)
			continue
		}
		c.startNodes(voters[1:]...)
		c.writeValues(1)
		c.waitUntilReplicated(voters...)
	}
}

func TestGroupRecoversFromAPowerLossWhileAWitnessIsDead(t *testing.T) {
	c := newTestCluster(t, 1, 4, 3)
	c.cutPower(c.nodes...)
	for _, n := range c.nodes {
		n.topology = fixedTopology{nodeCount: len(c.nodes), isActive: true}
	}
	c.startNodes(c.nodes[:3]...)
	if elapsed := c.waitUntil("a leader is elected", func() bool { return findLeader(c.nodes) != nil }); elapsed > witnessTimeout+time.Second {
		t.Errorf("the recovery took %v of simulated time, expected at most a second more than %v", elapsed, witnessTimeout)
	}
	c.writeValues(1)
}

// expectKeptValues fails unless each former voter has ended, and one of them keeps values in its obsolete directory.
func (c *testCluster) expectKeptValues(values []string) {
	c.t.Helper()
	c.waitUntil("the obsolete replicas have ended", func() bool {
		return !slices.ContainsFunc(c.nodes[:3], func(n *testNode) bool { return n.getStatus().Replica == InitialID(n.ID()) })
	})
	c.RunFor(5 * time.Second)
	for _, n := range c.nodes[:3] {
		for _, name := range n.listFiles(obsoleteDirectoryName) {
			n.Kill()
			c.startNodes(n)
			machine, _, err := openListMachine(n.Disk().Files(), testDirectory+"/"+obsoleteDirectoryName+"/"+name, nil)
			if err == nil && slices.Equal(machine.getValues(), values) && slices.Equal(n.host.Status().ObsoleteGroups, []GroupID{testGroup}) {
				return
			}
		}
	}
	c.t.Fatalf("no node reports and keeps the %d values of the obsolete history", len(values))
}

// The obsolete log is shorter or longer than the present one, and node 1 is a voter of both histories or of one.
func TestObsoleteHistoryEndsAtFirstContact(t *testing.T) {
	for _, placement := range [][]platform.NodeID{{1, 4, 5}, {4, 5, 6}} {
		for _, valueCounts := range [][2]int{{1, 40}, {40, 1}, {5, 5}} {
			t.Run(fmt.Sprintf("placement %v, value counts %v", placement, valueCounts), func(t *testing.T) {
				for seed := range uint64(10) {
					c, voters, _ := restoreFormerVoters(t, seed, valueCounts[0], placement...)
					values := c.startObsoleteHistory(valueCounts[1])
					c.RunFor(time.Duration(seed) * witnessQueryInterval / 10)
					c.startNodes(c.nodes[3:]...)
					c.expectKeptValues(values)
					c.writeValues(1)
					c.waitUntilReplicated(voters...)
				}
			})
		}
	}
}

// The present voters are down, so only the topology reports the newer configuration.
func TestRemovalOfAnObsoleteReplicaKeepsItsFiles(t *testing.T) {
	c, _, index := restoreFormerVoters(t, 1, 40, 4, 5, 6)
	values := c.startObsoleteHistory(1)
	for _, n := range c.nodes[:3] {
		n.Kill()
	}
	c.startNodes(c.nodes[:3]...)
	leader := c.waitForLeader(c.nodes...)
	c.nodes[leader.ID()%3].host.RemoveReplica(testGroup, index)
	c.expectConflict(c.nodes[:3]...)
	for _, n := range c.nodes[:3] {
		n.host.RemoveReplica(testGroup, index)
	}
	c.expectConflict(c.nodes[:3]...)
	c.startNodes(c.nodes[3:]...)
	c.expectKeptValues(values)
}
