package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

const (
	testGroup     GroupID = 1
	testDirectory         = "/data"
)

// testCluster runs hosts in simulated time. acknowledged is what a leader of testGroup has applied.
type testCluster struct {
	*environment.Environment
	t            *testing.T
	tuning       Tuning
	nodes        []*testNode
	acknowledged []string
}

type testNode struct {
	*environment.Node
	host      *Host
	positions PositionStore
	machines  map[GroupID]*listMachine
	// sentFrameCount and sentBytes count the ServiceRaft frames of all the node's processes.
	sentFrameCount, sentBytes int
	// sentChunkCount counts the ServiceSnapshot frames with more than one byte of data.
	sentChunkCount int
	// applyDelay, if set at the node's start, is the time that its machines take for each batch of entries.
	applyDelay time.Duration
	// pauser, if set at the node's start, is the Pauser of its machines.
	pauser Pauser
	// isWaitingForSpace makes the node report that a write waits for disk space.
	isWaitingForSpace bool
	// lacksInitialState makes the open of an empty directory fail with ErrInitialStateUnavailable.
	lacksInitialState bool
	// topology is that of the node's next process.
	topology Topology
}

type slowMachine struct {
	Machine
	node *testNode
}

func (m slowMachine) Apply(index uint64, data []byte) {
	m.Machine.Apply(index, data)
	m.node.StallQueues("apply", m.node.applyDelay)
}

type countingNetwork struct {
	platform.Network
	node *testNode
}

func (n countingNetwork) Send(destination platform.NodeID, service platform.Service, parts ...[]byte) bool {
	if service == platform.ServiceRaft {
		n.node.sentFrameCount++
		for _, part := range parts {
			n.node.sentBytes += len(part)
		}
	}
	if service == platform.ServiceSnapshot && len(parts[len(parts)-1]) > 1 {
		n.node.sentChunkCount++
	}
	return n.Network.Send(destination, service, parts...)
}

// newTestCluster starts nodeCount nodes, and testGroup on the first voterCount of them. Node 1 leads.
func newTestCluster(t *testing.T, seed uint64, nodeCount, voterCount int) *testCluster {
	c := newEmptyTestCluster(t, seed, nodeCount)
	c.bootstrapGroup(testGroup, c.nodes[:voterCount])
	c.writeValues(3)
	c.waitUntilReplicated(c.nodes[:voterCount]...)
	return c
}

// newEmptyTestCluster starts nodeCount nodes without a group.
func newEmptyTestCluster(t *testing.T, seed uint64, nodeCount int) *testCluster {
	c := &testCluster{Environment: environment.New(seed), t: t, tuning: Tuning{
		SegmentBytes: 64 << 10, MaxLogBytes: 1 << 20, EntryCacheBytes: 4 << 10, SnapshotChunkBytes: 4 << 10,
	}}
	for index := range nodeCount {
		n := &testNode{Node: c.AddNode(platform.NodeID(index + 1)), positions: &MemoryPositionStore{}}
		n.OnExit = func(err error) {
			if n.host, n.machines = nil, nil; err != nil {
				t.Errorf("node %d stopped: %v", n.ID(), err)
			}
		}
		c.nodes = append(c.nodes, n)
	}
	c.startNodes(c.nodes...)
	return c
}

func (c *testCluster) bootstrapGroup(group GroupID, nodes []*testNode) {
	options := BootstrapOptions{Group: group}
	for _, n := range nodes {
		options.Voters = append(options.Voters, InitialID(n.ID()))
	}
	for _, n := range nodes {
		if err := c.bootstrapReplica(n, options); err != nil {
			c.t.Fatal(err)
		}
	}
}

func (c *testCluster) bootstrapReplica(n *testNode, options BootstrapOptions) (result error) {
	c.t.Helper()
	isDone := false
	n.host.Bootstrap(options, func(err error) { result, isDone = err, true })
	c.waitUntil("Bootstrap returns", func() bool { return isDone })
	return result
}

func (c *testCluster) startNodes(nodes ...*testNode) {
	for _, n := range nodes {
		process := n.Start()
		machines := map[GroupID]*listMachine{}
		host, err := OpenHost(HostOptions{
			NodeID: n.ID(), Runtime: process, Network: countingNetwork{process, n}, FS: process.FS(), Directory: testDirectory,
			Positions: n.positions, Topology: n.topology, Tuning: c.tuning, IsWaitingForSpace: func() bool { return n.isWaitingForSpace },
			OpenMachine: func(id GroupID, directory string, _ []byte, group Group) (Machine, Checkpoint, error) {
				if n.lacksInitialState {
					if names, _ := process.FS().List(directory); len(names) == 0 {
						return nil, Checkpoint{}, ErrInitialStateUnavailable
					}
				}
				machine, checkpoint, err := openListMachine(process.FS(), directory, group)
				if machines[id] = machine; n.applyDelay > 0 {
					return slowMachine{machine, n}, checkpoint, err
				} else if n.pauser != nil && err == nil {
					return pausingMachine{machine, n.pauser}, checkpoint, nil
				}
				return machine, checkpoint, err
			},
		})
		if err != nil {
			c.t.Fatal(err)
		}
		n.host, n.machines = host, machines
	}
}

