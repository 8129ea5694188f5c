package acceptance

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func TestNotificationsOnHealthyCluster(t *testing.T) {
	runCases(t, clustertest.Start(t, localcluster.Options{ShardCount: shardCount}), true, []testCase{
		{"deposit_fill_and_takeover", testDepositFillAndTakeover},
		{"oversized_notification", testOversizedNotification},
		{"unread_stream", testUnreadStream},
		{"refused_subscriptions", testRefusedSubscriptions},
		{"offline_seller", testOfflineSeller},
		{"dedicated_streams", testDedicatedStreams},
		{"command_line", testNotificationsCommand},
	})
}

// It has its own cluster, because testUnreadStream exceeds the retention of the shards.
func TestNotificationResumption(t *testing.T) {
	runCases(t, clustertest.Start(t, localcluster.Options{ShardCount: shardCount}), true, []testCase{
		{"resumption_on_same_client", testResumptionOnSameClient},
	})
}

func TestNotificationsDuringFaults(t *testing.T) {
	runCases(t, clustertest.Start(t, localcluster.Options{ShardCount: shardCount}), false, []testCase{
		{"subscription_survives_kills", testSubscriptionSurvivesKills},
	})
}

// subscriber collects the callbacks of a session.
type subscriber struct {
	*client.Session
	mutex         sync.Mutex
	notifications []*meridianv1.Notification
	gaps          []client.Gap
	lostLeases    []*meridianv1.Lease
}

func (s *scenario) openSubscriber(ledger *client.Client) *subscriber {
	opened := &subscriber{}
	var err error
	opened.Session, err = ledger.OpenSession(s.Context(), client.SessionOptions{
		Location: s.createAccount(0).Account, Timeout: 5 * waitTimeout,
		OnNotification: func(n *meridianv1.Notification) { appendLocked(&opened.mutex, &opened.notifications, n) },
		OnGap:          func(gap client.Gap) { appendLocked(&opened.mutex, &opened.gaps, gap) },
		OnLeaseLost:    func(lease *meridianv1.Lease) { appendLocked(&opened.mutex, &opened.lostLeases, lease) },
	})
	s.requireNoError(err)
	return opened
}

func appendLocked[Element any](mutex *sync.Mutex, list *[]Element, element Element) {
	mutex.Lock()
	defer mutex.Unlock()
	*list = append(*list, element)
}

// takeElements waits until list has count elements, and removes them.
func takeElements[Element any](s *scenario, mutex *sync.Mutex, list *[]Element, count int) (taken []Element) {
	s.Helper()
	s.waitUntil(func() error {
		mutex.Lock()
		defer mutex.Unlock()
		if len(*list) < count {
			return fmt.Errorf("%d values of %T, expected %d", len(*list), *list, count)
		}
		taken, *list = (*list)[:count], (*list)[count:]
		return nil
	})
	return taken
}

func (s *scenario) takeNotifications(from *subscriber, count int) []*meridianv1.Notification {
	s.Helper()
	return takeElements(s, &from.mutex, &from.notifications, count)
}

