package routing

import (
	"slices"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// directNetwork delivers each frame inside Send.
type directNetwork struct {
	id       platform.NodeID
	peer     *directNetwork
	handlers [platform.ServiceLargeReply + 1]func(platform.NodeID, []byte)
	// frames holds a reused buffer for each level of nested Send calls.
	frames [][]byte
	depth  int
	// fullService is the service whose frames Send refuses, or 0.
	fullService platform.Service
}

func (n *directNetwork) Send(_ platform.NodeID, service platform.Service, parts ...[]byte) bool {
	if service == n.fullService {
		return false
	}
	if n.depth == len(n.frames) {
		n.frames = append(n.frames, nil)
	}
	frame := n.frames[n.depth][:0]
	for _, part := range parts {
		frame = append(frame, part...)
	}
	n.frames[n.depth] = frame
	n.depth++
	n.peer.handlers[service](n.id, frame)
	n.depth--
	return true
}

func (n *directNetwork) Handle(service platform.Service, handler func(platform.NodeID, []byte)) {
	n.handlers[service] = handler
}

func (n *directNetwork) HandleDisconnect(func(platform.NodeID)) {}

func (n *directNetwork) GetLinkSilence(platform.NodeID) time.Duration { return 0 }

func (n *directNetwork) IsLinkLossy(platform.NodeID) bool { return false }

func (n *directNetwork) HandleConnectionLoss(func(platform.NodeID)) {}

// countingLeader is a Server that echoes calls, and a Sink.
type countingLeader struct {
	testing.TB
	answerCount int
}

func (l *countingLeader) Submit(calls []Call) {
	for _, call := range calls {
		if call.Slot >= command.SlotCount || call.Class >= ClassCount {
			l.Fatalf("call with slot %d and class %d", call.Slot, call.Class)
		}
		call.Sink.DeliverReply(call.Token, StatusAnswered, call.Payload)
	}
}

func (l *countingLeader) IsServing() bool { return true }

func (l *countingLeader) ReceivePacket([]byte) bool { return true }

func (l *countingLeader) DeliverReply(_ uint64, status Status, _ []byte) {
	if status == StatusAnswered {
		l.answerCount++
	}
}

// newRouterPair returns two routers whose timers never run. The second node leads all shards.
func newRouterPair(leader *countingLeader, shardCount int) (routers [2]*Router) {
	runtime := platform.NewSystem(nil)
	runtime.Stop()
	networks := [2]*directNetwork{{id: 1}, {id: 2}}
	for index, network := range networks {
		network.peer = networks[1-index]
		routers[index] = NewRouter(Options{NodeID: network.id, Runtime: runtime, Network: network}, command.NewSlotMap(shardCount))
	}
	for shard := range command.ShardID(shardCount) {
		routers[0].SetPlacement(shard+1, []platform.NodeID{2})
		routers[1].SetServer(shard+1, leader)
		routers[1].SetLocalLeader(shard+1, 2, 1)
	}
	return routers
}

func FuzzHandleFrames(f *testing.F) {
	f.Add(slices.Concat([]byte{frameCalls}, make([]byte, 8), []byte{1}, make([]byte, 8), []byte{5, 1, 0, 2, 1, 'x'}))
	f.Add(make([]byte, 17))
	f.Add([]byte{frameProbe, 200, 1})
	f.Add([]byte{frameHint, 1, 2, 3})
	f.Fuzz(func(t *testing.T, frame []byte) {
		leader := &countingLeader{TB: t}
		routers := newRouterPair(leader, 1)
		routers[1].handleCallFrame(1, frame)
		routers[1].handlePacketFrame(1, frame)
		routers[1].handleReplyFrame(1, frame)
		routers[0].Submit([]Call{{Sink: leader, Deadline: time.Hour}})
		if leader.answerCount != 1 {
			t.Fatalf("%d answers after the frame, expected 1", leader.answerCount)
		}
	})
}

// BenchmarkForwardCalls measures both routers' work for one call, in batches of 16 over 12 shards.
func BenchmarkForwardCalls(b *testing.B) {
	leader := &countingLeader{TB: b}
	router, calls := newRouterPair(leader, 12)[0], make([]Call, 16)
	for index := range calls {
		calls[index] = Call{Slot: command.AccountSlot(uint64(index + 1)), Class: ClassInteractive, Deadline: time.Hour, Payload: make([]byte, 80), Sink: leader}
	}
	b.ReportAllocs()
	b.ResetTimer()
	for leader.answerCount < b.N {
		router.Submit(calls)
	}
}
