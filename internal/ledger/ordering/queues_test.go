package ordering

import (
	"slices"
	"testing"

	"github.com/dovetailforge/meridian/internal/ledger/command"
)

type testQueues struct {
	*Queues[string]
	entries map[string]*Entry[string]
	waiting map[string]bool
	voted   []string
}

func newTestQueues() *testQueues {
	q := &testQueues{entries: map[string]*Entry[string]{}, waiting: map[string]bool{}}
	q.Queues = NewQueues(func(name string) bool {
		if !q.waiting[name] {
			q.Remove(q.entries[name])
			q.voted = append(q.voted, name)
		}
		return !q.waiting[name]
	})
	return q
}

func (q *testQueues) add(name string, timestamp int64, sequenced bool, legs ...command.Leg) {
	q.entries[name] = &Entry[string]{Fragment: name, Position: Position{timestamp, uint64(len(q.entries))}, Sequenced: sequenced, Legs: legs}
	q.Submit(q.entries[name])
}

func (q *testQueues) requireVoted(t *testing.T, expected ...string) {
	t.Helper()
	if q.EvaluateWoken(); !slices.Equal(q.voted, expected) {
		t.Fatalf("voted %v, expected %v", q.voted, expected)
	}
}

var use, deposit = command.Leg{Account: 1}, command.Leg{Account: 1, Deposit: true}

func TestDepositsPassEachOtherButNotUses(t *testing.T) {
	q := newTestQueues()
	q.add("unsequenced deposit", 1, false, deposit)
	q.add("deposit", 2, true, deposit)
	q.add("use", 3, true, use)
	q.add("later deposit", 4, true, deposit)
	q.requireVoted(t, "deposit")
	q.Sequence(q.entries["unsequenced deposit"], 2)
	q.requireVoted(t, "deposit", "unsequenced deposit", "use", "later deposit")
}

func TestSequencedFragmentLeavesThePositionOfItsProposal(t *testing.T) {
	q := newTestQueues()
	q.add("first", 1, false, use)
	q.add("second", 2, true, use)
	q.requireVoted(t)
	q.Sequence(q.entries["first"], 3)
	q.requireVoted(t, "second", "first")
}

func TestEqualTimestampsAreOrderedByTransactionID(t *testing.T) {
	q := newTestQueues()
	q.add("lower ID", 1, false, use)
	q.add("higher ID", 2, false, use)
	q.Sequence(q.entries["higher ID"], 5)
	q.Sequence(q.entries["lower ID"], 5)
	q.requireVoted(t, "lower ID", "higher ID")
}

func TestWaitingFragmentBlocksAllItsAccountsUntilWoken(t *testing.T) {
	q := newTestQueues()
	q.waiting["both"] = true
	q.add("both", 1, true, use, command.Leg{Account: 2})
	q.add("second account", 2, true, command.Leg{Account: 2})
	q.requireVoted(t)
	q.waiting["both"] = false
	q.Wake(1)
	q.requireVoted(t, "both", "second account")
	if q.accounts.Len() != 0 {
		t.Fatalf("%d queues remain, expected none", q.accounts.Len())
	}
}
