package shardserver

import (
	"maps"
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// barrierTimeout exceeds the time after which the shard refuses a fragment that has not voted.
const barrierTimeout = 5 * time.Second

// readWindowCount is the number of reads whose accounts and books are loaded into the CPU cache together.
const readWindowCount = 24

// readState is the leader's state of the reads that are not logged.
//
// Such a read is served after a confirmation of leadership, at an instant when no undecided transaction
// holds what it reads. Until then it is parked on its account, and tried again at each release there.
// On a busy account that instant may never come by itself, so the leader logs one barrier for all the
// parked reads: it queues like a transaction and holds back later ones until the earlier ones are decided.
//
// An account has at most one barrier, even if the reads that it was logged for have been served. Each barrier stops the
// account's queue for two rounds, during which further reads are parked, so several would keep replacing each other.
type readState struct {
	parked     map[uint64]*parkedReads
	kept       keptViews
	cold       coldReads
	spareCalls []routing.Call
	command    command.Command
	// window holds the commands of the reads that are served together.
	window      []*command.Command
	response    meridianv1.Response
	servedCount uint64
}

type parkedReads struct {
	calls []routing.Call
	// hasBarrier is true while a barrier that was logged for the account has not ended.
	hasBarrier bool
}

// serveReads runs when the confirmation of leadership that the proposer asked for has ended.
func (s *Server) serveReads(leadership replica.Leadership, confirmed bool) {
	defer s.recoverFailedRead()
	if leadership != s.leadership || s.isStopped() {
		return
	}
	if s.isHandingOver {
		s.deferred = append(s.deferred, func() { s.serveReads(leadership, confirmed) })
		return
	}
	calls := s.proposer.takeConfirmedReads(s.reads.spareCalls)
	if confirmed {
		s.serveConfirmedReads(calls)
	} else {
		s.replies.addAll(calls, routing.StatusNotLeader)
	}
	clear(calls)
	s.reads.spareCalls = calls[:0]
	s.flushOutput()
}

// serveConfirmedReads serves or parks calls, which it overwrites.
func (s *Server) serveConfirmedReads(calls []routing.Call) {
	s.resetReadLoadLimit()
	for window := range slices.Chunk(calls, readWindowCount) {
		s.serveReadWindow(window)
	}
	if len(calls) > 0 {
		s.advanceClockForQueries()
		s.runReadyQueries()
	}
}

// serveReadWindow serves or parks calls, which it overwrites.
func (s *Server) serveReadWindow(calls []routing.Call) {
	for len(s.reads.window) < len(calls) {
		s.reads.window = append(s.reads.window, &command.Command{})
	}
	for index := range calls {
		cpucache.PrefetchSlice(calls[index].Payload)
		cpucache.Prefetch(s.reads.window[index])
	}
	for _, c := range s.reads.window[:len(calls)] {
		cpucache.PrefetchCapacity(c.Legs, 1)
		cpucache.PrefetchCapacity(c.Operations, 1)
	}
	decoded := calls[:0]
	for _, call := range calls {
		if s.decodeRead(call, s.reads.window[len(decoded)]) {
			decoded = append(decoded, call)
		}
	}
	s.shard.Lookahead().PrefetchCommands(s.reads.window[:len(decoded)])
	for index, call := range decoded {
		if c := s.reads.window[index]; !s.deferColdRead(call, c) && !s.tryDecodedRead(call, c) {
			s.parkRead(c.Actor, call)
		}
	}
}

// tryRead serves a confirmed read or query, and reports false if it must wait for its account.
func (s *Server) tryRead(call routing.Call) bool {
	c := &s.reads.command
	return !s.decodeRead(call, c) || s.tryDecodedRead(call, c)
}

// decodeRead decodes call into c, or else answers it and reports false.
func (s *Server) decodeRead(call routing.Call, c *command.Command) bool {
	err := c.Decode(call.Payload)
	if err != nil {
		s.replies.add(call, routing.StatusUnavailable)
	}
	return err == nil
}

func (s *Server) tryDecodedRead(call routing.Call, c *command.Command) bool {
	switch {
	case !s.shard.OwnsSlot(c.Slot):
		s.replies.add(call, routing.StatusWrongShard)
	case s.shard.IsCredentialRevoked(c.CredentialID):
		s.replies.add(call, routing.StatusCredentialRevoked)
	case c.Type == command.TypeQuery:
		return s.tryQuery(call, c)
	case s.replies.isFull():
		s.replies.add(call, routing.StatusOverloaded)
	case c.UsesBook() && s.mustLogBookRead(c):
		s.proposer.logRead(call)
	case s.shard.TryRead(c, &s.reads.response):
		s.replies.addResponse(call, &s.reads.response)
		s.reads.servedCount++
	default:
		return false
	}
	return true
}

// mustLogBookRead reports whether the book of c has an order that may have expired. The log entry closes it, or refuses the read.
func (s *Server) mustLogBookRead(c *command.Command) bool {
	_, latestTime := s.getTimeBounds()
	return s.shard.MustLogRead(c, latestTime)
}

// logRead queues an admitted read for the next log entry.
func (p *proposer) logRead(call routing.Call) {
	p.mutex.Lock()
	if p.leadership == 0 {
		p.mutex.Unlock()
		p.answerCall(call, routing.StatusNotLeader, nil)
		return
	}
	p.queueCall(call)
	p.scheduleAndUnlock()
}

func (s *Server) parkRead(account uint64, call routing.Call) {
	parked := s.reads.parked[account]
	if parked == nil {
		parked = &parkedReads{}
		s.reads.parked[account] = parked
	}
	parked.calls = append(parked.calls, call)
}

// retryParkedReads serves the reads of account that no longer have to wait, and logs a barrier for the rest.
func (s *Server) retryParkedReads(account uint64) {
	parked := s.reads.parked[account]
	if parked == nil || parked.hasBarrier && s.shard.HasReservations(account) {
		return
	}
	if parked.calls = slices.DeleteFunc(parked.calls, s.tryRead); len(parked.calls) == 0 {
		s.reads.removeIfUnused(account, parked)
	} else if !parked.hasBarrier && s.shard.HasReservations(account) {
		s.logBarrier(account, parked)
	}
}

func (r *readState) removeIfUnused(account uint64, parked *parkedReads) {
	if len(parked.calls) == 0 && !parked.hasBarrier {
		delete(r.parked, account)
	}
}

// retryAllParkedReads covers the waits that no release ends: a long reservation, or a draining session.
func (s *Server) retryAllParkedReads() {
	for _, account := range slices.Sorted(maps.Keys(s.reads.parked)) {
		s.retryParkedReads(account)
	}
}

func (s *Server) logBarrier(account uint64, parked *parkedReads) {
	parked.hasBarrier = true
	barrier := command.Command{
		Type: command.TypeQuery, Barrier: command.BarrierAccount, Slot: command.AccountSlot(account),
		Actor: account, Legs: []command.Leg{{Account: account}},
	}
	s.Submit([]routing.Call{{
		Slot: barrier.Slot, Class: routing.ClassSession, Deadline: s.options.Runtime.MonotonicTime() + barrierTimeout,
		Payload: barrier.Append(nil), Sink: &barrierSink{s, parked}, Token: account,
	}})
}

// barrierSink receives the end of a barrier. One that was reached has served its reads already.
type barrierSink struct {
	server *Server
	parked *parkedReads
}

// DeliverReply implements routing.Sink. If the barrier was refused, so are its reads.
func (b *barrierSink) DeliverReply(account uint64, status routing.Status, payload []byte) {
	s, response := b.server, &meridianv1.Response{}
	isRefused := status == routing.StatusAnswered && response.UnmarshalVT(payload) == nil && response.Error != nil
	s.post(func() {
		b.parked.hasBarrier = false
		if !isRefused {
			s.reads.removeIfUnused(account, b.parked)
			return
		}
		delete(s.reads.parked, account)
		status := routing.StatusUnavailable
		if response.Error.Code == meridianv1.Code_CODE_NO_QUORUM {
			status = routing.StatusNoQuorum
		}
		s.replies.addAll(b.parked.calls, status)
		s.flushOutput()
	})
}

func (s *Server) failParkedReads(now time.Duration, status routing.Status) {
	s.failColdReads(now, status)
	for _, account := range slices.Sorted(maps.Keys(s.reads.parked)) {
		parked := s.reads.parked[account]
		parked.calls = s.failExpiredCalls(parked.calls, now, status)
		s.reads.removeIfUnused(account, parked)
	}
}

// failExpiredCalls answers the calls whose deadline is not after now, and returns the others.
func (s *Server) failExpiredCalls(calls []routing.Call, now time.Duration, status routing.Status) []routing.Call {
	return slices.DeleteFunc(calls, func(call routing.Call) bool {
		if call.Deadline <= now {
			s.replies.add(call, status)
		}
		return call.Deadline <= now
	})
}