func testDepositFillAndTakeover(s *scenario) {
	payer := s.createAccount(1000)
	for _, protocol := range []client.Protocol{client.ProtocolFramed, client.ProtocolGRPC} {
		game := s.openSubscriber(s.dialLedger("instance", client.Options{Protocol: protocol}))
		player := s.createAccount(0)
		ask := s.newAsk(player, 100, 5)
		player = s.checkOut(game.Session, player)
		ask.GetAction().Leases = []*meridianv1.Lease{{Account: player.Account, Epoch: player.Epoch}}
		orderID := s.commit(game, ask).TransactionId // The session's own action has no notification.

		paymentID := s.commit(s.service, newPayment(payer, player, 7)).TransactionId
		record := s.listHistory(&meridianv1.ListHistory{Account: player.Account})[0]
		expected := &meridianv1.Notification{
			Account: player.Account, Epoch: player.Epoch, Timestamp: record.Timestamp, TransactionId: paymentID, Actor: payer.Account, Kind: "test", Effects: record.Effects,
		}
		if actual := s.takeNotifications(game, 1)[0]; !actual.EqualVT(expected) {
			s.Fatalf("notification %v, expected %v", actual, expected)
		}

		s.commit(s.service, s.newBid(payer, 100, 3))
		fill := s.newSaleReport(player, orderID, 3, 2)
		if actual := s.takeNotifications(game, 1)[0]; len(actual.Effects) != 2 || !actual.Effects[0].EqualVT(fill) || actual.Effects[1].Amount != 297 {
			s.Fatalf("notification %v, expected 297 for %v", actual, fill)
		}
		s.commit(game, client.NewCancelOrders(player, s.commodity, orderID))

		s.checkOut(s.openSession(), player)
		if actual, lost := s.takeNotifications(game, 1)[0], takeElements(s, &game.mutex, &game.lostLeases, 1)[0]; !actual.LeaseEnded || lost.Epoch != player.Epoch {
			s.Fatalf("notification %v and lost lease %v, expected the end of epoch %d", actual, lost, player.Epoch)
		}

		// The first renewal may be over a minute away, so the subscription reports the replacement.
		_, err := s.instance.OpenSession(s.Context(), client.SessionOptions{Location: game.ID().Location})
		s.requireNoError(err)
		s.waitUntil(func() error {
			if code := client.GetCode(game.Err()); code != meridianv1.Code_CODE_SESSION_REVOKED {
				return fmt.Errorf("the session has code %v, expected CODE_SESSION_REVOKED", code)
			}
			return nil
		})
	}
}

// newSaleReport returns the effect of a sale of quantity at a price of 100.
func (s *scenario) newSaleReport(seller client.Party, orderID uint64, quantity, remainder int64) *meridianv1.Effect {
	return &meridianv1.Effect{
		Type: meridianv1.EffectType_EFFECT_TYPE_FILL_REPORTED, Account: seller.Account, Commodity: s.commodity, OrderId: orderID,
		Side: meridianv1.Side_SIDE_SELL, Price: 100, Quantity: quantity, Amount: quantity, RemainingQuantity: remainder,
	}
}

func testOfflineSeller(s *scenario) {
	seller := s.createAccount(0)
	orderID := s.commit(s.service, s.newAsk(seller, 100, 5)).TransactionId
	s.commit(s.service, s.newBid(s.createAccount(1000), 100, 3))
	s.waitForHoldings(seller, 297, 0)
	expected := s.newSaleReport(seller, orderID, 3, 2)
	if record := s.listHistory(&meridianv1.ListHistory{Account: seller.Account})[0]; !record.Effects[0].EqualVT(expected) {
		s.Fatalf("record %v, expected the effect %v", record, expected)
	}
	s.expectCommandOutput(fmt.Sprintf(`(?s)FILL_REPORTED.*order_id: %d\s+price: 100.*remaining_quantity: 2`, orderID), "inspect", "history", fmt.Sprint(seller.Account))
}

// mintLargeItems mints itemCount items with the largest attributes.
func (s *scenario) mintLargeItems(party client.Party, itemCount int) {
	mint := newTransaction(client.Party{Account: party.Account})
	for range itemCount {
		mint.MintItem(client.Stack{Type: s.commodity, Quantity: 1, Attributes: bytes.Repeat([]byte{1}, command.MaxAttributeBytes)}, getTopLevel(party))
	}
	s.commit(s.service, mint.Request())
}

func testOversizedNotification(s *scenario) {
	game := s.openSubscriber(s.instance)
	player, other := s.checkOut(game.Session, s.createAccount(0)), s.checkOut(game.Session, s.createAccount(0))
	s.mintLargeItems(player, 300)
	if gap := takeElements(s, &game.mutex, &game.gaps, 1)[0]; !gap.Contains(player.Account) || gap.Contains(other.Account) {
		s.Fatalf("gap %v, expected account %d alone", gap, player.Account)
	}
}

