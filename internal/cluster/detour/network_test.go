package detour_test

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/detour"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

const (
	nodeCount = 6
	// maxDetourTime is the simulated time within which the frames of a busy link find a detour.
	maxDetourTime = 500 * time.Millisecond
)

type nodePair struct{ source, destination platform.NodeID }

// exchange is a call and its reply.
type exchange struct {
	nodePair
	sendTime, roundTrip time.Duration
}

type testCluster struct {
	*environment.Environment
	t         *testing.T
	nodes     map[platform.NodeID]*environment.Node
	networks  map[platform.NodeID]*detour.Network
	exchanges []exchange
	// lossCounts has the receiver and the subject of each hint.
	lossCounts       map[nodePair]int
	detourFrameCount int
	// getDelay, if not nil, returns the extra delay of a frame.
	getDelay func(nodePair) time.Duration
	// callLink is the link on which node 1 last sent a call, directly or to a relay.
	callLink nodePair
	// lossTimes has the time of the last hint of each kind in lossCounts.
	lossTimes map[nodePair]time.Duration
	// Send returns false on refusedLink.
	refusedLink nodePair
	// isLossy, if not nil, is the result of IsLinkLossy.
	isLossy func(nodePair) bool
}

// slowNetwork counts and delays the frames of one node.
type slowNetwork struct {
	platform.Network
	cluster *testCluster
	self    platform.NodeID
}

func (n slowNetwork) Send(destination platform.NodeID, service platform.Service, parts ...[]byte) bool {
	if service == platform.ServiceDetour {
		n.cluster.detourFrameCount++
	}
	if n.self == 1 && len(parts) > 1 {
		n.cluster.callLink = nodePair{n.self, destination}
	}
	if n.cluster.refusedLink == (nodePair{n.self, destination}) {
		return false
	}
	if n.cluster.getDelay == nil {
		return n.Network.Send(destination, service, parts...)
	}
	frame := slices.Concat(parts...)
	n.cluster.Schedule(n.cluster.getDelay(nodePair{n.self, destination}), func() { n.Network.Send(destination, service, frame) })
	return true
}

func newTestCluster(t *testing.T) *testCluster {
	c := &testCluster{
		Environment: environment.New(1), t: t, lossCounts: map[nodePair]int{}, lossTimes: map[nodePair]time.Duration{},
		nodes: map[platform.NodeID]*environment.Node{}, networks: map[platform.NodeID]*detour.Network{},
	}
	for id := platform.NodeID(1); id <= nodeCount; id++ {
		c.nodes[id] = c.AddNode(id)
		process := c.nodes[id].Start()
		network := detour.NewNetwork(id, process, slowNetwork{process, c, id}, slog.New(slog.DiscardHandler))
		network.SetMembers([]platform.NodeID{1, 2, 3, 4, 5, 6})
		network.HandleConnectionLoss(func(node platform.NodeID) {
			c.lossCounts[nodePair{id, node}]++
			c.lossTimes[nodePair{id, node}] = c.Now()
		})
		network.Handle(platform.ServiceCall, func(source platform.NodeID, frame []byte) { network.Send(source, platform.ServiceReply, frame) })
		network.Handle(platform.ServiceReply, func(source platform.NodeID, frame []byte) {
			answered := &c.exchanges[binary.LittleEndian.Uint32(frame)]
			if answered.nodePair != (nodePair{id, source}) || answered.roundTrip != 0 {
				t.Errorf("node %d received the reply to %+v from node %d", id, *answered, source)
			}
			answered.roundTrip = c.Now() - answered.sendTime
		})
		c.networks[id] = network
	}
	return c
}

func listAllPairs() (pairs []nodePair) {
	for index := range platform.NodeID(nodeCount * nodeCount) {
		if pair := (nodePair{1 + index/nodeCount, 1 + index%nodeCount}); pair.source != pair.destination {
			pairs = append(pairs, pair)
		}
	}
	return pairs
}

