package shard

import (
	"bytes"
	"math/rand/v2"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestVoteOfCancelledAttemptDoesNotCountForRetry(t *testing.T) {
	c := newOrderedTestCluster(t)
	actor, payer := c.newAccount(1, 0), c.newAccount(2, 10)
	request := c.newTransaction(actor, pay(payer, actor, 10))
	first := c.submit(request)
	c.deliver(1, 2) // The payer's shard votes yes; the vote stays undelivered.
	coordinator := c.shards[1]
	coordinator.applyEntry(func() {
		coordinator.transactions.refuseFragment(coordinator.fragments.attempts.Get(getRequestKey(c.compile(request))), newUnavailableError("timeout"))
	})
	c.requireCode(first, meridianv1.Code_CODE_UNAVAILABLE)
	c.deliver(1, 2)
	c.requireCode(c.submit(c.newTransaction(payer, burnMoney(payer, 10))), meridianv1.Code_CODE_OK)
	retry := c.submit(request)
	c.deliver(2, 1)
	c.requirePending(retry)
	c.deliverAmong()
	c.requireCode(retry, meridianv1.Code_CODE_INSUFFICIENT_FUNDS)
	c.requireBalance(actor, 0)
}

func TestOpposingTradesDoNotDeadlock(t *testing.T) {
	runOnBothProtocols(t, checkOpposingTradesDoNotDeadlock)
}

func checkOpposingTradesDoNotDeadlock(t *testing.T, newCluster func(*testing.T) *testCluster) {
	// Each participant queues behind the other's unsequenced fragment. Progress needs the proposal to
	// be sent before the vote, and a sequenced fragment to leave the position of its proposal.
	c := newCluster(t)
	first, second := c.newAccount(1, 10), c.newAccount(2, 10)
	forward := c.submit(c.newTransaction(first, pay(first, second, 1), burnMoney(second, 2)))
	backward := c.submit(c.newTransaction(second, pay(second, first, 3), burnMoney(first, 4)))
	c.deliver(1, 2, 1)
	c.deliverAmong()
	c.requireCode(forward, meridianv1.Code_CODE_OK)
	c.requireCode(backward, meridianv1.Code_CODE_OK)
	c.requireBalance(first, 8)
	c.requireBalance(second, 6)
}

func TestDebitWaitsForAcknowledgedCredit(t *testing.T) {
	c := newOrderedTestCluster(t)
	payer, payee := c.newAccount(1, 10), c.newAccount(2, 0)
	payment := c.submit(c.newTransaction(payer, burnMoney(payer, 10), mintMoney(payee, 10)))
	c.deliver(1, 2, 1)
	c.requireCode(payment, meridianv1.Code_CODE_OK)
	if response := c.tryRead(payee); response != nil {
		t.Fatalf("read %v before the acknowledged payment arrived", response)
	}
	debit := c.submit(c.newTransaction(payee, burnMoney(payee, 10)))
	c.requirePending(debit)
	c.deliverAmong()
	c.requireCode(debit, meridianv1.Code_CODE_OK)
}

func TestUseWaitsForAcknowledgedIncomingItem(t *testing.T) {
	c := newOrderedTestCluster(t)
	giver, taker, third := c.newAccount(1, 0), c.newAccount(2, 0), c.newAccount(2, 0)
	item := c.mintItem(giver, 5, 1)
	gift := c.submit(c.newTransaction(giver, moveItem(giver, taker, item)))
	c.deliver(1, 2, 1)
	c.requireCode(gift, meridianv1.Code_CODE_OK)
	onward := c.submit(c.newTransaction(taker, moveItem(taker, third, item)))
	c.requirePending(onward)
	c.deliverAmong()
	c.requireCode(onward, meridianv1.Code_CODE_OK)
}

func TestItemThatReturnsBeforeItsDepartureIsAppliedSurvives(t *testing.T) {
	runOnBothProtocols(t, checkItemThatReturnsBeforeItsDepartureIsAppliedSurvives)
}

func checkItemThatReturnsBeforeItsDepartureIsAppliedSurvives(t *testing.T, newCluster func(*testing.T) *testCluster) {
	c := newCluster(t)
	broker, owner, other := c.newAccount(1, 0), c.newAccount(2, 0), c.newAccount(3, 0)
	item := c.mintItem(owner, 5, 1)
	// The return is queued and reserved on the owner's shard only after the departure has voted there.
	away := c.submit(c.newTransaction(broker, moveItem(owner, other, item)))
	c.deliver(1, 2, 1, 3, 1, 2, 1, 3, 1)
	c.requireCode(away, meridianv1.Code_CODE_OK)
	c.deliver(1, 3)
	back := c.submit(c.newTransaction(other, moveItem(other, owner, item)))
	c.deliverAmong(2, 3)
	c.requireCode(back, meridianv1.Code_CODE_OK)
	c.deliverAmong()
	if items := c.tryRead(owner).Read.Accounts[0].Items; len(items) != 1 || items[0].Id != item || items[0].Version != 3 {
		t.Fatalf("items %v, expected item %d at version 3", items, item)
	}
}

func TestReadHoldBlocksDeposits(t *testing.T) { runOnBothProtocols(t, testReadHoldBlocksDeposits) }

func testReadHoldBlocksDeposits(t *testing.T, newCluster func(*testing.T) *testCluster) {
	c := newCluster(t)
	first, second := c.newAccount(1, 0), c.newAccount(2, 0)
	// The shard that votes first holds its account.
	held, payer := first, c.newAccount(1, 5)
	if c.isOrdered {
		held, payer = second, c.newAccount(2, 5)
	}
	read := c.submit(newRead(first, second))
	c.deliver(1, 2)
	deposit := c.submit(c.newTransaction(payer, pay(payer, held, 5)))
	c.requirePending(deposit)
	c.deliverAmong()
	if readAt, depositAt := c.requireCode(read, meridianv1.Code_CODE_OK).Timestamp, c.requireCode(deposit, meridianv1.Code_CODE_OK).Timestamp; depositAt <= readAt {
		t.Fatalf("deposit at %d, expected after the read at %d that did not see it", depositAt, readAt)
	}
}

func TestInstantReadSortsBeforeLaterCommitsWhenTheClockJumpsBack(t *testing.T) {
	c := newTestCluster(t)
	account := c.newAccount(1, 5)
	c.shards[1].clockSkew = 1e12
	c.tick(1, 1)
	readAt := c.tryRead(account).Timestamp
	c.shards[1].clockSkew = -1e12
	if commitAt := c.execute(c.newTransaction(account, burnMoney(account, 1))).Timestamp; commitAt <= readAt {
		t.Fatalf("commit at %d, expected after the read at %d", commitAt, readAt)
	}
}

func TestRejectionTakesTheClockOfTheShardThatVotedNo(t *testing.T) {
	runOnBothProtocols(t, checkRejectionTakesTheClockOfTheShardThatVotedNo)
}

func checkRejectionTakesTheClockOfTheShardThatVotedNo(t *testing.T, newCluster func(*testing.T) *testCluster) {
	c := newCluster(t)
	actor, payer := c.newAccount(1, 0), c.newAccount(2, 0)
	payment := c.submit(c.newTransaction(actor, pay(payer, actor, 1)))
	c.deliver(1, 2)
	topUpAt := c.requireCode(c.submit(c.newTransaction(payer, mintMoney(payer, 1))), meridianv1.Code_CODE_OK).Timestamp
	c.shards[1].clockSkew = 1e12
	c.newAccount(1, 1)
	if rejectedAt := c.requireCode(payment, meridianv1.Code_CODE_INSUFFICIENT_FUNDS).Timestamp; rejectedAt >= topUpAt {
		t.Fatalf("rejection at %d, expected before the top-up at %d", rejectedAt, topUpAt)
	}
}

func TestSilentShardDoesNotBlockOtherCommands(t *testing.T) {
	c := newOrderedTestCluster(t)
	remote, local := c.newAccount(1, 0), c.newAccount(2, 10)
	c.submit(c.newTransaction(remote, pay(local, remote, 6)))
	c.deliver(1, 2) // Shard 1 is never heard from again.
	blocked := c.submit(c.newTransaction(local, burnMoney(local, 6)))
	c.requirePending(blocked)
	c.tick(2, 600)
	c.requireCode(blocked, meridianv1.Code_CODE_UNAVAILABLE)
	c.requireCode(c.submit(c.newTransaction(local, burnMoney(local, 6))), meridianv1.Code_CODE_UNAVAILABLE)
	c.requireCode(c.submit(c.newTransaction(local, burnMoney(local, 4))), meridianv1.Code_CODE_OK)
	c.tick(2, 1000)
	c.requireCode(c.submit(c.newTransaction(local, mintMoney(remote, 1))), meridianv1.Code_CODE_NO_QUORUM)
}

// TestRandomSchedulesConserveMoney interleaves payments among few accounts with random delivery and
// restarts. Every payment must end, and a restart must restore the exact protocol state.
func TestRandomSchedulesConserveMoney(t *testing.T) {
	runOnBothProtocols(t, checkRandomSchedulesConserveMoney)
}

func checkRandomSchedulesConserveMoney(t *testing.T, newCluster func(*testing.T) *testCluster) {
	for seed := range uint64(200) {
		c, random := newCluster(t), rand.New(rand.NewPCG(seed, 0))
		var accounts []uint64
		for index := range 5 {
			accounts = append(accounts, c.newAccount(testShardIDs[index%3], 10))
		}
		expected, payments := map[uint64]int64{}, map[Waiter][]*meridianv1.Operation{}
		for range 300 {
			shard := testShardIDs[random.IntN(3)]
			switch order := random.Perm(len(accounts)); random.IntN(10) {
			case 0, 1:
				operations := []*meridianv1.Operation{pay(accounts[order[0]], accounts[order[1]], 1+random.Int64N(8)), pay(accounts[order[2]], accounts[order[3]], 1)}
				operations = operations[:1+random.IntN(2)]
				payments[c.submit(c.newTransaction(accounts[order[0]], operations...))] = operations
			case 2:
				before := c.shards[shard].AppendState(nil)
				waiters := map[uint64]Waiter{}
				for _, f := range c.shards[shard].fragments.byID.All() {
					waiters[f.id] = f.waiter
				}
				c.shards[shard].restart()
				if !bytes.Equal(c.shards[shard].AppendState(nil), before) {
					t.Fatalf("seed %d: shard %d differs after a restart", seed, shard)
				}
				for id, waiter := range waiters {
					c.shards[shard].fragments.findFragment(id).waiter = waiter
				}
			default:
				c.deliver(testShardIDs[random.IntN(3)], shard)
			}
		}
		c.deliverAmong()
		for waiter, operations := range payments {
			if c.responses[waiter].GetError() != nil {
				c.requireCode(waiter, meridianv1.Code_CODE_INSUFFICIENT_FUNDS)
				continue
			}
			c.requireCode(waiter, meridianv1.Code_CODE_OK)
			for _, operation := range operations {
				expected[operation.GetPay().Account] -= operation.GetPay().Amount
				expected[operation.GetPay().ToAccount] += operation.GetPay().Amount
			}
		}
		for _, account := range accounts {
			c.requireBalance(account, 10+expected[account])
		}
	}
}
