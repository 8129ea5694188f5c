package replica

import (
	"slices"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// minSharingInterval is the shortest round in which the entries of all leaders share a sync.
const minSharingInterval = 1500 * time.Microsecond

// syncSharing holds a round's records until the node has the entries of every leader of its groups, so that they take one sync.
type syncSharing struct {
	// leaders holds the nodes whose entries are among the heldCount records, which wait until deadline at most.
	leaders   []platform.NodeID
	heldCount int
	deadline  time.Duration
}

func (s *syncSharing) recordLeader(node platform.NodeID) {
	if !slices.Contains(s.leaders, node) {
		s.leaders = append(s.leaders, node)
	}
}

func (s *syncSharing) recordMessage(m *message) {
	if m.kind == messageRaft && len(m.raft.GetEntries()) > 0 {
		s.recordLeader(m.from.Node())
	}
}

// deferWrites reports whether the records of the pass wait for a later one.
func (h *Host) deferWrites() bool {
	s, interval := &h.writes.sharing, h.rounds.scheduler.GetInterval()
	if h.rounds.isRunning {
		s.recordLeader(h.options.NodeID)
	}
	isAwaited := func(g *group) bool {
		return g.leader != 0 && g.id != TopologyGroupID && !slices.Contains(s.leaders, g.leader.Node())
	}
	if interval < minSharingInterval || len(h.writes.records) == 0 || !slices.ContainsFunc(h.groups, isAwaited) || s.deadline != 0 && h.now >= s.deadline {
		*s = syncSharing{leaders: s.leaders[:0]}
		return false
	}
	if s.heldCount = len(h.writes.records); s.deadline == 0 {
		s.deadline = h.now + interval/4
		h.loop.PostAfter(interval/4, func() { h.inbox.addTask(func() {}) })
	}
	return true
}
