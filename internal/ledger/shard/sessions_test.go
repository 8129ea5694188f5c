package shard

import (
	"slices"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// testInstance is a session of a location on shard 3 that holds epoch 1 of a player on shard 1.
type testInstance struct {
	*testCluster
	session       *meridianv1.Session
	player, other uint64
}

func newTestInstance(t *testing.T) testInstance {
	c := newTestCluster(t)
	i := testInstance{testCluster: c, player: c.newAccount(1, 10), other: c.newAccount(2, 0)}
	i.session = c.execute(c.newOpenSession(c.newAccount(3, 0))).Session.Session
	c.execute(c.newCheckout(i.player, i.session, 0))
	return i
}

func (i testInstance) newLoot() *meridianv1.Request {
	return withLease(i.newTransaction(i.player, mintMoney(i.player, 1)), i.session, 1)
}

func TestMintIsFencedAndStaleIsFinalOnlyForItsLease(t *testing.T) {
	i := newTestInstance(t)
	i.execute(i.newCheckout(i.player, i.session, 1))
	loot := i.newLoot()
	i.requireCode(i.submit(loot), meridianv1.Code_CODE_STALE_LEASE)
	i.execute(withLease(loot, i.session, 2))
	i.requireCode(i.submit(loot), meridianv1.Code_CODE_OK)
	i.requireBalance(i.player, 11)
}

func TestCheckoutWaitsForVotesUnderTheOldEpoch(t *testing.T) {
	i := newTestInstance(t)
	commodity := i.findCommodity(2)
	order := i.submit(withLease(i.newOrder(i.player, &meridianv1.PlaceOrder{Commodity: commodity, Side: meridianv1.Side_SIDE_BUY, Price: 1, Quantity: 1}), i.session, 1))
	checkout := i.submit(i.newCheckout(i.player, i.session, 1))
	i.requirePending(checkout)
	i.deliverAmong()
	if orderAt, checkoutAt := i.requireCode(order, meridianv1.Code_CODE_OK).Timestamp, i.requireCode(checkout, meridianv1.Code_CODE_OK).Timestamp; orderAt >= checkoutAt {
		t.Fatalf("order at %d, expected before the checkout at %d", orderAt, checkoutAt)
	}
}

func TestRevocationDrainsVotedFragments(t *testing.T) {
	holders := map[string]func(testInstance) Waiter{
		"order": func(i testInstance) Waiter {
			order := &meridianv1.PlaceOrder{Commodity: i.findCommodity(2), Side: meridianv1.Side_SIDE_BUY, Price: 1, Quantity: 1}
			return i.submit(withLease(i.newOrder(i.player, order), i.session, 1))
		},
		"read": func(i testInstance) Waiter {
			i.shards[2].transactions.maxHandoffWaitMs = 0
			defer i.deliver(2, 1)
			return i.submit(newRead(i.other, i.player))
		},
		"handed-off read": func(i testInstance) Waiter { return i.submit(newRead(i.player, i.other)) },
	}
	for name, startHolder := range holders {
		t.Run(name, func(t *testing.T) {
			i := newTestInstance(t)
			holder := startHolder(i)
			open := i.submit(i.newOpenSession(i.session.Location))
			i.deliver(3, 2, 3, 1, 3)
			i.requirePending(open)
			i.requireCode(i.submit(i.newLoot()), meridianv1.Code_CODE_UNAVAILABLE)
			i.deliverAmong()
			i.requireCode(open, meridianv1.Code_CODE_OK)
			records := i.shards[1].records
			revocation := records[slices.IndexFunc(records, func(record *meridianv1.TransactionRecord) bool { return record.Kind == kindRevocation })]
			if heldAt := i.requireCode(holder, meridianv1.Code_CODE_OK).Timestamp; heldAt >= revocation.Timestamp {
				t.Fatalf("the holder ended at %d, expected before the revocation at %d", heldAt, revocation.Timestamp)
			}
			i.requireCode(i.submit(i.newLoot()), meridianv1.Code_CODE_STALE_LEASE)
		})
	}
}

func TestCheckoutChecksItsSessionAtEvaluation(t *testing.T) {
	i := newTestInstance(t)
	newcomer := i.newAccount(1, 1)
	i.submit(i.newTransaction(newcomer, pay(newcomer, i.other, 1)))
	checkout := i.submit(i.newCheckout(newcomer, i.session, 0))
	i.requirePending(checkout)
	i.submit(i.newOpenSession(i.session.Location))
	i.deliverAmong(1, 3)
	i.deliverAmong()
	i.requireCode(checkout, meridianv1.Code_CODE_UNAVAILABLE)
	i.requireFinalCode(i.newCheckout(newcomer, i.session, 0), meridianv1.Code_CODE_SESSION_REVOKED)
}

func TestDelayedOpenDoesNotReplaceLaterSession(t *testing.T) {
	c := newTestCluster(t)
	location := c.newAccount(1, 0)
	first := c.newOpenSession(location)
	c.execute(first)
	session := c.execute(c.newOpenSession(location)).Session.Session
	c.requireCode(c.submit(first), meridianv1.Code_CODE_SESSION_REVOKED)
	c.execute(&meridianv1.Request{Body: &meridianv1.Request_RenewSession{RenewSession: &meridianv1.RenewSession{Session: session}}})
}

func TestOpenSessionNamesTheShardsThatDidNotConfirm(t *testing.T) {
	i := newTestInstance(t)
	open := i.submit(acceptPartialFence(i.newOpenSession(i.session.Location)))
	i.deliverAmong(1, 3)
	i.tick(3, confirmationTimeoutMs)
	if unconfirmed := i.requireCode(open, meridianv1.Code_CODE_OK).Session.UnconfirmedShards; !slices.Equal(unconfirmed, []uint32{2}) {
		t.Fatalf("unconfirmed shards %v, expected [2]", unconfirmed)
	}
}

func TestSessionExpiresOnlyAfterFullTimeoutSinceElection(t *testing.T) {
	i := newTestInstance(t)
	i.tick(3, 9000)
	i.shards[3].applyEntry(i.shards[3].ApplyElection)
	i.tick(3, 9000)
	i.deliverAmong()
	i.execute(i.newLoot())
	// The first tick may count up to MaxTickMs from before the election.
	i.tick(3, 1000+MaxTickMs-1)
	i.deliverAmong()
	i.execute(i.newLoot())
	i.tick(3, 1)
	i.deliverAmong()
	i.requireCode(i.submit(i.newLoot()), meridianv1.Code_CODE_STALE_LEASE)
}

func TestClosedLocationLeavesMemoryAndKeepsItsIncarnation(t *testing.T) {
	i := newTestInstance(t)
	closeSession := &meridianv1.Request{Body: &meridianv1.Request_CloseSession{CloseSession: &meridianv1.CloseSession{Session: i.session}}}
	i.execute(closeSession)
	i.tick(3, 1)
	for id, s := range i.shards {
		if s.saveCheckpoint(); len(s.sessions.table.byLocation)+s.economy.Usage().LocationCount != 0 {
			t.Fatalf("shard %d has %d sessions and %d fences in memory, expected none", id, len(s.sessions.table.byLocation), s.economy.Usage().LocationCount)
		}
	}
	i.requireCode(i.submit(i.newLoot()), meridianv1.Code_CODE_STALE_LEASE)
	i.requireFinalCode(i.newCheckout(i.other, i.session, 0), meridianv1.Code_CODE_SESSION_REVOKED)
	i.execute(closeSession)
	if next := i.execute(i.newOpenSession(i.session.Location)).Session.Session; next.Incarnation != i.session.Incarnation+1 {
		t.Fatalf("incarnation %d after %d", next.Incarnation, i.session.Incarnation)
	}
}
