package checker_test

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

const (
	accountCount = 10
	// The first accounts have balances and prices near the limit of int64.
	richAccountCount = 4
	commodityCount   = 2
	firstLocation    = 1001
	locationCount    = 2
	// recentCount bounds each list of what the callers have learned.
	recentCount = 12
)

// randomWorld is what the callers have learned from responses. It is often out of date, on purpose.
type randomWorld struct {
	mutex       sync.Mutex
	sessions    map[uint64]*meridianv1.Session
	leases      map[uint64]*meridianv1.AccountStatus
	items       map[uint64][]*meridianv1.Item
	orders      map[uint64][]*meridianv1.OrderReference
	actions     []*meridianv1.Action
	codeCounts  map[meridianv1.Code]int
	answerCount int
	// supportedFields, unless it is nil, holds the full names of the fields that the cluster's release has.
	supportedFields map[string]bool
}

func newRandomWorld() *randomWorld {
	return &randomWorld{
		sessions: map[uint64]*meridianv1.Session{}, leases: map[uint64]*meridianv1.AccountStatus{}, items: map[uint64][]*meridianv1.Item{},
		orders: map[uint64][]*meridianv1.OrderReference{}, codeCounts: map[meridianv1.Code]int{},
	}
}

// isSupported needs the mutex.
func (w *randomWorld) isSupported(field protoreflect.FullName) bool {
	return w.supportedFields == nil || w.supportedFields[string(field)]
}

func (w *randomWorld) getAnswerCount() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.answerCount
}

// waitForAnswers returns once count more calls have ended with a known outcome.
func (w *randomWorld) waitForAnswers(t *testing.T, count int) {
	t.Helper()
	deadline := time.Now().Add(2 * time.Minute)
	for target := w.getAnswerCount() + count; w.getAnswerCount() < target; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d calls were answered, expected %d", w.getAnswerCount(), target)
		}
	}
}

func appendRecent[Element any](list []Element, element Element) []Element {
	return append(list[max(0, len(list)+1-recentCount):], element)
}

func (w *randomWorld) learn(request *meridianv1.Request, response *meridianv1.Response, code meridianv1.Code) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.codeCounts[code]++; code/100 != 2 && code != meridianv1.Code_CODE_INVALID_ARGUMENT {
		w.answerCount++
	}
	action := request.GetAction()
	switch {
	case code != meridianv1.Code_CODE_OK:
	case request.GetOpenSession() != nil:
		w.sessions[request.GetOpenSession().Location] = response.Session.Session
	case action.GetCheckout() != nil:
		w.leases[action.Actor] = &meridianv1.AccountStatus{Epoch: response.Action.Epoch, Session: action.Session}
	case response.GetAction().GetOrder().GetRestingQuantity() > 0 && action.GetPlaceOrder() != nil:
		reference := &meridianv1.OrderReference{Market: action.GetPlaceOrder().Market, Commodity: action.GetPlaceOrder().Commodity, OrderId: response.Action.Order.OrderId}
		w.orders[action.Actor] = appendRecent(w.orders[action.Actor], reference)
	}
	for _, view := range response.GetRead().GetAccounts() {
		if view.ItemCount > 0 && len(view.Items) > 0 {
			w.items[view.Account] = view.Items
		}
		if view.Status != nil {
			w.leases[view.Account] = view.Status
		}
	}
}

// randomCaller sends one call at a time. Its methods that build a request need the world's mutex.
type randomCaller struct {
	world                       *randomWorld
	random                      *rand.Rand
	instance, service, operator *client.Client
}

func (c *randomCaller) sendRandomCall(ctx context.Context) {
	if c.random.IntN(100) == 0 {
		drawElement(c, callSequences, nil)(c, ctx)
		return
	}
	c.world.mutex.Lock()
	request := c.buildRequest()
	if c.isDrawn(5) {
		request = c.setExtremeValues(request)
	}
	action := request.GetAction()
	if action != nil {
		c.world.actions = appendRecent(c.world.actions, proto.CloneOf(action))
	}
	c.world.mutex.Unlock()
	sender := c.service
	switch {
	case action.GetFreezeAccount() != nil, action.GetHaltBook() != nil, action.GetImportAccount() != nil:
		sender = c.operator
	case request.GetResolveRequest() != nil:
		sender = c.drawSender()
	case action.GetSession() != nil, request.GetOpenSession() != nil, request.GetCloseSession() != nil, request.GetRenewSession() != nil:
		sender = c.instance
	}
	c.sendCall(ctx, sender, request)
}

