package routing_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// gatewayID is a node without replicas. The nodes 1 to 3 hold shard 1.
const gatewayID platform.NodeID = 4

var replicaIDs = []platform.NodeID{1, 2, 3}

// echoServer answers each call with its own node's ID and the call's payload.
type echoServer struct {
	id           platform.NodeID
	isLeader     bool
	isStalled    bool
	slots        command.SlotRange
	stalled      []routing.Call
	packets      []string
	refusedCount int
}

func (s *echoServer) Submit(calls []routing.Call) {
	for _, call := range calls {
		switch {
		case !s.isLeader:
			s.refusedCount++
			call.Sink.DeliverReply(call.Token, routing.StatusNotLeader, nil)
		case !s.slots.Contains(call.Slot):
			call.Sink.DeliverReply(call.Token, routing.StatusWrongShard, nil)
		case s.isStalled:
			s.stalled = append(s.stalled, call)
		default:
			call.Sink.DeliverReply(call.Token, routing.StatusAnswered, fmt.Appendf(nil, "%d:%s", s.id, call.Payload))
		}
	}
}

func (s *echoServer) IsServing() bool { return s.isLeader }

func (s *echoServer) ReceivePacket(packet []byte) bool {
	if s.isLeader {
		s.packets = append(s.packets, string(packet))
	}
	return s.isLeader
}

type reply struct {
	status  routing.Status
	payload string
}

type testCluster struct {
	*environment.Environment
	t       *testing.T
	nodes   map[platform.NodeID]*environment.Node
	routers map[platform.NodeID]*routing.Router
	servers map[platform.NodeID]*echoServer
	term    uint64
	// replies is indexed by token, and holds nil for a call that has not been answered.
	replies []*reply
}

// newTestCluster returns a cluster of one shard, led by node 1.
func newTestCluster(t *testing.T, seed uint64) *testCluster {
	c := &testCluster{
		Environment: environment.New(seed), t: t, nodes: map[platform.NodeID]*environment.Node{},
		routers: map[platform.NodeID]*routing.Router{}, servers: map[platform.NodeID]*echoServer{},
	}
	for id := platform.NodeID(1); id <= gatewayID; id++ {
		c.nodes[id] = c.AddNode(id)
		c.startNode(id)
	}
	c.electLeader(1)
	return c
}

func (c *testCluster) startNode(id platform.NodeID) {
	process := c.nodes[id].Start()
	c.routers[id] = routing.NewRouter(routing.Options{NodeID: id, Runtime: process, Network: process}, command.NewSlotMap(1))
	c.routers[id].SetPlacement(1, replicaIDs)
	if id != gatewayID {
		c.servers[id] = &echoServer{id: id, slots: command.SlotRange{Last: command.SlotCount - 1}}
		c.routers[id].SetServer(1, c.servers[id])
	}
}

// electLeader starts a term that all replicas but those in unaware learn of.
func (c *testCluster) electLeader(leader platform.NodeID, unaware ...platform.NodeID) {
	c.term++
	for _, id := range replicaIDs {
		if !slices.Contains(unaware, id) {
			c.servers[id].isLeader = id == leader
			c.routers[id].SetLocalLeader(1, leader, c.term)
		}
	}
}

func (c *testCluster) DeliverReply(token uint64, status routing.Status, payload []byte) {
	if c.replies[token] != nil {
		c.t.Fatalf("call %d got a second reply, with status %d", token, status)
	}
	c.replies[token] = &reply{status, string(payload)}
}

// submit sends call from node with a timeout of 5 s, and returns its token, which is also its payload.
func (c *testCluster) submit(node platform.NodeID, call routing.Call) uint64 {
	call.Token, call.Sink, call.Deadline = uint64(len(c.replies)), c, c.nodes[node].Process().MonotonicTime()+5*time.Second
	call.Payload = fmt.Append(nil, call.Token)
	c.replies = append(c.replies, nil)
	c.routers[node].Submit([]routing.Call{call})
	return call.Token
}

