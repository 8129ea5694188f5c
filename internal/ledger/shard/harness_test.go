package shard

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/ledger/channel"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

// testCluster is three shards whose packets move only when the test delivers them.
type testCluster struct {
	t         testing.TB
	slotMap   *command.SlotMap
	shards    map[command.ShardID]*testShard
	packets   map[[2]command.ShardID][][]byte
	responses map[Waiter]*meridianv1.Response
	// earlyResponses holds the responses that deciding shards have sent, for the waiters in handedOff.
	earlyResponses map[Waiter]*meridianv1.Response
	handedOff      map[uint64]Waiter
	keptViews      map[ViewKey][]byte
	waiterCount    Waiter
	requestCount   uint64
	lastAccount    uint64
	wallTime       int64
	// timeUncertainty is the latest time of each entry minus its wall time.
	timeUncertainty int64
	entryVersion    byte
	isOrdered       bool
}

type testShard struct {
	*Shard
	cluster     *testCluster
	rows        *rows.Memory
	records     []*meridianv1.TransactionRecord
	transmitter *channel.Transmitter
	clockSkew   int64
}

var testShardIDs = []command.ShardID{1, 2, 3}

func newTestCluster(t *testing.T) *testCluster { return openTestCluster(t) }

func openTestCluster(t testing.TB) *testCluster {
	c := &testCluster{
		t: t, slotMap: command.NewSlotMap(len(testShardIDs)), shards: map[command.ShardID]*testShard{},
		packets: map[[2]command.ShardID][][]byte{}, responses: map[Waiter]*meridianv1.Response{}, wallTime: 1e15, entryVersion: EntryVersion,
		earlyResponses: map[Waiter]*meridianv1.Response{}, handedOff: map[uint64]Waiter{}, keptViews: map[ViewKey][]byte{},
	}
	for _, id := range testShardIDs {
		c.shards[id] = &testShard{cluster: c, rows: rows.NewMemory()}
		c.shards[id].open(id)
	}
	return c
}

// newOrderedTestCluster returns a cluster that hands off only to books. Its other transactions on two shards take
// the path for a slow peer, which also follows a declined handoff.
func newOrderedTestCluster(t *testing.T) *testCluster {
	c := newTestCluster(t)
	c.isOrdered = true
	for _, s := range c.shards {
		s.transactions.maxHandoffWaitMs = 0
	}
	return c
}

func runOnBothProtocols(t *testing.T, test func(*testing.T, func(*testing.T) *testCluster)) {
	t.Run("handoff", func(t *testing.T) { test(t, newTestCluster) })
	t.Run("ordered", func(t *testing.T) { test(t, newOrderedTestCluster) })
}

func (s *testShard) open(id command.ShardID) {
	var err error
	s.Shard, err = Open(Config{ID: id, SlotMap: s.cluster.slotMap, Rows: s.rows, History: s, Observer: s, MemoryLimitBytes: 1 << 24})
	if err != nil {
		s.cluster.t.Fatal(err)
	}
	if s.cluster.isOrdered {
		s.transactions.maxHandoffWaitMs = 0
	}
	s.transmitter = channel.NewTransmitter(s.Channels(), s)
}

// restart replaces the shard with one opened from a checkpoint of it.
func (s *testShard) restart() {
	s.saveCheckpoint()
	s.open(s.id)
}

func (s *testShard) saveCheckpoint() {
	s.BeginCheckpoint(s.rows)
	for complete := false; !complete; {
		complete = s.WriteCheckpoint()
	}
	s.rows.Commit()
	s.EndCheckpoint()
}

func (s *testShard) Append(record *meridianv1.TransactionRecord) {
	s.records = append(s.records, record.CloneVT())
}

func (s *testShard) FindRequest(actor uint64, id command.RequestID) (records []*meridianv1.TransactionRecord) {
	for _, record := range slices.Backward(s.records) {
		if record.Actor == actor && string(record.RequestId) == string(id[:]) && (record.Result != nil || record.Error != nil) {
			records = append(records, record)
		}
	}
	return records
}

