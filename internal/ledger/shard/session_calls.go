package shard

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// sessionCall is an executed open, a close, or the renewal or checkout of a session that is not live.
type sessionCall struct {
	commandType           command.Type
	location, incarnation uint64
	acceptsPartialFence   bool
}

func makeSessionCall(c *command.Command, incarnation uint64) sessionCall {
	return sessionCall{c.Type, c.Actor, incarnation, c.Type == command.TypeOpenSession && c.Flag}
}

// sessionWaiter is a caller that awaits the shards' confirmations. It is not replicated state.
type sessionWaiter struct {
	waiter Waiter
	call   sessionCall
	// deadlineMs is a value of sharedState.elapsedMs.
	deadlineMs uint64
}

// makeResponse returns the response to call at the shard's present timestamp. state may be nil.
//
// Neither a success nor CODE_SESSION_REVOKED precedes the fence that it implies, unless the caller accepts a partial one.
func (state *session) makeResponse(call sessionCall, timestamp int64) *meridianv1.Response {
	isLive, ended := state.isLive(call.incarnation), call.incarnation
	if isLive {
		ended = state.revoked
	}
	switch isPartialOpen := isLive && call.acceptsPartialFence; {
	case !state.isFenced(ended) && !isPartialOpen:
		refusal := newError(meridianv1.Code_CODE_UNAVAILABLE,
			"incarnation %d of location %d has ended, but may still commit on the shards %v, which have not confirmed that",
			ended, call.location, state.unconfirmed)
		refusal.RetryAfterMs = silentRetryMs
		return &meridianv1.Response{Error: refusal}
	case isLive || call.commandType == command.TypeCloseSession:
		result := state.makeResult(call.location, call.incarnation)
		if !isLive {
			result.UnconfirmedShards = nil
		}
		return &meridianv1.Response{Timestamp: timestamp, Session: result}
	}
	return &meridianv1.Response{Timestamp: timestamp, Error: newRevokedError(call.location, call.incarnation)}
}

func (state *session) makeResult(location, incarnation uint64) *meridianv1.SessionResult {
	result := &meridianv1.SessionResult{
		Session: &meridianv1.Session{Location: location, Incarnation: incarnation}, TimeoutMs: uint32(state.timeoutMs),
		FencedIncarnation: state.getFencedIncarnation(),
	}
	if !state.isFenced(state.revoked) {
		for _, shard := range state.unconfirmed {
			result.UnconfirmedShards = append(result.UnconfirmedShards, uint32(shard))
		}
	}
	return result
}

// awaitSession answers waiter, unless it is 0, as soon as call has a final response, and otherwise after confirmationTimeoutMs.
func (m *sessionManager) awaitSession(state *session, waiter Waiter, call sessionCall) {
	if added := (sessionWaiter{waiter, call, m.elapsedMs + confirmationTimeoutMs}); waiter != 0 && !m.tryAnswerSessionWaiter(state, added) {
		state.waiters = appendWaiter(state.waiters, added)
		m.table.awaited[state.location] = struct{}{}
	}
}

// answerSessionWaiters follows each confirmation, and each tick while state has waiters.
func (m *sessionManager) answerSessionWaiters(state *session) {
	state.waiters = slices.DeleteFunc(state.waiters, func(waiting sessionWaiter) bool { return m.tryAnswerSessionWaiter(state, waiting) })
	if len(state.waiters) > 0 {
		m.table.awaited[state.location] = struct{}{}
	}
}

func (m *sessionManager) tryAnswerSessionWaiter(state *session, waiting sessionWaiter) bool {
	if m.elapsedMs < waiting.deadlineMs && m.shouldDelaySessionCall(state, waiting.call) {
		return false
	}
	m.respond(waiting.waiter, state.makeResponse(waiting.call, m.clock.Value()))
	return true
}

// shouldDelaySessionCall reports whether further confirmations may soon improve the response to call.
func (m *sessionManager) shouldDelaySessionCall(state *session, call sessionCall) bool {
	if !state.isLive(call.incarnation) {
		return !state.isFenced(call.incarnation) && m.isAwaitingConfirmations(state)
	}
	// An open waits for a silent shard too, so that an instance starts as soon as an election ends. One that may
	// succeed waits only for the shards that answer, because they refuse its checkouts until they know the session.
	return !state.isFenced(state.revoked) && !call.acceptsPartialFence || m.isAwaitingConfirmations(state)
}
