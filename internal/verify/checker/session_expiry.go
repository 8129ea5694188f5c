package checker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// sessionLifetime holds what the calls show of one session's end.
type sessionLifetime struct {
	// minExpiryTime is the latest time until which a successful call has kept the session live.
	minExpiryTime int64
	// closeTime is when its first CloseSession was sent, whatever the outcome.
	closeTime int64
	// refusal is the first renewal that returned CODE_SESSION_REVOKED, or nil.
	refusal *call
}

// checkSessionExpiries requires that no session expires before its timeout. It runs after the replay, and needs complete
// records, because the history lacks an instance's CloseSession.
func (v *verification) checkSessionExpiries(locations locationTable) {
	if !v.completeRecords {
		return
	}
	lifetimes := v.listSessionLifetimes()
	for _, session := range slices.SortedFunc(maps.Keys(lifetimes), compareSessions) {
		lifetime := lifetimes[session]
		c := lifetime.refusal
		if c == nil || !locations.wasOpened(session) || !v.isAfterSecondUpgrade(c) {
			continue
		}
		model := locations[session.location]
		endIndex, hasEnded := model.findEnd(session.incarnation)
		isExpiry := (!hasEnded || model.ends[endIndex].timestamp > c.timestamp) && v.precedes(c.returnTime, lifetime.closeTime)
		if opened := v.sessions.openCalls[session]; isExpiry && opened != nil && v.precedes(opened.returnTime, c.invokeTime) &&
			v.precedes(c.returnTime, lifetime.minExpiryTime) {
			v.reportCall(PromiseFencing, c, "session %v expired at least %v before its timeout", session, time.Duration(lifetime.minExpiryTime-c.returnTime))
		}
	}
}

func (v *verification) listSessionLifetimes() map[sessionID]*sessionLifetime {
	lifetimes := map[sessionID]*sessionLifetime{}
	getLifetime := func(session *meridianv1.Session) *sessionLifetime {
		id := newSessionID(session)
		if lifetimes[id] == nil {
			lifetimes[id] = &sessionLifetime{closeTime: never}
		}
		return lifetimes[id]
	}
	// Only the first copy of an OpenSession starts the timeout.
	openTimes := map[requestKey]int64{}
	for index := range v.records.calls {
		if c := &v.records.calls[index]; c.kind == callSession {
			key := getOpenKey(v.records.getRequest(c))
			if earlier, isRetry := openTimes[key]; !isRetry || c.invokeTime < earlier {
				openTimes[key] = c.invokeTime
			}
		}
	}
	for index := range v.records.calls {
		c := &v.records.calls[index]
		if c.kind != callSession && c.kind != callRenewal {
			continue
		}
		switch request := v.records.getRequest(c); {
		case request.GetCloseSession() != nil:
			closed := getLifetime(request.GetCloseSession().Session)
			closed.closeTime = min(closed.closeTime, c.invokeTime)
		case c.succeeded():
			result, startTime := v.records.getResponse(c).GetSession(), c.invokeTime
			if c.kind == callSession {
				startTime = openTimes[getOpenKey(request)]
			}
			renewed := getLifetime(result.GetSession())
			renewed.minExpiryTime = max(renewed.minExpiryTime, startTime+int64(result.GetTimeoutMs())*int64(time.Millisecond))
		case c.kind == callRenewal && c.isFenced():
			refused := getLifetime(request.GetRenewSession().GetSession())
			refused.refusal = selectFirstReturn(refused.refusal, c)
		}
	}
	return lifetimes
}

func getOpenKey(request *meridianv1.Request) requestKey {
	return newRequestKey(request.GetOpenSession().GetLocation(), request.GetOpenSession().GetRequestId())
}

func compareSessions(left, right sessionID) int {
	return cmp.Or(cmp.Compare(left.location, right.location), cmp.Compare(left.incarnation, right.incarnation))
}
