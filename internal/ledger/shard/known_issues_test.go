package shard

import (
	"fmt"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

// checkFinalResponse returns an error if the response of waiter has a 2xx code.
func (c *testCluster) checkFinalResponse(waiter Waiter) error {
	if c.responses[waiter] == nil {
		c.t.Fatal("no response")
	}
	if refusal := c.responses[waiter].Error; isRetryable(refusal.GetCode()) {
		return fmt.Errorf("error {%v}, expected a final response", refusal)
	}
	return nil
}

func TestKnownIssueHandedOffActionBlocksWhatItReserved(t *testing.T) {
	c := newTestCluster(t)
	payer := c.newAccount(1, 10)
	c.submit(c.newTransaction(payer, pay(payer, c.newAccount(2, 0), 10)))
	c.runWithout(2)
	knownissue.ExpectFailure(t, c.checkFinalResponse(c.submit(c.newTransaction(payer, burnMoney(payer, 1)))))
}

func TestKnownIssueHandedOffActionDelaysRevocationInItsSlot(t *testing.T) {
	i := newTestInstance(t)
	neighbor := findAccountInSlotOf(i.player)
	i.execute(i.newCheckout(neighbor, i.session, 0))
	i.submit(withLease(i.newTransaction(i.player, pay(i.player, i.other, 1)), i.session, 1))
	i.submit(i.newOpenSession(i.session.Location))
	i.runWithout(2)
	knownissue.ExpectFailure(t, i.checkFinalResponse(i.submit(newRead(neighbor))))
}

func TestLimitFrozenActorNamesTransactionOfOtherAccounts(t *testing.T) {
	c := newTestCluster(t)
	actor, payer := c.newAccount(1, 0), c.newAccount(1, 10)
	c.execute(c.newAction(actor, &meridianv1.Action{Body: &meridianv1.Action_FreezeAccount{FreezeAccount: &meridianv1.FreezeAccount{Frozen: true}}}))
	var violation error
	if response := c.responses[c.submit(c.newTransaction(actor, burnMoney(payer, 1)))]; response.Error.GetCode() != meridianv1.Code_CODE_ACCOUNT_FROZEN {
		violation = fmt.Errorf("response %v, expected CODE_ACCOUNT_FROZEN", response)
	}
	knownissue.ExpectFailure(t, violation)
}
