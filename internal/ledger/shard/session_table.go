package shard

import (
	"container/heap"
	"maps"
	"math"
	"slices"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// sessionTable holds the sessions of a shard's locations. Its indexes, which are not replicated state, let a tick
// visit only the sessions that are due.
type sessionTable struct {
	byLocation map[uint64]*session
	byDueTime  sessionHeap
	// postponed has the locations of the sessions that would have expired without their grace period.
	postponed map[uint64]struct{}
	// awaited has the locations of the sessions that may have waiters.
	awaited map[uint64]struct{}
	// counts has the number of sessions in each sessionPhase.
	counts [sessionPhaseCount]int
}

type sessionPhase uint8

const (
	// sessionEnded is also the phase of a session that is opening. Neither can expire.
	sessionEnded sessionPhase = iota
	sessionRenewed
	// sessionOverdue means that half of the timeout has passed, in which an instance renews twice.
	sessionOverdue
	sessionPhaseCount
)

// sessionHeap is a heap.Interface that is ordered by session.dueMs.
type sessionHeap []*session

func (h sessionHeap) Len() int                    { return len(h) }
func (h sessionHeap) Less(first, second int) bool { return h[first].dueMs < h[second].dueMs }

func (h sessionHeap) Swap(first, second int) {
	h[first], h[second] = h[second], h[first]
	h[first].heapIndex, h[second].heapIndex = first, second
}

func (h *sessionHeap) Push(state any) { *h = append(*h, state.(*session)) }

func (h *sessionHeap) Pop() any {
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return nil
}

func newSessionTable() sessionTable {
	return sessionTable{byLocation: map[uint64]*session{}, postponed: map[uint64]struct{}{}, awaited: map[uint64]struct{}{}}
}

func (t *sessionTable) listLocations() []uint64 { return slices.Sorted(maps.Keys(t.byLocation)) }

// getOrAdd returns the state of location. The caller passes it to schedule.
func (t *sessionTable) getOrAdd(location uint64) *session {
	state := t.byLocation[location]
	if state == nil {
		state = &session{location: location, dueMs: math.MaxUint64, heapIndex: len(t.byDueTime)}
		t.byLocation[location] = state
		t.counts[state.phase]++
		heap.Push(&t.byDueTime, state)
	}
	return state
}

func (t *sessionTable) remove(location uint64) {
	if state := t.byLocation[location]; state != nil {
		heap.Remove(&t.byDueTime, state.heapIndex)
		t.counts[state.phase]--
		delete(t.byLocation, location)
	}
}

// schedule sets the phase of state, and the time at which a tick must next examine it. It follows each change of
// the replicated fields of state.
func (t *sessionTable) schedule(state *session, elapsedMs uint64) {
	t.counts[state.phase]--
	switch {
	case state.isForgettable():
		state.phase, state.dueMs = sessionEnded, 0
	case !state.isLive(state.opened) || state.isOpening:
		state.phase, state.dueMs = sessionEnded, math.MaxUint64
	case state.isOverdue(elapsedMs):
		state.phase, state.dueMs = sessionOverdue, state.expiryMs
	default:
		state.phase, state.dueMs = sessionRenewed, min(state.expiryMs, state.expiryMs-state.timeoutMs/2+1)
	}
	t.counts[state.phase]++
	heap.Fix(&t.byDueTime, state.heapIndex)
}

// postpone follows schedule if state has outlived its timeout in a grace tick.
func (t *sessionTable) postpone(state *session) {
	t.postponed[state.location], state.dueMs = struct{}{}, state.getGraceEndMs()
	heap.Fix(&t.byDueTime, state.heapIndex)
}

// takeDue returns, ascending, the locations that a tick must examine. The caller schedules or removes each.
func (t *sessionTable) takeDue(elapsedMs uint64, isGraceTick bool) []uint64 {
	locations := slices.Collect(maps.Keys(t.awaited))
	if len(t.awaited) > 0 {
		t.awaited = map[uint64]struct{}{} // A cleared map would keep its size, which an iteration costs.
	}
	if !isGraceTick && len(t.postponed) > 0 {
		locations, t.postponed = slices.AppendSeq(locations, maps.Keys(t.postponed)), map[uint64]struct{}{}
	}
	for len(t.byDueTime) > 0 && t.byDueTime[0].dueMs <= elapsedMs {
		locations, t.byDueTime[0].dueMs = append(locations, t.byDueTime[0].location), math.MaxUint64
		heap.Fix(&t.byDueTime, 0)
	}
	slices.Sort(locations)
	return slices.Compact(locations)
}

// append appends the sessions in location order.
func (t *sessionTable) append(buffer []byte) []byte {
	locations := t.listLocations()
	buffer = codec.AppendUint(buffer, uint64(len(locations)))
	for _, location := range locations {
		state := t.byLocation[location]
		buffer = appendUints(buffer, location, state.opened, state.revoked, state.timeoutMs, state.expiryMs,
			state.confirmationDeadlineMs, uint64(len(state.unconfirmed)))
		for _, shard := range state.unconfirmed {
			buffer = codec.AppendUint(buffer, uint64(shard))
		}
	}
	return buffer
}

// read applies what append wrote.
func (t *sessionTable) read(reader *codec.Reader, elapsedMs uint64) {
	for range reader.Count() {
		state := t.getOrAdd(reader.Uint())
		state.opened, state.revoked, state.timeoutMs, state.expiryMs = reader.Uint(), reader.Uint(), reader.Uint(), reader.Uint()
		state.confirmationDeadlineMs, state.unconfirmed = reader.Uint(), nil
		for range reader.Count() {
			state.unconfirmed = append(state.unconfirmed, command.ShardID(reader.Uint()))
		}
		t.schedule(state, elapsedMs)
	}
}

// appendFenceProgress appends the fields that command.EntryVersion5 added, of the sessions that use them.
func (t *sessionTable) appendFenceProgress(buffer []byte) []byte {
	for _, location := range t.listLocations() {
		if state := t.byLocation[location]; state.fenced != 0 || state.isOpening {
			buffer = codec.AppendBool(appendUints(buffer, location, state.fenced), state.isOpening)
		}
	}
	return buffer
}

// readFenceProgress follows read, and applies what appendFenceProgress wrote.
func (t *sessionTable) readFenceProgress(reader *codec.Reader, elapsedMs uint64) {
	for reader.Len() > 0 {
		state := t.byLocation[reader.Uint()]
		if state == nil {
			reader.Fail()
			return
		}
		state.fenced, state.isOpening = reader.Uint(), reader.Bool()
		t.schedule(state, elapsedMs)
	}
}
