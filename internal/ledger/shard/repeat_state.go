package shard

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// RepeatState is a copy of the state on which the response to a repeated OpenSession, freeze or publication depends, besides
// its records. With the zero value, those repeats must be executed.
type RepeatState struct {
	// isFreezeSettled and isSessionSettled are true if the response to such a repeat needs neither a change nor a short wait.
	isFreezeSettled, isSessionSettled bool
	timestamp                         int64
	enforcedCatalogVersion            uint64
	// session is nil unless the actor is a location in the sessionTable.
	session *session
}

// CaptureRepeatState returns the present RepeatState for c. It does not change the shard.
func (s *Shard) CaptureRepeatState(c *command.Command) RepeatState {
	captured := RepeatState{timestamp: s.clock.Value(), enforcedCatalogVersion: s.catalogs.enforcedVersion}
	switch {
	case s.fragments.attempts.Get(getRequestKey(c)) != nil:
	case c.Type == command.TypeOpenSession:
		captured.isSessionSettled = true
		if state := s.sessions.table.byLocation[c.Actor]; state != nil {
			copied := *state
			copied.unconfirmed, copied.waiters = slices.Clone(state.unconfirmed), nil
			endsOpening := state.isOpening && c.Flag
			captured.session, captured.isSessionSettled = &copied, !s.sessions.isAwaitingConfirmations(state) && !endsOpening
		}
	default:
		captured.isFreezeSettled = s.freezes.jobs.byKey[getCancellationKey(c.Actor)] == nil
	}
	return captured
}

// MakeResponse returns the response to c at the instant when r was captured, given the records that its
// request ID had then, the latest first. It returns nil if c must be executed.
func (r RepeatState) MakeResponse(c *command.Command, records []*meridianv1.TransactionRecord) *meridianv1.Response {
	isOpen := c.Type == command.TypeOpenSession
	if isOpen && !r.isSessionSettled || !isOpen && !r.isFreezeSettled && slices.ContainsFunc(records, IsFreezeRecord) {
		return nil
	}
	if slices.ContainsFunc(records, func(record *meridianv1.TransactionRecord) bool {
		return findPublishedVersion(record) > r.enforcedCatalogVersion
	}) {
		return nil
	}
	stored := MakeStoredResponse(c, records)
	if !isOpen || stored == nil || stored.Error != nil {
		return stored
	}
	return r.session.makeResponse(makeSessionCall(c, stored.Action.GetEpoch()), r.timestamp)
}