// runCalls sends a call along each of pairs at every interval, and returns those exchanges.
func (c *testCluster) runCalls(duration, interval time.Duration, pairs ...nodePair) []exchange {
	firstIndex := len(c.exchanges)
	for endTime := c.Now() + duration; c.Now() < endTime; c.RunFor(interval) {
		for _, pair := range pairs {
			frame := binary.LittleEndian.AppendUint32(nil, uint32(len(c.exchanges)))
			c.exchanges = append(c.exchanges, exchange{nodePair: pair, sendTime: c.Now()})
			c.networks[pair.source].Send(pair.destination, platform.ServiceCall, frame[:1], frame[1:])
		}
	}
	return c.exchanges[firstIndex:]
}

// expectReplies lets the paths adapt for adaptTime. It then checks that all calls along pairs are answered promptly.
func (c *testCluster) expectReplies(adaptTime, duration time.Duration, pairs ...nodePair) {
	c.t.Helper()
	const interval = 25 * time.Millisecond
	c.runCalls(adaptTime, interval, pairs...)
	for _, sent := range c.runCalls(duration, interval, pairs...) {
		if sent.roundTrip == 0 || sent.roundTrip > interval {
			c.t.Fatalf("exchange %+v, expected a reply within %v", sent, interval)
		}
	}
}

func (c *testCluster) expectDetourCount(expected int) {
	c.t.Helper()
	count := 0
	for _, network := range c.networks {
		count += network.CountDetours()
	}
	if count != expected {
		c.t.Fatalf("%d detours at %v, expected %d", count, c.Now(), expected)
	}
}

func TestHealthyLinksAreNotProbed(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, 42 * time.Millisecond} {
		for _, interval := range []time.Duration{time.Millisecond, 25 * time.Millisecond, 300 * time.Millisecond, 7 * time.Second} {
			c := newTestCluster(t)
			// A constant delay keeps a stamp ahead of its frame, as the write that they share does.
			c.SetConditions(environment.Conditions{MinDelay: roundTrip / 2, MaxDelay: roundTrip / 2})
			c.runCalls(500*interval, interval, nodePair{1, 2}, nodePair{2, 3}, nodePair{3, 2})
			c.RunFor(time.Second)
			eventCount := c.EventCount()
			if c.RunFor(time.Minute); c.detourFrameCount != 0 || c.EventCount() > eventCount+1 {
				t.Errorf("round trip %v, interval %v: %d probes and %d idle events, expected none", roundTrip, interval, c.detourFrameCount, c.EventCount()-eventCount)
			}
		}
	}
}

func TestCutLinkIsBypassedUntilItsRepair(t *testing.T) {
	for _, cuts := range [][]nodePair{{{1, 2}}, {{2, 1}}, {{1, 2}, {2, 1}}, {{1, 2}, {1, 3}, {4, 2}, {2, 5}}} {
		t.Run(fmt.Sprint(cuts), func(t *testing.T) {
			c := newTestCluster(t)
			c.expectReplies(0, time.Second, nodePair{1, 2})
			for _, cut := range cuts {
				c.BlockLink(cut.source, cut.destination)
			}
			c.expectReplies(maxDetourTime, 20*time.Second, nodePair{1, 2})
			if c.lossCounts[nodePair{1, 2}] == 0 || c.lossCounts[nodePair{2, 1}] == 0 || c.lossCounts[nodePair{1, 2}] > 2 {
				t.Fatalf("loss hints %v, expected one or two at each end", c.lossCounts)
			}
			c.Heal()
			c.expectReplies(0, 6*time.Second, nodePair{1, 2})
			c.expectDetourCount(0)
		})
	}
}

func TestDetourThroughTwoRelays(t *testing.T) {
	c := newTestCluster(t)
	for _, pair := range listAllPairs() {
		if pair.source > pair.destination+1 || pair.source > 4 {
			c.BlockLink(pair.source, pair.destination)
		}
	}
	c.expectReplies(3*maxDetourTime, 5*time.Second, nodePair{1, 4}, nodePair{2, 4}, nodePair{1, 3})
}

