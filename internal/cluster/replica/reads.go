package replica

import "slices"

// readState batches the ConfirmLeadership calls of a period into rounds of the ReadIndex protocol.
//
// A round notes the commit index, then asks voters whether the leader's term is still theirs. One round is in
// flight at a time, and the calls that arrive meanwhile share the next. The library's own ReadIndex is not
// used: it sends a heartbeat to every member, and each response can trigger an append. Here a round goes only
// to the voters that completed the previous one, and to all of them once in each tick.
type readState struct {
	waiting []func(bool)
	// current is the round in flight, if it has callbacks.
	current readRound
	// confirmed lists the rounds whose commit index has not been dispatched yet.
	confirmed []readRound
	// lastRound numbers the rounds of a term.
	lastRound uint64
	// responders are the voters that completed the last round. It is emptied at every tick.
	responders []ID
}

type readRound struct {
	commitIndex uint64
	callbacks   []func(bool)
}

func (g *group) addRead(leadership Leadership, done func(bool)) {
	if leadership != g.leading.leadership || leadership == 0 {
		g.applyQueue.Post(func() { done(false) })
		return
	}
	g.leading.reads.waiting = append(g.leading.reads.waiting, done)
	g.markChanged()
}

// advanceReads starts and finishes rounds. The group must have no unprocessed raft.Ready.
func (g *group) advanceReads() {
	r := &g.leading.reads
	if len(r.current.callbacks) == 0 && len(r.waiting) > 0 {
		r.current, r.waiting = readRound{g.hardState.commit, r.waiting}, nil
		r.lastRound++
		g.requestConfirmation()
		g.handleConfirmReply(g.replica, r.lastRound)
	}
	for len(r.confirmed) > 0 && r.confirmed[0].commitIndex <= g.dispatched.index {
		g.applier.finishReads(r.confirmed[0].callbacks, true)
		r.confirmed = slices.Delete(r.confirmed, 0, 1)
	}
}

func (g *group) requestConfirmation() {
	r := &g.leading.reads
	recipients := r.responders
	if len(recipients) == 0 {
		recipients = g.configuration.voters
	}
	for _, id := range recipients {
		if id != g.replica {
			g.sendMessage(message{kind: messageConfirm, to: id, term: g.hardState.term, number: r.lastRound})
		}
	}
}

// resendConfirmation is called at every tick.
func (g *group) resendConfirmation() {
	r := &g.leading.reads
	r.responders = r.responders[:0]
	if len(r.current.callbacks) > 0 {
		g.requestConfirmation()
		g.handleConfirmReply(g.replica, r.lastRound)
	}
}

func (g *group) handleConfirmReply(from ID, round uint64) {
	r, sender := &g.leading.reads, g.getMember(from)
	if sender == nil || round != r.lastRound || len(r.current.callbacks) == 0 {
		return
	}
	sender.confirmedRound = round
	r.responders = r.responders[:0]
	for _, m := range g.members {
		if m.confirmedRound == round && g.configuration.hasVoter(m.id) {
			r.responders = append(r.responders, m.id)
		}
	}
	if g.configuration.hasQuorum(func(id ID) bool { return slices.Contains(r.responders, id) }) {
		r.confirmed, r.current = append(r.confirmed, r.current), readRound{}
		g.markChanged()
	}
}

func (g *group) failReads() {
	r := &g.leading.reads
	for _, round := range append(r.confirmed, r.current, readRound{callbacks: r.waiting}) {
		g.applier.finishReads(round.callbacks, false)
	}
	*r = readState{lastRound: r.lastRound}
}
