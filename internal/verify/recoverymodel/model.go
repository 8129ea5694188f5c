package recoverymodel

import (
	"fmt"
	"slices"
)

// Statistics counts what schedules have exercised.
type Statistics struct {
	StepCount, ElectionCount, CommitCount, ConfigurationChangeCount, RollbackCount, RecoveryCount int
	// QuorumRecoveryCount is the part of RecoveryCount in which a trusted quorum stood in for a silent voter.
	QuorumRecoveryCount int
	// UnreachableFloorCount is the number of schedules that end with the group waiting for an operator.
	UnreachableFloorCount int
	// JointRecoveryCount is the part of RecoveryCount in a joint configuration.
	JointRecoveryCount int
	// JointRackLossCount is the number of schedules that end with the loss of a rack in a joint configuration.
	JointRackLossCount int
	// RollbackCountsByChange divides RollbackCount by the kind of the last committed change, if it is not nil.
	RollbackCountsByChange map[string]int
}

// model is one Raft group, the messages in flight, and the facts that the invariants compare against.
type model struct {
	mutation Mutation
	// voterCount is the size of the initial voter set, and smallestVoterCount that of the smallest that was ever proposed.
	voterCount, smallestVoterCount int
	replicas                       [maxReplicaCount]replica
	messages                       []message
	// usedReplicaCount is the number of replica IDs that have been in a configuration.
	usedReplicaCount int
	isLogExhausted   bool
	// lostReplicas are down for good.
	lostReplicas replicaSet

	leaderTerms []int
	committed   raftLog
	// commitTerms[index] is the lowest term in which a replica knew index to be committed.
	commitTerms [maxLogLength + 1]int

	violation  error
	statistics *Statistics
	// trace, if not nil, receives a description of each step.
	trace func(format string, arguments ...any)
}

func newModel(voterCount int, mutation Mutation, statistics *Statistics) *model {
	m := &model{mutation: mutation, statistics: statistics}
	m.initializeReplicas(configuration{incoming: 1<<voterCount - 1})
	return m
}

// initializeReplicas precedes the first step. The members of first must have the lowest IDs.
func (m *model) initializeReplicas(first configuration) {
	m.voterCount, m.usedReplicaCount = first.incoming.countMembers(), first.getMembers().countMembers()
	m.smallestVoterCount, m.committed.entries[0].configuration = m.voterCount, first
	for id := range m.replicas {
		initial := storage{log: m.committed}
		m.replicas[id] = replica{id: id, rack: id, storage: initial, synced: initial}
	}
}

func (m *model) fail(format string, arguments ...any) {
	if m.violation == nil {
		m.violation = fmt.Errorf(format, arguments...)
	}
}

func (m *model) send(source *replica, destination int, sent message) {
	sent.source, sent.destination, sent.sourceStartCount = source.id, destination, source.startCount
	m.messages = append(m.messages, sent)
}

func (m *model) deliver(received message) {
	if m.trace != nil {
		m.trace("deliver %v %d->%d term %d position %v log %d commit %d fence %d", received.messageType, received.source,
			received.destination, received.term, received.position, received.log.length, received.commitIndex, received.fenceTerm)
	}
	r := &m.replicas[received.destination]
	switch {
	case m.lostReplicas.contains(r.id):
	case received.messageType == messageCommitHint:
		m.receiveCommitHint(r, &received)
	case received.messageType == messageProbe:
		m.receiveProbe(r, &received)
	case received.messageType == messageProbeReply:
		m.receiveProbeReply(r, &received)
	case !r.isSuspect && received.sourceStartCount >= r.minStartCount[received.source]:
		m.receiveRaftMessage(r, &received)
	}
}

func (m *model) countLostStates() (count int) {
	for id := range m.replicas {
		if m.replicas[id].hasLostState {
			count++
		}
	}
	return count
}

// canRollBack reports whether every majority of every voter set keeps an intact replica if r loses state too.
func (m *model) canRollBack(r *replica) bool {
	return (r.hasLostState || m.countLostStates() < m.smallestVoterCount/2) && len(r.images) > 0
}

// rollBack reboots r with the state that its disk had syncCount syncs ago.
func (m *model) rollBack(r *replica, syncCount int) {
	r.synced = r.images[max(len(r.images)-syncCount, 0)]
	r.hasLostState, r.lastFenceTerm = true, 0
	if m.statistics.RollbackCount++; m.statistics.RollbackCountsByChange != nil {
		m.statistics.RollbackCountsByChange[m.describeLastChange()]++
	}
	m.restart(r, true)
}

// canProposeChange reports whether the leader r has committed an entry of its term, and its last change.
func (r *replica) canProposeChange() bool {
	committed := r.getCommittedEntry()
	return int(committed.term) == r.term && r.log.entries[r.log.length].configuration == committed.configuration
}

// changeConfiguration makes the leader r propose the next step toward replacing the voter removed: through
// a joint configuration, or else by an addition and then a removal. The new voter is in the rack of removed.
func (m *model) changeConfiguration(r *replica, removed int, isJoint bool) {
	switch current := r.getCommittedEntry().configuration; {
	case !r.canProposeChange():
	case current.outgoing != 0:
		m.appendEntry(r, configuration{incoming: current.incoming})
	case !current.incoming.contains(removed):
	case current.incoming.countMembers() > m.voterCount:
		m.appendEntry(r, configuration{incoming: current.incoming.without(removed)})
	case m.usedReplicaCount < maxReplicaCount:
		next := configuration{incoming: current.incoming.with(m.usedReplicaCount)}
		if isJoint {
			next = configuration{incoming: next.incoming.without(removed), outgoing: current.incoming}
		}
		m.replicas[m.usedReplicaCount].rack = m.replicas[removed].rack
		m.usedReplicaCount++
		m.appendEntry(r, next)
	}
}

// checkNewLeader checks that a term has one leader, and that it holds what earlier terms committed.
func (m *model) checkNewLeader(r *replica) {
	m.statistics.ElectionCount++
	if slices.Contains(m.leaderTerms, r.term) {
		m.fail("replica %d is the second leader of term %d", r.id, r.term)
	}
	m.leaderTerms = append(m.leaderTerms, r.term)
	for index := 1; index <= m.committed.length; index++ {
		if m.commitTerms[index] < r.term && r.log.entries[index] != m.committed.entries[index] {
			m.fail("replica %d leads term %d without entry %d, which term %d committed", r.id, r.term, index, m.commitTerms[index])
		}
	}
}

// checkCommittedEntries checks that r agrees with every earlier commit, and records its new ones.
func (m *model) checkCommittedEntries(r *replica) {
	for index := 1; index <= r.commitIndex; index++ {
		actual := r.log.entries[index]
		if index > m.committed.length {
			m.committed.entries[index], m.committed.length, m.commitTerms[index] = actual, index, r.term
			m.statistics.CommitCount++
			if int(actual.configurationIndex) == index {
				m.statistics.ConfigurationChangeCount++
			}
		}
		m.commitTerms[index] = min(m.commitTerms[index], r.term)
		if expected := m.committed.entries[index]; actual != expected {
			m.fail("replica %d commits entry %d of term %d, expected term %d", r.id, index, actual.term, expected.term)
		}
	}
}
