package shard

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// Only a location's shard can tell a session that was never opened from one whose fence is still on its way. A checkout under
// a session that its own shard does not know therefore has that shard as its participant, which refuses it with the cause.

// startUnknownCheckout reports whether f is such a checkout, and if so begins its attempt.
func (s *Shard) startUnknownCheckout(f *fragment) bool {
	c := &f.command
	if c.Type != command.TypeCheckout || s.entryVersion < command.EntryVersion4 || s.economy.IsSessionKnown(c.Session, c.Actor) {
		return false
	}
	if shard := s.slotMap.FindShard(command.AccountSlot(c.Session.Location)); shard != s.id {
		f.participants = append(f.participants, participant{shard: shard})
		s.startAttempt(f)
	} else {
		f.id = s.issueTransactionID()
		s.abortTransaction(f, s.clock.Value(), s.newUnknownSessionError(c.Session))
	}
	return true
}

// newUnknownSessionError returns the refusal of a checkout whose shard did not know named, a session of a local location.
func (s *Shard) newUnknownSessionError(named command.Session) *meridianv1.Error {
	switch state := s.findSession(named.Location); {
	case state != nil && named.Incarnation <= state.opened:
		return newUnavailableError("incarnation %d of location %d had not reached the account's shard", named.Incarnation, named.Location)
	case named.Incarnation <= s.identifierFloor:
		// A restore has lost it, and every later incarnation exceeds the floor.
		return newRevokedError(named.Location, named.Incarnation)
	}
	// The location may open it later, so the code must not be a fence.
	return newError(meridianv1.Code_CODE_NOT_FOUND, "incarnation %d of location %d has not been opened", named.Incarnation, named.Location)
}
