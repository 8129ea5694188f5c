package checker_test

import (
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	v1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

const (
	seller, buyer, firstBidder, secondBidder, player = 1, 2, 3, 4, 5
	location                                         = 900
	ore                                              = 34
)

// scenario is a valid record and history, of named calls that were sent one at a time.
type scenario struct {
	names []string
	// roles holds the role of each call that an operator did not send.
	roles   map[string]string
	events  []*v1.ClientEvent
	history []*v1.TransactionRecord
}

// scenarioRun sends the calls of a scenario.
type scenarioRun struct {
	t      *testing.T
	ledger *client.Client
	names  []string
	// otherLedgers and roles serve sendAs.
	otherLedgers map[string]*client.Client
	roles        map[string]string
}

func (r *scenarioRun) send(name string, expectedCode v1.Code, request *v1.Request) *v1.Response {
	r.t.Helper()
	r.names = append(r.names, name)
	response, err := r.ledger.Call(r.t.Context(), request)
	if code := client.GetCode(err); code != expectedCode {
		r.t.Fatalf("call %q: code %v (%v), expected %v", name, code, err, expectedCode)
	}
	return response
}

// sendAs is send with the credential of role.
func (r *scenarioRun) sendAs(role, name string, expectedCode v1.Code, request *v1.Request) {
	r.t.Helper()
	operator := r.ledger
	r.ledger, r.roles[name] = r.otherLedgers[role], role
	r.send(name, expectedCode, request)
	r.ledger = operator
}

func (r *scenarioRun) commit(name string, request *v1.Request) *v1.ActionResult {
	r.t.Helper()
	return r.send(name, v1.Code_CODE_OK, request).Action
}

func (r *scenarioRun) read(name string, queries ...*v1.AccountQuery) {
	r.t.Helper()
	r.send(name, v1.Code_CODE_OK, client.NewRead(nil, queries...))
}

func newTransaction(actor client.Party, operations ...*v1.Operation) *v1.Request {
	return client.NewAction(actor, &v1.Action{Body: &v1.Action_Transaction{Transaction: &v1.Transaction{Kind: "test", Operations: operations}}})
}

func newMoneyMint(account uint64, amount int64) *v1.Request {
	return newTransaction(client.Party{Account: account},
		&v1.Operation{Body: &v1.Operation_MintMoney{MintMoney: &v1.MintMoney{Account: account, Currency: 1, Amount: amount}}})
}

func newItemMint(actor client.Party) *v1.Request {
	return newTransaction(actor, &v1.Operation{Body: &v1.Operation_MintItem{MintItem: &v1.MintItem{Account: actor.Account, Type: ore, Quantity: 100}}})
}

func newPayment(from, to uint64, amount int64) *v1.Request {
	return newTransaction(client.Party{Account: from},
		&v1.Operation{Body: &v1.Operation_Pay{Pay: &v1.Pay{Account: from, ToAccount: to, Currency: 1, Amount: amount}}})
}

func newMove(from, to, itemID uint64) *v1.Request {
	return newTransaction(client.Party{Account: from},
		&v1.Operation{Body: &v1.Operation_MoveItem{MoveItem: &v1.MoveItem{Account: from, ItemId: itemID, ToAccount: to}}})
}

func setSession(session *v1.Session, request *v1.Request) *v1.Request {
	request.GetAction().Session = session
	return request
}

func (r *scenarioRun) openSession(name string) *v1.Session {
	r.t.Helper()
	open := &v1.OpenSession{Location: location, RequestId: client.NewRequestID(), TimeoutMs: 60_000}
	return r.send(name, v1.Code_CODE_OK, &v1.Request{Body: &v1.Request_OpenSession{OpenSession: open}}).Session.Session
}

func (r *scenarioRun) sendTransfers() {
	wallet := &v1.AccountQuery{Account: seller, Wallets: true}
	r.commit("fund", newMoneyMint(buyer, 1000))
	r.read("wallet before", wallet)
	r.send("overdraft", v1.Code_CODE_INSUFFICIENT_FUNDS, newPayment(seller, buyer, 50))
	payment := newPayment(buyer, seller, 100)
	r.commit("payment", payment)
	r.commit("payment retry", payment)
	r.read("wallet after", wallet)
	r.commit("first deposit", newMoneyMint(firstBidder, 600))
	r.commit("second deposit", newMoneyMint(firstBidder, 400))

	itemID := r.commit("mint", newItemMint(client.Party{Account: seller})).CreatedItemIds[0]
	r.send("early move", v1.Code_CODE_ITEM_NOT_OWNED, newMove(buyer, seller, itemID))
	r.commit("move", newMove(seller, buyer, itemID))
	r.read("inventories", &v1.AccountQuery{Account: seller, ItemLimit: 10}, &v1.AccountQuery{Account: buyer, ItemLimit: 10})
	r.send("get item", v1.Code_CODE_OK, &v1.Request{Body: &v1.Request_GetItem{GetItem: &v1.GetItem{ItemId: itemID}}})
	r.send("history", v1.Code_CODE_OK, &v1.Request{Body: &v1.Request_ListHistory{ListHistory: &v1.ListHistory{Account: seller}}})
}

func (r *scenarioRun) sendOrders() {
	bid := &v1.PlaceOrder{Commodity: ore, Side: v1.Side_SIDE_BUY, Price: 50, Quantity: 10}
	r.commit("fund bidder", newMoneyMint(secondBidder, 1000))
	r.commit("first bid", client.NewPlaceOrder(client.Party{Account: firstBidder}, bid))
	r.commit("second bid", client.NewPlaceOrder(client.Party{Account: secondBidder}, bid))
	r.send("orders", v1.Code_CODE_OK, &v1.Request{Body: &v1.Request_ListOrders{ListOrders: &v1.ListOrders{Account: secondBidder}}})
	stackID := r.commit("mint ore", newItemMint(client.Party{Account: seller})).CreatedItemIds[0]
	r.commit("sale", client.NewPlaceOrder(client.Party{Account: seller},
		&v1.PlaceOrder{Commodity: ore, Side: v1.Side_SIDE_SELL, Price: 40, Quantity: 6, ItemId: stackID}))
	r.send("depth", v1.Code_CODE_OK, client.NewRead(&v1.BookQuery{Commodity: ore, Depth: 5}))
}

func (r *scenarioRun) sendLeases() {
	session := r.openSession("open")
	r.commit("checkout", setSession(session, client.NewCheckout(player, &v1.Checkout{AllItems: true})))
	r.commit("loot", setSession(session, newItemMint(client.Party{Account: player, Epoch: 1})))
	r.commit("handoff", setSession(session, client.NewCheckout(player, &v1.Checkout{ReplaceEpoch: 1})))
	r.send("stale loot", v1.Code_CODE_STALE_LEASE, setSession(session, newItemMint(client.Party{Account: player, Epoch: 1})))
	r.openSession("reopen")
	r.send("revoked loot", v1.Code_CODE_STALE_LEASE, setSession(session, newItemMint(client.Party{Account: player, Epoch: 2})))
	r.commit("last", newMoneyMint(player, 1))
}

func recordScenario(t *testing.T) *scenario {
	t.Helper()
	cluster := startRecordedCluster(t, localcluster.Options{})
	options := client.Options{Recorder: cluster.recorder}
	run := &scenarioRun{
		t: t, ledger: cluster.dial(t, "operator", options), roles: map[string]string{},
		otherLedgers: map[string]*client.Client{"instance": cluster.dial(t, "instance", options), "service": cluster.dial(t, "service", options)},
	}
	run.sendTransfers()
	run.sendOrders()
	run.sendExpiry()
	run.sendFreeze()
	run.sendContainers()
	run.sendClosures()
	run.sendTickets()
	run.sendExtremeValues()
	run.sendLeases()
	cluster.verify(t)

	recorded := &scenario{names: run.names, roles: run.roles}
	for deadline := time.Now().Add(time.Minute); recorded.findKind(".settlement") == nil; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the history has no settlement")
		}
		recorded.history = nil
		requireNoError(t, run.ledger.Feed(t.Context(), &v1.FeedRequest{StopAtPresent: true}, func(batch *v1.FeedBatch) error {
			recorded.history = append(recorded.history, batch.Records...)
			return nil
		}))
	}
	data, err := os.ReadFile(cluster.recordPath)
	requireNoError(t, err)
	for len(data) > 0 {
		encoded, length := protowire.ConsumeBytes(data)
		requireNoError(t, protowire.ParseError(length))
		event := &v1.ClientEvent{}
		requireNoError(t, event.UnmarshalVT(encoded))
		recorded.events, data = append(recorded.events, event), data[length:]
	}
	return recorded
}

