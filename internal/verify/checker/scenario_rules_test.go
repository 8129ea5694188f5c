package checker_test

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/google/uuid"

	v1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

const (
	expiringBidder, frozenBidder, boxOwner, boxBuyer, pilot, closedActor, firstClaimant, secondClaimant, extremeActor = 11, 12, 13, 14, 15, 16, 17, 18, 19

	expiryCommodity, freezeCommodity = 35, 36
	shipLocation                     = 901
	reservedAccount                  = math.MaxUint64
)

func setRequestID(requestID []byte, request *v1.Request) *v1.Request {
	request.GetAction().RequestId = requestID
	return request
}

func newFreeze(account uint64, isFrozen bool) *v1.Request {
	return client.NewAction(client.Party{Account: account},
		&v1.Action{Body: &v1.Action_FreezeAccount{FreezeAccount: &v1.FreezeAccount{Frozen: isFrozen, Note: "test"}}})
}

// newNestedMint creates a box, a crate in the box, a stack in the crate and a stack at the top level.
func newNestedMint(account uint64) *v1.Request {
	var operations []*v1.Operation
	for _, containerOperation := range []uint32{0, 1, 2, 0} {
		operations = append(operations, &v1.Operation{Body: &v1.Operation_MintItem{
			MintItem: &v1.MintItem{Account: account, Type: ore, Quantity: 10, ContainerOperation: containerOperation},
		}})
	}
	return newTransaction(client.Party{Account: account}, operations...)
}

func newBurn(account, itemID uint64) *v1.Request {
	return newTransaction(client.Party{Account: account},
		&v1.Operation{Body: &v1.Operation_BurnItem{BurnItem: &v1.BurnItem{Account: account, ItemId: itemID, Quantity: 1}}})
}

func newMoveInto(actor client.Party, itemID, containerID uint64) *v1.Request {
	return newTransaction(actor, &v1.Operation{Body: &v1.Operation_MoveItem{MoveItem: &v1.MoveItem{Account: actor.Account, ItemId: itemID, ContainerId: containerID}}})
}

func requireContents(request *v1.Request, itemID, version, contentsVersion uint64) *v1.Request {
	expected := &v1.ItemPrecondition{Account: request.GetAction().Actor, ItemId: itemID, Version: &version, ContentsVersion: &contentsVersion}
	request.GetAction().GetTransaction().Preconditions = []*v1.Precondition{{Body: &v1.Precondition_Item{Item: expected}}}
	return request
}

func newGuardedMove(from, to, itemID, version, contentsVersion uint64) *v1.Request {
	return requireContents(newMove(from, to, itemID), itemID, version, contentsVersion)
}

// prepareBook gives bidder a resting bid, and returns an order that sells into it.
func (r *scenarioRun) prepareBook(name string, bidder uint64, bid *v1.PlaceOrder) *v1.Request {
	mint := newItemMint(client.Party{Account: seller})
	mint.GetAction().GetTransaction().Operations[0].GetMintItem().Type = bid.Commodity
	stackID := r.commit("stack for "+name, mint).CreatedItemIds[0]
	r.commit("funds for "+name, newMoneyMint(bidder, 1000))
	r.commit(name, client.NewPlaceOrder(client.Party{Account: bidder}, bid))
	return client.NewPlaceOrder(client.Party{Account: seller},
		&v1.PlaceOrder{Commodity: bid.Commodity, Side: v1.Side_SIDE_SELL, Price: bid.Price, Quantity: 1, ItemId: stackID})
}

func (r *scenarioRun) sendExpiry() {
	bid := &v1.PlaceOrder{Commodity: expiryCommodity, Side: v1.Side_SIDE_BUY, Price: 50, Quantity: 5, ExpireTime: time.Now().Add(time.Hour).UnixNano()}
	r.commit("sale before expiry", r.prepareBook("expiring bid", expiringBidder, bid))
	r.send("depth before expiry", v1.Code_CODE_OK, client.NewRead(&v1.BookQuery{Commodity: expiryCommodity, Depth: 5}))
	r.commit("expired bid", client.NewPlaceOrder(client.Party{Account: expiringBidder},
		&v1.PlaceOrder{Commodity: expiryCommodity, Side: v1.Side_SIDE_BUY, Price: 40, Quantity: 5, ExpireTime: 1}))
}

func (r *scenarioRun) sendFreeze() {
	bid := &v1.PlaceOrder{Commodity: freezeCommodity, Side: v1.Side_SIDE_BUY, Price: 50, Quantity: 5}
	r.commit("sale before freeze", r.prepareBook("bid before freeze", frozenBidder, bid))
	r.send("depth before freeze", v1.Code_CODE_OK, client.NewRead(&v1.BookQuery{Commodity: freezeCommodity, Depth: 5}))
	r.commit("freeze", newFreeze(frozenBidder, true))
	r.send("frozen bid", v1.Code_CODE_ACCOUNT_FROZEN, client.NewPlaceOrder(client.Party{Account: frozenBidder}, bid))
	r.commit("unfreeze", newFreeze(frozenBidder, false))
	r.commit("bid after unfreeze", client.NewPlaceOrder(client.Party{Account: frozenBidder}, bid))
}

