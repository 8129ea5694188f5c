package economy

import (
	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
	"github.com/dovetailforge/meridian/internal/base/memory/freelist"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// typicalListLength is the number of elements of each list that Plan.Prefetch loads at least.
const typicalListLength = 4

// PlanPool recycles plans. The zero value is empty.
//
// A reserved plan has left the CPU cache when it commits, and each list with an allocation of its own then also misses the TLB.
// So the lists start in the allocation of their plan. Half of the reserved plans are those of orders, which have their own free
// list: in a common one, every plan would soon have outgrown its allocation.
type PlanPool struct{ bookPlans, otherPlans freelist.List[Plan] }

// bookPlanStorage has room for the lists of a command that uses a book.
type bookPlanStorage struct {
	legs       [1]leg
	wallets    [1]walletChange
	sessions   [1]sessionReference
	createdIDs [1]operationValue
	contents   [4]contentsHold
	items      [1]itemRow
}

// planStorage has room for the lists of a typical trade.
type planStorage struct {
	legs       [2]leg
	wallets    [2]walletChange
	sessions   [1]sessionReference
	contents   [8]contentsHold
	createdIDs [8]operationValue
	placements [8]operationValue
	attributes [256]byte
	shipments  [16]shipment
	cargo      [16]cargoItem
	items      [16]itemRow
	steps      [16]step
}

func newBookPlan() *Plan {
	allocated := new(struct {
		Plan
		storage bookPlanStorage
	})
	p, storage := &allocated.Plan, &allocated.storage
	p.legs, p.wallets, p.sessions, p.contents = storage.legs[:0], storage.wallets[:0], storage.sessions[:0], storage.contents[:0]
	p.items, p.vote.createdIDs, p.bookStorage = storage.items[:0], storage.createdIDs[:0], storage
	return p
}

func newPlan() *Plan {
	allocated := new(struct {
		Plan
		storage planStorage
	})
	p, storage := &allocated.Plan, &allocated.storage
	p.legs, p.wallets, p.sessions, p.contents = storage.legs[:0], storage.wallets[:0], storage.sessions[:0], storage.contents[:0]
	p.attributes, p.items, p.steps = storage.attributes[:0], storage.items[:0], storage.steps[:0]
	p.vote.createdIDs, p.vote.placements = storage.createdIDs[:0], storage.placements[:0]
	p.vote.shipments, p.vote.cargo = storage.shipments[:0], storage.cargo[:0]
	return p
}

func (p *PlanPool) getList(usesBook bool) *freelist.List[Plan] {
	if usesBook {
		return &p.bookPlans
	}
	return &p.otherPlans
}

// TakePlan returns a plan for c, whose content is unspecified.
func (p *PlanPool) TakePlan(c *command.Command) *Plan {
	if plan := p.getList(c.UsesBook()).Pop(); plan != nil {
		return plan
	}
	if c.UsesBook() {
		return newBookPlan()
	}
	return newPlan()
}

// FreePlan recycles plan, unless it has many items, which it would keep until its next use.
func (p *PlanPool) FreePlan(plan *Plan) {
	if len(plan.items)+len(plan.vote.cargo) <= 2*maxReusedPlanLength {
		p.getList(plan.bookStorage != nil).Push(plan)
	}
}

// Trim releases part of the plans that were not used since the previous call.
func (p *PlanPool) Trim() {
	p.bookPlans.Trim()
	p.otherPlans.Trim()
}

// PrefetchPlans starts to load the two plans that TakePlan will return next for a command whose UsesBook is usesBook: the
// second, and the lists of the first.
func (p *PlanPool) PrefetchPlans(usesBook bool) {
	if list := p.getList(usesBook); list.Peek(1) != nil {
		list.Peek(0).Prefetch()
		cpucache.Prefetch(list.Peek(1))
	}
}

// Prefetch starts to load the lists of a plan into the CPU cache, for its commit and its next use.
func (p *Plan) Prefetch() {
	if p.bookStorage != nil {
		cpucache.Prefetch(p.bookStorage)
		return
	}
	prefetchList(p.legs)
	prefetchList(p.wallets)
	prefetchList(p.items)
	prefetchList(p.steps)
	prefetchList(p.contents)
	prefetchList(p.sessions)
	prefetchList(p.attributes)
	prefetchList(p.vote.createdIDs)
	prefetchList(p.vote.shipments)
	prefetchList(p.vote.cargo)
	prefetchList(p.vote.placements)
}

func prefetchList[Element any](list []Element) {
	cpucache.PrefetchCapacity(list, max(len(list), typicalListLength))
}
