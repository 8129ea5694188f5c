package shard

import (
	"strings"
	"testing"

	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy"
)

// A vote that the deciding shard did not check stands for any difference between the two shards' rules.
func TestRefusalAfterHandoffIsAFailure(t *testing.T) {
	c := newTestCluster(t)
	payer, payee := c.newAccount(1, 10), c.newAccount(2, 0)
	request := c.newTransaction(payer, pay(payer, payee, 10))
	payment := c.submit(request)
	c.deliver(1, 2)
	c.requireBalance(payee, 10)

	coordinator := c.shards[1]
	attempt := coordinator.fragments.attempts.Get(getRequestKey(c.compile(request)))
	// The fourth field of a vote is the number of items that moved.
	vote := new(economy.Plan).AppendVote(nil)
	vote = append(appendUints(vote[:3:3], command.MaxTransactionItemCount+1), vote[4:]...)
	coordinator.transactions.commitTransaction(attempt, coordinator.Clock(), [][]byte{vote})
	if err := coordinator.Failure(); err == nil || !strings.Contains(err.Error(), "is committed on shard 2") {
		t.Fatalf("failure %v, expected one that names the commit on shard 2", err)
	}
	c.requirePending(payment)
}
