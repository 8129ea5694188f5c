package shard

import (
	"math"
	"testing"

	pb "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestRemoteCreditPassesQueuedDebitAndLeavesWalletReadable(t *testing.T) {
	c := newTestCluster(t)
	payer, treasury, payee := c.newAccount(1, 10), c.newAccount(2, 0), c.newAccount(3, 0)
	debit := c.submit(c.newTransaction(treasury, burnMoney(treasury, 4), mintMoney(payee, 4)))
	payment := c.submit(c.newTransaction(payer, pay(payer, treasury, 10)))
	c.deliver(1, 2)
	c.requireBalance(treasury, 10)
	if response := c.tryRead(payer); response != nil {
		t.Fatalf("read %v of the payer before the outcome arrived", response)
	}
	c.deliver(2, 1)
	paidAt := c.requireCode(payment, pb.Code_CODE_OK).Timestamp
	c.requirePending(debit)
	c.deliverAmong()
	if debitAt := c.requireCode(debit, pb.Code_CODE_OK).Timestamp; debitAt <= paidAt {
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
	c.requireCode(payment, pb.Code_CODE_OK)
	if views := c.requireCode(read, pb.Code_CODE_OK).Read.Accounts; getBalance(views[1]) != 10 || getBalance(views[2]) != 0 {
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
	c.requireCode(payment, pb.Code_CODE_OVERFLOW)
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
	c.requireCode(resolve, pb.Code_CODE_OK)
	c.requireBalance(payer, 0)
}

func TestCreditIsNotLostWhenPayeeHasMovedInSplit(t *testing.T) {
	c := newTestCluster(t)
	payer, payee := c.newAccount(1, 10), c.newAccount(3, 0)
	request := c.newTransaction(payer, pay(payer, payee, 10))
	first := c.submit(request)
	c.splitLastShard()
	c.deliverAmong(1, 2, 3, 4)
	c.requireCode(first, pb.Code_CODE_OK)
	c.requireBalance(payer, 0)
	c.requireBalance(payee, 10)
}
