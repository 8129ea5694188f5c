package shardserver

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dovetailforge/meridian/internal/codec"
	"github.com/dovetailforge/meridian/internal/command"
	"github.com/dovetailforge/meridian/internal/replica"
	"github.com/dovetailforge/meridian/internal/routing"
)

// classLimit bounds one admission class on one shard.
type classLimit struct {
	// outstandingCount is the most calls that are admitted and unanswered.
	outstandingCount int
	// entryCount and entryBytes are the class's share of a log entry.
	entryCount, entryBytes int
}

var classLimits = [routing.ClassCount]classLimit{
	routing.ClassSession:     {outstandingCount: 4096, entryCount: 512, entryBytes: 64 << 10},
	routing.ClassInteractive: {outstandingCount: 16384, entryCount: 2048, entryBytes: 512 << 10},
	routing.ClassCheckout:    {outstandingCount: 8192, entryCount: 256, entryBytes: 128 << 10},
	routing.ClassBulk:        {outstandingCount: 2048, entryCount: 128, entryBytes: 256 << 10},
}

const (
	// bookBudgetCount is the number of budgets among which books are spread by commodity.
	bookBudgetCount = 1024
	// maxBookCallCount is the most outstanding calls of one such budget.
	maxBookCallCount = 4096
	// maxQueuedPacketBytes bounds the packets that wait for an entry. The sender retransmits the excess.
	maxQueuedPacketBytes = 32 << 20
	// entryPacketBytes is the packets' share of a log entry.
	entryPacketBytes = 1 << 20
	// maxQueuedCallBytes bounds the commands of one class that wait for an entry.
	maxQueuedCallBytes = 32 << 20
)

// intake admits calls and packets on the leader, and forms them into log entries. One entry
// replicates at a time, so batches grow with the load and no timer is involved. Every class has a
// share of each entry, which keeps a backlog in one from delaying the others. It is safe for
// concurrent use.
type intake struct {
	server       *Server
	refusedCount atomic.Uint64
	// holdsBulk keeps bulk calls out of the log while unwritten changes exceed the memory limit.
	holdsBulk atomic.Bool

	mutex       sync.Mutex
	leadership  replica.Leadership
	control     []byte
	packets     [][]byte
	packetBytes int
	queued      [routing.ClassCount][]routing.Call
	queuedBytes [routing.ClassCount]int
	// proposed holds the calls of the entry in flight, if isProposing, in their order in the entry.
	proposed, spareProposed []routing.Call
	isProposing             bool
	// reads wait for the next confirmation of leadership, and confirming for the one in flight.
	reads, confirming []routing.Call
	isConfirming      bool
	outstanding       [routing.ClassCount]int
	bookOutstanding   [bookBudgetCount]int32
}

func newIntake(server *Server) *intake { return &intake{server: server} }

// Submit implements routing.Submitter.
func (s *Server) Submit(calls []routing.Call) {
	in := s.intake
	var refused []routing.Call
	in.mutex.Lock()
	status := routing.StatusOverloaded
	if in.leadership == 0 {
		refused, status = calls, routing.StatusNotLeader
	} else {
		for _, call := range calls {
			if !in.admitCall(call) {
				refused = append(refused, call)
			}
		}
		in.refusedCount.Add(uint64(len(refused)))
		in.confirmReads()
	}
	in.proposeAndUnlock()
	for _, call := range refused {
		call.Sink.DeliverReply(call.Token, status, nil)
	}
}

func (in *intake) admitCall(call routing.Call) bool {
	bookCount := &in.bookOutstanding[call.Commodity%bookBudgetCount]
	if in.outstanding[call.Class] >= classLimits[call.Class].outstandingCount || in.queuedBytes[call.Class] >= maxQueuedCallBytes ||
		call.Commodity != 0 && *bookCount >= maxBookCallCount {
		return false
	}
	in.outstanding[call.Class]++
	if call.Commodity != 0 {
		*bookCount++
	}
	header := command.PeekHeader(call.Payload)
	if _, isBarrier := call.Sink.(*barrierSink); header.IsUnlogged() && !isBarrier {
		in.reads = append(in.reads, call)
		return true
	}
	in.queued[call.Class] = append(in.queued[call.Class], call)
	in.queuedBytes[call.Class] += len(call.Payload)
	in.server.prefetchActor(header)
	return true
}

// releaseCall returns an answered call's place in its budgets. The caller holds the mutex.
func (in *intake) releaseCall(call *routing.Call) {
	in.outstanding[call.Class]--
	if call.Commodity != 0 {
		in.bookOutstanding[call.Commodity%bookBudgetCount]--
	}
}

// answerCall replies to an admitted call from outside the apply queue.
func (in *intake) answerCall(call routing.Call, status routing.Status, payload []byte) {
	in.mutex.Lock()
	in.releaseCall(&call)
	in.mutex.Unlock()
	call.Sink.DeliverReply(call.Token, status, payload)
}

