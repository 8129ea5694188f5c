package replica

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// applyStallTimeout is how long a leader's machine may apply nothing while a follower's is ahead.
	applyStallTimeout = 3 * time.Second
	// replayTimeout is how long a new leader may go on replaying its log after a follower has finished. One that is
	// over maxFollowerLagEntryCount entries behind a follower does not wait.
	replayTimeout = time.Second
)

// leaderState is the state of a replica that leads.
//
// A period of leadership starts with a barrier: an empty entry that the leader appends after its election,
// or after a transfer that failed. When the barrier is dispatched, every earlier entry that will ever commit
// has been too. Its index is the period's Leadership, which is unique because the entry is committed.
type leaderState struct {
	// leadership is 0 until the entry at barrierIndex is dispatched.
	leadership   Leadership
	barrierIndex uint64
	// settleIndex is the first entry that was appended after the last configuration change took effect.
	settleIndex uint64
	// proposals are those of this pass.
	proposals []*raftpb.Entry
	reads     readConfirmer
	// During a transfer, which has lasted transferAge and fails at transferTimeout, proposals are dropped.
	isTransferring               bool
	transferAge, transferTimeout time.Duration
	// stallAge is how long the machine has stayed at stalledIndex while a follower was ahead.
	stalledIndex uint64
	stallAge     time.Duration
	// replayAge is the time that replayTimeout limits.
	replayAge time.Duration
	digests   digestTally
}

func (g *group) startLeading() {
	g.leading = leaderState{barrierIndex: g.lastEntry.index}
	for _, m := range g.members {
		m.memberProgress = g.newMemberProgress()
	}
	g.proposeBranchIfDue()
	g.stepLocal(raftpb.MsgBeat)
}

func (g *group) stopLeading() {
	g.endPeriod()
	g.leading = leaderState{}
	for _, m := range g.members {
		g.cancelUpload(m)
	}
}

// startPeriodIfDue is called after entries were dispatched.
func (g *group) startPeriodIfDue() {
	if l := &g.leading; l.barrierIndex != 0 && g.dispatched.index >= l.barrierIndex {
		l.leadership, l.barrierIndex = Leadership(l.barrierIndex), 0
		// Any change at a higher index was overwritten.
		g.lastChangeIndex = 0
		g.applier.setLeadership(l.leadership)
	}
}

func (g *group) endPeriod() {
	if l := &g.leading; l.leadership != 0 {
		l.leadership, l.proposals = 0, nil
		g.applier.setLeadership(0)
		g.applier.finishReads(l.reads.takeAllReads(), false)
	}
}

func (g *group) addProposal(leadership Leadership, data []byte) {
	if l := &g.leading; leadership == l.leadership && leadership != 0 && !l.isTransferring {
		l.proposals = append(l.proposals, &raftpb.Entry{Data: data})
		g.markChanged()
	}
}

// submitProposals appends the proposals of the pass. The library drops them only if the replica has just
// stepped down, which ends the period before any other proposal is taken.
func (g *group) submitProposals() {
	if l := &g.leading; len(l.proposals) > 0 {
		g.step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(uint64(g.replica)), Entries: l.proposals})
		l.proposals = resetSlice(l.proposals)
	}
}

func (g *group) tickLeader(elapsed time.Duration) {
	tuning := &g.host.tuning
	for _, m := range g.members {
		if m.tick(elapsed); m.id == g.replica {
			m.silence, m.lag, m.hasResponded = 0, 0, true
		}
	}
	if !g.configuration.hasQuorum(func(id ID) bool { return g.getMember(id).silence < tuning.MaxElectionTimeout }) || g.mustResignForSpace() {
		if g.resign(); !g.isLeader() {
			return
		}
	}
	g.updateReplicatedIndex()
	g.stepLocal(raftpb.MsgBeat)
	g.resendConfirmation()
	if l := &g.leading; !l.isTransferring {
		g.transferIfStalled(elapsed)
		g.transferIfReplaying(elapsed)
	} else if l.transferAge += elapsed; l.transferAge > l.transferTimeout {
		g.abortTransfer()
	}
}

// mustResignForSpace reports whether the disk is full. A new leader first waits until another voter has its log, because
// after a recovery the others may vote for no shorter one.
func (g *group) mustResignForSpace() (mustResign bool) {
	if !g.host.disk.isFull {
		return false
	}
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		mustResign = mustResign || ID(id) != g.replica && !progress.IsLearner && progress.Match >= g.leading.barrierIndex
	})
	return mustResign
}

// resign steps down and tells the voters, so that they campaign at once. A sole voter stays the leader.
func (g *group) resign() {
	for _, id := range g.configuration.voters {
		if id != g.replica {
			g.sendMessage(message{kind: messageResign, to: id, term: g.hardState.term})
		}
	}
	// The first check marks all followers inactive, and the second finds no active quorum.
	g.stepLocal(raftpb.MsgCheckQuorum)
	g.stepLocal(raftpb.MsgCheckQuorum)
	g.processReady()
}

