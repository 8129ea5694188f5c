package shard

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// Only a location's shard can tell a session that was never opened from one whose opening is still on its way, and one that
// is fenced on every shard from one that may still commit on some. A checkout under a session that its own shard does not
// know, or has revoked, therefore has that shard as its participant, which refuses it with the cause.

// startUnknownCheckout reports whether f is such a checkout, and if so begins its attempt.
func (t *transactionProtocol) startUnknownCheckout(f *fragment) bool {
	c := &f.command
	if c.Type != command.TypeCheckout || t.entryVersion < command.EntryVersion4 || t.economy.DecidesCheckout(c.Session, c.Actor) {
		return false
	}
	if shard := t.slotMap.FindShard(command.AccountSlot(c.Session.Location)); shard != t.id {
		f.participants = append(f.participants, participant{shard: shard})
		t.startAttempt(f)
	} else {
		f.id = t.issueTransactionID()
		t.abortTransaction(f, t.clock.Value(), t.sessions.refuseCheckout(c))
	}
	return true
}

// refuseCheckout returns the refusal of the checkout c, whose shard did not know its session or had revoked it. Its location is local.
func (m *sessionManager) refuseCheckout(c *command.Command) *meridianv1.Error {
	refusal := m.newUnknownSessionError(c.Session)
	if refusal.Code == meridianv1.Code_CODE_SESSION_REVOKED && m.entryVersion >= command.EntryVersion5 {
		refusal.Account = c.Actor
	}
	return refusal
}

func (m *sessionManager) newUnknownSessionError(named command.Session) *meridianv1.Error {
	switch state := m.findSession(named.Location); {
	case state != nil && named.Incarnation <= state.revoked && m.entryVersion >= command.EntryVersion5:
		return state.makeResponse(sessionCall{commandType: command.TypeCheckout, location: named.Location, incarnation: named.Incarnation}, 0).Error
	case state != nil && named.Incarnation <= state.opened:
		return newUnavailableError("incarnation %d of location %d had not reached the account's shard", named.Incarnation, named.Location)
	case named.Incarnation <= m.identifierFloor:
		// A restore has lost it, and every later incarnation exceeds the floor.
		return newRevokedError(named.Location, named.Incarnation)
	}
	// The location may open it later, so the code must not be a fence.
	return newError(meridianv1.Code_CODE_NOT_FOUND, "incarnation %d of location %d has not been opened", named.Incarnation, named.Location)
}
