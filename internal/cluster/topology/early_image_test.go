package topology

import (
	"fmt"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// imageScenario restores some nodes from images of the cluster's formation, runs them without the others, and then starts those.
type imageScenario struct {
	replicaCount int
	// imageCount is the number of restored nodes, from node 1 on.
	imageCount uint32
	// imageDelay is the time from the formation to the images.
	imageDelay time.Duration
	// shouldRebootOriginals makes the real history use the Raft terms that the images would.
	shouldRebootOriginals bool
}

// runImagesAlone fails the test if the images accept a join token, a join or a revocation.
func (s imageScenario) runImagesAlone(t *testing.T) *testCluster {
	c := startFormingCluster(t, s.replicaCount, 1, s.replicaCount)
	c.RunFor(s.imageDelay)
	var restoreImages []func()
	for id := uint32(1); id <= s.imageCount; id++ {
		disk := c.nodes[id].Disk()
		image := disk.SaveImage()
		restoreImages = append(restoreImages, func() { c.rebootNode(id, func() { disk.RestoreImage(image) }) })
		if s.shouldRebootOriginals {
			c.rebootNode(id, func() {})
		}
	}
	c.waitUntilSettled(20 * time.Second)
	c.revokeCredential()
	c.RunFor(time.Second)
	for id := range uint32(s.replicaCount) {
		c.nodes[id+1].Kill()
	}
	for _, restoreImage := range restoreImages {
		restoreImage()
	}
	for _, request := range []*meridianv1.TopologyRequest{
		newPutRequest(&meridianv1.Credential{Id: 100, Role: meridianv1.Role_ROLE_JOIN}),
		newJoinRequest(newLocation(s.replicaCount, s.replicaCount), 1),
		newPutRequest(&meridianv1.Credential{Id: 101, Role: meridianv1.Role_ROLE_SERVICE, Revoked: true}),
	} {
		if response, err := c.sendRequest(0, request); err == nil {
			t.Fatalf("the images answered %v with %v, expected no leader", request, response)
		}
	}
	return c
}

// checkImagesCatchUp fails the test unless the cluster settles, and every node has exactly the State of the real history.
func (s imageScenario) checkImagesCatchUp(t *testing.T) {
	c := s.runImagesAlone(t)
	for id := s.imageCount + 1; id <= uint32(s.replicaCount); id++ {
		c.startNode(id)
	}
	c.waitUntilSettled(time.Minute)
	c.RunFor(2 * testSettleTime)
	expected := c.findAgent().State()
	for id, node := range c.nodes {
		if state := node.agent.State(); !state.EqualVT(expected.Topology) || !c.hasRevocation(id) || len(state.Credentials) != 1 {
			t.Fatalf("node %d has %v, expected %v with only the revocation", id, state, expected)
		}
	}
}

// checkImagesCompleteAQuorum starts the other nodes, as suspect voters if shouldRebootPeers is set. It fails the test unless
// the topology group recovers, and then commits with a quorum that needs every rebuilt image.
func (s imageScenario) checkImagesCompleteAQuorum(t *testing.T, shouldRebootPeers bool) {
	c := s.runImagesAlone(t)
	for id := s.imageCount + 1; id <= uint32(s.replicaCount); id++ {
		if shouldRebootPeers {
			c.rebootNode(id, func() {})
		} else {
			c.startNode(id)
		}
	}
	c.RunFor(5 * time.Second)
	minorityCount := s.replicaCount / 2
	c.waitUntil(time.Minute, func(status *meridianv1.ClusterStatus) bool {
		// An image may have no shard, and the suspect voters of a shard that has lost one wait for an operator.
		return status.TopologyGroup.FailuresTolerated == int32(minorityCount) && (status.Settled || shouldRebootPeers)
	})
	lastRunningID := uint32(s.replicaCount - minorityCount)
	for id := lastRunningID + 1; id <= uint32(s.replicaCount); id++ {
		c.nodes[id].Kill()
	}
	const tokenID = 2000
	_, err := c.sendRequest(0, newPutRequest(&meridianv1.Credential{Id: tokenID, Role: meridianv1.Role_ROLE_JOIN}))
	c.check(err)
	c.RunFor(time.Second)
	for id := uint32(1); id <= s.imageCount; id++ {
		// The controller keeps recording the silence of the stopped nodes, and the latest such change may be in flight.
		c.RunUntil(func() bool { return c.nodes[id].agent.State().Version == c.nodes[lastRunningID].agent.State().Version }, 10*time.Millisecond)
		expected := c.nodes[lastRunningID].agent.State()
		if state := c.nodes[id].agent.State(); !state.EqualVT(expected.Topology) || !c.hasRevocation(id) || state.FindCredential(tokenID) == nil {
			t.Fatalf("node %d has %v, expected %v with the revocation and join token %d", id, state, expected, tokenID)
		}
	}
}

// listImageDelays covers each step of the first election and commit, and then the placement of the shards.
func listImageDelays() (delays []time.Duration) {
	for delay := time.Duration(0); delay < time.Second; delay += time.Millisecond + delay/2 {
		delays = append(delays, delay)
	}
	return delays
}

func TestImagesOfAMinorityKeepNoSecondHistory(t *testing.T) {
	for _, counts := range [][2]int{{3, 1}, {5, 1}, {5, 2}} {
		for _, delay := range listImageDelays() {
			for _, shouldRebootOriginals := range []bool{false, true} {
				scenario := imageScenario{counts[0], uint32(counts[1]), delay, shouldRebootOriginals}
				t.Run(fmt.Sprint(scenario), scenario.checkImagesCatchUp)
				for _, shouldRebootPeers := range []bool{false, true} {
					t.Run(fmt.Sprintf("%v quorum, rebooted peers %t", scenario, shouldRebootPeers), func(t *testing.T) {
						scenario.checkImagesCompleteAQuorum(t, shouldRebootPeers)
					})
				}
			}
		}
	}
}

func TestImagesOfAllNodesButOneCommitNothing(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		for _, delay := range listImageDelays() {
			scenario := imageScenario{replicaCount, uint32(replicaCount - 1), delay, false}
			t.Run(fmt.Sprint(scenario), func(t *testing.T) { scenario.runImagesAlone(t) })
		}
	}
}