func (c *testCluster) expectReply(token uint64, expected reply, timeout time.Duration) {
	c.t.Helper()
	c.RunUntil(func() bool { return c.replies[token] != nil }, timeout)
	if actual := c.replies[token]; actual == nil || *actual != expected {
		c.t.Fatalf("call %d: reply %+v after %v, expected %+v", token, actual, timeout, expected)
	}
}

func (c *testCluster) expectAnswer(token uint64, leader platform.NodeID, timeout time.Duration) {
	c.t.Helper()
	c.expectReply(token, reply{routing.StatusAnswered, fmt.Sprintf("%d:%d", leader, token)}, timeout)
}

func TestCallsFollowTheLeaderFromEveryNode(t *testing.T) {
	c := newTestCluster(t, 1)
	for _, leader := range []platform.NodeID{3, 1, 2} {
		c.electLeader(leader)
		for node := platform.NodeID(1); node <= gatewayID; node++ {
			c.expectAnswer(c.submit(node, routing.Call{}), leader, 50*time.Millisecond)
		}
	}
}

func TestKilledLeaderFailsSentCallsAndNewCallsWaitForTheElection(t *testing.T) {
	c := newTestCluster(t, 1)
	c.servers[1].isStalled = true
	sent := c.submit(gatewayID, routing.Call{})
	c.RunFor(10 * time.Millisecond)
	c.nodes[1].Kill()
	c.expectReply(sent, reply{status: routing.StatusUnavailable}, 50*time.Millisecond)
	held := c.submit(gatewayID, routing.Call{})
	c.RunFor(700 * time.Millisecond)
	c.electLeader(2, 1)
	c.expectAnswer(held, 2, 30*time.Millisecond)
}

func TestPausedLeaderIsAbandonedOnceItIsReplaced(t *testing.T) {
	c := newTestCluster(t, 1)
	c.expectAnswer(c.submit(gatewayID, routing.Call{}), 1, 10*time.Millisecond)
	c.RunFor(100 * time.Millisecond)
	c.nodes[1].Pause()
	sent := c.submit(gatewayID, routing.Call{})
	c.RunFor(400 * time.Millisecond)
	held := c.submit(gatewayID, routing.Call{})
	c.electLeader(2, 1)
	c.expectAnswer(held, 2, 30*time.Millisecond)
	c.expectReply(sent, reply{status: routing.StatusUnavailable}, 70*time.Millisecond)
	// The old leader's late reply must not be a second one.
	c.nodes[1].Resume()
	c.RunFor(time.Second)
}

func TestFormerLeaderThatOnlySendsIsAbandoned(t *testing.T) {
	c := newTestCluster(t, 1)
	c.expectAnswer(c.submit(gatewayID, routing.Call{}), 1, 10*time.Millisecond)
	c.BlockLink(gatewayID, 1)
	c.electLeader(2, 1)
	// Node 1 keeps probing the gateway, in a search for another shard's leader.
	c.routers[1].SetPlacement(2, []platform.NodeID{3, gatewayID})
	sent := c.submit(gatewayID, routing.Call{})
	for range 25 {
		c.routers[1].SendPacket(2, nil)
		c.RunFor(20 * time.Millisecond)
	}
	c.expectReply(sent, reply{status: routing.StatusUnavailable}, 0)
	c.expectAnswer(c.submit(gatewayID, routing.Call{}), 2, 10*time.Millisecond)
}

func TestShardWithoutMajorityRefusesAtOnceUntilItReturns(t *testing.T) {
	c := newTestCluster(t, 1)
	c.electLeader(0)
	c.expectReply(c.submit(gatewayID, routing.Call{}), reply{status: routing.StatusNoQuorum}, 1600*time.Millisecond)
	c.expectReply(c.submit(gatewayID, routing.Call{}), reply{status: routing.StatusNoQuorum}, 0)
	c.electLeader(3)
	c.RunFor(150 * time.Millisecond)
	c.expectAnswer(c.submit(gatewayID, routing.Call{}), 3, 10*time.Millisecond)
}

