package shardserver

import (
	"math"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/notification"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

// retentionTime is the documented age up to which a replica keeps notifications.
const retentionTime = time.Minute

// testStream is a notification.Stream that concatenates its batches.
type testStream struct {
	cluster          *testCluster
	response         *meridianv1.Response
	received         meridianv1.NotificationBatch
	credentialID     uint64
	subscriptionID   uint64
	urgentCount      int
	isFull, isClosed bool
}

func (s *testStream) RespondToSubscribe(_ uint64, response *meridianv1.Response) {
	s.response = response
}
func (s *testStream) GetCredentialID() uint64 { return s.credentialID }
func (s *testStream) IsFull() bool            { return s.isFull }
func (s *testStream) IsClosed() bool          { return s.isClosed }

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
	// maxPollBytes is the size of the largest poll since the test last reset it.
	maxPollBytes int
	pollCount    int
	// While delaysPolls is set, Submit appends to delayedPolls.
	delaysPolls  bool
	delayedPolls []routing.Call
}

// Submit passes on the polls of the hub.
func (c *subscribedCluster) Submit(calls []routing.Call) {
	if c.delaysPolls {
		c.delayedPolls = append(c.delayedPolls, calls...)
		return
	}
	for _, call := range calls {
		c.maxPollBytes, c.pollCount = max(c.maxPollBytes, len(call.Payload)), c.pollCount+1
	}
	c.testCluster.Submit(calls)
}

func newUnsubscribedCluster(t *testing.T) *subscribedCluster {
	c := &subscribedCluster{testCluster: newTestCluster(t)}
	c.session, c.hub = c.openSession(c.newAccount(c.slotMap.Ranges[1].Slots)), notification.NewHub(c, c.runtime)
	return c
}

func newSubscribedCluster(t *testing.T) *subscribedCluster {
	c := newUnsubscribedCluster(t)
	c.stream = c.subscribe(c.session.Incarnation, 0)
	return c
}

func (c *subscribedCluster) openSession(location uint64) *meridianv1.Session {
	open := &meridianv1.OpenSession{Location: location, RequestId: c.newRequestID(), TimeoutMs: 3_000_000}
	return c.execute(&meridianv1.Request{Body: &meridianv1.Request_OpenSession{OpenSession: open}}).Session.Session
}

func (c *subscribedCluster) subscribe(incarnation uint64, resumeTimestamp int64) *testStream {
	return c.subscribeStream(&testStream{cluster: c.testCluster}, command.Session{Location: c.session.Location, Incarnation: incarnation}, resumeTimestamp)
}

