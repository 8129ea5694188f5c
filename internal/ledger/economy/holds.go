package economy

import (
	"math/bits"

	"github.com/dovetailforge/meridian/internal/base/memory/hashtable"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// holdKinds is a set of the ways in which a plan holds an account as a whole.
type holdKinds uint8

const (
	// holdsRead is the hold of a read. Every write waits for it.
	holdsRead holdKinds = 1 << iota
	// holdsWrite is set by every command but a read.
	holdsWrite
	// holdsUse is set by a write that is not a deposit. It relies on the lease and the frozen flag.
	holdsUse
	// holdsExclusive makes every other command wait.
	holdsExclusive
	// holdsIncoming means that items may enter the account.
	holdsIncoming
	// holdsItems, holdsWallets and holdsOrders mean that this part of the account may change.
	holdsItems
	holdsWallets
	holdsOrders
)

// rowHolds counts the holds on one item or claim.
type rowHolds struct{ sharedCount, exclusiveCount int32 }

// walletHolds is the sum of the pending debits and credits of one wallet. The balance minus debit is
// never negative, and the balance plus credit never overflows.
type walletHolds struct{ debit, credit int64 }

// accountHolds is the union of the reservations on one account. It holds only counts and sums, so
// reserving and releasing a plan cost the same however many other plans are pending.
type accountHolds struct {
	kinds holdKinds
	// rowCount is the number of holds that the account has in heldRows.
	rowCount int32
	// unindexedNumber is that of the one unindexed plan that holds items of the account, or 0.
	unindexedNumber uint32
	kindCounts      [8]int32
	marketWallet    walletHolds
}

// heldRows has the holds on the items, claims, contents versions and other wallets of all accounts. One table
// for the shard is used often enough to stay in the CPU cache, which a table for each account is not.
type heldRows struct {
	items, claims, contents hashtable.Table[rowKey, rowHolds]
	wallets                 hashtable.Table[rowKey, walletHolds]
	// unindexedPlans holds, at their numbers minus 1, the reserved plans whose holds are not in items and contents yet.
	// Most plans are released before anything else looks at their accounts' items, and never enter those tables.
	unindexedPlans []*Plan
	freeNumbers    []uint32
}

func (h *accountHolds) hasAny(kinds holdKinds) bool { return h.kinds&kinds != 0 }

func (a *accountState) isHeld() bool { return a.holds.kinds != 0 }

func (a account) getItemHolds(itemID uint64) rowHolds {
	if a.holds.kinds == 0 {
		return rowHolds{}
	}
	return a.findItemHolds(itemID)
}

func (a account) findItemHolds(itemID uint64) rowHolds {
	if a.indexItemHolds(); a.holds.rowCount == 0 {
		return rowHolds{}
	}
	return a.economy.held.items.Get(rowKey{a.id, itemID})
}

func (a account) getClaimHolds(key uint64) rowHolds {
	return a.economy.held.claims.Get(rowKey{a.id, key})
}

func (a account) getWalletHolds(currency uint32) walletHolds {
	if currency == command.MarketCurrency {
		return a.holds.marketWallet
	}
	return a.economy.held.wallets.Get(rowKey{a.id, uint64(currency)})
}

// In the methods that change holds, sign is 1 to reserve and -1 to release.

func (h *accountHolds) addKinds(kinds holdKinds, sign int32) {
	for remaining := uint8(kinds); remaining != 0; remaining &= remaining - 1 {
		bit := bits.TrailingZeros8(remaining)
		if h.kindCounts[bit] += sign; h.kindCounts[bit] == 0 {
			h.kinds &^= 1 << bit
		} else {
			h.kinds |= 1 << bit
		}
	}
}

func (a account) addWalletHolds(change *walletChange, sign int32) {
	sum, key := a.getWalletHolds(change.currency), rowKey{a.id, uint64(change.currency)}
	sum.debit += int64(sign) * change.debit
	sum.credit += int64(sign) * change.credit
	switch {
	case change.currency == command.MarketCurrency:
		a.holds.marketWallet = sum
	case sum == walletHolds{}:
		a.economy.held.wallets.Delete(key)
	default:
		a.economy.held.wallets.Set(key, sum)
	}
}

func (a account) addRowHold(table *hashtable.Table[rowKey, rowHolds], id uint64, mode holdMode, sign int32) {
	a.holds.rowCount += sign
	key := rowKey{a.id, id}
	counts := table.Get(key)
	if mode == holdExclusive {
		counts.exclusiveCount += sign
	} else {
		counts.sharedCount += sign
	}
	if counts == (rowHolds{}) {
		table.Delete(key)
	} else {
		table.Set(key, counts)
	}
}

func (r *itemRow) isHeld() bool { return r.hold != holdNone && r.storedVersion != 0 }

// indexItemHolds makes heldRows.items and heldRows.contents complete for the account.
func (a account) indexItemHolds() {
	if number := a.holds.unindexedNumber; number != 0 {
		plan := a.economy.held.unindexedPlans[number-1]
		a.economy.held.removeUnindexed(plan)
		a.economy.addItemHolds(plan, 1)
	}
}

func (e *Economy) addItemHolds(plan *Plan, sign int32) {
	plan.isIndexed = sign > 0
	for index := range plan.items {
		if row := &plan.items[index]; row.isHeld() {
			plan.legs[row.leg].account.addRowHold(&e.held.items, row.ID, row.hold, sign)
		}
	}
	for _, held := range plan.contents {
		plan.legs[held.leg].account.addRowHold(&e.held.contents, held.key, held.hold, sign)
	}
}

// addUnindexed records that plan holds an item or a contents version of owner.
func (h *heldRows) addUnindexed(plan *Plan, owner account) {
	if plan.unindexedNumber == 0 {
		if len(h.freeNumbers) == 0 {
			h.unindexedPlans = append(h.unindexedPlans, nil)
			h.freeNumbers = append(h.freeNumbers, uint32(len(h.unindexedPlans)))
		}
		last := len(h.freeNumbers) - 1
		plan.unindexedNumber, h.freeNumbers = h.freeNumbers[last], h.freeNumbers[:last]
		h.unindexedPlans[plan.unindexedNumber-1] = plan
	}
	if owner.holds.unindexedNumber != plan.unindexedNumber {
		owner.indexItemHolds()
		owner.holds.unindexedNumber = plan.unindexedNumber
	}
}

func (h *heldRows) removeUnindexed(plan *Plan) {
	for index := range plan.legs {
		if holds := &plan.legs[index].account.holds; holds.unindexedNumber == plan.unindexedNumber {
			holds.unindexedNumber = 0
		}
	}
	h.unindexedPlans[plan.unindexedNumber-1], h.freeNumbers = nil, append(h.freeNumbers, plan.unindexedNumber)
	plan.unindexedNumber = 0
}

func (e *Economy) addHolds(plan *Plan, sign int32) {
	for index := range plan.legs {
		plan.legs[index].account.holds.addKinds(plan.legs[index].holds, sign)
	}
	for index := range plan.wallets {
		change := &plan.wallets[index]
		plan.legs[change.leg].account.addWalletHolds(change, sign)
	}
	for _, claim := range plan.claims {
		plan.legs[claim.leg].account.addRowHold(&e.held.claims, claim.key, claim.hold, sign)
	}
	for _, session := range plan.sessions {
		session.fence.addDependents(session.incarnation, int(sign))
	}
}

// Reserve holds what plan needs until Release, and keeps its accounts resident. It must follow the
// Evaluate or RestorePlan that filled plan, before any other command is evaluated.
func (e *Economy) Reserve(_ *command.Command, plan *Plan) {
	e.loadLegs(plan)
	e.addHolds(plan, 1)
	for index := range plan.items {
		row := &plan.items[index]
		if row.isHeld() {
			e.held.addUnindexed(plan, plan.legs[row.leg].account)
		}
	}
	for _, held := range plan.contents {
		e.held.addUnindexed(plan, plan.legs[held.leg].account)
	}
}

// Release undoes Reserve, in time proportional to the size of plan.
func (e *Economy) Release(_ *command.Command, plan *Plan) {
	if e.addHolds(plan, -1); plan.isIndexed {
		e.addItemHolds(plan, -1)
	} else if plan.unindexedNumber != 0 {
		e.held.removeUnindexed(plan)
	}
}

// HasReservations reports whether a reserved plan other than a read has a leg on accountID. It does
// not load the account.
func (e *Economy) HasReservations(accountID uint64) bool {
	resident := e.accounts.get(accountID)
	return resident != nil && resident.holds.hasAny(holdsWrite)
}

// HasReservedUse is HasReservations for the plans that do more than deposit into accountID.
func (e *Economy) HasReservedUse(accountID uint64) bool {
	resident := e.accounts.get(accountID)
	return resident != nil && resident.holds.hasAny(holdsUse)
}
