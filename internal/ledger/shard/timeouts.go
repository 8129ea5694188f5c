package shard

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	// MaxTickMs is the most time that the leader counts in one tick.
	MaxTickMs = 250
	// attemptTimeoutMs is the age at which an attempt that can still be cancelled is, unless its peers are slow: see slow_peers.go.
	attemptTimeoutMs = 2000
	// pingAgeMs is the age at which a fragment checks that the shards it waits for are alive.
	pingAgeMs = 100
	// noQuorumSilenceMs is the silence that no ordinary election explains.
	noQuorumSilenceMs = 1500
	// payableRetryIntervalMs is the time between attempts to settle into a full wallet or a blocked account.
	payableRetryIntervalMs = 1000
	// maxOutboxBytes is the size of an outbox at which no new transaction may add to it.
	maxOutboxBytes = 16 << 20
	// A peer is overloaded if it has left more than maxBacklogCount messages unacknowledged, the
	// oldest for maxBacklogAgeMs. New transactions that need it would only lengthen its queue.
	maxBacklogCount = 128
	maxBacklogAgeMs = 200
)

// ApplyTick adds elapsedMs of the leader's monotonic time, and acts on what has timed out.
func (s *Shard) ApplyTick(elapsedMs uint64) {
	if (s.elapsedMs+elapsedMs)/payableRetryIntervalMs != s.elapsedMs/payableRetryIntervalMs {
		s.market.RetryPayables()
		s.retryFeeBookRequest()
	}
	s.elapsedMs += elapsedMs
	s.channels.AdvanceTime(elapsedMs)
	s.findBlockedAccounts()
	for _, f := range s.fragments.All() {
		cpucache.Prefetch(&f.startMs)
	}
	for _, id := range s.listFragmentIDs(func(f *fragment) bool { return s.elapsedMs-f.startMs >= pingAgeMs }) {
		s.checkOldFragment(s.findFragment(id))
	}
	s.queues.EvaluateWoken()
	s.failOverdueReads()
	s.checkSessions()
	s.revokeStalledSessions()
	s.checkFreezeJobs()
	s.startSettlements()
	s.trimFreeLists()
}

// IsBusy reports whether the shard waits for something, so that it needs frequent ticks.
func (s *Shard) IsBusy() bool {
	s.scratch.shards = s.market.AppendDestinations(s.scratch.shards[:0])
	return s.fragments.Len() > 0 || s.split != nil || len(s.scratch.shards) > 0 || s.channels.HasUnacknowledged() ||
		len(s.freezeJobs.byKey) > 0
}

// checkOldFragment cancels f if it may and should, and otherwise pings the shards that it waits for.
// In an action, a participant that voted yes and a coordinator that handed off can only wait.
func (s *Shard) checkOldFragment(f *fragment) {
	if mayCancel := !f.handedOff && (s.isCoordinator(f) || !f.reserved) || s.isCancellableRead(f); mayCancel {
		refusal := s.findOverduePeer(f)
		if refusal == nil && !f.reserved {
			refusal = s.findSilentHolder(f)
		}
		if timeoutMs := max(attemptTimeoutMs, attemptRoundTripCount*s.getRoundTripMs(f)); refusal == nil && s.elapsedMs-f.startMs >= timeoutMs {
			refusal = newUnavailableError("transaction %d was undecided on shard %d after %d ms", f.id, s.id, timeoutMs)
		}
		if refusal != nil {
			s.refuseFragment(f, refusal)
			return
		}
	}
	s.visitAwaitedShards(f, s.PingShard)
}

// visitAwaitedShards calls visit for each shard whose loss leaves f undecided. For a participant that has voted, that
// includes the shard of the book, to which the coordinator hands the decision.
func (s *Shard) visitAwaitedShards(f *fragment, visit func(command.ShardID)) {
	s.findInPeers(f, func(shard command.ShardID) *meridianv1.Error {
		visit(shard)
		return nil
	})
	if s.entryVersion >= command.EntryVersion4 && f.reserved && !s.isCoordinator(f) && f.command.UsesBook() {
		if shard := s.slotMap.FindShard(command.BookSlot(f.command.Order.Commodity)); shard != s.id {
			visit(shard)
		}
	}
}

// PingShard gives shard something to acknowledge, unless it has, so that its silence is noticed.
func (s *Shard) PingShard(shard command.ShardID) {
	if s.channels.GetOutboxBytes(shard) == 0 {
		s.sendMessage(shard, s.beginMessage(messagePing, 0, 0))
	}
}

// findInPeers calls check for each other shard that f needs, and returns its first error.
func (s *Shard) findInPeers(f *fragment, check func(command.ShardID) *meridianv1.Error) *meridianv1.Error {
	if !s.isCoordinator(f) {
		return check(getCoordinator(f.id))
	}
	for _, p := range f.participants {
		if refusal := check(p.shard); refusal != nil {
			return refusal
		}
	}
	if f.decidingShard != 0 && f.decidingShard != s.id {
		return check(f.decidingShard)
	}
	return nil
}

// checkPeers returns the reason why a new transaction must not be queued, or nil.
func (s *Shard) checkPeers(f *fragment) *meridianv1.Error { return s.findInPeers(f, s.checkPeer) }

func (s *Shard) checkPeer(shard command.ShardID) *meridianv1.Error {
	if s.split != nil {
		return newUnavailableError("shard %d is splitting", s.id)
	}
	if refusal := s.checkSilence(shard); refusal != nil {
		return refusal
	}
	size := s.channels.GetOutboxBytes(shard)
	if count, ageMs := s.channels.GetBacklog(shard); size > maxOutboxBytes || count > maxBacklogCount && ageMs >= maxBacklogAgeMs {
		return newOverloadedError("shard %d has %d bytes queued for shard %d", s.id, size, shard)
	}
	return nil
}

func (s *Shard) checkSilence(shard command.ShardID) *meridianv1.Error {
	silenceMs := s.channels.GetSilenceMs(shard)
	if silenceMs == 0 {
		return nil
	}
	refusal := newError(meridianv1.Code_CODE_UNAVAILABLE, "shard %d has not answered shard %d for %d ms", shard, s.id, silenceMs)
	if silenceMs >= noQuorumSilenceMs {
		refusal.Code = meridianv1.Code_CODE_NO_QUORUM
	}
	refusal.RetryAfterMs = silentRetryMs
	return refusal
}

// findSilentPeer returns an error if f needs a silent shard.
func (s *Shard) findSilentPeer(f *fragment) *meridianv1.Error {
	if !s.channels.HasSilentPeer() {
		return nil
	}
	return s.findInPeers(f, s.checkSilence)
}

// findBlockedAccounts lists the accounts that are reserved by a transaction that needs a silent shard.
func (s *Shard) findBlockedAccounts() {
	clear(s.blockedAccounts)
	if !s.channels.HasSilentPeer() {
		return
	}
	for holder := s.reserved.first; holder != nil; holder = holder.next {
		s.visitAwaitedShards(holder, func(shard command.ShardID) {
			if s.channels.GetSilenceMs(shard) > 0 {
				for _, leg := range holder.entry.Legs {
					s.blockedAccounts[leg.Account] = shard
				}
			}
		})
	}
}

// findSilentHolder returns an error if an account of f was blocked at the last tick by a shard that is
// still silent. Waiting for that reservation would block every fragment that is queued behind f.
func (s *Shard) findSilentHolder(f *fragment) *meridianv1.Error {
	for _, leg := range f.entry.Legs {
		if shard, isBlocked := s.blockedAccounts[leg.Account]; isBlocked {
			return s.checkSilence(shard)
		}
	}
	return nil
}
