package checker_test

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/google/uuid"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

const (
	expiringBidder, frozenBidder, boxOwner, boxBuyer, pilot, closedActor, firstClaimant, secondClaimant, extremeActor = 11, 12, 13, 14, 15, 16, 17, 18, 19

	expiryCommodity, freezeCommodity = 35, 36
	shipLocation                     = 901
	reservedAccount                  = math.MaxUint64
)

func setRequestID(requestID []byte, request *meridianv1.Request) *meridianv1.Request {
	request.GetAction().RequestId = requestID
	return request
}

func newFreeze(account uint64, isFrozen bool) *meridianv1.Request {
	return client.NewAction(client.Party{Account: account},
		&meridianv1.Action{Body: &meridianv1.Action_FreezeAccount{FreezeAccount: &meridianv1.FreezeAccount{Frozen: isFrozen, Note: "test"}}})
}

// newNestedMint creates a box, a crate in the box, a stack in the crate and a stack at the top level.
func newNestedMint(account uint64) *meridianv1.Request {
	var operations []*meridianv1.Operation
	for _, containerOperation := range []uint32{0, 1, 2, 0} {
		operations = append(operations, &meridianv1.Operation{Body: &meridianv1.Operation_MintItem{
			MintItem: &meridianv1.MintItem{Account: account, Type: ore, Quantity: 10, ContainerOperation: containerOperation},
		}})
	}
	return newTransaction(client.Party{Account: account}, operations...)
}

func newBurn(account, itemID uint64) *meridianv1.Request {
	return newTransaction(client.Party{Account: account},
		&meridianv1.Operation{Body: &meridianv1.Operation_BurnItem{BurnItem: &meridianv1.BurnItem{Account: account, ItemId: itemID, Quantity: 1}}})
}

func newMoveInto(actor client.Party, itemID, containerID uint64) *meridianv1.Request {
	return newTransaction(actor, &meridianv1.Operation{Body: &meridianv1.Operation_MoveItem{MoveItem: &meridianv1.MoveItem{Account: actor.Account, ItemId: itemID, ContainerId: containerID}}})
}

func requireContents(request *meridianv1.Request, itemID, version, contentsVersion uint64) *meridianv1.Request {
	expected := &meridianv1.ItemPrecondition{Account: request.GetAction().Actor, ItemId: itemID, Version: &version, ContentsVersion: &contentsVersion}
	request.GetAction().GetTransaction().Preconditions = []*meridianv1.Precondition{{Body: &meridianv1.Precondition_Item{Item: expected}}}
	return request
}

func newGuardedMove(from, to, itemID, version, contentsVersion uint64) *meridianv1.Request {
	return requireContents(newMove(from, to, itemID), itemID, version, contentsVersion)
}

// prepareBook gives bidder a resting bid, and returns an order that sells into it.
func (r *scenarioRun) prepareBook(name string, bidder uint64, bid *meridianv1.PlaceOrder) *meridianv1.Request {
	mint := newItemMint(client.Party{Account: seller})
	mint.GetAction().GetTransaction().Operations[0].GetMintItem().Type = bid.Commodity
	stackID := r.commit("stack for "+name, mint).CreatedItemIds[0]
	r.commit("funds for "+name, newMoneyMint(bidder, 1000))
	r.commit(name, client.NewPlaceOrder(client.Party{Account: bidder}, bid))
	return client.NewPlaceOrder(client.Party{Account: seller},
		&meridianv1.PlaceOrder{Commodity: bid.Commodity, Side: meridianv1.Side_SIDE_SELL, Price: bid.Price, Quantity: 1, ItemId: stackID})
}

func (r *scenarioRun) sendExpiry() {
	bid := &meridianv1.PlaceOrder{Commodity: expiryCommodity, Side: meridianv1.Side_SIDE_BUY, Price: 50, Quantity: 5, ExpireTime: time.Now().Add(time.Hour).UnixNano()}
	r.commit("sale before expiry", r.prepareBook("expiring bid", expiringBidder, bid))
	r.send("depth before expiry", meridianv1.Code_CODE_OK, client.NewRead(&meridianv1.BookQuery{Commodity: expiryCommodity, Depth: 5}))
	r.commit("expired bid", client.NewPlaceOrder(client.Party{Account: expiringBidder},
		&meridianv1.PlaceOrder{Commodity: expiryCommodity, Side: meridianv1.Side_SIDE_BUY, Price: 40, Quantity: 5, ExpireTime: 1}))
}

