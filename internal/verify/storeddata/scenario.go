package storeddata

import (
	"encoding/binary"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// Executor sends a request, and returns its final response.
type Executor func(*meridianv1.Request) *meridianv1.Response

// Scenario sends a fixed sequence of requests, which reaches the rules that random traffic rarely does.
// It asserts nothing: the version that runs it defines the expected results.
type Scenario struct {
	Execute Executor
	Sleep   func(time.Duration)
	// Base is the first of the account IDs and commodities that the scenario uses, all below Base + 100.
	Base uint64
	// Actions lists the actions so far. Each has a stored result.
	Actions []*meridianv1.Request

	requestCount uint64
}

const (
	accountCount   = 12
	commodityCount = 3
	currency       = 1
	containerType  = 587
	cargoType      = 588
	// expiringOrderCount exceeds the number of orders that one log entry expires.
	expiringOrderCount = 3100
)

// regionalMarkets has the lowest and the highest ID of a regional market.
var regionalMarkets = []uint32{1, 2_000_000_000}

func (s *Scenario) newRequestID() []byte {
	s.requestCount++
	return binary.BigEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, s.Base), s.requestCount)
}

func (s *Scenario) sendAction(session *meridianv1.Session, request *meridianv1.Request) *meridianv1.Response {
	action := request.GetAction()
	if action.Session = session; action.RequestId == nil {
		action.RequestId = s.newRequestID()
	}
	s.Actions = append(s.Actions, request.CloneVT())
	return s.Execute(request)
}

// commitTransaction returns the created item IDs.
func (s *Scenario) commitTransaction(session *meridianv1.Session, transaction *client.Transaction) []uint64 {
	return s.sendAction(session, transaction.Request()).Action.GetCreatedItemIds()
}

func newTransaction(actor uint64) *client.Transaction {
	return client.NewTransaction(client.Party{Account: actor}, "scenario")
}

// ListReads returns reads of all that the scenario changes.
func (s *Scenario) ListReads() (reads []*meridianv1.Request) {
	for account := s.Base; account < s.Base+accountCount; account++ {
		reads = append(reads, NewAccountRead(account))
		for index := range uint64(commodityCount) {
			reads = append(reads, NewBookRead(Book{Commodity: uint32(s.Base + index)}, account))
		}
		for _, market := range regionalMarkets {
			reads = append(reads, NewBookRead(Book{market, uint32(s.Base)}, account))
		}
	}
	return append(reads, client.NewRead(&meridianv1.BookQuery{Commodity: uint32(s.Base), MarketLimit: 10}))
}

// RunServiceActions sends the requests that need no session.
func (s *Scenario) RunServiceActions() {
	for account := s.Base; account < s.Base+accountCount; account++ {
		s.sendAction(nil, client.NewAction(client.Party{Account: account}, &meridianv1.Action{Body: &meridianv1.Action_ImportAccount{ImportAccount: &meridianv1.ImportAccount{
			Wallets: []*meridianv1.Wallet{{Currency: currency, Balance: 1e9}, {Currency: 2, Balance: 70}},
			Items:   &meridianv1.ItemColumns{Types: []uint32{containerType, cargoType}, Quantities: []int64{1, 9}, ContainerIndexes: []uint32{0, 1}},
		}}}))
	}
	for index := range uint64(commodityCount) {
		s.tradeWithFrozenAccount(uint32(s.Base+index), s.Base+index, s.Base+index+3)
	}
	for account := s.Base + 6; account < s.Base+9; account++ {
		s.tradeChangedContainer(account, account+3)
		s.closeRequests(account, account+1)
	}
	for index, market := range regionalMarkets {
		s.tradeInRegionalMarket(Book{market, uint32(s.Base)}, s.Base+9+uint64(index), s.Base+11)
	}
	s.Sleep(time.Second)
}

func (s *Scenario) placeOrder(account uint64, order *meridianv1.PlaceOrder) *meridianv1.Response {
	return s.sendAction(nil, client.NewPlaceOrder(client.Party{Account: account}, order))
}

