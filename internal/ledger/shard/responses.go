package shard

import (
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func newError(code meridianv1.Code, format string, arguments ...any) *meridianv1.Error {
	return &meridianv1.Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func newUnavailableError(format string, arguments ...any) *meridianv1.Error {
	refusal := newError(meridianv1.Code_CODE_UNAVAILABLE, format, arguments...)
	refusal.RetryAfterMs = unavailableRetryMs
	return refusal
}

func newOverloadedError(format string, arguments ...any) *meridianv1.Error {
	refusal := newError(meridianv1.Code_CODE_OVERLOADED, format, arguments...)
	refusal.RetryAfterMs = overloadedRetryMs
	return refusal
}

// isRetryable reports whether code means that an attempt ended with no result.
func isRetryable(code meridianv1.Code) bool { return code/100 == 2 }

// isFenced reports whether code is final only for the lease or session of the attempt.
func isFenced(code meridianv1.Code) bool { return code/100 == 3 }

// isFinal reports whether code is stored under the request ID.
func isFinal(code meridianv1.Code) bool { return code/100 == 4 }

// beginResponse returns an empty response that the next call reuses.
func (s *sharedState) beginResponse(timestamp int64) *meridianv1.Response {
	s.scratch.response = meridianv1.Response{Timestamp: timestamp}
	return &s.scratch.response
}

// beginActionResult returns an empty result that the next call reuses.
func (s *sharedState) beginActionResult(transactionID uint64) *meridianv1.ActionResult {
	result := &s.scratch.actionResult
	*result = meridianv1.ActionResult{TransactionId: transactionID, CreatedItemIds: result.CreatedItemIds[:0]}
	return result
}

func (s *sharedState) respond(waiter Waiter, response *meridianv1.Response) {
	if waiter != 0 {
		s.observer.Respond(waiter, response)
	}
}

func (s *sharedState) respondWithError(waiter Waiter, timestamp int64, refusal *meridianv1.Error) {
	response := s.beginResponse(timestamp)
	response.Error = refusal
	s.respond(waiter, response)
}

// respondToAll answers the caller of an attempt and those who joined it.
func (s *sharedState) respondToAll(f *fragment, response *meridianv1.Response) {
	s.respond(f.waiter, response)
	code := response.Error.GetCode()
	if len(f.joiners) > 0 && (isFenced(code) || code == meridianv1.Code_CODE_NOT_FOUND || response.Error.GetClosure().GetSessionsOnly()) {
		// A joiner may name another lease or session, or have no session, and then none of those results applies to it.
		response.Error = newUnavailableError("the attempt of request_id %x that this copy joined was fenced, or closed by an instance", f.command.RequestID)
	}
	for _, joiner := range f.joiners {
		s.respond(joiner, response)
	}
}
