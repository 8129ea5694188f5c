package transport

import (
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/round"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// startLoadedPair returns two connected nodes. The rounds of sender advance only with the simulated clock.
func startLoadedPair(t *testing.T) (sender, receiver *testNode, clock *environment.Environment) {
	network := newTestNetwork(t)
	sender, receiver, clock = network.startNode(1), network.startNode(2), environment.New(1)
	sender.Send(2, platform.ServiceCall, []byte("first"))
	receive(t, receiver.frames)
	sender.FollowRounds(round.NewScheduler(round.Options{Runtime: clock.AddNode(1).Start(), GetClusterTime: clock.WallTime, Tuning: round.Tuning{IsAlwaysLoaded: true}}))
	clock.RunFor(time.Second)
	return sender, receiver, clock
}

func TestFramesOfARoundShareOneWrite(t *testing.T) {
	sender, receiver, clock := startLoadedPair(t)
	services := []platform.Service{platform.ServiceCall, platform.ServiceReply, platform.ServiceChannel, platform.ServiceRelay}
	for roundIndex := range services {
		earlierCount := sender.Stats().WriteCount
		for index := range services {
			sender.Send(2, services[(roundIndex+index)%len(services)], []byte("frame"))
			time.Sleep(2 * time.Millisecond) // A writer that did not wait would send the frame meanwhile.
		}
		clock.RunFor(2 * round.MaxInterval)
		for range services {
			receive(t, receiver.frames)
		}
		if writeCount := sender.Stats().WriteCount - earlierCount; writeCount != 1 {
			t.Fatalf("round %d took %d writes, expected 1", roundIndex, writeCount)
		}
	}
}

func TestRaftFramesAndLargeQueuesWaitForNoRound(t *testing.T) {
	sender, receiver, _ := startLoadedPair(t)
	for service, length := range map[platform.Service]int{platform.ServiceRaft: 1, platform.ServiceReply: undeferredBytes} {
		sender.Send(2, platform.ServiceCall, []byte("deferred"))
		sender.Send(2, service, make([]byte, length))
		if first, second := receive(t, receiver.frames), receive(t, receiver.frames); first.service != service || string(second.payload) != "deferred" {
			t.Fatalf("received services %d and %d, expected %d and the deferred call", first.service, second.service, service)
		}
	}
}