func (c *subscribedCluster) subscribeStream(stream *testStream, session command.Session, resumeTimestamp int64) *testStream {
	stream.response = nil
	c.hub.Subscribe(stream, 0, session, stream.subscriptionID, resumeTimestamp)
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

func TestIdleSubscriptionAdvancesWithoutWrites(t *testing.T) {
	c := newSubscribedCluster(t)
	player := c.checkOutAccount(c.slotMap.Ranges[0].Slots)
	c.environment.RunFor(2 * retentionTime)
	if c.stream.urgentCount != 0 || c.runtime.WallTime()-c.stream.received.ResumeTimestamp > 5*time.Second.Nanoseconds() {
		t.Fatalf("an idle subscription caused %d writes and is at %d, expected none and about %d", c.stream.urgentCount, c.stream.received.ResumeTimestamp, c.runtime.WallTime())
	}
	c.stream.isClosed = true
	c.environment.RunFor(3 * time.Second)
	c.maxPollBytes = 0
	if c.environment.RunFor(3 * time.Second); c.maxPollBytes != 0 || c.hub.GetCounters().SubscriptionCount != 0 {
		t.Fatal("the hub still polls, or has the closed subscription")
	}
	c.deposit(player)
	c.subscribe(c.session.Incarnation, c.stream.received.ResumeTimestamp).expectReceived([]uint64{player})
}

// The second shard is idle, so its clock is behind the start of the log of the first.
func TestResumptionRightAfterFirstSubscriptionHasNoGap(t *testing.T) {
	for _, idleTime := range []time.Duration{0, 2 * retentionTime} {
		c := newUnsubscribedCluster(t)
		player := c.checkOutAccount(c.slotMap.Ranges[0].Slots)
		c.deposit(player)
		c.environment.RunFor(idleTime)
		c.deposit(c.newAccount(c.slotMap.Ranges[0].Slots))
		first := c.subscribe(c.session.Incarnation, 0)
		first.isClosed = true
		c.deposit(player)
		c.hub = notification.NewHub(c, c.runtime)
		c.subscribe(c.session.Incarnation, first.response.Timestamp).expectReceived([]uint64{player})
	}
}

func TestPollSizeIsIndependentOfSubscriptionCount(t *testing.T) {
	c := newSubscribedCluster(t)
	player := c.checkOutAccount(c.slotMap.Ranges[0].Slots)
	measurePolls := func() int {
		c.environment.RunFor(3 * time.Second)
		c.maxPollBytes = 0
		c.deposit(player)
		c.stream.expectReceived([]uint64{player})
		return c.maxPollBytes
	}
	expectedBytes := measurePolls()
	var others []*testStream
	for range 200 {
		session := c.openSession(c.newAccount(c.slotMap.Ranges[1].Slots))
		others = append(others, c.subscribeStream(&testStream{cluster: c.testCluster}, command.Session{Location: session.Location, Incarnation: 1}, 0))
	}
	if actualBytes := measurePolls(); actualBytes != expectedBytes {
		t.Fatalf("a poll for 201 subscriptions has %d bytes, expected the %d of a poll for one", actualBytes, expectedBytes)
	}
	// The hub then replaces its filters.
	for _, other := range others {
		other.isClosed = true
	}
	measurePolls()
}

func TestSessionEndIsReportedOnlyOnceEveryShardHasFencedIt(t *testing.T) {
	c := newSubscribedCluster(t)
	c.groups[1].hasMajority = false
	c.start(&meridianv1.Request{Body: &meridianv1.Request_CloseSession{CloseSession: &meridianv1.CloseSession{Session: c.session}}})
	c.environment.RunFor(3 * time.Second)
	late := c.subscribe(c.session.Incarnation, 0)
	if c.stream.received.Error != nil || late.response.Error != nil {
		t.Fatalf("the errors are %v and %v while shard 1 can commit under the session, expected none", c.stream.received.Error, late.response.Error)
	}
	c.groups[1].hasMajority = true
	c.groups[1].server.SetLeadership(0)
	c.groups[1].server.SetLeadership(2)
	c.environment.RunFor(3 * time.Second)
	for _, stream := range []*testStream{c.stream, late} {
		if code := stream.received.Error.GetCode(); code != meridianv1.Code_CODE_SESSION_REVOKED {
			t.Errorf("the subscription has code %v, expected CODE_SESSION_REVOKED", code)
		}
	}
}

func TestLateSubscribeOfReplacedSessionLeavesItsSuccessorSubscribed(t *testing.T) {
	c := newSubscribedCluster(t)
	replaced := command.Session{Location: c.session.Location, Incarnation: c.session.Incarnation}
	c.session = c.openSession(c.session.Location)
	stream := c.subscribe(c.session.Incarnation, 0)
	c.subscribeStream(stream, replaced, 0)
	player := c.checkOutAccount(c.slotMap.Ranges[0].Slots)
	c.deposit(player)
	stream.expectReceived([]uint64{player})
}

func TestDelayedSubscribeLeavesItsSuccessorSubscribed(t *testing.T) {
	c := newUnsubscribedCluster(t)
	player, session := c.checkOutAccount(c.slotMap.Ranges[0].Slots), command.Session{Location: c.session.Location, Incarnation: c.session.Incarnation}
	stream := c.subscribeStream(&testStream{cluster: c.testCluster, subscriptionID: 2}, session, 0)
	stream.subscriptionID = 1
	if code := c.subscribeStream(stream, session, 0).response.GetError().GetCode(); code != meridianv1.Code_CODE_INVALID_ARGUMENT {
		t.Errorf("code %v for a lower subscription ID, expected CODE_INVALID_ARGUMENT", code)
	}
	c.deposit(player)
	if stream.expectReceived([]uint64{player}); stream.received.SubscriptionId != 2 {
		t.Errorf("the batches are of subscription %d, expected 2", stream.received.SubscriptionId)
	}
}

func TestRepeatedSubscribeDuringShardOutageHasNoGap(t *testing.T) {
	c := newUnsubscribedCluster(t)
	player, session := c.checkOutAccount(c.slotMap.Ranges[0].Slots), command.Session{Location: c.session.Location, Incarnation: c.session.Incarnation}
	stream := c.subscribeStream(&testStream{cluster: c.testCluster, subscriptionID: 1}, session, 0)
	resumeTimestamp := stream.response.Timestamp
	c.groups[2].hasMajority = false
	for range 2 {
		c.deposit(player)
		stream.expectReceived([]uint64{player})
		c.environment.RunFor(retentionTime + 3*time.Second)
		if response := c.subscribeStream(stream, session, resumeTimestamp).response; response.Timestamp != resumeTimestamp {
			t.Fatalf("response %v, expected timestamp %d", response, resumeTimestamp)
		}
	}
}

func TestResumeTimestampInTheFutureIsRefused(t *testing.T) {
	c := newSubscribedCluster(t)
	if code := c.subscribe(c.session.Incarnation, math.MaxInt64).response.GetError().GetCode(); code != meridianv1.Code_CODE_INVALID_ARGUMENT {
		t.Fatalf("code %v, expected CODE_INVALID_ARGUMENT", code)
	}
}

func TestFullWalletGetsItsFillOnceAndItsMoneyLater(t *testing.T) {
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
		c.environment.RunFor(3 * time.Second)

		runOperation(&meridianv1.Action{Session: c.session, Leases: []*meridianv1.Lease{{Account: seller, Epoch: 1}}},
			&meridianv1.Operation{Body: &meridianv1.Operation_BurnMoney{BurnMoney: &meridianv1.BurnMoney{Account: seller, Currency: 1, Amount: price}}})
		c.environment.RunFor(3 * time.Second)
		received := c.stream.received.Notifications
		if len(received) != 2 || len(received[0].Effects) != 1 || received[0].Effects[0].Type != meridianv1.EffectType_EFFECT_TYPE_FILL_REPORTED ||
			len(received[1].Effects) != 1 || received[1].Effects[0].Amount != price {
			t.Fatalf("notifications %v, expected one of the fill and one that delivers %d", received, price)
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
	c.environment.RunFor(retentionTime + 3*time.Second)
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

// No gateway closes the stream, as on a node that is cut off from the topology.
func TestCredentialThatShardHasRevokedGetsNoNotification(t *testing.T) {
	const credentialID = 7
	c := newSubscribedCluster(t)
	player, session := c.checkOutAccount(c.slotMap.Ranges[0].Slots), command.Session{Location: c.session.Location, Incarnation: c.session.Incarnation}
	revoked := c.subscribeStream(&testStream{cluster: c.testCluster, credentialID: credentialID}, session, 0)
	c.groups[1].server.shard.RevokeCredential(credentialID)
	c.deposit(player)
	revoked.expectReceived(nil)
	c.stream.expectReceived([]uint64{player})
	repeated := c.subscribeStream(&testStream{cluster: c.testCluster, credentialID: credentialID}, session, c.stream.response.Timestamp)
	for _, failure := range []*meridianv1.Error{revoked.received.Error, repeated.response.Error} {
		if failure.GetCode() != meridianv1.Code_CODE_UNAUTHENTICATED {
			t.Errorf("error %v, expected CODE_UNAUTHENTICATED", failure)
		}
	}
}
