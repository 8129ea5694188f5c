package checker

import (
	"cmp"
	"slices"
	"sort"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// freeze is the state of an account from a freeze until the next unfreeze.
type freeze struct {
	// confirmation is the first successful response to any freeze of that interval, or nil.
	confirmation *call
	// isAfterUpgrade is set once a freeze has committed that must close the open orders.
	isAfterUpgrade bool
	orders         map[uint64]*frozenOrder
}

// frozenOrder is an order that was open when a freeze committed, and must be closed by its confirmation.
type frozenOrder struct {
	id, account    uint64
	book           bookID
	confirmation   *call
	closeTimestamp int64
}

// findConfirmation returns the first successful response to the freeze s, or nil. GetTransaction is not
// one: it shows a freeze from its commit.
func (v *verification) findConfirmation(s *step) (first *call) {
	for c := range v.requests.iterateChain(v.requests.findFirstIndex(v.requests.getRecordKey(s.record))) {
		if c.succeeded() && c.kind != callGetTransaction {
			first = selectFirstReturn(first, c)
		}
	}
	return first
}

func selectFirstReturn(left, right *call) *call {
	if left == nil || right != nil && right.returnTime < left.returnTime {
		return right
	}
	return left
}

func (p *partition) applyFreeze(s *step, a *account) {
	if a.freeze == nil {
		a.freeze = &freeze{orders: map[uint64]*frozenOrder{}}
	}
	confirmation := p.findConfirmation(s)
	a.freeze.confirmation = selectFirstReturn(a.freeze.confirmation, confirmation)
	a.freeze.isAfterUpgrade = a.freeze.isAfterUpgrade || s.isAfterUpgrade
	if !s.isAfterUpgrade || confirmation == nil {
		return
	}
	if a.lastTaker != nil && p.precedes(confirmation.returnTime, a.lastTaker.invokeTime) {
		p.reportStep(PromiseFreeze, s, "it succeeded before the start of %v, which filled an order of the account", p.describeCall(a.lastTaker))
	}
	for id, reference := range a.orders {
		if open := a.freeze.orders[id]; open != nil {
			open.confirmation = selectFirstReturn(open.confirmation, confirmation)
		} else if reference.remainder > 0 {
			a.freeze.orders[id] = &frozenOrder{id, a.id, reference.book, confirmation, never}
			p.frozenOrders = append(p.frozenOrders, a.freeze.orders[id])
		}
	}
}

func (p *partition) applyUnfreeze(s *step, a *account) {
	if a.freeze != nil && a.freeze.isAfterUpgrade && a.openCount > 0 {
		p.reportStep(PromiseFreeze, s, "account %d is unfrozen with %d open orders, expected the freeze to have closed them", a.id, a.openCount)
	}
	a.freeze = nil
}

// checkFrozenOrderEffect follows applyOrderEffect.
func (p *partition) checkFrozenOrderEffect(s *step, a *account, effect *meridianv1.Effect) {
	if effect.Type == orderFilled && s.call != nil && (a.lastTaker == nil || a.lastTaker.invokeTime < s.invokeTime) {
		a.lastTaker = s.call
	}
	if a.freeze == nil {
		if s.record.Kind == kindFreezeCancellation {
			p.reportStep(PromiseFreeze, s, "it closes order %d of account %d, which is not frozen", effect.OrderId, a.id)
		}
		return
	}
	if open := a.freeze.orders[effect.OrderId]; open != nil && a.orders[effect.OrderId].remainder <= 0 {
		open.closeTimestamp = s.timestamp
	}
	switch confirmation := a.freeze.confirmation; {
	case !s.isAfterUpgrade:
	case effect.Type == orderRested:
		p.reportStep(PromiseFreeze, s, "order %d of the frozen account %d comes to rest", effect.OrderId, a.id)
	case effect.Type == orderFilled && confirmation != nil && p.precedes(confirmation.returnTime, s.invokeTime):
		p.reportStep(PromiseFreeze, s, "it fills order %d of account %d, and was sent after the success of the freeze %v",
			effect.OrderId, a.id, p.describeCall(confirmation))
	}
}

// checkFrozenOrders runs after the replay. A read of a book that is sent after the confirmation of a freeze
// must have a timestamp at which the account's orders are closed. The final reads cover every book.
func (r *replay) checkFrozenOrders() {
	var orders []*frozenOrder
	for _, p := range r.partitions {
		orders = append(orders, p.frozenOrders...)
	}
	slices.SortFunc(orders, func(left, right *frozenOrder) int {
		return cmp.Or(cmp.Compare(left.confirmation.returnTime, right.confirmation.returnTime), cmp.Compare(left.id, right.id))
	})
	// Each list keeps only the orders that close later than all that were confirmed before. Book 0 has all books.
	lists := map[bookID][]*frozenOrder{}
	for _, open := range orders {
		for _, id := range [...]bookID{0, open.book} {
			if list := lists[id]; len(list) == 0 || list[len(list)-1].closeTimestamp < open.closeTimestamp {
				lists[id] = append(list, open)
			}
		}
	}
	findOpenOrder := func(c *call, id bookID, timestamp int64) *frozenOrder {
		list := lists[id]
		count := sort.Search(len(list), func(index int) bool { return !r.precedes(list[index].confirmation.returnTime, c.invokeTime) })
		if count == 0 || list[count-1].closeTimestamp <= timestamp {
			return nil
		}
		return list[count-1]
	}
	checkBook := func(c *call, view *meridianv1.BookView, timestamp int64) {
		if open := findOpenOrder(c, getBookID(view), timestamp); open != nil && view != nil {
			r.reportCall(PromiseFreeze, c, "order %d of account %d is open for a read that was sent after the success of the freeze %v",
				open.id, open.account, r.describeCall(open.confirmation))
		}
	}
	runRanges(r.parallelism, 0, len(r.records.calls), func(_, start, end int) {
		for index := start; index < end && len(orders) > 0; index++ {
			c := &r.records.calls[index]
			if c.kind != callRead && c.kind != callListOrders || !c.succeeded() || findOpenOrder(c, 0, c.timestamp) == nil && c.kind == callRead {
				continue
			}
			response := r.records.getResponse(c)
			checkBook(c, response.GetRead().GetBook(), c.timestamp)
			for _, listed := range response.GetOrders().GetBooks() {
				checkBook(c, listed.Book, listed.Timestamp)
			}
		}
	})
}
