package recoverymodel

import "cmp"

// Mutation removes one rule from the protocol.
type Mutation string

// The mutations.
const (
	// NoMutation is the protocol that package replica implements.
	NoMutation Mutation = "none"
	// TrustDisk lets a replica vote at once after a reboot.
	TrustDisk Mutation = "trust-disk"
	// VolatileSuspicion forgets the suspect mark when the process restarts without a reboot.
	VolatileSuspicion Mutation = "volatile-suspicion"
	// ProbeQuorum ends each round with the replies of a quorum, the prober included.
	ProbeQuorum Mutation = "probe-quorum"
	// ProbeOwnConfiguration ignores the later configurations that replies name.
	ProbeOwnConfiguration Mutation = "probe-own-configuration"
	// IgnoreNonce accepts replies to the probes of earlier starts.
	IgnoreNonce Mutation = "ignore-nonce"
	// SkipFence advances only the prober to the fence term.
	SkipFence Mutation = "skip-fence"
	// FenceMarginOne chooses the highest term plus one.
	FenceMarginOne Mutation = "fence-margin-one"
	// PreVoteKeepsTerm grants a pre-vote without advancing to the candidate's term.
	PreVoteKeepsTerm Mutation = "pre-vote-keeps-term"
	// ReplyBeforeSync answers a probe before the fence term is durable.
	ReplyBeforeSync Mutation = "reply-before-sync"
	// VoteBelowFloor votes for logs below the floor.
	VoteBelowFloor Mutation = "vote-below-floor"
	// CampaignBelowFloor campaigns with a log below the floor.
	CampaignBelowFloor Mutation = "campaign-below-floor"
	// TrustSuspectVoters counts every other voter toward the quorum that stands in for a silent one.
	TrustSuspectVoters Mutation = "trust-suspect-voters"
	// SkipCommitAfterFence ends the second round with the replies of a trusted quorum.
	SkipCommitAfterFence Mutation = "skip-commit-after-fence"
	// CountVoteForOtherLog counts a vote whatever log it was granted for.
	CountVoteForOtherLog Mutation = "count-vote-for-other-log"
	// ProbeNewVoters ignores the voters that are only in the old set of a joint configuration.
	ProbeNewVoters Mutation = "probe-new-voters"
	// ProbeOldVoters ignores the voters that are only in the new set of a joint configuration.
	ProbeOldVoters Mutation = "probe-old-voters"
	// PromoteBeforeRemoval moves a voter by an addition and then a removal.
	PromoteBeforeRemoval Mutation = "promote-before-removal"
	// RemoveDirectly removes a single voter without a joint configuration.
	RemoveDirectly Mutation = "remove-directly"
	// IgnoreDirectPromotion does not probe a learner that an uncommitted entry promotes without a joint configuration.
	IgnoreDirectPromotion Mutation = "ignore-direct-promotion"
	// SkipCommitHint lets only a leader tell a replica that a configuration is committed.
	SkipCommitHint Mutation = "skip-commit-hint"
	// SingleRound is the alternative without a fence term. A responder drops the messages of the prober's
	// earlier starts, and stops leading or campaigning if it has counted something that the prober forgot.
	SingleRound Mutation = "single-round"
)

// recovery is the progress of a suspect replica.
type recovery struct {
	// fenceTerm is 0 in the first round.
	fenceTerm int
	// isFenceComplete reports that fenceTerm was derived from the terms of all voters.
	isFenceComplete               bool
	responders, trustedResponders replicaSet
	highestTerm                   int
	highestPosition               position
	// latestEntry carries the latest committed configuration that the replica has heard of.
	latestEntry entry
}

// restart restarts the process of r. A reboot also loses the record that proves the disk intact.
func (m *model) restart(r *replica, isReboot bool) {
	r.storage = r.synced
	r.startCount++
	r.memory = memory{recovery: recovery{highestTerm: r.term, latestEntry: m.mutateProbedVoters(r.getCommittedEntry())}}
	if isReboot && m.mutation != TrustDisk {
		r.isSuspect = true
	} else if m.mutation == VolatileSuspicion {
		r.isSuspect = false
	}
	m.syncStorage(r)
	m.sendProbes(r)
}

func (m *model) mutateProbedVoters(latest entry) entry {
	switch c := latest.configuration; {
	case m.mutation == ProbeNewVoters:
		latest.configuration = configuration{incoming: c.incoming}
	case m.mutation == ProbeOldVoters && c.outgoing != 0:
		latest.configuration = configuration{incoming: c.outgoing}
	}
	return latest
}

func (r *replica) getSilentVoters() replicaSet {
	return r.recovery.latestEntry.configuration.getVoters().without(r.id) &^ r.recovery.responders
}

