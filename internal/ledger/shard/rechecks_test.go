package shard

import (
	"testing"

	"google.golang.org/protobuf/proto"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// newAcceptance ends the contract for a price of 10, which the player pays to payee.
func (f *contractFixture) newAcceptance(contractID, payee uint64) *meridianv1.Request {
	return f.newStep("exchange_acceptance", contractID, "pay {account: PLAYER to_account: %d currency: 1 amount: 10}; burn_item {account: ESCROW item_id: %d all: true}",
		payee, contractID)
}

func TestLaterContractStepIsRejectedForTheContract(t *testing.T) {
	runOnBothProtocols(t, func(t *testing.T, newCluster func(*testing.T) *testCluster) {
		f := newContractFixture(newCluster(t))
		for _, payee := range []uint64{f.escrow, f.recipient} {
			f.execute(f.newTransaction(f.player, mintMoney(f.player, 10)))
			contractID := f.mintItem(f.escrow, shipType, 1)
			f.execute(f.newAcceptance(contractID, payee))
			later := f.newAcceptance(contractID, payee)
			response := f.requireResult(later, meridianv1.Code_CODE_ITEM_NOT_OWNED)
			if repeated := f.requireResult(later, meridianv1.Code_CODE_ITEM_NOT_OWNED); !proto.Equal(repeated, response) {
				t.Fatalf("the repeat got %v, expected %v", repeated, response)
			}
		}
	})
}

// The earlier step has spent the player's money, but its commit has not reached the escrow's shard.
func TestRecheckWaitsForTheEarlierStep(t *testing.T) {
	f := newContractFixture(newTestCluster(t))
	f.execute(f.newTransaction(f.player, mintMoney(f.player, 10)))
	contractID := f.mintItem(f.escrow, shipType, 1)
	earlier := f.newAcceptance(contractID, f.recipient)
	earlier.GetAction().Actor = f.recipient
	waiter := f.submit(earlier)
	f.deliver(3, 1, 3, 2, 3, 1, 3, 2, 3, 1)
	f.requireCode(waiter, meridianv1.Code_CODE_OK)
	f.requireBalance(f.player, 0)
	later := f.submit(f.newAcceptance(contractID, f.escrow))
	f.deliverAmong(1, 2)
	f.requirePending(later)
	f.deliverAmong()
	f.requireCode(later, meridianv1.Code_CODE_ITEM_NOT_OWNED)
}

func TestRecheckOfAnUnchangedContractStoresTheFirstRejection(t *testing.T) {
	f := newContractFixture(newTestCluster(t))
	contractID := f.mintItem(f.escrow, shipType, 1)
	acceptance := f.newAcceptance(contractID, f.escrow)
	first := f.submit(acceptance)
	f.requirePending(first)
	deposit := f.requireCode(f.submit(f.newTransaction(f.player, mintMoney(f.player, 10))), meridianv1.Code_CODE_OK)
	f.restartShards()
	joined := f.submit(acceptance)
	f.deliverAmong()
	if rejection := f.requireCode(joined, meridianv1.Code_CODE_INSUFFICIENT_FUNDS); rejection.Timestamp >= deposit.Timestamp {
		t.Fatalf("the rejection has timestamp %d, expected one before the deposit at %d", rejection.Timestamp, deposit.Timestamp)
	}
	f.requireResult(acceptance, meridianv1.Code_CODE_INSUFFICIENT_FUNDS)
	f.execute(f.newAcceptance(contractID, f.escrow))
}

func TestRejectionHidesNoPreconditionOnAnUnleasedAccount(t *testing.T) {
	runOnBothProtocols(t, func(t *testing.T, newCluster func(*testing.T) *testCluster) {
		c := newCluster(t)
		actor, second, third := c.newAccount(1, 0), c.newAccount(2, 0), c.newAccount(3, 0)
		secondItem, thirdItem := c.mintItem(second, shipType, 1), c.mintItem(third, shipType, 1)
		requireCodes := func(ownCode meridianv1.Code) {
			for versions, expected := range map[[2]int]meridianv1.Code{{1, 1}: ownCode, {2, 1}: meridianv1.Code_CODE_PRECONDITION_FAILED, {1, 2}: meridianv1.Code_CODE_PRECONDITION_FAILED} {
				c.requireResult(c.parseAction(actor, `transaction {kind: "craft" operations {burn_money {account: %d currency: 1 amount: 1}}
					preconditions {item {account: %d item_id: %d version: %d}} preconditions {item {account: %d item_id: %d version: %d}}}`,
					actor, second, secondItem, versions[0], third, thirdItem, versions[1]), expected)
			}
		}
		requireCodes(meridianv1.Code_CODE_INSUFFICIENT_FUNDS)
		c.execute(c.parseAction(actor, "freeze_account {frozen: true}"))
		requireCodes(meridianv1.Code_CODE_ACCOUNT_FROZEN)
	})
}
