package shard

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// Commands that each reserve the same stack or amount take two consensus rounds apiece. If they arrive faster, the queue of
// their account grows until every fragment in it times out. Two rules apply once a queue is behind (journal/design/account-queues.md):
//
//   - Each credential has a bounded number of fragments in it, so the wait stays below the timeout.
//   - What ends or limits such a flood passes it: an operator's command and a checkout, and a settlement, which has other accounts too.
//
// A "use" is a fragment whose leg on the account is not a deposit.

// mayHaveLateQueue is false if no fragment is as old as ageMs. It changes no result.
func (t *transactionProtocol) mayHaveLateQueue(ageMs uint64) bool {
	return t.elapsedMs-t.fragments.minStartMs >= ageMs && t.entryVersion >= command.EntryVersion8
}

// findLateUse returns the first use in the queue of account if it is as old as ageMs, and otherwise nil.
func (t *transactionProtocol) findLateUse(account, ageMs uint64) *fragment {
	for first := range t.fragments.queues.ListUses(account) {
		if t.elapsedMs-first.Fragment.startMs >= ageMs {
			return first.Fragment
		}
		break
	}
	return nil
}

// hasPriority reports whether c is a checkout, or an operator's command on one account that is no new order.
func hasPriority(c *command.Command) bool {
	return c.Type == command.TypeCheckout || len(c.Operator) > 0 && len(c.Legs) == 1 && !c.MayMatch()
}

// checkQueues returns the reason why the new fragment f must not join the queues of its accounts, or nil.
func (t *transactionProtocol) checkQueues(f *fragment) *meridianv1.Error {
	if c := &f.command; !t.mayHaveLateQueue(minBoundedQueueAgeMs) || hasPriority(c) || c.Type == command.TypeSettlement {
		return nil
	}
	for _, leg := range f.entry.Legs {
		first := t.findLateUse(leg.Account, minBoundedQueueAgeMs)
		if first == nil || leg.Deposit {
			continue
		}
		ageMs, useCount := t.elapsedMs-first.startMs, uint64(0)
		for use := range t.fragments.queues.ListUses(leg.Account) {
			if use.Fragment.command.CredentialID == f.command.CredentialID {
				useCount++
			}
			if useCount*ageMs >= maxQueuedUseCount*minBoundedQueueAgeMs {
				refusal := newOverloadedError("account %d has %d waiting requests of this credential, and its queue is %d ms behind", leg.Account, useCount, ageMs)
				refusal.Account = leg.Account
				return refusal
			}
		}
	}
	return nil
}

// passLateQueues lets the queued fragment f pass the late queues of its accounts, if it may. That can end f.
func (t *transactionProtocol) passLateQueues(f *fragment) {
	if !t.mayHaveLateQueue(pingAgeMs) || f.reserved || len(f.participants) > 0 || len(f.entry.Legs) != len(f.command.Legs) {
		return
	}
	if f.command.Type == command.TypeSettlement && t.maySettleEarly(f) {
		t.evaluateFragment(f)
	} else if hasPriority(&f.command) && len(f.entry.Legs) == 1 {
		t.moveBehindFirstUse(f)
	}
}

// maySettleEarly reports whether the settlement f, which needs no other shard's vote, should vote before its turn. Its
// reservation ends whatever else waits, so that cannot deadlock. It could starve a use that waits for deposits to end, so f
// passes only the queues whose first use has to wait for another use anyway.
func (t *transactionProtocol) maySettleEarly(f *fragment) (isLate bool) {
	for _, leg := range f.entry.Legs {
		if first := t.findLateUse(leg.Account, pingAgeMs); first != nil && first.entry.Position.IsBefore(f.entry.Position) {
			if !t.economy.HasReservedUse(leg.Account) {
				return false
			}
			isLate = true
		}
	}
	return isLate
}

// moveBehindFirstUse gives f, which has one account, the position after the first use in its queue, if that is late. Every
// fragment that has voted in its turn on the account is before that use, so f still waits only for earlier positions.
func (t *transactionProtocol) moveBehindFirstUse(f *fragment) {
	if first := t.findLateUse(f.entry.Legs[0].Account, pingAgeMs); first != nil {
		if timestamp := first.entry.Position.Timestamp + 1; timestamp < f.entry.Position.Timestamp {
			t.fragments.queues.Sequence(&f.entry, timestamp)
		}
	}
}
