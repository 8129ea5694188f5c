package shardserver

import (
	"encoding/binary"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// outputRecorder records the number of each return path, packet and reply. It has no mutex, so the race detector reports two senders.
type outputRecorder struct{ numbers []uint64 }

func (r *outputRecorder) GetLeader(command.ShardID) platform.NodeID { return 1 }

func (r *outputRecorder) SendPacket(_ command.ShardID, packet []byte) {
	r.numbers = append(r.numbers, binary.BigEndian.Uint64(packet))
}

func (r *outputRecorder) DeliverReply(token uint64, _ routing.Status, _ []byte) {
	r.numbers = append(r.numbers, token)
}

// outputFixture flushes batches whose return path, packet and reply have consecutive numbers.
type outputFixture struct {
	outputRecorder
	stage   *outputStage
	replies replyBuffer
	// flushed lists the numbers in the expected order.
	flushed []uint64
}

func newOutputFixture(runtime platform.Runtime) *outputFixture {
	f := &outputFixture{}
	sendReturnPaths := func(handoffs []routing.Handoff) { f.numbers = append(f.numbers, handoffs[0].Token) }
	f.stage = newOutputStage(&Options{Runtime: runtime, Packets: f, SendReturnPaths: sendReturnPaths}, &proposer{})
	f.replies.earlierBytes = &f.stage.pendingReplyBytes
	return f
}

func (f *outputFixture) flushBatch(payload []byte, hasBacklog bool) {
	number, p := uint64(len(f.flushed)), f.stage.proposer
	call := routing.Call{Sink: f, Token: number + 2}
	p.mutex.Lock()
	p.usage.addOutstandingCalls(&call, 1)
	p.mutex.Unlock()
	f.replies.addEncodedResponse(call, payload)
	f.stage.SendPacket(1, binary.BigEndian.AppendUint64(nil, number+1))
	f.stage.addHandoff(routing.Handoff{Token: number})
	f.flushed = append(f.flushed, number, number+1, number+2)
	f.stage.flush(&f.replies, hasBacklog)
}

func (f *outputFixture) requireSentCount(t *testing.T, batchCount int) {
	t.Helper()
	if expected := f.flushed[:3*batchCount]; !slices.Equal(f.numbers, expected) {
		t.Fatalf("sent %v, expected %v", f.numbers, expected)
	}
}

func TestOutputLeavesTheApplyQueueOnlyDuringABacklog(t *testing.T) {
	simulated := environment.New(1)
	f := newOutputFixture(simulated.AddNode(1).Start())
	f.flushBatch(nil, false)
	f.requireSentCount(t, 1)
	f.flushBatch(nil, true)
	f.requireSentCount(t, 1)
	simulated.RunFor(time.Second)
	f.requireSentCount(t, 2)
	for index, hasBacklog := range []bool{false, true} {
		// The stage's queue does not run between these, so the apply queue sends both.
		f.flushBatch(nil, true)
		f.flushBatch(nil, hasBacklog)
		f.requireSentCount(t, 4+2*index)
	}
}

func TestUnsentRepliesCountTowardTheReplyLimit(t *testing.T) {
	simulated := environment.New(1)
	f := newOutputFixture(simulated.AddNode(1).Start())
	if f.flushBatch(make([]byte, maxReplyBytes), true); !f.replies.isFull() {
		t.Fatal("isFull is false while maxReplyBytes are unsent")
	}
	if simulated.RunFor(time.Second); f.replies.isFull() {
		t.Fatal("isFull is true after all replies were sent")
	}
}

func TestOutputKeepsItsOrderAcrossGoroutines(t *testing.T) {
	const batchCount = 20000
	system := platform.NewSystem(func(err error) { t.Error(err) })
	defer system.Stop()
	f := newOutputFixture(system)
	for range batchCount {
		f.flushBatch(nil, system.Random()%4 != 0)
	}
	var drained sync.WaitGroup
	drained.Add(1)
	f.stage.queue.Post(drained.Done)
	drained.Wait()
	f.requireSentCount(t, batchCount)
}

func TestCloseAnswersTheCallsOfQueuedOutput(t *testing.T) {
	c := newTestCluster(t)
	group := c.groups[1]
	group.hasBacklog = true
	account := c.newAccount(group.server.shard.Slots())
	call, isClosed := c.start(c.newMint(account, account)), false
	c.environment.RunUntil(func() bool { return len(group.server.output.pending) > 0 }, time.Second)
	group.server.Close(func() { isClosed = true })
	if c.environment.RunFor(time.Second); !isClosed || call.status != routing.StatusAnswered || !call.isDone {
		t.Fatalf("isClosed %t, isDone %t, status %v; expected an answered call and a closed replica", isClosed, call.isDone, call.status)
	}
}
