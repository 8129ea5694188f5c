package shard

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestCopyOfPendingRequestJoinsItsAttempt(t *testing.T) {
	c := newTestCluster(t)
	payer, payee := c.newAccount(1, 10), c.newAccount(2, 0)
	request := c.newTransaction(payer, pay(payer, payee, 3))
	first, second := c.submit(request), c.submit(request)
	c.deliverAmong()
	third := c.submit(request)
	for _, copied := range []Waiter{second, third} {
		if expected := c.requireCode(first, meridianv1.Code_CODE_OK); !c.responses[copied].EqualVT(expected) {
			t.Fatalf("response %v, expected %v", c.responses[copied], expected)
		}
	}
	c.requireBalance(payee, 3)
	request.GetAction().GetTransaction().Operations[0].GetPay().Amount++
	c.requireCode(c.submit(request), meridianv1.Code_CODE_REQUEST_ID_CONFLICT)
}

func TestUnavailableIsNotStored(t *testing.T) {
	c := newOrderedTestCluster(t)
	payer, payee := c.newAccount(1, 10), c.newAccount(2, 0)
	request := c.newTransaction(payer, burnMoney(payer, 3), mintMoney(payee, 3))
	first := c.submit(request)
	c.tick(1, 600)
	c.requireCode(first, meridianv1.Code_CODE_UNAVAILABLE)
	c.deliverAmong()
	c.execute(request)
	c.requireBalance(payee, 3)
}

func TestResolveCancelsPendingAttempt(t *testing.T) {
	c := newOrderedTestCluster(t)
	payer, payee := c.newAccount(1, 10), c.newAccount(2, 0)
	request := c.newTransaction(payer, burnMoney(payer, 3), mintMoney(payee, 3))
	first := c.submit(request)
	c.deliver(1, 2)
	c.requireCode(c.submit(newResolve(request)), meridianv1.Code_CODE_REQUEST_CLOSED)
	c.deliverAmong()
	c.requireCode(first, meridianv1.Code_CODE_REQUEST_CLOSED)
	c.requireCode(c.submit(request), meridianv1.Code_CODE_REQUEST_CLOSED)
	c.requireBalance(payee, 0)
}

func (c *testCluster) submitResolve(request *meridianv1.Request, role meridianv1.Role) Waiter {
	compiled := c.compile(newResolve(request))
	compiled.SetResolver(&meridianv1.Credential{Id: uint64(role), Name: role.String(), Role: role})
	return c.submitCommand(compiled)
}

func TestResolveOfInstanceJoinsPendingAttemptWithoutSession(t *testing.T) {
	c := newOrderedTestCluster(t)
	payer, payee := c.newAccount(1, 10), c.newAccount(2, 0)
	request := c.newTransaction(payer, burnMoney(payer, 3), mintMoney(payee, 3))
	first := c.submit(request)
	resolve := c.submitResolve(request, meridianv1.Role_ROLE_INSTANCE)
	c.deliverAmong()
	if expected := c.requireCode(first, meridianv1.Code_CODE_OK); !c.responses[resolve].EqualVT(expected) {
		t.Fatalf("response %v, expected %v", c.responses[resolve], expected)
	}
	c.requireBalance(payee, 3)
}

func TestServiceCancelsPendingAttemptAfterClosureOfInstance(t *testing.T) {
	c := newOrderedTestCluster(t)
	payer, payee := c.newAccount(1, 10), c.newAccount(2, 0)
	request := c.newTransaction(payer, burnMoney(payer, 3), mintMoney(payee, 3))
	c.requireCode(c.submitResolve(request, meridianv1.Role_ROLE_INSTANCE), meridianv1.Code_CODE_REQUEST_CLOSED)
	first := c.submit(request)
	c.requireCode(c.submitResolve(request, meridianv1.Role_ROLE_SERVICE), meridianv1.Code_CODE_REQUEST_CLOSED)
	c.deliverAmong()
	for _, waiter := range []Waiter{first, c.submit(request), c.submitResolve(request, meridianv1.Role_ROLE_INSTANCE)} {
		if closure := c.requireCode(waiter, meridianv1.Code_CODE_REQUEST_CLOSED).Error.Closure; closure.GetCredentialName() != "ROLE_SERVICE" {
			t.Errorf("closure %v, expected that of the service", closure)
		}
	}
	c.requireBalance(payee, 0)
}

func TestResolveWithoutCredentialStoresNoClosure(t *testing.T) {
	c := newTestCluster(t)
	account := c.newAccount(1, 0)
	request := c.newTransaction(account, mintMoney(account, 3))
	c.submit(newResolve(request))
	if closure := c.requireCode(c.submit(request), meridianv1.Code_CODE_REQUEST_CLOSED).Error.Closure; closure != nil {
		t.Errorf("closure %v, expected none, as in a replay of the first release's entries", closure)
	}
}

func TestClosureOnAnIdleShardHasThePresentTimestamp(t *testing.T) {
	c := newTestCluster(t)
	actor := c.newAccount(1, 1)
	c.wallTime += 1e12
	startTime := c.wallTime
	closure := c.requireResult(newResolve(c.newTransaction(actor, burnMoney(actor, 1))), meridianv1.Code_CODE_REQUEST_CLOSED)
	if closure.Timestamp < startTime {
		t.Fatalf("the closure has timestamp %d, expected at least %d", closure.Timestamp, startTime)
	}
}
