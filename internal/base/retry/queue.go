package retry

import (
	"container/heap"
	"math"
	"slices"
	"time"
)

// retryQueue orders retries by time, except that the due retries of a failing group follow those of the other groups.
// The calls of an unavailable shard are always overdue, and would otherwise take every token.
type retryQueue struct {
	// groups has a heap for each group with an entry.
	groups     []entryHeap
	entryCount int
}

func (q *retryQueue) addEntry(added entry) {
	index := slices.IndexFunc(q.groups, func(entries entryHeap) bool { return entries[0].group == added.group })
	if index < 0 {
		index, q.groups = len(q.groups), append(q.groups, nil)
	}
	heap.Push(&q.groups[index], added)
	q.entryCount++
}

// findNextGroup returns the index of the heap whose first entry is next. The queue is not empty.
func (q *retryQueue) findNextGroup(now time.Duration, isFailing *[math.MaxUint8 + 1]bool) (nextIndex int) {
	nextTime, isNextPreferred := Never, false
	for index, entries := range q.groups {
		first := entries[0]
		isPreferred := first.time <= now && !isFailing[first.group]
		if isPreferred && !isNextPreferred || isPreferred == isNextPreferred && first.time < nextTime {
			nextIndex, nextTime, isNextPreferred = index, first.time, isPreferred
		}
	}
	return nextIndex
}

func (q *retryQueue) removeFirstEntry(groupIndex int) {
	if heap.Pop(&q.groups[groupIndex]); len(q.groups[groupIndex]) == 0 {
		q.groups = slices.Delete(q.groups, groupIndex, groupIndex+1)
	}
	q.entryCount--
}

// entry schedules the call with tag. It is obsolete once that call has left the wait after attemptCount attempts.
type entry struct {
	time         time.Duration
	tag          uint64
	attemptCount int
	group        uint8
}

func (c *Call) makeEntry(retryTime time.Duration) entry {
	return entry{time: retryTime, tag: c.Tag, attemptCount: c.AttemptCount, group: c.Group}
}

// entryHeap is a heap.Interface with the earliest entry first.
type entryHeap []entry

func (h entryHeap) Len() int                  { return len(h) }
func (h entryHeap) Less(left, right int) bool { return h[left].time < h[right].time }
func (h entryHeap) Swap(left, right int)      { h[left], h[right] = h[right], h[left] }
func (h *entryHeap) Push(added any)           { *h = append(*h, added.(entry)) }

// Pop returns nil, because the caller has read the entry already.
func (h *entryHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}
