package checker

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// isDelivery reports whether effect settles goods for a delivery container.
func isDelivery(effect *meridianv1.Effect) bool {
	return effect.Type == payableSettled && effect.ContainerId != 0
}

// deferGoods expects that the goods which the actor gains from an order become payable, if the order has a container.
func (e *execution) deferGoods(b *book, container uint64, goods int64) {
	if container != 0 && goods > 0 {
		e.changes = append(e.changes, change{effectType: payableDeferred, book: b.id, account: e.step.action.Actor, container: container, quantity: goods})
		e.outcome.goods -= goods
	}
}

// checkDeliveries precedes the effects of the settlement s on a. Each delivery must have its stack, and no other stack
// may enter a container.
func (p *partition) checkDeliveries(s *step, a *account, effects []*meridianv1.Effect) {
	if !slices.ContainsFunc(effects, func(effect *meridianv1.Effect) bool { return effect.ContainerId != 0 }) {
		return
	}
	stacks := slices.DeleteFunc(slices.Clone(effects), func(effect *meridianv1.Effect) bool { return effect.Type != itemFromMarket })
	for _, settled := range effects {
		if !isDelivery(settled) {
			continue
		}
		takeStack := func(container uint64) bool {
			index := slices.IndexFunc(stacks, func(stack *meridianv1.Effect) bool {
				return getBookID(stack) == getBookID(settled) && stack.Quantity == settled.Quantity && stack.ContainerId == container
			})
			if index >= 0 {
				stacks = slices.Delete(stacks, index, index+1)
			}
			return index >= 0
		}
		mayEnter, mustEnter := p.canEnterContainer(a, settled.ContainerId, settled.Market)
		if isDelivered := mayEnter && takeStack(settled.ContainerId) || !mustEnter && takeStack(0); !isDelivered {
			p.reportStep(PromiseMatching, s, "no stack fits the delivery {%v}, which may enter its container: %t, and must: %t", settled, mayEnter, mustEnter)
		}
	}
	for _, stack := range stacks {
		if stack.ContainerId != 0 {
			p.reportStep(PromiseMatching, s, "no delivery puts the stack of {%v} into its container", stack)
		}
	}
}

// canEnterContainer reports whether a settlement of market may, and whether it must, put a stack into the item id of a.
func (p *partition) canEnterContainer(a *account, id uint64, market uint32) (mayEnter, mustEnter bool) {
	container, depth := a.getItems().find(id), 0
	for held := container; held != nil && depth < maxDepth; held = a.items.find(held.container) {
		depth++
	}
	if mayEnter = container != nil && depth < maxDepth; market != 0 {
		return mayEnter, mayEnter
	}
	mayEnter = mayEnter && !a.isCheckedOut(container, a.getLiveEpoch(p.locations))
	// The lease of a revoked session may have been live when the settlement began.
	return mayEnter, mayEnter && (a.session.location == 0 || !a.isCheckedOut(container, a.epoch))
}
