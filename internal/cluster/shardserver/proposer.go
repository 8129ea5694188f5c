package shardserver

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/cluster/movequeue"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// classLimit bounds one admission class on one shard.
type classLimit struct {
	// outstandingCount is the reservation.Limit.Base of the admitted and unanswered calls of each slot pool. It does not apply to
	// the calls under routing.SessionSlotLimit, which admits as many of one credential.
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

// The slot pools of a class. Reads and queries may wait long, and must not take the slots of actions or of each other.
const (
	writeSlots uint8 = iota
	readSlots
	querySlots
	// lookupSlots are for the queries of requestLookup, which are part of an action but may wait for the archive.
	lookupSlots
	slotPoolCount
)

func selectSlotPool(commandType command.Type, sink routing.Sink) uint8 {
	if _, isLookup := sink.(*requestLookup); isLookup {
		return lookupSlots
	}
	switch commandType {
	case command.TypeRead:
		return readSlots
	case command.TypeQuery:
		return querySlots
	default:
		return writeSlots
	}
}

const (
	// maxBookCallCount is the reservation.Limit.Base of the outstanding calls of one book, which all gateways together could otherwise exceed.
	maxBookCallCount = 4096
	// maxQueuedPacketBytes bounds the packets that wait for an entry. The sender retransmits the excess.
	maxQueuedPacketBytes = 32 << 20
	// entryPacketBytes is the packets' share of a log entry.
	entryPacketBytes = 1 << 20
	// maxQueuedCallBytes is the reservation.Limit.Base of the commands of one class that wait for an entry.
	maxQueuedCallBytes = 32 << 20
	maxSpareEntryBytes = 256 << 10
)

// proposer admits calls and packets on the leader, and forms them into log entries. It submits
// one entry and one batch of reads in each of the node's rounds. Every class has a share of each entry,
// which keeps a backlog in one from delaying the others. It is safe for concurrent use.
type proposer struct {
	server       *Server
	refusedCount atomic.Uint64
	sizer        entrySizer
	deferred     deferredCalls
	// isRestored is lifecycle.isRestored at the start of the period of leadership.
	isRestored atomic.Bool

	mutex       sync.Mutex
	leadership  replica.Leadership
	control     []byte
	packets     [][]byte
	packetBytes int
	early       earlyPackets
	queued      [routing.ClassCount][]routing.Call
	// proposed and proposedReads hold the calls and the reads of entries, which are in flight, in log order.
	proposed, proposedReads []routing.Call
	entries                 []proposedEntry
	window                  entryWindow
	committed               []routing.Call
	// spareBuffers holds the memory of committed entries.
	spareBuffers [][]byte
	// hasProposed is true after the first entry of a period of leadership.
	hasProposed bool
	// isScheduled is true while a call of submitTask, which is submitBatches, is due.
	isScheduled bool
	submitTask  func()
	// reads wait for the next entry or confirmation of leadership, and confirming for the one in flight.
	reads, confirming []routing.Call
	isConfirming      bool
	// hints wait only for the apply queue.
	hints  []routing.Call
	usage  callUsage
	orders [routing.ClassCount]backlogOrder
	// moves has a mutex of its own.
	moves        *movequeue.Queue
	bulkThrottle bulkThrottle
}

type proposedEntry struct {
	data []byte
	entrySize
	readCount    int
	proposalTime time.Duration
}

func newProposer(server *Server) *proposer {
	p := &proposer{server: server, moves: movequeue.NewQueue(server.options.Runtime.MonotonicTime)}
	p.submitTask = p.submitBatches
	return p
}

// Submit implements routing.Submitter.
func (s *Server) Submit(calls []routing.Call) { s.submitCalls(s.screenRequests(calls)) }

func (s *Server) submitCalls(calls []routing.Call) {
	p := s.proposer
	var refused, reservations []routing.Call
	now := s.options.Runtime.MonotonicTime()
	s.traceCalls(calls, now)
	p.mutex.Lock()
	status := routing.StatusOverloaded
	if p.leadership == 0 {
		refused, status = calls, routing.StatusNotLeader
	} else {
		for _, call := range calls {
			if movequeue.IsRequest(call.Payload) {
				reservations = append(reservations, call)
			} else if !p.admitCall(call, now) {
				refused = append(refused, call)
			}
		}
		p.refusedCount.Add(uint64(len(refused)))
	}
	p.scheduleAndUnlock()
	for _, call := range refused {
		call.Sink.DeliverReply(call.Token, status, nil)
	}
	for _, call := range reservations {
		p.moves.HandleCall(call)
	}
}

func (p *proposer) admitCall(call routing.Call, now time.Duration) bool {
	header, hasBeenLookedUp := command.PeekHeader(call.Payload), call.SlotPool == lookupSlots
	call.SlotPool, call.WindowLegCount = selectSlotPool(header.Type, call.Sink), 0
	call.IdentifyLocation()
	if !p.usage.hasCapacity(&call) || !p.passesBacklog(&call, header.IsUnlogged(), hasBeenLookedUp, now) {
		return false
	}
	p.usage.addOutstandingCalls(&call, 1)
	if header.IsHint {
		p.queueHint(call)
		return true
	}
	if _, isBarrier := call.Sink.(*barrierSink); header.IsUnlogged() && !isBarrier {
		p.reads = append(p.reads, call)
		return true
	}
	if !p.deferCall(&call, header, now) {
		p.queueCall(call)
	}
	p.server.preloadActor(header)
	return true
}

// releaseCall returns an answered call's place in its budgets. The caller holds the mutex.
func (p *proposer) releaseCall(call *routing.Call) {
	p.usage.addOutstandingCalls(call, -1)
	p.deferred.windows.removeCall(call)
}

// answerCall replies to an admitted call from outside the apply queue.
func (p *proposer) answerCall(call routing.Call, status routing.Status, payload []byte) {
	p.mutex.Lock()
	p.releaseCall(&call)
	p.mutex.Unlock()
	call.Sink.DeliverReply(call.Token, status, payload)
}

// ReceivePacket implements routing.Server.
func (s *Server) ReceivePacket(packet []byte) (isLeader bool) {
	s.tracePacket(packet)
	p := s.proposer
	p.mutex.Lock()
	isLeader = p.leadership != 0
	// An empty packet only probes the leadership.
	if isLeader && len(packet) > 0 && p.packetBytes < maxQueuedPacketBytes {
		p.packets, p.packetBytes = append(p.packets, packet), p.packetBytes+len(packet)
	} else if !isLeader && len(packet) > 0 {
		p.early.addPacket(packet, s.options.Runtime.MonotonicTime())
	}
	p.scheduleAndUnlock()
	s.answerHandedOffCalls(packet)
	return isLeader
}

// IsServing implements routing.Server.
func (s *Server) IsServing() bool {
	s.proposer.mutex.Lock()
	defer s.proposer.mutex.Unlock()
	return s.proposer.leadership != 0
}

// addControlInput logs one of the leader's own inputs, ahead of everything else that waits.
func (p *proposer) addControlInput(kind inputType, number uint64) {
	p.addEncodedInput(codec.AppendUint([]byte{byte(kind)}, number))
}

func (p *proposer) addEncodedInput(input []byte) {
	p.mutex.Lock()
	if p.leadership != 0 {
		p.control = append(p.control, input...)
	}
	p.scheduleAndUnlock()
}

// takeCommittedCalls returns the calls and the reads of the oldest entry in flight, which has committed as data at commitTime.
// The slices are valid until the next call.
func (p *proposer) takeCommittedCalls(data []byte, commitTime time.Duration) (calls, reads []routing.Call) {
	p.mutex.Lock()
	defer p.scheduleAndUnlock()
	entry := p.entries[0]
	// The Raft library copies a proposal, after which nothing refers to the original.
	if &entry.data[0] != &data[0] && cap(entry.data) <= maxSpareEntryBytes {
		p.spareBuffers = append(p.spareBuffers, entry.data[:0])
	}
	clear(p.committed)
	p.committed = append(append(p.committed[:0], p.proposed[:entry.callCount]...), p.proposedReads[:entry.readCount]...)
	p.proposed, p.proposedReads = slices.Delete(p.proposed, 0, entry.callCount), slices.Delete(p.proposedReads, 0, entry.readCount)
	p.entries = slices.Delete(p.entries, 0, 1)
	p.window.removeEntry(entry.entrySize)
	p.window.observeCommitDelay(commitTime - entry.proposalTime)
	return p.committed[:entry.callCount], p.committed[entry.callCount:]
}

func (p *proposer) hasCalls(class routing.Class) bool {
	return len(p.queued[class]) > 0 && (class != routing.ClassCheckout || p.window.admitsCheckouts()) &&
		(class != routing.ClassBulk || !p.bulkThrottle.isPaused) && (class == routing.ClassSession || p.deferred.getPressure() < pressureFull)
}

func (p *proposer) hasPackets() bool {
	return len(p.packets) > 0 && p.deferred.getPressure() < pressureFull
}

func (p *proposer) canPropose() bool {
	if !p.hasUsableTime() || !p.window.admitsEntry(int(p.sizer.entryBytes.Load())) {
		return false
	}
	for class := range routing.ClassCount {
		if p.hasCalls(class) {
			return true
		}
	}
	return len(p.control) > 0 || p.hasPackets() || p.canReleaseCalls()
}

func (p *proposer) canConfirm() bool { return !p.isConfirming && len(p.reads) > 0 }

// scheduleRound submits what has waited for hasUsableTime.
func (p *proposer) scheduleRound() {
	p.mutex.Lock()
	p.scheduleAndUnlock()
}

// scheduleAndUnlock joins the node's next round if there is something to submit, and releases the mutex.
func (p *proposer) scheduleAndUnlock() {
	isDue := !p.isScheduled && (p.canPropose() || p.canConfirm())
	p.isScheduled = p.isScheduled || isDue
	p.mutex.Unlock()
	if isDue {
		p.server.group.ScheduleRound(p.submitTask)
	}
}

// submitBatches proposes one entry and starts one confirmation of leadership, as far as they are due.
func (p *proposer) submitBatches() {
	var expired []routing.Call
	p.mutex.Lock()
	p.isScheduled = false
	if p.canPropose() {
		expired = p.proposeEntry()
	}
	if p.canConfirm() {
		p.confirmReads()
	}
	p.scheduleAndUnlock()
	for _, call := range expired {
		p.answerCall(call, routing.StatusDeadlineExceeded, nil)
	}
}

// proposeEntry logs each class's share of what waits. It returns the calls that were past their deadline.
func (p *proposer) proposeEntry() (expired []routing.Call) {
	const inputOverheadBytes = 5
	packetCount, size, earlierCount := 0, 0, len(p.proposed)
	p.updateDeferredCalls()
	for hasPackets := p.hasPackets(); hasPackets && packetCount < len(p.packets) && size < entryPacketBytes; packetCount++ {
		size += len(p.packets[packetCount])
	}
	p.packetBytes, p.sizer.packetBytes = p.packetBytes-size, size
	for class := range routing.ClassCount {
		if p.hasCalls(class) {
			size += p.selectCalls(class, &expired)
		}
	}
	calls := p.proposed[earlierCount:]
	if len(p.control)+packetCount+len(calls) == 0 {
		return expired
	}
	var entry []byte
	if last := len(p.spareBuffers) - 1; last >= 0 {
		entry, p.spareBuffers = p.spareBuffers[last], p.spareBuffers[:last]
	}
	entry = slices.Grow(entry, entryHeaderBytes+len(p.control)+size+inputOverheadBytes*(packetCount+len(calls)))
	entry = append(p.server.appendEntryStart(entry, p.leadership), p.control...)
	for _, packet := range p.packets[:packetCount] {
		entry = appendInput(entry, inputPacket, packet)
	}
	for index := range calls {
		entry = appendCall(entry, &calls[index])
	}
	entry = convertSyntheticEntry(entry)
	p.control, p.packets = p.control[:0], slices.Delete(p.packets, 0, packetCount)
	// The commit of the entry confirms the leadership for the reads that arrived before it.
	now := p.server.options.Runtime.MonotonicTime()
	proposed := proposedEntry{entry, entrySize{len(calls), countCheckouts(calls), len(entry)}, len(p.reads), now}
	p.entries = append(p.entries, proposed)
	p.window.addEntry(proposed.entrySize)
	p.proposedReads = append(p.proposedReads, p.reads...)
	p.reads = slices.Delete(p.reads, 0, len(p.reads))
	p.bulkThrottle.noteEntry(calls, now)
	p.server.traceProposal(entry)
	p.server.group.Propose(p.leadership, entry)
	p.hasProposed = true
	return expired
}

// selectCalls moves the share of class from queued to proposed or expired, and returns its size.
func (p *proposer) selectCalls(class routing.Class, expired *[]routing.Call) (size int) {
	queued, limit, now := p.queued[class], classLimits[class], p.server.options.Runtime.MonotonicTime()
	count, shareBytes := 0, p.sizer.getShareBytes(class)
	for ; count < min(len(queued), limit.entryCount) && size < shareBytes; count++ {
		size += len(queued[count].Payload)
		p.usage.addQueuedBytes(&queued[count], -len(queued[count].Payload))
		if queued[count].Deadline < now {
			*expired = append(*expired, queued[count])
		} else {
			p.proposed = append(p.proposed, queued[count])
		}
	}
	p.queued[class] = slices.Delete(queued, 0, count)
	return size
}

// confirmReads asks for one confirmation of leadership for all the reads that have arrived. One that
// is in flight began too early for them, and must end first. The caller holds the mutex.
func (p *proposer) confirmReads() {
	p.reads, p.confirming, p.isConfirming = p.confirming[:0], p.reads, true
	leadership := p.leadership
	p.server.group.ConfirmLeadership(leadership, func(confirmed bool) { p.server.serveReads(leadership, confirmed) })
}

// takeConfirmedReads exchanges the emptied slice spare for the reads whose confirmation has ended.
func (p *proposer) takeConfirmedReads(spare []routing.Call) []routing.Call {
	p.mutex.Lock()
	defer p.scheduleAndUnlock()
	calls := p.confirming
	p.confirming, p.isConfirming = spare, false
	return calls
}

// setLeadership starts or ends a period, and returns the calls of the previous one.
func (p *proposer) setLeadership(leadership replica.Leadership) (unlogged, proposed []routing.Call) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	unlogged = slices.Concat(slices.Concat(p.queued[:]...), p.deferred.takeCalls(), p.reads, p.proposedReads, p.hints)
	if p.isConfirming {
		unlogged = append(unlogged, p.confirming...)
	}
	proposed = p.proposed
	p.leadership, p.entries, p.isConfirming, p.hasProposed = leadership, nil, false, false
	p.control, p.packets, p.proposed, p.reads, p.confirming, p.packetBytes = nil, nil, nil, nil, nil, 0
	p.proposedReads, p.spareBuffers, p.hints = nil, nil, nil
	if leadership != 0 {
		p.packets, p.packetBytes = p.early.takePackets(p.server.options.Runtime.MonotonicTime())
	}
	clear(p.queued[:])
	clear(p.usage.queuedBytes[:])
	p.window, p.bulkThrottle = entryWindow{}, bulkThrottle{}
	return unlogged, proposed
}
