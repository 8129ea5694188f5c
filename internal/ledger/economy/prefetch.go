package economy

import (
	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
	"github.com/dovetailforge/meridian/internal/base/memory/hashtable"
	"github.com/dovetailforge/meridian/internal/base/memory/slab"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// accountParts is a set of the parts of an account that are separate from its fields.
type accountParts uint8

const (
	partItems accountParts = 1 << iota
	partIndex
	partFence
)

// prefetchLeg is a local account of a command that Prefetch was given.
type prefetchLeg struct {
	accountID uint64
	account   *accountState
	parts     accountParts
}

// getUsedParts returns the parts of its accounts that c is likely to use.
func getUsedParts(c *command.Command) (parts accountParts) {
	if c.Session.Location != 0 {
		parts = partFence
	}
	if c.UsesBook() || c.Type == command.TypeSettlement {
		return parts | partItems | partIndex
	}
	for index := range c.Operations {
		operation := &c.Operations[index]
		if operation.Type.Has(command.UsesItems) {
			return partItems | partIndex | partFence
		}
		if operation.Type.Has(command.UsesIndex) || operation.Type.Has(command.UsesWallet) && operation.Asset != command.MarketCurrency {
			parts |= partIndex
		}
	}
	return parts
}

// Prefetch starts to load the resident local accounts of commands into the CPU cache, shortly before they are
// evaluated or committed. It changes no result. Each pass follows one pointer for all the accounts, so
// that their cache misses overlap.
func (e *Economy) Prefetch(commands []*command.Command) {
	legs := e.prefetchLegs[:0]
	for _, c := range commands {
		parts := getUsedParts(c)
		for _, named := range c.Legs {
			if e.isLocal(named.Account) {
				legs = append(legs, prefetchLeg{accountID: named.Account, parts: parts})
			}
		}
	}
	e.prefetchAccounts(legs)
}

// prefetchAccounts loads the accounts of legs, which it keeps as scratch space.
func (e *Economy) prefetchAccounts(legs []prefetchLeg) {
	for index := range legs {
		e.accounts.prefetchEntry(legs[index].accountID)
	}
	for index := range legs {
		if resident := e.accounts.get(legs[index].accountID); resident != nil {
			cpucache.Prefetch(resident)
			legs[index].account = resident
		}
	}
	for _, local := range legs {
		if local.account != nil {
			e.prefetchAddresses(local.account, local.parts)
		}
	}
	for _, local := range legs {
		if local.account != nil {
			e.prefetchParts(local.account, local.parts)
		}
	}
	e.prefetchLegs = legs
}

func (e *Economy) prefetchAddresses(resident *accountState, parts accountParts) {
	if parts&partFence != 0 {
		e.fences.Prefetch(hashtable.ID(resident.session.Location))
	}
	if parts&partItems != 0 {
		e.pages.GetTree(&resident.items).PrefetchAddresses()
	}
	if parts&partIndex != 0 {
		e.pages.GetTree(&resident.index).PrefetchAddresses()
	}
}

func (e *Economy) prefetchParts(resident *accountState, parts accountParts) {
	if parts&partFence != 0 {
		if known := e.fences.Get(hashtable.ID(resident.session.Location)); known != nil {
			cpucache.Prefetch(known)
		}
	}
	if parts&partItems != 0 {
		cpucache.PrefetchLine(&e.itemCounters[command.AccountSlot(resident.id)-e.slots.First])
		e.pages.GetTree(&resident.items).Prefetch()
	}
	if parts&partIndex != 0 {
		e.pages.GetTree(&resident.index).Prefetch()
	}
}

// PrefetchRow implements writeback.Table.
func (r *accountRows) PrefetchRow(address slab.Address, stage int) {
	resident := r.accounts.getState(address)
	if stage == 0 {
		cpucache.Prefetch(resident)
		return
	}
	r.pages.GetTree(&resident.items).Prefetch()
	r.pages.GetTree(&resident.index).Prefetch()
}
