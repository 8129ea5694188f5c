package topology

import (
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

// stallTimeout is how long a leader may apply nothing before it counts as stalled.
const stallTimeout = 2 * time.Second

// leaderProgress is the applied index of a local leader, and the last tick at which it had advanced or had no work.
type leaderProgress struct {
	appliedIndex uint64
	tick         int64
}

// recordProgress runs on the Agent's ticks, so it also notices a host that has stopped publishing its status.
func (a *Agent) recordProgress(status replica.Status) {
	next := a.previousProgress
	clear(next)
	for _, group := range status.Groups {
		if group.State != replica.StateLeader {
			continue
		}
		isTicking := a.options.AreShardsTicking && group.Group != replica.TopologyGroupID
		progress, isKnown := a.progress[group.Group]
		if !isKnown || progress.appliedIndex != group.AppliedIndex || !isTicking && group.AppliedIndex >= group.LastIndex {
			progress = leaderProgress{group.AppliedIndex, a.tick}
		}
		next[group.Group] = progress
	}
	a.progress, a.previousProgress = next, a.progress
}

// isStalled reports whether the replica leads group but commits nothing.
func (a *Agent) isStalled(group replica.GroupStatus) bool {
	progress, isKnown := a.progress[group.Group]
	hasTimedOut := isKnown && progress.appliedIndex == group.AppliedIndex && a.tick-progress.tick >= a.options.Tuning.countTicks(stallTimeout)
	return group.State == replica.StateLeader && (!group.IsServing || hasTimedOut)
}