// mintGoods returns the ID of a new stack, and the time of its creation.
func (s *Scenario) mintGoods(account uint64, commodity uint32) (itemID uint64, timestamp int64) {
	mint := newTransaction(account).MintItem(client.Stack{Type: commodity, Quantity: 1e6}, client.Destination{Account: account})
	response := s.sendAction(nil, mint.Request())
	return response.Action.CreatedItemIds[0], response.Timestamp
}

func (s *Scenario) setFrozen(account uint64, isFrozen bool) {
	s.sendAction(nil, client.NewAction(client.Party{Account: account}, &meridianv1.Action{Body: &meridianv1.Action_FreezeAccount{
		FreezeAccount: &meridianv1.FreezeAccount{Frozen: isFrozen, Note: "case 7"},
	}}))
}

// tradeWithFrozenAccount leaves maker frozen, with a bid and an ask that taker has traded against.
func (s *Scenario) tradeWithFrozenAccount(commodity uint32, maker, taker uint64) {
	makerGoods, _ := s.mintGoods(maker, commodity)
	takerGoods, now := s.mintGoods(taker, commodity)
	const century = int64(100 * 365 * 24 * time.Hour)
	bid := s.placeOrder(maker, &meridianv1.PlaceOrder{Commodity: commodity, Side: meridianv1.Side_SIDE_BUY, Price: 1000, Quantity: 50, ExpireTime: now + century})
	s.placeOrder(maker, &meridianv1.PlaceOrder{Commodity: commodity, Side: meridianv1.Side_SIDE_SELL, Price: 2000, Quantity: 50, ItemId: makerGoods})
	s.placeOrder(maker, &meridianv1.PlaceOrder{Commodity: commodity, Side: meridianv1.Side_SIDE_BUY, Price: 900, Quantity: 5, ExpireTime: now + int64(500*time.Millisecond)})
	s.sendAction(nil, client.NewAmendOrder(client.Party{Account: maker}, &meridianv1.AmendOrder{
		Commodity: commodity, OrderId: bid.Action.Order.OrderId, Price: 1000, Quantity: 40,
	}))
	s.setFrozen(maker, true)
	s.setFrozen(maker, false)
	s.setFrozen(maker, true)
	s.placeOrder(taker, &meridianv1.PlaceOrder{Commodity: commodity, Side: meridianv1.Side_SIDE_SELL, Price: 1000, Quantity: 5, ItemId: takerGoods})
	s.placeOrder(taker, &meridianv1.PlaceOrder{Commodity: commodity, Side: meridianv1.Side_SIDE_BUY, Price: 2000, Quantity: 7})
	s.commitTransaction(nil, newTransaction(maker).Pay(maker, taker, currency, 1))
}

// tradeInRegionalMarket leaves maker with an amended bid and a partly filled ask, after it has cancelled another order.
func (s *Scenario) tradeInRegionalMarket(book Book, maker, taker uint64) {
	goods, _ := s.mintGoods(maker, book.Commodity)
	placeOrder := func(account uint64, side meridianv1.Side, price, quantity int64, itemID uint64) (orderID uint64) {
		order := &meridianv1.PlaceOrder{Market: book.Market, Commodity: book.Commodity, Side: side, Price: price, Quantity: quantity, ItemId: itemID}
		return s.placeOrder(account, order).Action.Order.OrderId
	}
	placeOrder(maker, meridianv1.Side_SIDE_SELL, 500, 30, goods)
	amendedID, cancelledID := placeOrder(maker, meridianv1.Side_SIDE_BUY, 400, 20, 0), placeOrder(maker, meridianv1.Side_SIDE_BUY, 300, 10, 0)
	s.sendAction(nil, client.NewAmendOrder(client.Party{Account: maker}, &meridianv1.AmendOrder{
		Market: book.Market, Commodity: book.Commodity, OrderId: amendedID, Price: 400, Quantity: 15,
	}))
	s.sendAction(nil, client.NewCancelOrdersInMarket(client.Party{Account: maker}, book.Market, book.Commodity, cancelledID))
	placeOrder(taker, meridianv1.Side_SIDE_BUY, 2000, 8, 0)
}

