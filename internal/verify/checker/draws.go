package checker

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// hashLocations depends on the order of ranges, and is 0 for none.
func hashLocations(ranges []*meridianv1.LocationRange) (hash uint64) {
	for _, locations := range ranges {
		hash = mixBits(mixBits(hash+locations.GetFirst()) + locations.GetLast())
	}
	return hash
}

func (a *account) setDrawLocations(ranges []*meridianv1.LocationRange) {
	a.drawLocations = nil
	for _, locations := range ranges {
		a.drawLocations = append(a.drawLocations, locations.CloneVT())
	}
}

// checkUseWithoutLease runs if an action of session does more than deposit into an account whose lease it does not name.
func (e *execution) checkUseWithoutLease(session sessionID) {
	a, action := e.account, e.step.action
	isAllowed := slices.ContainsFunc(a.drawLocations, func(locations *meridianv1.LocationRange) bool {
		return locations.First <= session.location && session.location <= locations.Last
	})
	switch {
	case a.id == action.Actor || !slices.Contains(action.GetTransaction().GetSharedAccounts(), a.id):
		e.fail(meridianv1.Code_CODE_PERMISSION_DENIED, a.id)
	case !isAllowed:
		e.fail(meridianv1.Code_CODE_DRAW_NOT_ALLOWED, session.location)
	}
}
