package traffic

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// The item types from 1 to commodityCount have books. One more type has none.
const (
	commodityCount = 2
	itemTypeCount  = commodityCount + 1
	claimKeyCount  = 2
)

// account is what the clients last learned of an account.
type account struct {
	id     uint64
	items  []*meridianv1.Item
	orders []*meridianv1.OrderReference
	// leases lists every lease that the account has had, oldest first. Only the last can be live.
	leases      []*lease
	isLeaseLive bool
	// seenContents has the checksum of the contents that each state of an item was read with.
	seenContents map[containerState]uint64
}

type lease struct {
	session *meridianv1.Session
	epoch   uint64
}

func (a *account) getLiveLease() *lease {
	if !a.isLeaseLive {
		return nil
	}
	return a.leases[len(a.leases)-1]
}

func (a *account) learnLease(session *meridianv1.Session, epoch uint64) {
	if len(a.leases) == 0 || a.leases[len(a.leases)-1].epoch < epoch {
		a.leases = append(a.leases, &lease{session, epoch})
	}
	a.isLeaseLive = true
}

// drawLease usually returns the live lease or nil if there is none, and sometimes a stale one or nil.
func (c *Clients) drawLease(a *account) *lease {
	switch {
	case len(a.leases) > 0 && c.drawChance(0.05):
		return a.leases[c.random.IntN(len(a.leases))]
	case c.drawChance(0.1):
		return nil
	default:
		return a.getLiveLease()
	}
}

func (c *Clients) drawAccount() *account { return c.accounts[c.random.IntN(len(c.accounts))] }

func (c *Clients) drawOtherAccount(excluded *account) *account {
	for {
		if other := c.drawAccount(); other != excluded {
			return other
		}
	}
}

// drawItem returns an item that a was last seen to own, preferring one that satisfies isPreferred, which
// may be nil. If a owned none, it returns an item that does not exist.
func (c *Clients) drawItem(a *account, isPreferred func(*meridianv1.Item) bool) *meridianv1.Item {
	if len(a.items) == 0 {
		return &meridianv1.Item{Id: command.MakeItemID(command.AccountSlot(a.id), 1<<40), Type: 1, Quantity: 2, Version: 1}
	}
	offset := c.random.IntN(len(a.items))
	for index := range a.items {
		if item := a.items[(offset+index)%len(a.items)]; isPreferred == nil || isPreferred(item) {
			return item
		}
	}
	return a.items[offset]
}

func (c *Clients) drawItemIDs(a *account) []uint64 {
	ids := []uint64{c.drawItem(a, nil).Id, c.drawItem(a, nil).Id}
	return slices.Compact(ids)
}

func (c *Clients) learnFromResult(a *action) {
	result := a.result.GetAction()
	switch {
	case a.body.GetPublishCatalog() != nil:
		return
	case result == nil:
	case a.body.GetCheckout() != nil:
		a.actor.learnLease(a.body.Session, result.Epoch)
	case a.body.GetFreezeAccount().GetFrozen():
		c.tradeWithFrozenAccount(a)
	case a.body.GetReturn().GetRelease():
		a.actor.isLeaseLive = false
	case a.body.GetPlaceOrder() != nil && result.Order.GetRestingQuantity() > 0:
		order := a.body.GetPlaceOrder()
		a.actor.orders = append(a.actor.orders, &meridianv1.OrderReference{Market: order.Market, Commodity: order.Commodity, OrderId: result.Order.OrderId})
	}
	// A read right after an acknowledgement is the one that a participant or a deposed leader can get wrong.
	if !c.isStopped && c.drawChance(0.4) {
		c.refreshAccount(a.actor)
	}
	if operations := a.body.GetTransaction().GetOperations(); !c.isStopped && len(operations) > 0 && c.drawChance(0.4) {
		last := operations[len(operations)-1]
		c.refreshAccount(c.findAccount(max(last.GetPay().GetToAccount(), last.GetMoveItem().GetToAccount(), last.GetSplitItem().GetToAccount()), a.actor))
	}
}

func (c *Clients) findAccount(id uint64, fallback *account) *account {
	if index := slices.IndexFunc(c.accounts, func(a *account) bool { return a.id == id }); index >= 0 {
		return c.accounts[index]
	}
	return fallback
}

func (c *Clients) importAccount(a *account) {
	items := &meridianv1.ItemColumns{Types: []uint32{3, 1, 2, 1, 2}, Quantities: []int64{1, 20, 20, 200, 200}, ContainerIndexes: []uint32{0, 1, 1, 0, 0}}
	addItem := func(itemType, container uint32) {
		items.Types, items.Quantities, items.ContainerIndexes = append(items.Types, itemType), append(items.Quantities, 5), append(items.ContainerIndexes, container)
	}
	if c.drawChance(0.15) {
		// Moving this chain of containers into another item exceeds the depth limit.
		for container := uint32(1); len(items.Types) < 4+command.MaxContainerDepth; container = uint32(len(items.Types)) {
			addItem(itemTypeCount, container)
		}
	} else if a == c.accounts[0] && c.drawChance(0.1) {
		// The account is about to outgrow one page of storage.
		for range 245 {
			addItem(1, c.random.Uint32N(2))
		}
	}
	imported := &meridianv1.ImportAccount{Wallets: []*meridianv1.Wallet{{Currency: command.MarketCurrency, Balance: 2000}}, Items: items}
	c.startAction(a, &meridianv1.Action{Body: &meridianv1.Action_ImportAccount{ImportAccount: imported}}, unlimitedRetries)
}