// TradeAsOperator places and amends an order of a frozen account through execute, which has an operator's
// credential. It follows RunServiceActions.
func (s *Scenario) TradeAsOperator(execute Executor) {
	defer func(previous Executor) { s.Execute = previous }(s.Execute)
	s.Execute = execute
	commodity := uint32(s.Base)
	bid := s.placeOrder(s.Base, &meridianv1.PlaceOrder{Commodity: commodity, Side: meridianv1.Side_SIDE_BUY, Price: 800, Quantity: 2})
	if bid.Error != nil { // Only the first release accepts the order.
		return
	}
	s.sendAction(nil, client.NewAmendOrder(client.Party{Account: s.Base}, &meridianv1.AmendOrder{
		Commodity: commodity, OrderId: bid.Action.Order.OrderId, Price: 700, Quantity: 2,
	}))
}

// BuyExpiredOrders rests many asks with one expire time, and buys from that time on.
func (s *Scenario) BuyExpiredOrders(executeAll func([]*meridianv1.Request)) {
	commodity, maker, taker := uint32(s.Base+commodityCount), s.Base+accountCount, s.Base+accountCount+1
	s.commitTransaction(nil, newTransaction(taker).MintMoney(taker, currency, 1e9))
	goods, now := s.mintGoods(maker, commodity)
	expireTime := now + int64(5*time.Second)
	newOrders := func(account uint64, count int, order *meridianv1.PlaceOrder) (requests []*meridianv1.Request) {
		for range count {
			request := client.NewPlaceOrder(client.Party{Account: account}, order)
			request.GetAction().RequestId = s.newRequestID()
			requests = append(requests, request)
		}
		return requests
	}
	executeAll(newOrders(maker, expiringOrderCount, &meridianv1.PlaceOrder{Commodity: commodity, Side: meridianv1.Side_SIDE_SELL, Price: 10, Quantity: 1, ItemId: goods, ExpireTime: expireTime}))
	_, now = s.mintGoods(maker, commodity)
	s.Sleep(time.Duration(expireTime-now) - 10*time.Millisecond)
	for range 10 {
		executeAll(newOrders(taker, 3, &meridianv1.PlaceOrder{Commodity: commodity, Side: meridianv1.Side_SIDE_BUY, Price: 10, Quantity: 1, ImmediateOrCancel: true}))
	}
}

// mintNestedContainers returns the IDs of a container, of one inside it, and of a stack inside that.
func (s *Scenario) mintNestedContainers(account uint64) (outer, inner, cargo uint64) {
	container := client.Stack{Type: containerType, Quantity: 1, Attributes: []byte("hull")}
	ids := s.commitTransaction(nil, newTransaction(account).
		MintItem(container, client.Destination{Account: account}).
		MintItem(container, client.Destination{Account: account, ContainerOperation: 1}).
		MintItem(client.Stack{Type: cargoType, Quantity: 1000}, client.Destination{Account: account, ContainerOperation: 2}))
	return ids[0], ids[1], ids[2]
}

// tradeChangedContainer sells a container by a version that precedes changes of its contents.
func (s *Scenario) tradeChangedContainer(seller, buyer uint64) {
	outer, inner, cargo := s.mintNestedContainers(seller)
	stacks := s.commitTransaction(nil, newTransaction(seller).SplitItem(seller, cargo, 400, client.Destination{Account: seller}))
	s.commitTransaction(nil, newTransaction(seller).BurnItem(seller, cargo, 10).SetAttributes(seller, inner, []byte("worn")))
	s.commitTransaction(nil, newTransaction(seller).MergeItems(seller, cargo, stacks[0]).SetClaim(seller, 1, buyer))
	trade := newTransaction(buyer).MoveItem(seller, outer, client.Destination{Account: buyer}).Pay(buyer, seller, currency, 500).
		RequireClaim(seller, 1, buyer).SetMetadata([]byte("contract")).AddRelatedAccounts(s.Base).Request()
	version, transaction := uint64(1), trade.GetAction().GetTransaction()
	transaction.Preconditions = append(transaction.Preconditions,
		&meridianv1.Precondition{Body: &meridianv1.Precondition_Item{Item: &meridianv1.ItemPrecondition{Account: seller, ItemId: outer, Version: &version}}})
	s.sendAction(nil, trade)
}

