package traffic

import (
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// itemName is how an operation names an item: by its ID, or by the 1-based index of the operation that creates it.
type itemName struct {
	id        uint64
	operation uint32
}

// sendComposedTransaction applies several operations to a few items of actor, and to those that it creates from them.
func (c *Clients) sendComposedTransaction(actor *account) {
	first := c.drawItem(actor, func(item *meridianv1.Item) bool { return item.Quantity > 4 })
	similar := c.drawItem(actor, func(item *meridianv1.Item) bool { return item.Type == first.Type && item != first })
	names := []itemName{{id: first.Id}, {id: similar.Id}, {id: c.drawItem(actor, nil).Id}}
	drawName := func() itemName { return names[len(names)-1-c.random.IntN(1+c.random.IntN(len(names)))] }
	transaction := newTransaction("composed")
	for index := range 2 + c.random.Uint32N(4) {
		subject, container, destination := drawName(), itemName{}, actor.id
		if c.drawChance(0.3) {
			destination = c.drawOtherAccount(actor).id
		} else if c.drawChance(0.6) {
			container = drawName()
		}
		operation := new(meridianv1.Operation)
		switch c.random.IntN(9) {
		case 0, 1:
			operation.Body = &meridianv1.Operation_MintItem{MintItem: &meridianv1.MintItem{
				Account: actor.id, Type: first.Type, Quantity: 9, ContainerId: container.id, ContainerOperation: container.operation,
			}}
			names = append(names, itemName{operation: index + 1})
		case 2, 3:
			operation.Body = &meridianv1.Operation_SplitItem{SplitItem: &meridianv1.SplitItem{
				Account: actor.id, ItemId: subject.id, ItemOperation: subject.operation, Quantity: 1 + c.random.Int64N(3),
				ToAccount: destination, ContainerId: container.id, ContainerOperation: container.operation,
			}}
			if destination == actor.id {
				names = append(names, itemName{operation: index + 1})
			}
		case 4:
			operation.Body = &meridianv1.Operation_MergeItems{MergeItems: &meridianv1.MergeItems{
				Account: actor.id, ItemId: first.Id, SourceItemId: subject.id, SourceOperation: subject.operation,
			}}
		case 5:
			operation.Body = &meridianv1.Operation_SetAttributes{SetAttributes: &meridianv1.SetAttributes{
				Account: actor.id, ItemId: subject.id, ItemOperation: subject.operation, Attributes: []byte("name")[:4*c.random.IntN(2)],
			}}
		case 6:
			operation.Body = &meridianv1.Operation_BurnItem{BurnItem: &meridianv1.BurnItem{
				Account: actor.id, ItemId: subject.id, ItemOperation: subject.operation, All: true, WithContents: c.drawChance(0.8),
			}}
		default:
			operation = newMove(&meridianv1.MoveItem{
				Account: actor.id, ItemId: subject.id, ItemOperation: subject.operation,
				ToAccount: destination, ContainerId: container.id, ContainerOperation: container.operation,
			})
		}
		transaction.Operations = append(transaction.Operations, operation)
	}
	c.sendTransaction(actor, transaction)
}

// burnAroundCheckedOutItem checks out one item without its container, which a service then tries to burn with its contents.
func (c *Clients) burnAroundCheckedOutItem(owner *account) {
	content, session := c.drawItem(owner, func(item *meridianv1.Item) bool { return item.ContainerId != 0 }), c.drawLocation().session
	if content.ContainerId == 0 || session == nil {
		return
	}
	checkout := &meridianv1.Checkout{ItemIds: []uint64{content.Id}}
	if replaced := owner.getLiveLease(); replaced != nil {
		checkout.ReplaceEpoch = replaced.epoch
	}
	c.startAction(owner, &meridianv1.Action{Session: session, Body: &meridianv1.Action_Checkout{Checkout: checkout}}, 1)
	burn := &meridianv1.BurnItem{Account: owner.id, ItemId: content.ContainerId, All: true, WithContents: true}
	removal := newTransaction("support", &meridianv1.Operation{Body: &meridianv1.Operation_BurnItem{BurnItem: burn}})
	c.runSoon(func() {
		c.startAction(owner, &meridianv1.Action{Body: &meridianv1.Action_Transaction{Transaction: removal}}, 1)
	})
}

// sendChargeback burns up to more than a wallet usually holds, while payments to and from it are in flight.
func (c *Clients) sendChargeback(debtor *account) {
	other := c.drawOtherAccount(debtor)
	burn := &meridianv1.BurnMoney{Account: debtor.id, Currency: c.drawCurrency(), Amount: 1 + c.random.Int64N(5000), UpTo: true}
	chargeback := newTransaction("chargeback",
		c.drawPay(debtor, other), &meridianv1.Operation{Body: &meridianv1.Operation_BurnMoney{BurnMoney: burn}}, c.drawMintMoney(debtor), c.drawMintMoney(other))
	chargeback.Operations = chargeback.Operations[c.random.IntN(2) : 2+c.random.IntN(3)]
	actor := []*account{debtor, other}[c.random.IntN(2)]
	c.runSoon(func() {
		c.startAction(actor, &meridianv1.Action{Body: &meridianv1.Action_Transaction{Transaction: chargeback}}, c.random.IntN(4))
	})
	c.runSoon(func() { c.sendPayout(other) })
	c.runSoon(func() { c.sendPayment(debtor) })
}

// sendTimedPayment pays on up to three shards, with a time bound at about the instant of its commit.
func (c *Clients) sendTimedPayment(payer *account) {
	payment := newTransaction("timed", c.drawMintMoney(payer), c.drawMintMoney(c.drawAccount()), c.drawMintMoney(c.drawAccount()))
	window, bound := new(meridianv1.TimePrecondition), c.Environment.WallTime()+int64(c.Environment.DrawDuration(0, 30*time.Millisecond))
	if c.drawChance(0.5) {
		window.StartTime = bound
	} else {
		window.EndTime = bound
	}
	payment.Preconditions = []*meridianv1.Precondition{{Body: &meridianv1.Precondition_Time{Time: window}}}
	c.sendTransaction(payer, payment)
}
