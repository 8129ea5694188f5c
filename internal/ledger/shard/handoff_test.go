package shard

import (
	"bytes"
	"math"
	"slices"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/channel"
)

func TestRemoteCreditPassesQueuedDebitAndLeavesWalletReadable(t *testing.T) {
	c := newTestCluster(t)
	c.shards[2].transactions.maxHandoffWaitMs = 0 // The debit is ordered, and the payment is handed off.
	payer, treasury, payee := c.newAccount(1, 10), c.newAccount(2, 0), c.newAccount(3, 0)
	debit := c.submit(c.newTransaction(treasury, burnMoney(treasury, 4), mintMoney(payee, 4)))
	payment := c.submit(c.newTransaction(payer, pay(payer, treasury, 10)))
	c.deliver(1, 2)
	c.requireBalance(treasury, 10)
	if response := c.tryRead(payer); response != nil {
		t.Fatalf("read %v of the payer before the outcome arrived", response)
	}
	c.deliver(2, 1)
	paidAt := c.requireCode(payment, meridianv1.Code_CODE_OK).Timestamp
	c.requirePending(debit)
	c.deliverAmong()
	if debitAt := c.requireCode(debit, meridianv1.Code_CODE_OK).Timestamp; debitAt <= paidAt {
		t.Fatalf("debit at %d, expected after the payment at %d that funds it", debitAt, paidAt)
	}
}

// The read holds the payee and waits for the payer's reservation, so a credit that waited would deadlock.
func TestDeclinedCreditCommitsAfterTheReadThatHeldItsPayee(t *testing.T) {
	c := newTestCluster(t)
	payer, payee := c.newAccount(1, 10), c.newAccount(2, 0)
	payment := c.submit(c.newTransaction(payer, pay(payer, payee, 10)))
	read := c.submit(newRead(c.newAccount(3, 0), payer, payee))
	c.deliver(3, 1, 3, 2, 3, 2, 3, 1)
	c.deliver(1, 2, 1)
	c.requirePending(payment)
	c.deliverAmong()
	c.requireCode(payment, meridianv1.Code_CODE_OK)
	if views := c.requireCode(read, meridianv1.Code_CODE_OK).Read.Accounts; getBalance(views[1]) != 10 || getBalance(views[2]) != 0 {
		t.Fatalf("views %v, expected the balances before the payment", views)
	}
	c.requireBalance(payer, 0)
	c.requireBalance(payee, 10)
}

func TestRemoteCreditThatOverflowsIsRejected(t *testing.T) {
	c := newTestCluster(t)
	payer, payee := c.newAccount(1, 10), c.newAccount(2, math.MaxInt64)
	payment := c.submit(c.newTransaction(payer, pay(payer, payee, 1)))
	c.deliverAmong()
	c.requireCode(payment, meridianv1.Code_CODE_OVERFLOW)
	c.requireBalance(payer, 10)
}

func TestResolveWaitsForHandedOffCredit(t *testing.T) {
	c := newTestCluster(t)
	payer, payee := c.newAccount(1, 10), c.newAccount(2, 0)
	request := c.newTransaction(payer, pay(payer, payee, 10))
	c.submit(request)
	c.deliver(1, 2)
	resolve := c.submit(newResolve(request))
	c.tick(1, 2*attemptTimeoutMs)
	c.requirePending(resolve)
	c.deliverAmong()
	c.requireCode(resolve, meridianv1.Code_CODE_OK)
	c.requireBalance(payer, 0)
}

func TestCreditIsNotLostWhenPayeeHasMovedInSplit(t *testing.T) {
	c := newTestCluster(t)
	payer, payee := c.newAccount(1, 10), c.newAccount(3, 0)
	request := c.newTransaction(payer, pay(payer, payee, 10))
	first := c.submit(request)
	c.splitLastShard()
	c.deliverAmong(1, 2, 3, 4)
	c.requireCode(first, meridianv1.Code_CODE_OK)
	c.requireBalance(payer, 0)
	c.requireBalance(payee, 10)
}

func (c *testCluster) requireEarlyResponse(waiter Waiter) *meridianv1.ActionResult {
	c.t.Helper()
	if c.requirePending(waiter); c.earlyResponses[waiter].GetAction() == nil {
		c.t.Fatalf("response %v from the deciding shard, expected a result", c.earlyResponses[waiter])
	}
	return c.earlyResponses[waiter].Action
}

