package bot

import (
	"encoding/binary"
	"math/rand/v2"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/bench/workload"
)

// requestBuilder builds one request at a time without allocating. The SDK encodes a request before
// Submit returns, so all its messages can be used again for the next.
type requestBuilder struct {
	request     meridianv1.Request
	action      meridianv1.Action
	transaction meridianv1.Transaction
	leases      [2]meridianv1.Lease
	// operations holds a preallocated message of each type for each operation index.
	operations []*operationMessages
	// preconditions does the same for each precondition index.
	preconditions []*preconditionMessages
	attributes    []byte

	checkout     meridianv1.Checkout
	placeOrder   meridianv1.PlaceOrder
	cancelOrders meridianv1.CancelOrders
	read         meridianv1.Read
	accounts     [2]meridianv1.AccountQuery
	book         meridianv1.BookQuery

	actionBody      meridianv1.Request_Action
	readBody        meridianv1.Request_Read
	ordersBody      meridianv1.Request_ListOrders
	historyBody     meridianv1.Request_ListHistory
	itemBody        meridianv1.Request_GetItem
	transactionBody meridianv1.Action_Transaction
	checkoutBody    meridianv1.Action_Checkout
	releaseBody     meridianv1.Action_Return
	placeOrderBody  meridianv1.Action_PlaceOrder
	cancelBody      meridianv1.Action_CancelOrders
	amendBody       meridianv1.Action_AmendOrder
}

type operationMessages struct {
	operation meridianv1.Operation
	mintItem  meridianv1.Operation_MintItem
	burnItem  meridianv1.Operation_BurnItem
	moveItem  meridianv1.Operation_MoveItem
	splitItem meridianv1.Operation_SplitItem
	merge     meridianv1.Operation_MergeItems
	mintMoney meridianv1.Operation_MintMoney
	burnMoney meridianv1.Operation_BurnMoney
	pay       meridianv1.Operation_Pay
	setClaim  meridianv1.Operation_SetClaim
}

type preconditionMessages struct {
	precondition             meridianv1.Precondition
	item                     meridianv1.Precondition_Item
	claim                    meridianv1.Precondition_Claim
	version, contentsVersion uint64
	quantity                 int64
}

func newRequestBuilder() *requestBuilder {
	b := &requestBuilder{}
	b.actionBody.Action, b.readBody.Read = &b.action, &b.read
	b.transactionBody.Transaction, b.checkoutBody.Checkout = &b.transaction, &b.checkout
	b.placeOrderBody.PlaceOrder, b.cancelBody.CancelOrders = &b.placeOrder, &b.cancelOrders
	b.releaseBody.Return, b.amendBody.AmendOrder = &meridianv1.Return{Release: true}, &meridianv1.AmendOrder{}
	b.ordersBody.ListOrders, b.historyBody.ListHistory, b.itemBody.GetItem = &meridianv1.ListOrders{}, &meridianv1.ListHistory{}, &meridianv1.GetItem{}
	return b
}

// beginAction starts an action that names no lease. session is nil for a service client.
func (b *requestBuilder) beginAction(session *meridianv1.Session, actor uint64) {
	b.request.Body = &b.actionBody
	b.action.Actor, b.action.Session = actor, session
	b.action.RequestId, b.action.Leases = b.action.RequestId[:0], b.action.Leases[:0]
}

// setRandomRequestID gives the action a UUIDv4. It does not depend on the run's seed, or a second run would repeat it.
func (b *requestBuilder) setRandomRequestID() {
	requestID := binary.BigEndian.AppendUint64(b.action.RequestId[:0], rand.Uint64()&^0xF000|0x4000)
	b.action.RequestId = binary.BigEndian.AppendUint64(requestID, rand.Uint64()>>2|1<<63)
}

// addLease names the lease of holder, if it has one.
func (b *requestBuilder) addLease(holder *player) {
	if holder.epoch != 0 {
		lease := &b.leases[len(b.action.Leases)]
		lease.Account, lease.Epoch = holder.account, holder.epoch
		b.action.Leases = append(b.action.Leases, lease)
	}
}

// beginTransaction makes the action an empty transaction, with kind as its kind and reason.
func (b *requestBuilder) beginTransaction(kind workload.Kind) {
	b.action.Body = &b.transactionBody
	transaction := &b.transaction
	transaction.Kind, transaction.Reason = kind.String(), uint32(kind)
	transaction.Operations, transaction.Preconditions = transaction.Operations[:0], transaction.Preconditions[:0]
	transaction.RelatedAccounts, b.attributes = transaction.RelatedAccounts[:0], b.attributes[:0]
}

