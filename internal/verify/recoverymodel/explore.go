package recoverymodel

import (
	"math/rand/v2"
	"slices"
)

const (
	stepCount = 600
	// maxMessageCount bounds the messages in flight. Beyond it, random ones are lost.
	maxMessageCount = 96
)

// Options selects one schedule.
type Options struct {
	// VoterCount is 3 or 5.
	VoterCount int
	Mutation   Mutation
	Seed       uint64
	Membership Membership
	// Trace, if not nil, receives a description of each step.
	Trace func(format string, arguments ...any)
}

// explorer draws a schedule. Uniform choices almost never keep one message in flight across two
// recoveries, so it delays whole links and single messages for long periods, and each seed draws its own
// frequency for each kind of step.
type explorer struct {
	*model
	random *rand.Rand
	// delayedLinks[source] holds the destinations to which nothing is delivered at present.
	delayedLinks    [maxReplicaCount]replicaSet
	delayedMessages []message
	// lastReceiver is the likeliest target of a fault, because it has just promised something.
	lastReceiver int
	actions      []weightedAction
	totalWeight  int
	delayPercent int
	membership   Membership
}

type weightedAction struct {
	name   string
	weight int
	run    func(r *replica)
}

// Explore runs one random schedule, adds to statistics, and returns the first violation of safety, or
// of liveness once the faults have ended.
func Explore(options Options, statistics *Statistics) error {
	e := &explorer{model: newModel(options.VoterCount, options.Mutation, statistics), random: rand.New(rand.NewPCG(options.Seed, 0))}
	if e.trace, e.membership = options.Trace, options.Membership; e.membership.hasLearners() {
		e.initializeReplicas(e.drawInitialConfiguration(options.VoterCount))
	}
	e.drawActions()
	for step := 0; step < stepCount && e.violation == nil && !e.isLogExhausted; step++ {
		statistics.StepCount++
		changeCount := statistics.ConfigurationChangeCount
		if e.random.IntN(100) < 15 || !e.deliverRandomMessage() {
			e.runRandomAction()
		}
		if statistics.ConfigurationChangeCount > changeCount {
			e.interruptChange()
		}
	}
	if e.violation == nil {
		e.loseRack()
		e.checkLiveness()
	}
	return e.violation
}

func (e *explorer) drawActions() {
	e.delayPercent = []int{0, 5, 15, 30}[e.random.IntN(4)]
	e.actions = []weightedAction{
		{"time out", 8, e.timeOut},
		{"time out", 2, e.startPreVote},
		{"propose", 2, func(*replica) { e.runOnLeader(e.proposeEntry) }},
		{"change configuration", 6, func(*replica) { e.runOnLeader(e.proposeChange) }},
		{"restart", 1, func(r *replica) { e.restart(r, false) }},
		{"reboot", 1, func(r *replica) { e.restart(r, true) }},
		{"roll back", 4, func(r *replica) {
			if e.canRollBack(r) {
				e.rollBack(r, 1+e.random.IntN(1<<e.random.IntN(6)))
			}
		}},
		{"delay links", 3, e.delayLinks},
		{"heal links", 2, func(*replica) { e.delayedLinks = [maxReplicaCount]replicaSet{} }},
		{"release messages", 3, e.releaseMessages},
	}
	if e.membership.hasLearners() {
		e.actions = append(e.actions, e.listChangeActions()...)
	}
	for index := range e.actions {
		action := &e.actions[index]
		action.weight *= []int{0, 1, 2, 4, 8}[e.random.IntN(5)]
		if index == 0 {
			action.weight += 8
		}
		e.totalWeight += action.weight
	}
}

func (e *explorer) runRandomAction() {
	r := &e.replicas[e.lastReceiver]
	if e.random.IntN(2) == 0 {
		r = &e.replicas[e.random.IntN(e.usedReplicaCount)]
	}
	choice := e.random.IntN(e.totalWeight)
	for _, action := range e.actions {
		if choice -= action.weight; choice < 0 {
			if e.trace != nil {
				e.trace("%s: replica %d", action.name, r.id)
			}
			action.run(r)
			return
		}
	}
}

func (e *explorer) runOnLeader(action func(r *replica)) {
	offset := e.random.IntN(maxReplicaCount)
	for id := range e.replicas {
		if r := &e.replicas[(id+offset)%maxReplicaCount]; r.role == roleLeader {
			action(r)
			return
		}
	}
}

