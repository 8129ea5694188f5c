package checker

import (
	"maps"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// accessMode says how a step uses a resource. Two accesses conflict unless both are modeRead or both
// are modeAdd.
type accessMode uint8

const (
	modeRead accessMode = iota
	// modeAdd is a change that commutes with others of its kind, such as a credit.
	modeAdd
	modeWrite
	modeCount
)

// The classes of resources. They are as fine as the real dependencies, because the serial order need
// not follow real time between steps that commute.
const (
	resourceWallets uint64 = iota
	resourceListing
	resourceItem
	resourceClaim
	resourceStatus
	resourceOrderIndex
	resourceBook
	// resourceRegionalPrices stands for all the regional books of a commodity.
	resourceRegionalPrices
)

type access struct {
	// resource is a hash of the class, the account or book, and the item or key.
	resource  uint64
	stepIndex int32
	mode      accessMode
}

// lowerBound says that something cannot have happened before the invoke time of call.
type lowerBound struct {
	time int64
	call *call
}

// timeline checks that the serial order can agree with real time.
//
// The execution is strictly serializable if the graph of dependencies and real-time precedence has no
// cycle. Precedence between intervals is an interval order, so if there is a cycle, there is one with a
// single real-time edge: a path of dependencies from a step to one that returned before it was invoked.
// All dependencies point forward in the serial order, so one pass finds such a path: it carries the
// latest invoke time along the dependencies and compares it with each step's return time.
//
// A bound matters only while some later step returned before it. The others are dropped, which keeps
// the table within the CPU cache.
type timeline struct {
	*verification
	bounds map[uint64][modeCount]lowerBound
	// minReturnTimes[i] is the earliest return time among the steps from bucket i of timestamps onward.
	minReturnTimes               []int64
	minTimestamp, bucketDuration int64
	pruneLength                  int
}

func newTimeline(v *verification) *timeline {
	t := &timeline{verification: v, bounds: map[uint64][modeCount]lowerBound{}, minTimestamp: never}
	var maxTimestamp int64
	t.visitReturns(func(timestamp, _ int64) {
		t.minTimestamp, maxTimestamp = min(t.minTimestamp, timestamp), max(maxTimestamp, timestamp)
	})
	bucketCount := min(len(v.records.calls)/16+1, 1<<20)
	t.minTimestamp = min(t.minTimestamp, maxTimestamp)
	t.bucketDuration = (maxTimestamp-t.minTimestamp)/int64(bucketCount) + 1
	t.minReturnTimes = make([]int64, bucketCount+1)
	for index := range t.minReturnTimes {
		t.minReturnTimes[index] = never
	}
	t.visitReturns(func(timestamp, returnTime int64) {
		bucket := &t.minReturnTimes[t.getBucketIndex(timestamp)]
		*bucket = min(*bucket, returnTime)
	})
	for index := bucketCount - 1; index >= 0; index-- {
		t.minReturnTimes[index] = min(t.minReturnTimes[index], t.minReturnTimes[index+1])
	}
	return t
}

// visitReturns calls visit with the timestamp and return time of every response that has a timestamp.
func (t *timeline) visitReturns(visit func(timestamp, returnTime int64)) {
	for index := range t.records.calls {
		if c := &t.records.calls[index]; c.timestamp > 0 {
			visit(c.timestamp, c.returnTime)
		}
	}
}

func (t *timeline) getBucketIndex(timestamp int64) int {
	return int(min((max(timestamp, t.minTimestamp)-t.minTimestamp)/t.bucketDuration, int64(len(t.minReturnTimes)-1)))
}

func (t *timeline) addBatch(b *batch) {
	var minReturnTime int64
	for accesses := b.accesses; len(accesses) > 0; {
		length := 1
		for length < len(accesses) && accesses[length].stepIndex == accesses[0].stepIndex {
			length++
		}
		s := &b.steps[accesses[0].stepIndex]
		minReturnTime = t.minReturnTimes[t.getBucketIndex(s.timestamp)]
		t.addStep(s, accesses[:length], minReturnTime)
		accesses = accesses[length:]
	}
	if len(t.bounds) > t.pruneLength && len(b.accesses) > 0 {
		maps.DeleteFunc(t.bounds, func(_ uint64, bounds [modeCount]lowerBound) bool {
			return !t.precedes(minReturnTime, max(bounds[modeRead].time, bounds[modeAdd].time, bounds[modeWrite].time))
		})
		t.pruneLength = 2*len(t.bounds) + batchStepCount
	}
}

func (t *timeline) addStep(s *step, accesses []access, minReturnTime int64) {
	latest := lowerBound{s.invokeTime, s.call}
	for _, a := range accesses {
		if bounds, found := t.bounds[a.resource]; found {
			for mode, bound := range bounds {
				if bound.call != nil && bound.time > latest.time && (accessMode(mode) != a.mode || a.mode == modeWrite) {
					latest = bound
				}
			}
		}
	}
	if latest.call != s.call && t.precedes(s.returnTime, latest.time) {
		t.reportStep(PromiseRealTimeOrder, s, "it returned %d ns before the start of %v, which the serial order puts first and on which it depends",
			latest.time-s.returnTime, t.describeCall(latest.call))
		latest = lowerBound{s.invokeTime, s.call}
	}
	if !t.precedes(minReturnTime, latest.time) {
		return
	}
	for _, a := range accesses {
		if bounds := t.bounds[a.resource]; bounds[a.mode].call == nil || bounds[a.mode].time < latest.time {
			bounds[a.mode] = latest
			t.bounds[a.resource] = bounds
		}
	}
}

// accessList collects the accesses of one step.
type accessList struct {
	accesses  []access
	stepIndex int32
}

func (l *accessList) add(mode accessMode, class, subject, key uint64) {
	added := access{mixBits(mixBits(mixBits(subject)+key) + class), l.stepIndex, mode}
	for _, recent := range l.accesses[max(0, len(l.accesses)-3):] {
		if recent == added {
			return
		}
	}
	l.accesses = append(l.accesses, added)
}

func appendAccesses(accesses []access, s *step, stepIndex int32) []access {
	list := accessList{accesses, stepIndex}
	switch {
	case s.record != nil:
		list.addTransaction(s)
	case s.action != nil:
		list.addRejection(s)
	case s.call.kind == callGetItem:
		list.add(modeRead, resourceItem, s.response.GetItem().GetAccount(), s.request.GetGetItem().GetItemId())
	case s.call.kind == callListOrders:
		list.add(modeRead, resourceBook, uint64(getBookID(s.response.GetOrders().GetBooks()[s.bookIndex].GetBook())), 0)
	default:
		list.addRead(s.request.GetRead())
	}
	return list.accesses
}

func (l *accessList) addTransaction(s *step) {
	for _, lease := range s.record.Leases {
		l.add(modeRead, resourceStatus, lease.Account, 0)
	}
	for _, precondition := range s.action.GetTransaction().GetPreconditions() {
		if claim := precondition.GetClaim(); claim != nil {
			l.add(modeRead, resourceClaim, claim.Account, claim.Key)
		} else if expected := precondition.GetItem(); expected != nil {
			l.add(modeRead, resourceItem, expected.Account, expected.ItemId)
		}
	}
	for _, operation := range s.action.GetTransaction().GetOperations() {
		if burn := operation.GetBurnMoney(); burn.GetUpTo() {
			l.add(modeRead, resourceWallets, burn.Account, 0)
		}
	}
	for _, effect := range s.record.Effects {
		// Whoever takes from an account under a session depends on its lease or its draw locations.
		if s.record.Session != nil && (effect.Type == moneySent || effect.Type == moneyBurned || effect.Type == itemSent) {
			l.add(modeRead, resourceStatus, effect.Account, 0)
		}
		switch {
		case isMoneyEffect(effect):
			l.add(modeAdd, resourceWallets, effect.Account, 0)
		case isItemEffect(effect):
			l.add(modeAdd, resourceListing, effect.Account, 0)
			l.add(modeWrite, resourceItem, effect.Account, effect.ItemId)
			if effect.Type == itemMerged {
				l.add(modeWrite, resourceItem, effect.Account, effect.RelatedItemId)
			}
		case effect.Type == itemsImported:
			l.add(modeAdd, resourceListing, effect.Account, 0)
		case effect.Type == claimSet:
			l.add(modeWrite, resourceClaim, effect.Account, effect.Key)
		case effect.Type == leaseGranted, effect.Type == accountFrozen, effect.Type == drawLocationsSet, effect.Type == leaseReturned && effect.Flag:
			l.add(modeWrite, resourceStatus, effect.Account, 0)
		case isBookEffect(effect):
			l.add(modeWrite, resourceBook, uint64(getBookID(effect)), 0)
			if effect.Market != 0 {
				l.add(modeAdd, resourceRegionalPrices, uint64(effect.Commodity), 0)
			}
			if effect.Type == orderRested && s.record.Kind == kindPlaceOrder {
				l.add(modeAdd, resourceOrderIndex, effect.Account, 0)
			}
		}
	}
}

// addRejection adds what the error names. A lack of funds depends on amounts: see shortfall.
func (l *accessList) addRejection(s *step) {
	switch failure := s.response.GetError(); failure.GetCode() {
	case meridianv1.Code_CODE_STALE_LEASE, meridianv1.Code_CODE_LEASE_HELD, meridianv1.Code_CODE_ACCOUNT_FROZEN, meridianv1.Code_CODE_DRAW_NOT_ALLOWED:
		l.add(modeRead, resourceStatus, failure.Account, 0)
	case meridianv1.Code_CODE_ORDER_NOT_FOUND, meridianv1.Code_CODE_BOOK_HALTED, meridianv1.Code_CODE_ORDER_NOT_FILLED:
		l.add(modeRead, resourceBook, uint64(getActionBook(s.action)), 0)
	default:
		if failure.GetItemId() != 0 {
			l.add(modeRead, resourceItem, failure.Account, failure.ItemId)
		}
	}
}

func (l *accessList) addRead(read *meridianv1.Read) {
	if book := read.GetBook(); book != nil {
		l.add(modeRead, resourceBook, uint64(getBookID(book)), 0)
		if book.MarketLimit > 0 {
			l.add(modeRead, resourceRegionalPrices, uint64(book.Commodity), 0)
		}
	}
	for _, query := range read.GetAccounts() {
		for class, isRead := range [...]bool{
			resourceWallets: query.Wallets, resourceListing: query.ItemLimit > 0, resourceStatus: query.Status, resourceOrderIndex: query.Orders,
		} {
			if isRead {
				l.add(modeRead, uint64(class), query.Account, 0)
			}
		}
		for _, id := range query.ItemIds {
			l.add(modeRead, resourceItem, query.Account, id)
		}
		for _, key := range query.ClaimKeys {
			l.add(modeRead, resourceClaim, query.Account, key)
		}
	}
}

// shortfall is a rejection for lack of funds. The serial order may put it before payments that were
// acknowledged before it was sent, but only if they would not have covered it.
type shortfall struct {
	step     *step
	currency uint32
	// balance is the balance that the request would leave, with the payments found so far.
	balance int128
}

func (a *account) watchShortfall(s *step, currency uint32, amount int128) {
	const maxWatchedCount = 8
	if balance := amount.add(a.getBalance(currency)); balance.isNegative() {
		// The copy does not keep the step's batch in memory.
		rejection := &step{timestamp: s.timestamp, call: s.call, invokeTime: s.invokeTime}
		a.shortfalls = append(a.shortfalls[max(0, len(a.shortfalls)+1-maxWatchedCount):], shortfall{rejection, currency, balance})
	}
}

func (p *partition) checkShortfalls(s *step, a *account, entry walletChange) {
	for index := range a.shortfalls {
		watched := &a.shortfalls[index]
		if watched.currency != entry.currency || !watched.balance.isNegative() || !p.precedes(s.returnTime, watched.step.invokeTime) {
			continue
		}
		if watched.balance = watched.balance.add(entry.amount.saturate()); !watched.balance.isNegative() {
			p.reportStep(PromiseRealTimeOrder, watched.step, "the funds of %v were acknowledged before it was sent", s)
		}
	}
}
