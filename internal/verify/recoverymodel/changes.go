package recoverymodel

import (
	"fmt"
	"slices"
)

// Membership selects the changes of the configuration in a schedule.
type Membership uint8

// The kinds of schedules.
const (
	// MixedMoves replaces one voter at a time: in half of the cases through a joint configuration, and otherwise by an addition
	// and then a removal, as the first release did.
	MixedMoves Membership = iota
	// JointMoves replaces one voter at a time through a joint configuration, and ends the schedule with the loss of a rack.
	JointMoves
	// AllChanges adds and removes learners, and promotes and removes up to two voters in each joint configuration, between
	// 2 and 5 voters. It includes every change that package replica makes.
	AllChanges
	// DirectPromotions is AllChanges, but promotes a single learner without a joint configuration, as earlier releases did.
	DirectPromotions
)

const minVoterCount, maxVoterCount = 2, 5

func (m Membership) hasLearners() bool { return m == AllChanges || m == DirectPromotions }

// drawInitialConfiguration returns the group as it is before or during a change, because a log holds only a few.
func (e *explorer) drawInitialConfiguration(voterCount int) configuration {
	voterCount -= e.random.IntN(2)
	voters := replicaSet(1<<voterCount - 1)
	return configuration{incoming: voters, learners: replicaSet(1<<(voterCount+e.random.IntN(3))-1) &^ voters}
}

// drawSubset returns up to count random members of set.
func (e *explorer) drawSubset(set replicaSet, count int) (subset replicaSet) {
	members := slices.Collect(set.listMembers())
	for _, index := range e.random.Perm(len(members))[:min(count, len(members))] {
		subset = subset.with(members[index])
	}
	return subset
}

// proposeRandomChange makes the leader r propose a change of AllChanges, unless its last one is pending.
func (e *explorer) proposeRandomChange(r *replica) {
	if !r.canProposeChange() {
		return
	}
	next := r.getCommittedEntry().configuration
	switch choice := e.random.IntN(8); {
	case next.outgoing != 0:
		next.outgoing = 0
	case choice == 0:
		next.learners &^= e.drawSubset(next.learners, 1)
	case (choice == 1 || choice < 4 && next.learners == 0) && e.usedReplicaCount < maxReplicaCount:
		next.learners = next.learners.with(e.usedReplicaCount)
		e.usedReplicaCount++
	default:
		next = e.drawVoterChange(next)
	}
	if next != r.getCommittedEntry().configuration {
		e.smallestVoterCount = min(e.smallestVoterCount, next.incoming.countMembers())
		e.appendEntry(r, next)
	}
}

// drawVoterChange returns current if the drawn voter set is too small for the replicas that have lost state.
func (e *explorer) drawVoterChange(current configuration) configuration {
	promoted := e.drawSubset(current.learners, []int{0, 1, 1, 2}[e.random.IntN(4)])
	removed := e.drawSubset(current.incoming, []int{0, 0, 1, 1, 2}[e.random.IntN(5)])
	next := configuration{incoming: current.incoming&^removed | promoted, outgoing: current.incoming, learners: current.learners &^ promoted}
	count := next.incoming.countMembers()
	switch changedCount := (promoted | removed).countMembers(); {
	case changedCount == 0 || count < minVoterCount || count > maxVoterCount || e.countLostStates() > count/2:
		return current
	case changedCount == 1 && (promoted != 0 && e.membership == DirectPromotions || removed != 0 && e.mutation == RemoveDirectly):
		next.outgoing = 0
	}
	return next
}

// findDirectPromotion returns the learner that an uncommitted entry of r promotes without a joint configuration, if there is one.
func (r *replica) findDirectPromotion() replicaSet {
	if last := r.log.entries[r.log.length].configuration; last.outgoing == 0 {
		return last.incoming & r.getCommittedEntry().configuration.learners
	}
	return 0
}

// describeLastChange names the kind of the last change that has committed.
func (m *model) describeLastChange() string {
	index := m.committed.entries[m.committed.length].configurationIndex
	if index == 0 {
		return "none"
	}
	previous, next := m.committed.entries[index-1].configuration, m.committed.entries[index].configuration
	switch {
	case next.outgoing != 0:
		return fmt.Sprintf("enter %d to %d voters", next.outgoing.countMembers(), next.incoming.countMembers())
	case previous.outgoing != 0:
		return fmt.Sprintf("leave %d to %d voters", previous.outgoing.countMembers(), next.incoming.countMembers())
	case previous.incoming != next.incoming:
		return fmt.Sprintf("directly %d to %d voters", previous.incoming.countMembers(), next.incoming.countMembers())
	case next.learners&^previous.learners != 0:
		return "add a learner"
	default:
		return "remove a learner"
	}
}

// listChangeActions returns the combinations of faults that expose a change, which independent faults seldom form.
func (e *explorer) listChangeActions() []weightedAction {
	return []weightedAction{
		{"propose", 4, func(*replica) { e.runOnLeader(e.proposeEntry) }},
		{"forget the last commit", 2, func(*replica) { e.forgetLastCommit() }},
	}
}

// isolateReplicas delays all messages to and from isolated, and no others.
func (e *explorer) isolateReplicas(isolated replicaSet) {
	for id := range e.delayedLinks {
		if e.delayedLinks[id] = isolated; isolated.contains(id) {
			e.delayedLinks[id] = ^replicaSet(0)
		}
	}
}

// interruptChange follows the commit of a change. It isolates a few voters, which may not have learned of that commit.
func (e *explorer) interruptChange() {
	if e.membership.hasLearners() && e.random.IntN(2) == 0 {
		voters := e.committed.entries[e.committed.length].configuration.getVoters().without(e.lastReceiver)
		e.isolateReplicas(e.drawSubset(voters, 1+e.random.IntN(2)))
	}
}

// forgetLastCommit rolls back as many holders of the last committed entry as the fault assumption allows, and isolates the others.
func (e *explorer) forgetLastCommit() {
	last := e.committed.length
	hasEntry := func(s storage) bool { return s.log.entries[last] == e.committed.entries[last] }
	var isolated replicaSet
	for _, id := range e.random.Perm(e.usedReplicaCount) {
		switch r := &e.replicas[id]; {
		case !hasEntry(r.synced):
		case e.canRollBack(r) && !hasEntry(r.images[0]):
			firstIndex := slices.IndexFunc(append(slices.Clip(r.images), r.synced), hasEntry)
			e.rollBack(r, len(r.images)-e.random.IntN(firstIndex))
		default:
			isolated = isolated.with(id)
		}
	}
	e.isolateReplicas(isolated)
}
