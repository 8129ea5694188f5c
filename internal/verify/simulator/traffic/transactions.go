package traffic

import (
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func (c *Clients) sendTransaction(actor *account, transaction *meridianv1.Transaction, others ...*account) {
	transaction.Reason = c.random.Uint32N(3)
	c.sendAction(actor, &meridianv1.Action{Body: &meridianv1.Action_Transaction{Transaction: transaction}}, others...)
}

func newTransaction(kind string, operations ...*meridianv1.Operation) *meridianv1.Transaction {
	return &meridianv1.Transaction{Kind: kind, Operations: operations}
}

func (c *Clients) sendLoot(a *account) {
	c.sendTransaction(a, newTransaction("loot", c.drawMintItem(a), c.drawMintMoney(a)))
}

func (c *Clients) sendPayment(a *account) {
	c.sendTransaction(a, newTransaction("payment", c.drawPay(a, c.drawOtherAccount(a))))
}

// sendTrade gives an item away, and takes money or an item for it if the actor may.
func (c *Clients) sendTrade(seller *account) {
	buyer, item := c.drawOtherAccount(seller), c.drawItem(seller, nil)
	trade := newTransaction("trade", newMove(&meridianv1.MoveItem{Account: seller.id, ItemId: item.Id, ToAccount: buyer.id}))
	if c.drawChance(0.3) {
		condition := &meridianv1.ItemPrecondition{Account: seller.id, ItemId: item.Id, Version: &item.Version, Quantity: &item.Quantity}
		if item.ContentsVersion != 0 && c.drawChance(0.7) {
			condition.ContentsVersion = &item.ContentsVersion
		}
		trade.Preconditions = []*meridianv1.Precondition{{Body: &meridianv1.Precondition_Item{Item: condition}}}
	}
	if isSameHolder(seller, buyer) {
		trade.Operations = append(trade.Operations, c.drawPay(buyer, seller))
		if c.drawChance(0.3) {
			trade.Operations[1] = c.drawMoveItem(buyer, seller, true)
		}
	}
	c.sendTransaction(seller, trade, buyer)
	// The buyer may pass the item on, or back, before the seller's shard has applied the decision.
	if c.drawChance(0.3) {
		buyer.items = append(buyer.items[:len(buyer.items):len(buyer.items)], item)
		c.runAfter(c.Environment.DrawDuration(0, 12*time.Millisecond), func() {
			returned := newTransaction("trade", newMove(&meridianv1.MoveItem{Account: buyer.id, ItemId: item.Id, ToAccount: seller.id}))
			c.sendTransaction(buyer, returned)
		})
	}
}

// isSameHolder reports whether one caller can take from both accounts: a service, or the instance that holds both.
func isSameHolder(first, second *account) bool {
	firstLease, secondLease := first.getLiveLease(), second.getLiveLease()
	return firstLease == nil || secondLease != nil && firstLease.session.EqualVT(secondLease.session)
}

// sendPayout pays many accounts, on any number of shards.
func (c *Clients) sendPayout(payer *account) {
	payout := newTransaction("payout", c.drawMintMoney(payer))
	for _, a := range c.accounts {
		if a != payer && c.drawChance(0.5) {
			payout.Operations = append(payout.Operations, c.drawPay(payer, a))
		}
	}
	if len(payout.Operations) > 1 && c.drawChance(0.3) {
		// The mint and the first payment cancel out.
		mint, pay := payout.Operations[0].GetMintMoney(), payout.Operations[1].GetPay()
		pay.Currency, pay.Amount = mint.Currency, mint.Amount
	}
	c.sendTransaction(payer, payout)
}

// sendKill drops an item into a new wreck that a location owns, and burns another.
func (c *Clients) sendKill(victim *account) {
	owner := c.drawOtherAccount(victim)
	kill := newTransaction("kill",
		&meridianv1.Operation{Body: &meridianv1.Operation_MintItem{MintItem: &meridianv1.MintItem{Account: owner.id, Type: itemTypeCount, Quantity: 1}}},
		c.drawBurnItem(victim),
		newMove(&meridianv1.MoveItem{Account: victim.id, ItemId: c.drawItem(victim, nil).Id, ToAccount: owner.id, ContainerOperation: 1}))
	kill.RelatedAccounts, kill.Metadata = []uint64{c.drawAccount().id}, []byte("killmail")
	c.sendTransaction(victim, kill)
}

// sendRandomTransaction combines operations of any type on up to three accounts.
func (c *Clients) sendRandomTransaction(actor *account) {
	second, third := c.drawOtherAccount(actor), c.drawOtherAccount(actor)
	transaction := newTransaction("random")
	for range 1 + c.random.IntN(3) {
		source, destination := actor, []*account{actor, second, third}[c.random.IntN(3)]
		if isSameHolder(actor, second) && c.drawChance(0.3) {
			source = second
		}
		mayUseDestination := destination == actor || destination == second && isSameHolder(actor, second)
		transaction.Operations = append(transaction.Operations, c.drawOperation(source, destination, mayUseDestination))
	}
	if c.drawChance(0.1) {
		condition := &meridianv1.ClaimPrecondition{Account: actor.id, Key: 1 + c.random.Uint64N(claimKeyCount), Holder: c.random.Uint64N(2)}
		transaction.Preconditions = []*meridianv1.Precondition{{Body: &meridianv1.Precondition_Claim{Claim: condition}}}
	}
	c.sendTransaction(actor, transaction, second)
}

func (c *Clients) drawOperation(source, destination *account, mayUseDestination bool) *meridianv1.Operation {
	item := c.drawItem(source, nil)
	switch c.random.IntN(11) {
	case 0:
		return c.drawMintItem(source)
	case 1:
		return c.drawBurnItem(source)
	case 2, 3:
		split := &meridianv1.SplitItem{Account: source.id, ItemId: item.Id, Quantity: 1 + c.random.Int64N(item.Quantity/2+1), ToAccount: destination.id}
		return &meridianv1.Operation{Body: &meridianv1.Operation_SplitItem{SplitItem: split}}
	case 4:
		other := c.drawItem(source, func(other *meridianv1.Item) bool { return other.Type == item.Type && other != item })
		merge := &meridianv1.MergeItems{Account: source.id, ItemId: item.Id, SourceItemId: other.Id}
		return &meridianv1.Operation{Body: &meridianv1.Operation_MergeItems{MergeItems: merge}}
	case 5:
		set := &meridianv1.SetAttributes{Account: source.id, ItemId: item.Id, Attributes: []byte("attributes")[:c.random.IntN(3)*5]}
		return &meridianv1.Operation{Body: &meridianv1.Operation_SetAttributes{SetAttributes: set}}
	case 6:
		burn := &meridianv1.BurnMoney{Account: source.id, Currency: c.drawCurrency(), Amount: c.drawAmount()}
		return &meridianv1.Operation{Body: &meridianv1.Operation_BurnMoney{BurnMoney: burn}}
	case 7:
		claim := &meridianv1.SetClaim{Account: source.id, Key: 1 + c.random.Uint64N(claimKeyCount), Holder: c.random.Uint64N(2)}
		return &meridianv1.Operation{Body: &meridianv1.Operation_SetClaim{SetClaim: claim}}
	default:
		return c.drawMoveItem(source, destination, mayUseDestination)
	}
}

func newMove(move *meridianv1.MoveItem) *meridianv1.Operation {
	return &meridianv1.Operation{Body: &meridianv1.Operation_MoveItem{MoveItem: move}}
}

// drawContainerID returns an item of a, or 0 for the top level.
func (c *Clients) drawContainerID(a *account) uint64 {
	if c.drawChance(0.6) {
		return 0
	}
	return c.drawItem(a, func(item *meridianv1.Item) bool { return item.Type == itemTypeCount }).Id
}

func (c *Clients) drawMoveItem(source, destination *account, mayUseContainer bool) *meridianv1.Operation {
	move := &meridianv1.MoveItem{Account: source.id, ItemId: c.drawItem(source, nil).Id, ToAccount: destination.id}
	if mayUseContainer {
		move.ContainerId = c.drawContainerID(destination)
	}
	return newMove(move)
}

func (c *Clients) drawMintItem(a *account) *meridianv1.Operation {
	mint := &meridianv1.MintItem{Account: a.id, Type: 1 + c.random.Uint32N(itemTypeCount), Quantity: c.drawAmount(), ContainerId: c.drawContainerID(a)}
	return &meridianv1.Operation{Body: &meridianv1.Operation_MintItem{MintItem: mint}}
}

func (c *Clients) drawBurnItem(a *account) *meridianv1.Operation {
	item := c.drawItem(a, nil)
	burn := &meridianv1.BurnItem{Account: a.id, ItemId: item.Id, All: c.drawChance(0.5)}
	if !burn.All {
		burn.Quantity = 1 + c.random.Int64N(item.Quantity)
	}
	return &meridianv1.Operation{Body: &meridianv1.Operation_BurnItem{BurnItem: burn}}
}

func (c *Clients) drawMintMoney(a *account) *meridianv1.Operation {
	mint := &meridianv1.MintMoney{Account: a.id, Currency: c.drawCurrency(), Amount: c.drawAmount()}
	return &meridianv1.Operation{Body: &meridianv1.Operation_MintMoney{MintMoney: mint}}
}

func (c *Clients) drawPay(payer, payee *account) *meridianv1.Operation {
	pay := &meridianv1.Pay{Account: payer.id, ToAccount: payee.id, Currency: c.drawCurrency(), Amount: c.drawAmount()}
	return &meridianv1.Operation{Body: &meridianv1.Operation_Pay{Pay: pay}}
}
