package bot

import (
	"cmp"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/bench/workload"
)

func (h *host) sendRead(source *hostStream, kind workload.Kind) {
	if kind == workload.ReadTradeParties {
		h.dueTradeReadCount++
		return
	}
	if h.refuseIfBlocked(source, kind) {
		return
	}
	subject := source.roster.draw(h.random)
	if kind == workload.ReadItem && h.lastMovedItemID == 0 {
		kind = workload.ReadInventoryPage // No trade has committed yet.
	}
	c, builder, parameters := h.newCall(kind, subject.account), h.builder, &h.world.Reads
	builder.beginRead()
	switch kind {
	case workload.ReadWallet:
		c.Actor = cmp.Or(source.hotAccount, c.Actor)
		builder.addAccountQuery(c.Actor).Wallets = true
	case workload.ReadBookDepth:
		c.Actor, c.Commodity = 0, cmp.Or(source.hotCommodity, h.world.DrawCommodity(h.random))
		builder.setBookQuery(c.Commodity, parameters.BookDepth)
	case workload.ReadInventoryPage:
		builder.addAccountQuery(c.Actor).ItemLimit = parameters.InventoryPageSize
	case workload.ReadNextPage:
		query := builder.addAccountQuery(c.Actor)
		c.receiver, query.ItemLimit, query.AfterItemId = subject, parameters.NextPageSize, subject.pageCursor
	case workload.ReadOpenOrders:
		builder.setOrderQuery(c.Actor)
	case workload.ReadHistoryPage:
		builder.setHistoryQuery(c.Actor, parameters.HistoryPageSize)
	default:
		c.Actor = 0
		builder.setItemQuery(h.lastMovedItemID)
	}
	c.submit()
}

// sendDueTradeRead reads both parties of the trade that was just submitted, if such a read is due.
// The read travels in the same batch as the trade, so the trade is in flight.
func (h *host) sendDueTradeRead(seller, buyer *player, itemID uint64) {
	if h.dueTradeReadCount == 0 {
		return
	}
	h.dueTradeReadCount--
	c := h.newCall(workload.ReadTradeParties, seller.account)
	c.OtherAccount = buyer.account
	h.builder.beginRead()
	for _, account := range [...]uint64{seller.account, buyer.account} {
		query := h.builder.addAccountQuery(account)
		query.Wallets, query.ItemIds = true, append(query.ItemIds, itemID)
	}
	c.submit()
}

// sendDrainRead reads the hot wallet. Its result starts the withdrawal to payee.
func (h *host) sendDrainRead(hotAccount uint64, payee *player) {
	c := h.newCall(workload.ReadDrainBalance, hotAccount)
	c.receiver = payee
	h.builder.beginRead()
	h.builder.addAccountQuery(hotAccount).Wallets = true
	c.submit()
}

// applyView acts on the result of a ReadNextPage or a ReadDrainBalance.
func (c *call) applyView(view *meridianv1.AccountView) {
	if c.Kind == workload.ReadNextPage {
		if c.receiver.pageCursor = 0; view.HasMoreItems {
			c.receiver.pageCursor = view.Items[len(view.Items)-1].Id
		}
		return
	}
	h, hotAccount, payee := c.host, c.Actor, c.receiver.account
	amount := max(1, int64(float64(findBalance(view))*h.world.Actions.Drain.BalanceFraction))
	h.deferred = append(h.deferred, func() { h.sendWithdrawal(workload.Drain, hotAccount, payee, amount) })
}

// findBalance returns the balance of view in the currency of all actions.
func findBalance(view *meridianv1.AccountView) int64 {
	for _, wallet := range view.Wallets {
		if wallet.Currency == workload.Currency {
			return wallet.Balance
		}
	}
	return 0
}
