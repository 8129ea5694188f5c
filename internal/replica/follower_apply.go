package replica

import "time"

// A follower's machine answers nobody, yet followers are most of a node's apply work. The entries of a round
// commit together, so applying them at once would occupy every core just when the leaders and the network need
// one. The host therefore holds a follower's entries and starts the oldest batch once it has waited followerDelay
// for each follower that is applying, and once more. The number of busy followers then settles at what the load needs.
const (
	followerDelay    = 10 * time.Millisecond
	maxFollowerDelay = 100 * time.Millisecond
	// maxHeldBytes is the size at which a batch starts at once, as in a catch-up.
	maxHeldBytes = 1 << 20
)

// postHeldEntries gives the held entries to the apply queue.
func (a *applier) postHeldEntries() {
	if batch := a.held; batch != nil {
		a.held = nil
		a.queue.Post(func() { a.applyBatch(batch) })
	}
}

func (a *applier) isApplying() bool {
	if a.held == nil {
		return a.backlogBytes.Load() > 0
	}
	return a.backlogBytes.Load() > a.held.totalBytes
}

// postHeldEntriesIfUrgent does not let entries wait on a replica that leads, or may be about to.
func (g *group) postHeldEntriesIfUrgent() {
	if a := g.applier; a != nil && a.held != nil && (g.leader == 0 || g.isLeader() || a.held.totalBytes >= maxHeldBytes) {
		a.postHeldEntries()
	}
}

// startFollowerBatches posts the held entries that are due.
func (h *Host) startFollowerBatches() {
	for {
		var oldest *applier
		delay := followerDelay
		for _, g := range h.groups {
			switch a := g.applier; {
			case a == nil || g.isLeader():
			case a.isApplying():
				delay += followerDelay
			case a.held != nil && (oldest == nil || a.heldTime < oldest.heldTime):
				oldest = a
			}
		}
		if oldest == nil || h.now-oldest.heldTime < min(delay, maxFollowerDelay) {
			return
		}
		oldest.postHeldEntries()
	}
}
