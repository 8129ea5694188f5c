package topology

import (
	"fmt"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

// imageScenario describes an early image of node 1 that runs alone, and then meets the real cluster.
type imageScenario struct {
	// tokenCount is the number of join tokens that the image creates.
	tokenCount uint64
	// realRebootCount and imageRebootCount advance the Raft term of the real history and that of the image's.
	realRebootCount, imageRebootCount int
	// isImageSuspect and arePeersSuspect reboot those nodes just before the contact.
	isImageSuspect, arePeersSuspect bool
	// hasLearners takes the image after the last join, while nodes 2 and 3 are learners.
	hasLearners bool
	// prepareRealCluster, if set, runs before the last join.
	prepareRealCluster func(*testCluster)
}

// startCluster returns the cluster at the moment of contact. Nodes 2 and 3 have revoked credential 1.
func (s imageScenario) startCluster(t *testing.T) *testCluster {
	c := startUnformedCluster(t, 3)
	first := c.nodes[1]
	c.putJoinToken(1, false)
	c.joinNode(newLocation(1, 3))
	c.RunFor(3 * time.Second)
	image := first.Disk().SaveImage()
	for index := range s.realRebootCount {
		c.rebootNode(1, func() {})
		c.putJoinToken(uint64(1000+index), false)
	}
	if s.prepareRealCluster != nil {
		s.prepareRealCluster(c)
	}
	if c.joinNode(newLocation(2, 3)); s.hasLearners {
		c.RunUntil(func() bool { return len(first.agent.host.Status().Groups[0].Members) == 3 }, time.Minute)
		if image = first.Disk().SaveImage(); first.agent.hasOtherVoter() {
			t.Fatal("the image has another voter, expected only learners")
		}
	}
	c.waitUntilSettled(20 * time.Second)
	c.putJoinToken(1, true)
	c.RunFor(time.Second)
	c.nodes[2].Kill()
	c.nodes[3].Kill()
	c.rebootNode(1, func() { first.Disk().RestoreImage(image) })
	for range s.imageRebootCount {
		first.agent.AllowFormation()
		c.RunFor(time.Second)
		c.rebootNode(1, func() {})
	}
	for index := range s.tokenCount {
		first.agent.AllowFormation()
		c.putJoinToken(2+index, false)
	}
	if c.RunFor(2 * time.Second); s.isImageSuspect {
		c.rebootNode(1, func() {})
	}
	for id := uint32(2); id <= 3; id++ {
		if s.arePeersSuspect {
			c.rebootNode(id, func() {})
		} else {
			c.startNode(id)
		}
	}
	return c
}

// checkImageIsRebuilt fails the test unless node 1 completes a quorum, and has exactly the State of the real cluster.
func (s imageScenario) checkImageIsRebuilt(t *testing.T) {
	c := s.startCluster(t)
	c.RunFor(5 * time.Second)
	c.waitUntil(time.Minute, func(status *meridianv1.ClusterStatus) bool {
		// The image has no shard, and suspect voters of a shard that has lost one wait for an operator.
		return status.TopologyGroup.FailuresTolerated == 1 && (status.Settled || s.arePeersSuspect)
	})
	c.nodes[3].Kill()
	c.putJoinToken(2000, false)
	c.RunFor(time.Second)
	// A commit may be in flight at this instant.
	c.RunUntil(func() bool { return c.nodes[1].agent.State().Version == c.nodes[2].agent.State().Version }, 10*time.Millisecond)
	if state, expected := c.nodes[1].agent.State(), c.nodes[2].agent.State(); !state.EqualVT(expected.Topology) || !state.FindCredential(1).GetRevoked() {
		c.t.Fatalf("node 1 has version %d and %d credentials, expected the State of node 2 (version %d, %d credentials) with credential 1 revoked",
			state.Version, len(state.Credentials), expected.Version, len(expected.Credentials))
	}
}

func TestEarlyImageIsRebuiltFromTheRealGroup(t *testing.T) {
	for _, tokenCount := range []uint64{0, 1, 8, 30} {
		for _, rebootCounts := range [][2]int{{0, 0}, {1, 0}, {0, 3}} {
			for flags := range 8 {
				scenario := imageScenario{tokenCount, rebootCounts[0], rebootCounts[1], flags&1 != 0, flags&2 != 0, flags&4 != 0, nil}
				t.Run(fmt.Sprintf("%+v", scenario), scenario.checkImageIsRebuilt)
			}
		}
	}
}

// The change that promotes the learners is durable one write before its commit index.
func TestFirstNodeReturnsFromEachStepOfThePromotion(t *testing.T) {
	for _, isImage := range []bool{false, true} {
		for eventCount := range 60 {
			t.Run(fmt.Sprintf("image %t, after %d events", isImage, eventCount), func(t *testing.T) {
				c := startFormingCluster(t, 3)
				first := c.nodes[1]
				if !c.RunUntil(func() bool {
					group := first.agent.host.Status().Groups[0]
					return len(group.Members) == 3 && group.Members[1].IsCaughtUp && group.Members[2].IsCaughtUp && group.LastIndex > group.CommitIndex && group.IsChangingMembers
				}, time.Minute) || first.agent.hasOtherVoter() {
					t.Fatal("node 1 has no pending promotion")
				}
				remainingCount := eventCount
				c.RunUntil(func() bool { remainingCount--; return remainingCount < 0 }, time.Minute)
				image := first.Disk().SaveImage()
				if isImage {
					c.waitUntilSettled(20 * time.Second)
				}
				c.Partition(1)
				c.rebootNode(1, func() { first.Disk().RestoreImage(image) })
				first.agent.AllowFormation()
				c.RunFor(2 * time.Second)
				c.Heal()
				c.waitUntilSettled(time.Minute)
			})
		}
	}
}

// restoreImagesOfVoterAndLearner restores node 1 and a learner, of 5 nodes, from before the promotion. They create tokenCount
// join tokens before the other nodes start. It returns an error unless the cluster then settles.
func restoreImagesOfVoterAndLearner(t *testing.T, tokenCount uint64, shouldRebootOriginals bool) error {
	c := startFormingCluster(t, 5)
	first := c.nodes[1]
	var learnerID uint32
	if !c.RunUntil(func() bool {
		for _, member := range first.agent.host.Status().Groups[0].Members {
			if learnerID = uint32(member.Replica.Node()); learnerID != 1 && member.IsCaughtUp {
				return true
			}
		}
		return false
	}, time.Minute) || first.agent.hasOtherVoter() {
		t.Fatal("expected a sole voter with a learner that has caught up")
	}
	learner := c.nodes[learnerID]
	firstImage, learnerImage := first.Disk().SaveImage(), learner.Disk().SaveImage()
	if shouldRebootOriginals {
		c.rebootNode(1, func() {})
		c.rebootNode(learnerID, func() {})
		first.agent.AllowFormation()
	}
	c.waitUntilSettled(20 * time.Second)
	for id := uint32(1); id <= 5; id++ {
		c.nodes[id].Kill()
	}
	c.rebootNode(1, func() { first.Disk().RestoreImage(firstImage) })
	c.rebootNode(learnerID, func() { learner.Disk().RestoreImage(learnerImage) })
	for index := range tokenCount {
		first.agent.AllowFormation()
		c.putJoinToken(1+index, false)
	}
	c.RunFor(2 * time.Second)
	for id := uint32(2); id <= 5; id++ {
		if id != learnerID {
			c.startNode(id)
		}
	}
	c.RunFor(time.Minute)
	if status := c.getStatus(); !isSettled(status) {
		return fmt.Errorf("the cluster has not settled 1 minute after the images of nodes 1 and %d met it; topology group: %v", learnerID, status.TopologyGroup)
	}
	return nil
}

func TestIdleImagesOfVoterAndLearnerCatchUp(t *testing.T) {
	if err := restoreImagesOfVoterAndLearner(t, 0, false); err != nil {
		t.Fatal(err)
	}
}

func TestKnownIssueLearnerImageKeepsSecondHistory(t *testing.T) {
	knownissue.ExpectFailure(t, restoreImagesOfVoterAndLearner(t, 40, false))
}

func TestKnownIssueLearnerImagePanics(t *testing.T) {
	defer func() {
		var violation error
		if cause := recover(); strings.Contains(fmt.Sprint(cause), "has base version") {
			violation = fmt.Errorf("a node panicked: %v", cause)
		} else if cause != nil {
			panic(cause)
		}
		knownissue.ExpectFailure(t, violation)
	}()
	t.Log(restoreImagesOfVoterAndLearner(t, 7, true))
}
