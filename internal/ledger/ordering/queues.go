package ordering

import (
	"iter"
	"slices"
	"sort"

	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
	"github.com/dovetailforge/meridian/internal/base/memory/freelist"
	"github.com/dovetailforge/meridian/internal/base/memory/hashtable"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// Entry is the queue state of one fragment that has not voted.
type Entry[Fragment any] struct {
	Fragment Fragment
	// Position is this shard's proposal until Sequenced, and then the largest proposal.
	Position  Position
	Sequenced bool
	// Legs are the fragment's accounts on this shard.
	Legs   []command.Leg
	queued bool
	// hasWaited and mayOvertake are set by MarkWaiting.
	hasWaited, mayOvertake bool
}

// HasWaited reports whether MarkWaiting was called since Reset.
func (e *Entry[Fragment]) HasWaited() bool { return e.hasWaited }

// Reset prepares an entry that is not queued for another fragment.
func (e *Entry[Fragment]) Reset() { e.hasWaited, e.mayOvertake = false, false }

// Queues holds, for each account, the fragments that have not voted, in position order. Two
// fragments conflict on an account unless both are deposits.
type Queues[Fragment any] struct {
	evaluate func(Fragment) (voted bool)
	accounts hashtable.Table[hashtable.ID, *accountQueue[Fragment]]
	// woken lists the accounts whose queues may hold a fragment that can now vote.
	woken []uint64
	// overtaking is the scratch space of evaluateOvertaking.
	overtaking []*Entry[Fragment]
	free       freelist.List[accountQueue[Fragment]]
}

type accountQueue[Fragment any] struct {
	elements []element[Fragment]
	// useCount is the number of elements that are not deposits.
	useCount int32
	// waiterCount is the number of elements whose entries have waited.
	waiterCount int32
	woken       bool
	// buffer keeps the elements of a short queue in the same cache line.
	buffer [1]element[Fragment]
}

type element[Fragment any] struct {
	entry *Entry[Fragment]
	// position repeats that of entry, so that a search of a long queue reads only its elements.
	position Position
	deposit  bool
}

// NewQueues returns empty queues. evaluate is called for a fragment whose turn has come. It either
// calls Remove and returns true, or returns false to be called again after Wake on one of its accounts.
func NewQueues[Fragment any](evaluate func(Fragment) (voted bool)) *Queues[Fragment] {
	return &Queues[Fragment]{evaluate: evaluate}
}

// Prefetch starts to load the entry of account in the table of queues into the CPU cache.
func (q *Queues[Fragment]) Prefetch(account uint64) { q.accounts.Prefetch(hashtable.ID(account)) }

// PrefetchEntry starts to load the queues that hold entry. Their accounts should have been passed to Prefetch.
func (q *Queues[Fragment]) PrefetchEntry(entry *Entry[Fragment]) {
	if entry.queued {
		for _, leg := range entry.Legs {
			cpucache.Prefetch(q.findQueue(leg.Account))
		}
	}
}

// Submit evaluates entry at once if its turn has come, and queues it unless it votes. It reports
// whether entry is queued.
func (q *Queues[Fragment]) Submit(entry *Entry[Fragment]) (queued bool) {
	if q.isReady(entry) && q.evaluate(entry.Fragment) {
		return false
	}
	q.Insert(entry)
	return true
}

// Insert queues entry without evaluating it.
func (q *Queues[Fragment]) Insert(entry *Entry[Fragment]) {
	entry.queued = true
	for _, leg := range entry.Legs {
		queue := q.findQueue(leg.Account)
		if queue == nil {
			queue = q.allocateQueue()
			q.accounts.Set(hashtable.ID(leg.Account), queue)
		}
		queue.elements = slices.Insert(queue.elements, queue.findIndex(entry.Position), element[Fragment]{entry, entry.Position, leg.Deposit})
		if !leg.Deposit {
			queue.useCount++
		}
		if entry.hasWaited {
			queue.waiterCount++
		}
	}
}

// MarkWaiting records that entry, which need not be queued yet, had to wait for a reservation. With mayOvertake, it is
// also evaluated ahead of its turn whenever another such entry at the head of one of its queues has voted.
func (q *Queues[Fragment]) MarkWaiting(entry *Entry[Fragment], mayOvertake bool) {
	if entry.queued && !entry.hasWaited {
		for _, leg := range entry.Legs {
			q.findQueue(leg.Account).waiterCount++
		}
	}
	entry.hasWaited, entry.mayOvertake = true, mayOvertake
}

// HasWaiter reports whether an entry that has waited is queued on an account of entry.
func (q *Queues[Fragment]) HasWaiter(entry *Entry[Fragment]) bool {
	for _, leg := range entry.Legs {
		if queue := q.findQueue(leg.Account); queue != nil && queue.waiterCount > 0 {
			return true
		}
	}
	return false
}

// ListUses returns the queued entries whose leg on account is not a deposit, in position order.
func (q *Queues[Fragment]) ListUses(account uint64) iter.Seq[*Entry[Fragment]] {
	return func(yield func(*Entry[Fragment]) bool) {
		queue := q.findQueue(account)
		if queue == nil || queue.useCount == 0 {
			return
		}
		for _, next := range queue.elements {
			if !next.deposit && !yield(next.entry) {
				return
			}
		}
	}
}

// Remove takes entry out of its queues, if it is queued, and wakes the fragments behind it.
func (q *Queues[Fragment]) Remove(entry *Entry[Fragment]) {
	if !entry.queued {
		return
	}
	entry.queued = false
	for _, leg := range entry.Legs {
		queue := q.findQueue(leg.Account)
		if len(queue.elements) > 1 && queue.elements[0].entry == entry {
			queue.elements[0] = element[Fragment]{}
			queue.elements = queue.elements[1:]
		} else {
			index := queue.findIndex(entry.Position)
			queue.elements = slices.Delete(queue.elements, index, index+1)
		}
		if entry.hasWaited {
			queue.waiterCount--
		}
		switch {
		case len(queue.elements) == 0:
			q.accounts.Delete(hashtable.ID(leg.Account))
			queue.elements, queue.useCount, queue.woken = queue.buffer[:0], 0, false
			q.free.Push(queue)
		case !leg.Deposit:
			queue.useCount--
			q.wakeQueue(leg.Account, queue)
		case !queue.elements[0].deposit:
			q.wakeQueue(leg.Account, queue)
		}
	}
}

// Sequence gives a queued entry its final timestamp, and evaluates it if its turn has come.
func (q *Queues[Fragment]) Sequence(entry *Entry[Fragment], timestamp int64) {
	q.Remove(entry)
	entry.Position.Timestamp, entry.Sequenced = timestamp, true
	q.Submit(entry)
}

// Trim releases part of the memory that was not used since the previous call.
func (q *Queues[Fragment]) Trim() { q.free.Trim() }

// Wake notes that a reservation on account was released.
func (q *Queues[Fragment]) Wake(account uint64) {
	if queue := q.findQueue(account); queue != nil {
		q.wakeQueue(account, queue)
	}
}

// EvaluateWoken evaluates every fragment whose turn may have come, until none can vote.
func (q *Queues[Fragment]) EvaluateWoken() {
	for index := 0; index < len(q.woken); index++ {
		if queue := q.findQueue(q.woken[index]); queue != nil && queue.woken {
			queue.woken = false
			q.evaluateQueue(q.woken[index], queue)
		}
	}
	q.woken = q.woken[:0]
}

// evaluateQueue evaluates the leading deposits of queue, or its first element if that is no deposit.
func (q *Queues[Fragment]) evaluateQueue(account uint64, queue *accountQueue[Fragment]) {
	for index := 0; index < len(queue.elements); {
		next := queue.elements[index]
		if !next.deposit && index > 0 {
			return
		}
		endsWait := !next.deposit && next.entry.hasWaited
		if q.isReady(next.entry) && q.evaluate(next.entry.Fragment) {
			if endsWait {
				// The removal has woken the queue again.
				q.evaluateOvertaking(account)
				return
			}
			continue
		}
		if !next.deposit {
			return
		}
		index++
	}
}

// evaluateOvertaking evaluates the entries of account that may overtake. The reservations that the head of its queue waited
// for have ended, and the entries behind it have made no new ones yet, so all waiters share that one wait.
func (q *Queues[Fragment]) evaluateOvertaking(account uint64) {
	queue := q.findQueue(account)
	if queue == nil || queue.waiterCount == 0 {
		return
	}
	for _, next := range queue.elements {
		if next.entry.mayOvertake {
			q.overtaking = append(q.overtaking, next.entry)
		}
	}
	for _, entry := range q.overtaking {
		if entry.queued && entry.mayOvertake {
			q.evaluate(entry.Fragment)
		}
	}
	clear(q.overtaking)
	q.overtaking = q.overtaking[:0]
}

// isReady reports whether entry is sequenced and no conflicting fragment has an earlier position.
func (q *Queues[Fragment]) isReady(entry *Entry[Fragment]) bool {
	if !entry.Sequenced {
		return false
	}
	for _, leg := range entry.Legs {
		queue := q.findQueue(leg.Account)
		if queue == nil || leg.Deposit && queue.useCount == 0 {
			continue
		}
		for _, other := range queue.elements {
			if !other.position.IsBefore(entry.Position) {
				break
			}
			if !leg.Deposit || !other.deposit {
				return false
			}
		}
	}
	return true
}

func (q *Queues[Fragment]) findQueue(account uint64) *accountQueue[Fragment] {
	return q.accounts.Get(hashtable.ID(account))
}

func (q *Queues[Fragment]) wakeQueue(account uint64, queue *accountQueue[Fragment]) {
	if !queue.woken {
		queue.woken = true
		q.woken = append(q.woken, account)
	}
}

func (q *Queues[Fragment]) allocateQueue() *accountQueue[Fragment] {
	if queue := q.free.Pop(); queue != nil {
		if next := q.free.Peek(0); next != nil {
			cpucache.Prefetch(next)
		}
		return queue
	}
	queue := &accountQueue[Fragment]{}
	queue.elements = queue.buffer[:0]
	return queue
}

// findIndex returns the index of the first element that is not before position.
func (q *accountQueue[Fragment]) findIndex(position Position) int {
	return sort.Search(len(q.elements), func(index int) bool { return !q.elements[index].position.IsBefore(position) })
}
