package shardserver

import (
	"testing"

	"github.com/dovetailforge/meridian/internal/cluster/routing"
)

// holdWallet returns an account of the first shard whose wallet is reserved by a handoff that is never decided.
func (c *testCluster) holdWallet() (account uint64) {
	account, c.groups[2].hasMajority = c.newAccount(c.slotMap.Ranges[0].Slots), false
	request := c.newMint(account, c.newAccount(c.slotMap.Ranges[1].Slots))
	transaction := request.GetAction().GetTransaction()
	transaction.Operations = append(transaction.Operations, c.newMint(account, account).GetAction().GetTransaction().Operations...)
	c.start(request)
	c.environment.RunFor(10 * commitDelay)
	return account
}

func TestAccountHasOneBarrierAfterItsReadsHaveEnded(t *testing.T) {
	c := newTestCluster(t)
	account, server := c.holdWallet(), c.groups[1].server
	for range 3 {
		read := c.submit(newWalletRead(account), routing.ClassInteractive, tickInterval+10*commitDelay)
		if c.waitForReply(read, 3*tickInterval); read.status != routing.StatusDeadlineExceeded {
			t.Fatalf("status %d of a read of a reserved wallet, expected StatusDeadlineExceeded", read.status)
		}
	}
	if barrierCount := server.proposer.usage.slots[routing.ClassSession][querySlots].GetTotalAmount(); barrierCount != 1 {
		t.Errorf("%d barriers, expected 1", barrierCount)
	}
	if c.environment.RunFor(barrierTimeout); len(server.reads.parked) != 0 {
		t.Errorf("%d accounts have parked reads after the barrier's end, expected 0", len(server.reads.parked))
	}
}
