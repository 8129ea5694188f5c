package economy

import (
	"fmt"
	"testing"

	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

func TestKnownIssueFollowerCopiesDamagedMemoryOfLeader(t *testing.T) {
	leader, follower, mint := newTestShard(t, allSlots), newTestShard(t, allSlots), newTransaction(makeMintMoney(alice, 1))
	leader.mustRun(mint)
	follower.mustRun(mint)
	leader.ResetDelta(true)
	leader.getAccount(alice).marketBalance ^= 1 << 20
	leader.mustRun(mint)
	var violation error
	if follower.ApplyDelta(leader.AppendDelta(nil)) == nil {
		if balance := follower.getAccount(alice).getBalance(command.MarketCurrency); balance != 2 {
			violation = fmt.Errorf("the follower has the balance %d, expected 2 or an error", balance)
		}
	}
	knownissue.ExpectFailure(t, violation)
}