// ReceivePacket implements routing.Server.
func (s *Server) ReceivePacket(packet []byte) (isLeader bool) {
	in := s.intake
	in.mutex.Lock()
	isLeader = in.leadership != 0
	if isLeader && in.packetBytes < maxQueuedPacketBytes {
		in.packets, in.packetBytes = append(in.packets, packet), in.packetBytes+len(packet)
	}
	in.proposeAndUnlock()
	return isLeader
}

// addControlInput logs one of the leader's own inputs, ahead of everything else that waits.
func (in *intake) addControlInput(kind inputType, number uint64) {
	in.addEncodedInput(codec.AppendUint([]byte{byte(kind)}, number))
}

func (in *intake) addEncodedInput(input []byte) {
	in.mutex.Lock()
	if in.leadership != 0 {
		in.control = append(in.control, input...)
	}
	in.proposeAndUnlock()
}

// takeCommittedCalls returns the calls of the entry in flight, which has committed, and proposes the
// next entry. The slice is valid until the next call.
func (in *intake) takeCommittedCalls() []routing.Call {
	in.mutex.Lock()
	calls := in.proposed
	clear(in.spareProposed)
	in.proposed, in.spareProposed, in.isProposing = in.spareProposed[:0], calls, false
	in.proposeAndUnlock()
	return calls
}

// proposeAndUnlock proposes an entry unless one is in flight, and releases the mutex.
func (in *intake) proposeAndUnlock() {
	var expired []routing.Call
	if in.leadership != 0 && !in.isProposing {
		expired = in.proposeEntry()
	}
	in.mutex.Unlock()
	for _, call := range expired {
		in.answerCall(call, routing.StatusDeadlineExceeded, nil)
	}
}

// proposeEntry logs each class's share of what waits. It returns the calls that were past their deadline.
func (in *intake) proposeEntry() (expired []routing.Call) {
	const inputOverheadBytes = 5
	packetCount, size := 0, 0
	for ; packetCount < len(in.packets) && size < entryPacketBytes; packetCount++ {
		size += len(in.packets[packetCount])
	}
	in.packetBytes -= size
	for class := range routing.ClassCount {
		if len(in.queued[class]) > 0 && (class != routing.ClassBulk || !in.holdsBulk.Load()) {
			size += in.selectCalls(class, &expired)
		}
	}
	if len(in.control)+packetCount+len(in.proposed) == 0 {
		return expired
	}
	entry := make([]byte, 0, entryHeaderBytes+len(in.control)+size+inputOverheadBytes*(packetCount+len(in.proposed)))
	entry = append(appendEntryHeader(entry, in.leadership, in.server.options.Runtime.WallTime()), in.control...)
	for _, packet := range in.packets[:packetCount] {
		entry = appendInput(entry, inputPacket, packet)
	}
	for index := range in.proposed {
		entry = appendInput(entry, inputCommand, in.proposed[index].Payload)
	}
	in.control, in.packets, in.isProposing = in.control[:0], slices.Delete(in.packets, 0, packetCount), true
	in.server.group.Propose(in.leadership, entry)
	return expired
}

// selectCalls moves the share of class from queued to proposed or expired, and returns its size.
func (in *intake) selectCalls(class routing.Class, expired *[]routing.Call) (size int) {
	queued, limit, now := in.queued[class], classLimits[class], in.server.options.Runtime.MonotonicTime()
	count := 0
	for ; count < min(len(queued), limit.entryCount) && size < limit.entryBytes; count++ {
		size += len(queued[count].Payload)
		if queued[count].Deadline < now {
			*expired = append(*expired, queued[count])
		} else {
			in.proposed = append(in.proposed, queued[count])
		}
	}
	in.queued[class], in.queuedBytes[class] = slices.Delete(queued, 0, count), in.queuedBytes[class]-size
	return size
}

// confirmReads asks for one confirmation of leadership for all the reads that have arrived, unless
// one is in flight, which began too early for them. The caller holds the mutex.
func (in *intake) confirmReads() {
	if in.isConfirming || len(in.reads) == 0 {
		return
	}
	in.reads, in.confirming, in.isConfirming = in.confirming[:0], in.reads, true
	leadership := in.leadership
	in.server.group.ConfirmLeadership(leadership, func(confirmed bool) { in.server.serveReads(leadership, confirmed) })
}

// takeConfirmedReads exchanges the emptied slice spare for the reads whose confirmation has ended.
func (in *intake) takeConfirmedReads(spare []routing.Call) []routing.Call {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	calls := in.confirming
	in.confirming, in.isConfirming = spare, false
	in.confirmReads()
	return calls
}

// setLeadership starts or ends a period, and returns the calls of the previous one.
func (in *intake) setLeadership(leadership replica.Leadership) (unlogged, proposed []routing.Call) {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	unlogged = slices.Concat(slices.Concat(in.queued[:]...), in.reads)
	if in.isConfirming {
		unlogged = append(unlogged, in.confirming...)
	}
	proposed = in.proposed
	in.leadership, in.isProposing, in.isConfirming = leadership, false, false
	in.control, in.packets, in.proposed, in.reads, in.confirming, in.packetBytes = nil, nil, nil, nil, nil, 0
	clear(in.queued[:])
	clear(in.queuedBytes[:])
	return unlogged, proposed
}
