package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dovetailforge/meridian/internal/storage/wal"
)

// Recovery of a replica whose disk may be old.
//
// An old disk may have forgotten votes and acknowledgements, on which Raft's safety rests. A replica that
// cannot rule this out is suspect: it drops all Raft messages, and probes every voter of the newest
// configuration that it knows or is told of, in two rounds.
//
//  1. It collects their terms. The fence is the highest term plus 2. No term at or above the fence has seen an
//     election: a vote request in term t follows a pre-vote that made a quorum store t-1.
//  2. Each voter advances to the fence, syncs, and reports the end of its log. From then on it ignores every
//     message that the replica sent before, and no leader counts a forgotten acknowledgement.
//
// The replica then stores the fence as its term and the highest log position as its floor. It never again
// votes for a log that ends before the floor, its own included, so it cannot help to elect a leader that
// lacks an entry which it once acknowledged.
//
// If a voter stays silent, the others can stand in for it, provided that they have a quorum without the replica.
//
//  1. The terms of a quorum of trusted voters, which are neither suspect nor below their floors, give a fence
//     above every term that has had a leader. The silent voter may still be a candidate in a higher one.
//  2. The round ends when a voter reports a committed entry of a term at or above the fence. That entry is newer
//     than all that the replica forgot, so no candidate that holds a forgotten vote can win any more.
//
// In a joint configuration the voters are those of both sets, and a quorum is a majority of each.
//
// Both arguments need an intact replica that answers in every quorum that the suspect one was part of. A configuration
// takes effect on each replica when that learns of its commit, so those quorums need not be of C, the newest configuration
// that a reply names. Assume that every majority of a voter set, former ones included, has an intact replica.
// witnesses.go and obsolete.go cover the former sets that have none.
//
//   - Every quorum of the configuration before C, and of the one after it, contains a majority of a voter set of C, because
//     voters change only through joint configurations. So it has an intact voter of C, and meets every quorum of C.
//   - No later configuration is in effect. A quorum of the one after C would have stored that change, each of its replicas
//     together with a commit index that covers the change before. Its intact voter of C would have named a newer one than C.
//   - No earlier configuration has elected a leader since C was committed. Such a candidate lacks the entry of C, and its
//     quorum meets the one that stored that entry. All that was committed under it precedes that entry.
//
// A promotion without a joint configuration breaks the first point: of three voters, the new one and a suspect one are a quorum,
// and the third may never learn of the commit. A log of an earlier release can end with such a change, so a reply names its
// learner as a joining voter of C.
//
// A suspect replica never gives up its ID or its data, so an operator can always confirm its disk.

// maxProbeRetryCount is how often the first round is repeated before a trusted quorum ends it: 1 s by default.
const maxProbeRetryCount = 10

type recoveryState struct {
	nonce uint64
	// fenceTerm is 0 in the first round.
	fenceTerm uint64
	// isFenceComplete reports that fenceTerm was derived from the terms of all voters.
	isFenceComplete bool
	// fenceTime is when the second round began.
	fenceTime time.Duration
	// isAwaitingWitnesses reports that the replies suffice, but mustAwaitWitnesses holds.
	isAwaitingWitnesses bool
	configuration       configuration
	retryCount          int
	// contact sent the last heartbeat or pre-vote request. It is probed too, because all voters of configuration may have been replaced.
	contact ID
	// responders, trustedResponders and highestEntry cover the replies of the present round.
	responders, trustedResponders []ID
	highestEntry                  entryID
	// highestTerm, and committedTerm of the latest committed entry, cover all replies.
	highestTerm, committedTerm uint64
}

func (g *group) startRecovery() {
	g.recovery = &recoveryState{nonce: g.host.runtime.Random()}
	// The committed entries in the log may change the configuration.
	g.processReady()
	g.recovery.configuration = g.getKnownConfiguration()
	g.queryWitnesses()
	g.advanceRecovery()
}

// getAwaitedVoters returns the voters that have not answered the present round.
func (g *group) getAwaitedVoters() []ID {
	if g.recovery == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(g.recovery.configuration.voters), func(id ID) bool {
		return id == g.replica || slices.Contains(g.recovery.responders, id)
	})
}

// observeSender takes each message that a suspect replica drops. A group that needs its vote has no leader to send a heartbeat.
func (r *recoveryState) observeSender(m *message) {
	if m.kind == messageRaft && (m.raft.GetType() == raftpb.MsgHeartbeat || m.raft.GetType() == raftpb.MsgPreVote) {
		r.contact = m.from
	}
}

func (r *recoveryState) hasTrustedQuorum() bool {
	return r.configuration.hasQuorum(func(id ID) bool { return slices.Contains(r.trustedResponders, id) })
}

func (r *recoveryState) hasCommitAfterFence() bool {
	return r.fenceTerm != 0 && r.committedTerm >= r.fenceTerm
}