// openFramedStream connects to the first node as an instance, without the SDK.
func (s *scenario) openFramedStream() *wire.FramedStream {
	credentials, err := s.cluster.LoadCredentials("instance")
	s.requireNoError(err)
	config, err := credentials.NewTLSConfig()
	s.requireNoError(err)
	config.NextProtos = []string{wire.FramedProtocol}
	connection, err := tls.Dial("tcp", s.cluster.Addresses()[0], config)
	s.requireNoError(err)
	s.Cleanup(func() { connection.Close() })
	s.requireNoError(connection.SetDeadline(time.Now().Add(5 * waitTimeout)))
	stream := wire.NewFramedStream(connection, wire.MaxResponseBatchBytes)
	s.requireNoError(stream.Send([]byte(credentials.Token)))
	s.exchangeBatch(stream, nil)
	return stream
}

// exchangeBatch sends request, unless it is nil, and returns the next batch.
func (s *scenario) exchangeBatch(stream *wire.FramedStream, request *meridianv1.Request) *meridianv1.ResponseBatch {
	if request != nil {
		request.Tag = 1
		s.requireNoError(stream.Send(codec.AppendProto(nil, &meridianv1.RequestBatch{Requests: []*meridianv1.Request{request}})))
	}
	encoded, err := stream.Receive()
	s.requireNoError(err)
	batch := &meridianv1.ResponseBatch{}
	s.requireNoError(batch.UnmarshalVT(encoded))
	return batch
}

func newSubscribe(session *meridianv1.Session, resumeTimestamp int64) *meridianv1.Request {
	return &meridianv1.Request{Body: &meridianv1.Request_Subscribe{Subscribe: &meridianv1.Subscribe{Session: session, ResumeTimestamp: resumeTimestamp}}}
}

func testUnreadStream(s *scenario) {
	// Their notifications exceed what the sockets and the node buffer together.
	const transactionCount, itemCount = 400, 50
	session, stream, unsubscribed := s.openSession(), s.openFramedStream(), s.openFramedStream()
	player := s.checkOut(session, s.createAccount(0))
	if failure := s.exchangeBatch(stream, newSubscribe(session.ID(), 0)).Responses[0].Error; failure != nil {
		s.Fatal(failure)
	}
	for range transactionCount {
		s.mintLargeItems(player, itemCount)
	}
	var received meridianv1.NotificationBatch
	for len(received.Gaps) == 0 {
		for _, batch := range s.exchangeBatch(stream, nil).Notifications {
			received.Notifications, received.Gaps = append(received.Notifications, batch.Notifications...), append(received.Gaps, batch.Gaps...)
		}
		if len(received.Notifications) == transactionCount {
			s.Fatalf("the node buffered all %d notifications", transactionCount)
		}
	}
	if slot := uint32(command.AccountSlot(player.Account)); received.Gaps[0].First != slot || received.Gaps[0].Last != slot {
		s.Fatalf("gaps %v, expected slot %d", received.Gaps, slot)
	}
	renewal := &meridianv1.Request{Body: &meridianv1.Request_RenewSession{RenewSession: &meridianv1.RenewSession{Session: session.ID()}}}
	if batch := s.exchangeBatch(unsubscribed, renewal); len(batch.Notifications) > 0 || len(batch.Responses) != 1 {
		s.Fatalf("a stream without a subscription got %v, expected only its response", batch)
	}
}