func (r *scenarioRun) sendContainers() {
	ids := r.commit("mint box", newNestedMint(boxOwner)).CreatedItemIds
	r.commit("inspection", requireContents(newMoneyMint(boxOwner, 1), ids[0], 1, 1))
	r.commit("burn in crate", newBurn(boxOwner, ids[2]))
	r.read("box after burn", &v1.AccountQuery{Account: boxOwner, ItemIds: ids[:1]})
	r.send("stale trade", v1.Code_CODE_PRECONDITION_FAILED, newGuardedMove(boxOwner, boxBuyer, ids[0], 1, 1))
	r.commit("trade", newGuardedMove(boxOwner, boxBuyer, ids[0], 1, 2))
	r.read("box after trade", &v1.AccountQuery{Account: boxBuyer, ItemIds: ids[:1]})

	ids = r.commit("mint ship", newNestedMint(pilot)).CreatedItemIds
	open := &v1.OpenSession{Location: shipLocation, RequestId: client.NewRequestID(), TimeoutMs: 60_000}
	session := r.send("open for ship", v1.Code_CODE_OK, &v1.Request{Body: &v1.Request_OpenSession{OpenSession: open}}).Session.Session
	r.sendAs("instance", "checkout ship", v1.Code_CODE_OK, setSession(session, client.NewCheckout(pilot, &v1.Checkout{ItemIds: ids[:1]})))
	r.sendAs("instance", "load cargo", v1.Code_CODE_OK, setSession(session, newMoveInto(client.Party{Account: pilot, Epoch: 1}, ids[3], ids[1])))
	r.read("cargo", &v1.AccountQuery{Account: pilot, ItemIds: ids[3:]})
	r.send("burn cargo", v1.Code_CODE_ITEM_CHECKED_OUT, newBurn(pilot, ids[3]))
	r.commit("burn outside ship", newBurn(boxOwner, r.commit("mint outside ship", newItemMint(client.Party{Account: boxOwner})).CreatedItemIds[0]))
}

func (r *scenarioRun) sendClosures() {
	session := &v1.Session{Location: shipLocation, Incarnation: 1}
	checkout := func(requestID []byte) *v1.Request {
		return setRequestID(requestID, setSession(session, client.NewCheckout(closedActor, &v1.Checkout{})))
	}
	requestID := client.NewRequestID()
	r.sendAs("instance", "closure before commit", v1.Code_CODE_REQUEST_CLOSED, client.NewResolve(closedActor, requestID))
	r.sendAs("instance", "closed checkout", v1.Code_CODE_REQUEST_CLOSED, checkout(requestID))
	r.send("lookup of closure", v1.Code_CODE_OK, &v1.Request{Body: &v1.Request_GetTransaction{GetTransaction: &v1.GetTransaction{Actor: closedActor, RequestId: requestID}}})
	r.sendAs("service", "mint after closure", v1.Code_CODE_OK, setRequestID(requestID, newMoneyMint(closedActor, 1)))

	requestID = client.NewRequestID()
	r.sendAs("instance", "closure before closure", v1.Code_CODE_REQUEST_CLOSED, client.NewResolve(closedActor, requestID))
	r.sendAs("service", "closure of service", v1.Code_CODE_REQUEST_CLOSED, client.NewResolve(closedActor, requestID))
	r.sendAs("service", "closed mint", v1.Code_CODE_REQUEST_CLOSED, setRequestID(requestID, newMoneyMint(closedActor, 1)))

	requestID = client.NewRequestID()
	r.sendAs("instance", "closure before rejection", v1.Code_CODE_REQUEST_CLOSED, client.NewResolve(closedActor, requestID))
	r.sendAs("service", "overdraft after closure", v1.Code_CODE_INSUFFICIENT_FUNDS, setRequestID(requestID, newPayment(closedActor, buyer, 50)))

	r.sendAs("instance", "single closure", v1.Code_CODE_REQUEST_CLOSED, client.NewResolve(closedActor, client.NewRequestID()))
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
		for _, named := range []*v1.Request{newBurn(extremeActor, itemID), newMove(extremeActor, buyer, itemID)} {
			request := newNestedMint(extremeActor)
			transaction := request.GetAction().GetTransaction()
			transaction.Operations = append(transaction.Operations, named.GetAction().GetTransaction().Operations...)
			r.send("extreme item ID", v1.Code_CODE_ITEM_NOT_OWNED, request)
		}
	}
	r.commit("extreme mint", newMoneyMint(extremeActor, math.MaxInt64))
	r.send("extreme overflow", v1.Code_CODE_OVERFLOW, newMoneyMint(extremeActor, math.MaxInt64))
	r.commit("extreme bid", client.NewPlaceOrder(actor,
		&v1.PlaceOrder{Commodity: math.MaxUint32, Side: v1.Side_SIDE_BUY, Price: math.MaxInt64, Quantity: 1, ExpireTime: math.MaxInt64}))
	r.send("extreme read", v1.Code_CODE_OK, client.NewRead(&v1.BookQuery{Commodity: math.MaxUint32, Depth: 1, Account: extremeActor},
		&v1.AccountQuery{Account: math.MaxUint64, ItemLimit: 1, AfterItemId: math.MaxUint64, ClaimKeys: []uint64{math.MaxUint64}}))
}

func (s *scenario) findCredential(_ string, callID uint64) *v1.Credential {
	index := slices.IndexFunc(s.events, func(event *v1.ClientEvent) bool { return event.CallId == callID })
	return credentialsByRole[cmp.Or(s.roles[s.names[index/2]], "operator")]
}