func (r *scenarioRun) sendFreeze() {
	bid := &meridianv1.PlaceOrder{Commodity: freezeCommodity, Side: meridianv1.Side_SIDE_BUY, Price: 50, Quantity: 5}
	r.commit("sale before freeze", r.prepareBook("bid before freeze", frozenBidder, bid))
	r.send("depth before freeze", meridianv1.Code_CODE_OK, client.NewRead(&meridianv1.BookQuery{Commodity: freezeCommodity, Depth: 5}))
	r.commit("freeze", newFreeze(frozenBidder, true))
	r.send("frozen bid", meridianv1.Code_CODE_ACCOUNT_FROZEN, client.NewPlaceOrder(client.Party{Account: frozenBidder}, bid))
	r.commit("unfreeze", newFreeze(frozenBidder, false))
	r.commit("bid after unfreeze", client.NewPlaceOrder(client.Party{Account: frozenBidder}, bid))
}

func (r *scenarioRun) sendContainers() {
	ids := r.commit("mint box", newNestedMint(boxOwner)).CreatedItemIds
	r.commit("inspection", requireContents(newMoneyMint(boxOwner, 1), ids[0], 1, 1))
	r.commit("burn in crate", newBurn(boxOwner, ids[2]))
	r.read("box after burn", &meridianv1.AccountQuery{Account: boxOwner, ItemIds: ids[:1]})
	r.send("stale trade", meridianv1.Code_CODE_PRECONDITION_FAILED, newGuardedMove(boxOwner, boxBuyer, ids[0], 1, 1))
	r.commit("trade", newGuardedMove(boxOwner, boxBuyer, ids[0], 1, 2))
	r.read("box after trade", &meridianv1.AccountQuery{Account: boxBuyer, ItemIds: ids[:1]})

	ids = r.commit("mint ship", newNestedMint(pilot)).CreatedItemIds
	open := &meridianv1.OpenSession{Location: shipLocation, RequestId: client.NewRequestID(), TimeoutMs: 60_000}
	session := r.send("open for ship", meridianv1.Code_CODE_OK, &meridianv1.Request{Body: &meridianv1.Request_OpenSession{OpenSession: open}}).Session.Session
	r.sendAs("instance", "checkout ship", meridianv1.Code_CODE_OK, setSession(session, client.NewCheckout(pilot, &meridianv1.Checkout{ItemIds: ids[:1]})))
	r.sendAs("instance", "load cargo", meridianv1.Code_CODE_OK, setSession(session, newMoveInto(client.Party{Account: pilot, Epoch: 1}, ids[3], ids[1])))
	r.read("cargo", &meridianv1.AccountQuery{Account: pilot, ItemIds: ids[3:]})
	r.send("burn cargo", meridianv1.Code_CODE_ITEM_CHECKED_OUT, newBurn(pilot, ids[3]))
	r.commit("burn outside ship", newBurn(boxOwner, r.commit("mint outside ship", newItemMint(client.Party{Account: boxOwner})).CreatedItemIds[0]))
}

func (r *scenarioRun) sendClosures() {
	session := &meridianv1.Session{Location: shipLocation, Incarnation: 1}
	checkout := func(requestID []byte) *meridianv1.Request {
		return setRequestID(requestID, setSession(session, client.NewCheckout(closedActor, &meridianv1.Checkout{})))
	}
	requestID := client.NewRequestID()
	r.sendAs("instance", "closure before commit", meridianv1.Code_CODE_REQUEST_CLOSED, client.NewResolve(closedActor, requestID))
	r.sendAs("instance", "closed checkout", meridianv1.Code_CODE_REQUEST_CLOSED, checkout(requestID))
	r.send("lookup of closure", meridianv1.Code_CODE_OK, &meridianv1.Request{Body: &meridianv1.Request_GetTransaction{GetTransaction: &meridianv1.GetTransaction{Actor: closedActor, RequestId: requestID}}})
	r.sendAs("service", "mint after closure", meridianv1.Code_CODE_OK, setRequestID(requestID, newMoneyMint(closedActor, 1)))

	requestID = client.NewRequestID()
	r.sendAs("instance", "closure before closure", meridianv1.Code_CODE_REQUEST_CLOSED, client.NewResolve(closedActor, requestID))
	r.sendAs("service", "closure of service", meridianv1.Code_CODE_REQUEST_CLOSED, client.NewResolve(closedActor, requestID))
	r.sendAs("service", "closed mint", meridianv1.Code_CODE_REQUEST_CLOSED, setRequestID(requestID, newMoneyMint(closedActor, 1)))

	requestID = client.NewRequestID()
	r.sendAs("instance", "closure before rejection", meridianv1.Code_CODE_REQUEST_CLOSED, client.NewResolve(closedActor, requestID))
	r.sendAs("service", "overdraft after closure", meridianv1.Code_CODE_INSUFFICIENT_FUNDS, setRequestID(requestID, newPayment(closedActor, buyer, 50)))

	r.sendAs("instance", "single closure", meridianv1.Code_CODE_REQUEST_CLOSED, client.NewResolve(closedActor, client.NewRequestID()))
}