// closeRequests resolves a committed request ID and an unused one, and then sends an action with the latter.
func (s *Scenario) closeRequests(payer, payee uint64) {
	committed, closed := newTransaction(payer).Pay(payer, payee, currency, 3).Request(), newTransaction(payer).Pay(payer, payee, currency, 4).Request()
	committed.GetAction().RequestId, closed.GetAction().RequestId = s.newRequestID(), s.newRequestID()
	s.sendAction(nil, committed)
	s.Execute(client.NewResolve(payer, committed.GetAction().RequestId))
	s.Execute(client.NewResolve(payer, closed.GetAction().RequestId))
	s.sendAction(nil, closed)
	s.commitTransaction(nil, newTransaction(payer).Pay(payer, payee, 2, 71))
}

// RunInstanceActions sends the requests of an instance, whose session stays open. It follows RunServiceActions.
func (s *Scenario) RunInstanceActions() {
	open := &meridianv1.OpenSession{Location: s.Base + 50, RequestId: s.newRequestID(), TimeoutMs: 60_000}
	session := s.Execute(&meridianv1.Request{Body: &meridianv1.Request_OpenSession{OpenSession: open}}).Session.Session
	for account := s.Base + 3; account < s.Base+9; account++ {
		s.changeCheckedOutContainers(session, account, account+3)
	}
}

// changeCheckedOutContainers moves items into, within and out of nested checked-out containers, with and without the lease.
func (s *Scenario) changeCheckedOutContainers(session *meridianv1.Session, pilot, other uint64) {
	ship, hold, cargo := s.mintNestedContainers(pilot)
	crate, _, crateCargo := s.mintNestedContainers(pilot)
	gift, _, giftCargo := s.mintNestedContainers(other)
	_, depot, _ := s.mintNestedContainers(pilot)
	epoch := s.sendAction(session, client.NewCheckout(pilot, &meridianv1.Checkout{ItemIds: []uint64{ship}})).Action.Epoch
	leased := client.Party{Account: pilot, Epoch: epoch}
	inHold, inHangar := client.Destination{Account: pilot, ContainerID: hold}, client.Destination{Account: pilot}
	begin := func() *client.Transaction { return client.NewTransaction(leased, "scenario") }

	s.commitTransaction(session, begin().SplitItem(pilot, crateCargo, 5, inHold))
	s.commitTransaction(session, begin().MoveItem(pilot, crate, inHold))
	s.commitTransaction(nil, newTransaction(pilot).BurnItem(pilot, crateCargo, 1))
	s.commitTransaction(nil, newTransaction(pilot).BurnItem(pilot, cargo, 1))
	s.commitTransaction(session, begin().MintItem(client.Stack{Type: cargoType, Quantity: 2}, inHold))
	s.commitTransaction(nil, newTransaction(pilot).MintItem(client.Stack{Type: cargoType, Quantity: 3}, inHold))
	s.commitTransaction(nil, newTransaction(other).SplitItem(other, giftCargo, 4, inHold))
	s.commitTransaction(nil, newTransaction(other).MoveItem(other, gift, inHold))
	s.commitTransaction(nil, newTransaction(pilot).MoveItem(pilot, giftCargo, inHangar))
	s.commitTransaction(session, begin().MoveItem(pilot, cargo, client.Destination{Account: pilot, ContainerID: depot}))
	s.sendAction(session, client.NewExtendLease(leased, depot))
	s.sendAction(session, client.NewReturn(leased, hold))
	s.commitTransaction(nil, newTransaction(pilot).MoveItem(pilot, crate, inHangar))
	s.commitTransaction(session, begin().MoveItem(pilot, crate, client.Destination{Account: pilot, ContainerID: ship}))
}
