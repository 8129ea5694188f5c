package shardserver

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/query"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

func TestSealIsIncompleteWhileAnActionIsUndecided(t *testing.T) {
	c := newTestCluster(t)
	coordinator, participant := c.groups[1].server, c.groups[2]
	request := c.newMint(c.newAccount(c.slotMap.Ranges[0].Slots), c.newAccount(c.slotMap.Ranges[1].Slots))
	// The participant gets no packets.
	delete(c.groups, 2)
	call := c.start(request)
	c.environment.RunFor(10 * commitDelay)
	checkSeal := func(expected bool) {
		t.Helper()
		var response *meridianv1.SealShardResponse
		for range 2 {
			coordinator.Seal(false, func(actual *meridianv1.SealShardResponse) { response = actual })
			c.environment.RunFor(10 * commitDelay)
		}
		if isCutSealed := coordinator.describeCut().Sealed; !coordinator.lifecycle.isSealed || response.Sealed != expected || isCutSealed != expected {
			t.Fatalf("sealed is %v in the response and %v in the cut, expected %v", response.Sealed, isCutSealed, expected)
		}
	}
	checkSeal(false)
	c.groups[2] = participant
	if c.waitForReply(call, time.Minute); call.response.Action == nil {
		t.Fatalf("the action from before the seal has response %v, expected a commit", &call.response)
	}
	checkSeal(true)
}

// applyRestoredEntry has shard id apply an empty entry of version as if it were the first after a restore, an hour later.
func (c *testCluster) applyRestoredEntry(id command.ShardID, version byte, origin RestoreOrigin) (clockBefore int64, restore query.Restore) {
	group := c.groups[id]
	c.environment.RunFor(10 * commitDelay)
	group.hasMajority = false
	c.environment.RunFor(10 * commitDelay)
	entry := appendEntryHeader(nil, shard.EntryVersion, 0, c.runtime.WallTime()+int64(time.Hour))
	entry[0], clockBefore = version, group.server.shard.Clock()
	group.server.lifecycle.isRestored, group.server.lifecycle.origin = true, origin
	group.server.Apply(group.index+1, entry)
	return clockBefore, group.server.lifecycle.lineage[0]
}

func TestRestoreIsRecordedBeforeOrdersExpire(t *testing.T) {
	for version, isRecordedFirst := range map[byte]bool{command.EntryVersion3: false, command.EntryVersion4: true} {
		c := newTestCluster(t)
		id := c.slotMap.FindShard(command.BookSlot(1))
		slots, _ := c.slotMap.FindSlots(id)
		account := c.newAccount(slots)
		c.execute(c.newMint(account, account))
		bid := &meridianv1.PlaceOrder{Commodity: 1, Side: meridianv1.Side_SIDE_BUY, Price: 1, Quantity: 1, ExpireTime: c.runtime.WallTime() + int64(time.Minute)}
		placed := c.execute(c.newAction(account, &meridianv1.Action{Body: &meridianv1.Action_PlaceOrder{PlaceOrder: bid}}))

		clockBefore, restore := c.applyRestoredEntry(id, version, RestoreOrigin{})
		if (restore.CutTimestamp == clockBefore) != isRecordedFirst {
			t.Errorf("version %d: the cut is %d, and the clock of the backup %d", version, restore.CutTimestamp, clockBefore)
		}
		server := c.groups[id].server
		view := server.history.NewView()
		var expiry history.Position
		requireNoError(t, view.Scan(placed.Timestamp, server.shard.Clock(), func(entry history.Entry) error {
			expiry = entry.Position
			return nil
		}))
		view.Close()
		if floor := server.lifecycle.identifierFloor; expiry.TransactionID == 0 || (expiry.TransactionID>>16 > floor) != isRecordedFirst {
			t.Errorf("version %d: the expiry has transaction ID %d, and the floor of its counter is %d", version, expiry.TransactionID, floor)
		}
	}
}

// The old cluster may have committed an entry that was in flight at the cut, with a timestamp below the backup's time.
func TestCutOfAnIdleShardIsNotEstimated(t *testing.T) {
	for version, isEstimated := range map[byte]bool{command.EntryVersion3: true, command.EntryVersion4: false} {
		c := newTestCluster(t)
		idleTimestamp := c.runtime.WallTime() + int64(time.Second)
		expected, restore := c.applyRestoredEntry(1, version, RestoreOrigin{IdleTimestamp: idleTimestamp})
		if isEstimated {
			expected = idleTimestamp
		}
		if restore.CutTimestamp != expected {
			t.Errorf("version %d: the cut is %d, expected %d", version, restore.CutTimestamp, expected)
		}
	}
}
