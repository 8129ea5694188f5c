package shardserver

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/memory/hashtable"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// classLimit bounds one admission class on one shard.
type classLimit struct {
	// outstandingCount is the most calls that are admitted and unanswered.
	outstandingCount int
	// entryCount and entryBytes bound the class's share of a log entry, which entrySizer chooses.
	entryCount, entryBytes int
}

var classLimits = [routing.ClassCount]classLimit{
	routing.ClassSession:     {outstandingCount: 4096, entryCount: 512, entryBytes: 64 << 10},
	routing.ClassInteractive: {outstandingCount: 16384, entryCount: 2048, entryBytes: 512 << 10},
	routing.ClassCheckout:    {outstandingCount: 8192, entryCount: 256, entryBytes: 128 << 10},
	routing.ClassBulk:        {outstandingCount: 2048, entryCount: 128, entryBytes: 256 << 10},
}

const (
	// maxBookCallCount is the most outstanding calls of one book, which all gateways together could otherwise exceed.
	maxBookCallCount = 4096
	// maxQueuedPacketBytes bounds the packets that wait for an entry. The sender retransmits the excess.
	maxQueuedPacketBytes = 32 << 20
	// entryPacketBytes is the packets' share of a log entry.
	entryPacketBytes = 1 << 20
	// maxQueuedCallBytes bounds the commands of one class that wait for an entry.
	maxQueuedCallBytes = 32 << 20
	// maxEntriesInFlight lets a call join the log while earlier entries replicate. Once those hold
	// maxPipelinedCallCount calls the shard is behind, and the backlog stays here, where classes have shares.
	maxEntriesInFlight    = 12
	maxPipelinedCallCount = 512
	maxSpareEntryBytes    = 256 << 10
)

// intake admits calls and packets on the leader, and forms them into log entries. It submits
// one entry and one batch of reads in each of the node's rounds. Every class has a share of each entry,
// which keeps a backlog in one from delaying the others. It is safe for concurrent use.
type intake struct {
	server       *Server
	refusedCount atomic.Uint64
	sizer        entrySizer
	// holdsBulk keeps bulk calls out of the log while unwritten changes exceed the memory limit.
	holdsBulk atomic.Bool

	mutex       sync.Mutex
	leadership  replica.Leadership
	control     []byte
	packets     [][]byte
	packetBytes int
	queued      [routing.ClassCount][]routing.Call
	queuedBytes [routing.ClassCount]int
	// proposed and proposedReads hold the calls and the reads of entries, which are in flight, in log order.
	proposed, proposedReads []routing.Call
	entries                 []proposedEntry
	committed               []routing.Call
	// spareBuffers holds the memory of committed entries.
	spareBuffers [][]byte
	// isScheduled is true while a call of submitTask, which is submitBatches, is due.
	isScheduled bool
	submitTask  func()
	// reads wait for the next entry or confirmation of leadership, and confirming for the one in flight.
	reads, confirming []routing.Call
	isConfirming      bool
	outstanding       [routing.ClassCount]int
	bookOutstanding   hashtable.Table[hashtable.ID, int32]
	bulkThrottle      bulkThrottle
}

type proposedEntry struct {
	data                 []byte
	callCount, readCount int
}

func newIntake(server *Server) *intake {
	in := &intake{server: server}
	in.submitTask = in.submitBatches
	return in
}

// Submit implements routing.Submitter.
func (s *Server) Submit(calls []routing.Call) { s.submitCalls(s.replaceOldRequests(calls)) }

func (s *Server) submitCalls(calls []routing.Call) {
	in := s.intake
	var refused []routing.Call
	now := s.options.Runtime.MonotonicTime()
	in.mutex.Lock()
	status := routing.StatusOverloaded
	if in.leadership == 0 {
		refused, status = calls, routing.StatusNotLeader
	} else {
		for _, call := range calls {
			if !in.admitCall(call, now) {
				refused = append(refused, call)
			}
		}
		in.refusedCount.Add(uint64(len(refused)))
	}
	in.scheduleAndUnlock()
	for _, call := range refused {
		call.Sink.DeliverReply(call.Token, status, nil)
	}
}

