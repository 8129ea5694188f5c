package replica

import (
	"math"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

// Elections.
//
// A follower campaigns when its leader has been silent for the election timeout, and at once when the leader
// resigns or its process ends. Every election starts with a pre-vote, which a replica that still hears the
// leader ignores, so one wrong suspicion changes nothing.
//
// Raft avoids split votes by a random delay, which would add to every stall. Here all followers campaign at
// once and a pre-candidate yields to a better one: a longer log, or an equal log and a higher rank. Random
// delays remain as the fallback after rankedAttemptCount attempts.

const (
	rankedAttemptCount = 4
	// maxCampaignBacklogBytes is the apply backlog above which a replica lets the others campaign first.
	maxCampaignBacklogBytes = 8 << 20
	// gapDecayTime is the time constant with which a long gap is forgotten.
	gapDecayTime = time.Minute
	// gapMultiplier is the ratio of the election timeout to the longest recent gap.
	gapMultiplier = 2
	// startupTime is how long the election timeout of a new process takes to fall from its maximum to its minimum.
	startupTime = 20 * time.Second
)

// electionTiming derives a node's election timeout from the delays that it has seen without a failure.
type electionTiming struct {
	minTimeout, maxTimeout time.Duration
	longestGap             time.Duration
	// startupTimeout stands in for the gaps that a new process has not seen yet.
	startupTimeout time.Duration
}

func newElectionTiming(tuning Tuning) electionTiming {
	return electionTiming{minTimeout: tuning.MinElectionTimeout, maxTimeout: tuning.MaxElectionTimeout, startupTimeout: tuning.MaxElectionTimeout}
}

func (t *electionTiming) getTimeout() time.Duration {
	return max(t.minTimeout, t.startupTimeout, gapMultiplier*t.longestGap)
}

// observeGap ignores a gap above maxTimeout, which is a failure and not load.
func (t *electionTiming) observeGap(gap time.Duration) {
	if gap <= t.maxTimeout {
		t.longestGap = max(t.longestGap, min(gap, t.maxTimeout/gapMultiplier))
	}
}

// observeTick counts a late timer as a gap too: the load that delayed this process may delay a leader.
func (t *electionTiming) observeTick(interval time.Duration) {
	t.longestGap -= time.Duration(float64(t.longestGap) * float64(min(interval, gapDecayTime)) / float64(gapDecayTime))
	t.startupTimeout = max(0, t.startupTimeout-time.Duration(float64(t.maxTimeout-t.minTimeout)*float64(interval)/float64(startupTime)))
	t.observeGap(interval)
}

// electionState holds the timers of a replica that does not lead.
type electionState struct {
	// silence is the time since the last message from the leader of leaderTerm.
	silence    time.Duration
	leaderTerm uint64
	// isLeaderLost is set once the replica wants a new leader, until it hears from one.
	isLeaderLost bool
	// campaignDelay is the time that must pass before the next campaign.
	campaignDelay time.Duration
	// attemptCount counts pre-votes, and termCount real elections, since the last leader.
	attemptCount, termCount int
	// hasYielded is set while a pre-candidate defers to a better one.
	hasYielded bool
	// lossHintExpiry is the time until which messages from the leader of leaderTerm may be from before its end.
	lossHintExpiry time.Duration
	// hasPeerBelowFloor reports that a peer has been without a leader for a while, and may vote for no log but this one.
	hasPeerBelowFloor bool
	// transferTerm is the term of the election that a leadership transfer asked for.
	transferTerm  uint64
	lastQueryTime time.Duration
	// transfers outlives elections and periods of leadership.
	transfers transferBackoff
}

// observeLeader notes a message from the leader of term.
func (g *group) observeLeader(term uint64) {
	e := &g.election
	if term < g.hardState.term {
		return
	}
	if term != e.leaderTerm {
		e.lossHintExpiry = 0
	} else if e.silence > 0 {
		g.host.timing.observeGap(e.silence)
	}
	e.transfers.observeOtherLeader(g.host.now)
	*e = electionState{leaderTerm: term, lossHintExpiry: e.lossHintExpiry, lastQueryTime: g.host.now, transfers: e.transfers}
}

func (g *group) hasLossHint() bool { return g.host.now < g.election.lossHintExpiry }

func (g *group) tickFollower(elapsed time.Duration) {
	e := &g.election
	e.silence += elapsed
	e.campaignDelay -= elapsed
	timeout := g.host.timing.getTimeout()
	if g.hasLossHint() {
		timeout = 3 * g.host.tuning.HeartbeatInterval
	}
	if !e.isLeaderLost && (e.silence >= timeout || g.isPreferredAfterStart()) {
		g.forgetLeader()
	}
	g.campaignIfDue()
}

// hasKnownNoLeader reports whether the replica has neither heard from a leader nor led since it was opened.
func (g *group) hasKnownNoLeader() bool { return g.election.leaderTerm == 0 && g.leader == 0 }

// isPreferredAfterStart reports whether the replica should lead, and may be starting with all the others. If it
// campaigns first, the group saves an election timeout and a transfer, and the nodes replay equal shares of the logs.
func (g *group) isPreferredAfterStart() bool {
	return g.hasKnownNoLeader() && g.isPreferredLeader(g.replica)
}

func (g *group) handleDisconnect(node platform.NodeID) {
	for _, m := range g.members {
		if m.id.Node() == node {
			// The node's next process may have applied less.
			m.appliedIndex, m.lag, m.targetIndex = 0, activeTimeout, g.hardState.commit
		}
	}
	if g.phase.runsRaft() && g.leader != 0 && g.leader.Node() == node {
		g.handleLeaderLoss()
	}
}

// handleLeaderLoss campaigns without waiting for the election timeout.
func (g *group) handleLeaderLoss() {
	if !g.isLeader() {
		g.election.lossHintExpiry = g.host.now + g.host.tuning.MinElectionTimeout
		g.forgetLeader()
		g.campaignIfDue()
	}
}

// forgetLeader lets the library grant votes, which it refuses while it knows a leader.
func (g *group) forgetLeader() {
	if e := &g.election; !e.isLeaderLost && g.getApplyBacklogBytes() > maxCampaignBacklogBytes {
		e.campaignDelay = max(e.campaignDelay, g.host.tuning.MinElectionTimeout)
	}
	g.election.isLeaderLost = true
	g.postHeldEntriesIfUrgent()
	g.step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum()})
}

