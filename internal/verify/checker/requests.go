package checker

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// requestTable finds the calls that name an (actor, request ID): the action, its retries, and the
// ResolveRequest and GetTransaction calls.
type requestTable struct {
	calls      []call
	partitions []requestPartition
	// isCommitted is set, at the first call of a chain, once the history has shown the request.
	isCommitted []atomic.Bool
}

type requestPartition struct {
	// firstIndexes is an open-addressing hash table of the first call of each chain, with -1 in empty
	// slots. The keys are in the calls, so it takes a seventh of the space of a map.
	firstIndexes []int32
	mutex        sync.Mutex
	// unrecorded holds the getBodyMark of each request of the history that no call names, or 0 after its second record.
	unrecorded map[requestKey]uint64
}

func (c *call) namesRequestID() bool {
	return c.kind == callAction || c.kind == callResolve || c.kind == callGetTransaction
}

func newRequestTable(records *recordSet) *requestTable {
	count := records.parallelism
	table := &requestTable{
		calls:       records.calls,
		partitions:  make([]requestPartition, count),
		isCommitted: make([]atomic.Bool, len(records.calls)),
	}
	indexLists := make([][]int32, count)
	for index := range table.calls {
		if c := &table.calls[index]; c.namesRequestID() {
			list := &indexLists[c.key.Hi%uint64(count)]
			*list = append(*list, int32(index))
		}
	}
	runTasks(count, count, func(_, partitionIndex int) {
		partition, indexes := &table.partitions[partitionIndex], indexLists[partitionIndex]
		partition.unrecorded = map[requestKey]uint64{}
		if table.linkCalls(partition, indexes); table.detachSessionResolutions(records, partition) {
			table.linkCalls(partition, indexes)
		}
		if table.separateChains(records, partition) {
			table.linkCalls(partition, indexes)
		}
	})
	return table
}

func (t *requestTable) linkCalls(partition *requestPartition, indexes []int32) {
	partition.firstIndexes = slices.Repeat([]int32{-1}, 2*len(indexes)+1)
	for _, index := range slices.Backward(indexes) {
		if c := &t.calls[index]; c.namesRequestID() {
			slot := t.findSlot(c.key)
			c.nextIndex, *slot = *slot, index
		}
	}
}

func (t *requestTable) getPartition(key requestKey) *requestPartition {
	return &t.partitions[key.Hi%uint64(len(t.partitions))]
}

// findSlot returns the slot of key, or the empty slot in which it belongs.
func (t *requestTable) findSlot(key requestKey) *int32 {
	slots := t.getPartition(key).firstIndexes
	index := int(key.Lo % uint64(len(slots)))
	for slots[index] >= 0 && t.calls[slots[index]].key != key {
		index = (index + 1) % len(slots)
	}
	return &slots[index]
}

// findFirstIndex returns the index of the first call of key's chain, or -1.
func (t *requestTable) findFirstIndex(key requestKey) int32 { return *t.findSlot(key) }

func (t *requestTable) iterateChain(firstIndex int32) func(func(*call) bool) {
	return func(yield func(*call) bool) {
		for index := firstIndex; index >= 0 && yield(&t.calls[index]); {
			index = t.calls[index].nextIndex
		}
	}
}

// markCommitted reports whether this is the first time that the history shows the request.
func (t *requestTable) markCommitted(record *meridianv1.TransactionRecord, key requestKey, firstIndex int32) bool {
	if firstIndex >= 0 {
		return !t.isCommitted[firstIndex].Swap(true)
	}
	partition, mark := t.getPartition(key), getBodyMark(record)
	partition.mutex.Lock()
	defer partition.mutex.Unlock()
	other, exists := partition.unrecorded[key]
	if !exists {
		partition.unrecorded[key] = mark
		return true
	}
	partition.unrecorded[key] = 0
	return other != 0 && areSeparateRequests(mark, other)
}

// findEarliestAction returns the earliest call that sent the request, or nil. The request cannot have
// been executed before that.
func (t *requestTable) findEarliestAction(firstIndex int32) *call {
	var earliest *call
	for c := range t.iterateChain(firstIndex) {
		if c.kind == callAction && (earliest == nil || c.invokeTime < earliest.invokeTime) {
			earliest = c
		}
	}
	return earliest
}

func (t *requestTable) findEarliestInvokeTime(firstIndex int32) int64 {
	earliest := never
	for c := range t.iterateChain(firstIndex) {
		earliest = min(earliest, c.invokeTime)
	}
	return earliest
}