func TestActorSeesTradeThatWasAnsweredBeforeItsShardLoggedTheOutcome(t *testing.T) {
	c := newTestCluster(t)
	buyer, friend, seller := c.newAccount(1, 10), c.newAccount(1, 0), c.newAccount(2, 0)
	item := c.mintItem(seller, 5, 1)
	request := c.newTransaction(buyer, pay(buyer, seller, 10), moveItem(seller, buyer, item))
	trade := c.submit(request)
	c.deliver(1, 2)
	expected := c.requireEarlyResponse(trade)
	c.requireBalance(seller, 10)
	c.shards[1].restart()
	if response := c.tryRead(buyer); response != nil {
		t.Fatalf("read %v of the buyer before the acknowledged trade was applied", response)
	}
	gift, retry := c.submit(c.newTransaction(buyer, moveItem(buyer, friend, item))), c.submit(request)
	c.requirePending(gift)
	c.deliverAmong()
	c.requireCode(gift, meridianv1.Code_CODE_OK)
	if result := c.requireCode(retry, meridianv1.Code_CODE_OK).Action; result.TransactionId != expected.TransactionId {
		t.Fatalf("result %v of the retry, expected %v", result, expected)
	}
	c.requireBalance(buyer, 0)
}

func TestHandoffsThatWaitForEachOtherAreOrdered(t *testing.T) {
	c := newTestCluster(t)
	first, second := c.newAccount(1, 10), c.newAccount(2, 10)
	forward := c.submit(c.newTransaction(first, burnMoney(first, 6), burnMoney(second, 6)))
	backward := c.submit(c.newTransaction(second, burnMoney(second, 6), burnMoney(first, 6)))
	c.deliverAmong()
	codes := []meridianv1.Code{c.responses[forward].GetError().GetCode(), c.responses[backward].GetError().GetCode()}
	if slices.Sort(codes); !slices.Equal(codes, []meridianv1.Code{meridianv1.Code_CODE_OK, meridianv1.Code_CODE_INSUFFICIENT_FUNDS}) {
		t.Fatalf("codes %v, expected one commit and one rejection", codes)
	}
	c.requireBalance(first, 4)
	c.requireBalance(second, 4)
}

func TestBookNamesTheDeliveredStackInItsResponse(t *testing.T) {
	m := newTestMarket(t)
	m.execute(m.newOrder(m.seller, &meridianv1.PlaceOrder{Commodity: m.commodity, Side: meridianv1.Side_SIDE_SELL, Price: 200, Quantity: 10, ItemId: m.stack}))
	buyer := m.newAccount(2, 2000)
	buy := m.submit(m.newOrder(buyer, &meridianv1.PlaceOrder{Commodity: m.commodity, Side: meridianv1.Side_SIDE_BUY, Price: 200, Quantity: 10}))
	m.deliver(2, 3)
	expected := m.requireEarlyResponse(buy).CreatedItemIds
	m.shards[2].restart()
	m.deliverAmong()
	if items := m.tryRead(buyer).Read.Accounts[0].Items; len(items) != 1 || !slices.Equal(expected, []uint64{items[0].Id}) {
		t.Fatalf("items %v, expected the IDs %v of the response", items, expected)
	}
}

func TestTransactionForShardThatStoppedAcknowledgingCanBeCancelled(t *testing.T) {
	c := newTestCluster(t)
	earlier, payer, payee := c.newAccount(1, 10), c.newAccount(1, 10), c.newAccount(2, 0)
	c.submit(c.newTransaction(earlier, pay(earlier, payee, 10)))
	c.tick(1, defaultMaxHandoffWaitMs)
	payment := c.submit(c.newTransaction(payer, pay(payer, payee, 10)))
	c.tick(1, channel.SilenceThresholdMs)
	c.requireCode(payment, meridianv1.Code_CODE_UNAVAILABLE)
	c.requireBalance(payer, 10)
}

func TestSilentDecidingShardDoesNotBlockOtherCommands(t *testing.T) {
	c := newTestCluster(t)
	remote, local := c.newAccount(1, 0), c.newAccount(2, 10)
	first := c.submit(c.newTransaction(local, burnMoney(local, 6), mintMoney(remote, 6)))
	blocked := c.submit(c.newTransaction(local, burnMoney(local, 6)))
	c.requirePending(blocked)
	c.tick(2, 600)
	c.requireCode(blocked, meridianv1.Code_CODE_UNAVAILABLE)
	c.requireCode(c.submit(c.newTransaction(local, burnMoney(local, 4))), meridianv1.Code_CODE_OK)
	c.tick(2, 60000)
	c.requirePending(first)
	c.deliverAmong()
	c.requireBalance(local, 0)
	c.requireBalance(remote, 6)
}

