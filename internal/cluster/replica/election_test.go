package replica

import (
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// TestFailoverTime measures in simulated time, from the fault until another replica accepts proposals.
func TestFailoverTime(t *testing.T) {
	for _, test := range []struct {
		name     string
		fault    func(c *testCluster, leader *testNode)
		maxStall time.Duration
	}{
		{"killed", func(_ *testCluster, leader *testNode) { leader.Kill() }, 50 * time.Millisecond},
		{"closed", func(_ *testCluster, leader *testNode) { leader.host.Close(func() {}) }, 50 * time.Millisecond},
		{"paused", func(_ *testCluster, leader *testNode) { leader.Pause() }, 300 * time.Millisecond},
		{"partitioned", func(c *testCluster, leader *testNode) { c.Partition(leader.ID()) }, 300 * time.Millisecond},
		{"full disk", func(_ *testCluster, leader *testNode) { leader.Disk().SetFull(true) }, 300 * time.Millisecond},
		{"hung disk", func(_ *testCluster, leader *testNode) {
			leader.Disk().SyncLatency = time.Hour
			leader.machines[testGroup].group.Propose(leader.getLeadership(), []byte("first value that waits"))
		}, 400 * time.Millisecond},
		{"receives nothing", func(c *testCluster, leader *testNode) {
			for _, n := range c.nodes {
				c.BlockLink(n.ID(), leader.ID())
			}
		}, time.Second},
	} {
		t.Run(test.name, func(t *testing.T) {
			var longestStall time.Duration
			for seed := range uint64(4) {
				voterCount := 3 + 2*int(seed%2)
				c := newTestCluster(t, seed, voterCount, voterCount)
				c.RunFor(gapDecayTime * 5 / 4)
				test.fault(c, c.nodes[0])
				longestStall = max(longestStall, c.waitUntil("another replica leads", func() bool { return findLeader(c.nodes[1:]) != nil }))
				c.writeValues(3)
			}
			if t.Logf("longest stall %v", longestStall); longestStall > test.maxStall {
				t.Fatalf("stall of %v, expected at most %v", longestStall, test.maxStall)
			}
		})
	}
}

func TestDelaysAndIsolatedFollowersCauseNoElection(t *testing.T) {
	for name, disturb := range map[string]func(c *testCluster){
		"short pauses of the leader": func(c *testCluster) {
			c.nodes[0].Pause()
			c.RunFor(400 * time.Millisecond)
			c.nodes[0].Resume()
		},
		"pauses of all nodes": func(c *testCluster) {
			for _, n := range c.nodes {
				n.Pause()
				c.Schedule(2*time.Second+c.DrawDuration(0, 50*time.Millisecond), n.Resume)
			}
		},
		"stalls of all disks": func(c *testCluster) {
			for _, n := range c.nodes {
				n.Disk().SyncLatency = 100 * time.Millisecond
			}
		},
		"isolated follower": func(c *testCluster) {
			c.Partition(3)
			c.Schedule(2*time.Second, c.Heal)
		},
		"restarted follower": func(c *testCluster) {
			c.nodes[2].Kill()
			c.startNodes(c.nodes[2])
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, 3, 3)
			expectedTerm := c.nodes[0].getStatus().Term
			for range 20 {
				disturb(c)
				c.writeValues(1)
				c.RunFor(3 * time.Second)
			}
			if term := c.nodes[0].getStatus().Term; term != expectedTerm {
				t.Fatalf("term %d, expected %d", term, expectedTerm)
			}
		})
	}
}

func TestRarePausesOnASlowNetworkCauseNoElection(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	// 2% of the frames take up to 45 ms longer, so the round trip's p99 is above 25 ms.
	c.SetConditions(environment.Conditions{MinDelay: time.Millisecond, MaxDelay: 5 * time.Millisecond, LongDelayProbability: 0.02, MaxLongDelay: 45 * time.Millisecond})
	expectedTerm := c.nodes[0].getStatus().Term
	for range 60 {
		c.RunFor(gapDecayTime + c.DrawDuration(0, gapDecayTime))
		c.nodes[0].Pause()
		c.RunFor(220 * time.Millisecond)
		c.nodes[0].Resume()
	}
	if term := c.nodes[0].getStatus().Term; term != expectedTerm {
		t.Fatalf("term %d, expected %d", term, expectedTerm)
	}
}

