package shard

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// A limit on cargo must not let two transactions refuse each other. See journal/bugs/large-move-budget.md.
func TestOppositeLargeTradesCommit(t *testing.T) {
	c := newTestCluster(t)
	newTrade := func(actorShard, otherShard command.ShardID) *meridianv1.Request {
		actor, other := c.newAccount(actorShard, 0), c.newAccount(otherShard, 0)
		operations := []*meridianv1.Operation{moveItem(other, actor, c.mintCargo(other))}
		for range 17 {
			operations = append(operations, moveItem(actor, other, c.mintCargo(actor)))
		}
		return c.newTransaction(actor, operations...)
	}
	firstTrade, secondTrade := newTrade(1, 2), newTrade(2, 1)
	firstWaiter, secondWaiter := c.submit(firstTrade), c.submit(secondTrade)
	c.runTicks(2, testShardIDs...)
	c.requireCode(firstWaiter, meridianv1.Code_CODE_OK)
	c.requireCode(secondWaiter, meridianv1.Code_CODE_OK)
}