// matchRequest compares the transaction of s with every call that names its request ID, and sets the
// action and the real-time interval of s.
func (v *verification) matchRequest(s *step) {
	record := s.record
	key := v.requests.getRecordKey(record)
	firstIndex := v.requests.findFirstIndex(key)
	if !v.requests.markCommitted(record, key, firstIndex) {
		v.reportStep(PromiseAtMostOnce, s, "the history holds its request ID twice")
	}
	for c := range v.requests.iterateChain(firstIndex) {
		if v.records.mayResolveOpenSession(c) && v.records.getResponse(c).GetAction().GetTransactionId() != record.TransactionId {
			// Its transactionLookup checks it.
			continue
		}
		if c.succeeded() && !c.isProvisional {
			s.returnTime = min(s.returnTime, c.returnTime)
			v.compareAcknowledgement(s, c)
		}
	}
	for c := range v.requests.iterateChain(firstIndex) {
		isLate := v.precedes(s.returnTime, c.invokeTime)
		switch {
		case c.isProvisional && record.Session == nil:
			if isLate {
				v.reportCall(PromiseDurability, c, "a call after the acknowledgement of %v got an instance's closure", s)
			}
		case c.isRejected() || c.isProvisional:
			v.reportCall(PromiseAtMostOnce, c, "%v committed, but its request ID was rejected", s)
		case isLate && (c.isFenced() || c.isNotFound()):
			v.reportCall(PromiseDurability, c, "a call after the acknowledgement of %v did not find its result", s)
		}
	}
	v.checkSeparatedClosures(s, key)
	if s.call = v.requests.findEarliestAction(firstIndex); s.call != nil {
		s.invokeTime = s.call.invokeTime
		v.selectAction(s, firstIndex)
	} else if record.Kind != kindImport {
		v.unrecordedCount.Add(1)
		if v.completeRecords {
			v.reportStep(PromiseHistory, s, "no client sent it")
		}
	}
}

func (v *verification) compareAcknowledgement(s *step, c *call) {
	if c.kind == callGetTransaction {
		v.compareStoredRecord(s, c)
		return
	}
	response := v.records.getResponse(c)
	if c.timestamp != s.record.Timestamp || !areResultsEqual(response.GetAction(), s.record.Result) ||
		response.GetAction().GetTransactionId() != s.record.TransactionId {
		v.reportCall(PromiseDurability, c, "the acknowledged result {%v} differs from {%v} of %v at timestamp %d",
			response.GetAction(), s.record.Result, s, s.record.Timestamp)
	}
}

func areResultsEqual(left, right *meridianv1.ActionResult) bool {
	return left.GetTransactionId() == right.GetTransactionId() && left.GetEpoch() == right.GetEpoch() &&
		slices.Equal(left.GetCreatedItemIds(), right.GetCreatedItemIds()) &&
		newOrderOutcome(left.GetOrder()) == newOrderOutcome(right.GetOrder())
}

// selectAction finds the body that committed. It leaves s.action nil if several bodies may have.
func (v *verification) selectAction(s *step, firstIndex int32) {
	var acknowledged, possible *meridianv1.Action
	var refusedCall *call
	var isAmbiguous, hasSender bool
	for c := range v.requests.iterateChain(firstIndex) {
		if c.kind != callAction {
			continue
		}
		action := v.records.getRequest(c).GetAction()
		hasEqualFence := haveEqualFence(action, s.record)
		switch {
		case c.succeeded():
			if acknowledged != nil && !haveEqualBodies(acknowledged, action) {
				v.reportCall(PromiseAtMostOnce, c, "two different bodies were acknowledged as %v", s)
			}
			acknowledged, hasSender = action, hasSender || hasEqualFence
		case c.isUnknown() && hasEqualFence:
			isAmbiguous = isAmbiguous || possible != nil && !haveEqualBodies(possible, action)
			possible, hasSender = action, true
		case hasEqualFence && !c.isRejected():
			refusedCall = c
		}
	}
	switch {
	case hasSender:
	case refusedCall != nil && refusedCall.isFenced():
		v.reportCall(PromiseFencing, refusedCall, "%v committed under the lease or session for which it was fenced", s)
	case refusedCall != nil:
		v.reportCall(PromiseAtMostOnce, refusedCall, "%v committed, but it was refused", s)
	case v.completeRecords && acknowledged != nil:
		v.reportStep(PromiseHistory, s, "no call has its session {%v} and leases %v", s.record.Session, s.record.Leases)
	case v.completeRecords:
		v.reportStep(PromiseHistory, s, "no call that could commit has its session {%v} and leases %v", s.record.Session, s.record.Leases)
	}
	if s.action = acknowledged; acknowledged == nil && !isAmbiguous {
		s.action = possible
	}
	if s.action != nil {
		v.executedCount.Add(1)
		v.compareDescription(s)
	}
}