func cloneMessages[Message proto.Message](messages []Message) (clones []Message) {
	for _, message := range messages {
		clones = append(clones, proto.CloneOf(message))
	}
	return clones
}

func (s *scenario) clone() *scenario {
	return &scenario{s.names, maps.Clone(s.roles), cloneMessages(s.events), cloneMessages(s.history)}
}

// getEvents returns the request event and the response event of a call.
func (s *scenario) getEvents(name string) (request, response *v1.ClientEvent) {
	index := slices.Index(s.names, name)
	return s.events[2*index], s.events[2*index+1]
}

func (s *scenario) getResponse(name string) *v1.Response {
	_, event := s.getEvents(name)
	return event.Response
}

func (s *scenario) getAction(name string) *v1.Action {
	event, _ := s.getEvents(name)
	return event.Request.GetAction()
}

func (s *scenario) findRecord(matches func(*v1.TransactionRecord) bool) *v1.TransactionRecord {
	if index := slices.IndexFunc(s.history, matches); index >= 0 {
		return s.history[index]
	}
	return nil
}

func (s *scenario) findKind(kind string) *v1.TransactionRecord {
	return s.findRecord(func(record *v1.TransactionRecord) bool { return record.Kind == kind })
}

func (s *scenario) getRecord(name string) *v1.TransactionRecord {
	action := s.getAction(name)
	return s.findRecord(func(record *v1.TransactionRecord) bool {
		return record.Actor == action.Actor && slices.Equal(record.RequestId, action.RequestId)
	})
}

