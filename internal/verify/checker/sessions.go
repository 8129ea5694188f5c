package checker

import (
	"cmp"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

type sessionID struct{ location, incarnation uint64 }

func newSessionID(session *meridianv1.Session) sessionID {
	return sessionID{session.GetLocation(), session.GetIncarnation()}
}

// sessionTable holds what clients were told about sessions.
type sessionTable struct {
	// openCalls holds one acknowledged OpenSession for each session, and sessionsByRequest the session of each such request.
	openCalls         map[sessionID]*call
	sessionsByRequest map[requestKey]sessionID
	// revocations holds, for each location, the calls that state that some of its incarnations can commit on no shard.
	revocations map[uint64][]confirmedRevocation
	// strictTime is when the first fenced_incarnation was returned. The releases without that field acknowledged an
	// open, and returned CODE_SESSION_REVOKED, before every shard had confirmed.
	strictTime int64
}

// confirmedRevocation holds the calls about lastIncarnation with the first return and with the lowest timestamp.
type confirmedRevocation struct {
	lastIncarnation  uint64
	call, lowestCall *call
}

// addRevocation records that c states that no shard can commit under last, or under an earlier session of its location.
func (t *sessionTable) addRevocation(last sessionID, c *call) {
	if last.incarnation == 0 {
		return
	}
	revocations := t.revocations[last.location]
	index := slices.IndexFunc(revocations, func(known confirmedRevocation) bool { return known.lastIncarnation == last.incarnation })
	if index < 0 {
		t.revocations[last.location] = append(revocations, confirmedRevocation{last.incarnation, c, c})
		return
	}
	known := &revocations[index]
	if known.call = selectFirstReturn(known.call, c); c.timestamp < known.lowestCall.timestamp {
		known.lowestCall = c
	}
}

func (v *verification) indexSessions() *sessionTable {
	table := &sessionTable{
		openCalls: map[sessionID]*call{}, sessionsByRequest: map[requestKey]sessionID{}, revocations: map[uint64][]confirmedRevocation{}, strictTime: never,
	}
	// The meaning of these calls depends on the release that answered.
	var partialFences, refusals []*call
	for index := range v.records.calls {
		switch c := &v.records.calls[index]; {
		case meridianv1.Code(c.code) == meridianv1.Code_CODE_SESSION_REVOKED:
			refusals = append(refusals, c)
		case c.succeeded() && (c.kind == callSession || c.kind == callRenewal) && !v.indexSessionResult(table, c):
			partialFences = append(partialFences, c)
		}
	}
	isStrict := func(c *call) bool {
		return v.neverUpgraded || table.strictTime != never && v.precedes(table.strictTime, c.invokeTime)
	}
	for _, c := range partialFences {
		request, result := v.records.getRequest(c), v.records.getResponse(c).GetSession()
		if request.GetCloseSession() != nil && v.isAfterSecondUpgrade(c) {
			v.reportCall(PromiseFencing, c, "CloseSession succeeded, although the shards %v have not confirmed it", result.GetUnconfirmedShards())
		} else if open := request.GetOpenSession(); open != nil && !open.AcceptPartialFence && isStrict(c) {
			v.reportCall(PromiseFencing, c, "OpenSession succeeded without accept_partial_fence, although the shards %v have not confirmed it", result.GetUnconfirmedShards())
		}
	}
	for _, c := range refusals {
		if session, wasOpened := v.findRefusedSession(table, c); wasOpened && isStrict(c) {
			table.addRevocation(session, c)
		}
	}
	return table
}

// indexSessionResult adds the successful call c to table, and reports whether it has no unconfirmed shard.
func (v *verification) indexSessionResult(table *sessionTable, c *call) (isConfirmed bool) {
	request, result := v.records.getRequest(c), v.records.getResponse(c).GetSession()
	session, revoked := newSessionID(result.GetSession()), newSessionID(request.GetCloseSession().GetSession())
	if open := request.GetOpenSession(); open != nil {
		key := getOpenKey(request)
		earlier, isRetry := table.sessionsByRequest[key]
		if isRetry && earlier != session || !isRetry && table.openCalls[session] != nil {
			v.reportCall(PromiseFencing, c, "session %v does not correspond to exactly one OpenSession request", session)
		}
		table.sessionsByRequest[key], table.openCalls[session] = session, selectFirstReturn(table.openCalls[session], c)
		revoked = sessionID{open.Location, max(session.incarnation, 1) - 1}
	}
	if fenced := result.GetFencedIncarnation(); fenced != 0 {
		table.strictTime = min(table.strictTime, c.returnTime)
		table.addRevocation(sessionID{session.location, fenced}, c)
	}
	if isConfirmed = len(result.GetUnconfirmedShards()) == 0; isConfirmed {
		table.addRevocation(revoked, c)
	}
	return isConfirmed
}

// findRefusedSession returns the session for which c got CODE_SESSION_REVOKED, and whether it had been opened by then.
// The renewal of an incarnation that is opened later gets that code too.
func (v *verification) findRefusedSession(table *sessionTable, c *call) (session sessionID, wasOpened bool) {
	request := v.records.getRequest(c)
	if request.GetOpenSession() != nil {
		session, wasOpened = table.sessionsByRequest[getOpenKey(request)]
		return session, wasOpened
	}
	session = newSessionID(cmp.Or(request.GetAction().GetSession(), request.GetRenewSession().GetSession(), request.GetCloseSession().GetSession()))
	open := table.openCalls[session]
	return session, open != nil && v.precedes(open.returnTime, c.invokeTime)
}

// findEarlierRevocation returns a call that confirmed the revocation of session before invokeTime, or nil.
func (v *verification) findEarlierRevocation(session sessionID, invokeTime int64) *call {
	for _, revocation := range v.sessions.revocations[session.location] {
		if revocation.lastIncarnation >= session.incarnation && v.precedes(revocation.call.returnTime, invokeTime) {
			return revocation.call
		}
	}
	return nil
}

// checkSessionCommit requires that the transaction s, whose session is given, follows no confirmed revocation of
// that session: neither in real time nor, if it was in flight, in the serial order.
func (v *verification) checkSessionCommit(s *step, session sessionID) {
	if s.call != nil {
		if revocation := v.findEarlierRevocation(session, s.invokeTime); revocation != nil {
			v.reportStep(PromiseFencing, s, "it was sent after its session was revoked by %v", v.describeCall(revocation))
			return
		}
	}
	for _, revocation := range v.sessions.revocations[session.location] {
		if c := revocation.lowestCall; revocation.lastIncarnation >= session.incarnation && c.timestamp < s.timestamp {
			v.reportStep(PromiseFencing, s, "it committed after its session was revoked by %v", v.describeCall(c))
			return
		}
	}
}

// checkSessionCall runs after the replay, on an acknowledged call. locations is the final model.
func (v *verification) checkSessionCall(c *call, locations locationTable) {
	request := v.records.getRequest(c)
	if renewal := request.GetRenewSession(); renewal != nil {
		if revocation := v.findEarlierRevocation(newSessionID(renewal.Session), c.invokeTime); revocation != nil {
			v.reportCall(PromiseFencing, c, "a session was renewed after its revocation by %v", v.describeCall(revocation))
		}
	}
	if open := request.GetOpenSession(); open != nil {
		session := newSessionID(v.records.getResponse(c).GetSession().GetSession())
		if session.location != open.Location || !locations.wasOpened(session) {
			v.reportCall(PromiseDurability, c, "the history lacks the acknowledged session %v", session)
		}
	}
}

// checkUnopenedSession checks an action that got CODE_NOT_FOUND, which states that its session has not been opened.
func (v *verification) checkUnopenedSession(c *call) {
	action := v.records.getRequest(c).GetAction()
	if open := v.sessions.openCalls[newSessionID(action.GetSession())]; action.GetCheckout() != nil && open != nil && v.precedes(open.returnTime, c.invokeTime) {
		v.reportCall(PromiseDurability, c, "a checkout did not find the session that was acknowledged to the %v", v.describeCall(open))
	}
}