// canLead reports whether the replica may ask for votes. With a full disk it leads only to pass its log on: see mustResignForSpace.
func (g *group) canLead() bool {
	if g.hasNeverHadState() || g.isHalted() {
		return false
	}
	return g.configuration.hasVoter(g.replica) && g.isTrusted() && (!g.host.disk.isFull || g.election.hasPeerBelowFloor) && g.mayCampaignDespiteDamage()
}

func (g *group) campaignIfDue() {
	// A replica with a slow write would only interrupt its own election, or delay a better candidate.
	isDiskSlow := !g.writer.isIdle() && g.host.writes.getOldestAge(g.host.now) > g.host.tuning.HeartbeatInterval
	if g.election.isLeaderLost && g.election.campaignDelay <= 0 && g.canLead() && !isDiskSlow {
		g.campaign()
	}
}

func (g *group) campaign() {
	e, tuning := &g.election, &g.host.tuning
	e.attemptCount++
	e.hasYielded = false
	maxDelay := min(time.Duration(e.attemptCount)*tuning.HeartbeatInterval, tuning.MinElectionTimeout/2)
	e.campaignDelay = tuning.HeartbeatInterval + g.host.drawDuration(0, maxDelay)
	g.stepLocal(raftpb.MsgHup)
}

// admitElectionMessage reports whether the library should get m, a vote message or MsgTimeoutNow.
func (g *group) admitElectionMessage(m *raftpb.Message, note annotation) bool {
	switch m.GetType() {
	case raftpb.MsgTimeoutNow:
		g.election.transferTerm = m.GetTerm() + 1
		return g.canLead()
	case raftpb.MsgPreVoteResp:
		return m.GetReject() || !g.election.hasYielded && !g.isStalePreVoteGrant(m)
	case raftpb.MsgVoteResp:
		// A vote for another log belongs to a campaign in the same term that an old disk has forgotten.
		return m.GetReject() || note.candidateLogTerm == g.lastEntry.term
	case raftpb.MsgVote:
		g.candidateLogTerms[ID(m.GetFrom())] = m.GetLogTerm()
		// The library gives a vote request a context only in a transfer.
		if len(m.GetContext()) > 0 {
			g.election.transferTerm = m.GetTerm()
		}
	}
	candidateLog := entryID{m.GetLogTerm(), m.GetIndex()}
	if m.GetType() == raftpb.MsgPreVote {
		// An election in term t thus proves that a quorum has stored t-1, which recovery relies on.
		g.advanceTerm(m.GetTerm() - 1)
	}
	g.processReady()
	if candidateLog.isBefore(g.floor) {
		return false
	}
	if g.isLeader() {
		return true
	}
	if g.election.silence >= g.host.tuning.MinElectionTimeout/2 || g.hasLossHint() || g.hasKnownNoLeader() {
		g.forgetLeader()
	}
	return m.GetType() == raftpb.MsgVote || g.rankPreCandidate(ID(m.GetFrom()), m.GetTerm(), candidateLog)
}

