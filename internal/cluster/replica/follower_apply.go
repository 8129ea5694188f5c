package replica

import (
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
// A node that returns from an outage leads no shard and has a backlog in every group. It works off only
// Tuning.CatchUpCount of those at a time, which leaves cores for its clients. After an outage of all nodes it
// is elected in some groups. Those have no service until their leader has replayed its log, so the followers wait.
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
}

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
	a.isCatchingUp = a.held.totalBytes >= batchBytes
	for _, batch := range a.held.batches[:count] {
		a.held.totalBytes -= batch.totalBytes
		a.queue.Post(func() { a.applyBatch(batch) })
	}
	a.held.batches = slices.Delete(a.held.batches, 0, count)
}

func (a *applier) isApplying() bool { return a.backlogBytes.Load() > a.held.totalBytes }

// postHeldEntriesIfUrgent does not let entries wait on a replica that leads. Nor do they on one that may be about to or is
// urgent, unless it is catching up.
func (g *group) postHeldEntriesIfUrgent() {
	if g.phase.hasMachine() && (g.isLeader() || (g.election.isLeaderLost || g.applier.isUrgent) && g.applier.held.totalBytes < batchBytes) {
		g.applier.postHeldEntries()
	}
}

// startFollowerBatches posts the held entries that are due.
func (h *Host) startFollowerBatches() {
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
	var oldest *applier
	delay := time.Duration(applyingCount+1) * followerDelay
	for _, g := range h.groups {
		a := g.applier
		if a == nil || len(a.held.batches) == 0 || a.isApplying() {
			continue
		}
		isDue := h.now-a.held.startTime >= min(delay+a.held.streamDelay, maxFollowerDelay)
		if a.held.totalBytes >= batchBytes {
			isDue = !isLeaderReplaying && (isLeading || g.election.isLeaderLost || catchUpCount < h.tuning.CatchUpCount)
		}
		if isDue && (oldest == nil || a.held.startTime < oldest.held.startTime) {
			oldest = a
		}
	}
	if oldest != nil && h.now-oldest.held.startTime < maxYieldTime && !h.tuning.hasProcessorForFollower(applyingCount) {
		return nil
	}
	return oldest
}

func (t *Tuning) hasProcessorForFollower(applyingCount int) bool {
	return (t.MaxApplyingCount == 0 || applyingCount < t.MaxApplyingCount) && (t.IsCollecting == nil || !t.IsCollecting())
}
