package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

const (
	// minCatchUpBytes is the size of the committed entries in one append from which a catchUp starts.
	minCatchUpBytes = 64 << 10
	// maxCatchUpEndDelay, plus the member's round trip, is the delay of an acknowledgement below which it ends.
	maxCatchUpEndDelay = 100 * time.Millisecond
)

// catchUp is the period in which a follower gets its appends through ServiceCatchUp. On a link with little spare bandwidth, the
// backlog would otherwise delay the heartbeats, calls and packets of the two nodes for seconds.
//
// All the follower's appends take one connection, so they stay in order. At the end, new ones can overtake those in
// flight, which Raft then repeats. So the period lasts until few are in flight.
type catchUp struct {
	// index is the entry whose acknowledgement is timed from startTime, or 0 outside the period.
	index     uint64
	startTime time.Duration
}

func (c catchUp) isActive() bool { return c.index != 0 }

func (c catchUp) getService() platform.Service {
	if c.isActive() {
		return platform.ServiceCatchUp
	}
	return platform.ServiceRaft
}

// startCatchUpIfDue precedes an append of entries to m.
func (g *group) startCatchUpIfDue(m *member, entries []*raftpb.Entry) {
	committedBytes := 0
	for _, entry := range entries {
		if entry.GetIndex() > g.hardState.commit {
			return
		}
		if committedBytes += len(entry.Data); committedBytes >= minCatchUpBytes {
			m.catchUp = catchUp{g.lastEntry.index, g.host.now}
			return
		}
	}
}

// endCatchUpIfDue follows the acknowledgement of index by m.
func (g *group) endCatchUpIfDue(m *member, index uint64) {
	switch {
	case !m.catchUp.isActive() || index < m.catchUp.index:
	case index >= g.lastEntry.index || g.host.now-m.catchUp.startTime < maxCatchUpEndDelay+m.timer.roundTripTime:
		m.catchUp = catchUp{}
	default:
		m.catchUp = catchUp{g.lastEntry.index, g.host.now}
	}
}
