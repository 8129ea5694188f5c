package shard

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// submitInOneEntry logs requests on shard 1.
func (c *testCluster) submitInOneEntry(requests ...*meridianv1.Request) (waiters []Waiter) {
	coordinator := c.shards[1]
	coordinator.applyEntry(func() {
		for _, request := range requests {
			c.waiterCount++
			waiters = append(waiters, c.waiterCount)
			coordinator.ApplyCommand(c.compile(request).Append(nil), c.waiterCount)
		}
	})
	return waiters
}

func TestTransactionPassesOnlyAReadThatItsOwnShardDecides(t *testing.T) {
	c := newTestCluster(t)
	payer, payee := c.newAccount(1, 10), c.newAccount(2, 0)
	waiters := c.submitInOneEntry(newRead(payer, payee), c.newTransaction(payer, pay(payer, payee, 4)))
	c.deliver(1, 2)
	c.requireEarlyResponse(waiters[1])
	payment := c.earlyResponses[waiters[1]]
	c.deliverAmong()
	if read := c.requireCode(waiters[0], meridianv1.Code_CODE_OK); read.Timestamp >= payment.Timestamp || getBalance(read.Read.Accounts[0]) != 10 || getBalance(read.Read.Accounts[1]) != 0 {
		t.Fatalf("read %v, expected the balances before the payment at %d", read, payment.Timestamp)
	}
	waiters = c.submitInOneEntry(newRead(payer, c.newAccount(3, 0)), c.newTransaction(payer, pay(payer, payee, 4)))
	c.deliverAmong(1, 2)
	c.requirePending(waiters[1])
	c.deliverAmong()
	c.requireCode(waiters[1], meridianv1.Code_CODE_OK)
}

func TestPassedReadKeepsItsHoldsAboveTheMemoryLimit(t *testing.T) {
	c := newTestCluster(t)
	payer, payee, other := c.newAccount(1, 10), c.newAccount(2, 0), c.newAccount(1, 10)
	c.shards[1].restart()
	c.shards[1].SetMemoryLimit(1)
	waiters := c.submitInOneEntry(newRead(payer, other, payee), c.newTransaction(payer, pay(payer, payee, 4)), c.newTransaction(other, mintMoney(other, 1)))
	c.requirePending(waiters[2])
	c.deliverAmong()
	for _, waiter := range waiters {
		c.requireCode(waiter, meridianv1.Code_CODE_OK)
	}
}
