package shard

import (
	"fmt"
	"slices"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

// These tests count the shard's own bytes, items, consensus rounds and logged time, so none depends on the machine.

func (c *testCluster) importItems(account uint64, items *meridianv1.ItemColumns) (firstItemID uint64) {
	action := &meridianv1.Action{Body: &meridianv1.Action_ImportAccount{ImportAccount: &meridianv1.ImportAccount{Items: items}}}
	return c.execute(c.newAction(account, action)).Action.CreatedItemIds[0]
}

func newItemColumns(itemCount, attributeBytes int) *meridianv1.ItemColumns {
	return &meridianv1.ItemColumns{
		Types: slices.Repeat([]uint32{1}, itemCount), Quantities: slices.Repeat([]int64{1}, itemCount),
		AttributeLengths: slices.Repeat([]uint32{uint32(attributeBytes)}, itemCount), Attributes: make([]byte, itemCount*attributeBytes),
	}
}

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

func TestKnownIssueBusySellerDelaysTheSettlementOfAnotherMaker(t *testing.T) {
	const maxRoundCount = 50
	if roundCount := countSettlementRounds(t, false); roundCount > maxRoundCount {
		t.Fatalf("without a fill of the seller, the settlement took %d rounds, expected at most %d", roundCount, maxRoundCount)
	}
	var violation error
	if roundCount := countSettlementRounds(t, true); roundCount > maxRoundCount {
		violation = fmt.Errorf("the settlement took %d rounds, expected at most %d", roundCount, maxRoundCount)
	}
	knownissue.ExpectFailure(t, violation)
}

// freezeBusySeller submits orderCount orders in every other round, and a freeze once attemptTimeoutMs have passed. It returns the freeze's error.
func freezeBusySeller(t *testing.T, orderCount int) error {
	const tickMs, roundsPerTick = 50, 4
	b := newBusySeller(t)
	var freeze Waiter
	for tickIndex := 0; freeze == 0 || b.responses[freeze] == nil && tickIndex < 3*attemptTimeoutMs/tickMs; tickIndex++ {
		for range roundsPerTick / 2 {
			for range orderCount {
				b.submit(b.newSell(200))
			}
			b.runRound(nil)
			b.runRound(nil)
		}
		if tickIndex == attemptTimeoutMs/tickMs {
			freeze = testMarket{testCluster: b.testCluster}.submitAsOperator(b.newFreeze(b.account, true))
		}
		b.runTicksWithoutDelivery(tickMs)
	}
	return b.checkFinalResponse(freeze)
}

func TestKnownIssueBusyAccountTimesOutItsFreeze(t *testing.T) {
	if err := freezeBusySeller(t, 1); err != nil {
		t.Fatalf("at the rate that the stack serves: %v", err)
	}
	knownissue.ExpectFailure(t, freezeBusySeller(t, 4))
}

// measureExpiryMs returns the logged time for which a session that is never renewed lives, while another is renewed every renewalIntervalMs.
func measureExpiryMs(t *testing.T, timeoutMs uint32, renewalIntervalMs uint64) (elapsedMs uint64) {
	const tickMs = 100
	c := newTestCluster(t)
	s, sessions := c.shards[1], c.openSessions(2, func() uint32 { return timeoutMs })
	for isLive := true; isLive; {
		// The leader chooses the type of each tick in the same way.
		if elapsedMs += tickMs; s.AreRenewalsDelayed() {
			s.applyEntry(func() { s.ApplyGraceTick(tickMs) })
		} else {
			c.tick(1, tickMs)
		}
		if c.deliverAmong(); elapsedMs%renewalIntervalMs == 0 {
			c.execute(newRenewal(sessions[0]))
		}
		ended, opened := s.GetLiveIncarnations(sessions[1].Location)
		if isLive = ended < opened; elapsedMs > 2*maxGraceMs {
			t.Fatalf("the session is still live after %d ms", elapsedMs)
		}
	}
	return elapsedMs
}

func TestKnownIssueOneLateRenewalDelaysTheExpiryOfAnotherSession(t *testing.T) {
	const timeoutMs, maxExpiryMs = 5000, 5500
	if expiryMs := measureExpiryMs(t, timeoutMs, 1000); expiryMs < timeoutMs || expiryMs > maxExpiryMs {
		t.Fatalf("without a late renewal, the session expired after %d ms, expected %d to %d", expiryMs, timeoutMs, maxExpiryMs)
	}
	var violation error
	if expiryMs := measureExpiryMs(t, timeoutMs, 3500); expiryMs > maxExpiryMs {
		violation = fmt.Errorf("the session expired after %d ms, expected at most %d", expiryMs, maxExpiryMs)
	}
	knownissue.ExpectFailure(t, violation)
}