// sendRetriedDraw repeats a rejected draw from a location that may draw, which gets the stored rejection.
func (r *scenarioRun) sendRetriedDraw() {
	const drawer, sharedAccount, allowedLocation, otherLocation = 21, 22, 902, 903
	share := &meridianv1.SetDrawLocations{Account: sharedAccount, Locations: []*meridianv1.LocationRange{{First: allowedLocation, Last: allowedLocation}}}
	r.commit("share", newTransaction(client.Party{Account: sharedAccount}, &meridianv1.Operation{Body: &meridianv1.Operation_SetDrawLocations{SetDrawLocations: share}}))
	r.commit("fund shared account", newMoneyMint(sharedAccount, 10))
	requestID := client.NewRequestID()
	for index, name := range []string{"draw", "draw retry"} {
		open := &meridianv1.OpenSession{Location: []uint64{otherLocation, allowedLocation}[index], RequestId: client.NewRequestID(), TimeoutMs: 60_000}
		session := r.send("open for "+name, meridianv1.Code_CODE_OK, &meridianv1.Request{Body: &meridianv1.Request_OpenSession{OpenSession: open}}).Session.Session
		epoch := r.commit("checkout for "+name, setSession(session, client.NewCheckout(drawer, &meridianv1.Checkout{ReplaceEpoch: uint64(index)}))).Epoch
		draw := newTransaction(client.Party{Account: drawer, Epoch: epoch}, newPayment(sharedAccount, drawer, 1).GetAction().GetTransaction().Operations...)
		draw.GetAction().GetTransaction().SharedAccounts = []uint64{sharedAccount}
		r.send(name, meridianv1.Code_CODE_DRAW_NOT_ALLOWED, setRequestID(requestID, setSession(session, draw)))
	}
}

// sendTickets sends what `meridian compensate` does for a ticket that is declared for a second account.
func (r *scenarioRun) sendTickets() {
	const ticket = "SUP-1881"
	for index, kind := range []string{"ticket", "ticket_extension"} {
		account := []uint64{firstClaimant, secondClaimant}[index]
		r.commit(kind, client.NewTransaction(client.Party{Account: reservedAccount}, kind).SetMetadata([]byte(ticket)).
			AddRelatedAccounts(account).RequireClaim(reservedAccount, 1, 0).Request())
		requestID := uuid.NewSHA1(uuid.Nil, []byte(ticket))
		r.commit("compensation after "+kind, setRequestID(requestID[:],
			client.NewTransaction(client.Party{Account: account}, "compensation").SetMetadata([]byte(ticket)).MintMoney(account, 1, 25).Request()))
	}
}

// sendExtremeValues sends requests whose correct results must cause no violation.
func (r *scenarioRun) sendExtremeValues() {
	actor := client.Party{Account: extremeActor}
	for _, itemID := range []uint64{math.MaxUint64, math.MaxUint64 - 1, math.MaxInt64} {
		for _, named := range []*meridianv1.Request{newBurn(extremeActor, itemID), newMove(extremeActor, buyer, itemID)} {
			request := newNestedMint(extremeActor)
			transaction := request.GetAction().GetTransaction()
			transaction.Operations = append(transaction.Operations, named.GetAction().GetTransaction().Operations...)
			r.send("extreme item ID", meridianv1.Code_CODE_ITEM_NOT_OWNED, request)
		}
	}
	r.commit("extreme mint", newMoneyMint(extremeActor, math.MaxInt64))
	r.send("extreme overflow", meridianv1.Code_CODE_OVERFLOW, newMoneyMint(extremeActor, math.MaxInt64))
	r.commit("extreme bid", client.NewPlaceOrder(actor,
		&meridianv1.PlaceOrder{Commodity: math.MaxUint32, Side: meridianv1.Side_SIDE_BUY, Price: math.MaxInt64, Quantity: 1, ExpireTime: math.MaxInt64}))
	r.send("extreme read", meridianv1.Code_CODE_OK, client.NewRead(&meridianv1.BookQuery{Commodity: math.MaxUint32, Depth: 1, Account: extremeActor},
		&meridianv1.AccountQuery{Account: math.MaxUint64, ItemLimit: 1, AfterItemId: math.MaxUint64, ClaimKeys: []uint64{math.MaxUint64}}))
}

func (s *scenario) findCredential(_ string, callID uint64) *meridianv1.Credential {
	index := slices.IndexFunc(s.events, func(event *meridianv1.ClientEvent) bool { return event.CallId == callID })
	return credentialsByRole[cmp.Or(s.roles[s.names[index/2]], "operator")]
}
