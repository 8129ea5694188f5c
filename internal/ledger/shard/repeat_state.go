package shard

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// RepeatState is a copy of the state on which the response to a repeated OpenSession or freeze depends, besides
// its records. With the zero value, those repeats must be executed.
type RepeatState struct {
	// isFreezeSettled and isSessionSettled are true if the execution of such a repeat would respond at once.
	isFreezeSettled, isSessionSettled bool
	timestamp                         int64
	// LiveSession is nil unless the actor is a location with a live session.
	LiveSession *meridianv1.SessionResult
}

// CaptureRepeatState returns the present RepeatState for c. It does not change the shard.
func (s *Shard) CaptureRepeatState(c *command.Command) RepeatState {
	captured := RepeatState{timestamp: s.clock.Value()}
	switch {
	case s.attempts.Get(getRequestKey(c)) != nil:
	case c.Type == command.TypeOpenSession:
		state := s.sessions.byLocation[c.Actor]
		if state != nil && state.isLive(state.opened) {
			captured.LiveSession = state.makeResult(c.Actor, state.opened)
		}
		captured.isSessionSettled = captured.LiveSession == nil || !s.isAwaitingConfirmations(state)
	default:
		captured.isFreezeSettled = s.freezeJobs.byKey[getCancellationKey(c.Actor)] == nil
	}
	return captured
}

// MakeResponse returns what the execution of c would have responded when r was captured, given the records that its
// request ID had at that instant, the latest first. It returns nil if c must be executed.
func (r RepeatState) MakeResponse(c *command.Command, records []*meridianv1.TransactionRecord) *meridianv1.Response {
	isOpen := c.Type == command.TypeOpenSession
	if isOpen && !r.isSessionSettled || !isOpen && !r.isFreezeSettled && slices.ContainsFunc(records, IsFreezeRecord) {
		return nil
	}
	stored := MakeStoredResponse(c, records)
	if !isOpen || stored == nil || stored.Error != nil {
		return stored
	}
	if incarnation := stored.Action.GetEpoch(); r.LiveSession == nil || r.LiveSession.Session.Incarnation != incarnation {
		return &meridianv1.Response{Timestamp: r.timestamp, Error: newRevokedError(c.Actor, incarnation)}
	}
	return &meridianv1.Response{Timestamp: r.timestamp, Session: r.LiveSession}
}
