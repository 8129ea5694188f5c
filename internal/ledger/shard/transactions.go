package shard

import "github.com/dovetailforge/meridian/internal/ledger/ordering"

// transactionProtocol orders and decides transactions.
//
// The shard of a command's actor coordinates it; the shards of its other accounts participate.
//
//  1. The coordinator queues its fragment and sends each participant the command. A participant queues
//     its fragment at a timestamp above the coordinator's and returns that proposal at once.
//  2. The largest proposal is the position of every fragment. A sole participant knows it already.
//  3. In its turn each fragment checks its guards, reserves what it needs, and votes.
//  4. With every vote yes, the coordinator commits at a timestamp above all the votes, or, if the command
//     uses a book, hands that decision to the book's shard. It then tells the participants.
//
// Reservations last until the decision is applied, so commit timestamps are a strict serial order. A
// command on one shard with nothing queued on its accounts takes all four steps in one call, and one on
// two shards first tries a shorter protocol (handoff.go).
// Channels never lose a message, so the protocol has no recovery code: a failed shard is only slow,
// and timeouts (timeouts.go) keep it from delaying the commands that do not need it.
type transactionProtocol struct {
	*sharedState
	fragments   *fragmentTable
	requests    *requestResolver
	peers       *peerMonitor
	moveBudget  *moveBudget
	readBudget  *readBudget
	reads       *readResponder
	books       *bookExecutor
	settlements *settler
	sessions    *sessionManager
	freezes     *freezeManager
	catalogs    *catalogManager
	splits      *splitter
	lookahead   *Lookahead

	// maxHandoffWaitMs is 0 in the tests of the ordered protocol.
	maxHandoffWaitMs uint64
	entryReads       entryReads
	// preparedRechecks is empty between two inputs.
	preparedRechecks []*fragment
}

// proposePosition gives a new fragment a position after every fragment that the shard knows of.
func (t *transactionProtocol) proposePosition(f *fragment, sequenced bool) {
	f.startMs = t.elapsedMs
	f.entry.Position = ordering.Position{Timestamp: t.clock.IssueTimestamp(), TransactionID: f.id}
	f.entry.Sequenced = sequenced
}

// queueFragment evaluates a new fragment if it can, and otherwise leaves it to wait for its turn.
func (t *transactionProtocol) queueFragment(f *fragment) {
	var isQueued bool
	if !t.mayOvertake(f) {
		isQueued = t.fragments.queues.Submit(&f.entry)
	} else if isQueued = !t.evaluateFragment(f); isQueued {
		t.fragments.queues.Insert(&f.entry)
	}
	if isQueued {
		t.fragments.trackFragment(f)
		t.passLateQueues(f)
	}
}

// reserve makes a fragment that votes yes hold what its plan needs.
func (t *transactionProtocol) reserve(f *fragment) {
	t.fragments.trackFragment(f)
	t.economy.Reserve(&f.command, f.plan)
	f.reserved, f.voteClock = true, t.clock.Value()
	t.fragments.reserved.pushBack(f)
	if len(f.participants) != 1 {
		// The vote of a sole participant usually comes next, and frees the plan again.
		t.fragments.freePlans.PrefetchPlans(f.command.UsesBook())
	}
	t.readBudget.heldBytes += f.plan.GetViewBytes()
	t.moveBudget.heldBytes += f.plan.GetMovedBytes()
}

// release takes a fragment out of the queues and gives up its reservations. The fragment stays
// marked as reserved until discardFragment, which comes after its effects are applied.
func (t *transactionProtocol) release(f *fragment) {
	t.fragments.queues.Remove(&f.entry)
	if f.reserved {
		t.economy.Release(&f.command, f.plan)
		t.fragments.reserved.remove(f)
		t.readBudget.heldBytes -= f.plan.GetViewBytes()
		t.moveBudget.heldBytes -= f.plan.GetMovedBytes()
	}
}

// discardFragment ends a released fragment and wakes what waited for its reservations.
func (t *transactionProtocol) discardFragment(f *fragment) {
	if f.reserved {
		f.reserved = false
		for _, leg := range f.entry.Legs {
			t.fragments.queues.Wake(leg.Account)
			t.observer.RetryReads(leg.Account)
		}
	}
	t.fragments.freeFragment(f)
}