// retryProbes lets a trusted quorum end the first round, and otherwise asks all voters again.
func (m *model) retryProbes(r *replica) {
	if state := &r.recovery; r.isSuspect && state.fenceTerm == 0 && state.hasTrustedQuorum() {
		m.startSecondRound(r, false)
	} else {
		m.probeVoters(r, state.latestEntry.configuration.getVoters())
	}
}

func (r *recovery) hasTrustedQuorum() bool {
	return r.latestEntry.configuration.isQuorum(r.trustedResponders)
}

func (m *model) sendProbes(r *replica) { m.probeVoters(r, r.getSilentVoters()) }

func (m *model) probeVoters(r *replica, voters replicaSet) {
	if !r.isSuspect {
		return
	}
	for voter := range voters.without(r.id).listMembers() {
		m.send(r, voter, message{messageType: messageProbe, nonce: r.startCount, fenceTerm: r.recovery.fenceTerm, position: r.log.getLastPosition()})
	}
}

func (m *model) receiveProbe(r *replica, probe *message) {
	if m.mutation == SingleRound {
		r.minStartCount[probe.source] = max(r.minStartCount[probe.source], probe.nonce)
		if r.role != roleLeader || r.match[probe.source] > probe.position.index {
			r.role = roleFollower
		}
	}
	if m.mutation != SkipFence {
		r.advanceTerm(probe.fenceTerm)
	}
	if m.mutation != ReplyBeforeSync {
		m.syncStorage(r)
	}
	m.send(r, probe.source, message{
		messageType: messageProbeReply, nonce: probe.nonce, fenceTerm: probe.fenceTerm,
		term: r.term, position: maxPosition(r.log.getLastPosition(), r.floor), committedEntry: r.getCommittedEntry(),
		isTrusted: !r.isSuspect && !r.log.getLastPosition().isBelow(r.floor), directlyPromoted: r.findDirectPromotion(),
	})
}

func (m *model) receiveProbeReply(r *replica, reply *message) {
	state := &r.recovery
	if !r.isSuspect || reply.fenceTerm != state.fenceTerm || reply.nonce != r.startCount && m.mutation != IgnoreNonce {
		return
	}
	state.responders = state.responders.with(reply.source)
	if reply.isTrusted || m.mutation == TrustSuspectVoters {
		state.trustedResponders = state.trustedResponders.with(reply.source)
	}
	state.highestTerm = max(state.highestTerm, reply.term)
	state.highestPosition = maxPosition(state.highestPosition, reply.position)
	if reply.committedEntry.configurationIndex > state.latestEntry.configurationIndex && m.mutation != ProbeOwnConfiguration {
		state.latestEntry = m.mutateProbedVoters(reply.committedEntry)
		m.sendProbes(r)
	}
	if c := &state.latestEntry.configuration; reply.directlyPromoted&^c.incoming != 0 && m.mutation != IgnoreDirectPromotion &&
		reply.committedEntry.configurationIndex == state.latestEntry.configurationIndex {
		c.incoming, c.outgoing = c.incoming|reply.directlyPromoted, cmp.Or(c.outgoing, c.incoming)
		m.sendProbes(r)
	}
	hasQuorum := state.latestEntry.configuration.isQuorum(state.responders.with(r.id))
	switch committedTerm := int(reply.committedEntry.term); {
	case state.fenceTerm != 0 && (committedTerm >= state.fenceTerm || m.mutation == SkipCommitAfterFence && state.hasTrustedQuorum()):
		m.completeRecovery(r, max(state.fenceTerm, committedTerm))
	case r.getSilentVoters() != 0 && (m.mutation != ProbeQuorum || !hasQuorum):
	case m.mutation == SingleRound:
		m.completeRecovery(r, max(state.highestTerm, r.term))
		r.vote = ^replicaSet(0) // No candidate matches this vote, so the replica votes only in later terms.
		m.syncStorage(r)
	case !state.isFenceComplete:
		m.startSecondRound(r, true)
	default:
		m.completeRecovery(r, state.fenceTerm)
	}
}

func (m *model) startSecondRound(r *replica, isFenceComplete bool) {
	state := &r.recovery
	*state = recovery{fenceTerm: max(state.highestTerm, state.fenceTerm) + 2, isFenceComplete: isFenceComplete, latestEntry: state.latestEntry}
	if m.mutation == FenceMarginOne {
		state.fenceTerm--
	}
	m.sendProbes(r)
}

func (m *model) completeRecovery(r *replica, term int) {
	r.advanceTerm(term)
	r.floor = maxPosition(r.floor, r.recovery.highestPosition)
	r.isSuspect, r.lastFenceTerm = false, term
	m.syncStorage(r)
	m.statistics.RecoveryCount++
	if r.recovery.latestEntry.configuration.outgoing != 0 {
		m.statistics.JointRecoveryCount++
	}
	if !r.recovery.isFenceComplete {
		m.statistics.QuorumRecoveryCount++
	}
}
