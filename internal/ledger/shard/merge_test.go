package shard

import (
	"slices"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

// newMerge returns the merge of the shards 1 and 2 into 4.
func (c *testCluster) newMerge() *Merge {
	merged := command.ShardRange{Shard: 4, Slots: command.SlotRange{Last: c.slotMap.Ranges[1].Slots.Last}}
	return &Merge{ID: 77, Lower: 1, Upper: 2, Merged: 4, SlotMap: &command.SlotMap{Version: 2, Ranges: []command.ShardRange{merged, c.slotMap.Ranges[2]}}}
}

func (c *testCluster) logMerge(ids ...command.ShardID) {
	c.entryVersion = command.EntryVersion7
	for _, id := range ids {
		c.shards[id].applyEntry(func() { c.shards[id].ApplyMerge(c.newMerge().Append(nil)) })
	}
}

// mergeShards replaces the shards 1 and 2 by 4, and loses all packets between them and shard 3.
func (c *testCluster) mergeShards() {
	c.t.Helper()
	c.logMerge(1, 2)
	c.deliver(2, 1, 2)
	lower, upper, merge := c.shards[1], c.shards[2], c.newMerge()
	lower.restart()
	upper.restart()
	merged := &testShard{cluster: c, rows: lower.rows, records: slices.Concat(lower.records, upper.records)}
	if err := CombineStates(merge, lower.rows, upper.rows, merged.rows); err != nil {
		c.t.Fatal(err)
	}
	upper.rows.Scan(nil, rows.AppendPrefix(nil, rows.ShardSlot, 0), func(key, value []byte) bool {
		merged.rows.Set(key, value)
		return true
	})
	merged.rows.Commit()
	clear(c.packets)
	c.slotMap, c.shards[4] = merge.SlotMap, merged
	if merged.open(4); merged.OwnsSlot(0) {
		c.t.Fatal("the merged shard serves before its first entry")
	}
	c.tick(4, 0)
}

func (c *testCluster) executeAfterMerge(request *meridianv1.Request, expected meridianv1.Code) *meridianv1.Response {
	c.t.Helper()
	waiter := c.submit(request)
	c.deliverAmong(3, 4)
	return c.requireCode(waiter, expected)
}

func TestMergeDeliversTheOutcomesOfItsParentsAndAbortsWhatTheyMissed(t *testing.T) {
	c := newTestCluster(t)
	payers, lowerPayee, upperPayee := [2]uint64{c.newAccount(3, 10), c.newAccount(3, 10)}, c.newAccount(1, 0), c.newAccount(2, 0)
	executed := c.submit(c.newTransaction(payers[0], pay(payers[0], upperPayee, 3)))
	c.deliver(3, 2)
	missedRequest := c.newTransaction(payers[1], pay(payers[1], lowerPayee, 4))
	missed := c.submit(missedRequest)
	latePackets := c.packets[[2]command.ShardID{2, 3}]
	c.mergeShards()
	c.deliverAmong(3, 4)
	c.requireCode(executed, meridianv1.Code_CODE_OK)
	c.requireCode(missed, meridianv1.Code_CODE_UNAVAILABLE)
	c.executeAfterMerge(missedRequest, meridianv1.Code_CODE_OK)
	c.shards[3].restart()
	c.packets[[2]command.ShardID{2, 3}] = latePackets
	c.deliver(2, 3)
	c.shards[3].applyEntry(func() { c.shards[3].PingShard(1) })
	for account, expected := range map[uint64]int64{payers[0]: 7, payers[1]: 6, upperPayee: 3, lowerPayee: 4} {
		c.requireBalance(account, expected)
	}
	if count := c.shards[3].Channels().PeerCount(); count != 1 {
		t.Fatalf("shard 3 has %d channels, expected only that to the merged shard", count)
	}
}

func TestMergeCompletesARevocationThatOnlyOneParentHad(t *testing.T) {
	for _, informed := range []command.ShardID{1, 2} {
		i := newTestInstance(t)
		closed := i.submit(newClose(i.session))
		i.deliver(3, informed)
		i.mergeShards()
		i.requireCode(i.submit(i.newLoot()), meridianv1.Code_CODE_STALE_LEASE)
		if !slices.ContainsFunc(i.shards[4].records, func(record *meridianv1.TransactionRecord) bool {
			return record.Kind == kindRevocation && record.Effects[0].FirstSlot == 0 && record.Effects[0].LastSlot == uint32(i.shards[4].Slots().Last)
		}) {
			t.Errorf("the merged shard has not recorded the revocation that shard %d lacked", 3-informed)
		}
		i.requirePending(closed)
		i.deliverAmong(3, 4)
		i.requireCode(closed, meridianv1.Code_CODE_OK)
	}
}

func TestMergeKeepsLeasesSessionsRevocationsAndBooks(t *testing.T) {
	c := newTestCluster(t)
	player, seller, commodity := c.newAccount(2, 10), c.newAccount(3, 0), c.findCommodity(2)
	session := c.execute(c.newOpenSession(c.newAccount(2, 0))).Session.Session
	c.execute(c.newCheckout(player, session, 0))
	c.execute(c.newOrder(seller, &meridianv1.PlaceOrder{Commodity: commodity, Side: meridianv1.Side_SIDE_SELL, Price: 5, Quantity: 1, ItemId: c.mintItem(seller, commodity, 1)}))
	c.shards[2].applyEntry(func() { c.shards[2].RevokeCredential(9) })
	// The clock of the lower parent is far beyond the session's expiry.
	c.tick(1, 10*command.DefaultSessionTimeoutMilliseconds)
	c.mergeShards()
	c.runTicks(2, 3, 4)
	c.executeAfterMerge(newRenewal(session), meridianv1.Code_CODE_OK)
	c.executeAfterMerge(withLease(c.newOrder(player, &meridianv1.PlaceOrder{Commodity: commodity, Side: meridianv1.Side_SIDE_BUY, Price: 5, Quantity: 1}), session, 1), meridianv1.Code_CODE_OK)
	c.runTicks(2, 3, 4)
	if c.requireBalance(seller, 5); !c.shards[4].IsCredentialRevoked(9) {
		t.Fatal("the merged shard accepts the credential that its upper parent has revoked")
	}
}

func TestMergeIsAbandonedUnlessBothParentsKnowItAndDrain(t *testing.T) {
	for name, prepare := range map[string]func(*testCluster){
		"the lower has not logged it": func(*testCluster) {},
		"the lower waits for a silent shard": func(c *testCluster) {
			payer := c.newAccount(1, 10)
			c.submit(c.newTransaction(payer, pay(payer, c.newAccount(3, 0), 1)))
			c.logMerge(1)
		},
	} {
		c := newTestCluster(t)
		payer, payee := c.newAccount(2, 10), c.newAccount(3, 0)
		prepare(c)
		c.logMerge(2)
		c.requireCode(c.submit(c.newTransaction(payer, pay(payer, payee, 1))), meridianv1.Code_CODE_UNAVAILABLE)
		c.runTicks((splitTimeoutMs+attemptTimeoutMs)/50+2, 1, 2)
		if c.shards[1].IsMerging() || c.shards[2].IsMerging() {
			t.Fatalf("%s: the merge goes on", name)
		}
		c.execute(c.newTransaction(payer, pay(payer, payee, 1)))
	}
}
