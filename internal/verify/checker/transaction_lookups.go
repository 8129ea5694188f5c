package checker

import (
	"cmp"
	"sync/atomic"
)

// transactionLookup is a GetTransaction call with a transaction_id. It is in no chain of the requestTable, because it
// may find an earlier record of its request ID, or none although the ID has one. A call that found an ".open_session",
// which has no chain, counts as a lookup of the ID that it returned, also if it is a ResolveRequest.
type transactionLookup struct {
	call *call
	// isCommitted is set once the history has shown that transaction under the call's request ID.
	isCommitted atomic.Bool
}

// detachSessionResolutions makes a transactionLookup of each ResolveRequest in partition that returned an epoch which no
// checkout of its chain can have got, and reports whether there was one. That epoch is the incarnation of an OpenSession.
func (t *requestTable) detachSessionResolutions(records *recordSet, partition *requestPartition) (isChanged bool) {
	for _, firstIndex := range partition.firstIndexes {
		for c := range t.iterateChain(firstIndex) {
			if c.kind == callResolve && c.succeeded() && records.getResponse(c).GetAction().GetEpoch() != 0 && !t.hasPossibleCheckout(records, firstIndex) {
				c.kind, isChanged = callGetTransactionByID, true
			}
		}
	}
	return isChanged
}

// hasPossibleCheckout reports whether the chain at firstIndex has a checkout that may have committed.
func (t *requestTable) hasPossibleCheckout(records *recordSet, firstIndex int32) bool {
	for c := range t.iterateChain(firstIndex) {
		if (c.succeeded() || c.isUnknown()) && records.getRequest(c).GetAction().GetCheckout() != nil {
			return true
		}
	}
	return false
}

// mayResolveOpenSession reports whether c is a ResolveRequest whose result may be that of either a checkout in its chain
// or an OpenSession. It stays in that chain, and is also a transactionLookup, so the history decides.
func (r *recordSet) mayResolveOpenSession(c *call) bool {
	return c.kind == callResolve && c.succeeded() && r.getResponse(c).GetAction().GetEpoch() != 0 && !r.getRequest(c).GetResolveRequest().GetWithoutSession()
}

// indexTransactionLookups returns the lookups by transaction ID.
func (v *verification) indexTransactionLookups() map[uint64][]*transactionLookup {
	lookups := map[uint64][]*transactionLookup{}
	for index := range v.records.calls {
		if c := &v.records.calls[index]; c.kind == callGetTransactionByID || v.records.mayResolveOpenSession(c) {
			response := v.records.getResponse(c)
			transactionID := cmp.Or(v.records.getRequest(c).GetGetTransaction().GetTransactionId(),
				response.GetTransaction().GetTransactionId(), response.GetAction().GetTransactionId())
			lookups[transactionID] = append(lookups[transactionID], &transactionLookup{call: c})
		}
	}
	return lookups
}

// matchTransactionLookups compares the transaction of s with its lookups. It follows matchRequest, which sets s.returnTime.
func (v *verification) matchTransactionLookups(s *step) {
	for _, lookup := range v.transactionLookups[s.record.TransactionId] {
		c := lookup.call
		if c.key != newRequestKey(s.record.Actor, s.record.RequestId) {
			continue
		}
		switch lookup.isCommitted.Store(true); {
		case v.records.getRequest(c).GetResolveRequest() != nil:
			v.compareAcknowledgement(s, c)
		case c.succeeded():
			v.compareStoredRecord(s, c)
		case c.isNotFound() && v.precedes(s.returnTime, c.invokeTime):
			v.reportCall(PromiseDurability, c, "a lookup after the acknowledgement of %v did not find it", s)
		}
	}
}

// compareStoredRecord compares the transaction of s with the response of the successful GetTransaction call c.
func (v *verification) compareStoredRecord(s *step, c *call) {
	stored := v.records.getResponse(c).GetTransaction()
	if stored.GetTimestamp() != s.record.Timestamp || !areResultsEqual(stored.GetResult(), s.record.Result) ||
		stored.GetKind() != s.record.Kind || digestEffects(stored.GetEffects()) != digestEffects(s.record.Effects) {
		v.reportCall(PromiseHistory, c, "GetTransaction returned {%v}, but the history holds {%v}", stored, s.record)
	}
}

// checkTransactionLookups runs after the replay. The history holds no rejections, so only the IDs of one are checked.
func (v *verification) checkTransactionLookups() {
	for transactionID, lookups := range v.transactionLookups {
		for _, lookup := range lookups {
			c := lookup.call
			switch stored := v.records.getResponse(c).GetTransaction(); {
			case !c.succeeded():
			case v.records.getRequest(c).GetResolveRequest() != nil:
				if !lookup.isCommitted.Load() {
					v.reportCall(PromiseDurability, c, "the history lacks a transaction that ResolveRequest returned")
				}
			case stored.GetTransactionId() != transactionID || newRequestKey(stored.GetActor(), stored.GetRequestId()) != c.key:
				v.reportCall(PromiseHistory, c, "GetTransaction returned {%v}, which is not the requested record", stored)
			case stored.GetError() == nil && !lookup.isCommitted.Load():
				v.reportCall(PromiseDurability, c, "the history lacks a transaction that GetTransaction returned")
			}
		}
	}
}
