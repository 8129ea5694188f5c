package checker

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const (
	batchStepCount = 2048
	// batchEffectCount ends a batch of large transactions early, to bound its memory.
	batchEffectCount = 32768
	// queuedBatchesPerCore bounds the decoded steps in flight, which every garbage collection scans.
	queuedBatchesPerCore = 3
)

// step is one point of the serial order: a transaction, a read or a rejection.
type step struct {
	timestamp int64
	// record is set for a transaction.
	record *meridianv1.TransactionRecord
	// call is the read or the rejected call, or the earliest call that sent the transaction.
	call *call
	// bookIndex selects the book of a ListOrders response.
	bookIndex int32
	catalogs  catalogList

	// The remaining fields are set by a preparer.
	invokeTime, returnTime int64
	// isAfterUpgrade is false if the first release may have executed the step.
	isAfterUpgrade bool
	// action is the request of a transaction or rejection, if it is known.
	action   *meridianv1.Action
	request  *meridianv1.Request
	response *meridianv1.Response
	// attempts holds, for a rejection or a fence, the requests of which the ledger may have evaluated one.
	attempts []*meridianv1.Action
	// isOperatorRejection says that only operators have sent the request of a rejection with CODE_NOT_TRANSFERABLE.
	isOperatorRejection bool
	// A rejection is right if any of its subjects confirms it. The last subject to finish reports.
	pendingSubjectCount atomic.Int32
	isConfirmed         atomic.Bool
}

func (s *step) String() string {
	if s.record == nil {
		return fmt.Sprintf("the response at timestamp %d", s.timestamp)
	}
	return fmt.Sprintf("transaction %d (%s, actor %d, request ID %x)", s.record.TransactionId, s.record.Kind, s.record.Actor, s.record.RequestId)
}

// reportStep reports a violation whose evidence names s and its call.
func (v *verification) reportStep(promise Promise, s *step, format string, arguments ...any) {
	format, arguments = "%v: "+format, append([]any{s}, arguments...)
	if s.call != nil {
		format, arguments = format+": %v", append(arguments, v.describeCall(s.call))
	}
	v.reportViolation(promise, s.timestamp, format, arguments...)
}

// batch is a run of consecutive steps.
type batch struct {
	steps       []step
	effectCount int
	// readTime is a real time by which the transactions had happened, or never.
	readTime int64
	// tasks and accesses may be read once isPrepared is closed. tasks has one list for each partition.
	isPrepared chan struct{}
	tasks      [][]task
	accesses   []access
}

// observation is a read or a rejection, which belongs after the transactions up to its timestamp.
type observation struct {
	timestamp            int64
	callIndex, bookIndex int32
}

// replay runs the serial order through the model on all cores.
//
// The caller's goroutine merges the history with the observations into batches. Preparers take batches
// in any order, make the checks that need no state, and divide each step into one task for each account
// and book. Each partition owns some accounts and books, and runs their tasks in serial order. The
// timeline checks real-time order.
//
// Partitions never communicate, because a transaction's record holds everything that passes between its
// accounts. The sender's partition verifies the effects that describe an arrival, and the receiver's
// applies them. By induction over the serial order, that equals a sequential execution.
type replay struct {
	*verification
	observations []observation
	current      *batch
	last         *meridianv1.TransactionRecord
	catalogs     catalogList
	// queues[0] is shared by the preparers. Each partition, and the timeline, has one of the others.
	queues     []chan *batch
	group      sync.WaitGroup
	preparers  []*preparer
	partitions []*partition
	// notifications is nil if the records have no subscription.
	notifications *notificationModel
}

func (v *verification) startReplay() *replay {
	r := &replay{verification: v, observations: v.listObservations(), queues: []chan *batch{make(chan *batch, queuedBatchesPerCore*v.parallelism)}}
	prepareQueue := r.queues[0]
	for index := range v.parallelism {
		preparer, partition := newPreparer(v), newPartition(v)
		r.preparers, r.partitions = append(r.preparers, preparer), append(r.partitions, partition)
		r.group.Go(func() {
			for b := range prepareQueue {
				preparer.prepareBatch(b)
				close(b.isPrepared)
			}
		})
		r.startConsumer(func(b *batch) { partition.runTasks(b.tasks[index]) })
	}
	r.startConsumer(newTimeline(v).addBatch)
	if r.notifications = v.indexNotifications(); r.notifications != nil {
		r.startConsumer(r.notifications.addBatch)
	}
	return r
}

// startConsumer passes every prepared batch to consume, in serial order.
func (r *replay) startConsumer(consume func(*batch)) {
	queue := make(chan *batch, queuedBatchesPerCore*r.parallelism)
	r.queues = append(r.queues, queue)
	r.group.Go(func() {
		for b := range queue {
			<-b.isPrepared
			consume(b)
		}
	})
}

func (v *verification) listObservations() []observation {
	lists := make([][]observation, v.parallelism)
	runRanges(v.parallelism, 0, len(v.records.calls), func(workerIndex, start, end int) {
		list := lists[workerIndex]
		for index := start; index < end; index++ {
			switch c := &v.records.calls[index]; {
			case c.kind == callListOrders && c.succeeded():
				for bookIndex, book := range v.records.getResponse(c).GetOrders().GetBooks() {
					list = append(list, observation{book.Timestamp, int32(index), int32(bookIndex)})
				}
			case (c.kind == callRead || c.kind == callGetItem) && c.succeeded(),
				c.kind == callAction && (c.isFenced() || c.isRejected() && meridianv1.Code(c.code) != meridianv1.Code_CODE_REQUEST_CLOSED):
				list = append(list, observation{timestamp: c.timestamp, callIndex: int32(index)})
			}
		}
		lists[workerIndex] = list
	})
	runTasks(v.parallelism, len(lists), func(_, index int) { slices.SortFunc(lists[index], compareObservations) })
	for len(lists) > 1 {
		half := len(lists) / 2
		runTasks(v.parallelism, half, func(_, index int) {
			lists[index], lists[len(lists)-1-index] = mergeObservations(lists[index], lists[len(lists)-1-index]), nil
		})
		lists = lists[:len(lists)-half]
	}
	return lists[0]
}