func TestElectedLeaderGetsNoCallsUntilItAnnouncesThatItServes(t *testing.T) {
	c := newTestCluster(t, 1)
	c.electLeader(2)
	c.servers[2].isLeader = false
	remote, local := c.submit(gatewayID, routing.Call{}), c.submit(2, routing.Call{})
	if c.RunFor(time.Second + 5*time.Millisecond); c.servers[2].refusedCount > 2 {
		t.Errorf("%d refusals, expected at most one for each of 2 calls", c.servers[2].refusedCount)
	}
	c.servers[2].isLeader = true
	c.routers[2].AnnounceLeader(1)
	c.expectAnswer(local, 2, 0)
	c.expectAnswer(remote, 2, 10*time.Millisecond)
}

func TestSlowCallOnALiveLeaderWaitsUntilItsDeadline(t *testing.T) {
	c := newTestCluster(t, 1)
	c.servers[1].isStalled = true
	token := c.submit(gatewayID, routing.Call{})
	c.RunFor(4900 * time.Millisecond)
	if c.replies[token] != nil || len(c.servers[1].stalled) != 1 {
		t.Fatalf("reply %+v and %d copies at the leader, expected no reply and 1 copy", c.replies[token], len(c.servers[1].stalled))
	}
	c.expectReply(token, reply{status: routing.StatusDeadlineExceeded}, 200*time.Millisecond)
}

func TestLostConnectionToALiveLeaderFailsItsCallsAtOnce(t *testing.T) {
	c := newTestCluster(t, 1)
	c.servers[1].isStalled = true
	token := c.submit(gatewayID, routing.Call{})
	c.RunFor(10 * time.Millisecond)
	c.nodes[gatewayID].Process().ReportConnectionLoss(2)
	if c.replies[token] != nil {
		t.Fatalf("reply %+v after the loss of the connection to a follower, expected none", c.replies[token])
	}
	c.nodes[gatewayID].Process().ReportConnectionLoss(1)
	c.expectReply(token, reply{status: routing.StatusUnavailable}, 0)
	c.servers[1].isStalled = false
	c.expectAnswer(c.submit(gatewayID, routing.Call{}), 1, 10*time.Millisecond)
}

func TestReplyToAnEarlierProcessIsIgnored(t *testing.T) {
	c := newTestCluster(t, 1)
	c.servers[1].isStalled = true
	c.submit(gatewayID, routing.Call{})
	c.RunFor(10 * time.Millisecond)
	c.nodes[gatewayID].Kill()
	c.startNode(gatewayID)
	token := c.submit(gatewayID, routing.Call{})
	c.RunFor(10 * time.Millisecond)
	for index, call := range c.servers[1].stalled {
		call.Sink.DeliverReply(call.Token, routing.StatusAnswered, fmt.Append(nil, "process ", index+1))
		c.RunFor(10 * time.Millisecond)
	}
	c.expectReply(token, reply{routing.StatusAnswered, "process 2"}, 0)
}

func TestFullClassDoesNotRefuseAnother(t *testing.T) {
	c := newTestCluster(t, 1)
	c.servers[1].isStalled = true
	token := c.submit(1, routing.Call{Class: routing.ClassBulk})
	for c.replies[token] == nil && token < 1<<16 {
		token = c.submit(1, routing.Call{Class: routing.ClassBulk})
	}
	c.expectReply(token, reply{status: routing.StatusOverloaded}, 0)
	c.servers[1].isStalled = false
	c.expectAnswer(c.submit(1, routing.Call{Class: routing.ClassSession}), 1, 0)
}

