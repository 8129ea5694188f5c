package shard

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// busySeller is an account on shard 1 that sells single units of one stack in a book on shard 3, which takes two rounds each.
type busySeller struct {
	*lockstep
	account, stack uint64
	commodity      uint32
}

func newBusySeller(t *testing.T) busySeller {
	l := newLockstep(t)
	b := busySeller{lockstep: l, account: l.newAccount(1, 0), commodity: l.findCommodity(3)}
	b.stack = l.mintItem(b.account, b.commodity, 1e6)
	return b
}

func (b busySeller) newSell(price int64) *meridianv1.Request {
	return b.newOrder(b.account, &meridianv1.PlaceOrder{Commodity: b.commodity, Side: meridianv1.Side_SIDE_SELL, Price: price, Quantity: 1, ItemId: b.stack})
}

// countSettlementRounds returns the rounds until another maker on the shard of a seller with 100 queued orders has its proceeds.
func countSettlementRounds(t *testing.T, hasSellerFill bool) int {
	b := newBusySeller(t)
	maker, buyer, quantity := b.newMaker(1, b.commodity, 100, 1), b.newAccount(3, 1000), int64(1)
	if b.execute(b.newSell(101)); hasSellerFill {
		quantity++
	}
	b.execute(b.newBuy(buyer, b.commodity, 101, quantity))
	for range 100 {
		b.submit(b.newSell(200))
	}
	b.tick(3, 50)
	for b.roundCount < 1000 {
		b.runRound(nil)
		if response := b.tryRead(maker); response != nil && getBalance(response.Read.Accounts[0]) > 0 {
			return b.roundCount
		}
		if b.roundCount%10 == 0 {
			b.runTicksWithoutDelivery(50)
		}
	}
	t.Fatalf("the maker has no proceeds after %d rounds", b.roundCount)
	return 0
}

func (c *testCluster) runTicksWithoutDelivery(elapsedMs uint64) {
	for _, id := range testShardIDs {
		c.tick(id, elapsedMs)
	}
}

func TestBusySellerDoesNotDelayTheSettlementOfAnotherMaker(t *testing.T) {
	const maxRoundCount = 50
	for _, hasSellerFill := range []bool{false, true} {
		if roundCount := countSettlementRounds(t, hasSellerFill); roundCount > maxRoundCount {
			t.Errorf("with hasSellerFill %t, the settlement took %d rounds, expected at most %d", hasSellerFill, roundCount, maxRoundCount)
		}
	}
}

const floodTickMs = 50

// runFloodTick runs four rounds and a tick. Every other round has ordersPerPair sell orders, of which the stack serves one.
func (b busySeller) runFloodTick(ordersPerPair int) (waiters []Waiter) {
	for range 2 {
		for range ordersPerPair {
			waiters = append(waiters, b.submit(b.newSell(200)))
		}
		b.runRound(nil)
		b.runRound(nil)
	}
	b.runTicksWithoutDelivery(floodTickMs)
	return waiters
}

// measureDuringFlood submits compiled after attemptTimeoutMs of a flood, requires its success, and returns its logged time.
func (b busySeller) measureDuringFlood(ordersPerPair int, compiled *command.Command) (elapsedMs int) {
	b.t.Helper()
	for range attemptTimeoutMs / floodTickMs {
		b.runFloodTick(ordersPerPair)
	}
	b.shards[1].restart()
	waiter := b.submitCommand(compiled)
	for ; b.responses[waiter] == nil && elapsedMs < 2*attemptTimeoutMs; elapsedMs += floodTickMs {
		b.runFloodTick(ordersPerPair)
	}
	b.requireCode(waiter, meridianv1.Code_CODE_OK)
	return elapsedMs
}

func TestFreezeAndCheckoutPassAFloodedAccount(t *testing.T) {
	// A freeze also waits for the cancellation of the orders.
	const maxElapsedMs = 3 * floodTickMs
	for name, newCommand := range map[string]func(busySeller) *command.Command{
		"freeze": func(b busySeller) *command.Command {
			freeze := b.compile(b.newFreeze(b.account, true))
			freeze.Operator = []byte("operator")
			return freeze
		},
		"checkout": func(b busySeller) *command.Command {
			return b.compile(b.newCheckout(b.account, b.execute(b.newOpenSession(b.newAccount(1, 0))).Session.Session, 0))
		},
	} {
		for _, ordersPerPair := range []int{1, 4} {
			b := newBusySeller(t)
			if elapsedMs := b.measureDuringFlood(ordersPerPair, newCommand(b)); elapsedMs > maxElapsedMs {
				t.Errorf("a %s took %d ms at %d times the rate that the stack serves, expected at most %d", name, elapsedMs, ordersPerPair, maxElapsedMs)
			}
		}
	}
}

func TestDrawOfThreeShardsByAnotherCredentialCommitsDuringAFlood(t *testing.T) {
	b := newBusySeller(t)
	actor := b.newAccount(2, 1)
	b.execute(b.newTransaction(b.account, mintMoney(b.account, 1)))
	draw := b.compile(b.newTransaction(actor, pay(b.account, actor, 1), pay(actor, b.newAccount(3, 0), 1)))
	draw.CredentialID = 7
	if elapsedMs := b.measureDuringFlood(4, draw); elapsedMs > attemptTimeoutMs/2 {
		t.Errorf("the draw took %d ms, expected at most %d", elapsedMs, attemptTimeoutMs/2)
	}
}

func TestFloodedAccountRefusesTheExcessAndKeepsItsRate(t *testing.T) {
	const tickCount = 2 * attemptTimeoutMs / floodTickMs
	b := newBusySeller(t)
	var waiters []Waiter
	for range tickCount {
		waiters = append(waiters, b.runFloodTick(4)...)
	}
	counts := map[meridianv1.Code]int{}
	for _, waiter := range waiters {
		if response := b.responses[waiter]; response != nil {
			counts[response.Error.GetCode()]++
		}
	}
	if counts[meridianv1.Code_CODE_OK] < 2*tickCount-1 || counts[meridianv1.Code_CODE_UNAVAILABLE] > 0 || b.shards[1].PendingCount() > maxQueuedUseCount {
		t.Errorf("the codes are %v with %d pending, expected %d successes, no timeout and at most %d pending",
			counts, b.shards[1].PendingCount(), 2*tickCount-1, maxQueuedUseCount)
	}
}

// A settlement that passed a barrier, which waits for the reservations of earlier ones, could starve it.
func TestSettlementDoesNotPassAUseThatWaitsForDeposits(t *testing.T) {
	c := newTestCluster(t)
	commodity := c.findCommodity(3)
	maker, payer := c.newMaker(1, commodity, 100, 1), c.newAccount(2, 2)
	c.execute(c.newBuy(c.newAccount(3, 100), commodity, 100, 1))
	c.submit(c.newTransaction(payer, pay(payer, maker, 1), pay(payer, c.newAccount(3, 0), 1)))
	c.deliver(2, 3, 2, 1, 2, 1)
	barrier := c.submitCommand(&command.Command{
		Type: command.TypeQuery, Barrier: command.BarrierAccount, Slot: command.AccountSlot(maker), Actor: maker, Legs: []command.Leg{{Account: maker}},
	})
	c.tick(1, pingAgeMs)
	c.tick(3, floodTickMs)
	c.deliver(3, 1)
	c.requirePending(barrier)
	if reserved := c.shards[1].fragments.reserved; c.shards[1].PendingCount() != 3 || reserved.first != reserved.last {
		t.Fatalf("%d fragments are pending, expected the reserved payment, and the barrier and the settlement in the queue", c.shards[1].PendingCount())
	}
}
