package shardserver

import (
	"math"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/notification"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

func (c *testCluster) GetSlotMap() *command.SlotMap { return c.slotMap }

// testStream is a notification.Stream that concatenates its batches.
type testStream struct {
	cluster          *testCluster
	response         *meridianv1.Response
	received         meridianv1.NotificationBatch
	urgentCount      int
	isFull, isClosed bool
}

func (s *testStream) RespondToSubscribe(_ uint64, response *meridianv1.Response) {
	s.response = response
}
func (s *testStream) IsFull() bool   { return s.isFull }
func (s *testStream) IsClosed() bool { return s.isClosed }

func (s *testStream) PushBatch(batch []byte, isUrgent bool) {
	if err := s.received.UnmarshalVT(batch); err != nil {
		s.cluster.t.Fatal(err)
	}
	if isUrgent {
		s.urgentCount++
	}
}

// expectReceived runs the cluster for a while, and checks the accounts of the notifications and the gaps since the last call.
func (s *testStream) expectReceived(accounts []uint64, gaps ...command.SlotRange) {
	s.cluster.t.Helper()
	s.cluster.environment.RunFor(time.Second / 2)
	var actualAccounts []uint64
	var actualGaps []command.SlotRange
	for _, n := range s.received.Notifications {
		actualAccounts = append(actualAccounts, n.Account)
	}
	for _, gap := range s.received.Gaps {
		actualGaps = append(actualGaps, command.SlotRange{First: command.Slot(gap.First), Last: command.Slot(gap.Last)})
	}
	// Shards reply in any order.
	slices.SortFunc(actualGaps, func(left, right command.SlotRange) int { return int(left.First) - int(right.First) })
	if !slices.Equal(actualAccounts, accounts) || !slices.Equal(actualGaps, gaps) {
		s.cluster.t.Fatalf("notifications of the accounts %v and the gaps %v, expected %v and %v", actualAccounts, actualGaps, accounts, gaps)
	}
	s.received.Notifications, s.received.Gaps = nil, nil
}

// subscribedCluster has a session at a location on the second shard, with one subscription.
type subscribedCluster struct {
	*testCluster
	hub     *notification.Hub
	session *meridianv1.Session
	stream  *testStream
}

func newSubscribedCluster(t *testing.T) *subscribedCluster {
	c := &subscribedCluster{testCluster: newTestCluster(t)}
	open := &meridianv1.OpenSession{Location: c.newAccount(c.slotMap.Ranges[1].Slots), RequestId: c.newRequestID(), TimeoutMs: 300_000}
	c.session = c.execute(&meridianv1.Request{Body: &meridianv1.Request_OpenSession{OpenSession: open}}).Session.Session
	c.hub = notification.NewHub(c, c.runtime)
	c.stream = c.subscribe(c.session.Incarnation, 0)
	return c
}

func (c *subscribedCluster) subscribe(incarnation uint64, resumeTimestamp int64) *testStream {
	stream := &testStream{cluster: c.testCluster}
	c.hub.Subscribe(stream, 0, command.Session{Location: c.session.Location, Incarnation: incarnation}, resumeTimestamp)
	if c.environment.RunUntil(func() bool { return stream.response != nil }, 2*time.Second); stream.response == nil {
		c.t.Fatal("the subscription has no response")
	}
	return stream
}

func (c *subscribedCluster) checkOutAccount(slots command.SlotRange) uint64 {
	account := c.newAccount(slots)
	c.execute(c.newAction(account, &meridianv1.Action{Session: c.session, Body: &meridianv1.Action_Checkout{Checkout: &meridianv1.Checkout{}}}))
	return account
}

func (c *subscribedCluster) deposit(account uint64) { c.execute(c.newMint(account, account)) }

func getAccountSlots(account uint64) command.SlotRange {
	return command.SlotRange{First: command.AccountSlot(account), Last: command.AccountSlot(account)}
}

func TestShardsNotifyOnlyWhileThereIsASubscriber(t *testing.T) {
	c := newSubscribedCluster(t)
	player, server := c.checkOutAccount(c.slotMap.Ranges[0].Slots), c.groups[1].server
	c.environment.RunFor(2 * notification.RetentionTime)
	if c.stream.urgentCount != 0 || c.runtime.WallTime()-c.stream.received.ResumeTimestamp > 3*time.Second.Nanoseconds() {
		t.Fatalf("an idle subscription caused %d writes and is at %d, expected none and about %d", c.stream.urgentCount, c.stream.received.ResumeTimestamp, c.runtime.WallTime())
	}
	c.stream.isClosed = true
	if c.environment.RunFor(notification.RetentionTime + 3*time.Second); server.shard.IsNotifying() || c.hub.GetCounters().SubscriptionCount != 0 {
		t.Fatal("the shard still notifies, or the hub has the closed subscription")
	}
	c.deposit(player)
	resumed := c.subscribe(c.session.Incarnation, c.stream.received.ResumeTimestamp)
	resumed.expectReceived(nil, c.slotMap.Ranges[0].Slots, c.slotMap.Ranges[1].Slots)
	c.deposit(player)
	resumed.expectReceived([]uint64{player})
}

func TestFillIsNamedWhenAFullWalletAcceptsItsMoney(t *testing.T) {
	const commodity, price = 1, 46
	for _, sellerRangeIndex := range []int{0, 1} {
		c := newSubscribedCluster(t)
		seller, buyer := c.newAccount(c.slotMap.Ranges[sellerRangeIndex].Slots), c.newAccount(c.slotMap.Ranges[0].Slots)
		mintMoney := func(account uint64, amount int64) {
			mint := c.newMint(account, account)
			mint.GetAction().GetTransaction().Operations[0].GetMintMoney().Amount = amount
			c.execute(mint)
		}
		runOperation := func(action *meridianv1.Action, operation *meridianv1.Operation) *meridianv1.Response {
			action.Body = &meridianv1.Action_Transaction{Transaction: &meridianv1.Transaction{Kind: "test", Operations: []*meridianv1.Operation{operation}}}
			return c.execute(c.newAction(seller, action))
		}
		placeOrder := func(actor uint64, order *meridianv1.PlaceOrder) {
			order.Commodity, order.Price, order.Quantity = commodity, price, 1
			c.execute(c.newAction(actor, &meridianv1.Action{Body: &meridianv1.Action_PlaceOrder{PlaceOrder: order}}))
		}
		minted := runOperation(&meridianv1.Action{}, &meridianv1.Operation{Body: &meridianv1.Operation_MintItem{MintItem: &meridianv1.MintItem{Account: seller, Type: commodity, Quantity: 1}}})
		placeOrder(seller, &meridianv1.PlaceOrder{Side: meridianv1.Side_SIDE_SELL, ItemId: minted.GetAction().CreatedItemIds[0]})
		mintMoney(seller, math.MaxInt64)
		mintMoney(buyer, price)
		c.execute(c.newAction(seller, &meridianv1.Action{Session: c.session, Body: &meridianv1.Action_Checkout{Checkout: &meridianv1.Checkout{}}}))
		placeOrder(buyer, &meridianv1.PlaceOrder{Side: meridianv1.Side_SIDE_BUY})
		c.stream.expectReceived(nil)

		runOperation(&meridianv1.Action{Session: c.session, Leases: []*meridianv1.Lease{{Account: seller, Epoch: 1}}},
			&meridianv1.Operation{Body: &meridianv1.Operation_BurnMoney{BurnMoney: &meridianv1.BurnMoney{Account: seller, Currency: 1, Amount: price}}})
		c.environment.RunFor(3 * time.Second)
		received := c.stream.received.Notifications
		if len(received) != 1 || len(received[0].Effects) != 1 || received[0].Effects[0].Amount != price || len(received[0].SettledOrders) != 1 {
			t.Fatalf("notifications %v, expected one that delivers %d and names one order", received, price)
		}
	}
}

func TestSplitLeavesNoGap(t *testing.T) {
	c := newSubscribedCluster(t)
	moved := command.SlotRange{First: 4096, Last: 8191}
	next := &command.SlotMap{Version: 2, Ranges: []command.ShardRange{
		{Shard: 1, Slots: command.SlotRange{Last: moved.First - 1}}, {Shard: 3, Slots: moved}, c.slotMap.Ranges[1],
	}}
	player := c.checkOutAccount(moved)
	c.groups[1].server.ProposeSplit(shard.Split{SlotMap: next, Child: 3})
	var expected []uint64
	for remainingCount := 10; remainingCount > 0; expected = append(expected, player) {
		if c.deposit(player); c.slotMap.Version == next.Version {
			remainingCount--
		}
	}
	c.stream.expectReceived(expected)
}

func TestFullStreamGetsTheSlotsThatItMissed(t *testing.T) {
	c := newSubscribedCluster(t)
	missed, other := c.checkOutAccount(c.slotMap.Ranges[0].Slots), c.checkOutAccount(c.slotMap.Ranges[0].Slots)
	c.stream.isFull = true
	c.deposit(missed)
	c.stream.expectReceived(nil)
	c.stream.isFull = false
	c.deposit(other)
	c.stream.expectReceived([]uint64{other}, getAccountSlots(missed))
}

func TestResumptionIsExactWithinTheRetention(t *testing.T) {
	c := newSubscribedCluster(t)
	player, timestamp := c.checkOutAccount(c.slotMap.Ranges[0].Slots), c.stream.response.Timestamp
	c.deposit(player)
	c.subscribe(c.session.Incarnation, timestamp).expectReceived([]uint64{player})
	c.environment.RunFor(notification.RetentionTime + time.Second)
	c.subscribe(c.session.Incarnation, timestamp).expectReceived(nil, c.slotMap.Ranges[0].Slots)
}

func TestFailedShardDelaysNoOtherAccount(t *testing.T) {
	c := newSubscribedCluster(t)
	blocked, free := c.checkOutAccount(c.slotMap.Ranges[0].Slots), c.checkOutAccount(c.slotMap.Ranges[0].Slots)
	c.groups[2].hasMajority = false
	handoff := c.newMint(blocked, c.session.Location)
	handoff.GetAction().GetTransaction().Operations = append(handoff.GetAction().GetTransaction().Operations, c.newMint(blocked, blocked).GetAction().GetTransaction().Operations...)
	c.start(handoff)
	c.deposit(blocked)
	c.deposit(free)
	c.stream.expectReceived([]uint64{free})
}

func TestSubscriptionsNeedALiveSessionAndAreBounded(t *testing.T) {
	c := newSubscribedCluster(t)
	if code := c.subscribe(c.session.Incarnation+1, 0).response.GetError().GetCode(); code != meridianv1.Code_CODE_SESSION_REVOKED {
		t.Fatalf("a session that was never opened gets %v, expected CODE_SESSION_REVOKED", code)
	}
	for range 10 {
		c.subscribe(c.session.Incarnation, 0)
	}
	if count, code := c.hub.GetCounters().SubscriptionCount, c.stream.received.Error.GetCode(); count != 4 || code != meridianv1.Code_CODE_OVERLOADED {
		t.Fatalf("the location has %d subscriptions and the oldest got %v, expected 4 and CODE_OVERLOADED", count, code)
	}
}