// cutPower stops nodes, and loses their unsynced writes and their recorded positions.
func (c *testCluster) cutPower(nodes ...*testNode) {
	for _, n := range nodes {
		n.PowerOff()
		n.positions = &MemoryPositionStore{}
	}
}

// waitUntil returns the simulated time that passed until condition held.
func (c *testCluster) waitUntil(description string, condition func() bool) time.Duration {
	c.t.Helper()
	startTime := c.Now()
	if !c.RunUntil(condition, 30*time.Second) {
		for _, n := range c.nodes {
			c.t.Logf("node %d: %+v", n.ID(), n.getStatus())
		}
		c.t.Fatalf("timeout until %s", description)
	}
	return c.Now() - startTime
}

// findLeader returns the node among candidates with the latest period of leadership of testGroup, or nil.
func findLeader(candidates []*testNode) (leader *testNode) {
	for _, n := range candidates {
		if n.getLeadership() > leader.getLeadership() {
			leader = n
		}
	}
	return leader
}

func (c *testCluster) waitForLeader(candidates ...*testNode) *testNode {
	c.t.Helper()
	c.waitUntil("a leader is elected", func() bool { return findLeader(candidates) != nil })
	return findLeader(candidates)
}

// writeValues commits count values of 1 KiB, one at a time, and checks the leader's earlier values.
func (c *testCluster) writeValues(count int) {
	c.t.Helper()
	for count > 0 {
		leader := c.waitForLeader(c.nodes...)
		machine, leadership := leader.machines[testGroup], leader.getLeadership()
		previous := machine.getValues()
		if len(previous) < len(c.acknowledged) || !slices.Equal(previous[:len(c.acknowledged)], c.acknowledged) {
			c.t.Fatalf("leader %d has %d values, expected them to start with the %d acknowledged ones", leader.ID(), len(previous), len(c.acknowledged))
		}
		machine.group.Propose(leadership, []byte(fmt.Sprint(c.Now())+strings.Repeat(".", 1000)))
		c.waitUntil("a value commits or its leader changes", func() bool {
			return len(machine.getValues()) > len(previous) || findLeader(c.nodes).getLeadership() != leadership
		})
		if len(machine.getValues()) > len(previous) {
			c.acknowledged = machine.getValues()
			count--
		}
	}
}

// waitUntilReplicated waits until exactly nodes are members, as voters, and hold the acknowledged values.
func (c *testCluster) waitUntilReplicated(nodes ...*testNode) {
	c.t.Helper()
	c.waitUntil("the voters hold every value", func() bool {
		leader := findLeader(nodes)
		if leader == nil {
			return false
		}
		return slices.EqualFunc(leader.getStatus().Members, nodes, func(m MemberStatus, n *testNode) bool {
			machine := n.machines[testGroup]
			return m.Replica == n.getStatus().Replica && m.IsCaughtUp && !m.IsLearner &&
				machine != nil && slices.Equal(machine.getValues(), c.acknowledged)
		})
	})
}

func (c *testCluster) expectNoLeader(duration time.Duration, candidates ...*testNode) {
	c.t.Helper()
	if c.RunUntil(func() bool { return findLeader(candidates) != nil }, duration) {
		c.t.Fatalf("node %d leads, expected no leader", findLeader(candidates).ID())
	}
}

func (n *testNode) getLeadership() Leadership {
	if n == nil || n.machines[testGroup] == nil {
		return 0
	}
	return n.machines[testGroup].getLeadership()
}

// getStatus returns the status of the node's replica of testGroup, or the zero value.
func (n *testNode) getStatus() GroupStatus {
	if n.host == nil || len(n.host.Status().Groups) == 0 || n.host.Status().Groups[0].Group != testGroup {
		return GroupStatus{}
	}
	return n.host.Status().Groups[0]
}

func (n *testNode) listFiles(subdirectory string) []string {
	names, _ := n.Disk().Files().List(testDirectory + "/" + subdirectory)
	slices.Sort(names)
	return names
}
