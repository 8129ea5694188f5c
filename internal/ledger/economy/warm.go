package economy

import (
	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
	"github.com/dovetailforge/meridian/internal/base/memory/hashtable"
	"github.com/dovetailforge/meridian/internal/base/memory/slab"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// typicalListLength is the number of elements of each list that Plan.Warm loads at least.
const typicalListLength = 4

// accountParts is a set of the parts of an account that are separate from its fields.
type accountParts uint8

const (
	partItems accountParts = 1 << iota
	partIndex
	partFence
)

// warmLeg is a local account of a command that Warm was given.
type warmLeg struct {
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
			parts |= partItems | partIndex | partFence
		}
		if operation.Type.Has(command.UsesIndex) || operation.Type.Has(command.UsesWallet) && operation.Asset != command.MarketCurrency {
			parts |= partIndex
		}
	}
	return parts
}

// Warm starts to load the resident local accounts of commands into the CPU cache, shortly before they are
// evaluated or committed. It changes no result. Each pass follows one pointer for all the accounts, so
// that their cache misses overlap.
func (e *Economy) Warm(commands []*command.Command) {
	legs := e.warmLegs[:0]
	for _, c := range commands {
		parts := getUsedParts(c)
		for _, named := range c.Legs {
			if e.isLocal(named.Account) {
				legs = append(legs, warmLeg{accountID: named.Account, parts: parts})
			}
		}
	}
	e.warmAccounts(legs)
}

// warmAccounts loads the accounts of legs, which it keeps as scratch space.
func (e *Economy) warmAccounts(legs []warmLeg) {
	for index := range legs {
		e.accounts.warmEntry(legs[index].accountID)
	}
	for index := range legs {
		if resident := e.accounts.get(legs[index].accountID); resident != nil {
			cpucache.Prefetch(resident)
			legs[index].account = resident
		}
	}
	for _, local := range legs {
		if local.account != nil {
			e.warmAddresses(local.account, local.parts)
		}
	}
	for _, local := range legs {
		if local.account != nil {
			e.warmParts(local.account, local.parts)
		}
	}
	e.warmLegs = legs
}

func (e *Economy) warmAddresses(resident *accountState, parts accountParts) {
	if parts&partFence != 0 {
		e.fences.Prefetch(hashtable.ID(resident.session.Location))
	}
	if parts&partItems != 0 {
		e.pages.GetTree(&resident.items).WarmAddresses()
	}
	if parts&partIndex != 0 {
		e.pages.GetTree(&resident.index).WarmAddresses()
	}
}

func (e *Economy) warmParts(resident *accountState, parts accountParts) {
	if parts&partFence != 0 {
		if known := e.fences.Get(hashtable.ID(resident.session.Location)); known != nil {
			cpucache.Prefetch(known)
		}
	}
	if parts&partItems != 0 {
		cpucache.Prefetch(&e.itemCounters[command.AccountSlot(resident.id)-e.slots.First])
		e.pages.GetTree(&resident.items).Warm()
	}
	if parts&partIndex != 0 {
		e.pages.GetTree(&resident.index).Warm()
	}
}

// WarmRow implements writeback.Table.
func (r *accountRows) WarmRow(address slab.Address, stage int) {
	resident := r.accounts.getState(address)
	if stage == 0 {
		cpucache.Prefetch(resident)
		return
	}
	r.pages.GetTree(&resident.items).Warm()
	r.pages.GetTree(&resident.index).Warm()
}

// Warm starts to load the lists of a plan into the CPU cache, for its commit and its next use.
func (p *Plan) Warm() {
	warmList(p.legs)
	warmList(p.wallets)
	warmList(p.items)
	warmList(p.steps)
	warmList(p.contents)
	warmList(p.sessions)
	warmList(p.attributes)
	warmList(p.vote.createdIDs)
	warmList(p.vote.shipments)
	warmList(p.vote.cargo)
	warmList(p.vote.placements)
}

func warmList[Element any](list []Element) {
	cpucache.PrefetchCapacity(list, max(len(list), typicalListLength))
}