func compareObservations(left, right observation) int {
	return cmp.Or(cmp.Compare(left.timestamp, right.timestamp), cmp.Compare(left.callIndex, right.callIndex))
}

func mergeObservations(left, right []observation) []observation {
	merged := make([]observation, 0, len(left)+len(right))
	for len(left) > 0 && len(right) > 0 {
		if compareObservations(left[0], right[0]) > 0 {
			left, right = right, left
		}
		merged, left = append(merged, left[0]), left[1:]
	}
	return append(append(merged, left...), right...)
}

func compareRecords(left, right *meridianv1.TransactionRecord) int {
	return cmp.Or(cmp.Compare(left.Timestamp, right.Timestamp), cmp.Compare(left.TransactionId, right.TransactionId))
}

func (r *replay) addTransactions(records []*meridianv1.TransactionRecord) error {
	for _, record := range records {
		if last := r.last; last != nil && compareRecords(last, record) >= 0 {
			r.reportViolation(PromiseSerialOrder, record.Timestamp, "the history has transaction %d after transaction %d of timestamp %d",
				record.TransactionId, last.TransactionId, last.Timestamp)
		}
		r.last = record
		r.addObservations(record.Timestamp - 1)
		s := r.addStep(record.Timestamp)
		s.record = record
		r.applyCatalogRecord(s)
		r.current.effectCount += len(record.Effects)
	}
	r.transactionCount.Add(int64(len(records)))
	return nil
}

func (r *replay) addObservations(maxTimestamp int64) {
	for len(r.observations) > 0 && r.observations[0].timestamp <= maxTimestamp {
		next := r.observations[0]
		r.observations = r.observations[1:]
		s := r.addStep(next.timestamp)
		s.call, s.bookIndex = &r.records.calls[next.callIndex], next.bookIndex
	}
}

func (r *replay) addStep(timestamp int64) *step {
	if b := r.current; b != nil && (len(b.steps) == batchStepCount || b.effectCount >= batchEffectCount) {
		r.submitBatch()
	}
	if r.current == nil {
		r.current = &batch{steps: make([]step, 0, batchStepCount), isPrepared: make(chan struct{})}
	}
	r.current.steps = append(r.current.steps, step{timestamp: timestamp, catalogs: r.catalogs, invokeTime: always, returnTime: never})
	return &r.current.steps[len(r.current.steps)-1]
}

func (r *replay) submitBatch() {
	r.current.readTime = r.getPresentTime()
	for _, queue := range r.queues {
		queue <- r.current
	}
	r.current = nil
}

// finish stops the goroutines. If the history was complete, it first checks the remaining observations.
func (r *replay) finish(isComplete bool) {
	if isComplete {
		r.addObservations(never)
	}
	if r.current != nil {
		r.submitBatch()
	}
	for _, queue := range r.queues {
		close(queue)
	}
	r.group.Wait()
}

func (r *replay) getPartition(subject uint64) *partition {
	return r.partitions[getPartitionIndex(subject, len(r.partitions))]
}

func getPartitionIndex(subject uint64, partitionCount int) int {
	return int(mixBits(subject) >> 32 * uint64(partitionCount) >> 32)
}

// mixBits is a bijective hash.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>31) * 0xD6E8FEB86659FD93
	value = (value ^ value>>32) * 0xD6E8FEB86659FD93
	return value ^ value>>32
}

// checkCalls makes the checks that need the whole history.
func (v *verification) checkCalls(r *replay) {
	v.checkIdentifiers(r.preparers)
	r.checkFrozenOrders()
	r.checkTickets()
	if r.notifications != nil {
		r.notifications.finish()
	}
	v.checkTransactionLookups()
	v.checkSessionExpiries(r.partitions[0].locations)
	runTasks(v.parallelism, len(v.requests.partitions), func(_, index int) {
		for _, firstIndex := range v.requests.partitions[index].firstIndexes {
			if firstIndex >= 0 {
				v.checkOutcomes(firstIndex)
			}
		}
	})
	creationTimes := map[uint64]int64{}
	for _, preparer := range r.preparers {
		for itemID, returnTime := range preparer.creationTimes {
			creationTimes[itemID] = returnTime
		}
	}
	runRanges(v.parallelism, 0, len(v.records.calls), func(_, start, end int) {
		for index := start; index < end; index++ {
			c := &v.records.calls[index]
			v.checkResponseTimestamp(c)
			switch {
			case c.kind == callGetItem && c.isNotFound():
				if returnTime, found := creationTimes[v.records.getRequest(c).GetGetItem().GetItemId()]; found && v.precedes(returnTime, c.invokeTime) {
					v.reportCall(PromiseSingleOwnership, c, "an item whose creation was acknowledged at %d was not found", returnTime)
				}
			case c.kind == callAction && c.isNotFound():
				v.checkUnopenedSession(c)
			case !c.succeeded():
			case c.kind == callSession, c.kind == callRenewal:
				v.checkSessionCall(c, r.partitions[0].locations)
			case c.kind == callListHistory:
				r.checkHistoryPage(c)
			case c.kind == callListOrders:
				r.checkOrderList(c)
			}
		}
	})
}
