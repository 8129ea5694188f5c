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

func TestKnownIssueCheckoutUnderUnopenedSessionHasNoFinalAnswer(t *testing.T) {
	i := newTestInstance(t)
	checkout := i.submit(i.newCheckout(i.other, &meridianv1.Session{Location: i.session.Location, Incarnation: 7}, 0))
	i.deliverAmong()
	knownissue.ExpectFailure(t, i.checkFinalResponse(checkout))
}
