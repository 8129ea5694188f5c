package client

import (
	"bytes"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// maxSessionIDCount is the size of one generation of sessionIDSet.
const maxSessionIDCount = 1 << 16

// determineOutcome returns what the final code of a call proves. failure is nil unless a node sent an error.
// Only successes and 4xx codes are stored under the request ID. Any other code describes one attempt, so it is a
// rejection only if it also rules out every other copy of the request.
func (c *Client) determineOutcome(ended *call, code meridianv1.Code, failure *meridianv1.Error) Outcome {
	class := getCodeClass(code)
	isRejected := false
	switch {
	case class == classSuccess:
		return OutcomeCommitted
	case class == classNoResult || class > classRejected:
	case ended.kind == kindRead || ended.isRenewal:
		isRejected = true
	case ended.kind == kindResolve:
		isRejected = class == classRejected && (!failure.GetClosure().GetSessionsOnly() || c.isSentWithSession(ended.getRequestKey()))
	case class == classRejected:
		isRejected = true
	case ended.hasCallerID: // A copy may exist with another body, lease or credential.
	case class == classFenced && ended.kind == kindSession && ended.hasSession: // An open_session has committed, and its session has ended.
	case class == classFenced:
		// Every copy names the same lease. One that has been granted never becomes live again.
		isRejected = findStaleLease(ended.decodeRequest(), failure).GetEpoch() <= failure.GetCurrentEpoch()
	default: // Even the same bytes can be valid on another node, which has another release or knows another cluster version.
		isRejected = ended.countCopies(code) <= 1
	}
	if isRejected {
		return OutcomeRejected
	}
	return OutcomeUnknown
}

// countCopies returns the number of attempts, including the one that code refused. A refusal of the
// credential ends a connection, not an attempt, so all the attempts that were sent may have passed.
func (c *call) countCopies(code meridianv1.Code) int {
	if code == meridianv1.Code_CODE_UNAUTHENTICATED {
		return c.attemptCount + 1
	}
	return c.attemptCount
}

func (c *call) decodeRequest() *meridianv1.Request {
	request := &meridianv1.Request{}
	_ = request.UnmarshalVT(c.request) // The client has encoded it.
	return request
}

// findStaleLease returns the lease of request that failure refuses with code 300, or nil.
func findStaleLease(request *meridianv1.Request, failure *meridianv1.Error) *meridianv1.Lease {
	for _, lease := range request.GetAction().GetLeases() {
		if failure.GetCode() == meridianv1.Code_CODE_STALE_LEASE && lease.GetAccount() == failure.Account {
			return lease
		}
	}
	return nil
}

// requestKey identifies an action or an open_session.
type requestKey struct {
	actor     uint64
	requestID string
}

// getRequestKey returns the key that the call uses or resolves.
func (c *call) getRequestKey() requestKey {
	switch body := c.decodeRequest().Body.(type) {
	case *meridianv1.Request_Action:
		return requestKey{body.Action.GetActor(), string(body.Action.GetRequestId())}
	case *meridianv1.Request_OpenSession:
		return requestKey{body.OpenSession.GetLocation(), string(body.OpenSession.GetRequestId())}
	case *meridianv1.Request_ResolveRequest:
		return requestKey{body.ResolveRequest.GetActor(), string(body.ResolveRequest.GetRequestId())}
	}
	return requestKey{}
}

// sessionIDSet holds the keys of the latest calls with hasSession that ended without a stored result.
type sessionIDSet struct{ current, previous map[requestKey]bool }

func (s *sessionIDSet) addKey(key requestKey) {
	if s.current == nil || len(s.current) >= maxSessionIDCount {
		s.current, s.previous = map[requestKey]bool{}, s.current
	}
	s.current[key] = true
}

// isSentWithSession reports whether this client sent the request of key in a form that an instance's closure stops.
// Any other may be a service's, which can still commit.
func (c *Client) isSentWithSession(key requestKey) bool {
	return c.sessionIDs.hasKey(key) || c.hasPendingCall(key, func(pending *call) bool { return pending.hasSession })
}

// hasPendingCall reports whether a pending call that isSelected accepts uses key.
func (c *Client) hasPendingCall(key requestKey, isSelected func(*call) bool) bool {
	requestID := []byte(key.requestID)
	for pending := range c.table.iteratePending {
		if isSelected(pending) && bytes.Contains(pending.request, requestID) && pending.getRequestKey() == key {
			return true
		}
	}
	return false
}

func (s *sessionIDSet) hasKey(key requestKey) bool { return s.current[key] || s.previous[key] }