func (b *requestBuilder) addOperation() *operationMessages {
	index := len(b.transaction.Operations)
	if index == len(b.operations) {
		b.operations = append(b.operations, &operationMessages{
			mintItem:  meridianv1.Operation_MintItem{MintItem: &meridianv1.MintItem{}},
			burnItem:  meridianv1.Operation_BurnItem{BurnItem: &meridianv1.BurnItem{}},
			moveItem:  meridianv1.Operation_MoveItem{MoveItem: &meridianv1.MoveItem{}},
			splitItem: meridianv1.Operation_SplitItem{SplitItem: &meridianv1.SplitItem{}},
			merge:     meridianv1.Operation_MergeItems{MergeItems: &meridianv1.MergeItems{}},
			mintMoney: meridianv1.Operation_MintMoney{MintMoney: &meridianv1.MintMoney{Currency: workload.Currency}},
			burnMoney: meridianv1.Operation_BurnMoney{BurnMoney: &meridianv1.BurnMoney{Currency: workload.Currency}},
			pay:       meridianv1.Operation_Pay{Pay: &meridianv1.Pay{Currency: workload.Currency}},
			setClaim:  meridianv1.Operation_SetClaim{SetClaim: &meridianv1.SetClaim{}},
		})
	}
	messages := b.operations[index]
	b.transaction.Operations = append(b.transaction.Operations, &messages.operation)
	return messages
}

func (b *requestBuilder) addPrecondition() *preconditionMessages {
	index := len(b.transaction.Preconditions)
	if index == len(b.preconditions) {
		b.preconditions = append(b.preconditions, &preconditionMessages{
			item: meridianv1.Precondition_Item{Item: &meridianv1.ItemPrecondition{}}, claim: meridianv1.Precondition_Claim{Claim: &meridianv1.ClaimPrecondition{}},
		})
	}
	messages := b.preconditions[index]
	b.transaction.Preconditions = append(b.transaction.Preconditions, &messages.precondition)
	return messages
}

// requireStack adds the precondition of client.Transaction.RequireItemAndContents. The contents version
// of an item that has never contained another is 1.
func (b *requestBuilder) requireStack(account uint64, item stack) {
	messages := b.addPrecondition()
	messages.precondition.Body = &messages.item
	messages.version, messages.contentsVersion, messages.quantity = uint64(item.version), 1, item.quantity
	condition := messages.item.Item
	condition.Account, condition.ItemId, condition.Quantity = account, item.id, &messages.quantity
	condition.Version, condition.ContentsVersion = &messages.version, &messages.contentsVersion
	if item.version == 0 {
		condition.Version, condition.ContentsVersion = nil, nil
	}
}

func (b *requestBuilder) requireClaim(account, key, holder uint64) {
	messages := b.addPrecondition()
	messages.precondition.Body = &messages.claim
	condition := messages.claim.Claim
	condition.Account, condition.Key, condition.Holder = account, key, holder
}

func (b *requestBuilder) mintItem(account uint64, item stack, attributes []byte, containerID uint64) {
	messages := b.addOperation()
	messages.operation.Body = &messages.mintItem
	mint := messages.mintItem.MintItem
	mint.Account, mint.Type, mint.Quantity = account, item.itemType, item.quantity
	mint.Attributes, mint.ContainerId = attributes, containerID
}

// burnItem burns quantity units, or the whole stack if quantity is 0.
func (b *requestBuilder) burnItem(account, itemID uint64, quantity int64) {
	messages := b.addOperation()
	messages.operation.Body = &messages.burnItem
	burn := messages.burnItem.BurnItem
	burn.Account, burn.ItemId, burn.Quantity, burn.All = account, itemID, quantity, quantity == 0
}

func (b *requestBuilder) moveItem(account, itemID, toAccount, containerID uint64) *meridianv1.MoveItem {
	messages := b.addOperation()
	messages.operation.Body = &messages.moveItem
	move := messages.moveItem.MoveItem
	move.Account, move.ItemId, move.ToAccount = account, itemID, toAccount
	move.ContainerId, move.ContainerOperation = containerID, 0
	return move
}

func (b *requestBuilder) splitItem(account, itemID uint64, quantity int64, containerID uint64) {
	messages := b.addOperation()
	messages.operation.Body = &messages.splitItem
	split := messages.splitItem.SplitItem
	split.Account, split.ItemId, split.Quantity, split.ContainerId = account, itemID, quantity, containerID
}