func (c *randomCaller) drawSender() *client.Client {
	return drawElement(c, []*client.Client{c.instance, c.service, c.operator}, nil)
}

// sendCall returns nil unless the call succeeded.
func (c *randomCaller) sendCall(ctx context.Context, sender *client.Client, request *meridianv1.Request) *meridianv1.Response {
	response, err := sender.Call(ctx, request)
	c.world.learn(request, response, client.GetCode(err))
	if client.GetCode(err)/100 == 2 {
		time.Sleep(5 * time.Millisecond)
	}
	if err != nil {
		return nil
	}
	return response
}

func (c *randomCaller) isDrawn(percent int) bool { return c.random.IntN(100) < percent }
func (c *randomCaller) drawAccount() uint64      { return 1 + c.random.Uint64N(accountCount) }
func (c *randomCaller) drawCommodity() uint32    { return 1 + c.random.Uint32N(commodityCount) }
func (c *randomCaller) drawLocation() uint64     { return firstLocation + c.random.Uint64N(locationCount) }
func (c *randomCaller) drawQuantity() int64      { return 1 + c.random.Int64N(8) }

// drawMarket returns the global market in half of the calls.
func (c *randomCaller) drawMarket() uint32 {
	if !c.world.isSupported("meridian.v1.PlaceOrder.market") {
		return 0
	}
	return drawElement(c, []uint32{0, 0, 0, 7, 7, 2_000_000_000}, 0)
}

func drawElement[Element any](c *randomCaller, list []Element, fallback Element) Element {
	if len(list) == 0 {
		return fallback
	}
	return list[c.random.IntN(len(list))]
}

func (c *randomCaller) drawItem(account uint64) *meridianv1.Item {
	return drawElement(c, c.world.items[account], &meridianv1.Item{Id: 1, Type: 1})
}

func (c *randomCaller) drawContainer(account uint64, percent int) uint64 {
	if c.isDrawn(percent) {
		return c.drawItem(account).Id
	}
	return 0
}

func (c *randomCaller) buildRequest() *meridianv1.Request {
	earlier := drawElement(c, c.world.actions, &meridianv1.Action{Actor: 1, RequestId: client.NewRequestID()})
	switch choice := c.random.IntN(1000); {
	case choice < 5:
		return c.buildSessionRequest()
	case choice < 270:
		return c.buildRead()
	case choice < 340:
		return c.buildQuery(earlier)
	case choice < 360:
		return client.NewResolve(earlier.Actor, earlier.RequestId)
	case choice < 410 && earlier.Body != nil:
		// A copy, often of a pending request, perhaps under newer leases.
		action := proto.CloneOf(earlier)
		for _, lease := range action.Leases {
			lease.Epoch = max(lease.Epoch, c.world.leases[lease.Account].GetEpoch())
		}
		return &meridianv1.Request{Body: &meridianv1.Request_Action{Action: action}}
	}
	action := c.buildAction()
	if c.isDrawn(1) && earlier.Actor == action.Actor {
		action.RequestId = earlier.RequestId
	}
	return &meridianv1.Request{Body: &meridianv1.Request_Action{Action: action}}
}

func (c *randomCaller) buildSessionRequest() *meridianv1.Request {
	location := c.drawLocation()
	switch session := c.world.sessions[location]; {
	case session != nil && c.isDrawn(15):
		return &meridianv1.Request{Body: &meridianv1.Request_CloseSession{CloseSession: &meridianv1.CloseSession{Session: session}}}
	case session != nil && c.isDrawn(40):
		return &meridianv1.Request{Body: &meridianv1.Request_RenewSession{RenewSession: &meridianv1.RenewSession{Session: session}}}
	}
	open := &meridianv1.OpenSession{Location: location, RequestId: client.NewRequestID(), TimeoutMs: 1000, AcceptPartialFence: c.isDrawn(30)}
	return &meridianv1.Request{Body: &meridianv1.Request_OpenSession{OpenSession: open}}
}