func (s *scenario) getEffect(name string, effectType v1.EffectType) *v1.Effect {
	effects := s.getRecord(name).Effects
	return effects[slices.IndexFunc(effects, func(effect *v1.Effect) bool { return effect.Type == effectType })]
}

func (s *scenario) deleteRecords(matches func(*v1.TransactionRecord) bool) {
	s.history = slices.DeleteFunc(s.history, matches)
}

// appendCopy adds a copy of record to the end of the history, with a new transaction ID.
func (s *scenario) appendCopy(record *v1.TransactionRecord) *v1.TransactionRecord {
	added := proto.CloneOf(record)
	added.Timestamp, added.TransactionId = s.history[len(s.history)-1].Timestamp+1, 1<<63+uint64(len(s.history))
	for _, event := range s.events {
		added.Timestamp = max(added.Timestamp, event.Response.GetTimestamp()+1)
	}
	if added.Result != nil {
		added.Result.TransactionId = added.TransactionId
	}
	s.history = append(s.history, added)
	return added
}

// commitLoot makes it look as if the ledger had accepted the fenced mint of the call name.
func (s *scenario) commitLoot(name string) {
	const itemID = 1 << 62
	record, action := s.appendCopy(s.getRecord("loot")), s.getAction(name)
	record.RequestId, record.Leases = action.RequestId, action.Leases
	record.Effects[0].ItemId, record.Result.CreatedItemIds[0] = itemID, itemID
	_, event := s.getEvents(name)
	event.Response = &v1.Response{Timestamp: record.Timestamp, Action: record.Result}
	event.Time = max(event.Time, record.Timestamp)
}

// delayCall changes only the real time of the call name, to just after the call previous.
func (s *scenario) delayCall(name, previous string) {
	request, response := s.getEvents(name)
	_, previousResponse := s.getEvents(previous)
	request.Time, response.Time = previousResponse.Time+1, previousResponse.Time+2
}

func (s *scenario) setCode(name string, code v1.Code) {
	_, event := s.getEvents(name)
	event.Response, event.AttemptCount = &v1.Response{Error: &v1.Error{Code: code}, Timestamp: event.Response.Timestamp}, 1
}