func (*testShard) PrefetchRequest(uint64, command.RequestID) {}
func (*testShard) PrefetchTail(int)                          {}

func (s *testShard) Respond(waiter Waiter, response *meridianv1.Response) {
	if s.cluster.responses[waiter] != nil {
		s.cluster.t.Fatalf("waiter %d was answered twice", waiter)
	}
	if early := s.cluster.earlyResponses[waiter]; early != nil && !proto.Equal(early, response) {
		s.cluster.t.Fatalf("waiter %d got %v from the deciding shard and %v from the coordinator", waiter, early, response)
	}
	s.cluster.responses[waiter] = response.CloneVT()
}

func (s *testShard) ExpectOutcome(waiter Waiter, transactionID uint64, _ command.ShardID) {
	s.cluster.handedOff[transactionID] = waiter
}

func (s *testShard) Redirect(waiter Waiter)                    { s.cluster.t.Fatalf("waiter %d was redirected", waiter) }
func (s *testShard) RetryReads(uint64)                         {}
func (s *testShard) GetLeader(command.ShardID) platform.NodeID { return 1 }

func (s *testShard) KeepView(key ViewKey, view []byte) { s.cluster.keptViews[key] = view }

func (s *testShard) CompleteRead(waiter Waiter, transactionID uint64, c *command.Command, response *meridianv1.Response) {
	var err error
	for index, view := range response.Read.Accounts {
		if view == nil {
			response.Read.Accounts[index] = &meridianv1.AccountView{}
			err = errors.Join(err, response.Read.Accounts[index].UnmarshalVT(s.cluster.keptViews[ViewKey{transactionID, c.Legs[index].Account}]))
		}
	}
	if c.UsesBook() && response.Read.Book == nil {
		response.Read.Book = &meridianv1.BookView{}
		err = errors.Join(err, response.Read.Book.UnmarshalVT(s.cluster.keptViews[ViewKey{TransactionID: transactionID}]))
	}
	if err != nil {
		s.cluster.t.Fatal(err)
	}
	s.Respond(waiter, response)
}

func (s *testShard) SendPacket(destination command.ShardID, packet []byte) {
	VisitResponses(packet, func(transactionID uint64, encoded []byte) {
		response := &meridianv1.Response{}
		if err := response.UnmarshalVT(encoded); err != nil {
			s.cluster.t.Fatal(err)
		}
		s.cluster.earlyResponses[s.cluster.handedOff[transactionID]] = response
	})
	link := [2]command.ShardID{s.id, destination}
	s.cluster.packets[link] = append(s.cluster.packets[link], append([]byte(nil), packet...))
}

func (s *testShard) applyEntry(apply func()) {
	s.cluster.wallTime += 1000
	s.BeginEntry(s.cluster.entryVersion, s.cluster.wallTime+s.clockSkew)
	s.SetLatestTime(s.clock.WallTime() + s.cluster.timeUncertainty)
	apply()
	s.EndEntry()
	s.transmitter.Flush()
	s.transmitter.Tick(0)
}

func (c *testCluster) compile(request *meridianv1.Request) *command.Command {
	c.t.Helper()
	compiled, refusal := new(command.Compiler).Compile(request, "")
	if refusal != nil {
		c.t.Fatalf("compile %v: %v", request, refusal)
	}
	return compiled
}

// submit logs request on its shard and delivers no packet.
func (c *testCluster) submit(request *meridianv1.Request) Waiter {
	c.t.Helper()
	return c.submitCommand(c.compile(request))
}

func (c *testCluster) submitCommand(compiled *command.Command) Waiter {
	c.waiterCount++
	s := c.shards[c.slotMap.FindShard(compiled.Slot)]
	s.applyEntry(func() { s.ApplyCommand(compiled.Append(nil), c.waiterCount) })
	return c.waiterCount
}

