package shard

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// Only a location's shard can tell a session that was never opened from one whose opening is still on its way, and one that
// is fenced on every shard from one that may still commit on some. A checkout under a session that its own shard does not
// know, or has revoked, therefore has that shard as its participant, which refuses it with the cause.

// startUnknownCheckout reports whether f is such a checkout, and if so begins its attempt.
func (s *Shard) startUnknownCheckout(f *fragment) bool {
	c := &f.command
	if c.Type != command.TypeCheckout || s.entryVersion < command.EntryVersion4 || s.economy.DecidesCheckout(c.Session, c.Actor) {
		return false
	}
	if shard := s.slotMap.FindShard(command.AccountSlot(c.Session.Location)); shard != s.id {
		f.participants = append(f.participants, participant{shard: shard})
		s.startAttempt(f)
	} else {
		f.id = s.issueTransactionID()
		s.abortTransaction(f, s.clock.Value(), s.refuseCheckout(c))
	}
	return true
}

// refuseCheckout returns the refusal of the checkout c, whose shard did not know its session or had revoked it. Its location is local.
func (s *Shard) refuseCheckout(c *command.Command) *meridianv1.Error {
	refusal := s.newUnknownSessionError(c.Session)
	if refusal.Code == meridianv1.Code_CODE_SESSION_REVOKED && s.entryVersion >= command.EntryVersion5 {
		refusal.Account = c.Actor
	}
	return refusal
}

func (s *Shard) newUnknownSessionError(named command.Session) *meridianv1.Error {
	switch state := s.findSession(named.Location); {
	case state != nil && named.Incarnation <= state.revoked && s.entryVersion >= command.EntryVersion5:
		return state.makeResponse(sessionCall{commandType: command.TypeCheckout, location: named.Location, incarnation: named.Incarnation}, 0).Error
	case state != nil && named.Incarnation <= state.opened:
		return newUnavailableError("incarnation %d of location %d had not reached the account's shard", named.Incarnation, named.Location)
	case named.Incarnation <= s.identifierFloor:
		// A restore has lost it, and every later incarnation exceeds the floor.
		return newRevokedError(named.Location, named.Incarnation)
	}
	// The location may open it later, so the code must not be a fence.
	return newError(meridianv1.Code_CODE_NOT_FOUND, "incarnation %d of location %d has not been opened", named.Incarnation, named.Location)
}
