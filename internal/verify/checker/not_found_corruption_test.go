package checker_test

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/verify/checker"
)

const lookupActor, lateLocation = 7101, 7102

func (r *scenarioRun) sendLookup(name string, expectedCode meridianv1.Code, actor uint64, requestID []byte, transactionID uint64) *meridianv1.TransactionRecord {
	r.t.Helper()
	lookup := &meridianv1.GetTransaction{Actor: actor, RequestId: requestID, TransactionId: transactionID}
	return r.send(name, expectedCode, &meridianv1.Request{Body: &meridianv1.Request_GetTransaction{GetTransaction: lookup}}).GetTransaction()
}

// sendNotFoundCalls sends a checkout before and after the opening of its session, and lookups by transaction ID.
func (r *scenarioRun) sendNotFoundCalls() {
	const codeOK, codeNotFound = meridianv1.Code_CODE_OK, meridianv1.Code_CODE_NOT_FOUND
	session := &meridianv1.Session{Location: lateLocation, Incarnation: 1}
	r.send("early checkout", codeNotFound, setSession(session, client.NewCheckout(lookupActor, &meridianv1.Checkout{})))
	open := &meridianv1.OpenSession{Location: lateLocation, RequestId: client.NewRequestID(), TimeoutMs: 3_600_000}
	r.send("late open", codeOK, &meridianv1.Request{Body: &meridianv1.Request_OpenSession{OpenSession: open}})
	r.sendLookup("open by ID", codeOK, lateLocation, open.RequestId, r.sendLookup("open lookup", codeOK, lateLocation, open.RequestId, 0).TransactionId)
	r.sendAs("instance", "open resolution", codeOK, client.NewResolve(lateLocation, open.RequestId))
	sharedOpen := &meridianv1.OpenSession{Location: lateLocation + 1, RequestId: client.NewRequestID(), TimeoutMs: 3_600_000}
	r.send("open with a shared ID", codeOK, &meridianv1.Request{Body: &meridianv1.Request_OpenSession{OpenSession: sharedOpen}})
	r.sendAs("instance", "resolution of the open with a shared ID", codeOK, client.NewResolve(sharedOpen.Location, sharedOpen.RequestId))
	r.commit("mint with the ID of an open", setRequestID(sharedOpen.RequestId, newMoneyMint(sharedOpen.Location, 1)))
	sendConflictingCheckout := func(name string, reused *meridianv1.OpenSession) {
		r.send(name, meridianv1.Code_CODE_REQUEST_ID_CONFLICT, setRequestID(reused.RequestId, setSession(session, client.NewCheckout(reused.Location, &meridianv1.Checkout{}))))
	}
	sendConflictingCheckout("checkout with the ID of an open", open)
	sendConflictingCheckout("checkout with the ID of an open and a mint", sharedOpen)

	checkout, mint := setSession(session, client.NewCheckout(lookupActor, &meridianv1.Checkout{})), newMoneyMint(lookupActor, 1)
	checkoutID := r.commit("late checkout", checkout).TransactionId
	sharedID := checkout.GetAction().RequestId
	r.sendAs("instance", "checkout resolution", codeOK, client.NewResolve(lookupActor, sharedID))
	mint.GetAction().RequestId = sharedID
	mintID := r.commit("mint with a shared ID", mint).TransactionId
	r.sendLookup("checkout by ID", codeOK, lookupActor, sharedID, checkoutID)
	r.sendLookup("mint by ID", codeOK, lookupActor, sharedID, mintID)

	overdraft := newPayment(lookupActor, buyer, 2)
	r.send("overdraft for a lookup", meridianv1.Code_CODE_INSUFFICIENT_FUNDS, overdraft)
	rejectedID := overdraft.GetAction().RequestId
	r.sendLookup("rejection by ID", codeOK, lookupActor, rejectedID, r.sendLookup("rejection lookup", codeOK, lookupActor, rejectedID, 0).TransactionId)
	r.sendLookup("ID of another request", codeNotFound, lookupActor, rejectedID, mintID)
}

// overlapCall makes the call name start together with the call earlier.
func (s *scenario) overlapCall(name, earlier string) {
	request, _ := s.getEvents(name)
	earlierRequest, _ := s.getEvents(earlier)
	request.Time = earlierRequest.Time
}

