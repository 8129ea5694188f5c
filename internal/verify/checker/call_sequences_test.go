package checker_test

import (
	"context"
	"math"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// callSequences reach states that single random calls seldom do. They use the accounts and books of all other
// callers, so any step may fail. They expect no result: the checker judges each.
var callSequences = []func(*randomCaller, context.Context){
	(*randomCaller).tradeWithFrozenAccount, (*randomCaller).tradeWithExpiredOrder, (*randomCaller).requireChangedContents,
	(*randomCaller).removeCheckedOutCargo, (*randomCaller).sendAfterClosure, (*randomCaller).shareRequestID, (*randomCaller).tradeAtStation,
}

// tradeAtStation sells from a new hangar, and buys into it, while its location may change. The catalog decides whether that matters.
func (c *randomCaller) tradeAtStation(ctx context.Context) {
	const market = 7
	c.world.mutex.Lock()
	isSupported := c.world.isSupported("meridian.v1.MarketRule.market")
	c.world.mutex.Unlock()
	if !isSupported {
		return
	}
	drawLocation := func() uint64 { return drawElement(c, []uint64{70, 70, 70, 700, 0}, 0) }
	if c.isDrawn(30) {
		rules := []*meridianv1.MarketRule{{Market: market, Location: drawLocation()}, {Market: 2_000_000_000}}
		c.sendCall(ctx, c.operator, client.NewPublishCatalog(&meridianv1.Catalog{Version: uint64(time.Now().UnixMicro()), Markets: rules}, "test"))
	}
	trader := client.Party{Account: c.drawAccount()}
	equipment := client.NewLoot(trader, client.NewHangar(3, drawLocation(), nil))
	equipment.MintItem(client.Stack{Type: 1, Quantity: 9}, client.Destination{Account: trader.Account, ContainerID: equipment.ReferToCreatedItem()})
	ids := c.sendCall(ctx, c.service, equipment.MintMoney(trader.Account, 1, 500).Request()).GetAction().GetCreatedItemIds()
	if len(ids) == 0 {
		return
	}
	var group sync.WaitGroup
	defer group.Wait()
	relocation := client.NewTransaction(trader, "test").SetAttributes(trader.Account, ids[0], client.NewHangar(3, drawLocation(), nil).Attributes)
	group.Go(func() { c.sendCall(ctx, c.service, relocation.Request()) })
	for side, itemID := range map[meridianv1.Side]uint64{meridianv1.Side_SIDE_SELL: ids[1], meridianv1.Side_SIDE_BUY: 0} {
		order := &meridianv1.PlaceOrder{Market: market, Commodity: 1, Side: side, Price: 46 + c.drawQuantity(), Quantity: 3, ItemId: itemID, DeliveryContainerId: ids[0]}
		c.sendCall(ctx, c.service, client.NewPlaceOrder(trader, order))
	}
}

// drawUncontestedBid returns a bid in a book that only these sequences use, so that it is likely to rest.
func (c *randomCaller) drawUncontestedBid() *meridianv1.PlaceOrder {
	return &meridianv1.PlaceOrder{Commodity: commodityCount + c.drawCommodity(), Side: meridianv1.Side_SIDE_BUY, Price: 60 + c.drawQuantity(), Quantity: 5}
}

func (c *randomCaller) placeFundedBid(ctx context.Context, account uint64, bid *meridianv1.PlaceOrder) {
	c.sendCall(ctx, c.service, newMoneyMint(account, bid.Price*bid.Quantity))
	c.sendCall(ctx, c.operator, client.NewPlaceOrder(client.Party{Account: account}, bid))
}

// prepareSale returns an order that sells into bid, from a new stack of a random account.
func (c *randomCaller) prepareSale(ctx context.Context, bid *meridianv1.PlaceOrder) *meridianv1.Request {
	party := client.Party{Account: c.drawAccount()}
	mint := newItemMint(party)
	mint.GetAction().GetTransaction().Operations[0].GetMintItem().Type = bid.Commodity
	stackID := drawElement(c, c.sendCall(ctx, c.service, mint).GetAction().GetCreatedItemIds(), 1)
	return client.NewPlaceOrder(party, &meridianv1.PlaceOrder{
		Commodity: bid.Commodity, Side: meridianv1.Side_SIDE_SELL, Price: bid.Price, Quantity: 2, ItemId: stackID, ImmediateOrCancel: true,
	})
}

func (c *randomCaller) tradeWithFrozenAccount(ctx context.Context) {
	account, bid := c.drawAccount(), c.drawUncontestedBid()
	sale := c.prepareSale(ctx, bid)
	c.placeFundedBid(ctx, account, bid)
	c.sendCall(ctx, c.operator, newFreeze(account, true))
	c.sendCall(ctx, c.service, client.NewRead(&meridianv1.BookQuery{Commodity: bid.Commodity, Account: account, Depth: 3}))
	c.sendCall(ctx, c.service, sale)
	c.placeFundedBid(ctx, account, bid)
	c.sendCall(ctx, c.operator, newFreeze(account, false))
}

func (c *randomCaller) tradeWithExpiredOrder(ctx context.Context) {
	bid := c.drawUncontestedBid()
	sale := c.prepareSale(ctx, bid)
	expireTime := time.Now().Add(time.Duration(c.random.IntN(60)) * time.Millisecond)
	bid.ExpireTime = expireTime.UnixNano()
	c.placeFundedBid(ctx, c.drawAccount(), bid)
	time.Sleep(time.Until(expireTime))
	if c.isDrawn(30) {
		c.sendCall(ctx, c.service, client.NewRead(&meridianv1.BookQuery{Commodity: bid.Commodity, Depth: 3}))
	}
	c.sendCall(ctx, c.service, sale)
}

func (c *randomCaller) requireChangedContents(ctx context.Context) {
	account := c.drawAccount()
	ids := c.sendCall(ctx, c.service, newNestedMint(account)).GetAction().GetCreatedItemIds()
	if len(ids) == 0 {
		return
	}
	read := func() *meridianv1.ReadResult {
		return c.sendCall(ctx, c.service, client.NewRead(nil, &meridianv1.AccountQuery{Account: account, ItemIds: ids})).GetRead()
	}
	if c.isDrawn(50) {
		c.sendCall(ctx, c.service, newBurn(account, ids[2]))
	}
	seen := drawElement(c, drawElement(c, read().GetAccounts(), nil).GetItems(), &meridianv1.Item{Id: ids[0], Version: 1})
	if c.isDrawn(70) {
		c.sendCall(ctx, c.service, drawElement(c, []*meridianv1.Request{
			newBurn(account, ids[2]), newMove(account, c.drawAccount(), ids[1+c.random.IntN(2)]), newMoveInto(client.Party{Account: account}, ids[3], ids[1]),
			client.NewPlaceOrder(client.Party{Account: account}, &meridianv1.PlaceOrder{Commodity: ore, Side: meridianv1.Side_SIDE_SELL, Price: 1, Quantity: 1, ItemId: ids[2]}),
		}, nil))
	}
	c.sendCall(ctx, c.service, newGuardedMove(account, c.drawAccount(), seen.Id, seen.Version, max(seen.ContentsVersion, 1)))
	read()
}

func (c *randomCaller) removeCheckedOutCargo(ctx context.Context) {
	account := c.drawAccount()
	ids := c.sendCall(ctx, c.service, newNestedMint(account)).GetAction().GetCreatedItemIds()
	c.world.mutex.Lock()
	session, lastEpoch := c.world.sessions[c.drawLocation()], c.world.leases[account].GetEpoch()
	c.world.mutex.Unlock()
	if len(ids) == 0 || session == nil {
		return
	}
	checkout := c.sendCall(ctx, c.instance, setSession(session, client.NewCheckout(account, &meridianv1.Checkout{ItemIds: ids[:1], ReplaceEpoch: lastEpoch})))
	c.sendCall(ctx, c.instance, setSession(session, newMoveInto(client.Party{Account: account, Epoch: checkout.GetAction().GetEpoch()}, ids[3], ids[1])))
	c.sendCall(ctx, c.service, &meridianv1.Request{Body: &meridianv1.Request_GetItem{GetItem: &meridianv1.GetItem{ItemId: ids[3]}}})
	c.sendCall(ctx, c.service, newMove(account, c.drawAccount(), ids[3]))
}

// sendAfterClosure resolves an unused request ID, and then sends actions, lookups and resolutions of it.
func (c *randomCaller) sendAfterClosure(ctx context.Context) {
	actor, requestID := c.drawAccount(), client.NewRequestID()
	if c.isDrawn(10) {
		actor = math.MaxUint64
	}
	c.world.mutex.Lock()
	session := c.world.sessions[c.drawLocation()]
	c.world.mutex.Unlock()
	payment := setRequestID(requestID, newPayment(actor, 1+actor%accountCount, 1+c.random.Int64N(400)))
	c.sendCall(ctx, drawElement(c, []*client.Client{c.instance, c.drawSender()}, nil), client.NewResolve(actor, requestID))
	for range 3 {
		switch c.random.IntN(5) {
		case 0:
			c.sendCall(ctx, c.instance, setRequestID(requestID, setSession(session, client.NewCheckout(actor, &meridianv1.Checkout{}))))
		case 1:
			c.sendCall(ctx, c.drawSender(), client.NewResolve(actor, requestID))
		case 2:
			c.sendCall(ctx, c.service, &meridianv1.Request{Body: &meridianv1.Request_GetTransaction{GetTransaction: &meridianv1.GetTransaction{Actor: actor, RequestId: requestID}}})
		default:
			c.sendCall(ctx, c.service, payment)
		}
	}
}

// shareRequestID sends an instance's action and a service's payment under one request ID, in a random order and with retries.
func (c *randomCaller) shareRequestID(ctx context.Context) {
	actor, requestID := c.drawAccount(), client.NewRequestID()
	c.world.mutex.Lock()
	lease := c.world.leases[actor]
	c.world.mutex.Unlock()
	if lease.GetSession() == nil {
		return
	}
	leasedPayment := setRequestID(requestID, setSession(lease.Session, newPayment(actor, 1+actor%accountCount, 1)))
	leasedPayment.GetAction().Leases = []*meridianv1.Lease{{Account: actor, Epoch: lease.Epoch}}
	if c.random.IntN(2) == 0 {
		leasedPayment.GetAction().Body = &meridianv1.Action_CancelOrders{CancelOrders: &meridianv1.CancelOrders{Commodity: 1, All: true}}
	}
	// Only one of two payments may commit. With an amount of 1 their bodies are equal.
	payment := setRequestID(requestID, newPayment(actor, 1+actor%accountCount, 1+c.random.Int64N(3)))
	for range 6 {
		switch choice := c.random.IntN(10); {
		case choice < 5:
			c.sendCall(ctx, c.instance, leasedPayment)
		case choice < 9:
			c.sendCall(ctx, c.service, payment)
		default:
			c.sendCall(ctx, c.service, client.NewResolve(actor, requestID))
		}
	}
}

// setExtremeValues returns a copy of request in which up to two integers, set or not, are at a limit of their type.
func (c *randomCaller) setExtremeValues(request *meridianv1.Request) *meridianv1.Request {
	type integerField struct {
		message    protoreflect.Message
		descriptor protoreflect.FieldDescriptor
	}
	valuesByKind := map[protoreflect.Kind][]any{
		protoreflect.Uint64Kind: {uint64(math.MaxUint64), uint64(math.MaxUint64), uint64(math.MaxUint64 - 1), uint64(math.MaxInt64), uint64(1 << 63)},
		protoreflect.Int64Kind:  {int64(math.MaxInt64), int64(math.MaxInt64), int64(math.MaxInt64 - 1), int64(math.MinInt64), int64(1)},
		protoreflect.Uint32Kind: {uint32(math.MaxUint32)},
	}
	request = proto.CloneOf(request)
	var fields []integerField
	// The visitor returns no error. The fields of Request itself are the SDK's.
	_ = protorange.Range(request.ProtoReflect(), func(path protopath.Values) error {
		if message, isMessage := path.Index(-1).Value.Interface().(protoreflect.Message); isMessage && path.Len() > 1 {
			for index := range message.Descriptor().Fields().Len() {
				if descriptor := message.Descriptor().Fields().Get(index); valuesByKind[descriptor.Kind()] != nil && c.world.isSupported(descriptor.FullName()) {
					fields = append(fields, integerField{message, descriptor})
				}
			}
		}
		return nil
	})
	for range min(len(fields), 1+c.random.IntN(2)) {
		field := drawElement(c, fields, integerField{})
		if value := protoreflect.ValueOf(drawElement(c, valuesByKind[field.descriptor.Kind()], nil)); field.descriptor.IsList() {
			field.message.Mutable(field.descriptor).List().Append(value)
		} else {
			field.message.Set(field.descriptor, value)
		}
	}
	return request
}
