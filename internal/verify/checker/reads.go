package checker

import (
	"fmt"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// The compare functions return a description of the first difference from the model, or "".

func (p *partition) checkAccountRead(s *step, a *account) {
	if s.call.kind == callGetItem {
		p.checkItemLocation(s, a)
		return
	}
	queries := s.request.GetRead().GetAccounts()
	index := slices.IndexFunc(queries, func(query *meridianv1.AccountQuery) bool { return query.Account == a.id })
	query, view := queries[index], s.response.GetRead().GetAccounts()[index]
	report := func(promise Promise, difference string) {
		if difference != "" {
			p.reportStep(promise, s, "account %d: %s", a.id, difference)
		}
	}
	if view.Account != a.id {
		report(PromiseSerialOrder, fmt.Sprintf("the view is of account %d", view.Account))
		return
	}
	if query.Wallets {
		report(PromiseSerialOrder, a.compareWallets(view.Wallets))
	}
	if query.ItemLimit > 0 {
		report(PromiseSerialOrder, p.newItemComparison(s, a).compareListing(query, view))
	} else if len(query.ItemIds) > 0 {
		report(PromiseSerialOrder, p.newItemComparison(s, a).compareNamedItems(query.ItemIds, view.Items))
	}
	if query.Status {
		report(PromiseFencing, p.compareStatus(s, a, view.Status))
	}
	if query.Orders {
		report(PromiseSerialOrder, a.compareOrderIndex(view.Orders, view.HasMoreOrders || query.AfterOrder != nil))
	}
	report(PromiseSerialOrder, a.compareClaims(query.ClaimKeys, view.Claims))
}

func (a *account) compareWallets(actual []*meridianv1.Wallet) string {
	if slices.EqualFunc(a.wallets, actual, func(expected wallet, actual *meridianv1.Wallet) bool {
		return expected == wallet{actual.Currency, actual.Balance}
	}) {
		return ""
	}
	return fmt.Sprintf("wallets %v, expected %+v", actual, a.wallets)
}

// itemComparison compares the items in one response with those of an account.
type itemComparison struct {
	*account
	notes          contentsNotes
	liveEpoch      uint64
	isAfterUpgrade bool
}

func (p *partition) newItemComparison(s *step, a *account) itemComparison {
	return itemComparison{a, p.contentsNotes, a.getLiveEpoch(p.locations), s.isAfterUpgrade}
}

func (c itemComparison) compareItem(expected *item, actual *meridianv1.Item) string {
	if expected == nil {
		return fmt.Sprintf("item {%v} is not in the account", actual)
	}
	// A response without a contents version is the first release's.
	isCheckedOut := expected.isListed(c.liveEpoch)
	if actual.ContentsVersion != 0 || c.isAfterUpgrade {
		if !c.notes.observeVersion(expected, actual.ContentsVersion) {
			minVersion, maxVersion := c.notes.getRange(expected)
			return fmt.Sprintf("item {%v}, expected a contents version from %d to %d", actual, minVersion, maxVersion)
		}
		isCheckedOut = c.isCheckedOut(expected, c.liveEpoch)
	}
	if actual.CheckedOut == isCheckedOut && *expected == (item{
		id: actual.Id, container: actual.ContainerId, version: actual.Version, attributes: hashAttributes(actual.Attributes),
		quantity: actual.Quantity, leaseEpoch: expected.leaseEpoch, itemType: actual.Type, contentsChangeCount: expected.contentsChangeCount,
	}) {
		return ""
	}
	return fmt.Sprintf("item {%v}, expected %+v and checked_out %t", actual, *expected, isCheckedOut)
}

func (c itemComparison) compareListing(query *meridianv1.AccountQuery, view *meridianv1.AccountView) string {
	items := c.getItems()
	var count int
	var hasMore bool
	isFiltered := query.ContainerId != nil || query.ItemType != 0
	isPartial := isFiltered && view.HasMoreItems
	if isPartial && view.NextAfterItemId <= query.AfterItemId || !isPartial && view.NextAfterItemId != 0 {
		return fmt.Sprintf("next_after_item_id %d with has_more_items %t, after item %d", view.NextAfterItemId, view.HasMoreItems, query.AfterItemId)
	}
	for expected := range items.iterateAfter(query.AfterItemId) {
		if isPartial && expected.id > view.NextAfterItemId {
			break
		}
		if query.ContainerId != nil && expected.container != *query.ContainerId || query.ItemType != 0 && expected.itemType != query.ItemType {
			continue
		}
		if hasMore = count == int(query.ItemLimit); hasMore {
			break
		}
		if count == len(view.Items) {
			return fmt.Sprintf("item %+v is missing", *expected)
		}
		if difference := c.compareItem(expected, view.Items[count]); difference != "" {
			return difference
		}
		count++
	}
	if count < len(view.Items) {
		return fmt.Sprintf("item {%v} is unexpected", view.Items[count])
	}
	if isFiltered && hasMore {
		return fmt.Sprintf("the page omits a matching item beyond its first %d, up to next_after_item_id %d", count, view.NextAfterItemId)
	}
	if view.HasMoreItems != (hasMore || isPartial) || view.ItemCount != uint64(items.count) || view.Version != c.version {
		return fmt.Sprintf("has_more_items %t, item_count %d and version %d, expected %t, %d and %d",
			view.HasMoreItems, view.ItemCount, view.Version, hasMore, items.count, c.version)
	}
	return ""
}

func (c itemComparison) compareNamedItems(itemIDs []uint64, actual []*meridianv1.Item) string {
	missing := set[uint64]{}
	for _, id := range itemIDs {
		if c.getItems().find(id) != nil {
			missing.add(id)
		}
	}
	for _, shown := range actual {
		if difference := c.compareItem(c.items.find(shown.Id), shown); difference != "" {
			return difference
		}
		delete(missing, shown.Id)
	}
	if len(missing) > 0 {
		return fmt.Sprintf("items %v are missing", missing)
	}
	return ""
}

func (p *partition) compareStatus(s *step, a *account, actual *meridianv1.AccountStatus) string {
	session := a.getLiveSession(p.locations)
	if actual.GetEpoch() != a.epoch || newSessionID(actual.GetSession()) != session || actual.GetFrozen() != (a.freeze != nil) {
		return fmt.Sprintf("status {%v}, expected epoch %d, session %v and frozen %t", actual, a.epoch, session, a.freeze != nil)
	}
	if hashLocations(actual.GetDrawLocations()) != hashLocations(a.drawLocations) {
		return fmt.Sprintf("status {%v}, expected draw locations %v", actual, a.drawLocations)
	}
	if revocation := p.findEarlierRevocation(session, s.invokeTime); revocation != nil {
		return fmt.Sprintf("session %v still holds the lease after %v", session, p.describeCall(revocation))
	}
	return ""
}

// compareOrderIndex requires every open order, unless isPartial. It allows closed ones, which stay until their settlement.
func (a *account) compareOrderIndex(actual []*meridianv1.OrderReference, isPartial bool) string {
	var openCount int
	for index, listed := range actual {
		reference := a.orders[listed.OrderId]
		if listed.OrderId != 0 && (reference.book != getBookID(listed) || index > 0 && actual[index-1].OrderId == listed.OrderId) {
			return fmt.Sprintf("order {%v} never rested, or is listed twice", listed)
		}
		if reference.remainder > 0 {
			openCount++
		}
	}
	if openCount != a.openCount && !isPartial {
		return fmt.Sprintf("orders %v include %d open ones, expected %d", actual, openCount, a.openCount)
	}
	return ""
}

func (a *account) compareClaims(keys []uint64, actual []*meridianv1.Claim) string {
	for _, key := range keys {
		if a.claims[key] != 0 && !slices.ContainsFunc(actual, func(claim *meridianv1.Claim) bool { return claim.Key == key }) {
			return fmt.Sprintf("claim %d of holder %d is missing", key, a.claims[key])
		}
	}
	for _, claim := range actual {
		if claim.Holder != a.claims[claim.Key] {
			return fmt.Sprintf("claim {%v}, expected holder %d", claim, a.claims[claim.Key])
		}
	}
	return ""
}

func (p *partition) checkItemLocation(s *step, a *account) {
	itemID, actual := s.request.GetGetItem().GetItemId(), s.response.GetItem()
	if actual.Item == nil {
		if p.lastOwners[itemID] != a.id {
			p.reportStep(PromiseSingleOwnership, s, "account %d has not deleted item %d", a.id, itemID)
		}
		return
	}
	difference := p.newItemComparison(s, a).compareItem(a.getItems().find(itemID), actual.Item)
	if difference == "" && actual.Item.CheckedOut && (newSessionID(actual.Session) != a.session || actual.Epoch != a.epoch) ||
		!actual.Item.CheckedOut && actual.Session != nil {
		difference = fmt.Sprintf("escrow holder {%v} with epoch %d; the lease has session %v and epoch %d", actual.Session, actual.Epoch, a.session, a.epoch)
	}
	if difference != "" {
		p.reportStep(PromiseSingleOwnership, s, "account %d: %s", a.id, difference)
	}
}

func (p *partition) checkBookRead(s *step, b *book) {
	p.checkExpiries(s, b)
	query, view := s.request.GetRead().GetBook(), s.response.GetRead().GetBook()
	isPartial := view.GetHasMoreOrders() || len(query.GetOrderIds()) > 0
	if s.call.kind == callListOrders {
		isPartial = isPagedOrderList(s.request, s.response)
		query = &meridianv1.BookQuery{Account: s.request.GetListOrders().GetAccount()}
		view = s.response.GetOrders().GetBooks()[s.bookIndex].GetBook()
	}
	if getBookID(view) != b.id || view.Halted != b.isHalted || !view.Fees.EqualVT(b.fees) {
		p.reportStep(PromiseSerialOrder, s, "book {%v}, expected book %d, halted %t and fees {%v}", view, b.id, b.isHalted, b.fees)
		return
	}
	p.checkBestPrices(s, query, view)
	for _, difference := range [...]string{
		b.compareLevels(sideBuy, int(query.Depth), view.Bids),
		b.compareLevels(sideSell, int(query.Depth), view.Asks),
		b.comparePosition(query.Account, view, isPartial),
		b.compareCandles(int(query.CandleCount), view.Candles),
	} {
		if difference != "" {
			p.reportStep(PromiseSerialOrder, s, "book %d: %s", b.id, difference)
		}
	}
}

func (b *book) compareLevels(side meridianv1.Side, depth int, actual []*meridianv1.PriceLevel) (difference string) {
	levels := b.getLevels(side)
	if expectedCount := min(depth, levels.Len()); len(actual) != expectedCount {
		return fmt.Sprintf("%v has %d levels, expected %d", side, len(actual), expectedCount)
	}
	levels.Scan(func(_ int64, expected *level) bool {
		if len(actual) == 0 {
			return false
		}
		shown, quantity := actual[0], expected.quantity.saturate()
		if shown.Price != expected.price || shown.Quantity != quantity || shown.OrderCount != expected.orderCount {
			difference = fmt.Sprintf("%v level {%v}, expected price %d, quantity %d and %d orders", side, shown, expected.price, quantity, expected.orderCount)
		}
		actual = actual[1:]
		return difference == ""
	})
	return difference
}

// comparePosition requires every open order of account, unless isPartial.
func (b *book) comparePosition(account uint64, view *meridianv1.BookView, isPartial bool) string {
	var expected position
	if held := b.positions[account]; held != nil {
		expected = *held
	}
	if money, goods := expected.payableMoney.saturate(), expected.payableGoods.saturate(); view.PayableMoney != money || view.PayableQuantity != goods {
		return fmt.Sprintf("payable of %d money and %d units, expected %d and %d", view.PayableMoney, view.PayableQuantity, money, goods)
	}
	if len(view.Orders) != len(expected.orders) && !isPartial {
		return fmt.Sprintf("%d open orders %v, expected %d", len(view.Orders), view.Orders, len(expected.orders))
	}
	for index, shown := range view.Orders {
		open := expected.orders[shown.Id]
		if open == nil || index > 0 && view.Orders[index-1].Id >= shown.Id ||
			shown.Side != open.side || shown.Price != open.price || shown.RemainingQuantity != open.remainder || shown.ExpireTime != open.expireTime ||
			shown.DeliveryContainerId != open.container || hashAttributes(shown.Metadata) != open.metadata {
			return fmt.Sprintf("order {%v} is out of order or differs from %+v", shown, open)
		}
	}
	return ""
}

func (b *book) compareCandles(count int, actual []*meridianv1.Candle) string {
	expected := b.candles[max(0, len(b.candles)-count):]
	if slices.EqualFunc(expected, actual, func(expected candle, actual *meridianv1.Candle) bool {
		return expected.volume.saturate() == actual.Volume &&
			expected == candle{actual.StartTime, actual.Open, actual.High, actual.Low, actual.Close, expected.volume}
	}) {
		return ""
	}
	return fmt.Sprintf("candles %v, expected %+v", actual, expected)
}
