package economy

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy/paged"
)

// A draw is an instance's use of an account whose lease it does not name. The actor's lease fences it, and its
// items follow the rules for a service. It holds the account with holdsUse, so a change of the draw locations,
// which holds the account exclusively, waits for the draws that were checked against the old ones.

// getDrawLocations returns a value that is valid until the account changes.
func (a account) getDrawLocations() command.DrawLocations {
	return a.getEntry(paged.Key{High: drawLocationsKey}).Attributes
}

// checkDraw checks a leg that a transaction with a session uses without its lease.
func (v *evaluator) checkDraw(local *leg) *meridianv1.Error {
	if location := v.command.Session.Location; !local.account.getDrawLocations().Contains(location) {
		return newAccountError(meridianv1.Code_CODE_DRAW_NOT_ALLOWED, local.accountID, "its draw locations do not include location %d", location)
	}
	return nil
}

func (m *committer) commitDrawLocations(shared account, locations command.DrawLocations) {
	if key := (paged.Key{High: drawLocationsKey}); len(locations) == 0 {
		shared.deleteEntry(key)
	} else {
		shared.setEntry(paged.Record{Key: key, Amount: 1, Version: 1, Attributes: locations})
	}
	m.effects.Add(meridianv1.EffectType_EFFECT_TYPE_DRAW_LOCATIONS_SET, shared.id).Locations = locations.ListRanges()
}
