package replica

import "slices"

// readConfirmer batches the ConfirmLeadership calls of a period into confirmations of the ReadIndex protocol.
//
// A confirmation notes the commit index, then asks voters whether the leader's term is still theirs. One is in
// flight at a time, and the calls that arrive meanwhile share the next. The library's own ReadIndex is not
// used: it sends a heartbeat to every member, and each response can trigger an append. Here a request goes only
// to the voters that completed the previous confirmation, and to all of them once in each tick.
type readConfirmer struct {
	waiting []func(bool)
	// current is in flight if it has callbacks. number is its position among the confirmations of the term.
	current confirmation
	number  uint64
	// confirmed lists those whose commit index has not been dispatched yet.
	confirmed []confirmation
	// responders have answered current, and previousResponders completed the confirmation before it.
	responders, previousResponders []ID
}

type confirmation struct {
	commitIndex uint64
	callbacks   []func(bool)
}

func (r *readConfirmer) addRead(done func(bool)) { r.waiting = append(r.waiting, done) }

func (r *readConfirmer) isInFlight() bool { return len(r.current.callbacks) > 0 }

// startConfirmation reports whether it has started one for the waiting reads.
func (r *readConfirmer) startConfirmation(commitIndex uint64) bool {
	if r.isInFlight() || len(r.waiting) == 0 {
		return false
	}
	r.current, r.waiting, r.responders = confirmation{commitIndex, r.waiting}, nil, r.responders[:0]
	r.number++
	return true
}

// selectRecipients returns the replicas to ask, which may include the leader.
func (r *readConfirmer) selectRecipients(voters []ID) []ID {
	if len(r.previousResponders) == 0 {
		return voters
	}
	return r.previousResponders
}

// forgetResponders makes the next request go to all voters.
func (r *readConfirmer) forgetResponders() { r.previousResponders = r.previousResponders[:0] }

// recordReply reports whether the reply of sender to the confirmation with number completes a quorum of members.
func (r *readConfirmer) recordReply(sender ID, number uint64, members configuration) (isConfirmed bool) {
	if !r.isInFlight() || number != r.number {
		return false
	}
	if members.hasVoter(sender) && !slices.Contains(r.responders, sender) {
		r.responders = append(r.responders, sender)
	}
	if !members.hasQuorum(func(id ID) bool { return slices.Contains(r.responders, id) }) {
		return false
	}
	r.confirmed, r.current = append(r.confirmed, r.current), confirmation{}
	r.responders, r.previousResponders = r.previousResponders, r.responders
	return true
}

// takeServableReads returns the callbacks of the confirmations whose commit index is at most dispatchedIndex.
func (r *readConfirmer) takeServableReads(dispatchedIndex uint64) (callbacks []func(bool)) {
	for len(r.confirmed) > 0 && r.confirmed[0].commitIndex <= dispatchedIndex {
		callbacks = append(callbacks, r.confirmed[0].callbacks...)
		r.confirmed = slices.Delete(r.confirmed, 0, 1)
	}
	return callbacks
}

// takeAllReads ends a period. The numbers continue, so that a late reply confirms nothing in the next.
func (r *readConfirmer) takeAllReads() (callbacks []func(bool)) {
	for _, ended := range append(r.confirmed, r.current, confirmation{callbacks: r.waiting}) {
		callbacks = append(callbacks, ended.callbacks...)
	}
	*r = readConfirmer{number: r.number}
	return callbacks
}

func (g *group) addRead(leadership Leadership, done func(bool)) {
	if leadership != g.leading.leadership || leadership == 0 {
		g.applyQueue.Post(func() { done(false) })
		return
	}
	g.leading.reads.addRead(done)
	g.markChanged()
}

// advanceReads starts and finishes confirmations. The group must have no unprocessed raft.Ready.
func (g *group) advanceReads() {
	if g.leading.reads.startConfirmation(g.hardState.commit) {
		g.requestConfirmation()
	}
	g.applier.finishReads(g.leading.reads.takeServableReads(g.dispatched.index), true)
}

func (g *group) requestConfirmation() {
	reads := &g.leading.reads
	for _, id := range reads.selectRecipients(g.configuration.voters) {
		if id != g.replica {
			g.sendMessage(message{kind: messageConfirm, to: id, term: g.hardState.term, number: reads.number})
		}
	}
	g.handleConfirmReply(g.replica, reads.number)
}

// resendConfirmation is called at every tick.
func (g *group) resendConfirmation() {
	if g.leading.reads.forgetResponders(); g.leading.reads.isInFlight() {
		g.requestConfirmation()
	}
}

func (g *group) handleConfirmReply(sender ID, number uint64) {
	if g.leading.reads.recordReply(sender, number, g.configuration) {
		g.markChanged()
	}
}