// compareDescription checks the fields that the history copies from the request.
func (v *verification) compareDescription(s *step) {
	transaction, record := s.action.GetTransaction(), s.record
	if record.Kind != getKind(s.action) || transaction != nil && (record.Reason != transaction.Reason ||
		!bytes.Equal(record.Metadata, transaction.Metadata) || !slices.Equal(record.RelatedAccounts, transaction.RelatedAccounts)) {
		v.reportStep(PromiseHistory, s, "kind, reason %d, metadata %x or related accounts %v differ from the request",
			record.Reason, record.Metadata, record.RelatedAccounts)
	}
	if place := s.action.GetPlaceOrder(); place != nil && !bytes.Equal(record.Metadata, place.Metadata) {
		v.reportStep(PromiseHistory, s, "metadata %x differs from the order's", record.Metadata)
	}
}

// The kinds of the ledger's own transactions that the checker treats specially.
const (
	kindImport             = ".import"
	kindPlaceOrder         = ".place_order"
	kindCancelOrders       = ".cancel_orders"
	kindAmendOrder         = ".amend_order"
	kindSettlement         = ".settlement"
	kindExpiry             = ".expiry"
	kindFreezeCancellation = ".freeze_cancellation"
	kindRevocation         = ".revocation"
	kindOpenSession        = ".open_session"
	kindCloseSession       = ".close_session"
)

func getKind(action *meridianv1.Action) string {
	switch action.GetBody().(type) {
	case *meridianv1.Action_Checkout:
		return ".checkout"
	case *meridianv1.Action_ExtendLease:
		return ".extend_lease"
	case *meridianv1.Action_Return:
		return ".return"
	case *meridianv1.Action_PlaceOrder:
		return kindPlaceOrder
	case *meridianv1.Action_CancelOrders:
		return kindCancelOrders
	case *meridianv1.Action_AmendOrder:
		return kindAmendOrder
	case *meridianv1.Action_ImportAccount:
		return kindImport
	case *meridianv1.Action_FreezeAccount:
		return ".freeze"
	case *meridianv1.Action_HaltBook:
		return ".halt"
	case *meridianv1.Action_SetBookFees:
		return ".set_book_fees"
	case *meridianv1.Action_PublishCatalog:
		return kindPublishCatalog
	}
	return action.GetTransaction().GetKind()
}

func haveEqualBodies(left, right *meridianv1.Action) bool {
	return proto.Equal(&meridianv1.Action{Body: left.Body}, &meridianv1.Action{Body: right.Body})
}

func haveEqualFence(action *meridianv1.Action, record *meridianv1.TransactionRecord) bool {
	if newSessionID(action.Session) != newSessionID(record.Session) || len(action.Leases) != len(record.Leases) {
		return false
	}
	for _, lease := range action.Leases {
		if epoch, isNamed := findLease(record.Leases, lease.Account); !isNamed || epoch != lease.Epoch {
			return false
		}
	}
	return true
}

func findLease(leases []*meridianv1.Lease, account uint64) (epoch uint64, isNamed bool) {
	for _, lease := range leases {
		if lease.Account == account {
			return lease.Epoch, true
		}
	}
	return 0, false
}

// checkOutcomes runs after the replay, once for each request ID.
func (v *verification) checkOutcomes(firstIndex int32) {
	isCommitted := v.requests.isCommitted[firstIndex].Load()
	// An instance's closure and the rejection that replaces it are compared separately.
	var rejection, provisional *call
	var isSent, isKnown, hasUnknownCall bool
	for c := range v.requests.iterateChain(firstIndex) {
		isSent = isSent || c.kind == callAction
		isKnown = isKnown || !c.isProvisional && c.succeeded() || c.isRejected()
		hasUnknownCall = hasUnknownCall || c.kind == callAction && c.isUnknown()
		if c.isClosed() {
			v.checkClosure(c, firstIndex)
		}
		earlier := rejection
		if c.isProvisional {
			earlier = provisional
		}
		switch {
		case c.succeeded() && !isCommitted && !v.records.mayResolveOpenSession(c):
			if c.kind != callGetTransaction || v.records.getResponse(c).GetTransaction().GetError() == nil {
				v.reportCall(PromiseDurability, c, "the history lacks an acknowledged action")
			}
		case c.isRejected() && earlier != nil && (c.code != earlier.code || c.timestamp != earlier.timestamp):
			v.reportCall(PromiseAtMostOnce, c, "one request ID has two rejections: %v, and", v.describeCall(earlier))
		case c.isRejected() && !c.isProvisional:
			rejection = selectFirstReturn(rejection, c)
		case c.isRejected() && (provisional == nil || provisional.invokeTime < c.invokeTime):
			provisional = c
		}
	}
	if provisional != nil && rejection != nil {
		v.checkReplacement(provisional, rejection, firstIndex)
	}
	if isSent && hasUnknownCall && !isKnown {
		v.unknownCount.Add(1)
		if isCommitted {
			v.unknownCommittedCount.Add(1)
		}
	}
}