func (c *randomCaller) buildRead() *meridianv1.Request {
	var book *meridianv1.BookQuery
	if c.isDrawn(25) {
		book = &meridianv1.BookQuery{Commodity: c.drawCommodity(), Depth: c.random.Uint32N(5), Account: c.drawAccount(), CandleCount: c.random.Uint32N(3)}
		if book.Market = c.drawMarket(); c.drawMarket() != 0 {
			book.MarketLimit = 1 + c.random.Uint32N(3)
		}
	}
	accounts := c.random.Perm(accountCount)[:drawElement(c, []int{1, 1, 1, 2, 3}, 1)]
	if book != nil && c.isDrawn(50) {
		accounts = nil
	}
	var queries []*meridianv1.AccountQuery
	for _, index := range accounts {
		query := &meridianv1.AccountQuery{Account: uint64(index + 1), Wallets: c.isDrawn(40), Status: c.isDrawn(40), Orders: c.isDrawn(20)}
		switch choice := c.random.IntN(10); {
		case choice < 6:
			query.ItemLimit, query.AfterItemId = 8, c.drawContainer(query.Account, 30)
			query.LeaseVersion = c.world.isSupported("meridian.v1.AccountQuery.lease_version")
		case choice < 7:
			query.ItemIds = []uint64{c.drawItem(query.Account).Id}
		case choice < 8:
			query.ClaimKeys = []uint64{1, 2}
		default:
			query.Wallets = true
		}
		queries = append(queries, query)
	}
	return client.NewRead(book, queries...)
}

func (c *randomCaller) buildQuery(earlier *meridianv1.Action) *meridianv1.Request {
	account := c.drawAccount()
	switch c.random.IntN(4) {
	case 0:
		return &meridianv1.Request{Body: &meridianv1.Request_GetItem{GetItem: &meridianv1.GetItem{ItemId: c.drawItem(account).Id}}}
	case 1:
		return &meridianv1.Request{Body: &meridianv1.Request_ListOrders{ListOrders: &meridianv1.ListOrders{Account: account}}}
	case 2:
		return &meridianv1.Request{Body: &meridianv1.Request_GetTransaction{GetTransaction: &meridianv1.GetTransaction{Actor: earlier.Actor, RequestId: earlier.RequestId}}}
	}
	query := drawElement(c, []*meridianv1.ListHistory{
		{Account: account}, {Account: account, Kind: "test"}, {Market: c.drawMarket(), Commodity: c.drawCommodity()}, {RelatedAccount: account},
	}, nil)
	query.Limit = 1 + c.random.Uint32N(10)
	if c.isDrawn(30) {
		query.Before = &meridianv1.Position{Timestamp: time.Now().Add(-time.Duration(c.random.IntN(500)) * time.Millisecond).UnixNano()}
	}
	return &meridianv1.Request{Body: &meridianv1.Request_ListHistory{ListHistory: query}}
}

func (c *randomCaller) buildAction() *meridianv1.Action {
	actor := c.drawAccount()
	action := &meridianv1.Action{Actor: actor, RequestId: client.NewRequestID()}
	lease, itemIDs := c.world.leases[actor], []uint64{c.drawItem(actor).Id}
	if lease.GetSession() != nil && c.isDrawn(75) {
		action.Session, action.Leases = lease.Session, []*meridianv1.Lease{{Account: actor, Epoch: lease.Epoch}}
	}
	session := c.world.sessions[c.drawLocation()]
	switch choice := c.random.IntN(100); {
	case choice < 6 && session != nil:
		action.Session, action.Leases = session, nil
		checkout := drawElement(c, []*meridianv1.Checkout{{AllItems: true}, {ItemIds: itemIDs}, {}}, nil)
		if c.isDrawn(70) {
			checkout.ReplaceEpoch = lease.GetEpoch()
		}
		action.Body = &meridianv1.Action_Checkout{Checkout: checkout}
	case choice < 9 && action.Session != nil:
		action.Body = &meridianv1.Action_ExtendLease{ExtendLease: &meridianv1.ExtendLease{ItemIds: itemIDs}}
	case choice < 13 && action.Session != nil:
		action.Body = &meridianv1.Action_Return{Return: drawElement(c, []*meridianv1.Return{{ItemIds: itemIDs}, {Release: true}}, nil)}
	case choice < 15:
		action.Session, action.Leases = nil, nil
		c.setOperatorBody(action)
	case choice < 40:
		c.setMarketBody(action)
	default:
		action.Body = &meridianv1.Action_Transaction{Transaction: c.buildTransaction(action)}
	}
	return action
}