// transferIfStalled gives up the leadership if the local disk or machine hangs. A follower that has applied
// more shows that the cause is local: when a shared disk stalls all replicas, nothing moves.
func (g *group) transferIfStalled(elapsed time.Duration) {
	l, appliedIndex := &g.leading, g.getAppliedIndex()
	var target *member
	for _, m := range g.members {
		if m.isActive() && m.appliedIndex > appliedIndex && g.configuration.hasVoter(m.id) &&
			(target == nil || m.appliedIndex > target.appliedIndex) {
			target = m
		}
	}
	if target == nil || appliedIndex != l.stalledIndex {
		l.stalledIndex, l.stallAge = appliedIndex, 0
		return
	}
	l.stallAge += elapsed
	syncAge := g.host.writes.getOldestAge(g.host.now)
	if l.stallAge >= applyStallTimeout || min(l.stallAge, syncAge) >= g.host.tuning.MinElectionTimeout {
		g.logger.Warn("leader has stalled", "applied_index", appliedIndex, "oldest_write_age", syncAge)
		g.startTransfer(target.id)
	}
}

// isReplaying reports whether the replica leads, but serves nothing because its machine has not reached the barrier.
func (g *group) isReplaying() bool { return g.getAppliedIndex() < uint64(g.leading.leadership) }

// transferIfReplaying gives the leadership to the voter that has applied the most, if that has applied the barrier or is
// far ahead. An election compares only logs, so its winner may be the replica with the oldest checkpoint.
func (g *group) transferIfReplaying(elapsed time.Duration) {
	l := &g.leading
	var target *member
	getProgress := func(m *member) uint64 { return min(m.appliedIndex, uint64(l.leadership)) }
	if g.isReplaying() && !l.isTransferring {
		for _, m := range g.members {
			if m.id != g.replica && m.isActive() && !m.isDamaged() && g.configuration.hasVoter(m.id) &&
				(target == nil || cmp.Or(cmp.Compare(getProgress(m), getProgress(target)), cmp.Compare(g.getRank(m.id), g.getRank(target.id))) >= 0) {
				target = m
			}
		}
	}
	isFarAhead := target != nil && getProgress(target) > g.getAppliedIndex()+maxFollowerLagEntryCount
	if !isFarAhead && (target == nil || getProgress(target) < uint64(l.leadership)) {
		l.replayAge = 0
	} else if l.replayAge += elapsed; l.replayAge >= replayTimeout || isFarAhead {
		g.logger.Warn("leader is still replaying its log", "applied_index", g.getAppliedIndex(), "commit_index", g.hardState.commit)
		l.replayAge = 0
		g.startTransfer(target.id)
	}
}

// transferToCaughtUpVoter starts a transfer to the eligible voter with the least lag, if that would stall the
// group for less than an election does. The round trip is part of both.
func (g *group) transferToCaughtUpVoter(isEligible func(*member) bool) {
	if g.processReady(); !g.isLeader() || g.leading.leadership == 0 || g.leading.isTransferring || !g.election.transfers.isDue(g.host.now) {
		return
	}
	var target *member
	for _, m := range g.members {
		if m.id != g.replica && !m.isDamaged() && m.isCaughtUp() && m.lag < g.host.tuning.MinElectionTimeout+m.timer.roundTripTime &&
			g.configuration.hasVoter(m.id) && isEligible(m) && (target == nil || m.lag < target.lag) {
			target = m
		}
	}
	if target != nil {
		g.election.transfers.recordAttempt(g.host.now)
		g.startTransfer(target.id)
	}
}

// startTransfer keeps the period until the replica steps down, so that the entries in flight are still applied in it.
func (g *group) startTransfer(target ID) {
	g.logger.Info("transferring leadership", "target", target)
	g.leading.isTransferring, g.leading.transferAge, g.leading.stallAge = true, 0, 0
	// The target acknowledges the last entry, is told to campaign, and sends its vote request.
	g.leading.transferTimeout = g.host.tuning.MinElectionTimeout + 2*g.getMember(target).timer.roundTripTime
	g.election.transferTerm = g.hardState.term + 1
	g.raft.TransferLeader(uint64(target))
	g.markChanged()
}

// abortTransfer starts a new period, because the transfer may have dropped proposals of the old one.
func (g *group) abortTransfer() {
	g.endPeriod()
	g.leading.isTransferring, g.leading.barrierIndex = false, g.lastEntry.index+1
	g.raft.TransferLeader(uint64(g.replica))
	g.proposeEmptyEntry()
}

func (g *group) proposeEmptyEntry() {
	g.step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(uint64(g.replica)), Entries: []*raftpb.Entry{{}}})
}