// setWithoutSession sets that field in the ResolveRequest of the call name, and returns its request event.
func (s *scenario) setWithoutSession(name string) *meridianv1.ClientEvent {
	request, _ := s.getEvents(name)
	request.Request.GetResolveRequest().WithoutSession = true
	return request
}

var notFoundCorruptions = []corruption{
	{name: "an instance sets without_session", apply: func(s *scenario) {
		s.setWithoutSession("checkout resolution")
		s.setWithoutSession("resolution of the open with a shared ID")
	}},
	{name: "an instance with without_session gets a result that the history lacks", expected: checker.PromiseDurability, isOnlyPromise: true, apply: func(s *scenario) {
		s.setWithoutSession("checkout resolution")
		s.getResponse("checkout resolution").Action.TransactionId++
	}},
	{name: "an instance with without_session gets another epoch", expected: checker.PromiseDurability, isOnlyPromise: true, apply: func(s *scenario) {
		s.setWithoutSession("checkout resolution")
		s.getResponse("checkout resolution").Action.Epoch++
	}},
	{name: "a service with without_session gets the result of a session", expected: checker.PromiseDurability, apply: func(s *scenario) {
		s.setWithoutSession("checkout resolution").Role = meridianv1.Role_ROLE_SERVICE
	}},
	{name: "a resolution of a shared ID returns a result that the history lacks", expected: checker.PromiseDurability, isOnlyPromise: true, apply: func(s *scenario) {
		s.getResponse("checkout resolution").Action.TransactionId++
	}},
	{name: "a checkout with the ID of a resolved open times out", apply: func(s *scenario) {
		s.setCode("checkout with the ID of an open", meridianv1.Code_CODE_DEADLINE_EXCEEDED)
		s.setCode("checkout with the ID of an open and a mint", meridianv1.Code_CODE_DEADLINE_EXCEEDED)
	}},
	{name: "the resolution of a checkout with a timeout is not in the history", expected: checker.PromiseDurability, isOnlyPromise: true, apply: func(s *scenario) {
		s.setCode("checkout with the ID of an open", meridianv1.Code_CODE_DEADLINE_EXCEEDED)
		s.getResponse("open resolution").Action.TransactionId++
	}},
	{name: "a resolution of an open returns another incarnation", expected: checker.PromiseDurability, isOnlyPromise: true, apply: func(s *scenario) {
		s.getResponse("open resolution").Action.Epoch++
	}},
	{name: "a resolution returns an open that the history lacks", expected: checker.PromiseDurability, isOnlyPromise: true, apply: func(s *scenario) {
		s.getResponse("open resolution").Action.TransactionId++
	}},
	{name: "a lookup returns the other result of its request ID", expected: checker.PromiseHistory, isOnlyPromise: true, apply: func(s *scenario) {
		s.getResponse("checkout by ID").Transaction = s.getResponse("mint by ID").Transaction
	}},
	{name: "a lookup returns a rejection with another transaction ID", expected: checker.PromiseHistory, isOnlyPromise: true, apply: func(s *scenario) {
		s.getResponse("rejection by ID").Transaction.TransactionId++
	}},
	{name: "a lookup by ID lacks an effect", expected: checker.PromiseHistory, isOnlyPromise: true, apply: func(s *scenario) {
		s.getResponse("mint by ID").Transaction.Effects = nil
	}},
	{name: "a lookup by ID returns a commit that the history lacks", expected: checker.PromiseDurability, isOnlyPromise: true, apply: func(s *scenario) {
		s.getResponse("rejection by ID").Transaction.Error = nil
	}},
	{name: "a lookup by ID misses an acknowledged transaction", expected: checker.PromiseDurability, isOnlyPromise: true, apply: func(s *scenario) {
		s.setCode("checkout by ID", meridianv1.Code_CODE_NOT_FOUND)
	}},
	{name: "a lookup by ID misses a concurrent transaction", apply: func(s *scenario) {
		s.setCode("mint by ID", meridianv1.Code_CODE_NOT_FOUND)
		s.overlapCall("mint by ID", "mint with a shared ID")
	}},
	{name: "a checkout misses an acknowledged session", expected: checker.PromiseDurability, isOnlyPromise: true, apply: func(s *scenario) {
		s.delayCall("early checkout", "late open")
	}},
	{name: "a checkout misses a concurrently opened session", apply: func(s *scenario) {
		s.delayCall("early checkout", "late open")
		s.overlapCall("early checkout", "late open")
	}},
}
