package environment

import "time"

type event struct {
	time time.Duration
	// sequence orders events with equal times by their insertion.
	sequence uint64
	// process is where action runs, or nil for an action outside of any node.
	process *Process
	action  func()
}

func (e *event) isBefore(other *event) bool {
	return e.time < other.time || e.time == other.time && e.sequence < other.sequence
}

// eventHeap is a binary min-heap. Unlike container/heap it does not allocate for each element.
type eventHeap struct {
	events       []event
	lastSequence uint64
}

func (h *eventHeap) hasEventUntil(deadline time.Duration) bool {
	return len(h.events) > 0 && h.events[0].time <= deadline
}

func (h *eventHeap) push(added event) {
	h.lastSequence++
	added.sequence = h.lastSequence
	index := len(h.events)
	h.events = append(h.events, added)
	for index > 0 && added.isBefore(&h.events[(index-1)/2]) {
		h.events[index] = h.events[(index-1)/2]
		index = (index - 1) / 2
	}
	h.events[index] = added
}

func (h *eventHeap) pop() event {
	count := len(h.events) - 1
	first, last := h.events[0], h.events[count]
	index := 0
	for child := 1; child < count; child = 2*index + 1 {
		if child+1 < count && h.events[child+1].isBefore(&h.events[child]) {
			child++
		}
		if !h.events[child].isBefore(&last) {
			break
		}
		h.events[index] = h.events[child]
		index = child
	}
	h.events[index] = last
	h.events[count] = event{}
	h.events = h.events[:count]
	return first
}
