package shard

import (
	"slices"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy"
)

// compileWithMoveLimit returns the command that a gateway submits first for request.
func (c *testCluster) compileWithMoveLimit(request *meridianv1.Request) *command.Command {
	compiled := c.compile(request)
	compiled.HasMoveLimit = NeedsWorkLimit(compiled)
	return compiled
}

// submitLargeMoves gives shard 2 64 MiB to send to shard 1, in transactions of actorShard.
func (c *testCluster) submitLargeMoves(actorShard command.ShardID) (moves []*meridianv1.Request, waiters []Waiter) {
	for range 2 * maxViewBytes / cargoBytes {
		owner, receiver := c.newAccount(2, 0), c.newAccount(1, 0)
		moves = append(moves, c.newTransaction(c.newAccount(actorShard, 0), moveItem(owner, receiver, c.mintCargo(owner))))
	}
	for _, move := range moves {
		waiters = append(waiters, c.submitCommand(c.compileWithMoveLimit(move)))
	}
	c.deliver(actorShard, 2)
	return moves, waiters
}

func TestVotesOfLargeMovesHaveABudget(t *testing.T) {
	t.Run("version 7", func(t *testing.T) { checkVotesOfLargeMoves(t, command.EntryVersion7, smallMoveBytes) })
	// These moves also exhaust the work budget.
	t.Run("new", func(t *testing.T) { checkVotesOfLargeMoves(t, EntryVersion, freeWorkUnits) })
}

func checkVotesOfLargeMoves(t *testing.T, entryVersion byte, freeBytes int) {
	runOnBothProtocols(t, func(t *testing.T, newCluster func(*testing.T) *testCluster) {
		c := newCluster(t)
		c.entryVersion = entryVersion
		owner, receiver := c.newAccount(2, 0), c.newAccount(1, 0)
		smallMove := c.newTransaction(receiver, moveItem(owner, receiver, c.mintItem(owner, 1, 1)))
		moves, waiters := c.submitLargeMoves(1)
		if sizeBytes := c.shards[2].Channels().GetOutboxBytes(1); sizeBytes > maxMoveBytes {
			t.Fatalf("%d moves queued %d bytes of votes, expected at most %d", len(moves), sizeBytes, maxMoveBytes)
		}
		admittedWaiters := []Waiter{waiters[0], c.submitCommand(c.compileWithMoveLimit(smallMove))}
		c.runTicks(2, testShardIDs...)
		for _, waiter := range admittedWaiters {
			c.requireCode(waiter, meridianv1.Code_CODE_OK)
		}
		if refusal := c.requireCode(waiters[len(moves)-1], meridianv1.Code_CODE_OVERLOADED).Error; economy.GetRefusedMoveBytes(refusal) <= freeBytes {
			t.Errorf("the last move got %v, expected a large move's refusal above %d bytes", refusal, freeBytes)
		}
		c.execute(moves[len(moves)-1])
	})
}

func TestReservationReplacesTheMoveBudgetOnEveryShard(t *testing.T) {
	runOnBothProtocols(t, func(t *testing.T, newCluster func(*testing.T) *testCluster) {
		c := newCluster(t)
		owner, receiver := c.newAccount(2, 0), c.newAccount(1, 0)
		var operations []*meridianv1.Operation
		for range maxMoveBytes/cargoBytes + 1 {
			operations = append(operations, moveItem(owner, receiver, c.mintCargo(owner)))
		}
		move := c.compileWithMoveLimit(c.newTransaction(receiver, operations...))
		submitMove := func(reservedBytes uint32) Waiter {
			move.ReservedMoveBytes = reservedBytes
			waiter := c.submitCommand(move)
			c.runTicks(10, testShardIDs...)
			return waiter
		}
		for reservedBytes, limitBytes := range map[uint32]int{0: maxMoveBytes, 2 * smallMoveBytes: 2 * smallMoveBytes} {
			movedBytes := economy.GetRefusedMoveBytes(c.requireCode(submitMove(reservedBytes), meridianv1.Code_CODE_OVERLOADED).Error)
			if movedBytes <= limitBytes || movedBytes > limitBytes+2*command.MaxAttributeBytes {
				t.Errorf("the move with ReservedMoveBytes %d was refused at %d bytes, expected at the first item above %d", reservedBytes, movedBytes, limitBytes)
			}
		}
		c.requireCode(submitMove(4*maxMoveBytes), meridianv1.Code_CODE_OK)
	})
}

func TestReservedMovesUseTheBudgetAfterARestart(t *testing.T) {
	c := newTestCluster(t)
	owner := c.newAccount(2, 0)
	move := c.compileWithMoveLimit(c.newTransaction(owner, moveItem(owner, c.newAccount(2, 0), c.mintCargo(owner))))
	c.submitLargeMoves(3)
	c.deliver(3, 1, 3)
	c.deliverAmong(2, 3)
	c.shards[2].restart()
	c.requireCode(c.submitCommand(move), meridianv1.Code_CODE_OVERLOADED)
	c.runTicks(10, testShardIDs...)
	c.requireCode(c.submitCommand(move), meridianv1.Code_CODE_OK)
}

