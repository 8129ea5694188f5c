package topology

import (
	"sync/atomic"

	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

const (
	// A replica has caught up once it has been current for caughtUpTickCount consecutive ticks. One tick is not
	// enough, because a follower's commit index covers only the entries that it has received.
	caughtUpTickCount = 3
	// maxCatchUpTickCount ends the catch-up of a node that never becomes current.
	maxCatchUpTickCount = 600
)

// catchUpTracker detects the period after a start in which the node applies the entries that it missed. That
// occupies all its cores, so leaders and clients that moved to it, even for a current group, would be slow.
// Only isCatchingUp may be used outside the Agent's queue.
type catchUpTracker struct {
	isCatchingUp atomic.Bool
	tickCount    int
	// currentTickCounts holds the consecutive ticks in which each replica was current, up to caughtUpTickCount.
	currentTickCounts map[replica.GroupID]int
}

// runTick updates isCatchingUp. A group without a leader has nobody to catch up with.
func (t *catchUpTracker) runTick(groups []replica.GroupStatus, isCurrent func(replica.GroupID) bool) {
	if t.tickCount++; t.tickCount > maxCatchUpTickCount {
		t.isCatchingUp.Store(false)
		return
	}
	if t.currentTickCounts == nil {
		t.currentTickCounts = map[replica.GroupID]int{}
	}
	isBehind, isLeading := false, false
	for _, group := range groups {
		isLeading = isLeading || group.State == replica.StateLeader && group.Group != replica.TopologyGroupID
		switch {
		case t.currentTickCounts[group.Group] >= caughtUpTickCount:
		case isCurrent(group.Group):
			t.currentTickCounts[group.Group]++
			isBehind = true
		default:
			t.currentTickCounts[group.Group] = 0
			isBehind = isBehind || group.Leader != 0
		}
	}
	t.isCatchingUp.Store(isBehind && !isLeading)
}

// IsCatchingUp reports whether the node has recently started, leads no shard, and is still applying the
// entries that it missed. It may be called from any goroutine.
func (a *Agent) IsCatchingUp() bool { return a.reconciler.catchUp.isCatchingUp.Load() }
