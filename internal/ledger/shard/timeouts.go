package shard

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// ApplyTick adds elapsedMs of the leader's monotonic time, and acts on what has timed out.
func (s *Shard) ApplyTick(elapsedMs uint64) {
	isRetryDue := (s.elapsedMs+elapsedMs)/payableRetryIntervalMs != s.elapsedMs/payableRetryIntervalMs
	if isRetryDue {
		s.market.RetryPayables()
		s.feeBooks.retryFeeBookRequest()
	}
	s.elapsedMs += elapsedMs
	s.loggedWork, s.readWork = workBudget{}, workBudget{}
	s.channels.AdvanceTime(elapsedMs)
	s.peers.findBlockedAccounts()
	for _, id := range s.fragments.listOldFragmentIDs() {
		s.transactions.checkOldFragment(s.fragments.findFragment(id))
	}
	s.transactions.evaluateWoken()
	s.reads.failOverdueReads()
	s.sessions.checkSessions()
	s.fences.revokeStalledSessions()
	s.freezes.checkFreezeJobs()
	s.catalogs.continuePublication(isRetryDue)
	s.settlements.startSettlements()
	s.fragments.trimFreeLists()
}

// IsBusy reports whether the shard waits for something, so that it needs frequent ticks.
func (s *Shard) IsBusy() bool {
	s.scratch.shards = s.market.AppendDestinations(s.scratch.shards[:0])
	return s.fragments.byID.Len() > 0 || s.splits.isDraining() || len(s.scratch.shards) > 0 || s.channels.HasUnacknowledged() ||
		len(s.freezes.jobs.byKey) > 0 || len(s.sessions.batcher.unsentLocations) > 0 || s.loggedWork.usedUnits > 0 || s.readWork.usedUnits > 0
}

// checkOldFragment cancels f if it may and should, and otherwise pings the shards that it waits for.
// In an action, a participant that voted yes and a coordinator that handed off can only wait.
func (t *transactionProtocol) checkOldFragment(f *fragment) {
	if mayCancel := !f.handedOff && (t.isCoordinator(f) || !f.reserved) || t.isCancellableRead(f); mayCancel {
		refusal := t.peers.findOverduePeer(f)
		if refusal == nil && !f.reserved {
			refusal = t.peers.findSilentHolder(f)
		}
		if timeoutMs := max(attemptTimeoutMs, attemptRoundTripCount*t.peers.getRoundTripMs(f)); refusal == nil && t.elapsedMs-f.startMs >= timeoutMs {
			refusal = newUnavailableError("transaction %d was undecided on shard %d after %d ms", f.id, t.id, timeoutMs)
		}
		if refusal != nil {
			t.refuseFragment(f, refusal)
			return
		}
	}
	t.peers.visitAwaitedShards(f, t.PingShard)
	t.passLateQueues(f)
}

// PingShard gives shard something to acknowledge, unless it has, so that its silence is noticed.
func (s *sharedState) PingShard(shard command.ShardID) {
	if s.channels.GetOutboxBytes(shard) == 0 {
		s.sendMessage(shard, s.beginMessage(messagePing, 0, 0))
	}
}

func (s *sharedState) checkSilence(shard command.ShardID) *meridianv1.Error {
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
