package topology

import (
	"errors"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

func (c *testCluster) expectFreshness(id uint32, expected Freshness) {
	c.t.Helper()
	if freshness := c.nodes[id].agent.GetFreshness(); freshness != expected {
		c.t.Fatalf("node %d has freshness %d, expected %d", id, freshness, expected)
	}
}

func TestRestartedNodeCatchesUpFromAnyPeerWithoutTheTopologyGroup(t *testing.T) {
	for _, isolated := range []Freshness{FreshnessUnknown, FreshnessLost} {
		c := startTestCluster(t, 9, 3, 3)
		c.RunFor(2 * time.Second)
		outsiders, hosts := c.listOutsiders()
		// Only the last node learns of the revocation.
		restarted := outsiders[0]
		for _, id := range outsiders[:len(outsiders)-1] {
			c.nodes[id].Kill()
		}
		c.revokeCredential()
		for _, id := range hosts {
			c.nodes[uint32(id)].Kill()
		}
		if isolated == FreshnessLost {
			c.check(c.nodes[restarted].Disk().FlipBit("/topology", 20))
		}
		c.Partition(platform.NodeID(restarted))
		// A second start shows that a lost cache is not replaced by an old State.
		for range 2 {
			c.nodes[restarted].Kill()
			c.startNode(restarted)
			c.RunFor(5 * time.Second)
			c.expectFreshness(restarted, isolated)
		}
		c.Heal()
		for _, id := range outsiders[1 : len(outsiders)-1] {
			c.startNode(id)
		}
		c.RunUntil(func() bool { return c.nodes[restarted].agent.GetFreshness() == FreshnessCurrent }, 3*time.Second)
		c.expectFreshness(restarted, FreshnessCurrent)
		c.waitForRevocation(restarted, 0)
	}
}

func TestSilentNodeCatchesUpBeforeItTrustsItsState(t *testing.T) {
	for _, isPaused := range []bool{true, false} {
		c := startTestCluster(t, 4, 2, 3)
		silent := c.nodes[2]
		if c.Partition(2); isPaused {
			silent.Pause()
		}
		c.RunFor(silent.agent.GetSilenceTimeout() + time.Millisecond)
		c.revokeCredential()
		if c.Heal(); isPaused {
			silent.Resume()
		}
		c.expectFreshness(2, FreshnessUnknown)
		c.RunUntil(func() bool { return silent.agent.GetFreshness() == FreshnessCurrent }, 500*time.Millisecond)
		c.expectFreshness(2, FreshnessCurrent)
		c.waitForRevocation(2, 0)
	}
}

func TestNodesStayCurrentWhenTheTopologyGroupStops(t *testing.T) {
	c := startTestCluster(t, 12, 4, 3)
	outsiders, hosts := c.listOutsiders()
	for _, id := range hosts {
		c.nodes[uint32(id)].PowerOff()
	}
	for range 2000 {
		c.RunFor(10 * time.Millisecond)
		for _, id := range outsiders {
			c.expectFreshness(id, FreshnessCurrent)
		}
	}
}

func TestEarlyImageOfTheFirstNodeNeverLeadsAlone(t *testing.T) {
	for _, hasStarted := range []bool{false, true} {
		for _, isMember := range []bool{false, true} {
			c := &testCluster{Environment: environment.New(1), t: t, nodes: map[uint32]*testNode{}}
			initial, err := NewInitialState(&meridianv1.ClusterSettings{ReplicaCount: 3, InitialNodeCount: 4, InitialShardCount: 2}, []*meridianv1.NodeLocation{nil}, nil)
			c.check(err)
			c.addNode(1, newLocation(0, 3), initial)
			first := c.nodes[1]
			c.RunFor(2 * time.Second)
			image := first.Disk().SaveImage()
			for index := 1; index < 4; index++ {
				c.joinNode(newLocation(index, 3))
			}
			c.waitUntilSettled(5 * time.Second)
			if !isMember {
				c.emptyNode(1, stateDraining)
			}
			c.revokeCredential()
			first.PowerOff()
			if first.Disk().Wipe(); hasStarted {
				first.Disk().RestoreImage(image)
			}
			first.positions, first.awaitsFormation = &replica.MemoryPositionStore{}, true
			c.Partition(1)
			c.startNode(1)
			c.RunFor(3 * time.Second)
			c.Heal()
			first.agent.SendRequest(0, newJoinRequest(newLocation(4, 3), 1), 5*time.Second, func(response *meridianv1.TopologyResponse, err error) {
				if response.GetCreatedId() != 5 {
					t.Errorf("hasStarted %t, isMember %t: a new node got the ID %d and error %v, expected 5", hasStarted, isMember, response.GetCreatedId(), err)
				}
			})
			c.RunFor(6 * time.Second)
			c.waitForRevocation(1, 0)
			c.waitUntilSettled(time.Minute)
			if groups := first.agent.host.Status().Groups; !isMember && !c.RunUntil(func() bool { return len(first.agent.host.Status().Groups) == 0 }, time.Minute) {
				t.Errorf("hasStarted %t: the drained node keeps the replicas %+v", hasStarted, groups)
			}
		}
	}
}

// The nodes outside the topology group cannot tell this partition from the loss of that group, in which actions must commit.
func TestKnownIssuePartitionWithoutTheTopologyGroupMissesARevocation(t *testing.T) {
	c := startTestCluster(t, 6, 2, 3)
	outsiders, hosts := c.listOutsiders()
	c.Partition(hosts...)
	host := c.nodes[uint32(hosts[0])]
	host.agent.SendRequest(0, newPutRequest(&meridianv1.Credential{Id: revokedID, Revoked: true}), 5*time.Second, func(*meridianv1.TopologyResponse, error) {})
	c.waitForRevocation(uint32(hosts[0]), 5*time.Second)
	c.RunFor(5 * time.Second)
	var violation error
	if c.nodes[outsiders[0]].agent.GetFreshness() == FreshnessCurrent && !c.hasRevocation(outsiders[0]) {
		violation = errors.New("a node trusts a list that lacks a committed revocation")
	}
	knownissue.ExpectFailure(t, violation)
}

func TestDelayedMessagesDoNotKeepANodeCurrent(t *testing.T) {
	for _, isLeader := range []bool{false, true} {
		c := startTestCluster(t, 4, 2, 3)
		outsiders, _ := c.listOutsiders()
		delayed := outsiders[0]
		if isLeader {
			delayed = uint32(c.nodes[delayed].agent.leader)
		}
		// The delay grows slowly, so messages arrive without a gap.
		for delay := time.Duration(0); delay < 4*time.Second; delay += 5 * time.Millisecond {
			for id := range c.nodes {
				c.SetLinkDelay(platform.NodeID(delayed), platform.NodeID(id), delay)
			}
			for range 10 {
				c.RunFor(10 * time.Millisecond)
				for id := range c.nodes {
					if id != delayed {
						c.expectFreshness(id, FreshnessCurrent)
					}
				}
			}
		}
		c.expectFreshness(delayed, FreshnessUnknown)
	}
}
