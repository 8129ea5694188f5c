package correction

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// faultyReason marks the faulty mints of the tests that do not select by credential.
const faultyReason = 666

type testWorld struct {
	*testing.T
	cluster  *localcluster.Cluster
	operator *client.Client
}

func startWorld(t *testing.T) *testWorld {
	w := &testWorld{T: t, cluster: clustertest.Start(t, localcluster.Options{ShardCount: 3})}
	w.operator = w.dialRole("operator")
	return w
}

func (w *testWorld) requireNoError(err error) {
	if w.Helper(); err != nil {
		w.Fatal(err)
	}
}

func (w *testWorld) dialRole(role string) *client.Client { return w.dialRecordedRole(role, nil) }

func (w *testWorld) dialRecordedRole(role string, recorder *client.Recorder) *client.Client {
	credentials, err := w.cluster.LoadCredentials(role)
	w.requireNoError(err)
	ledger, err := client.Dial(w.Context(), client.Options{Credentials: credentials, Recorder: recorder})
	w.requireNoError(err)
	w.Cleanup(ledger.Close)
	return ledger
}

func (w *testWorld) call(request *meridianv1.Request) *meridianv1.Response {
	w.Helper()
	response, err := w.operator.Call(w.Context(), request)
	w.requireNoError(err)
	return response
}

func newTransaction(account uint64, kind string) *client.Transaction {
	return client.NewTransaction(client.Party{Account: account}, kind)
}

func (w *testWorld) mintStack(account uint64, itemType uint32, quantity int64, reason uint32) uint64 {
	w.Helper()
	return w.call(client.NewLoot(client.Party{Account: account}, client.Stack{Type: itemType, Quantity: quantity}).SetReason(reason).Request()).Action.CreatedItemIds[0]
}

// mintFunds gives each account amount, and returns a timestamp that precedes their later actions.
func (w *testWorld) mintFunds(amount int64, accounts ...uint64) (timestamp int64) {
	funding := newTransaction(accounts[0], "grant")
	for _, account := range accounts {
		funding.MintMoney(account, 1, amount)
	}
	return w.call(funding.Request()).Timestamp
}

func (w *testWorld) createPlan(ticket string, selection Selection) *Plan {
	w.Helper()
	plan, err := CreatePlan(w.Context(), w.operator, ticket, selection, func(int64) {})
	w.requireNoError(err)
	return plan
}

func (w *testWorld) applyPlan(plan *Plan) *Result {
	w.Helper()
	result, err := Apply(w.Context(), w.operator, plan, func(int64) {})
	w.requireNoError(err)
	return result
}

func (w *testWorld) listItems(account uint64) (items []*meridianv1.Item) {
	for page, err := range w.operator.ListInventory(w.Context(), account) {
		w.requireNoError(err)
		items = append(items, page.Items...)
	}
	return items
}

func (w *testWorld) countUnits(account uint64, itemType uint32) (quantity int64) {
	for _, item := range w.listItems(account) {
		if item.Type == itemType {
			quantity += item.Quantity
		}
	}
	return quantity
}

func (w *testWorld) getBalance(account uint64) int64 {
	balance, err := w.operator.GetBalance(w.Context(), account, 1)
	w.requireNoError(err)
	return balance
}

// auditSupply requires that the audit passes, and returns the units of each item type in stacks and books.
func (w *testWorld) auditSupply() map[uint32]int64 {
	w.Helper()
	credentials, err := w.cluster.LoadCredentials("operator")
	w.requireNoError(err)
	connection, err := credentials.DialGRPC(credentials.Addresses[0])
	w.requireNoError(err)
	defer connection.Close()
	report, err := meridianv1.NewAuditorClient(connection).Audit(w.Context(), &meridianv1.AuditRequest{})
	if !report.GetPassed() {
		w.Fatalf("audit: violations %v, error %v", report.GetViolations(), err)
	}
	supply := map[uint32]int64{}
	for _, asset := range report.ItemTypes {
		supply[asset.Id] = w.parseTotal(asset.Held) + w.parseTotal(asset.Escrow)
	}
	return supply
}

func (w *testWorld) parseTotal(text string) int64 {
	w.Helper()
	total, err := strconv.ParseInt(text, 10, 64)
	w.requireNoError(err)
	return total
}

func (p *Plan) findBalance(itemType uint32) Balance {
	for _, balance := range p.Balances {
		if balance.ItemType == itemType {
			return balance
		}
	}
	return Balance{}
}

func (w *testWorld) findItem(account, itemID uint64) *meridianv1.Item {
	items := w.listItems(account)
	return items[slices.IndexFunc(items, func(item *meridianv1.Item) bool { return item.Id == itemID })]
}

// commitStep commits a step of a contract, and returns the IDs that it has created.
func (w *testWorld) commitStep(step *client.Transaction, err error) []uint64 {
	w.Helper()
	w.requireNoError(err)
	return w.call(step.Request()).Action.CreatedItemIds
}

func (w *testWorld) registerTicket(ticket string, selection Selection) {
	registered, err := newTrace(w.operator, ticket, selection)
	w.requireNoError(err)
	w.requireNoError((&applier{trace: registered}).registerSelection(w.Context()))
}

// applyItemListTicket corrects an incident of account whose list of items is stored as a hash. Its only other flag selects reason 0.
func (w *testWorld) applyItemListTicket(account uint64, startTimestamp int64) {
	const itemType = 100_000
	loot := client.NewLoot(client.Party{Account: account}, slices.Repeat([]client.Stack{{Type: itemType, Quantity: 1}}, maxStoredItemCount+1)...)
	selection := Selection{StartTimestamp: startTimestamp, Reasons: []uint32{0}, CraftKinds: []string{"craft"}}
	for _, itemID := range w.call(loot.Request()).Action.CreatedItemIds {
		selection.ItemIDs = append(selection.ItemIDs, ID(itemID))
	}
	w.applyPlan(w.createPlan(fmt.Sprint("item-list-", account), selection))
}

// closeOrders returns once none of accounts has an open order or a payable.
func (w *testWorld) closeOrders(accounts ...uint64) {
	for _, account := range accounts {
		listing := &meridianv1.Request{Body: &meridianv1.Request_ListOrders{ListOrders: &meridianv1.ListOrders{Account: account}}}
		for books := w.call(listing).Orders.Books; len(books) > 0; books = w.call(listing).Orders.Books {
			cancellation := &meridianv1.CancelOrders{Market: books[0].Book.Market, Commodity: books[0].Book.Commodity, All: true}
			w.call(client.NewAction(client.Party{Account: account}, &meridianv1.Action{Body: &meridianv1.Action_CancelOrders{CancelOrders: cancellation}}))
		}
	}
}