func (b *requestBuilder) mergeItems(account, itemID, sourceItemID uint64) {
	messages := b.addOperation()
	messages.operation.Body = &messages.merge
	merge := messages.merge.MergeItems
	merge.Account, merge.ItemId, merge.SourceItemId = account, itemID, sourceItemID
}

func (b *requestBuilder) mintMoney(account uint64, amount int64) {
	messages := b.addOperation()
	messages.operation.Body = &messages.mintMoney
	messages.mintMoney.MintMoney.Account, messages.mintMoney.MintMoney.Amount = account, amount
}

func (b *requestBuilder) burnMoney(account uint64, amount int64) {
	messages := b.addOperation()
	messages.operation.Body = &messages.burnMoney
	messages.burnMoney.BurnMoney.Account, messages.burnMoney.BurnMoney.Amount = account, amount
}

func (b *requestBuilder) pay(account, toAccount uint64, amount int64) {
	messages := b.addOperation()
	messages.operation.Body = &messages.pay
	pay := messages.pay.Pay
	pay.Account, pay.ToAccount, pay.Amount = account, toAccount, amount
}

func (b *requestBuilder) setClaim(account, key, holder uint64) {
	messages := b.addOperation()
	messages.operation.Body = &messages.setClaim
	claim := messages.setClaim.SetClaim
	claim.Account, claim.Key, claim.Holder = account, key, holder
}

// setCheckout makes the action a checkout of all items.
func (b *requestBuilder) setCheckout(replaceEpoch uint64) {
	b.action.Body = &b.checkoutBody
	b.checkout.AllItems, b.checkout.ReplaceEpoch = true, replaceEpoch
}

// setOrder makes the action a limit order. itemID is 0 for a buy.
func (b *requestBuilder) setOrder(commodity uint32, price, quantity int64, itemID uint64, immediateOrCancel bool) {
	b.action.Body = &b.placeOrderBody
	placed := &b.placeOrder
	placed.Commodity, placed.Price, placed.Quantity = commodity, price, quantity
	placed.Side, placed.ItemId, placed.ImmediateOrCancel = meridianv1.Side_SIDE_SELL, itemID, immediateOrCancel
	if itemID == 0 {
		placed.Side = meridianv1.Side_SIDE_BUY
	}
}

func (b *requestBuilder) setCancellation(open order) {
	b.action.Body = &b.cancelBody
	b.cancelOrders.Commodity, b.cancelOrders.OrderIds = open.commodity, append(b.cancelOrders.OrderIds[:0], open.id)
}

func (b *requestBuilder) setAmendment(open order, price, quantity, additionalFunds int64) {
	b.action.Body = &b.amendBody
	amendment := b.amendBody.AmendOrder
	amendment.Commodity, amendment.OrderId = open.commodity, open.id
	amendment.Price, amendment.Quantity, amendment.AdditionalFunds = price, quantity, additionalFunds
}

func (b *requestBuilder) beginRead() {
	b.request.Body = &b.readBody
	b.read.Accounts, b.read.Book = b.read.Accounts[:0], nil
}

// addAccountQuery adds a query that selects nothing yet.
func (b *requestBuilder) addAccountQuery(account uint64) *meridianv1.AccountQuery {
	query := &b.accounts[len(b.read.Accounts)]
	query.Account, query.Wallets, query.ItemLimit, query.AfterItemId, query.ItemIds = account, false, 0, 0, query.ItemIds[:0]
	query.ClaimKeys = query.ClaimKeys[:0]
	b.read.Accounts = append(b.read.Accounts, query)
	return query
}

func (b *requestBuilder) setBookQuery(commodity, depth uint32) {
	b.book.Commodity, b.book.Depth = commodity, depth
	b.read.Book = &b.book
}

func (b *requestBuilder) setOrderQuery(account uint64) {
	b.request.Body, b.ordersBody.ListOrders.Account = &b.ordersBody, account
}

func (b *requestBuilder) setHistoryQuery(account uint64, limit uint32) {
	b.request.Body, b.historyBody.ListHistory.Account, b.historyBody.ListHistory.Limit = &b.historyBody, account, limit
}

func (b *requestBuilder) setItemQuery(itemID uint64) {
	b.request.Body, b.itemBody.GetItem.ItemId = &b.itemBody, itemID
}
