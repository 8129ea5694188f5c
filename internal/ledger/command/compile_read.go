package command

import meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"

func (c *Compiler) compileRead(read *meridianv1.Read) {
	c.command.Type = TypeRead
	c.enterMessage("read")
	accounts, book := read.GetAccounts(), read.GetBook()
	if len(accounts) == 0 && book == nil {
		c.rejectArgument("", "is empty, expected at least one account or a book")
	}
	itemCount, claimCount, orderQueryCount := 0, 0, 0
	for _, query := range accounts {
		itemCount += int(min(query.GetItemLimit(), MaxInventoryPageSize)) + len(query.GetItemIds())
		claimCount += len(query.GetClaimKeys())
		if query.GetOrders() {
			orderQueryCount++
		}
	}
	c.requireAtMost("accounts", len(accounts), MaxAccountCount, "elements")
	c.requireAtMost("accounts", itemCount, MaxTransactionItemCount, "requested items in total")
	c.requireAtMost("accounts", claimCount, MaxOperationCount, "claim keys in total")
	if c.failure != nil {
		return
	}
	for index, query := range accounts {
		c.enterElement("read.accounts", index)
		c.compileAccountQuery(query, MaxOrderPageSize/max(orderQueryCount, 1))
	}
	if book != nil {
		c.compileBookQuery(book)
	}
	if len(accounts) > 0 {
		c.command.Actor = accounts[0].GetAccount()
		c.command.Slot = AccountSlot(c.command.Actor)
	}
}

func (c *Compiler) compileAccountQuery(query *meridianv1.AccountQuery, orderLimit int) {
	account, firstOperation := query.GetAccount(), len(c.command.Operations)
	if c.findLeg(account) != nil {
		c.rejectArgument("account", "is %d, which an earlier element names", account)
	}
	if c.useAccount("account", account); c.failure != nil {
		return
	}
	if query.Wallets {
		c.addOperation(OperationReadWallets, "", account)
	}
	c.compileItemQuery(query)
	if query.Status {
		c.addOperation(OperationReadStatus, "", account)
	}
	if query.Orders {
		operation := c.addOperation(OperationReadOrders, "", account)
		operation.Amount, operation.Asset, operation.Key = int64(orderLimit), query.AfterOrder.GetCommodity(), query.AfterOrder.GetOrderId()
		c.requireMarket("after_order.market", query.AfterOrder.GetMarket())
		operation.Container = uint64(query.AfterOrder.GetMarket())
	} else if query.AfterOrder != nil {
		c.rejectArgument("after_order", "is set, but orders is false")
	}
	for _, key := range query.ClaimKeys {
		c.addOperation(OperationReadClaim, "", account).Key = key
	}
	if len(c.command.Operations) == firstOperation {
		c.rejectArgument("", "selects nothing of account %d, expected wallets, item_limit, item_ids, status, orders or claim_keys", account)
	}
}

func (c *Compiler) compileItemQuery(query *meridianv1.AccountQuery) {
	c.requireAtMost("item_limit", int(query.ItemLimit), MaxInventoryPageSize, "items")
	c.requireDistinctIDs("item_ids", query.ItemIds, MaxInventoryPageSize)
	switch {
	case query.ItemLimit != 0 && len(query.ItemIds) > 0:
		c.rejectArgument("item_ids", "has %d elements, expected none with item_limit %d", len(query.ItemIds), query.ItemLimit)
	case query.ItemLimit != 0:
		operation := c.addOperation(OperationReadInventory, "", query.Account)
		operation.Amount, operation.Item, operation.Target = int64(query.ItemLimit), query.AfterItemId, selectBit(query.LeaseVersion, 1)
		operation.Asset, operation.Container, operation.Key = query.ItemType, query.GetContainerId(), selectBit(query.ContainerId != nil, 1)
	case query.ContainerId != nil || query.ItemType != 0:
		c.rejectArgument("item_limit", "is 0, expected a positive value with container_id or item_type")
	case query.LeaseVersion:
		c.rejectArgument("lease_version", "is true, but item_limit is 0")
	case query.AfterItemId != 0:
		c.rejectArgument("after_item_id", "is %d, but item_limit is 0", query.AfterItemId)
	}
	for _, itemID := range query.ItemIds {
		c.addOperation(OperationReadItem, "", query.Account).Item = itemID
	}
}

func (c *Compiler) compileBookQuery(query *meridianv1.BookQuery) {
	c.beginBookAction(TypeRead, "read.book", GetBookID(query))
	c.requireAtMost("depth", int(query.Depth), MaxBookDepth, "price levels")
	c.requireAtMost("candle_count", int(query.CandleCount), MaxCandleCount, "candles")
	c.requireAtMost("market_limit", int(query.MarketLimit), MaxMarketPageSize, "markets")
	if c.requireDistinctIDs("order_ids", query.OrderIds, MaxOrderPageSize); len(query.OrderIds) > 0 && query.Account == 0 {
		c.rejectArgument("order_ids", "has %d elements, but account is 0", len(query.OrderIds))
	}
	c.command.IDs = append(c.command.IDs, query.OrderIds...)
	c.command.BookQuery = BookQuery{Account: query.Account, Depth: query.Depth, CandleCount: query.CandleCount, MarketLimit: query.MarketLimit}
	c.command.Slot = BookSlot(query.Commodity)
}

// IncludeFeeBooks makes a compiled read of order indexes also return an entry for each book that pays or has paid
// fees to the account. Its order ID is that of no order, and is the last of its book.
func (c *Command) IncludeFeeBooks() {
	for index := range c.Operations {
		if c.Operations[index].Type == OperationReadOrders {
			c.Operations[index].Target = 1
		}
	}
}

// IncludesFeeBooks reports whether IncludeFeeBooks has changed the read.
func (c *Command) IncludesFeeBooks() bool {
	for index := range c.Operations {
		if c.Operations[index].Type == OperationReadOrders && c.Operations[index].Target != 0 {
			return true
		}
	}
	return false
}
