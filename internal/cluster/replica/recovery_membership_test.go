package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// rebuildLastReplica wipes the disk of the last node, and returns the leader's replica once the new learner is ready to vote.
// The leader has not yet proposed the promotion.
func (c *testCluster) rebuildLastReplica() *group {
	rebuilt, g := c.nodes[len(c.nodes)-1], c.nodes[0].host.groups[0]
	c.cutPower(rebuilt)
	rebuilt.Disk().Wipe()
	c.startNodes(rebuilt)
	c.waitUntil("the learner is ready to vote", func() bool {
		return g.canChangeMembers() && len(g.configuration.voters) < len(c.nodes) &&
			len(g.configuration.learners) == 1 && g.isReadyToVote(g.configuration.learners[0])
	})
	return g
}

// Half of the old voters store the promotion of a rebuilt replica, and never learn of its commit. The other half can go on
// with the new voter only if the promotion is direct. They then return from old disks, while the new voter is down.
func TestOldDisksAfterAPromotionLoseNothing(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		for _, isDirect := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d voters, direct promotion %t", voterCount, isDirect), func(t *testing.T) {
				c := newTestCluster(t, 1, voterCount, voterCount)
				leader, rebuilt := c.nodes[0], c.nodes[voterCount-1]
				forgetful, uninformed := c.nodes[:voterCount/2], c.nodes[voterCount/2:voterCount-1]
				var images []environment.Image
				for _, n := range forgetful {
					images = append(images, n.Disk().SaveImage())
				}
				g := c.rebuildLastReplica()
				if isDirect {
					// This is the change of earlier releases.
					leader.host.postRequest(func() { g.proposeChange(raftpb.ConfChangeAddNode, g.configuration.learners[0]) })
				}
				c.waitUntil("the promotion is proposed", func() bool { return g.lastChangeIndex > g.configuration.index })
				changeIndex := g.lastChangeIndex
				for _, n := range uninformed {
					c.BlockLink(n.ID(), leader.ID())
				}
				c.waitUntil("all replicas have the promotion", func() bool {
					return !slices.ContainsFunc(c.nodes, func(n *testNode) bool { return n.host.groups[0].log.getLastIndex() < changeIndex })
				})
				for _, n := range uninformed {
					// This is the acknowledgement that the link has dropped.
					acknowledgement := &raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(uint64(InitialID(n.ID()))), Term: new(g.hardState.term), Index: new(changeIndex)}
					leader.host.postRequest(func() { g.step(acknowledgement) })
					n.Kill()
				}
				c.Heal()
				c.waitUntil("the promotion has committed", func() bool { return g.configuration.index == changeIndex })
				machine := leader.machines[testGroup]
				machine.group.Propose(leader.getLeadership(), []byte("value"))
				c.RunFor(time.Second)
				if isCommitted := len(machine.getValues()) > len(c.acknowledged); isCommitted != isDirect {
					t.Errorf("commit without a majority of the old voters is %t, expected %t", isCommitted, isDirect)
				}
				c.acknowledged = machine.getValues()

				c.cutPower(rebuilt)
				for index, n := range forgetful {
					c.cutPower(n)
					n.Disk().RestoreImage(images[index])
				}
				c.startNodes(c.nodes[:voterCount-1]...)
				if isDirect {
					c.expectNoLeader(10*time.Second, c.nodes...)
				} else {
					c.writeValues(1)
				}
				c.startNodes(rebuilt)
				c.writeValues(1)
				c.waitUntilReplicated(c.nodes...)
			})
		}
	}
}

func TestPowerLossOfAllNodesAtAnyStepOfARebuildLosesNothing(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		for stepCount, isChanging := 0, true; isChanging; stepCount++ {
			c := newTestCluster(t, 1, voterCount, voterCount)
			c.rebuildLastReplica()
			isChanging = c.runMembershipSteps(stepCount)
			c.cutPower(c.nodes...)
			c.startNodes(c.nodes...)
			c.writeValues(1)
			c.waitUntilReplicated(c.nodes...)
		}
	}
}

// The group has two voters, so it has no leader that could tell the suspect one of the other.
func TestSuspectReplicaFindsItsGroupThroughACandidate(t *testing.T) {
	c := newTestCluster(t, 1, 4, 3)
	n := c.nodes[2]
	image := n.Disk().SaveImage()
	c.setPlacement(3, 4)
	c.waitUntilReplicated(c.nodes[2:]...)
	c.cutPower(c.nodes[:3]...)
	n.Disk().RestoreImage(image)
	c.waitUntil("the group has no leader", func() bool { return findLeader(c.nodes) == nil })
	c.startNodes(n)
	c.writeValues(1)
}

func TestLostVoterIsRemovedThroughAJointConfiguration(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	lost, g := c.nodes[2], c.nodes[0].host.groups[0]
	c.cutPower(lost)
	lost.Disk().Wipe()
	c.startNodes(lost)
	c.waitUntil("the voters change", func() bool { return g.configuration.isJoint() || len(g.configuration.voters) != 3 })
	if !slices.Equal(g.configuration.leaving, []ID{InitialID(3)}) || len(g.configuration.joining) > 0 {
		t.Fatalf("configuration %+v, expected a joint one that only replica 3.1 leaves", g.configuration)
	}
}