func TestFailedRelayIsReplaced(t *testing.T) {
	for survivor := platform.NodeID(3); survivor <= nodeCount; survivor++ {
		c := newTestCluster(t)
		c.BlockLink(1, 2)
		c.expectReplies(maxDetourTime, time.Second, nodePair{1, 2})
		for id := platform.NodeID(3); id <= nodeCount; id++ {
			if id != survivor {
				c.nodes[id].Pause()
			}
		}
		c.expectReplies(maxDetourTime, time.Second, nodePair{1, 2})
		c.nodes[survivor].Pause()
		c.Heal()
		c.expectReplies(maxDetourTime, time.Second, nodePair{1, 2})
		c.expectDetourCount(0)
	}
}

func TestLinkThatStallsIsAvoidedWhileItDoes(t *testing.T) {
	c := newTestCluster(t)
	// As on TCP, a retransmission delays the later frames too.
	var dueTime time.Duration
	c.getDelay = func(pair nodePair) time.Duration {
		if pair != (nodePair{1, 2}) {
			return 0
		}
		if dueTime = max(dueTime, c.Now()); c.DrawChance(0.2) {
			dueTime += 200 * time.Millisecond
		}
		return dueTime - c.Now()
	}
	c.expectReplies(2*time.Second, 30*time.Second, nodePair{1, 2})
	c.expectDetourCount(2)
	c.getDelay = nil
	c.expectReplies(0, 5*time.Second, nodePair{1, 2})
	c.expectDetourCount(0)
}

func TestPausedNodeCausesNoDetour(t *testing.T) {
	for _, pause := range []time.Duration{150 * time.Millisecond, 400 * time.Millisecond, 3 * time.Second} {
		c := newTestCluster(t)
		pairs := slices.DeleteFunc(listAllPairs(), func(pair nodePair) bool { return pair.source == 2 })
		c.expectReplies(0, time.Second, pairs...)
		c.nodes[2].Pause()
		c.runCalls(pause, 25*time.Millisecond, pairs...)
		c.nodes[2].Resume()
		c.expectReplies(0, time.Second, pairs...)
		if len(c.lossCounts) > 0 {
			t.Errorf("pause of %v: loss hints %v, expected none", pause, c.lossCounts)
		}
	}
}

func TestOnlyTheSmallerSideOfAOneWayCutIsInTheMinority(t *testing.T) {
	for _, isOutbound := range []bool{true, false} {
		c := newTestCluster(t)
		expectMinority := func(lastID platform.NodeID) {
			t.Helper()
			c.runCalls(maxDetourTime, 25*time.Millisecond, listAllPairs()...)
			for id, network := range c.networks {
				if isExpected := id <= lastID; network.IsInMinority() != isExpected || network.IsReachable(nodeCount) == isExpected {
					t.Fatalf("outbound %v: node %d has IsInMinority %v, expected %v", isOutbound, id, network.IsInMinority(), isExpected)
				}
			}
		}
		expectMinority(0)
		for _, pair := range listAllPairs() {
			if pair.source <= 2 == isOutbound && pair.destination <= 2 != isOutbound {
				c.BlockLink(pair.source, pair.destination)
			}
		}
		for range 20 {
			expectMinority(2)
		}
		c.Heal()
		expectMinority(0)
	}
}

// The load itself delays whichever link carries it, so every other path looks better.
func TestCongestionThatFollowsTheFramesDoesNotKeepChangingThePath(t *testing.T) {
	const maxLossCount = 5
	c, pair := newTestCluster(t), nodePair{1, 2}
	c.runCalls(time.Second, 5*time.Millisecond, pair)
	c.getDelay = func(link nodePair) time.Duration {
		if link == c.callLink {
			return 600 * time.Millisecond
		}
		return 0
	}
	c.runCalls(10*time.Second, 5*time.Millisecond, pair)
	if lossCount := c.lossCounts[pair]; lossCount == 0 || lossCount > maxLossCount {
		t.Errorf("%d changes of path lost frames in 10 s, expected 1 to %d", lossCount, maxLossCount)
	}
}
