package shard

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// The service's calls join a handoff. It is declined, and an instance cancels the attempt that replaces it.
func TestClosureOfInstanceDoesNotAnswerJoinedCallsOfService(t *testing.T) {
	i := newTestInstance(t)
	i.submit(newRead(i.other, i.newAccount(3, 0)))
	withoutSession := i.newTransaction(i.player, pay(i.player, i.other, 1))
	original := i.submit(withLease(withoutSession, i.session, 1))
	joiners := []Waiter{i.submitResolve(withoutSession, meridianv1.Role_ROLE_SERVICE), i.submit(withoutSession)}
	i.deliver(1, 2, 1)
	i.requireCode(i.submitResolve(withoutSession, meridianv1.Role_ROLE_INSTANCE), meridianv1.Code_CODE_REQUEST_CLOSED)
	i.requireCode(original, meridianv1.Code_CODE_REQUEST_CLOSED)
	for _, joiner := range joiners {
		i.requireCode(joiner, meridianv1.Code_CODE_UNAVAILABLE)
	}
	i.deliverAmong()
	i.execute(withoutSession)
	i.requireBalance(i.other, 1)
}
