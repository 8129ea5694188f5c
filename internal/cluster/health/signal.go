package health

import (
	"slices"
	"time"
)

// Signal is one of the delays by which nodes are compared. The numbers are sent to other nodes.
type Signal uint8

// The signals. A stopped process raises most of them, so the first that is abnormal names the cause.
const (
	// SchedulingDelay is the longest time by which a timer was late.
	SchedulingDelay Signal = 0
	// SyncTime is the time that a write of the log takes to become durable.
	SyncTime Signal = 1
	// ApplyDelay is the wait in the apply queue of the node's median replica, so one hot shard does not raise it.
	ApplyDelay Signal = 2
	// RoundTripDelay is the least time by which a round trip to a peer exceeded that link's baseline, so distance does not raise it.
	RoundTripDelay Signal = 3
	// StealTime is the time that the hypervisor takes from the machine's mean processor in one windowDuration. Unlike the delays, it
	// remains when the node has shed its load.
	StealTime Signal = 4
	// SignalCount is the number of signals.
	SignalCount = 5
)

// String returns the name of the signal in messages.
func (s Signal) String() string {
	return [SignalCount]string{"scheduling delay", "sync time", "apply delay", "round trip delay", "steal time"}[s]
}

// Delays holds a value for each Signal.
type Delays [SignalCount]time.Duration

// delayHistory holds the Delays of the latest windows.
type delayHistory struct {
	windows   [historyWindowCount]Delays
	nextIndex int
}

func (h *delayHistory) add(delays Delays) {
	h.windows[h.nextIndex], h.nextIndex = delays, (h.nextIndex+1)%historyWindowCount
}

// computeTypical returns the second highest value of each signal. It ignores one pause, and unlike the median it seldom makes
// a busy node look idle.
func (h *delayHistory) computeTypical() (typical Delays) {
	for signal := range typical {
		var values [historyWindowCount]time.Duration
		for index := range values {
			values[index] = h.windows[index][signal]
		}
		slices.Sort(values[:])
		typical[signal] = values[historyWindowCount-2]
	}
	return typical
}
