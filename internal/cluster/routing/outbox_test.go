package routing

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/round"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// countingNetwork counts the frames of each service, and refuses those of fullService.
type countingNetwork struct {
	platform.Network
	frameCounts map[platform.Service]int
	fullService platform.Service
}

func (n *countingNetwork) Send(destination platform.NodeID, service platform.Service, parts ...[]byte) bool {
	n.frameCounts[service]++
	return service != n.fullService && n.Network.Send(destination, service, parts...)
}

// loadedCluster has three nodes with rounds. Node 1 submits to shard 1, and every replica echoes.
type loadedCluster struct {
	*environment.Environment
	routers  map[platform.NodeID]*Router
	networks map[platform.NodeID]*countingNetwork
	// replies has the status and the payload of each reply, in the order of arrival.
	replies []string
}

func newLoadedCluster(t *testing.T) *loadedCluster {
	c := &loadedCluster{Environment: environment.New(1), routers: map[platform.NodeID]*Router{}, networks: map[platform.NodeID]*countingNetwork{}}
	for id := platform.NodeID(1); id <= 3; id++ {
		process := c.AddNode(id).Start()
		rounds := round.NewScheduler(round.Options{Runtime: process, GetClusterTime: c.WallTime})
		rounds.SetPeerCount(2)
		c.networks[id] = &countingNetwork{Network: process, frameCounts: map[platform.Service]int{}}
		c.routers[id] = NewRouter(Options{NodeID: id, Runtime: process, Network: c.networks[id], Rounds: rounds}, command.NewSlotMap(1))
		c.routers[id].SetPlacement(1, []platform.NodeID{2, 3})
		c.routers[id].SetServer(1, &countingLeader{TB: t})
		c.routers[id].SetLocalLeader(1, 2, 1)
	}
	for range 500 {
		for id := platform.NodeID(1); id <= 3; id++ {
			c.routers[id].options.Rounds.RecordCalls(1000)
			c.routers[id].options.Rounds.GetInterval()
		}
		c.RunFor(time.Millisecond)
	}
	return c
}

func (c *loadedCluster) DeliverReply(_ uint64, status Status, payload []byte) {
	c.replies = append(c.replies, fmt.Sprint(status, len(payload)))
}

func (c *loadedCluster) submitCalls(payloadSizes ...int) {
	for _, sizeBytes := range payloadSizes {
		c.routers[1].Submit([]Call{{Deadline: time.Hour, Payload: make([]byte, sizeBytes), Sink: c}})
	}
}

func (c *loadedCluster) expectReplies(t *testing.T, status Status, payloadSizes ...int) {
	t.Helper()
	var expected []string
	for _, sizeBytes := range payloadSizes {
		expected = append(expected, fmt.Sprint(status, sizeBytes))
	}
	if c.RunFor(100 * time.Millisecond); !slices.Equal(c.replies, expected) {
		t.Fatalf("replies %q, expected %q", c.replies, expected)
	}
}

func TestCallsAndRepliesOfARoundShareOneFrame(t *testing.T) {
	c := newLoadedCluster(t)
	c.submitCalls(1, 2, 3)
	c.expectReplies(t, StatusAnswered, 1, 2, 3)
	if callCount, replyCount := c.networks[1].frameCounts[platform.ServiceCall], c.networks[2].frameCounts[platform.ServiceReply]; callCount != 1 || replyCount != 1 {
		t.Errorf("%d frames of calls and %d of replies, expected 1 of each", callCount, replyCount)
	}
}

func TestLargeCallDoesNotOvertakeMergedOnes(t *testing.T) {
	c := newLoadedCluster(t)
	c.submitCalls(1, 2, targetFrameBytes, 3)
	c.expectReplies(t, StatusAnswered, 1, 2, targetFrameBytes, 3)
}

func TestMergedCallsGoToTheLeaderThatTheyWereSentTo(t *testing.T) {
	c := newLoadedCluster(t)
	c.submitCalls(1)
	c.routers[1].SetLocalLeader(1, 3, 2)
	c.submitCalls(1)
	c.expectReplies(t, StatusAnswered, 1, 1)
	for id := platform.NodeID(2); id <= 3; id++ {
		if frameCount := c.networks[id].frameCounts[platform.ServiceReply]; frameCount != 1 {
			t.Errorf("node %d sent %d frames of replies, expected 1", id, frameCount)
		}
	}
}

func TestCallsOfARefusedMergedFrameAreSentAgain(t *testing.T) {
	c := newLoadedCluster(t)
	c.networks[1].fullService = platform.ServiceCall
	c.submitCalls(1, 2, 3)
	c.expectReplies(t, StatusAnswered)
	c.networks[1].fullService = 0
	c.expectReplies(t, StatusAnswered, 1, 2, 3)
}

func TestRepliesOfARefusedMergedFrameFailAtOnce(t *testing.T) {
	c := newLoadedCluster(t)
	c.networks[2].fullService = platform.ServiceReply
	c.submitCalls(1, 2, 3)
	c.expectReplies(t, StatusUnavailable, 0, 0, 0)
}

func TestFramesForARelayDoNotWaitForTheRound(t *testing.T) {
	c := newLoadedCluster(t)
	c.routers[1].options.NeedsRelay = func(platform.NodeID) bool { return true }
	if c.submitCalls(1, 2); c.networks[1].frameCounts[platform.ServiceCall] != 2 {
		t.Errorf("%d frames were sent at once, expected 2", c.networks[1].frameCounts[platform.ServiceCall])
	}
}
