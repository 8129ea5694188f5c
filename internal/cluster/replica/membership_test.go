package replica

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

// replicaStep changes whenever a replica is created or deleted, stores an entry, changes its role or applies a configuration.
type replicaStep struct {
	replica                       ID
	isLeader                      bool
	configurationIndex, lastIndex uint64
}

func (c *testCluster) getReplicaSteps() (steps [6]replicaStep) {
	for index, n := range c.nodes {
		if n.host != nil && len(n.host.groups) > 0 {
			g := n.host.groups[0]
			steps[index] = replicaStep{g.replica, g.isLeader(), g.configuration.index, g.log.getLastIndex()}
		}
	}
	return steps
}

// runMembershipSteps reports whether getReplicaSteps has changed stepCount times before it became constant.
func (c *testCluster) runMembershipSteps(stepCount int) bool {
	for range stepCount {
		previous := c.getReplicaSteps()
		if !c.RunUntil(func() bool { return c.getReplicaSteps() != previous }, 2*time.Second) {
			return false
		}
	}
	return true
}

func listNodeIDs(count int) (ids []platform.NodeID) {
	for index := range count {
		ids = append(ids, platform.NodeID(index+1))
	}
	return ids
}

// Node N is in rack N, apart from the last node, which replaces source in its rack.
func TestLossOfAnyRackAtAnyStepOfAMoveLeavesAMajority(t *testing.T) {
	for _, test := range []struct {
		name               string
		voterCount, source int
		// deadNode is down from the start, and wipedNode has lost its replica.
		deadNode, wipedNode int
	}{
		{name: "leader of 3", voterCount: 3, source: 1},
		{name: "follower of 3", voterCount: 3, source: 2},
		{name: "leader of 5", voterCount: 5, source: 1},
		{name: "follower of 5", voterCount: 5, source: 2},
		{name: "dead follower of 5", voterCount: 5, source: 2, deadNode: 2},
		{name: "follower of 5 while another is dead", voterCount: 5, source: 2, deadNode: 3},
		{name: "follower of 5 while another is rebuilt", voterCount: 5, source: 2, wipedNode: 3},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			for rack := 1; rack <= test.voterCount; rack++ {
				for stepCount, isMoving := 0, true; isMoving; stepCount++ {
					c := newTestCluster(t, 1, test.voterCount+1, test.voterCount)
					if test.deadNode != 0 {
						c.cutPower(c.nodes[test.deadNode-1])
					}
					if test.wipedNode != 0 {
						wiped := c.nodes[test.wipedNode-1]
						c.cutPower(wiped)
						wiped.Disk().Wipe()
						c.startNodes(wiped)
					}
					c.setPlacement(slices.Delete(listNodeIDs(len(c.nodes)), test.source-1, test.source)...)
					if isMoving = c.runMembershipSteps(stepCount); !isMoving && c.waitForLeader(c.nodes...).host.groups[0].configuration.hasMember(InitialID(platform.NodeID(test.source))) {
						t.Fatalf("the move has stopped at: %+v", c.getReplicaSteps())
					}
					if c.cutPower(c.nodes[rack-1]); rack == test.source {
						c.cutPower(c.nodes[test.voterCount])
					}
					if !c.RunUntil(func() bool { return findLeader(c.nodes) != nil }, 5*time.Second) {
						t.Fatalf("no leader after the loss of rack %d at step %d: %+v", rack, stepCount, c.getReplicaSteps())
					}
					c.writeValues(1)
				}
			}
		})
	}
}

func TestPowerLossOfAllNodesAtAnyStepOfAMoveLosesNothing(t *testing.T) {
	for stepCount, isMoving := 0, true; isMoving; stepCount++ {
		c := newTestCluster(t, 1, 4, 3)
		c.setPlacement(2, 3, 4)
		isMoving = c.runMembershipSteps(stepCount)
		c.cutPower(c.nodes...)
		c.startNodes(c.nodes...)
		c.setPlacement(2, 3, 4)
		c.writeValues(1)
		c.waitUntilReplicated(c.nodes[1:]...)
	}
}

func TestGrowingGroupSurvivesTheLossOfANewNodeAtAnyStep(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		for stepCount, isGrowing := 0, true; isGrowing; stepCount++ {
			c := newTestCluster(t, 1, voterCount, 1)
			c.setPlacement(listNodeIDs(voterCount)...)
			isGrowing = c.runMembershipSteps(stepCount)
			c.cutPower(c.nodes[1])
			c.RunFor(2 * time.Second)
			c.writeValues(1)
		}
	}
}

