package shard

import (
	"cmp"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// maxJoinerCount bounds the callers of one attempt. An older one is left to its own deadline.
const maxJoinerCount = 8

// requestResolver finds the pending attempt or the stored result of a request ID, and closes an ID that has neither.
type requestResolver struct {
	*sharedState
	transactions *transactionProtocol
	fragments    *fragmentTable
	peers        *peerMonitor
	freezes      *freezeManager
	catalogs     *catalogManager
}

// answerDuplicate handles an action whose request ID has a result or a pending attempt, and reports
// whether it had. The ID is checked before the lease, so a retry under any lease gets the result.
func (r *requestResolver) answerDuplicate(c *command.Command, waiter Waiter) bool {
	if attempt := r.findAttempt(c); attempt != nil {
		if attempt.command.Fingerprint == c.Fingerprint {
			r.joinAttempt(attempt, waiter)
		} else {
			// The attempt may end with no result, so the conflict is not yet permanent.
			r.respondWithError(waiter, 0, newUnavailableError("request_id %x has a pending attempt with another body", c.RequestID))
		}
		return true
	}
	record := r.findStoredResult(c)
	if record != nil {
		r.respondWithRecord(waiter, record)
	}
	return record != nil
}

// findAttempt returns the pending attempt under the request ID of c, or nil. It also returns nil if a session's record
// answers c: only an action without a session can be pending beside that record, and its result will not apply to c.
func (r *requestResolver) findAttempt(c *command.Command) *fragment {
	attempt := r.fragments.attempts.Get(getRequestKey(c))
	if attempt == nil || attempt.command.IsSessionRequest() {
		return attempt
	}
	if record := c.SelectRecord(r.history.FindRequest(c.Actor, c.RequestID)); record != nil && command.IsSessionRecord(record) {
		return nil
	}
	return attempt
}

// findStoredResult returns the record that answers c, or nil if c must be executed.
func (r *requestResolver) findStoredResult(c *command.Command) *meridianv1.TransactionRecord {
	return r.selectStoredResult(c, r.history.FindRequest(c.Actor, c.RequestID))
}

func (r *requestResolver) selectStoredResult(c *command.Command, records []*meridianv1.TransactionRecord) *meridianv1.TransactionRecord {
	if r.entryVersion < command.EntryVersion4 && len(records) > 0 {
		return matchRecord(c, records[0])
	}
	return matchRecord(c, c.SelectRecord(records))
}

// MakeStoredResponse returns the response to the action or the ResolveRequest c, given the records of
// its request ID, the latest first. It returns nil if c must be executed.
func MakeStoredResponse(c *command.Command, records []*meridianv1.TransactionRecord) *meridianv1.Response {
	record := matchRecord(c, c.SelectRecord(records))
	if record == nil {
		return nil
	}
	return &meridianv1.Response{Timestamp: record.Timestamp, Action: record.Result, Error: record.Error}
}

// matchRecord returns record if it answers c, and nil if it does not apply to c. If it is of another
// body, it returns a record that holds only the conflict.
func matchRecord(c *command.Command, record *meridianv1.TransactionRecord) *meridianv1.TransactionRecord {
	if record == nil || c.IsExemptFrom(record.Error.GetClosure()) {
		return nil
	}
	if c.Type == command.TypeResolve && !c.IsSessionRequest() && !c.IsWithSession && command.IsSessionRecord(record) {
		return &meridianv1.TransactionRecord{Error: newError(meridianv1.Code_CODE_REQUEST_ID_CONFLICT,
			"request_id %x of actor %d was used with a session: set with_session for that result; an action without a session gets its own when it is submitted again",
			c.RequestID, c.Actor)}
	}
	// Before command.EntryVersion4, an OpenSession had no fingerprint.
	hasEqualBody := record.Fingerprint == c.Fingerprint || record.Fingerprint == 0 && c.Type == command.TypeOpenSession
	if c.Type == command.TypeResolve || hasEqualBody || record.Error.GetCode() == meridianv1.Code_CODE_REQUEST_CLOSED {
		return record
	}
	return &meridianv1.TransactionRecord{Error: newError(meridianv1.Code_CODE_REQUEST_ID_CONFLICT,
		"request_id %x of actor %d was used with another body", c.RequestID, c.Actor)}
}

func (r *requestResolver) joinAttempt(attempt *fragment, waiter Waiter) {
	if waiter == 0 {
		return
	}
	if refusal := r.peers.findSilentPeer(attempt); refusal != nil {
		r.respondWithError(waiter, 0, refusal)
		return
	}
	attempt.joiners = appendWaiter(attempt.joiners, waiter)
}

func appendWaiter[Element any](waiters []Element, waiter Element) []Element {
	if len(waiters) == maxJoinerCount {
		waiters = waiters[1:]
	}
	return append(waiters, waiter)
}

// resolveRequest responds with the request's result, or else closes its ID. A pending attempt is
// cancelled, unless another shard has the decision or the closure does not apply to it.
func (r *requestResolver) resolveRequest(c *command.Command, waiter Waiter) {
	attempt, closure := r.findAttempt(c), c.MakeClosure()
	records := r.history.FindRequest(c.Actor, c.RequestID)
	switch stored := r.selectStoredResult(c, records); {
	case stored != nil && attempt == nil:
		r.respondWithRecord(waiter, stored)
		return
	case attempt == nil:
	case attempt.handedOff && attempt.command.IsSessionRequest() && !c.IsSessionRequest():
		// Its result would not close the ID for the actions without a session.
		r.respondWithError(waiter, 0, cmp.Or(r.peers.findSilentPeer(attempt), newUnavailableError("request_id %x has a pending attempt with a session", c.RequestID)))
		return
	case attempt.handedOff || attempt.command.IsExemptFrom(closure):
		r.joinAttempt(attempt, waiter)
		return
	}
	closed := newError(meridianv1.Code_CODE_REQUEST_CLOSED, "request_id %x of actor %d was closed by ResolveRequest", c.RequestID, c.Actor)
	closed.Closure = closure
	timestamp := r.clock.Value()
	if r.entryVersion >= command.EntryVersion9 {
		// The clock of an idle shard stands still.
		timestamp = r.clock.IssueTimestamp()
	}
	if attempt != nil {
		r.transactions.abortTransaction(attempt, timestamp, closed)
	} else {
		r.storeRejection(c, r.issueTransactionID(), timestamp, closed)
	}
	if attempt == nil && len(records) > 0 && command.IsSessionRecord(records[0]) && !c.IsWithoutSession {
		r.respondWithRecord(waiter, matchRecord(c, records[0]))
	} else {
		r.respondWithError(waiter, timestamp, closed)
	}
}

// storeRejection makes a rejection final, so that a delayed copy of the request cannot commit.
func (r *requestResolver) storeRejection(c *command.Command, transactionID uint64, timestamp int64, rejection *meridianv1.Error) {
	record := r.beginCoordinatorRecord(c, transactionID, timestamp)
	record.Error = rejection
	r.history.Append(record)
	r.counters.RejectedCount++
}

func (r *requestResolver) respondWithRecord(waiter Waiter, record *meridianv1.TransactionRecord) {
	if r.freezes.holdStoredResponse(waiter, record) || r.catalogs.holdStoredResponse(waiter, record) {
		return
	}
	response := r.beginResponse(record.Timestamp)
	response.Action, response.Error = record.Result, record.Error
	r.respond(waiter, response)
}