// deliver applies the packets that are waiting on each link of the path, in turn.
func (c *testCluster) deliver(path ...command.ShardID) {
	for index := range len(path) - 1 {
		link, s := [2]command.ShardID{path[index], path[index+1]}, c.shards[path[index+1]]
		packets := c.packets[link]
		delete(c.packets, link)
		for _, packet := range packets {
			s.applyEntry(func() {
				if err := s.ApplyPacket(packet); err != nil {
					c.t.Fatal(err)
				}
			})
		}
	}
}

// deliverAmong delivers packets between the shards, or all shards if none is given, until none is left.
func (c *testCluster) deliverAmong(ids ...command.ShardID) {
	if len(ids) == 0 {
		ids = testShardIDs
	}
	for delivered := true; delivered; {
		delivered = false
		for _, source := range ids {
			for _, destination := range ids {
				if len(c.packets[[2]command.ShardID{source, destination}]) > 0 {
					c.deliver(source, destination)
					delivered = true
				}
			}
		}
	}
}

func (c *testCluster) tick(id command.ShardID, elapsedMs uint64) {
	c.shards[id].applyEntry(func() { c.shards[id].ApplyTick(elapsedMs) })
}

func (c *testCluster) requireCode(waiter Waiter, expected meridianv1.Code) *meridianv1.Response {
	c.t.Helper()
	response := c.responses[waiter]
	if response == nil || response.Error.GetCode() != expected {
		c.t.Fatalf("response %v, expected %v", response, expected)
	}
	return response
}

func (c *testCluster) requirePending(waiter Waiter) {
	c.t.Helper()
	if response := c.responses[waiter]; response != nil {
		c.t.Fatalf("response %v, expected none yet", response)
	}
}

// execute submits request, delivers all packets and requires success.
func (c *testCluster) execute(request *meridianv1.Request) *meridianv1.Response {
	c.t.Helper()
	waiter := c.submit(request)
	c.deliverAmong()
	return c.requireCode(waiter, meridianv1.Code_CODE_OK)
}

func (c *testCluster) newRequestID() []byte {
	c.requestCount++
	return binary.BigEndian.AppendUint64(make([]byte, 8), c.requestCount)
}

// newAccount returns an account on shard that holds balance.
func (c *testCluster) newAccount(shard command.ShardID, balance int64) uint64 {
	for c.lastAccount++; c.slotMap.FindShard(command.AccountSlot(c.lastAccount)) != shard; {
		c.lastAccount++
	}
	if balance > 0 {
		c.execute(c.newTransaction(c.lastAccount, mintMoney(c.lastAccount, balance)))
	}
	return c.lastAccount
}

func (c *testCluster) findCommodity(shard command.ShardID) uint32 {
	commodity := uint32(1)
	for c.slotMap.FindShard(command.BookSlot(commodity)) != shard {
		commodity++
	}
	return commodity
}

func (c *testCluster) newAction(actor uint64, action *meridianv1.Action) *meridianv1.Request {
	action.Actor, action.RequestId = actor, c.newRequestID()
	return &meridianv1.Request{Body: &meridianv1.Request_Action{Action: action}}
}

func (c *testCluster) newTransaction(actor uint64, operations ...*meridianv1.Operation) *meridianv1.Request {
	return c.newAction(actor, &meridianv1.Action{Body: &meridianv1.Action_Transaction{Transaction: &meridianv1.Transaction{Kind: "test", Operations: operations}}})
}

func (c *testCluster) newOrder(actor uint64, order *meridianv1.PlaceOrder) *meridianv1.Request {
	return c.newAction(actor, &meridianv1.Action{Body: &meridianv1.Action_PlaceOrder{PlaceOrder: order}})
}

