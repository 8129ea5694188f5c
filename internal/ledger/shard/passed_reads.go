package shard

import (
	"slices"

	"github.com/dovetailforge/meridian/internal/base/memory/hashtable"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// A read and a transaction that are handed off to the same shard are decided there in the order of their channel, and their
// outcomes return in that order. The read has taken its local views already, so the later transaction need not wait for its
// holds, and both take two rounds. In the opposite order the read waits for the outcome, so a leader that has both logs the
// read first. See journal/design/hints.md.

// maxEntryReadCount bounds the reads that each handoff looks at.
const maxEntryReadCount = 4

// entryReads holds the transaction IDs of the last reads of accounts that the present entry has handed off, and then zeros.
type entryReads [maxEntryReadCount]uint64

// noteHandedOffRead records a read of accounts that has just been handed off.
func (t *transactionProtocol) noteHandedOffRead(f *fragment) {
	if t.entryVersion >= command.EntryVersion6 {
		copy(t.entryReads[1:], t.entryReads[:])
		t.entryReads[0] = f.id
	}
}

// evaluateAfterReads is evaluateFragment for a fragment that is to be handed off, without the holds of the entry's reads that
// f.decidingShard decides before f.
func (t *transactionProtocol) evaluateAfterReads(f *fragment) (voted bool) {
	if t.entryReads[0] == 0 || f.command.Type == command.TypeRead {
		return t.evaluateFragment(f)
	}
	passed := make([]*fragment, 0, maxEntryReadCount)
	for _, transactionID := range t.entryReads {
		if transactionID == 0 {
			break
		}
		// The read may have been cancelled since.
		read := t.fragments.byID.Get(hashtable.ID(transactionID))
		if read != nil && read.decidingShard == f.decidingShard && haveCommonAccount(read.entry.Legs, f.entry.Legs) {
			passed = append(passed, read)
			t.economy.SuspendReadHolds(read.plan)
		}
	}
	voted = t.evaluateFragment(f)
	for _, read := range passed {
		t.economy.ResumeReadHolds(read.plan)
	}
	return voted
}

func haveCommonAccount(first, second []command.Leg) bool {
	return slices.ContainsFunc(first, func(leg command.Leg) bool {
		return slices.ContainsFunc(second, func(other command.Leg) bool { return other.Account == leg.Account })
	})
}