// isStalePreVoteGrant reports whether m grants a pre-vote for another term than the next. The library would count
// it, although it does not show that its sender has stored the present term.
func (g *group) isStalePreVoteGrant(m *raftpb.Message) bool {
	return m.GetType() == raftpb.MsgPreVoteResp && !m.GetReject() && m.GetTerm() != g.raft.BasicStatus().GetTerm()+1
}

// rankPreCandidate yields to the sender of a pre-vote request or competes with it, and reports whether to answer.
func (g *group) rankPreCandidate(candidate ID, term uint64, candidateLog entryID) bool {
	e := &g.election
	if !e.isLeaderLost || !g.canLead() || e.attemptCount > rankedAttemptCount || term != g.hardState.term+1 || e.termCount > 0 {
		return true
	}
	isCompeting := g.role == raft.StatePreCandidate && !e.hasYielded
	if candidateLog.isBefore(g.lastEntry) || isCompeting && candidateLog == g.lastEntry && g.getRank(candidate) < g.getRank(g.replica) {
		// The candidate has lost its leader too, so it would now grant a request that it ignored before.
		g.campaign()
		return false
	}
	e.attemptCount++
	e.hasYielded = true
	e.campaignDelay = max(e.campaignDelay, 3*g.host.tuning.HeartbeatInterval)
	return true
}

func (g *group) isPreferredLeader(id ID) bool {
	return g.host.placements[g.id].preferredLeader == id.Node()
}

// getRank puts the preferred leader first, and orders the others differently in each group, which spreads a failed node's leaderships.
func (g *group) getRank(id ID) uint64 {
	if g.isPreferredLeader(id) {
		return math.MaxUint64
	}
	return xxh3.HashSeed(codec.AppendFixed64(nil, uint64(id)), uint64(g.id))
}

// updateElectionState sets the timers after a change of role, term or vote.
func (g *group) updateElectionState(wasLeader bool, previous hardState) {
	e := &g.election
	hasVoted := g.hardState.vote != 0 && (g.hardState.term != previous.term || g.hardState.vote != previous.vote)
	switch {
	case g.isLeader():
		if !wasLeader && g.hardState.term != e.transferTerm {
			g.host.counters.ElectionCount++
		}
		*e = electionState{leaderTerm: g.hardState.term, transfers: e.transfers}
	case g.leader != 0:
	case g.hardState.term == e.transferTerm && (hasVoted || wasLeader):
		// The target needs a round trip to win, and another until the others hear of it. An earlier campaign would depose it.
		e.termCount = max(e.termCount, 1)
		e.isLeaderLost, e.campaignDelay = true, g.host.drawDuration(g.host.tuning.MaxElectionTimeout, g.host.tuning.MaxElectionTimeout+g.host.tuning.MinElectionTimeout)
	case hasVoted:
		// An election needs a sync on each voter, however slow the disks are, so the delay grows.
		e.termCount = min(e.termCount+1, 8)
		delay := time.Duration(e.termCount) * g.host.tuning.MinElectionTimeout / 2
		e.isLeaderLost, e.campaignDelay = true, g.host.drawDuration(delay, 2*delay)
	case wasLeader && g.hardState.term != previous.term:
		// A later term without a vote request is usually the fence of a recovering replica.
		e.isLeaderLost = true
		g.campaignIfDue()
	}
}