func TestShortPausesDoNotDelayAFailover(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	for range 20 {
		c.nodes[0].Pause()
		c.RunFor(110 * time.Millisecond)
		c.nodes[0].Resume()
		c.RunFor(time.Second)
	}
	c.nodes[0].Pause()
	if stall := c.waitUntil("another replica leads", func() bool { return findLeader(c.nodes[1:]) != nil }); stall > 325*time.Millisecond {
		t.Fatalf("stall of %v, expected at most 325ms", stall)
	}
}

func TestPreferredReplicaLeadsAtOnceAfterARestartOfAllNodes(t *testing.T) {
	for _, isPowerLost := range []bool{false, true} {
		for _, isBehind := range []bool{false, true} {
			c := newTestCluster(t, 1, 3, 3)
			if isBehind {
				c.Partition(2)
				c.writeValues(1)
			}
			for _, n := range c.nodes {
				if n.Kill(); isPowerLost {
					c.cutPower(n)
				}
			}
			c.RunFor(time.Second)
			c.Heal()
			c.startNodes(c.nodes...)
			for _, n := range c.nodes {
				n.host.SetPlacement(testGroup, []platform.NodeID{2, 1, 3})
			}
			stall := c.waitUntil("a replica leads", func() bool { return findLeader(c.nodes) != nil })
			if leader := findLeader(c.nodes).ID(); stall > 250*time.Millisecond || (leader == 2) == isBehind {
				t.Errorf("power lost %v, node 2 behind %v: node %d leads after %v, expected node 2 unless it is behind, within 250ms", isPowerLost, isBehind, leader, stall)
			}
			c.writeValues(1)
		}
	}
}

func TestLeadershipTransfer(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	c.nodes[0].host.TransferLeadership(testGroup, 3)
	if stall := c.waitUntil("node 3 leads", func() bool { return findLeader(c.nodes) == c.nodes[2] }); stall > 25*time.Millisecond {
		t.Fatalf("transfer took %v, expected at most 25ms", stall)
	}
	c.writeValues(3)
	c.waitUntilReplicated(c.nodes...)
	if count := c.nodes[2].host.Status().ElectionCount; count != 0 {
		t.Fatalf("ElectionCount is %d after a transfer, expected 0", count)
	}
}

func TestFailedTransferStartsANewPeriod(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	leader := c.nodes[0]
	previous := leader.getLeadership()
	c.Partition(3)
	leader.host.TransferLeadership(testGroup, 3)
	c.waitUntil("the leader starts a new period", func() bool { return leader.getLeadership() > previous })
	leader.machines[testGroup].group.Propose(previous, []byte("value of the ended period"))
	c.writeValues(1)
	if len(c.acknowledged) != 4 || len(c.acknowledged[3]) < 1000 {
		t.Fatalf("%d values, the last of %d bytes; expected the ended period's proposal to be dropped", len(c.acknowledged), len(c.acknowledged[3]))
	}
}

func TestPartitionedLeaderConfirmsNoRead(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	confirm := func() (result bool) {
		isDone := false
		c.nodes[0].machines[testGroup].group.ConfirmLeadership(c.nodes[0].getLeadership(), func(confirmed bool) { result, isDone = confirmed, true })
		c.waitUntil("the read is answered", func() bool { return isDone })
		return result
	}
	for _, follower := range c.nodes[1:] {
		c.Heal()
		c.Partition(follower.ID())
		if !confirm() {
			t.Fatalf("read failed with only node %d cut off", follower.ID())
		}
	}
	if c.Partition(1); confirm() {
		t.Fatal("read was confirmed without a quorum")
	}
}

func TestGroupsAndReadsShareFrames(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	for group := testGroup + 1; group <= 20; group++ {
		c.bootstrapGroup(group, c.nodes)
	}
	c.RunFor(time.Second)
	leader, confirmedCount := c.nodes[0], 0
	leader.sentFrameCount = 0
	for range 1000 {
		leader.machines[testGroup].group.ConfirmLeadership(leader.getLeadership(), func(confirmed bool) {
			if confirmed {
				confirmedCount++
			}
		})
	}
	c.RunFor(time.Second)
	// Each of 2 peers gets 40 heartbeat frames and one for the reads.
	if leader.sentFrameCount > 2*42 || confirmedCount != 1000 {
		t.Fatalf("%d frames and %d confirmed reads in a second, expected at most 84 and 1000", leader.sentFrameCount, confirmedCount)
	}
}
