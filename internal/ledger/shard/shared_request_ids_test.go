package shard

import (
	"errors"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

// sharedID is a service's payment whose request ID an instance has used for a checkout.
type sharedID struct {
	*testCluster
	payment, checkout *meridianv1.Request
	checkoutResponse  *meridianv1.Response
	payee             uint64
}

func newSharedID(t *testing.T) sharedID {
	c := newOrderedTestCluster(t)
	session := c.openSessions(1, func() uint32 { return 0 })[0]
	payer, payee := c.newAccount(1, 10), c.newAccount(2, 0)
	s := sharedID{testCluster: c, payment: c.newTransaction(payer, pay(payer, payee, 3)), checkout: c.newCheckout(payer, session, 0), payee: payee}
	s.checkout.GetAction().RequestId = s.payment.GetAction().RequestId
	s.checkoutResponse = c.execute(s.checkout)
	return s
}

func (s sharedID) submitResolveWithoutSession() Waiter {
	request := newResolve(s.payment)
	request.GetResolveRequest().WithoutSession = true
	return s.submit(request)
}

func (s sharedID) submitResolveWithSession() Waiter {
	request := newResolve(s.payment)
	request.GetResolveRequest().WithSession = true
	return s.submit(request)
}

func (s sharedID) requireResponses(expected *meridianv1.Response, waiters ...Waiter) {
	s.t.Helper()
	for index, waiter := range waiters {
		if !s.responses[waiter].EqualVT(expected) {
			s.t.Fatalf("response %v to call %d, expected %v", s.responses[waiter], index, expected)
		}
	}
}

func TestInstanceCannotUseUpRequestIDOfService(t *testing.T) {
	s := newSharedID(t)
	s.entryVersion = command.EntryVersion3
	s.requireCode(s.submit(s.payment), meridianv1.Code_CODE_REQUEST_ID_CONFLICT)
	s.entryVersion = EntryVersion
	pending := s.submit(s.payment)
	s.requireResponses(s.checkoutResponse, s.submitResolve(s.payment, meridianv1.Role_ROLE_INSTANCE))
	s.deliverAmong()
	paid := s.requireCode(pending, meridianv1.Code_CODE_OK)
	s.requireResponses(paid, s.submit(s.payment), s.submitResolve(s.payment, meridianv1.Role_ROLE_SERVICE), s.submitResolveWithoutSession())
	s.requireResponses(s.checkoutResponse, s.submit(s.checkout), s.submitResolve(s.payment, meridianv1.Role_ROLE_INSTANCE), s.submitResolveWithSession())
	s.payment.GetAction().GetTransaction().Operations[0].GetPay().Amount++
	s.requireCode(s.submit(s.payment), meridianv1.Code_CODE_REQUEST_ID_CONFLICT)
	s.requireBalance(s.payee, 3)
}

func TestNothingCommitsUnderSharedRequestIDAfterResolveOfService(t *testing.T) {
	for name, resolve := range map[string]func(sharedID){
		"that states no origin": func(s sharedID) {
			for range 2 {
				s.requireCode(s.submitResolve(s.payment, meridianv1.Role_ROLE_SERVICE), meridianv1.Code_CODE_REQUEST_ID_CONFLICT)
				s.requireResponses(s.checkoutResponse, s.submitResolveWithSession())
			}
		},
		"without session": func(s sharedID) { s.requireCode(s.submitResolveWithoutSession(), meridianv1.Code_CODE_REQUEST_CLOSED) },
		"while the payment is pending": func(s sharedID) {
			s.submit(s.payment)
			for range 2 {
				s.requireCode(s.submitResolve(s.payment, meridianv1.Role_ROLE_SERVICE), meridianv1.Code_CODE_REQUEST_CLOSED)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSharedID(t)
			resolve(s)
			s.deliverAmong()
			s.requireCode(s.submit(s.payment), meridianv1.Code_CODE_REQUEST_CLOSED)
			s.requireResponses(s.checkoutResponse, s.submit(s.checkout), s.submitResolve(s.payment, meridianv1.Role_ROLE_INSTANCE))
			s.requireBalance(s.payee, 0)
		})
	}
}

// The list is part of the fingerprint, although it has no effect without a session.
func TestRetryOfServiceWithOtherSharedAccountsDoesNotCommit(t *testing.T) {
	i := newTestInstance(t)
	wallet, forbidden := i.newAccount(1, 10), i.newAccount(1, 10)
	allow := &meridianv1.SetDrawLocations{Account: wallet, Locations: []*meridianv1.LocationRange{{First: i.session.Location, Last: i.session.Location}}}
	i.execute(i.newTransaction(wallet, &meridianv1.Operation{Body: &meridianv1.Operation_SetDrawLocations{SetDrawLocations: allow}}))
	drawAndRetry := func(account uint64, expected meridianv1.Code) {
		draw := withLease(i.newTransaction(i.player, pay(account, i.player, 3)), i.session, 1)
		action := draw.GetAction()
		action.GetTransaction().SharedAccounts = []uint64{account}
		i.requireCode(i.submit(draw), expected)
		i.entryVersion, action.Session, action.Leases = EntryVersion, nil, nil
		i.requireCode(i.submit(draw), expected)
		for _, accounts := range [][]uint64{nil, {account, i.other}} {
			action.GetTransaction().SharedAccounts = accounts
			i.requireCode(i.submit(draw), meridianv1.Code_CODE_REQUEST_ID_CONFLICT)
		}
	}
	drawAndRetry(wallet, meridianv1.Code_CODE_OK)
	i.entryVersion = command.EntryVersion3
	drawAndRetry(wallet, meridianv1.Code_CODE_OK)
	drawAndRetry(forbidden, meridianv1.Code_CODE_DRAW_NOT_ALLOWED)
	i.requireBalance(i.player, 16)
}

func TestKnownIssueInstanceUsesUpRequestIDWithActionOfSameType(t *testing.T) {
	i := newTestInstance(t)
	loot, grant := i.newLoot(), i.newTransaction(i.player, mintMoney(i.player, 5))
	loot.GetAction().RequestId = grant.GetAction().RequestId
	i.execute(loot)
	var violation error
	if refusal := i.responses[i.submit(grant)].Error; refusal.GetCode() == meridianv1.Code_CODE_REQUEST_ID_CONFLICT {
		violation = errors.New(refusal.Message)
	}
	knownissue.ExpectFailure(t, violation)
}

func TestStoredResultOfSessionPrecedesPendingActionOfService(t *testing.T) {
	s := newSharedID(t)
	pending := s.submit(s.payment)
	s.requireResponses(s.checkoutResponse, s.submit(s.checkout))
	instanceCopy := withLease(s.payment.CloneVT(), s.checkout.GetAction().Session, s.checkoutResponse.Action.Epoch)
	copyWaiter := s.submit(instanceCopy)
	s.deliverAmong()
	s.requireCode(pending, meridianv1.Code_CODE_OK)
	s.requireCode(copyWaiter, meridianv1.Code_CODE_REQUEST_ID_CONFLICT)
	s.requireCode(s.submit(instanceCopy), meridianv1.Code_CODE_REQUEST_ID_CONFLICT)
}

func TestRetryOfOpenSessionIgnoresPendingActionOfService(t *testing.T) {
	c := newOrderedTestCluster(t)
	location, payee := c.newAccount(1, 10), c.newAccount(2, 0)
	opening, payment := c.newOpenSession(location), c.newTransaction(location, pay(location, payee, 3))
	payment.GetAction().RequestId = opening.GetOpenSession().RequestId
	c.execute(opening)
	c.requirePending(c.submit(payment))
	c.requireCode(c.submit(opening), meridianv1.Code_CODE_OK)
}
