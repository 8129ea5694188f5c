package shard

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// Shard 1 gets no packet of shard 3 from before its split on.
func TestShardThatMissedSplitFencesTheNewShardWithoutItsParent(t *testing.T) {
	for name, splitVersion := range map[string]byte{"split by version 3": command.EntryVersion3, "new": EntryVersion} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			c.entryVersion = splitVersion
			payer, player := c.newAccount(1, 10), c.newAccount(3, 0)
			session := c.execute(c.newOpenSession(payer)).Session.Session
			c.execute(c.newCheckout(player, session, 0))
			c.splitLastShard()
			c.tick(4, 50)
			c.shards[4].restart()
			c.entryVersion = EntryVersion
			c.submit(c.newOpenSession(payer))
			c.tick(4, 50)
			c.deliverAmong(1, 2, 4)
			c.requireCode(c.submit(withLease(c.newTransaction(player, mintMoney(player, 1)), session, 1)), meridianv1.Code_CODE_STALE_LEASE)
			payment := c.submit(c.newTransaction(payer, pay(payer, player, 1)))
			c.deliverAmong(1, 2, 4)
			c.requireCode(payment, meridianv1.Code_CODE_OK)
			c.shards[4].restart()
			if c.tick(4, 50); c.shards[4].channels.GetOutboxBytes(1) != 0 {
				t.Fatal("shard 4 has a message for shard 1 after a restart, expected the slot map only once")
			}
		})
	}
}

// Every shard announces itself to every other at an upgrade, so the size of an announcement must not depend on the number of shards.
func TestAnnouncementAtAnUpgradeHasAConstantSize(t *testing.T) {
	measureOutboxBytes := func(shardCount int) int {
		c := newTestCluster(t)
		upgraded := c.shards[1]
		upgraded.slotMap, upgraded.splits.isAnnounced = command.NewSlotMap(shardCount), false
		upgraded.slotMap.Version = 2
		c.tick(1, 1)
		return upgraded.channels.GetOutboxBytes(2)
	}
	if smallBytes, largeBytes := measureOutboxBytes(3), measureOutboxBytes(512); smallBytes == 0 || largeBytes != smallBytes {
		t.Fatalf("an announcement has %d bytes with 3 shards and %d with 512, expected the same size above 0", smallBytes, largeBytes)
	}
}
