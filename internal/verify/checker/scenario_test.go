package checker_test

import (
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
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
	events  []*meridianv1.ClientEvent
	history []*meridianv1.TransactionRecord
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

func (r *scenarioRun) send(name string, expectedCode meridianv1.Code, request *meridianv1.Request) *meridianv1.Response {
	r.t.Helper()
	r.names = append(r.names, name)
	response, err := r.ledger.Call(r.t.Context(), request)
	if code := client.GetCode(err); code != expectedCode {
		r.t.Fatalf("call %q: code %v (%v), expected %v", name, code, err, expectedCode)
	}
	return response
}

// sendAs is send with the credential of role.
func (r *scenarioRun) sendAs(role, name string, expectedCode meridianv1.Code, request *meridianv1.Request) {
	r.t.Helper()
	operator := r.ledger
	r.ledger, r.roles[name] = r.otherLedgers[role], role
	r.send(name, expectedCode, request)
	r.ledger = operator
}

func (r *scenarioRun) commit(name string, request *meridianv1.Request) *meridianv1.ActionResult {
	r.t.Helper()
	return r.send(name, meridianv1.Code_CODE_OK, request).Action
}

func (r *scenarioRun) read(name string, queries ...*meridianv1.AccountQuery) {
	r.t.Helper()
	r.send(name, meridianv1.Code_CODE_OK, client.NewRead(nil, queries...))
}

func newTransaction(actor client.Party, operations ...*meridianv1.Operation) *meridianv1.Request {
	return client.NewAction(actor, &meridianv1.Action{Body: &meridianv1.Action_Transaction{Transaction: &meridianv1.Transaction{Kind: "test", Operations: operations}}})
}

func newMoneyMint(account uint64, amount int64) *meridianv1.Request {
	return newTransaction(client.Party{Account: account},
		&meridianv1.Operation{Body: &meridianv1.Operation_MintMoney{MintMoney: &meridianv1.MintMoney{Account: account, Currency: 1, Amount: amount}}})
}

func newItemMint(actor client.Party) *meridianv1.Request {
	return newTransaction(actor, &meridianv1.Operation{Body: &meridianv1.Operation_MintItem{MintItem: &meridianv1.MintItem{Account: actor.Account, Type: ore, Quantity: 100}}})
}

func newPayment(from, to uint64, amount int64) *meridianv1.Request {
	return newTransaction(client.Party{Account: from},
		&meridianv1.Operation{Body: &meridianv1.Operation_Pay{Pay: &meridianv1.Pay{Account: from, ToAccount: to, Currency: 1, Amount: amount}}})
}

func newMove(from, to, itemID uint64) *meridianv1.Request {
	return newTransaction(client.Party{Account: from},
		&meridianv1.Operation{Body: &meridianv1.Operation_MoveItem{MoveItem: &meridianv1.MoveItem{Account: from, ItemId: itemID, ToAccount: to}}})
}

func setSession(session *meridianv1.Session, request *meridianv1.Request) *meridianv1.Request {
	request.GetAction().Session = session
	return request
}

func (r *scenarioRun) openSession(name string) *meridianv1.Session {
	r.t.Helper()
	open := &meridianv1.OpenSession{Location: location, RequestId: client.NewRequestID(), TimeoutMs: 60_000}
	return r.send(name, meridianv1.Code_CODE_OK, &meridianv1.Request{Body: &meridianv1.Request_OpenSession{OpenSession: open}}).Session.Session
}

func (r *scenarioRun) sendTransfers() {
	wallet := &meridianv1.AccountQuery{Account: seller, Wallets: true}
	r.commit("fund", newMoneyMint(buyer, 1000))
	r.read("wallet before", wallet)
	r.send("overdraft", meridianv1.Code_CODE_INSUFFICIENT_FUNDS, newPayment(seller, buyer, 50))
	payment := newPayment(buyer, seller, 100)
	r.commit("payment", payment)
	r.commit("payment retry", payment)
	r.read("wallet after", wallet)
	r.commit("first deposit", newMoneyMint(firstBidder, 600))
	r.commit("second deposit", newMoneyMint(firstBidder, 400))

	itemID := r.commit("mint", newItemMint(client.Party{Account: seller})).CreatedItemIds[0]
	r.send("early move", meridianv1.Code_CODE_ITEM_NOT_OWNED, newMove(buyer, seller, itemID))
	r.commit("move", newMove(seller, buyer, itemID))
	r.read("inventories", &meridianv1.AccountQuery{Account: seller, ItemLimit: 10}, &meridianv1.AccountQuery{Account: buyer, ItemLimit: 10})
	r.send("get item", meridianv1.Code_CODE_OK, &meridianv1.Request{Body: &meridianv1.Request_GetItem{GetItem: &meridianv1.GetItem{ItemId: itemID}}})
	page := r.send("history", meridianv1.Code_CODE_OK, &meridianv1.Request{Body: &meridianv1.Request_ListHistory{ListHistory: &meridianv1.ListHistory{Account: seller}}}).History
	for index, name := range []string{"history of the credential", "history of another credential"} {
		filtered := &meridianv1.ListHistory{Account: seller, CredentialId: page.Records[0].CredentialId + uint64(index)}
		r.send(name, meridianv1.Code_CODE_OK, &meridianv1.Request{Body: &meridianv1.Request_ListHistory{ListHistory: filtered}})
	}
}

func (r *scenarioRun) sendOrders() {
	bid := &meridianv1.PlaceOrder{Commodity: ore, Side: meridianv1.Side_SIDE_BUY, Price: 50, Quantity: 10}
	r.commit("fund bidder", newMoneyMint(secondBidder, 1000))
	r.commit("first bid", client.NewPlaceOrder(client.Party{Account: firstBidder}, bid))
	r.commit("second bid", client.NewPlaceOrder(client.Party{Account: secondBidder}, bid))
	r.send("orders", meridianv1.Code_CODE_OK, &meridianv1.Request{Body: &meridianv1.Request_ListOrders{ListOrders: &meridianv1.ListOrders{Account: secondBidder}}})
	stackID := r.commit("mint ore", newItemMint(client.Party{Account: seller})).CreatedItemIds[0]
	r.commit("sale", client.NewPlaceOrder(client.Party{Account: seller},
		&meridianv1.PlaceOrder{Commodity: ore, Side: meridianv1.Side_SIDE_SELL, Price: 40, Quantity: 6, ItemId: stackID}))
	r.send("depth", meridianv1.Code_CODE_OK, client.NewRead(&meridianv1.BookQuery{Commodity: ore, Depth: 5}))
}

func (r *scenarioRun) sendLeases() {
	session := r.openSession("open")
	r.commit("checkout", setSession(session, client.NewCheckout(player, &meridianv1.Checkout{AllItems: true})))
	r.commit("loot", setSession(session, newItemMint(client.Party{Account: player, Epoch: 1})))
	r.commit("handoff", setSession(session, client.NewCheckout(player, &meridianv1.Checkout{ReplaceEpoch: 1})))
	r.send("stale loot", meridianv1.Code_CODE_STALE_LEASE, setSession(session, newItemMint(client.Party{Account: player, Epoch: 1})))
	r.openSession("reopen")
	r.send("revoked loot", meridianv1.Code_CODE_STALE_LEASE, setSession(session, newItemMint(client.Party{Account: player, Epoch: 2})))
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
	run.sendRetriedDraw()
	run.sendTickets()
	run.sendExtremeValues()
	run.sendAcknowledgedLookups()
	run.sendSessionEnds()
	run.sendNotFoundCalls()
	run.sendLeases()
	cluster.verify(t)

	recorded := &scenario{names: run.names, roles: run.roles}
	for deadline := time.Now().Add(time.Minute); recorded.findKind(".settlement") == nil; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the history has no settlement")
		}
		recorded.history = readHistory(t, run.ledger)
	}
	recorded.events = cluster.readEvents(t)
	return recorded
}

