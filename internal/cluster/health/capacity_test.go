package health

import (
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/clusterversion"
)

func (c *testCluster) setUtilization(utilization float64) {
	for _, node := range c.nodes {
		node.utilization = utilization
	}
}

var mildFaults = map[string]func(*testCluster){
	"steal of a third": func(c *testCluster) { c.victim.stealFraction = 0.35 },
	"syncs of 20 ms":   func(c *testCluster) { c.victim.syncTime = 20 * ms },
}

func TestMildlySlowNodeIsAvoidedOnlyWhileItsPeersHaveCapacity(t *testing.T) {
	for name, injectFault := range mildFaults {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, 1, clusterversion.Latest)
			injectFault(c)
			c.RunFor(2 * time.Second)
			c.setUtilization(0.7)
			c.RunFor(5 * time.Second)
			c.expectSlowNodes(1, victimID)
			c.setUtilization(0.9)
			c.RunFor(1200 * ms)
			c.expectSlowNodes(2)
			// Its return has lowered the load, which its absence would raise again.
			c.setUtilization(0.7)
			c.RunFor(2 * neededHoldTime)
			c.expectSlowNodes(2)
			c.setUtilization(0.2)
			c.RunFor(neededHoldTime + 2*time.Second)
			c.expectSlowNodes(3, victimID)
		})
	}
}

func TestSeverelySlowNodeIsAvoidedBesideSaturatedPeers(t *testing.T) {
	const duration = 30 * time.Second
	for name, injectFault := range map[string]func(*testCluster){
		"stopped for 80 of each 114 ms": func(c *testCluster) { c.repeatPauses(80*ms, 114*ms, duration, c.victim) },
		"syncs of 200 ms":               func(c *testCluster) { c.victim.syncTime = 200 * ms },
		"a link with a queue of 20 ms":  func(c *testCluster) { c.setVictimLinkDelay(20 * ms) },
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(5) {
				c := startTestCluster(t, seed, clusterversion.Latest)
				c.setUtilization(0.9)
				c.RunFor(2 * time.Second)
				injectFault(c)
				c.RunFor(2 * time.Second)
				c.expectSlowNodes(1, victimID)
				c.RunFor(duration - 3*time.Second)
				c.expectSlowNodes(1, victimID)
			}
		})
	}
}

func TestRoundTripDelayFromSchedulingIsNotSevere(t *testing.T) {
	if hasSevereDelay(Delays{SchedulingDelay: 30 * ms, RoundTripDelay: 40 * ms}, fastPeers) {
		t.Error("a RoundTripDelay of 40 ms is severe beside a SchedulingDelay of 30 ms")
	}
}

func TestNodeOnProbationReturnsIfMoreThanAThirdAreAvoided(t *testing.T) {
	probation := newPeer(StateProbation, SchedulingDelay, ms)
	for _, test := range []struct {
		peers    []peerView
		expected time.Duration
	}{
		{[]peerView{probation, fastPeers[0]}, minHoldTime}, {append(newPeers(SchedulingDelay, ms, ms, ms, ms), probation), holdFactor * minHoldTime},
	} {
		var j judge
		j.runUntil(true, slowDelays, fastPeers)
		j.runUntil(false, Delays{}, fastPeers)
		j.runUntil(true, slowDelays, fastPeers)
		if elapsed := j.runUntil(false, Delays{}, test.peers); elapsed != test.expected {
			t.Errorf("the node returned after %v beside %d peers with one on probation, expected %v", elapsed, len(test.peers), test.expected)
		}
	}
}

func TestNeededNodeWhoseSevereDelaysEndWithItsLoadKeepsItsHold(t *testing.T) {
	peers := newPeers(SchedulingDelay, ms, ms)
	peers[0].utilizationPercent, peers[1].utilizationPercent = 90, 90
	var j judge
	for _, expected := range []time.Duration{minHoldTime, holdFactor * minHoldTime} {
		j.runUntil(true, slowDelays, peers)
		if elapsed := j.runUntil(false, Delays{}, peers); elapsed != expected {
			t.Errorf("the node returned after %v, expected %v", elapsed, expected)
		}
	}
}
