package command

import (
	"math"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
)

func (c *Compiler) compileAction(action *meridianv1.Action) {
	c.enterMessage("action")
	c.setActor(TypeTransaction, "actor", action.GetActor())
	c.setRequestID(action.GetRequestId())
	c.compileFence(action)
	if c.failure != nil {
		return
	}
	switch body := action.GetBody().(type) {
	case *meridianv1.Action_Transaction:
		c.compileTransaction(body.Transaction)
	case *meridianv1.Action_Checkout:
		c.compileLeaseChange(TypeCheckout, "action.checkout", body.Checkout.GetItemIds(), "all_items", body.Checkout.GetAllItems())
		c.command.Number = body.Checkout.GetReplaceEpoch()
	case *meridianv1.Action_ExtendLease:
		c.compileLeaseChange(TypeExtendLease, "action.extend_lease", body.ExtendLease.GetItemIds(), "", false)
	case *meridianv1.Action_Return:
		c.compileLeaseChange(TypeReturn, "action.return", body.Return.GetItemIds(), "release", body.Return.GetRelease())
	case *meridianv1.Action_PlaceOrder:
		c.compilePlaceOrder(body.PlaceOrder)
	case *meridianv1.Action_CancelOrders:
		c.beginBookAction(TypeCancelOrders, "action.cancel_orders", GetBookID(body.CancelOrders))
		c.setSelection("order_ids", body.CancelOrders.GetOrderIds(), MaxFillCount, "all", body.CancelOrders.GetAll())
	case *meridianv1.Action_AmendOrder:
		c.compileAmendOrder(body.AmendOrder)
	case *meridianv1.Action_ImportAccount:
		c.compileImport(body.ImportAccount)
	case *meridianv1.Action_FreezeAccount:
		c.command.Type = TypeFreezeAccount
		c.enterMessage("action.freeze_account")
		c.compileSwitch(body.FreezeAccount.GetFrozen(), body.FreezeAccount.GetNote())
	case *meridianv1.Action_HaltBook:
		c.beginBookAction(TypeHaltBook, "action.halt_book", GetBookID(body.HaltBook))
		c.compileSwitch(body.HaltBook.GetHalted(), body.HaltBook.GetNote())
	case *meridianv1.Action_SetBookFees:
		c.compileSetBookFees(body.SetBookFees)
	case *meridianv1.Action_PublishCatalog:
		c.compilePublishCatalog(body.PublishCatalog)
	default:
		c.rejectArgument("body", "is unset")
	}
}

// compileFence sets the session and adds a leg for each lease.
func (c *Compiler) compileFence(action *meridianv1.Action) {
	session, leases := action.GetSession(), action.GetLeases()
	if session != nil {
		c.requireID("session.location", session.GetLocation())
		c.requireID("session.incarnation", session.GetIncarnation())
		c.command.Session = Session{session.GetLocation(), session.GetIncarnation()}
	}
	_, isCheckout := action.GetBody().(*meridianv1.Action_Checkout)
	switch {
	case len(leases) > 0 && session == nil:
		c.rejectArgument("leases", "has %d elements, but action.session is unset", len(leases))
	case len(leases) > 0 && isCheckout:
		c.rejectArgument("leases", "has %d elements, expected none in a checkout", len(leases))
	}
	for index, lease := range leases {
		c.enterElement("action.leases", index)
		c.requireID("epoch", lease.GetEpoch())
		leg := c.addLeg("account", lease.GetAccount())
		if leg == nil {
			return
		}
		if leg.Epoch != 0 {
			c.rejectArgument("account", "is %d, which an earlier lease names", leg.Account)
		}
		leg.Epoch, leg.Deposit = lease.GetEpoch(), false
	}
	c.enterMessage("action")
	if !isCheckout {
		c.useAccount("actor", c.command.Actor)
	}
}

func (c *Compiler) compileLeaseChange(commandType Type, path string, itemIDs []uint64, allField string, all bool) {
	c.command.Type = commandType
	c.enterMessage(path)
	if !c.hasSession() {
		c.rejectArgument("", "needs action.session, which is unset")
	}
	// Only a checkout has an effect without items: it grants the next epoch.
	if commandType == TypeCheckout && len(itemIDs) == 0 && !all {
		return
	}
	c.setSelection("item_ids", itemIDs, MaxLeaseItemCount, allField, all)
}

// setSelection sets IDs and Flag from a list of IDs and a flag that selects everything. Exactly one
// of them must be set.
func (c *Compiler) setSelection(field string, ids []uint64, limit int, allField string, all bool) {
	switch {
	case all && len(ids) > 0:
		c.rejectArgument(field, "has %d elements, expected none with %s", len(ids), allField)
	case !all && len(ids) == 0:
		c.rejectArgument(field, "is empty, expected at least one element")
	}
	if c.requireDistinctIDs(field, ids, limit); c.failure == nil {
		c.command.IDs, c.command.Flag = append(c.command.IDs, ids...), all
	}
}