// advanceRecovery ends the present round if its replies suffice, and otherwise repeats it.
func (g *group) advanceRecovery() {
	r, hasAllReplies := g.recovery, len(g.getAwaitedVoters()) == 0 && (len(g.recovery.responders) > 0 || g.mayRecoverAlone())
	isComplete := hasAllReplies && r.isFenceComplete || r.hasCommitAfterFence()
	switch r.isAwaitingWitnesses = isComplete && g.mustAwaitWitnesses(); {
	case r.isAwaitingWitnesses:
		g.sendProbes()
	case isComplete:
		if g.witnesses.isUnverified = !r.hasTrustedQuorum(); g.witnesses.isUnverified {
			// The floor then marks the end of the longest log, for proposeBranchIfDue.
			r.highestEntry = getLaterEntry(r.highestEntry, g.lastEntry)
		}
		g.logger.Info("recovered", "fence_term", r.fenceTerm, "floor_term", r.highestEntry.term, "floor_index", r.highestEntry.index,
			"silent_voters", g.getAwaitedVoters())
		g.advanceTerm(max(r.fenceTerm, r.committedTerm))
		g.processReady()
		g.floor = getLaterEntry(g.floor, r.highestEntry)
		g.endSuspicion()
	case hasAllReplies || r.fenceTerm == 0 && r.retryCount >= maxProbeRetryCount && r.hasTrustedQuorum():
		r.fenceTerm, r.isFenceComplete = max(r.highestTerm, g.raft.BasicStatus().GetTerm())+2, hasAllReplies
		r.responders, r.trustedResponders, r.highestEntry, r.fenceTime = nil, nil, entryID{}, g.host.now
		g.advanceRecovery()
	default:
		r.retryCount++
		g.sendProbes()
	}
}

// sendProbes also asks a voter that has answered, because it may since have committed an entry or removed a silent voter.
func (g *group) sendProbes() {
	r := g.recovery
	recipients := r.configuration.voters
	if r.contact != 0 && !r.configuration.hasVoter(r.contact) {
		recipients = append(slices.Clone(recipients), r.contact)
	}
	for _, id := range recipients {
		if id != g.replica {
			g.sendMessage(message{kind: messageProbe, to: id, number: r.nonce, fenceTerm: r.fenceTerm, configuration: g.configuration})
		}
	}
}

// endSuspicion writes the descriptor. Votes and acknowledgements wait for that write, like for any other.
func (g *group) endSuspicion() {
	g.witnesses.recoveredConfigurationIndex = g.getKnownConfiguration().index
	if r := g.recovery; r != nil {
		g.witnesses.recoveredConfigurationIndex = max(g.getKnownConfiguration().index, r.configuration.index)
	}
	g.isSuspect, g.recovery = false, nil
	g.host.isStatusStale = true
	g.write(func([]wal.Location) {
		if g.phase.runsRaft() {
			// The fence has deposed any leader, and the preferred one may be below its floor.
			g.election.silence, g.election.lossHintExpiry = 0, g.host.now+g.host.tuning.MinElectionTimeout
			g.campaignIfPreferred()
		}
	}, encodeDescriptor(g.id, g.descriptor))
}

func (g *group) handleProbe(m *message) {
	if !g.admitConfiguration(m.configuration) {
		return
	}
	g.advanceTerm(m.fenceTerm)
	if g.processReady(); g.mayLackCommittedChange() {
		// The probe will be repeated.
		return
	}
	reply := message{
		kind:          messageProbeReply,
		to:            m.from,
		number:        m.number,
		fenceTerm:     m.fenceTerm,
		term:          g.hardState.term,
		entry:         getLaterEntry(g.lastEntry, g.floor),
		committedTerm: g.dispatched.term,
		isTrusted:     g.isTrusted(),
	}
	var records []wal.Record
	if g.hardState != g.writer.hardState {
		records = append(records, g.takeHardStateRecord())
	}
	g.write(func([]wal.Location) { g.sendProbeReply(reply) }, records...)
}

func (g *group) mayLackCommittedChange() bool {
	return g.dispatched.index < min(g.hardState.commit, g.lastChangeIndex)
}

// sendProbeReply is called once the log that reply reports is durable, and thus in g.log.
func (g *group) sendProbeReply(reply message) {
	reply.configuration = g.getKnownConfiguration().addJoiningVoters(g.listDirectPromotions())
	g.sendMessage(reply)
}

func (g *group) handleProbeReply(m *message) {
	r := g.recovery
	if r == nil || m.number != r.nonce || m.fenceTerm != r.fenceTerm || !g.admitConfiguration(m.configuration) {
		return
	}
	if m.configuration.isNewerThan(r.configuration) {
		r.configuration = m.configuration
	} else if m.configuration.index == r.configuration.index {
		r.configuration = r.configuration.addJoiningVoters(m.configuration.joining)
	}
	r.highestTerm, r.highestEntry = max(r.highestTerm, m.term), getLaterEntry(r.highestEntry, m.entry)
	r.committedTerm = max(r.committedTerm, m.committedTerm)
	if !slices.Contains(r.responders, m.from) {
		r.responders = append(r.responders, m.from)
	}
	if m.isTrusted && !slices.Contains(r.trustedResponders, m.from) {
		r.trustedResponders = append(r.trustedResponders, m.from)
	}
	if !r.isAwaitingWitnesses && (len(g.getAwaitedVoters()) == 0 || r.hasCommitAfterFence()) {
		g.advanceRecovery()
	}
}

// isTrusted reports whether the replica is known to lack nothing that it has promised.
func (g *group) isTrusted() bool { return !g.isSuspect && !g.lastEntry.isBefore(g.floor) }

func (g *group) confirmDisk() {
	if g.endConflict(); !g.isTrusted() {
		g.logger.Warn("an operator confirmed the disk", "awaited_voters", g.getAwaitedVoters())
		// A floor of term 0 restricts no vote, and still marks the end of the recovery for proposeBranchIfDue.
		g.floor, g.witnesses.isUnverified = entryID{index: max(g.log.getLastIndex(), g.checkpointIndex, g.initial.index)}, true
		g.endSuspicion()
	}
}