func (c *randomCaller) setOperatorBody(action *meridianv1.Action) {
	switch c.random.IntN(5) {
	case 0:
		action.Body = &meridianv1.Action_ImportAccount{ImportAccount: &meridianv1.ImportAccount{
			Wallets: []*meridianv1.Wallet{{Currency: 1, Balance: 500}},
			Items: &meridianv1.ItemColumns{
				Types: []uint32{3, 3, 3, 3, 3, 3, 1}, Quantities: []int64{1, 1, 1, 1, 1, 1, 9}, ContainerIndexes: []uint32{0, 1, 2, 3, 4, 5, 6},
				AttributeLengths: []uint32{0, 2, 0, 0, 0, 0, 0}, Attributes: []byte("ab"),
			},
		}}
	case 1:
		action.Body = &meridianv1.Action_HaltBook{HaltBook: &meridianv1.HaltBook{Market: c.drawMarket(), Commodity: c.drawCommodity(), Halted: c.isDrawn(10), Note: "test"}}
	default:
		action.Body = &meridianv1.Action_FreezeAccount{FreezeAccount: &meridianv1.FreezeAccount{Frozen: c.isDrawn(5), Note: "test"}}
	}
}

func (c *randomCaller) setMarketBody(action *meridianv1.Action) {
	known := drawElement(c, c.world.orders[action.Actor], &meridianv1.OrderReference{Commodity: 1, OrderId: 1})
	price := 48 + c.random.Int64N(5)
	if action.Actor <= richAccountCount && c.isDrawn(30) {
		price <<= 53
	}
	switch choice := c.random.IntN(100); {
	case choice < 3:
		action.Body = &meridianv1.Action_CancelOrders{CancelOrders: &meridianv1.CancelOrders{Market: known.Market, Commodity: known.Commodity, All: true}}
	case choice < 15:
		action.Body = &meridianv1.Action_CancelOrders{CancelOrders: &meridianv1.CancelOrders{Market: known.Market, Commodity: known.Commodity, OrderIds: []uint64{known.OrderId}}}
	case choice < 35:
		action.Body = &meridianv1.Action_AmendOrder{AmendOrder: &meridianv1.AmendOrder{
			Market: known.Market, Commodity: known.Commodity, OrderId: known.OrderId, Price: price, Quantity: c.drawQuantity(), AdditionalFunds: c.random.Int64N(10),
		}}
	default:
		order := &meridianv1.PlaceOrder{Commodity: c.drawCommodity(), Side: meridianv1.Side_SIDE_BUY, Price: price, Quantity: c.drawQuantity(), ImmediateOrCancel: c.isDrawn(15)}
		if stack := c.drawItem(action.Actor); c.isDrawn(65) {
			order.Side, order.ItemId, order.Commodity = meridianv1.Side_SIDE_SELL, stack.Id, min(stack.Type, commodityCount)
		}
		if order.Market = c.drawMarket(); order.Market != 0 {
			order.DeliveryContainerId = c.drawContainer(action.Actor, 50)
		}
		if !order.ImmediateOrCancel && c.isDrawn(20) {
			order.ExpireTime = time.Now().Add(100 * time.Millisecond).UnixNano()
		}
		action.Body = &meridianv1.Action_PlaceOrder{PlaceOrder: order}
	}
}

// buildTransaction uses up to three accounts, and adds to action the leases that it knows for them.
func (c *randomCaller) buildTransaction(action *meridianv1.Action) *meridianv1.Transaction {
	transaction := &meridianv1.Transaction{Kind: "test", Reason: c.random.Uint32N(3)}
	usable := []uint64{action.Actor}
	for _, index := range c.random.Perm(accountCount)[:c.random.IntN(3)] {
		switch account, lease := uint64(index+1), c.world.leases[uint64(index+1)]; {
		case account == action.Actor:
		case action.Session == nil:
			usable = append(usable, account)
		case proto.Equal(lease.GetSession(), action.Session):
			usable, action.Leases = append(usable, account), append(action.Leases, &meridianv1.Lease{Account: account, Epoch: lease.Epoch})
		}
	}
	for range 1 + c.random.IntN(3) {
		transaction.Operations = append(transaction.Operations, c.buildOperation(usable, transaction.Operations))
	}
	account := drawElement(c, usable, 0)
	switch known := c.drawItem(account); c.random.IntN(16) {
	case 0:
		expected := &meridianv1.ItemPrecondition{Account: account, ItemId: known.Id, Version: &known.Version, Quantity: &known.Quantity}
		if c.isDrawn(50) {
			expected.ContentsVersion = proto.Uint64(max(known.ContentsVersion, 1))
		}
		transaction.Preconditions = []*meridianv1.Precondition{{Body: &meridianv1.Precondition_Item{Item: expected}}}
	case 1:
		expected := &meridianv1.ClaimPrecondition{Account: account, Key: 1, Holder: c.random.Uint64N(2)}
		transaction.Preconditions = []*meridianv1.Precondition{{Body: &meridianv1.Precondition_Claim{Claim: expected}}}
	case 2:
		transaction.RelatedAccounts, transaction.Metadata = []uint64{c.drawAccount()}, []byte("note")
	}
	return transaction
}

