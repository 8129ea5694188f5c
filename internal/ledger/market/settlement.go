package market

import (
	"fmt"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/command/effect"
)

// minPayableOperationCount is the room that a payable needs in a settlement: its proceeds, its markers
// and one closed order.
const minPayableOperationCount = 3

// BuildSettlement replaces c with a settlement of the oldest payables of destination, which must have
// some. It changes nothing, so an aborted settlement needs no cleanup. At most one settlement for each
// destination may be undecided.
func (m *Market) BuildSettlement(destination command.ShardID, c *command.Command) {
	c.Reset()
	c.Type = command.TypeSettlement
	entries, hasSeveralBooks := m.queues[destination].getEntries(), false
	var encoder reportEncoder
	for index := range entries {
		if len(c.Legs) == command.MaxAccountCount || len(c.Operations)+minPayableOperationCount > command.MaxOperationCount {
			return
		}
		entry := &entries[index]
		t := entry.getTrader()
		if t == nil {
			continue
		}
		reports, fits := encoder.encodeReports(entry.book, t)
		if !fits {
			return
		}
		// The traders of one book are distinct accounts.
		hasSeveralBooks = hasSeveralBooks || entry.book != entries[0].book
		if !hasSeveralBooks || !slices.ContainsFunc(c.Legs, func(leg command.Leg) bool { return leg.Account == t.account }) {
			c.Legs = append(c.Legs, command.Leg{Account: t.account, Deposit: true})
		}
		entry.book.appendOperations(t, reports, c)
	}
}

func (b *book) appendOperations(t *trader, reports []byte, c *command.Command) {
	appendOperation := func(operationType command.OperationType, amount int64, key uint64) {
		c.Operations = append(c.Operations, command.NewBookOperation(operationType, b.id, t.account, amount, key))
	}
	// A payable leaves its queue only through an operation. One is empty if the fee took all the proceeds of a partial fill.
	isEmpty := t.payable == payable{} && t.closedOrders.first == noIndex
	if !t.money.IsZero() || !t.goods.IsZero() || len(reports) > 0 || isEmpty && b.market.entryVersion >= command.EntryVersion4 {
		appendOperation(command.OperationSettle, t.money.Saturate(), uint64(t.goods.Saturate()))
		c.Operations[len(c.Operations)-1].Attributes = reports
	}
	// The account's index must lead to this book until the last of the proceeds is delivered.
	if t.hasDeliveries && !b.appendDeliveries(t, c) || !t.money.FitsInt64() || !t.goods.FitsInt64() {
		return
	}
	if t.markerCount > 0 {
		appendOperation(command.OperationCloseOrder, int64(t.markerCount), 0)
	}
	for index := t.closedOrders.first; index != noIndex && len(c.Operations) < command.MaxOperationCount; {
		o := b.orders.at(index)
		appendOperation(command.OperationCloseOrder, 0, o.id)
		index = o.links[traderLinks].next
	}
}

// CommitSettlement subtracts the amounts of c, which BuildSettlement made, from the payables.
// acceptedMoney has, for each operation, the money that the wallet took. A payable whose money was not
// all accepted is set aside until RetryPayables. One that has grown meanwhile goes to the end of its queue.
func (m *Market) CommitSettlement(c *command.Command, acceptedMoney []int64, effects *effect.List) {
	for start, end := 0, 0; start < len(c.Operations); start = end {
		first := &c.Operations[start]
		for end < len(c.Operations) && c.Operations[end].Account == first.Account && c.Operations[end].BookID() == first.BookID() {
			end++
		}
		b := m.findBook(first.BookID())
		m.beginChange(b)
		b.settlePayable(c.Operations[start:end], acceptedMoney[start], c.Number, effects)
		m.finishChange(b)
	}
}

// DeferPayables takes the payables that c has for accounts out of their queue until RetryPayables. BuildSettlement
// made c, which will not commit.
func (m *Market) DeferPayables(c *command.Command, accounts []uint64) {
	for index := range c.Operations {
		if operation := &c.Operations[index]; slices.Contains(accounts, operation.Account) {
			b := m.findBook(operation.BookID())
			if traderIndex := b.findTrader(operation.Account); !b.traders.at(traderIndex).isSetAside {
				m.beginChange(b)
				b.dequeuePayable(traderIndex).isSetAside = true
				b.enqueuePayable(traderIndex)
				m.finishChange(b)
			}
		}
	}
}

// settlePayable applies the operations of one trader, of which only the first can deliver money. builtAt is the shard's clock
// when the settlement was built, or 0.
func (b *book) settlePayable(operations []command.Operation, acceptedMoney int64, builtAt uint64, effects *effect.List) {
	account := operations[0].Account
	traderIndex := b.findTrader(account)
	if traderIndex == noIndex || b.traders.at(traderIndex).sequence == 0 {
		panic(fmt.Sprintf("market: settlement of account %d, which has no payable in the book of %v", account, b.id))
	}
	t := b.dequeuePayable(traderIndex)
	for index := range operations {
		switch operation := &operations[index]; {
		case operation.Container != 0:
			b.settleDelivery(t, operation, builtAt, effects)
		case operation.Type == command.OperationSettle:
			b.subtractProceeds(t, acceptedMoney, int64(operation.Key), builtAt, effects)
			b.settleReports(t, operation.Attributes)
			if acceptedMoney < operation.Amount {
				// The account adds a marker of its own when it refuses money.
				t.isSetAside = true
				t.markerCount++
			}
		case operation.Key == 0:
			t.markerCount -= uint32(operation.Amount)
		default:
			b.removeNotice(t, operation.Key)
		}
	}
	if t.payable != (payable{}) || t.closedOrders.first != noIndex || t.reports.first != noIndex {
		b.enqueuePayable(traderIndex)
	}
	b.releaseTraderIfEmpty(traderIndex)
}

func (b *book) subtractProceeds(t *trader, money, goods int64, builtAt uint64, effects *effect.List) {
	t.money.Subtract(money)
	t.goods.Subtract(goods)
	if money != 0 || goods != 0 {
		settled := b.addEffect(effects, meridianv1.EffectType_EFFECT_TYPE_PAYABLE_SETTLED, t.account)
		if settled.Amount, settled.Quantity = money, goods; goods != 0 {
			settled.Key = builtAt
		}
	}
}

// removeNotice deletes the trader's first closed order, which must be orderID.
func (b *book) removeNotice(t *trader, orderID uint64) {
	index := t.closedOrders.first
	if index == noIndex || b.orders.at(index).id != orderID {
		panic(fmt.Sprintf("market: settlement of order %d, which is not the first closed order of account %d in the book of %v", orderID, t.account, b.id))
	}
	b.orderRows.markDeleted(index, b.orders.at(index).sequence)
	b.removeFromList(&t.closedOrders, traderLinks, index)
	b.orders.release(b.market.memory, index)
}
