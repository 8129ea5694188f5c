package replica

import (
	"fmt"
	"testing"
	"time"
)

// runWithLoad proposes a value at the leader every 50 ms, and asks it for a transfer to node 3 every 2 s, as the topology does.
func (c *testCluster) runWithLoad(duration time.Duration, requestsTransfers bool) {
	const proposalInterval, transferInterval = 50 * time.Millisecond, 2 * time.Second
	for elapsed := time.Duration(0); elapsed < duration; elapsed += proposalInterval {
		if leader := findLeader(c.nodes); leader != nil {
			leader.machines[testGroup].group.Propose(leader.getLeadership(), []byte(c.Now().String()))
			if requestsTransfers && elapsed%transferInterval == 0 {
				leader.host.TransferLeadership(testGroup, 3)
			}
		}
		c.RunFor(proposalInterval)
	}
}

func TestTransferOverSlowLinksTakesOneTerm(t *testing.T) {
	for _, delays := range []struct{ leaderToTarget, thirdToTarget, leaderToThird time.Duration }{
		{62, 26, 0}, {45, 18, 0}, {26, 62, 0}, {150, 150, 150}, {150, 150, 0}, {150, 20, 20}, {20, 150, 20}, {250, 250, 250},
	} {
		t.Run(fmt.Sprintf("%d", delays), func(t *testing.T) {
			c := newTestCluster(t, 1, 3, 3)
			c.SetLinkDelay(1, 3, delays.leaderToTarget*time.Millisecond)
			c.SetLinkDelay(2, 3, delays.thirdToTarget*time.Millisecond)
			c.SetLinkDelay(1, 2, delays.leaderToThird*time.Millisecond)
			c.runWithLoad(startupTime+gapDecayTime, false)
			expectedTerm := c.nodes[0].getStatus().Term + 1
			c.runWithLoad(10*time.Second, true)
			if status := c.nodes[2].getStatus(); status.State != StateLeader || status.Term != expectedTerm {
				t.Fatalf("node 3 is a %s in term %d, expected the leader of term %d", status.State, status.Term, expectedTerm)
			}
		})
	}
}

func TestFailingTransferIsRepeatedLessAndLessOften(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	// A replica below its floor refuses to campaign.
	c.nodes[2].host.groups[0].floor = entryID{term: 100}
	periods := map[Leadership]bool{}
	for range 30 {
		c.runWithLoad(2*time.Second, true)
		periods[c.nodes[0].getLeadership()] = true
	}
	if len(periods) > 8 {
		t.Fatalf("%d transfers interrupted the leader in a minute, expected at most 8", len(periods))
	}
	c.nodes[2].host.groups[0].floor = entryID{}
	if c.runWithLoad(20*time.Second, true); findLeader(c.nodes) != c.nodes[2] {
		t.Fatal("node 3 does not lead, expected the transfer to be repeated")
	}
}
