package traffic

import (
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// containerState is what a precondition on an item's contents names.
type containerState struct{ itemID, version, contentsVersion uint64 }

// findItem returns the item of a, as last seen, or nil.
func (a *account) findItem(itemID uint64) *meridianv1.Item {
	if index := slices.IndexFunc(a.items, func(item *meridianv1.Item) bool { return item.Id == itemID }); index >= 0 {
		return a.items[index]
	}
	return nil
}

// checkContentsVersions requires that all reads of a container in one state show the same contents. view
// is that of a.items.
func (c *Clients) checkContentsVersions(a *account, view *meridianv1.AccountView) {
	if view.HasMoreItems {
		return
	}
	if a.seenContents == nil {
		a.seenContents = map[containerState]uint64{}
	}
	checksums := map[uint64]uint64{}
	for _, item := range a.items {
		for container := item; container != nil && container.ContainerId != 0; container = a.findItem(container.ContainerId) {
			checksums[container.ContainerId] += (2*item.Id + 1) * item.Version
		}
	}
	for _, item := range a.items {
		state := containerState{item.Id, item.Version, item.ContentsVersion}
		if checksum, isSeen := a.seenContents[state]; isSeen && checksum != checksums[item.Id] {
			c.Fail("account %d: two reads show item {%v} with different contents", a.id, item)
		}
		a.seenContents[state] = checksums[item.Id]
	}
}

// raceContentsChange changes an item in a container, at about the time of a transaction that requires
// the container's contents to be unchanged, and of a read of that container.
func (c *Clients) raceContentsChange(seller *account) {
	buyer, inner := c.drawOtherAccount(seller), c.drawItem(seller, func(item *meridianv1.Item) bool { return item.ContainerId != 0 })
	container := seller.findItem(inner.ContainerId)
	if container == nil {
		return
	}
	if outer := seller.findItem(container.ContainerId); outer != nil && c.drawChance(0.7) {
		container = outer
	}
	trade := newTransaction("trade", c.drawPay(seller, buyer))
	if c.drawChance(0.5) {
		trade.Operations[0] = newMove(&meridianv1.MoveItem{Account: seller.id, ItemId: container.Id, ToAccount: buyer.id})
	}
	condition := &meridianv1.ItemPrecondition{
		Account: seller.id, ItemId: container.Id, Version: &container.Version, ContentsVersion: &container.ContentsVersion,
	}
	trade.Preconditions = []*meridianv1.Precondition{{Body: &meridianv1.Precondition_Item{Item: condition}}}
	c.runSoon(func() { c.sendTransaction(seller, trade) })
	c.runSoon(func() { c.changeContainedItem(seller, inner) })
	c.runSoon(func() { c.readItem(seller, container.Id) })
}

// changeContainedItem sells from item, mints into it, or moves it out of its container.
func (c *Clients) changeContainedItem(owner *account, item *meridianv1.Item) {
	switch c.random.IntN(3) {
	case 0:
		order := &meridianv1.PlaceOrder{Commodity: min(item.Type, commodityCount), Side: meridianv1.Side_SIDE_SELL, Price: c.drawPrice(), Quantity: 1, ItemId: item.Id}
		c.sendAction(owner, &meridianv1.Action{Body: &meridianv1.Action_PlaceOrder{PlaceOrder: order}})
	case 1:
		mint := c.drawMintItem(owner)
		mint.GetMintItem().ContainerId = item.Id
		c.sendTransaction(owner, newTransaction("loot", mint, c.drawPay(owner, c.drawOtherAccount(owner))))
	default:
		c.sendTransaction(owner, newTransaction("unload", newMove(&meridianv1.MoveItem{Account: owner.id, ItemId: item.Id, ToAccount: c.drawAccount().id})))
	}
}

// loadCheckedOutContainer moves an item that is not checked out into one that is, or returns an item in a
// container. At about that time a service tries to take the item, and a client reads it.
func (c *Clients) loadCheckedOutContainer(a *account) {
	ship := c.drawItem(a, func(item *meridianv1.Item) bool { return item.CheckedOut })
	cargo := c.drawItem(a, func(item *meridianv1.Item) bool { return !item.CheckedOut })
	switch {
	case !ship.CheckedOut:
		return
	case cargo.CheckedOut:
		cargo = c.drawItem(a, func(item *meridianv1.Item) bool { return item.ContainerId != 0 })
		c.sendAction(a, &meridianv1.Action{Body: &meridianv1.Action_Return{Return: &meridianv1.Return{ItemIds: []uint64{cargo.Id}}}})
	default:
		load := newMove(&meridianv1.MoveItem{Account: a.id, ItemId: cargo.Id, ContainerId: ship.Id})
		c.sendTransaction(a, newTransaction("load", load, c.drawPay(a, c.drawOtherAccount(a))))
	}
	target := c.drawItem(a, func(item *meridianv1.Item) bool { return item == cargo || item.ContainerId == cargo.Id })
	removal := newTransaction("support", newMove(&meridianv1.MoveItem{Account: a.id, ItemId: target.Id, ToAccount: c.drawOtherAccount(a).id}))
	c.runSoon(func() {
		c.startAction(a, &meridianv1.Action{Body: &meridianv1.Action_Transaction{Transaction: removal}}, c.random.IntN(4))
	})
	c.runSoon(func() { c.readItem(a, target.Id) })
}

// runSoon calls send within about the duration of a transaction across shards.
func (c *Clients) runSoon(send func()) {
	c.runAfter(c.Environment.DrawDuration(0, 12*time.Millisecond), send)
}

func (c *Clients) readItem(a *account, itemID uint64) {
	c.sendRead(&meridianv1.Read{Accounts: []*meridianv1.AccountQuery{{Account: a.id, ItemIds: []uint64{itemID}}}}, 0)
}