// timeOut retransmits, or starts an election if no replica leads the term of r.
func (e *explorer) timeOut(r *replica) {
	e.completeSync(r)
	e.retryProbes(r)
	for id := range e.replicas {
		if leader := &e.replicas[id]; leader.role == roleLeader && leader.term >= r.term && !e.delayedLinks[id].contains(r.id) {
			e.completeSync(leader)
			e.broadcastAppend(leader)
			return
		}
	}
	if e.membership != MixedMoves && e.mutation != SkipCommitHint {
		e.sendCommitHints(r)
	}
	e.startPreVote(r)
}

// delayLinks delays what r sends, what it receives, or both, for all peers or for a random subset.
func (e *explorer) delayLinks(r *replica) {
	peers := replicaSet(e.random.Uint32() | -e.random.Uint32N(2)).without(r.id)
	directions := 1 + e.random.IntN(3)
	if directions&1 != 0 {
		e.delayedLinks[r.id] = peers
	}
	if directions&2 != 0 {
		for peer := range peers.listMembers() {
			e.delayedLinks[peer] = e.delayedLinks[peer].with(r.id)
		}
	}
}

// releaseMessages returns the delayed messages for r to the network.
func (e *explorer) releaseMessages(r *replica) {
	e.delayedMessages = slices.DeleteFunc(e.delayedMessages, func(delayed message) bool {
		if delayed.destination == r.id {
			e.messages = append(e.messages, delayed)
		}
		return delayed.destination == r.id
	})
}

func (e *explorer) removeMessage(messages *[]message, index int) message {
	removed, last := (*messages)[index], len(*messages)-1
	(*messages)[index] = (*messages)[last]
	*messages = (*messages)[:last]
	return removed
}

func (e *explorer) deliverRandomMessage() bool {
	for len(e.messages) > 0 {
		next := e.removeMessage(&e.messages, e.random.IntN(len(e.messages)))
		isDelayed := e.delayedLinks[next.source].contains(next.destination) || e.random.IntN(100) < e.delayPercent
		if isDuplicated := e.random.IntN(8) == 0; isDelayed || isDuplicated {
			e.delayedMessages = append(e.delayedMessages, next)
			if len(e.delayedMessages) > maxMessageCount {
				e.removeMessage(&e.delayedMessages, e.random.IntN(maxMessageCount))
			}
		}
		if !isDelayed {
			e.lastReceiver = next.destination
			e.deliver(next)
			if r := &e.replicas[next.destination]; r.role >= roleCandidate && e.random.IntN(4) != 0 {
				e.completeSync(r)
			}
			return true
		}
	}
	return false
}

// checkLiveness ends the faults and checks that a new entry commits. The group may stay unavailable only
// if no replica that knows itself to be a voter reaches some floor. That looks exactly like a lost commit,
// so an operator must decide.
func (e *explorer) checkLiveness() {
	e.messages, e.delayedLinks = append(e.messages, e.delayedMessages...), [maxReplicaCount]replicaSet{}
	initialLength := e.committed.length
	for round := 0; round < 8*maxReplicaCount; round++ {
		r := &e.replicas[round%maxReplicaCount]
		if e.lostReplicas.contains(r.id) {
			continue
		}
		if r.role == roleLeader {
			e.proposeEntry(r)
		}
		e.timeOut(r)
		for len(e.messages) > 0 {
			next := e.removeMessage(&e.messages, 0)
			e.deliver(next)
			e.completeSync(&e.replicas[next.destination])
		}
		if e.committed.length > initialLength || e.isLogExhausted || e.violation != nil {
			return
		}
	}
	if !e.hasUnreachableFloor() {
		e.fail("no entry commits after the faults have ended")
	}
	e.statistics.UnreachableFloorCount++
}

func (e *explorer) hasUnreachableFloor() bool {
	var highestFloor, highestPosition position
	voters := e.committed.entries[e.committed.length].configuration.incoming
	for id := range e.replicas {
		highestFloor = maxPosition(highestFloor, e.replicas[id].floor)
		if r := &e.replicas[id]; (voters & r.getCommittedEntry().configuration.getVoters()).contains(id) {
			highestPosition = maxPosition(highestPosition, r.log.getLastPosition())
		}
	}
	return highestPosition.isBelow(highestFloor)
}
