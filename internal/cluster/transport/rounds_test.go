package transport

import (
	"bytes"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/round"
)

// manualRounds is a Runtime, and its only Queue, whose timers fire only in runRound.
type manualRounds struct {
	platform.Runtime
	platform.Queue
	timers chan func()
}

func (m manualRounds) NewQueue(string) platform.Queue         { return m }
func (m manualRounds) Random() uint64                         { return 0 }
func (m manualRounds) MonotonicTime() time.Duration           { return time.Second }
func (m manualRounds) PostAfter(_ time.Duration, task func()) { m.timers <- task }

func (m manualRounds) runRound() {
	for len(m.timers) > 0 {
		(<-m.timers)()
	}
}

// startLoadedPair returns two connected nodes, of which sender follows rounds.
func startLoadedPair(t *testing.T) (sender, receiver *testNode, rounds manualRounds) {
	network := newTestNetwork(t)
	network.deadTimeout = time.Minute
	sender, receiver, rounds = network.startNode(1), network.startNode(2), manualRounds{timers: make(chan func(), 4)}
	sender.Send(2, platform.ServiceCall, []byte("first"))
	receive(t, receiver.frames)
	sender.FollowRounds(round.NewScheduler(round.Options{Runtime: rounds, GetClusterTime: func() int64 { return 0 }, Tuning: round.Tuning{IsAlwaysLoaded: true}}))
	waitUntilWriterIsIdle(t, sender)
	return sender, receiver, rounds
}

func waitUntilWriterIsIdle(t *testing.T, sender *testNode) {
	link := &sender.getPeer(2).links[laneMain]
	waitUntil(t, "the writer is idle", func() bool {
		link.mutex.Lock()
		defer link.mutex.Unlock()
		return link.connection.writerIdle && !link.schedule.isDue
	})
}

func TestFramesOfARoundShareOneWrite(t *testing.T) {
	sender, receiver, rounds := startLoadedPair(t)
	services := []platform.Service{platform.ServiceCall, platform.ServiceReply, platform.ServiceChannel, platform.ServiceRelay}
	for roundIndex := range services {
		earlierCount := sender.Stats().WriteCount
		for index := range services {
			sender.Send(2, services[(roundIndex+index)%len(services)], []byte("frame"))
			time.Sleep(2 * time.Millisecond) // A writer that did not wait would send the frame meanwhile.
		}
		rounds.runRound()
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
		waitUntilWriterIsIdle(t, sender)
		sender.Send(2, platform.ServiceCall, []byte("deferred"))
		sender.Send(2, service, make([]byte, length))
		if first, second := receive(t, receiver.frames), receive(t, receiver.frames); first.service != service || string(second.payload) != "deferred" {
			t.Fatalf("received services %d and %d, expected %d and the deferred call", first.service, second.service, service)
		}
	}
}

func TestRoundDoesNotWaitForAFullSocket(t *testing.T) {
	sender, receiver, rounds := startLoadedPair(t)
	// The receiver stops reading once its channel is full. The frames then exceed the sockets' buffers, or fill the queue.
	for range cap(receiver.frames) {
		receiver.frames <- receivedFrame{}
	}
	buildFrame := func(index int) []byte { return bytes.Repeat([]byte{byte(index)}, undeferredBytes/2-index) }
	sentCount := 0
	for ; sentCount < 1000 && sender.Send(2, platform.ServiceCall, buildFrame(sentCount)); sentCount++ {
		rounds.runRound()
	}
	for range cap(receiver.frames) {
		<-receiver.frames
	}
	for index := range sentCount {
		if frame := receive(t, receiver.frames); !bytes.Equal(frame.payload, buildFrame(index)) {
			t.Fatalf("frame %d of %d has %d bytes or other content, expected %d", index, sentCount, len(frame.payload), len(buildFrame(index)))
		}
	}
}