func TestRefusedSlotFollowsAnExpectedSplit(t *testing.T) {
	c := newTestCluster(t, 1)
	next := command.NewSlotMap(2)
	next.Version = 2
	c.routers[gatewayID].SetPlacement(2, []platform.NodeID{3, 1, 2})
	c.routers[gatewayID].ExpectSlotMap(next)
	moved := routing.Call{Slot: command.SlotCount - 1}
	c.expectAnswer(c.submit(gatewayID, moved), 1, 10*time.Millisecond)

	c.servers[1].slots = next.Ranges[0].Slots
	c.routers[3].SetServer(2, &echoServer{id: 3, isLeader: true, slots: next.Ranges[1].Slots})
	c.expectAnswer(c.submit(gatewayID, moved), 3, 50*time.Millisecond)
	c.expectAnswer(c.submit(gatewayID, routing.Call{}), 1, 10*time.Millisecond)
}

func TestRefusedSlotAdoptsTheFirstExpectedSlotMapThatMovesIt(t *testing.T) {
	c := newTestCluster(t, 1)
	// The first map stands for the split of another shard, and the last for a later one.
	first, second, third := command.NewSlotMap(1), command.NewSlotMap(2), command.NewSlotMap(3)
	first.Version, second.Version, third.Version = 2, 3, 4
	c.routers[gatewayID].SetPlacement(2, []platform.NodeID{3, 1, 2})
	c.routers[gatewayID].ExpectSlotMap(first, second, third)
	c.servers[1].slots = second.Ranges[0].Slots
	c.routers[3].SetServer(2, &echoServer{id: 3, isLeader: true, slots: second.Ranges[1].Slots})
	c.expectAnswer(c.submit(gatewayID, routing.Call{Slot: command.SlotCount - 1}), 3, 50*time.Millisecond)
	if version := c.routers[gatewayID].GetSlotMap().Version; version != second.Version {
		t.Fatalf("slot map version %d, expected %d", version, second.Version)
	}
}

func TestPacketsFindTheSuccessorOfASilentLeader(t *testing.T) {
	c := newTestCluster(t, 1)
	c.nodes[1].PowerOff()
	c.electLeader(2, 1)
	c.routers[gatewayID].SendPacket(1, []byte("lost"))
	if !c.RunUntil(func() bool { return c.routers[gatewayID].GetLeader(1) == 2 }, 200*time.Millisecond) {
		t.Fatalf("leader %d, expected 2", c.routers[gatewayID].GetLeader(1))
	}
	c.routers[gatewayID].SendPacket(1, []byte("retransmitted"))
	c.RunFor(10 * time.Millisecond)
	if packets := c.servers[2].packets; !slices.Equal(packets, []string{"retransmitted"}) {
		t.Fatalf("the leader received %q", packets)
	}
}

func TestEveryCallGetsOneCorrectReplyUnderFaults(t *testing.T) {
	for seed := range uint64(20) {
		c := newTestCluster(t, seed)
		c.SetConditions(environment.Conditions{
			MaxDelay: 5 * time.Millisecond, LossProbability: 0.05, DuplicateProbability: 0.05, LongDelayProbability: 0.02, MaxLongDelay: time.Second,
		})
		for range 1000 {
			c.submit(platform.NodeID(1+c.Random().IntN(int(gatewayID))), routing.Call{})
			if c.DrawChance(0.02) {
				c.electLeader(platform.NodeID(c.Random().IntN(len(replicaIDs) + 1)))
			}
			c.RunFor(5 * time.Millisecond)
		}
		c.RunFor(5100 * time.Millisecond)
		answeredCount := 0
		for token, reply := range c.replies {
			switch {
			case reply == nil || reply.status == routing.StatusNotLeader:
				t.Fatalf("seed %d: call %d has reply %+v", seed, token, reply)
			case reply.status == routing.StatusAnswered && reply.payload[2:] != fmt.Sprint(token):
				t.Fatalf("seed %d: call %d got the answer %q", seed, token, reply.payload)
			case reply.status == routing.StatusAnswered:
				answeredCount++
			}
		}
		if answeredCount < len(c.replies)/2 {
			t.Fatalf("seed %d: %d of %d calls were answered", seed, answeredCount, len(c.replies))
		}
	}
}