// drawDestination returns an account, and possibly a container in it that exists or is minted earlier.
func (c *randomCaller) drawDestination(usable []uint64, earlier []*meridianv1.Operation) (account, containerID uint64, containerOperation uint32) {
	for index, operation := range earlier {
		if mint := operation.GetMintItem(); mint != nil && c.isDrawn(50) {
			return mint.Account, 0, uint32(index + 1)
		}
	}
	if c.isDrawn(40) {
		return c.drawAccount(), 0, 0
	}
	account = drawElement(c, usable, 0)
	return account, c.drawContainer(account, 50), 0
}

func (c *randomCaller) buildOperation(usable []uint64, earlier []*meridianv1.Operation) *meridianv1.Operation {
	account := drawElement(c, usable, 0)
	itemID := c.drawItem(account).Id
	to, containerID, containerOperation := c.drawDestination(usable, earlier)
	currency, amount := 1+c.random.Uint32N(2), 1+c.random.Int64N(400)
	if (currency == 2 || max(account, to) <= richAccountCount) && c.isDrawn(50) {
		amount = math.MaxInt64 / c.drawQuantity()
	}
	operation := &meridianv1.Operation{}
	switch choice := c.random.IntN(100); {
	case choice < 8:
		operation.Body = &meridianv1.Operation_MintItem{MintItem: &meridianv1.MintItem{
			Account: to, Type: 1 + c.random.Uint32N(3), Quantity: 2 * c.drawQuantity(), ContainerId: containerID, ContainerOperation: containerOperation,
		}}
	case choice < 25:
		burn := drawElement(c, []*meridianv1.BurnItem{{All: true}, {All: true}, {Quantity: c.drawQuantity()}}, nil)
		burn.Account, burn.ItemId = account, itemID
		operation.Body = &meridianv1.Operation_BurnItem{BurnItem: burn}
	case choice < 48:
		operation.Body = &meridianv1.Operation_MoveItem{MoveItem: &meridianv1.MoveItem{
			Account: account, ItemId: itemID, ToAccount: to, ContainerId: containerID, ContainerOperation: containerOperation,
		}}
	case choice < 54:
		operation.Body = &meridianv1.Operation_SplitItem{SplitItem: &meridianv1.SplitItem{
			Account: account, ItemId: itemID, Quantity: c.drawQuantity(), ToAccount: to, ContainerId: containerID, ContainerOperation: containerOperation,
		}}
	case choice < 60:
		operation.Body = &meridianv1.Operation_MergeItems{MergeItems: &meridianv1.MergeItems{Account: account, ItemId: itemID, SourceItemId: c.drawItem(account).Id}}
	case choice < 63:
		operation.Body = &meridianv1.Operation_SetAttributes{SetAttributes: &meridianv1.SetAttributes{Account: account, ItemId: itemID, Attributes: []byte("x")[:c.random.IntN(2)]}}
	case choice < 71:
		operation.Body = &meridianv1.Operation_MintMoney{MintMoney: &meridianv1.MintMoney{Account: to, Currency: currency, Amount: amount}}
	case choice < 77:
		operation.Body = &meridianv1.Operation_BurnMoney{BurnMoney: &meridianv1.BurnMoney{Account: account, Currency: currency, Amount: amount}}
	case choice < 96:
		operation.Body = &meridianv1.Operation_Pay{Pay: &meridianv1.Pay{Account: account, ToAccount: c.drawAccount(), Currency: currency, Amount: amount}}
	default:
		operation.Body = &meridianv1.Operation_SetClaim{SetClaim: &meridianv1.SetClaim{Account: account, Key: 1, Holder: c.random.Uint64N(2)}}
	}
	return operation
}
