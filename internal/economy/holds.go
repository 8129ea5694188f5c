package economy

import (
	"math/bits"

	"github.com/dovetailforge/meridian/internal/command"
)

const (
	maxFreeHoldsCount = 4096
	// maxReusedRowCount is the number of held rows beyond which an accountHolds is too large to reuse.
	maxReusedRowCount = 64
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
	kinds      holdKinds
	kindCounts [8]int32
	// marketWallet is the entry of wallets for command.MarketCurrency.
	marketWallet  walletHolds
	wallets       map[uint32]walletHolds
	items, claims map[uint64]rowHolds
	isOversized   bool
}

// The methods that read an accountHolds accept nil, which holds nothing.

func (h *accountHolds) hasAny(kinds holdKinds) bool { return h != nil && h.kinds&kinds != 0 }

func (h *accountHolds) getItem(itemID uint64) rowHolds {
	if h == nil {
		return rowHolds{}
	}
	return h.items[itemID]
}

func (h *accountHolds) getClaim(key uint64) rowHolds {
	if h == nil {
		return rowHolds{}
	}
	return h.claims[key]
}

func (h *accountHolds) getWallet(currency uint32) walletHolds {
	switch {
	case h == nil:
		return walletHolds{}
	case currency == command.MarketCurrency:
		return h.marketWallet
	}
	return h.wallets[currency]
}

// In the methods that change an accountHolds, sign is 1 to reserve and -1 to release.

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

func (h *accountHolds) addWallet(change *walletChange, sign int32) {
	sum := h.getWallet(change.currency)
	sum.debit += int64(sign) * change.debit
	sum.credit += int64(sign) * change.credit
	switch {
	case change.currency == command.MarketCurrency:
		h.marketWallet = sum
	case sum == walletHolds{}:
		delete(h.wallets, change.currency)
	default:
		h.wallets[change.currency] = sum
	}
}

func (h *accountHolds) addRow(held map[uint64]rowHolds, key uint64, mode holdMode, sign int32) {
	counts := held[key]
	if mode == holdExclusive {
		counts.exclusiveCount += sign
	} else {
		counts.sharedCount += sign
	}
	if counts == (rowHolds{}) {
		delete(held, key)
		return
	}
	held[key] = counts
	h.isOversized = h.isOversized || len(held) > maxReusedRowCount
}

func (e *Economy) addHolds(plan *Plan, sign int32) {
	for index := range plan.legs {
		plan.legs[index].account.holds.addKinds(plan.legs[index].holds, sign)
	}
	for index := range plan.wallets {
		change := &plan.wallets[index]
		plan.legs[change.leg].account.holds.addWallet(change, sign)
	}
	for index := range plan.items {
		if row := &plan.items[index]; row.hold != holdNone && row.storedVersion != 0 {
			holds := plan.legs[row.leg].account.holds
			holds.addRow(holds.items, row.ID, row.hold, sign)
		}
	}
	for _, claim := range plan.claims {
		holds := plan.legs[claim.leg].account.holds
		holds.addRow(holds.claims, claim.key, claim.hold, sign)
	}
	for _, session := range plan.sessions {
		e.fences[session.Location].addDependents(session.Incarnation, int(sign))
	}
}

// Reserve holds what plan needs until Release, and keeps its accounts resident. It must follow the
// Evaluate or RestorePlan that filled plan, before any other command is evaluated.
func (e *Economy) Reserve(_ *command.Command, plan *Plan) {
	e.loadLegs(plan)
	for index := range plan.legs {
		if held := plan.legs[index].account; held.holds == nil {
			held.holds = e.allocateHolds()
		}
	}
	e.addHolds(plan, 1)
}

// Release undoes Reserve, in time proportional to the size of plan.
func (e *Economy) Release(_ *command.Command, plan *Plan) {
	e.addHolds(plan, -1)
	for index := range plan.legs {
		if held := plan.legs[index].account; held.holds.kinds == 0 {
			if !held.holds.isOversized && len(e.freeHolds) < maxFreeHoldsCount {
				e.freeHolds = append(e.freeHolds, held.holds)
			}
			held.holds = nil
		}
	}
}

func (e *Economy) allocateHolds() *accountHolds {
	last := len(e.freeHolds) - 1
	if last < 0 {
		return &accountHolds{wallets: map[uint32]walletHolds{}, items: map[uint64]rowHolds{}, claims: map[uint64]rowHolds{}}
	}
	holds := e.freeHolds[last]
	e.freeHolds = e.freeHolds[:last]
	return holds
}

// HasReservations reports whether a reserved plan other than a read has a leg on accountID. It does
// not load the account.
func (e *Economy) HasReservations(accountID uint64) bool {
	resident := e.accounts.get(accountID)
	return resident != nil && resident.holds.hasAny(holdsWrite)
}
