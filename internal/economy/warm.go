package economy

import (
	"github.com/dovetailforge/meridian/internal/command"
	"github.com/dovetailforge/meridian/internal/cpucache"
)

// WarmAccounts starts to load the resident ones of accountIDs, which are local, into the CPU cache,
// shortly before the commands that use them. It changes no result. Each pass follows one pointer for
// all the accounts, so that their cache misses overlap.
func (e *Economy) WarmAccounts(accountIDs []uint64, withItems bool) {
	for _, id := range accountIDs {
		e.accounts.warmEntry(id)
	}
	for _, id := range accountIDs {
		if resident := e.accounts.get(id); resident != nil {
			cpucache.Prefetch(resident)
		}
	}
	if !withItems {
		return
	}
	for _, id := range accountIDs {
		resident := e.accounts.get(id)
		if resident == nil {
			continue
		}
		if resident.fence != nil {
			cpucache.Prefetch(resident.fence)
		}
		cpucache.Prefetch(&e.itemCounters[command.AccountSlot(id)-e.slots.First])
		cpucache.PrefetchSlice(resident.items.LastPage())
		if index := resident.index.LastPage(); !resident.hasLinks {
			cpucache.PrefetchSlice(index)
		}
	}
}

// Warm starts to load the lists of a plan that is about to be filled or committed into the CPU cache.
func (p *Plan) Warm() {
	cpucache.PrefetchSlice(p.legs)
	cpucache.PrefetchSlice(p.wallets)
	cpucache.PrefetchSlice(p.items)
	cpucache.PrefetchSlice(p.steps)
	cpucache.PrefetchSlice(p.sessions)
	cpucache.PrefetchSlice(p.vote.shipments)
	cpucache.PrefetchSlice(p.vote.cargo)
	cpucache.PrefetchSlice(p.vote.placements)
}