// Earlier releases promoted the target of a move before they removed its source.
func TestMoveThatWasLeftWithFourVotersFinishes(t *testing.T) {
	c := newTestCluster(t, 1, 4, 3)
	c.setPlacement(1, 2, 3, 4)
	g := c.nodes[0].host.groups[0]
	c.waitUntil("the learner is caught up", func() bool {
		return g.canChangeMembers() && len(g.configuration.learners) == 1 && g.getMember(g.configuration.learners[0]).isCaughtUp()
	})
	c.nodes[0].host.postRequest(func() { g.proposeChange(raftpb.ConfChangeAddNode, g.configuration.learners[0]) })
	c.waitUntilReplicated(c.nodes...)
	c.cutPower(c.nodes...)
	c.startNodes(c.nodes...)
	c.setPlacement(2, 3, 4)
	c.writeValues(1)
	c.waitUntilReplicated(c.nodes[1:]...)
}

// The new voter has the longest log, and only a replica with a shorter one knows that the exchange is committed.
func TestNewVoterLearnsOfItsPromotionWithoutALeader(t *testing.T) {
	c := newTestCluster(t, 1, 4, 3)
	leader, source, third, target := c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[3]
	c.setPlacement(1, 3, 4)
	g := leader.host.groups[0]
	c.waitUntil("the learner is added", func() bool { return len(g.configuration.learners) == 1 })
	c.BlockLink(leader.ID(), third.ID())
	c.waitUntil("the exchange is proposed", func() bool { return len(g.configuration.learners) == 1 && g.lastChangeIndex > g.configuration.index })
	changeIndex := g.lastChangeIndex
	c.BlockLink(source.ID(), leader.ID())
	c.waitUntil("the source has the exchange", func() bool { return source.host.groups[0].log.getLastIndex() == changeIndex })
	c.BlockLink(leader.ID(), source.ID())
	leader.machines[testGroup].group.Propose(leader.getLeadership(), []byte("value"))
	c.waitUntil("the target has a later entry", func() bool { return target.host.groups[0].log.getLastIndex() > changeIndex })
	c.cutPower(leader)
	c.Heal()
	// This is the heartbeat that the leader would have sent after the source's acknowledgement.
	source.host.postRequest(func() {
		source.host.groups[0].step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(g.replica)), Term: new(g.hardState.term), Commit: new(changeIndex)})
	})
	c.writeValues(1)
}

func TestJointQuorumIsAMajorityOfEachVoterSet(t *testing.T) {
	joint := newConfiguration(1, &raftpb.ConfState{Voters: []uint64{2, 3, 4}, VotersOutgoing: []uint64{1, 2, 3}})
	for expected, sets := range map[bool][][]ID{true: {{2, 3}, {1, 2, 4}}, false: {{1, 4}, {1, 2}, {3, 4}}} {
		for _, set := range sets {
			if actual := (&recoveryState{configuration: joint, trustedResponders: set}).hasTrustedQuorum(); actual != expected {
				t.Errorf("hasTrustedQuorum of %v is %t, expected %t", set, actual, expected)
			}
		}
	}
}

func TestCheckpointMetadataKeepsTheConfiguration(t *testing.T) {
	last, simple := entryID{term: 3, index: 9}, configuration{index: 7, voters: []ID{1, 2, 3, 4}, learners: []ID{5}}
	joint := simple
	joint.joining, joint.leaving = []ID{4}, []ID{1}
	firstVersion := Checkpoint{Index: last.index, Metadata: appendConfiguration(codec.AppendUint([]byte{1}, last.term), simple)}
	for expected, checkpoint := range map[*configuration]Checkpoint{&simple: firstVersion, &joint: newCheckpoint(last, joint)} {
		if entry, actual, err := decodeCheckpoint(checkpoint); err != nil || entry != last || !reflect.DeepEqual(actual, *expected) {
			t.Errorf("decoded %+v and %+v with error %v, expected %+v and %+v", entry, actual, err, last, *expected)
		}
	}
}

func TestRestartedFollowerIsNotCaughtUpUntilItSaysSo(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	c.nodes[2].Kill()
	c.RunFor(200 * time.Millisecond)
	if member := c.nodes[0].getStatus().Members[2]; member.IsCaughtUp {
		t.Fatalf("member %+v is caught up, although its process has ended", member)
	}
}

// Node 3 has lost its replica, and the placement then moves that of node 2 to a node that is down.
func TestIncompleteVoterSetKeepsItsHealthyVoters(t *testing.T) {
	c := newTestCluster(t, 1, 6, 5)
	c.cutPower(c.nodes[2], c.nodes[5])
	c.nodes[2].Disk().Wipe()
	c.startNodes(c.nodes[2])
	g := c.nodes[0].host.groups[0]
	c.waitUntil("the lost voter is removed", func() bool { return len(g.configuration.voters) == 4 })
	c.setPlacement(1, 3, 4, 5, 6)
	if c.RunUntil(func() bool { return !g.configuration.hasVoter(InitialID(2)) }, time.Minute) {
		t.Fatalf("voters %v, expected replica 2.1 to stay until there can be 5", g.configuration.voters)
	}
	c.startNodes(c.nodes[5])
	c.waitUntilReplicated(slices.Delete(slices.Clone(c.nodes), 1, 2)...)
}
