package replica

import "time"

// appendFilter drops the appends to one member that the library would repeat needlessly.
//
// The library follows every commit with an empty MsgApp, which the follower answers. That doubles the
// messages, and the next entry or heartbeat carries the commit index anyway. Empty appends also detect lost
// ones, so one is let through in each tick.
//
// The library also repeats a probe, with its entries, for each heartbeat response. On a slow disk or link those copies
// would queue faster than they drain, and delay every later append. So a repeated probe is sent without entries.
type appendFilter struct {
	// firstIndex is that of the last append that had entries.
	firstIndex         uint64
	hasSentEmptyAppend bool
}

// recordEntries notes an append whose entries start at firstIndex, and reports whether those of the previous one did too.
func (f *appendFilter) recordEntries(firstIndex uint64) (isRepeated bool) {
	isRepeated, f.firstIndex = firstIndex == f.firstIndex, firstIndex
	return isRepeated
}

// admitEmptyAppend returns true once after each call of allowEmptyAppend.
func (f *appendFilter) admitEmptyAppend() (isAdmitted bool) {
	isAdmitted, f.hasSentEmptyAppend = !f.hasSentEmptyAppend, true
	return isAdmitted
}

func (f *appendFilter) allowEmptyAppend() { f.hasSentEmptyAppend = false }

// appendTimer follows the shortest recent times from an append to its acknowledgement by one member.
type appendTimer struct {
	roundTripTime time.Duration
	// index is the entry, sent at startTime, whose acknowledgement gives the next sample, or 0.
	index     uint64
	startTime time.Duration
}

func (t *appendTimer) recordAppend(firstIndex uint64, now time.Duration) {
	if t.index == 0 {
		t.index, t.startTime = firstIndex, now
	}
}

// recordAcknowledgement ignores a sample above maxSample, which is a failure and not distance.
func (t *appendTimer) recordAcknowledgement(index uint64, now, maxSample time.Duration) {
	const growthDivisor = 8
	if t.index == 0 || index < t.index {
		return
	}
	t.index = 0
	switch sample := now - t.startTime; {
	case sample > maxSample:
	case t.roundTripTime == 0 || sample < t.roundTripTime:
		t.roundTripTime = sample
	default:
		t.roundTripTime += (sample - t.roundTripTime) / growthDivisor
	}
}
