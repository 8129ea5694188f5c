package acceptance

import (
	"context"
	"fmt"
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func (s *scenario) waitUntilHealthy() *meridianv1.ClusterStatus {
	ctx, cancel := context.WithTimeout(s.Context(), waitTimeout)
	defer cancel()
	status, err := s.cluster.WaitUntilHealthy(ctx)
	s.requireNoError(err)
	return status
}

// findLeader waits until the cluster is healthy, and returns the node that leads the shard of slot.
func (s *scenario) findLeader(slot command.Slot) *localcluster.Node {
	status := s.waitUntilHealthy()
	return s.cluster.FindNode(status, status.Shards[findShard(slot)-1].Leader)
}

// runAfterFailover runs check while the former leader of the shard of party is down.
func (s *scenario) runAfterFailover(party client.Party, check func()) {
	leader := s.findLeader(command.AccountSlot(party.Account))
	s.requireNoError(leader.Kill())
	defer func() { s.requireNoError(leader.Restart()) }()
	check()
}

func (s *scenario) crashAllNodes() {
	s.waitUntilHealthy()
	for _, node := range s.cluster.Nodes() {
		s.requireNoError(node.Kill())
	}
	for _, node := range s.cluster.Nodes() {
		s.requireNoError(node.Restart())
	}
}

func testRetryReturnsOriginalResult(s *scenario) {
	player, corporation := s.createAccount(0), s.createAccount(0)
	session := s.openSession()
	leased := s.checkOut(session, player)
	loot := s.newLoot(leased, corporation)
	original := s.expectCode(session, loot, codeOK)
	changed := loot.CloneVT()
	changed.GetAction().GetTransaction().Operations[0].GetMintItem().Quantity++
	checkRetry := func() {
		for _, request := range []*meridianv1.Request{loot, client.NewResolve(player.Account, loot.GetAction().RequestId)} {
			if retried := s.expectCode(session, request, codeOK); !retried.Action.EqualVT(original.Action) || retried.Timestamp != original.Timestamp {
				s.Fatalf("response %v, expected the original %v", retried, original)
			}
		}
		s.expectCode(session, changed, meridianv1.Code_CODE_REQUEST_ID_CONFLICT)
	}
	checkRetry()
	s.runAfterFailover(player, checkRetry)
	s.crashAllNodes()
	checkRetry()
	successor := s.openSession()
	newLease := s.checkOut(successor, leased)
	checkRetry()
	session, loot.GetAction().Leases[0].Epoch = successor, newLease.Epoch
	checkRetry()
	s.expectHoldings(player, 0, 1)
	s.expectHoldings(corporation, 1, 0)
}

func testRejectionSurvivesFailover(s *scenario) {
	payee, payer := s.createAccount(0), s.createAccount(0)
	payments := []*meridianv1.Request{newPayment(payer, payee, 10), newTransaction(payee).Pay(payer.Account, payee.Account, currency, 10).Request()}
	checkRejections := func() {
		for _, payment := range payments {
			s.expectCode(s.service, payment, meridianv1.Code_CODE_INSUFFICIENT_FUNDS)
		}
	}
	checkRejections()
	s.mintMoney(payer, 100)
	s.runAfterFailover(payee, checkRejections)
	s.expectHoldings(payer, 100, 0)
}

// testCrashDuringKillExpiryAndSettlement starts the three in quick succession, so that each step of each
// has an instance in flight when a leader is killed.
func testCrashDuringKillExpiryAndSettlement(s *scenario) {
	const countPerCrash, interval = 40, 250 * time.Microsecond
	victim, location := s.createAccount(0), s.createAccount(0)
	seller, buyer, bidder := s.createAccount(0), s.createAccount(1_000_000), s.createAccount(1000)
	slots := []command.Slot{command.AccountSlot(victim.Account)}
	if s.isCrossShard {
		slots = append(slots, command.AccountSlot(location.Account), command.BookSlot(s.commodity))
	}
	totalCount := int64(countPerCrash * len(slots))
	s.commit(s.service, s.newAsk(seller, 100, totalCount))
	for _, slot := range slots {
		var attempts []*attempt
		for range countPerCrash {
			hull := s.mintItem(victim, 1, 0)
			kill := client.Kill{HullID: hull, DroppedItemIDs: []uint64{s.mintItem(victim, 1, hull)}, DestroyedItemIDs: []uint64{s.mintItem(victim, 1, hull)}, Location: location.Account, WreckType: s.commodity}
			attempts = append(attempts, &attempt{sender: s.service, request: client.NewKill(victim, kill).Request()}, &attempt{sender: s.service, request: s.newBid(buyer, 100, 1)})
		}
		leader, startTime := s.findLeader(slot), time.Now().Add(500*time.Millisecond)
		for index := range countPerCrash {
			bid := s.newBid(bidder, 1, 1)
			bid.GetAction().GetPlaceOrder().ExpireTime = startTime.Add(time.Duration(2*index) * interval).UnixNano()
			s.commit(s.service, bid)
		}
		time.Sleep(time.Until(startTime))
		wait := s.startAttempts(interval, attempts...)
		time.Sleep(countPerCrash * interval)
		s.requireNoError(leader.Kill())
		s.requireNoError(leader.Restart())
		if committedCount := wait(); committedCount != len(attempts) {
			s.Fatalf("%d of %d kills and purchases committed", committedCount, len(attempts))
		}
	}
	s.expectHoldings(victim, 0, 0)
	s.expectHoldings(location, 0, 2*totalCount)
	if records := s.listHistory(&meridianv1.ListHistory{Account: victim.Account, Kind: "kill"}); int64(len(records)) != totalCount {
		s.Errorf("%d kill records, expected %d", len(records), totalCount)
	}
	s.waitForHoldings(seller, 99*totalCount, 0)
	s.waitForHoldings(bidder, 1000, 0)
}

// runPaymentsDuring sends payments until injectFault has returned, and checks that each applied once.
func (s *scenario) runPaymentsDuring(injectFault func()) {
	const initialBalance = 1 << 40
	payer, payee := s.createAccount(initialBalance), s.createAccount(0)
	ctx, stop := context.WithCancel(s.Context())
	defer stop()
	const senderCount = 8
	paidCounts := make(chan int64, senderCount)
	for range senderCount {
		go func() {
			var paidCount int64
			for ; ctx.Err() == nil; paidCount++ {
				if _, err := s.service.Call(s.Context(), newPayment(payer, payee, 1)); err != nil && s.Context().Err() == nil {
					s.Errorf("payment: %v", err)
				}
				time.Sleep(5 * time.Millisecond)
			}
			paidCounts <- paidCount
		}()
	}
	s.waitUntil(func() error {
		if s.checkHoldings(payee, 0, 0) == nil {
			return fmt.Errorf("no payment has reached account %d", payee.Account)
		}
		return nil
	})
	injectFault()
	stop()
	var paidAmount int64
	for range senderCount {
		paidAmount += <-paidCounts
	}
	s.expectHoldings(payer, initialBalance-paidAmount, 0)
	s.expectHoldings(payee, paidAmount, 0)
}

// testCrashBeforeAppliedIndexIsStored relies on the applied index being stored only at checkpoints: every
// replica replays entries that it had applied and acknowledged.
func testCrashBeforeAppliedIndexIsStored(s *scenario) { s.runPaymentsDuring(s.crashAllNodes) }

// testMembershipChangeUnderLoad replaces every replica of one node: an empty disk rejoins under new IDs.
func testMembershipChangeUnderLoad(s *scenario) {
	s.runPaymentsDuring(func() {
		leader := s.findLeader(command.AccountSlot(s.accounts[0]))
		formerReplicas := s.waitUntilHealthy().Shards[0].Replicas
		s.requireNoError(leader.Kill())
		s.requireNoError(leader.Wipe())
		s.requireNoError(leader.Restart())
		s.waitUntil(func() error {
			replicas := s.waitUntilHealthy().Shards[0].Replicas
			if slices.EqualFunc(replicas, formerReplicas, func(left, right *meridianv1.ReplicaStatus) bool { return left.ReplicaId == right.ReplicaId }) {
				return fmt.Errorf("the replicas are still %v", replicas)
			}
			return nil
		})
	})
}

func testDeposedLeaderIsAskedToRead(s *scenario) {
	payee, payer := s.createAccount(0), s.createAccount(100)
	leader := s.findLeader(command.AccountSlot(payee.Account))
	pinned := s.dialLedger("reader", client.Options{PreferredAddress: leader.ClientAddress, Retry: client.RetryPolicy{MaxAttemptCount: 1}})
	read := client.NewRead(nil, &meridianv1.AccountQuery{Account: payee.Account, Wallets: true})
	read.TimeoutMs = 300

	// While it is paused the leader cannot step down, so it wakes up alone and still believes that it leads.
	s.requireNoError(leader.Isolate())
	defer func() { s.requireNoError(leader.Reconnect()) }()
	s.requireNoError(leader.Pause())
	_, err := s.service.Call(s.Context(), newPayment(payer, payee, 10))
	s.requireNoError(leader.Resume())
	s.requireNoError(err)
	s.expectCode(pinned, read, meridianv1.Code_CODE_UNAVAILABLE, meridianv1.Code_CODE_NO_QUORUM, meridianv1.Code_CODE_DEADLINE_EXCEEDED)
	s.expectHoldings(payee, 10, 0)
}
