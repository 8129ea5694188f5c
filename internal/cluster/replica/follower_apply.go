package replica

import (
	"math"
	"slices"
	"time"
)

// A follower's machine answers nobody, yet followers are most of a node's apply work. The entries of a round
// commit together, so applying them at once would occupy every core just when the leaders and the network need
// one. The host therefore holds a follower's entries and starts the oldest once they have waited followerDelay
// for each follower that is applying, and once more. The number of busy followers then settles at what the load needs.
//
// Go has no priorities, so a call waits at each of its hand-overs between goroutines once every processor is taken. A
// garbage collection takes a quarter of them. The followers give those up until it has ended, and then catch up on
// only Tuning.MaxApplyingCount, or that would be the next stall. See journal/design/collections-and-followers.md.
//
// A node that returns from an outage has a backlog in every group. It works off only Tuning.CatchUpCount of those at a
// time, which leaves cores for its clients. The shortest goes first, because that replica can lead soonest. After an outage of
// all nodes it is elected in some groups. Those have no service until their leader has replayed its log, so the followers wait.
// The clients then have a backlog too, so only half as many followers replay beside the leaders.
const (
	followerDelay    = 10 * time.Millisecond
	maxFollowerDelay = 100 * time.Millisecond
	// maxYieldTime bounds the wait for a processor, and so what a follower must execute before it can lead.
	maxYieldTime = 250 * time.Millisecond
	// A follower whose batches follow each other without a gap waits streamDelay longer. That amortizes the loading of the
	// machine's code and tables into a core's cache. A longer wait gains nothing more: see journal/design/follower-batches.md.
	streamDelay = 15 * time.Millisecond
	// batchBytes is the size at which a batch is full. A follower that holds that much is catching up.
	batchBytes = 1 << 20
)

// heldEntries are dispatched entries that have not been posted to the apply queue.
type heldEntries struct {
	batches    []*applyBatch
	totalBytes int64
	// startTime is when the first of batches began, and lastTime when an entry was last added.
	startTime, lastTime time.Duration
	// streamDelay is 0 if batches began after a gap of followerDelay.
	streamDelay time.Duration
	// leadership, unless 0, is the period that starts after the last of batches.
	leadership Leadership
}

func (e *heldEntries) isBacklog() bool { return e.totalBytes >= batchBytes }

// getOpenBatch returns the batch to add entries to.
func (e *heldEntries) getOpenBatch(now time.Duration) *applyBatch {
	if len(e.batches) == 0 {
		if e.startTime, e.streamDelay = now, 0; now-e.lastTime < followerDelay {
			e.streamDelay = streamDelay
		}
	}
	e.lastTime = now
	if len(e.batches) == 0 || e.batches[len(e.batches)-1].totalBytes >= batchBytes {
		e.batches = append(e.batches, &applyBatch{})
	}
	return e.batches[len(e.batches)-1]
}

func (a *applier) postHeldEntries() { a.postHeldBatches(len(a.held.batches)) }

func (a *applier) postHeldBatches(count int) {
	if count == 0 {
		return
	}
	a.isCatchingUp = a.held.isBacklog()
	for _, batch := range a.held.batches[:count] {
		a.held.totalBytes -= batch.totalBytes
		a.postInOrder(func() { a.applyBatch(batch) })
	}
	if a.held.batches = slices.Delete(a.held.batches, 0, count); len(a.held.batches) > 0 {
		return
	}
	if a.hasInitialBacklog {
		a.hasInitialBacklog = false
		a.group.logger.Info("replayed the log", "duration", a.group.host.now-a.group.creationTime)
	}
	if leadership := a.held.leadership; leadership != 0 {
		a.held.leadership = 0
		a.setLeadership(leadership)
	}
}

func (a *applier) isApplying() bool { return a.backlogBytes.Load() > a.held.totalBytes }

// postHeldEntriesIfUrgent does not let entries wait on a replica whose machine leads. Nor do they on one that may be about to or is
// urgent, unless it is catching up.
func (g *group) postHeldEntriesIfUrgent() {
	if !g.phase.hasMachine() {
		return
	}
	a := g.applier
	isMachineLeading := g.leading.leadership != 0 && a.held.leadership == 0
	if isMachineLeading || (g.isLeader() || g.election.isLeaderLost || a.isUrgent) && !a.held.isBacklog() {
		a.postHeldEntries()
	}
}

// startFollowerBatches posts the held entries that are due. Those of a leader always are.
func (h *Host) startFollowerBatches() {
	for _, g := range h.groups {
		if a := g.applier; g.isLeader() && a != nil && len(a.held.batches) > 0 && !a.isApplying() {
			a.postHeldBatches(1)
		}
	}
	for next := h.findDueFollower(); next != nil; next = h.findDueFollower() {
		next.postHeldBatches(1)
	}
}

func (h *Host) findDueFollower() *applier {
	applyingCount, catchUpCount, isLeading, isLeaderReplaying := 0, 0, false, false
	for _, g := range h.groups {
		if g.isLeader() && g.id != TopologyGroupID {
			isLeading, isLeaderReplaying = true, isLeaderReplaying || g.isReplaying()
		} else if a := g.applier; a != nil && a.isApplying() {
			if applyingCount++; a.isCatchingUp {
				catchUpCount++
			}
		}
	}
	var next *applier
	delay := time.Duration(applyingCount+1) * followerDelay
	for _, g := range h.groups {
		a := g.applier
		if a == nil || len(a.held.batches) == 0 || a.isApplying() {
			continue
		}
		isDue := h.now-a.held.startTime >= min(delay+a.held.streamDelay, maxFollowerDelay)
		if a.held.isBacklog() {
			isDue = !isLeaderReplaying && catchUpCount < g.getCatchUpLimit(isLeading)
		}
		if isDue && (next == nil || a.precedes(next)) {
			next = a
		}
	}
	if next != nil && h.now-next.held.startTime < maxYieldTime && !next.hasInitialBacklog && !h.tuning.hasProcessorForFollower(applyingCount) {
		return nil
	}
	return next
}

// precedes reports whether the held entries of a start before those of other.
func (a *applier) precedes(other *applier) bool {
	switch {
	case a.hasInitialBacklog != other.hasInitialBacklog:
		return a.hasInitialBacklog
	case a.hasInitialBacklog:
		return a.held.totalBytes < other.held.totalBytes
	default:
		return a.held.startTime < other.held.startTime
	}
}

// getCatchUpLimit returns the number of followers that are catching up below which the replica applies its backlog too.
func (g *group) getCatchUpLimit(isNodeLeading bool) int {
	a, tuning := g.applier, &g.host.tuning
	switch {
	case g.election.isLeaderLost && !g.hasKnownNoLeader():
		return math.MaxInt
	case !isNodeLeading:
		return tuning.CatchUpCount
	case a.hasInitialBacklog && a.held.totalBytes < tuning.getMaxBacklogBytes()*7/8:
		return (tuning.CatchUpCount + 1) / 2
	default:
		// The backlog arose under the present load, as in an import, or the replica is about to refuse entries.
		return math.MaxInt
	}
}

// getMaxBacklogBytes returns the apply backlog at which a follower stops accepting entries.
func (t *Tuning) getMaxBacklogBytes() int64 { return 2 * t.CheckpointLogBytes }

func (t *Tuning) hasProcessorForFollower(applyingCount int) bool {
	return (t.MaxApplyingCount == 0 || applyingCount < t.MaxApplyingCount) && (t.IsCollecting == nil || !t.IsCollecting())
}