func TestDebitWaitsForCreditThatWasAnsweredEarly(t *testing.T) {
	c := newTestCluster(t)
	actor, payer := c.newAccount(1, 0), c.newAccount(2, 10)
	request := c.newTransaction(actor, pay(payer, actor, 10))
	first := c.submit(request)
	c.deliver(1, 2)
	c.requireEarlyResponse(first)
	if response := c.tryRead(actor); response != nil {
		t.Fatalf("read %v before the acknowledged payment was applied", response)
	}
	debit := c.submit(c.newTransaction(actor, burnMoney(actor, 10)))
	resolve := c.submit(newResolve(request))
	c.requirePending(debit)
	c.requirePending(resolve)
	c.deliverAmong()
	c.requireCode(debit, meridianv1.Code_CODE_OK)
	c.requireCode(resolve, meridianv1.Code_CODE_OK)
}

func TestUnavailableIsNotStoredWhileHandoffsAreSuspended(t *testing.T) {
	c := newTestCluster(t)
	earlier, payer, payee := c.newAccount(1, 1), c.newAccount(1, 10), c.newAccount(2, 0)
	c.submit(c.newTransaction(earlier, pay(earlier, payee, 1)))
	c.tick(1, defaultMaxHandoffWaitMs)
	request := c.newTransaction(payer, burnMoney(payer, 4), mintMoney(payee, 4))
	first := c.submit(request)
	c.tick(1, channel.SilenceThresholdMs)
	c.requireCode(first, meridianv1.Code_CODE_UNAVAILABLE)
	c.deliverAmong()
	retry := c.submit(request)
	c.deliver(1, 2)
	c.requireEarlyResponse(retry)
	c.deliverAmong()
	c.requireBalance(payer, 6)
	c.requireBalance(payee, 5)
}

// The debit needs three shards, so it is queued while the payment is handed off.
func TestHandoffPassesQueuedDebitAndLeavesWalletReadable(t *testing.T) {
	c := newTestCluster(t)
	payer, treasury := c.newAccount(1, 10), c.newAccount(2, 0)
	debit := c.submit(c.newTransaction(treasury, burnMoney(treasury, 4), mintMoney(c.newAccount(1, 0), 2), mintMoney(c.newAccount(3, 0), 2)))
	payment := c.submit(c.newTransaction(payer, pay(payer, treasury, 10)))
	c.deliver(1, 2)
	c.requireEarlyResponse(payment)
	c.requirePending(debit)
	if c.requireBalance(treasury, 10); c.tryRead(payer) != nil {
		t.Fatal("a read of the payer succeeded before the outcome arrived")
	}
	c.deliverAmong()
	if paidAt, debitAt := c.requireCode(payment, meridianv1.Code_CODE_OK).Timestamp, c.requireCode(debit, meridianv1.Code_CODE_OK).Timestamp; debitAt <= paidAt {
		t.Fatalf("debit at %d, expected after the payment at %d that funds it", debitAt, paidAt)
	}
}

// No rule of the coordinator can therefore end a handed-off action while the deciding shard is lost.
func TestCoordinatorCannotTellACommittedHandoffFromARejectedOne(t *testing.T) {
	var states [2][]byte
	for index := range states {
		c := newTestCluster(t)
		buyer, seller := c.newAccount(1, 10), c.newAccount(2, int64(1+index))
		trade := c.submit(c.newTransaction(buyer, pay(buyer, seller, 10), burnMoney(seller, 12)))
		c.deliver(1, 2)
		if isAcknowledged := c.earlyResponses[trade] != nil; isAcknowledged != (index == 1) {
			t.Fatalf("the deciding shard answered %v to a seller with %d, expected a commit only with 2", c.earlyResponses[trade], 1+index)
		}
		c.runWithout(2)
		states[index] = c.shards[3].AppendState(c.shards[1].AppendState(nil))
	}
	if !bytes.Equal(states[0], states[1]) {
		t.Fatalf("the healthy shards have the states %x and %x, expected equal ones", states[0], states[1])
	}
}
