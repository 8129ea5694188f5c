package checker

import (
	"math"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// reservedAccount is the actor of the CLI's halts and tickets.
const reservedAccount uint64 = math.MaxUint64

func (c *call) isClosed() bool { return meridianv1.Code(c.code) == meridianv1.Code_CODE_REQUEST_CLOSED }

// getClosure returns the closure in the response to c, or in the stored rejection that it looked up.
func (r *recordSet) getClosure(c *call) *meridianv1.Closure {
	response := r.getResponse(c)
	if c.kind == callGetTransaction {
		return response.GetTransaction().GetError().GetClosure()
	}
	return response.GetError().GetClosure()
}

// getCaller returns the credential with which c was sent, or nil if it is not known.
func (v *verification) getCaller(c *call) *meridianv1.Credential {
	if v.findCredential == nil {
		return nil
	}
	event, _ := v.records.decodeEvent(c.request) // classifyCall has decoded it before.
	return v.findCredential(v.records.files[c.request>>offsetBitCount].name, event.GetCallId())
}

// checkClosure checks a response with CODE_REQUEST_CLOSED. firstIndex starts the chain of its request ID.
func (v *verification) checkClosure(c *call, firstIndex int32) {
	closure, request := v.records.getClosure(c), v.records.getRequest(c)
	if closure == nil && !v.isAfterUpgrade(c.timestamp, v.requests.findEarliestInvokeTime(firstIndex)) {
		return
	}
	if closure.GetCredentialId() == 0 || closure.CredentialName == "" {
		v.reportCall(PromiseClosure, c, "the closure {%v} names no credential", closure)
		return
	}
	if first, _ := v.closures.LoadOrStore(closure.CredentialId, closure); !closure.EqualVT(first.(*meridianv1.Closure)) {
		v.reportCall(PromiseClosure, c, "the closures {%v} and {%v} describe one credential differently", closure, first)
	}
	switch caller := v.getCaller(c); {
	case !closure.SessionsOnly:
	case c.kind == callAction && request.GetAction().GetSession() == nil:
		v.reportCall(PromiseClosure, c, "an instance's closure {%v} was applied to an action without a session", closure)
	case request.GetResolveRequest().GetActor() == reservedAccount:
		v.reportCall(PromiseClosure, c, "an instance closed a request ID of the reserved account: {%v}", closure)
	case c.kind == callResolve && caller != nil && caller.Role != meridianv1.Role_ROLE_INSTANCE:
		v.reportCall(PromiseClosure, c, "the caller %q got an instance's closure {%v}, expected its own", caller.Name, closure)
	}
	// A resolution that returned a session's result has closed the ID too, and is in neither chain.
	if !v.requests.isSeparated(c.key) && !v.hasCloser(closure, firstIndex) {
		v.reportCall(PromiseClosure, c, "the closure {%v} has the name and the role of no caller of ResolveRequest", closure)
	}
}

// hasCloser reports whether a call of the chain may have stored closure, or none of them is a ResolveRequest.
func (v *verification) hasCloser(closure *meridianv1.Closure, firstIndex int32) bool {
	var hasResolve bool
	for c := range v.requests.iterateChain(firstIndex) {
		if c.kind != callResolve || !c.isClosed() && !c.isUnknown() {
			continue
		}
		hasResolve = true
		if caller := v.getCaller(c); caller == nil || caller.Name == closure.CredentialName && closure.SessionsOnly == (caller.Role == meridianv1.Role_ROLE_INSTANCE) {
			return true
		}
	}
	return !hasResolve
}

// checkReplacement checks a request ID that has both an instance's closure, in the response to provisional, and
// the rejection or closure final. Only a caller without a session replaces the first, and then for every caller.
func (v *verification) checkReplacement(provisional, final *call, firstIndex int32) {
	if v.precedes(final.returnTime, provisional.invokeTime) {
		v.reportCall(PromiseClosure, provisional, "an instance's closure was returned after the final rejection of %v", v.describeCall(final))
	}
	if final.isClosed() {
		return
	}
	for c := range v.requests.iterateChain(firstIndex) {
		if c.kind == callAction && v.records.getRequest(c).GetAction().GetSession() == nil {
			return
		}
	}
	v.reportCall(PromiseAtMostOnce, final, "an action with a session was executed despite the closure of %v", v.describeCall(provisional))
}

// checkReservedAccount checks that no instance acts as the reserved account. An operator may use a session too.
func (v *verification) checkReservedAccount(s *step) {
	record := s.record
	if record.Session == nil || record.Operator != "" || !s.isAfterUpgrade {
		return
	}
	if _, isLeased := findLease(record.Leases, reservedAccount); isLeased || record.Actor == reservedAccount || record.Session.Location == reservedAccount {
		v.reportStep(PromiseClosure, s, "an instance named the reserved account, with session {%v} and leases %v", record.Session, record.Leases)
	}
}
