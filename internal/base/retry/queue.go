package retry

import (
	"container/heap"
	"math"
	"slices"
	"time"
)

// retryQueue orders retries by time, except that the due retries of a failing group follow those of the other groups.
// The calls of an unavailable shard are always overdue, and would otherwise take every token. Among the failing groups, one
// that has just got code 202 goes last, so that the client finds a shard that is back although it has no new call for it.
type retryQueue struct {
	// groups has a heap for each group with an entry.
	groups []entryHeap
	// groupNumbers and firstTimes have the group and the earliest time of each heap, so that a search reads only adjacent memory.
	groupNumbers []queueGroup
	firstTimes   []time.Duration
	entryCount   int
}

func (q *retryQueue) addEntry(added entry) {
	index := slices.Index(q.groupNumbers, added.group)
	if index < 0 {
		index, q.groups = len(q.groups), append(q.groups, nil)
		q.groupNumbers, q.firstTimes = append(q.groupNumbers, added.group), append(q.firstTimes, Never)
	}
	heap.Push(&q.groups[index], added)
	q.firstTimes[index] = min(q.firstTimes[index], added.time)
	q.entryCount++
}

const noGroupLimit = math.MaxInt

// findNextGroup returns the index of the heap of q whose first entry is next, among the groups that have fewer than groupLimit
// deferred calls in flight. It returns -1 if there is none.
func (s *Scheduler) findNextGroup(q *retryQueue, now time.Duration, groupLimit int) (nextIndex int) {
	nextIndex, nextTime, isNextPreferred := -1, Never, false
	for index, firstTime := range q.firstTimes {
		if isNextPreferred && firstTime >= nextTime || int(s.backlog.groupCounts[q.groupNumbers[index].getWindowIndex()]) >= groupLimit {
			continue
		}
		group := uint8(q.groupNumbers[index])
		isPreferred := firstTime <= now && !s.isFailing[group]
		if !isPreferred {
			firstTime = max(firstTime, s.noQuorumTimes[group])
		}
		if isPreferred || !isNextPreferred && firstTime < nextTime {
			nextIndex, nextTime, isNextPreferred = index, firstTime, isPreferred
		}
	}
	return nextIndex
}

func (q *retryQueue) removeFirstEntry(groupIndex int) {
	if heap.Pop(&q.groups[groupIndex]); len(q.groups[groupIndex]) == 0 {
		q.groups = slices.Delete(q.groups, groupIndex, groupIndex+1)
		q.groupNumbers, q.firstTimes = slices.Delete(q.groupNumbers, groupIndex, groupIndex+1), slices.Delete(q.firstTimes, groupIndex, groupIndex+1)
	} else {
		q.firstTimes[groupIndex] = q.groups[groupIndex][0].time
	}
	q.entryCount--
}

// queueGroup is the group in which a Call waits, plus firstOrderGroup for an order.
type queueGroup uint16

const firstOrderGroup = math.MaxUint8 + 1

// getGroups returns the group in which the call waits, and its other one.
func (c *Call) getGroups() (blocking, other uint8) {
	if c.Backlog.isInOtherGroup {
		return c.OtherGroup, c.Group
	}
	return c.Group, c.OtherGroup
}

func (c *Call) getQueueGroup() queueGroup {
	blocking, _ := c.getGroups()
	if c.IsOrder {
		return firstOrderGroup + queueGroup(blocking)
	}
	return queueGroup(blocking)
}

// getWindowIndex counts all orders as one group, since those of a saturated book have many actors.
func (g queueGroup) getWindowIndex() queueGroup { return min(g, firstOrderGroup) }

// entry schedules the call with tag. It is obsolete once that call has left the wait after attemptCount attempts.
type entry struct {
	time         time.Duration
	tag          uint64
	attemptCount int
	group        queueGroup
}

func (c *Call) makeEntry(retryTime time.Duration) entry {
	return entry{time: retryTime, tag: c.Tag, attemptCount: c.AttemptCount, group: c.getQueueGroup()}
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
