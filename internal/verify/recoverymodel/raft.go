package recoverymodel

func (m *model) syncStorage(r *replica) {
	if r.synced != r.storage {
		r.images = append(r.images, r.synced)
		r.synced = r.storage
	}
}

func (r *replica) advanceTerm(term int) {
	if term > r.term {
		r.term, r.vote, r.role = term, 0, roleFollower
	}
}

func (m *model) requestVotes(r *replica, requestType messageType, term int) {
	for voter := range r.getCommittedEntry().configuration.getVoters().without(r.id).listMembers() {
		m.send(r, voter, message{messageType: requestType, term: term, position: r.log.getLastPosition()})
	}
}

func (m *model) startPreVote(r *replica) {
	isVoter := r.getCommittedEntry().configuration.getVoters().contains(r.id)
	isBelowFloor := r.log.getLastPosition().isBelow(r.floor) && m.mutation != CampaignBelowFloor
	if r.isSuspect || r.role == roleLeader || !isVoter || isBelowFloor {
		return
	}
	m.syncStorage(r)
	r.role, r.grants = rolePreCandidate, replicaSet(0).with(r.id)
	m.requestVotes(r, messagePreVote, r.term+1)
}

// completeSync ends a sync that ran in parallel with sending: only now does a replica count itself.
func (m *model) completeSync(r *replica) {
	m.syncStorage(r)
	switch r.role {
	case roleCandidate:
		m.countGrant(r, r.id)
	case roleLeader:
		m.countAcknowledgement(r, r.id, r.log.length)
	}
}

func (m *model) receiveRaftMessage(r *replica, received *message) {
	switch received.messageType {
	case messagePreVote:
		if m.mutation != PreVoteKeepsTerm && m.mutation != SingleRound {
			r.advanceTerm(received.term - 1)
		}
	case messagePreVoteGrant:
		if r.role == rolePreCandidate && received.term == r.term+1 {
			m.countGrant(r, received.source)
		}
		return
	default:
		r.advanceTerm(received.term)
	}
	switch {
	case received.term < r.term || received.messageType == messagePreVote && received.term == r.term && r.vote != 0:
		if received.messageType == messageAppend || received.messageType == messagePreVote {
			m.reply(r, received, message{messageType: messageRejection, term: r.term})
		}
	case received.messageType == messagePreVote && m.isEligible(r, received.position):
		m.reply(r, received, message{messageType: messagePreVoteGrant, term: received.term})
	case received.messageType == messageVote && r.vote.without(received.source) == 0 && m.isEligible(r, received.position):
		r.vote = r.vote.with(received.source)
		m.reply(r, received, message{messageType: messageVoteGrant, term: r.term, position: received.position})
	case received.messageType == messageVoteGrant && r.role == roleCandidate:
		if received.position.term == r.log.getLastPosition().term || m.mutation == CountVoteForOtherLog {
			m.countGrant(r, received.source)
		}
	case received.messageType == messageAppend:
		m.receiveAppend(r, received)
	case received.messageType == messageAcknowledgement && r.role == roleLeader:
		m.countAcknowledgement(r, received.source, received.position.index)
	}
}

func (m *model) reply(r *replica, request *message, response message) {
	m.syncStorage(r)
	m.send(r, request.source, response)
}

func (m *model) isEligible(r *replica, candidate position) bool {
	return !candidate.isBelow(r.log.getLastPosition()) && (!candidate.isBelow(r.floor) || m.mutation == VoteBelowFloor)
}

func (m *model) countGrant(r *replica, voter int) {
	r.grants = r.grants.with(voter)
	if !r.getCommittedEntry().configuration.isQuorum(r.grants) {
		return
	}
	if r.role == rolePreCandidate {
		r.advanceTerm(r.term + 1)
		r.role, r.grants, r.vote = roleCandidate, 0, replicaSet(0).with(r.id)
		m.requestVotes(r, messageVote, r.term)
	} else if r.grants.contains(r.id) {
		r.role, r.match = roleLeader, [maxReplicaCount]int{}
		m.checkNewLeader(r)
		m.proposeEntry(r)
	}
}

func (m *model) proposeEntry(r *replica) { m.appendEntry(r, r.log.entries[r.log.length].configuration) }

// appendEntry appends an entry to the leader's log, unless the log is at the model's limit.
func (m *model) appendEntry(r *replica, next configuration) {
	if r.log.length == maxLogLength {
		m.isLogExhausted = true
		return
	}
	appended := r.log.entries[r.log.length]
	r.log.length++
	appended.term = uint16(r.term)
	if next != appended.configuration {
		appended.configuration, appended.configurationIndex = next, uint8(r.log.length)
	}
	r.log.entries[r.log.length] = appended
	m.broadcastAppend(r)
}

func (m *model) broadcastAppend(r *replica) {
	for peer := range r.getCommittedEntry().configuration.getMembers().without(r.id).listMembers() {
		m.send(r, peer, message{messageType: messageAppend, term: r.term, log: r.log, commitIndex: r.commitIndex, matchIndex: r.match[peer]})
	}
}

func (m *model) receiveAppend(r *replica, received *message) {
	if min(received.commitIndex, received.matchIndex) > r.log.length {
		m.fail("replica %d has %d entries, but its leader counted %d: the Raft library panics", r.id, r.log.length, received.matchIndex)
	}
	r.role = roleFollower
	length := received.log.length
	if length > r.log.length || received.log.entries[length] != r.log.entries[length] {
		r.log = received.log
	}
	m.advanceCommitIndex(r, received.commitIndex)
	// The commit index is synced atomically with entries, but never by itself.
	if r.log != r.synced.log || r.term != r.synced.term {
		m.syncStorage(r)
	}
	m.send(r, received.source, message{messageType: messageAcknowledgement, term: r.term, position: position{index: length}})
}

func (m *model) countAcknowledgement(r *replica, voter, index int) {
	r.match[voter] = max(r.match[voter], index)
	for candidate := r.log.length; candidate > r.commitIndex && int(r.log.entries[candidate].term) == r.term; candidate-- {
		var holders replicaSet
		for id, matchIndex := range r.match {
			if matchIndex >= candidate {
				holders = holders.with(id)
			}
		}
		if r.getCommittedEntry().configuration.isQuorum(holders) {
			m.advanceCommitIndex(r, candidate)
			m.broadcastAppend(r)
		}
	}
	if !r.getCommittedEntry().configuration.getVoters().contains(r.id) {
		r.role = roleFollower
	}
}

func (m *model) advanceCommitIndex(r *replica, index int) {
	r.commitIndex = max(r.commitIndex, index)
	m.checkCommittedEntries(r)
	if r.lastFenceTerm > 0 && int(r.getCommittedEntry().term) >= r.lastFenceTerm {
		r.hasLostState = false
	}
}
