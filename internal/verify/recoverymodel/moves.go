package recoverymodel

func (e *explorer) drawIsJoint() bool {
	if e.membership == JointMoves {
		return e.mutation != PromoteBeforeRemoval
	}
	return e.random.IntN(2) == 0
}

func (e *explorer) proposeChange(r *replica) {
	if e.membership.hasLearners() {
		e.proposeRandomChange(r)
	} else {
		e.changeConfiguration(r, e.random.IntN(e.usedReplicaCount), e.drawIsJoint())
	}
}

func (m *model) sendCommitHints(r *replica) {
	committed := r.getCommittedEntry()
	for peer := range committed.configuration.getMembers().without(r.id).listMembers() {
		m.send(r, peer, message{messageType: messageCommitHint, term: r.term, position: position{int(committed.term), r.commitIndex}})
	}
}

// receiveCommitHint commits the log of r up to the position of hint, if r has that entry and it brings a new configuration.
func (m *model) receiveCommitHint(r *replica, hint *message) {
	hinted := r.log.entries[hint.position.index]
	if r.isSuspect || r.role == roleLeader || hint.term > r.term || r.log != r.synced.log ||
		int(hinted.term) != hint.position.term || int(hinted.configurationIndex) <= r.commitIndex {
		return
	}
	r.role = roleFollower
	m.advanceCommitIndex(r, hint.position.index)
}

// loseRack stops the replicas of a random rack for good, unless some replica still depends on a recovery.
func (e *explorer) loseRack() {
	if e.membership != JointMoves {
		return
	}
	for id := range e.replicas {
		if r := &e.replicas[id]; r.isSuspect || r.hasLostState || r.log.getLastPosition().isBelow(r.floor) {
			return
		}
	}
	rack := e.random.IntN(e.voterCount)
	if e.trace != nil {
		e.trace("lose rack %d", rack)
	}
	for id := range e.usedReplicaCount {
		if r := &e.replicas[id]; r.rack == rack {
			r.role, e.lostReplicas = roleFollower, e.lostReplicas.with(id)
		}
	}
	if e.committed.entries[e.committed.length].configuration.outgoing != 0 {
		e.statistics.JointRackLossCount++
	}
}