func (in *intake) admitCall(call routing.Call, now time.Duration) bool {
	if in.outstanding[call.Class] >= classLimits[call.Class].outstandingCount || in.queuedBytes[call.Class] >= maxQueuedCallBytes ||
		call.Commodity != 0 && in.bookOutstanding.Get(hashtable.ID(call.Commodity)) >= maxBookCallCount {
		return false
	}
	header := command.PeekHeader(call.Payload)
	if !header.IsUnlogged() && !in.sizer.admitCall(call.Class, in.queuedBytes[call.Class], now) {
		return false
	}
	in.outstanding[call.Class]++
	in.addBookCalls(call.Commodity, 1)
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
	in.addBookCalls(call.Commodity, -1)
}

func (in *intake) addBookCalls(commodity uint32, change int32) {
	if commodity == 0 {
		return
	}
	if count := in.bookOutstanding.Get(hashtable.ID(commodity)) + change; count != 0 {
		in.bookOutstanding.Set(hashtable.ID(commodity), count)
	} else {
		in.bookOutstanding.Delete(hashtable.ID(commodity))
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
	in.scheduleAndUnlock()
	s.answerHandedOffCalls(packet)
	return isLeader
}

// IsServing implements routing.Server.
func (s *Server) IsServing() bool {
	s.intake.mutex.Lock()
	defer s.intake.mutex.Unlock()
	return s.intake.leadership != 0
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
	in.scheduleAndUnlock()
}

// takeCommittedCalls returns the calls and the reads of the oldest entry in flight, which has committed as data.
// The slices are valid until the next call.
func (in *intake) takeCommittedCalls(data []byte) (calls, reads []routing.Call) {
	in.mutex.Lock()
	defer in.scheduleAndUnlock()
	entry := in.entries[0]
	// The Raft library copies a proposal, after which nothing refers to the original.
	if &entry.data[0] != &data[0] && cap(entry.data) <= maxSpareEntryBytes {
		in.spareBuffers = append(in.spareBuffers, entry.data[:0])
	}
	clear(in.committed)
	in.committed = append(append(in.committed[:0], in.proposed[:entry.callCount]...), in.proposedReads[:entry.readCount]...)
	in.proposed, in.proposedReads = slices.Delete(in.proposed, 0, entry.callCount), slices.Delete(in.proposedReads, 0, entry.readCount)
	in.entries = slices.Delete(in.entries, 0, 1)
	return in.committed[:entry.callCount], in.committed[entry.callCount:]
}

func (in *intake) hasCalls(class routing.Class) bool {
	return len(in.queued[class]) > 0 && (class != routing.ClassBulk || !in.holdsBulk.Load() && !in.bulkThrottle.isPaused)
}

func (in *intake) canPropose() bool {
	if isTimeKnown := in.server.options.IsTimeKnown; isTimeKnown != nil && !isTimeKnown() {
		return false
	}
	if len(in.entries) >= maxEntriesInFlight || len(in.proposed) >= maxPipelinedCallCount {
		return false
	}
	for class := range routing.ClassCount {
		if in.hasCalls(class) {
			return true
		}
	}
	return len(in.control) > 0 || len(in.packets) > 0
}

func (in *intake) canConfirm() bool { return !in.isConfirming && len(in.reads) > 0 }

// scheduleRound submits what has waited for Options.IsTimeKnown.
func (in *intake) scheduleRound() {
	in.mutex.Lock()
	in.scheduleAndUnlock()
}

// scheduleAndUnlock joins the node's next round if there is something to submit, and releases the mutex.
func (in *intake) scheduleAndUnlock() {
	isDue := !in.isScheduled && (in.canPropose() || in.canConfirm())
	in.isScheduled = in.isScheduled || isDue
	in.mutex.Unlock()
	if isDue {
		in.server.group.ScheduleRound(in.submitTask)
	}
}

// submitBatches proposes one entry and starts one confirmation of leadership, as far as they are due.
func (in *intake) submitBatches() {
	var expired []routing.Call
	in.mutex.Lock()
	in.isScheduled = false
	if in.canPropose() {
		expired = in.proposeEntry()
	}
	if in.canConfirm() {
		in.confirmReads()
	}
	in.scheduleAndUnlock()
	for _, call := range expired {
		in.answerCall(call, routing.StatusDeadlineExceeded, nil)
	}
}

// proposeEntry logs each class's share of what waits. It returns the calls that were past their deadline.
func (in *intake) proposeEntry() (expired []routing.Call) {
	const inputOverheadBytes = 5
	packetCount, size, earlierCount := 0, 0, len(in.proposed)
	for ; packetCount < len(in.packets) && size < entryPacketBytes; packetCount++ {
		size += len(in.packets[packetCount])
	}
	in.packetBytes, in.sizer.packetBytes = in.packetBytes-size, size
	for class := range routing.ClassCount {
		if in.hasCalls(class) {
			size += in.selectCalls(class, &expired)
		}
	}
	calls := in.proposed[earlierCount:]
	if len(in.control)+packetCount+len(calls) == 0 {
		return expired
	}
	var entry []byte
	if last := len(in.spareBuffers) - 1; last >= 0 {
		entry, in.spareBuffers = in.spareBuffers[last], in.spareBuffers[:last]
	}
	entry = slices.Grow(entry, entryHeaderBytes+len(in.control)+size+inputOverheadBytes*(packetCount+len(calls)))
	entry = append(appendEntryHeader(entry, in.leadership, in.server.options.Runtime.WallTime()), in.control...)
	for _, packet := range in.packets[:packetCount] {
		entry = appendInput(entry, inputPacket, packet)
	}
	for index := range calls {
		entry = appendInput(entry, inputCommand, calls[index].Payload)
	}
	in.control, in.packets = in.control[:0], slices.Delete(in.packets, 0, packetCount)
	// The commit of the entry confirms the leadership for the reads that arrived before it.
	in.entries = append(in.entries, proposedEntry{entry, len(calls), len(in.reads)})
	in.proposedReads = append(in.proposedReads, in.reads...)
	in.reads = slices.Delete(in.reads, 0, len(in.reads))
	in.bulkThrottle.noteEntry(calls, in.server.options.Runtime.MonotonicTime())
	in.server.group.Propose(in.leadership, entry)
	return expired
}

// selectCalls moves the share of class from queued to proposed or expired, and returns its size.
func (in *intake) selectCalls(class routing.Class, expired *[]routing.Call) (size int) {
	queued, limit, now := in.queued[class], classLimits[class], in.server.options.Runtime.MonotonicTime()
	count, shareBytes := 0, in.sizer.getShareBytes(class)
	for ; count < min(len(queued), limit.entryCount) && size < shareBytes; count++ {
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

// confirmReads asks for one confirmation of leadership for all the reads that have arrived. One that
// is in flight began too early for them, and must end first. The caller holds the mutex.
func (in *intake) confirmReads() {
	in.reads, in.confirming, in.isConfirming = in.confirming[:0], in.reads, true
	leadership := in.leadership
	in.server.group.ConfirmLeadership(leadership, func(confirmed bool) { in.server.serveReads(leadership, confirmed) })
}

// takeConfirmedReads exchanges the emptied slice spare for the reads whose confirmation has ended.
func (in *intake) takeConfirmedReads(spare []routing.Call) []routing.Call {
	in.mutex.Lock()
	defer in.scheduleAndUnlock()
	calls := in.confirming
	in.confirming, in.isConfirming = spare, false
	return calls
}

// setLeadership starts or ends a period, and returns the calls of the previous one.
func (in *intake) setLeadership(leadership replica.Leadership) (unlogged, proposed []routing.Call) {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	unlogged = slices.Concat(slices.Concat(in.queued[:]...), in.reads, in.proposedReads)
	if in.isConfirming {
		unlogged = append(unlogged, in.confirming...)
	}
	proposed = in.proposed
	in.leadership, in.entries, in.isConfirming = leadership, nil, false
	in.control, in.packets, in.proposed, in.reads, in.confirming, in.packetBytes = nil, nil, nil, nil, nil, 0
	in.proposedReads, in.spareBuffers = nil, nil
	clear(in.queued[:])
	clear(in.queuedBytes[:])
	in.bulkThrottle = bulkThrottle{}
	return unlogged, proposed
}