func (c *testCluster) newCheckout(actor uint64, session *meridianv1.Session, replaceEpoch uint64) *meridianv1.Request {
	return c.newAction(actor, &meridianv1.Action{Session: session, Body: &meridianv1.Action_Checkout{Checkout: &meridianv1.Checkout{AllItems: true, ReplaceEpoch: replaceEpoch}}})
}

func (c *testCluster) newOpenSession(location uint64) *meridianv1.Request {
	return &meridianv1.Request{Body: &meridianv1.Request_OpenSession{OpenSession: &meridianv1.OpenSession{Location: location, RequestId: c.newRequestID()}}}
}

func (c *testCluster) mintItem(account uint64, itemType uint32, quantity int64) uint64 {
	mint := &meridianv1.Operation{Body: &meridianv1.Operation_MintItem{MintItem: &meridianv1.MintItem{Account: account, Type: itemType, Quantity: quantity}}}
	return c.execute(c.newTransaction(account, mint)).Action.CreatedItemIds[0]
}

// tryRead reads one account without the log, and returns nil if it must wait.
func (c *testCluster) tryRead(account uint64) *meridianv1.Response {
	compiled, response := c.compile(newRead(account)), &meridianv1.Response{}
	if !c.shards[c.slotMap.FindShard(compiled.Slot)].TryRead(compiled, response) {
		return nil
	}
	return response.CloneVT()
}

func (c *testCluster) requireBalance(account uint64, expected int64) {
	c.t.Helper()
	response := c.tryRead(account)
	if response == nil || getBalance(response.Read.Accounts[0]) != expected {
		c.t.Fatalf("account %d: read %v, expected balance %d", account, response, expected)
	}
}

func getBalance(view *meridianv1.AccountView) int64 {
	if len(view.Wallets) == 0 {
		return 0
	}
	return view.Wallets[0].Balance
}

// withLease returns a copy of request that names the actor's lease.
func withLease(request *meridianv1.Request, session *meridianv1.Session, epoch uint64) *meridianv1.Request {
	request = request.CloneVT()
	action := request.GetAction()
	action.Session, action.Leases = session, []*meridianv1.Lease{{Account: action.Actor, Epoch: epoch}}
	return request
}

func newRead(accounts ...uint64) *meridianv1.Request {
	read := &meridianv1.Read{}
	for _, account := range accounts {
		read.Accounts = append(read.Accounts, &meridianv1.AccountQuery{Account: account, Wallets: true, ItemLimit: 10, Status: true})
	}
	return &meridianv1.Request{Body: &meridianv1.Request_Read{Read: read}}
}

func newResolve(request *meridianv1.Request) *meridianv1.Request {
	action := request.GetAction()
	return &meridianv1.Request{Body: &meridianv1.Request_ResolveRequest{ResolveRequest: &meridianv1.ResolveRequest{Actor: action.Actor, RequestId: action.RequestId}}}
}

func mintMoney(account uint64, amount int64) *meridianv1.Operation {
	return &meridianv1.Operation{Body: &meridianv1.Operation_MintMoney{MintMoney: &meridianv1.MintMoney{Account: account, Currency: 1, Amount: amount}}}
}

func burnMoney(account uint64, amount int64) *meridianv1.Operation {
	return &meridianv1.Operation{Body: &meridianv1.Operation_BurnMoney{BurnMoney: &meridianv1.BurnMoney{Account: account, Currency: 1, Amount: amount}}}
}

func pay(from, to uint64, amount int64) *meridianv1.Operation {
	return &meridianv1.Operation{Body: &meridianv1.Operation_Pay{Pay: &meridianv1.Pay{Account: from, ToAccount: to, Currency: 1, Amount: amount}}}
}

func moveItem(from, to, itemID uint64) *meridianv1.Operation {
	return &meridianv1.Operation{Body: &meridianv1.Operation_MoveItem{MoveItem: &meridianv1.MoveItem{Account: from, ToAccount: to, ItemId: itemID}}}
}
