package economy

import (
	"slices"

	"github.com/dovetailforge/meridian/internal/command"
	"github.com/dovetailforge/meridian/internal/cpucache"
)

// The functions in this file start to load state into the CPU cache shortly before its use. They change
// no result.

// AccountUse announces a command on a local account.
type AccountUse struct {
	ID        uint64
	UsesItems bool
}

// Warm loads what nearly every command uses.
func (e *Economy) Warm() {
	cpucache.Prefetch(e)
	e.held.items.PrefetchIfSmall()
}

// WarmAccounts loads the accounts of uses that are resident. Each pass follows one pointer for all of
// them, so that their cache misses overlap.
func (e *Economy) WarmAccounts(uses []AccountUse) {
	for _, use := range uses {
		e.accounts.warmEntry(use.ID)
	}
	for _, use := range uses {
		if resident := e.accounts.get(use.ID); resident != nil {
			cpucache.Prefetch(resident)
		}
	}
	for _, use := range uses {
		if resident := e.accounts.get(use.ID); resident != nil && use.UsesItems {
			resident.warmItems()
		}
	}
}

func (a *account) warmItems() {
	if a.fence != nil {
		cpucache.Prefetch(a.fence)
	}
	cpucache.Prefetch(&a.economy.itemCounters[command.AccountSlot(a.id)-a.economy.slots.First])
	cpucache.PrefetchSlice(a.items.LastPage())
	if !a.hasLinks {
		cpucache.PrefetchSlice(a.index.LastPage())
	}
}

// Warm loads the lists of a plan that is about to be filled or committed.
func (p *Plan) Warm() {
	cpucache.PrefetchCapacity(p.legs)
	cpucache.PrefetchCapacity(p.wallets)
	cpucache.PrefetchCapacity(p.items)
	cpucache.PrefetchCapacity(p.steps)
	cpucache.PrefetchCapacity(p.sessions)
	cpucache.PrefetchSlice(p.vote.createdIDs)
	cpucache.PrefetchSlice(p.vote.shipments)
	cpucache.PrefetchSlice(p.vote.cargo)
	cpucache.PrefetchSlice(p.vote.placements)
}

// ChangesItems reports whether the commit of the plan may change an item.
func (p *Plan) ChangesItems() bool {
	return slices.ContainsFunc(p.legs, func(local leg) bool { return local.holds&holdsItems != 0 })
}
