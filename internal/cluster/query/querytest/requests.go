package querytest

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// responseSink receives a decoded response, or nil for a reply without one.
type responseSink chan *meridianv1.Response

func (s responseSink) DeliverReply(_ uint64, status routing.Status, payload []byte) {
	response := new(meridianv1.Response)
	if status != routing.StatusAnswered || response.UnmarshalVT(payload) != nil {
		response = nil
	}
	s <- response
}

// Call returns the final response to an action or a read. It gives an action a request ID if it has none.
func (c *Cluster) Call(request *meridianv1.Request) *meridianv1.Response {
	if action := request.GetAction(); action != nil && action.RequestId == nil {
		action.RequestId = client.NewRequestID()
	}
	compiled, refusal := new(command.Compiler).Compile(request, "")
	if refusal != nil {
		return &meridianv1.Response{Error: refusal}
	}
	for sink := make(responseSink, 1); ; time.Sleep(retryInterval) {
		deadline := c.system.MonotonicTime() + 5*time.Second
		c.Submit([]routing.Call{{Slot: compiled.Slot, Class: routing.ClassInteractive, Deadline: deadline, Payload: compiled.Append(nil), Sink: sink}})
		if response := <-sink; response != nil && response.Error.GetCode()/100 != 2 {
			return response
		}
	}
}

// Commit is Call for an action that must commit.
func (c *Cluster) Commit(request *meridianv1.Request) *meridianv1.Response {
	c.t.Helper()
	response := c.Call(request)
	if response.Error != nil {
		c.t.Fatalf("request %v failed: %v", request, response.Error)
	}
	return response
}

// The population of a Load.
const (
	AccountCount   = 24
	CommodityCount = 3
	// ImportedItemCount and ImportedBalance are what each account starts with.
	ImportedItemCount = 10
	ImportedBalance   = 1 << 61
	writerCount       = 4
)

// Action is a committed action of a Load.
type Action struct {
	Request  *meridianv1.Action
	Response *meridianv1.Response
}

// Load commits random actions of all kinds in the background.
type Load struct {
	cluster   *Cluster
	writers   sync.WaitGroup
	isStopped atomic.Bool

	mutex   sync.Mutex
	actions []Action
}

// StartLoad imports the accounts 1 to AccountCount, and starts actions on them until Stop.
func (c *Cluster) StartLoad() *Load {
	load := &Load{cluster: c}
	for account := uint64(1); account <= AccountCount; account++ {
		items := new(meridianv1.ItemColumns)
		for index := range uint32(ImportedItemCount) {
			items.Types, items.Quantities = append(items.Types, 1+index%CommodityCount), append(items.Quantities, 1000)
		}
		load.submit(&meridianv1.Request{Body: &meridianv1.Request_Action{Action: &meridianv1.Action{Actor: account, Body: &meridianv1.Action_ImportAccount{
			ImportAccount: &meridianv1.ImportAccount{Wallets: []*meridianv1.Wallet{{Currency: 1, Balance: ImportedBalance}}, Items: items},
		}}}})
	}
	for seed := range uint64(writerCount) {
		load.writers.Go(func() {
			for random := rand.New(rand.NewPCG(seed, 0)); !load.isStopped.Load(); time.Sleep(retryInterval / 4) {
				load.submit(load.drawRequest(random))
			}
		})
	}
	c.t.Cleanup(load.Stop)
	return load
}

func (l *Load) submit(request *meridianv1.Request) {
	if response := l.cluster.Call(request); response.Error == nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.actions = append(l.actions, Action{request.GetAction(), response})
	}
}

// ListActions returns the actions that have been acknowledged.
func (l *Load) ListActions() []Action {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.actions)
}

// WaitForActions returns once count more actions have been acknowledged.
func (l *Load) WaitForActions(count int) {
	for count += len(l.ListActions()); len(l.ListActions()) < count; {
		time.Sleep(5 * retryInterval)
	}
}

// Stop waits for the actions in progress.
func (l *Load) Stop() {
	l.isStopped.Store(true)
	l.writers.Wait()
}

// ListItems returns the items of account.
func (c *Cluster) ListItems(account uint64) []*meridianv1.Item {
	return c.Call(client.NewRead(nil, &meridianv1.AccountQuery{Account: account, ItemLimit: command.MaxInventoryPageSize})).Read.Accounts[0].Items
}

// drawRequest returns an action that is often, but not always, valid.
func (l *Load) drawRequest(random *rand.Rand) *meridianv1.Request {
	account, other := 1+random.Uint64N(AccountCount), 1+random.Uint64N(AccountCount)
	actor, commodity := client.Party{Account: account}, 1+random.Uint32N(CommodityCount)
	transaction := client.NewTransaction(actor, "test").SetReason(1 + random.Uint32N(3))
	items := append(l.cluster.ListItems(account), &meridianv1.Item{Id: 1})
	item, second := items[random.IntN(len(items))], items[random.IntN(len(items))]
	switch random.IntN(11) {
	case 0:
		transaction.MintItem(client.Stack{Type: commodity, Quantity: 500}, client.Destination{Account: other}).MintMoney(account, 2, 70)
	case 1:
		transaction.MoveItem(account, item.Id, client.Destination{Account: other}).AddRelatedAccounts(1 + other%2)
	case 2:
		transaction.MoveItem(account, item.Id, client.Destination{Account: account, ContainerID: second.Id})
	case 3:
		transaction.SplitItem(account, item.Id, 7, client.Destination{Account: other})
	case 4:
		transaction.MergeItems(account, item.Id, second.Id)
	case 5:
		transaction.BurnItem(account, item.Id, 7).BurnMoney(account, 1, 3)
	case 6:
		transaction.Pay(account, other, 1, 10).Pay(account, 1+other%AccountCount, 1, 5).AddRelatedAccounts(1)
	case 7:
		return client.NewCancelOrders(actor, commodity, l.listOrderIDs(account, commodity)...)
	case 8:
		return client.NewPlaceOrder(actor, &meridianv1.PlaceOrder{Commodity: commodity, Side: meridianv1.Side_SIDE_BUY, Price: 98 + random.Int64N(5), Quantity: 9})
	default:
		return client.NewPlaceOrder(actor, &meridianv1.PlaceOrder{Commodity: item.Type, Side: meridianv1.Side_SIDE_SELL, Price: 98 + random.Int64N(5), Quantity: 7, ItemId: item.Id})
	}
	return transaction.Request()
}

func (l *Load) listOrderIDs(account uint64, commodity uint32) (ids []uint64) {
	for _, order := range l.cluster.Call(client.NewRead(&meridianv1.BookQuery{Commodity: commodity, Account: account})).Read.Book.Orders {
		ids = append(ids, order.Id)
	}
	return ids
}