// compileSwitch compiles the flag and the note of an operator's action.
func (c *Compiler) compileSwitch(enabled bool, note string) {
	c.forbidSession()
	if c.requireAtMost("note", len(note), MaxMetadataBytes, "bytes") {
		c.command.Flag, c.command.Metadata = enabled, copyString(&c.note, note)
	}
}

func (c *Compiler) forbidSession() {
	if c.hasSession() {
		c.reject(meridianv1.Code_CODE_PERMISSION_DENIED, "", "is not allowed to an instance, but action.session names location %d", c.command.Session.Location)
	}
}

func (c *Compiler) beginBookAction(commandType Type, path string, book BookID) {
	c.enterMessage(path)
	c.requireID("commodity", uint64(book.Commodity()))
	c.requireMarket("market", book.Market())
	c.command.Type, c.command.Order.Market, c.command.Order.Commodity = commandType, book.Market(), book.Commodity()
}

func (c *Compiler) requireMarket(field string, market uint32) {
	if market > MaxMarket {
		c.rejectArgument(field, "is %d, expected at most %d", market, MaxMarket)
	}
}

// setOrderSize sets the price and the quantity, whose product the market may compute without overflow.
func (c *Compiler) setOrderSize(price, quantity int64) {
	c.requirePositive("price", price)
	c.requirePositive("quantity", quantity)
	if c.failure == nil && quantity > math.MaxInt64/price {
		c.reject(meridianv1.Code_CODE_LIMIT_EXCEEDED, "price", "%d times quantity %d exceeds 2^63 - 1", price, quantity)
	}
	c.command.Order.Price, c.command.Order.Quantity = price, quantity
}

func (c *Compiler) compilePlaceOrder(place *meridianv1.PlaceOrder) {
	c.beginBookAction(TypePlaceOrder, "action.place_order", GetBookID(place))
	c.setOrderSize(place.GetPrice(), place.GetQuantity())
	order := &c.command.Order
	order.Side, order.Item, order.ExpireTime = place.GetSide(), place.GetItemId(), place.GetExpireTime()
	c.command.Flag = place.GetImmediateOrCancel()
	c.command.OrderOptions = OrderOptions{MaxBrokerFee: place.GetMaxBrokerFee(), IsFillOrKill: place.GetFillOrKill(), Container: place.GetDeliveryContainerId()}
	if order.Item != 0 && order.Item == place.GetDeliveryContainerId() {
		c.rejectArgument("delivery_container_id", "is %d, which is the stack item_id", order.Item)
	}
	if c.requireAtMost("metadata", len(place.GetMetadata()), MaxOrderMetadataBytes, "bytes") {
		c.command.Metadata = place.GetMetadata()
	}
	c.requireNonNegative("max_broker_fee", place.GetMaxBrokerFee())
	c.requireNonNegative("expire_time", order.ExpireTime)
	switch order.Side {
	case meridianv1.Side_SIDE_SELL:
		c.requireID("item_id", order.Item)
	case meridianv1.Side_SIDE_BUY:
		if order.Item != 0 {
			c.rejectArgument("item_id", "is %d, expected 0 in a buy", order.Item)
		}
	default:
		c.rejectArgument("side", "is %v, expected SIDE_BUY or SIDE_SELL", order.Side)
	}
}

func (c *Compiler) compileAmendOrder(amend *meridianv1.AmendOrder) {
	c.beginBookAction(TypeAmendOrder, "action.amend_order", GetBookID(amend))
	c.requireID("order_id", amend.GetOrderId())
	c.setOrderSize(amend.GetPrice(), amend.GetQuantity())
	c.requireNonNegative("additional_funds", amend.GetAdditionalFunds())
	c.command.Order.OrderID, c.command.Order.AdditionalFunds = amend.GetOrderId(), amend.GetAdditionalFunds()
	c.requireNonNegative("max_broker_fee", amend.GetMaxBrokerFee())
	c.command.OrderOptions.MaxBrokerFee = amend.GetMaxBrokerFee()
}

func (c *Compiler) compileSetBookFees(setting *meridianv1.SetBookFees) {
	c.beginBookAction(TypeSetBookFees, "action.set_book_fees", GetBookID(setting))
	fees := setting.GetFees()
	c.compileSwitch(fees != nil, setting.GetNote())
	c.requireAtMost("fees.sale_rate_ppm", int(fees.GetSaleRatePpm()), MaxFeeRatePPM, "millionths")
	c.requireAtMost("fees.broker_rate_ppm", int(fees.GetBrokerRatePpm()), MaxFeeRatePPM, "millionths")
	// The copy drops unknown fields.
	c.payload = codec.AppendProto(c.payload[:0], &meridianv1.BookFees{
		SaleRatePpm: fees.GetSaleRatePpm(), BrokerRatePpm: fees.GetBrokerRatePpm(), Recipient: fees.GetRecipient(),
	})
	if c.command.Payload, c.command.Number = c.payload, fees.GetRecipient(); c.command.Number != 0 {
		c.addLeg("fees.recipient", c.command.Number)
	}
}
