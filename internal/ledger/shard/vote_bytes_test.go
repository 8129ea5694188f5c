package shard

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// submitLargeMoves gives shard 2 four times maxCargoBytes to send to shard 1, in transactions of actorShard.
func (c *testCluster) submitLargeMoves(actorShard command.ShardID) (moves []*meridianv1.Request, waiters []Waiter) {
	for range 4 * maxCargoBytes / cargoBytes {
		owner, receiver := c.newAccount(2, 0), c.newAccount(1, 0)
		moves = append(moves, c.newTransaction(c.newAccount(actorShard, 0), moveItem(owner, receiver, c.mintCargo(owner))))
	}
	for _, move := range moves {
		waiters = append(waiters, c.submit(move))
	}
	c.deliver(actorShard, 2)
	return moves, waiters
}

func TestVotesOfLargeMovesHaveABudget(t *testing.T) {
	runOnBothProtocols(t, func(t *testing.T, newCluster func(*testing.T) *testCluster) {
		c := newCluster(t)
		moves, waiters := c.submitLargeMoves(1)
		if sizeBytes := c.shards[2].Channels().GetOutboxBytes(1); sizeBytes > maxCargoBytes+2*cargoBytes {
			t.Fatalf("%d moves queued %d bytes of votes, expected about %d", len(moves), sizeBytes, maxCargoBytes)
		}
		owner, receiver := c.newAccount(2, 0), c.newAccount(1, 0)
		mint := &meridianv1.Operation{Body: &meridianv1.Operation_MintItem{MintItem: &meridianv1.MintItem{Account: owner, Type: 1, Quantity: 1}}}
		itemID := c.requireCode(c.submit(c.newTransaction(owner, mint)), meridianv1.Code_CODE_OK).Action.CreatedItemIds[0]
		smallMove := c.submit(c.newTransaction(receiver, moveItem(owner, receiver, itemID)))
		c.deliver(1, 2)
		c.runTicks(2, testShardIDs...)
		c.requireCode(smallMove, meridianv1.Code_CODE_OK)
		c.requireCode(waiters[0], meridianv1.Code_CODE_OK)
		c.requireCode(waiters[len(moves)-1], meridianv1.Code_CODE_OVERLOADED)
		c.execute(moves[len(moves)-1])
	})
}

func TestLargeMovesOfVersion3HaveNoBudget(t *testing.T) {
	c := newTestCluster(t)
	c.entryVersion = command.EntryVersion3
	_, waiters := c.submitLargeMoves(1)
	c.deliverAmong()
	c.requireCode(waiters[len(waiters)-1], meridianv1.Code_CODE_OK)
}

func TestUndecidedMovesUseOnlyTheBudgetOfTheirCoordinator(t *testing.T) {
	c := newTestCluster(t)
	owner := c.newAccount(2, 0)
	containerID := c.mintCargo(owner)
	submitMove := func(receiverShard command.ShardID) Waiter {
		receiver := c.newAccount(receiverShard, 0)
		waiter := c.submit(c.newTransaction(receiver, moveItem(owner, receiver, containerID)))
		c.deliverAmong(2, receiverShard)
		return waiter
	}
	// Shard 3 acknowledges the votes of shard 2, and lacks those of shard 1.
	c.submitLargeMoves(3)
	c.deliver(3, 1, 3)
	c.deliverAmong(2, 3)
	c.shards[2].restart()
	c.requireCode(submitMove(3), meridianv1.Code_CODE_OVERLOADED)
	c.requireCode(submitMove(1), meridianv1.Code_CODE_OK)
}