func readHistory(t *testing.T, ledger *client.Client) (history []*meridianv1.TransactionRecord) {
	requireNoError(t, ledger.Feed(t.Context(), &meridianv1.FeedRequest{StopAtPresent: true}, func(batch *meridianv1.FeedBatch) error {
		history = append(history, batch.Records...)
		return nil
	}))
	return history
}

func (c *recordedCluster) readEvents(t *testing.T) (events []*meridianv1.ClientEvent) {
	data, err := os.ReadFile(c.recordPath)
	requireNoError(t, err)
	for len(data) > 0 {
		encoded, length := protowire.ConsumeBytes(data)
		requireNoError(t, protowire.ParseError(length))
		event := &meridianv1.ClientEvent{}
		requireNoError(t, event.UnmarshalVT(encoded))
		events, data = append(events, event), data[length:]
	}
	return events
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
func (s *scenario) getEvents(name string) (request, response *meridianv1.ClientEvent) {
	index := slices.Index(s.names, name)
	return s.events[2*index], s.events[2*index+1]
}

func (s *scenario) getResponse(name string) *meridianv1.Response {
	_, event := s.getEvents(name)
	return event.Response
}

func (s *scenario) getAction(name string) *meridianv1.Action {
	event, _ := s.getEvents(name)
	return event.Request.GetAction()
}

func (s *scenario) findRecord(matches func(*meridianv1.TransactionRecord) bool) *meridianv1.TransactionRecord {
	if index := slices.IndexFunc(s.history, matches); index >= 0 {
		return s.history[index]
	}
	return nil
}

func (s *scenario) findKind(kind string) *meridianv1.TransactionRecord {
	return s.findRecord(func(record *meridianv1.TransactionRecord) bool { return record.Kind == kind })
}

func (s *scenario) getRecord(name string) *meridianv1.TransactionRecord {
	action := s.getAction(name)
	return s.findRecord(func(record *meridianv1.TransactionRecord) bool {
		return record.Actor == action.Actor && slices.Equal(record.RequestId, action.RequestId)
	})
}

func (s *scenario) getEffect(name string, effectType meridianv1.EffectType) *meridianv1.Effect {
	effects := s.getRecord(name).Effects
	return effects[slices.IndexFunc(effects, func(effect *meridianv1.Effect) bool { return effect.Type == effectType })]
}

func (s *scenario) deleteRecords(matches func(*meridianv1.TransactionRecord) bool) {
	s.history = slices.DeleteFunc(s.history, matches)
}

// appendCopy adds a copy of record to the end of the history, with a new transaction ID.
func (s *scenario) appendCopy(record *meridianv1.TransactionRecord) *meridianv1.TransactionRecord {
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
	event.Response = &meridianv1.Response{Timestamp: record.Timestamp, Action: record.Result}
	event.Time = max(event.Time, record.Timestamp)
}

// delayCall changes only the real time of the call name, to just after the call previous.
func (s *scenario) delayCall(name, previous string) {
	request, response := s.getEvents(name)
	_, previousResponse := s.getEvents(previous)
	request.Time, response.Time = previousResponse.Time+1, previousResponse.Time+2
}

func (s *scenario) setCode(name string, code meridianv1.Code) {
	_, event := s.getEvents(name)
	event.Response, event.AttemptCount = &meridianv1.Response{Error: &meridianv1.Error{Code: code}, Timestamp: event.Response.Timestamp}, 1
}
