package shard

import (
	"slices"

	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// A read and a transaction that are handed off to the same shard are decided there in the order of their channel. The read
// has taken its local views already, so the later transaction need not wait for its holds, and both take two rounds. In the
// opposite order the read waits for the outcome, so the leader logs it first if it has both (journal/one-round-commit.md).

// maxEntryReadCount bounds the reads that each handoff looks at.
const maxEntryReadCount = 8

// noteHandedOffRead records a read of accounts that has just been handed off.
func (s *Shard) noteHandedOffRead(f *fragment) {
	if len(s.entryReads) == maxEntryReadCount {
		s.entryReads = slices.Delete(s.entryReads, 0, 1)
	}
	s.entryReads = append(s.entryReads, f)
}

// evaluateAfterReads is evaluateFragment, without the holds of the entry's reads that f.decidingShard decides before f.
func (s *Shard) evaluateAfterReads(f *fragment) (voted bool) {
	if len(s.entryReads) == 0 || f.command.Type == command.TypeRead {
		return s.evaluateFragment(f)
	}
	passed := make([]*fragment, 0, maxEntryReadCount)
	for _, read := range s.entryReads {
		if read.decidingShard == f.decidingShard && haveCommonAccount(read.entry.Legs, f.entry.Legs) {
			passed = append(passed, read)
			s.economy.SuspendReadHolds(read.plan)
		}
	}
	voted = s.evaluateFragment(f)
	for _, read := range passed {
		s.economy.ResumeReadHolds(read.plan)
	}
	return voted
}

func haveCommonAccount(first, second []command.Leg) bool {
	return slices.ContainsFunc(first, func(leg command.Leg) bool {
		return slices.ContainsFunc(second, func(other command.Leg) bool { return other.Account == leg.Account })
	})
}

// FindDecidingShard returns the shard to which coordinator would hand off the encoded transaction or read of accounts. It
// returns 0 for any other command, and for one that does not have exactly one other shard in slotMap.
func FindDecidingShard(encoded []byte, slotMap *command.SlotMap, coordinator command.ShardID) (decidingShard command.ShardID) {
	header := command.PeekHeader(encoded)
	if header.LegCount < 2 || header.UsesBook || header.Type != command.TypeTransaction && header.Type != command.TypeRead {
		return 0
	}
	for account := range command.PeekAccounts(encoded) {
		switch shard := slotMap.FindShard(command.AccountSlot(account)); {
		case shard == coordinator:
		case decidingShard == 0 || decidingShard == shard:
			decidingShard = shard
		default:
			return 0
		}
	}
	return decidingShard
}