func testRefusedSubscriptions(s *scenario) {
	const denied, invalid = meridianv1.Code_CODE_PERMISSION_DENIED, meridianv1.Code_CODE_INVALID_ARGUMENT
	session, path := s.openSession().ID(), filepath.Join(s.TempDir(), "zone.json")
	s.expectCommandOutput("Wrote", "credential", "create", "zone", "--role", "instance", "--locations", fmt.Sprint(session.Location+1), "--output", path)
	credentials, err := client.LoadCredentials(path)
	s.requireNoError(err)
	otherZone, err := client.Dial(s.Context(), client.Options{Credentials: credentials})
	s.requireNoError(err)
	defer otherZone.Close()
	s.expectCode(otherZone, newSubscribe(session, 0), denied)
	s.expectCode(s.service, newSubscribe(session, 0), denied)
	s.expectCode(s.instance, newSubscribe(session, -1), invalid)
	s.expectCode(s.instance, newSubscribe(&meridianv1.Session{Location: session.Location}, 0), invalid)
	s.expectCode(s.instance, newSubscribe(&meridianv1.Session{Location: session.Location, Incarnation: 2}, 0), meridianv1.Code_CODE_SESSION_REVOKED)

	credentials, err = s.cluster.LoadCredentials("instance")
	s.requireNoError(err)
	connection, err := credentials.DialGRPC(s.cluster.Addresses()[0])
	s.requireNoError(err)
	defer connection.Close()
	response, err := meridianv1.NewLedgerClient(connection).Call(s.Context(), newSubscribe(session, 0))
	if s.requireNoError(err); response.GetError().GetCode() != invalid {
		s.Fatalf("a unary call got %v, expected %v", response, invalid)
	}
}

// testSubscriptionSurvivesKills kills the leader of the player's shard, and then the node of the subscription.
func testSubscriptionSurvivesKills(s *scenario) {
	const paymentCount = 30
	s.waitUntilHealthy()
	game, payer := s.openSubscriber(s.instance), s.createAccount(1000)
	player := s.checkOut(game.Session, s.createAccount(0))
	var expected []uint64
	pay := func() {
		for range paymentCount {
			expected = append(expected, s.commit(s.service, newPayment(payer, player, 1)).TransactionId)
		}
	}
	pay()
	s.runAfterFailover(player, pay)
	pay()
	s.waitUntilHealthy()
	node := s.cluster.Nodes()[slices.Index(s.cluster.Addresses(), s.instance.Address())]
	s.requireNoError(node.Kill())
	pay()
	s.requireNoError(node.Restart())
	pay()
	var actual []uint64
	for _, n := range s.takeNotifications(game, len(expected)) {
		actual = append(actual, n.TransactionId)
	}
	if !slices.Equal(actual, expected) {
		s.Fatalf("notifications of the transactions %v, expected %v", actual, expected)
	}
}

// testResumptionOnSameClient resumes while the node still serves the closed subscription on the same stream.
func testResumptionOnSameClient(s *scenario) {
	// Within progressDelay the node queues, for the closed subscription, a resume timestamp above that of the payment.
	const progressDelay = 3 * time.Second
	session, payer, follower := s.openSession(), s.createAccount(1000), s.dialLedger("instance", client.Options{})
	player, received := s.checkOut(session, s.createAccount(0)), &subscriber{}
	options := client.SubscriptionOptions{
		OnNotification: func(n *meridianv1.Notification) { appendLocked(&received.mutex, &received.notifications, n) },
		OnGap:          func(gap client.Gap) { s.Errorf("gap %v, expected none", gap) },
	}
	closed, err := follower.Subscribe(s.Context(), session.ID(), options)
	s.requireNoError(err)
	closed.Close()
	paymentID := s.commit(s.service, newPayment(payer, player, 1)).TransactionId
	time.Sleep(progressDelay)
	options.ResumeTimestamp = closed.ResumeTimestamp()
	resumed, err := follower.Subscribe(s.Context(), session.ID(), options)
	s.requireNoError(err)
	defer resumed.Close()
	if actual := s.takeNotifications(received, 1)[0]; actual.TransactionId != paymentID {
		s.Fatalf("notification %v, expected that of transaction %d", actual, paymentID)
	}
}
