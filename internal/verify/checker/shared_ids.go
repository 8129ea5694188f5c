package checker

import (
	"hash/crc32"
	"reflect"
	"slices"
	"strings"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// An action with a session and one without, whose types differ, are two requests although they share a request ID.
// The calls of the second then form a chain of their own.

// getSessionlessKey returns the key of that chain, which is in the partition of key.
func getSessionlessKey(key requestKey) requestKey { return requestKey{Hi: key.Hi, Lo: ^key.Lo} }

// separateChains changes the keys in those chains of partition that hold two requests, and reports whether there was one.
func (t *requestTable) separateChains(records *recordSet, partition *requestPartition) (isChanged bool) {
	for _, firstIndex := range partition.firstIndexes {
		if firstIndex >= 0 && t.calls[firstIndex].nextIndex >= 0 {
			isChanged = separateChain(records, slices.Collect(t.iterateChain(firstIndex))) || isChanged
		}
	}
	return isChanged
}

func separateChain(records *recordSet, chain []*call) bool {
	if slices.ContainsFunc(chain, func(c *call) bool { return c.isProvisional }) {
		return false // No action with a session has a result after an instance's closure.
	}
	requests, sessionActions := make([]*meridianv1.Request, len(chain)), []*meridianv1.Action{}
	for index, c := range chain {
		if requests[index] = records.getRequest(c); requests[index].GetAction().GetSession() != nil {
			sessionActions = append(sessionActions, requests[index].GetAction())
		}
	}
	lacksSession := func(request *meridianv1.Request) bool {
		return request.GetAction() != nil && request.GetAction().Session == nil
	}
	sharesType := func(request *meridianv1.Request) bool {
		return lacksSession(request) && slices.ContainsFunc(sessionActions, func(other *meridianv1.Action) bool {
			return reflect.TypeOf(request.GetAction().Body) == reflect.TypeOf(other.Body)
		})
	}
	hasOwnType := func(request *meridianv1.Request) bool { return lacksSession(request) && !sharesType(request) }
	isSessionless := func(request *meridianv1.Request) bool {
		return request.GetResolveRequest().GetWithoutSession() || hasOwnType(request)
	}
	if len(sessionActions) == 0 || !slices.ContainsFunc(requests, isSessionless) {
		return false
	}
	hasSharedType, hasSeparateType := slices.ContainsFunc(requests, sharesType), slices.ContainsFunc(requests, hasOwnType)
	for index, c := range chain {
		switch {
		case c.kind != callAction && c.isClosed():
			c.key = getSessionlessKey(c.key) // A service's closure may follow a session's commit, but excludes any other.
		case c.kind != callAction && (!isSessionless(requests[index]) || c.isUnknown() || hasSharedType && hasSeparateType):
			// Its response may concern either request, so only a transaction ID can match it with the history.
			if c.kind == callResolve && c.succeeded() {
				c.kind = callGetTransactionByID
			} else {
				c.kind = callOther
			}
		case c.kind != callAction && hasSharedType:
			// The only action without a session has the type of a session's, so its calls are in the first chain.
		case isSessionless(requests[index]):
			c.key = getSessionlessKey(c.key)
		}
	}
	return true
}

// isSeparated reports whether the chain of key is one of two for its request ID.
func (t *requestTable) isSeparated(key requestKey) bool {
	return t.findFirstIndex(getSessionlessKey(key)) >= 0
}

// getRecordKey returns the key of the calls of a committed record.
func (t *requestTable) getRecordKey(record *meridianv1.TransactionRecord) requestKey {
	key := newRequestKey(record.Actor, record.RequestId)
	if record.Session != nil || !t.isSeparated(key) {
		return key
	}
	for c := range t.iterateChain(t.findFirstIndex(key)) {
		if c.succeeded() && c.timestamp == record.Timestamp {
			return key // A call without a session has committed the body that a session also sent.
		}
	}
	return getSessionlessKey(key)
}

// checkSeparatedClosures checks the transaction of s, whose calls have key. If it has no session but the type of a
// session's action, those are in the first chain, and the closures that exclude it are in the second.
func (v *verification) checkSeparatedClosures(s *step, key requestKey) {
	if s.record.Session != nil || key != newRequestKey(s.record.Actor, s.record.RequestId) {
		return
	}
	for c := range v.requests.iterateChain(v.requests.findFirstIndex(getSessionlessKey(key))) {
		if c.isClosed() {
			v.reportCall(PromiseAtMostOnce, c, "%v committed, but its request ID was rejected", s)
		}
	}
}

// getBodyMark returns a hash of the type of the record's body, with bit 1 set, and with bit 0 set if the record has a session.
func getBodyMark(record *meridianv1.TransactionRecord) uint64 {
	var mark uint64
	if strings.HasPrefix(record.Kind, ".") {
		mark = uint64(crc32.ChecksumIEEE([]byte(record.Kind))) << 2
	}
	if record.Session != nil {
		return mark | 3
	}
	return mark | 2
}

// areSeparateRequests reports whether two results of getBodyMark differ both in the session and in the type.
func areSeparateRequests(first, second uint64) bool {
	return (first^second)&1 == 1 && first^second != 1
}