func TestLargeMovesWithinAShardHaveABudget(t *testing.T) {
	c := newTestCluster(t)
	var moves [][]byte
	addMove := func(owner, itemID uint64) {
		moves = append(moves, c.compileWithMoveLimit(c.newTransaction(owner, moveItem(owner, c.newAccount(1, 0), itemID))).Append(nil))
	}
	for range 2 * maxViewBytes / cargoBytes {
		owner := c.newAccount(1, 0)
		addMove(owner, c.mintCargo(owner))
	}
	owner := c.newAccount(1, 0)
	addMove(owner, c.mintItem(owner, 1, 1))
	s := c.shards[1]
	s.records = nil
	s.applyEntry(func() {
		for _, move := range moves {
			c.waiterCount++
			s.ApplyCommand(move, c.waiterCount)
		}
	})
	recordBytes := 0
	for _, record := range s.records {
		recordBytes += record.SizeVT()
	}
	if recordBytes > maxMoveBytes {
		t.Errorf("an entry of %d moves made %d bytes of records, expected at most %d", len(moves), recordBytes, maxMoveBytes)
	}
	// The last move is small, and the next entry has a new budget.
	c.requireCode(c.waiterCount, meridianv1.Code_CODE_OK)
	c.waiterCount++
	s.applyEntry(func() { s.ApplyCommand(moves[len(moves)-2], c.waiterCount) })
	c.requireCode(c.waiterCount, meridianv1.Code_CODE_OK)
}

func TestMoveThatAwaitsALostShardLeavesTheBudgetToOthers(t *testing.T) {
	c := newTestCluster(t)
	newMove := func(receiverShard command.ShardID, containerCount int) *meridianv1.Request {
		owner, receiver := c.newAccount(1, 0), c.newAccount(receiverShard, 0)
		var operations []*meridianv1.Operation
		for range containerCount {
			operations = append(operations, moveItem(owner, receiver, c.mintCargo(owner)))
		}
		return c.newTransaction(owner, operations...)
	}
	blockedMove, oversizedMove, moves := newMove(2, 2), newMove(1, 2), []*meridianv1.Request{newMove(1, 1), newMove(3, 1)}
	blockedWaiter := c.submit(blockedMove)
	c.runWithout(2)
	for _, move := range moves {
		if heldBytes := c.shards[1].moveBudget.heldBytes; heldBytes < maxMoveBytes {
			t.Fatalf("the move to shard 2 holds %d bytes, expected at least %d", heldBytes, maxMoveBytes)
		}
		waiter := c.submitCommand(c.compileWithMoveLimit(move))
		c.runWithout(2)
		c.requireCode(waiter, meridianv1.Code_CODE_OK)
		c.requireCode(c.submitCommand(c.compileWithMoveLimit(oversizedMove)), meridianv1.Code_CODE_OVERLOADED)
		c.requirePending(blockedWaiter)
		c.shards[1].restart()
	}
}

func TestSubtreeBurnsAndSplitsHaveTheMoveLimit(t *testing.T) {
	c := newTestCluster(t)
	owner, receiver := c.newAccount(1, 0), c.newAccount(1, 0)
	mint := &meridianv1.MintItem{Account: owner, Type: 1, Quantity: 1000, Attributes: make([]byte, command.MaxAttributeBytes)}
	stackID := c.execute(c.newTransaction(owner, &meridianv1.Operation{Body: &meridianv1.Operation_MintItem{MintItem: mint}})).Action.CreatedItemIds[0]
	split := &meridianv1.Operation_SplitItem{SplitItem: &meridianv1.SplitItem{Account: owner, ItemId: stackID, Quantity: 1, ToAccount: receiver}}
	burn := &meridianv1.Operation_BurnItem{BurnItem: &meridianv1.BurnItem{Account: owner, ItemId: c.mintCargo(owner), All: true, WithContents: true}}
	requests := []*meridianv1.Request{
		c.newTransaction(owner, &meridianv1.Operation{Body: burn}),
		c.newTransaction(owner, slices.Repeat([]*meridianv1.Operation{{Body: split}}, smallMoveBytes/command.MaxAttributeBytes)...),
	}
	// This move exhausts the budget until its packets are delivered.
	sender, remoteReceiver := c.newAccount(1, 0), c.newAccount(2, 0)
	c.submit(c.newTransaction(sender, moveItem(sender, remoteReceiver, c.mintCargo(sender)), moveItem(sender, remoteReceiver, c.mintCargo(sender))))
	for _, expected := range []meridianv1.Code{meridianv1.Code_CODE_OVERLOADED, meridianv1.Code_CODE_OK} {
		for _, request := range requests {
			c.requireCode(c.submitCommand(c.compileWithMoveLimit(request)), expected)
		}
		c.runTicks(10, testShardIDs...)
	}
}
