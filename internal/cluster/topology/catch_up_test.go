package topology

import (
	"testing"

	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

func TestCatchUpTracker(t *testing.T) {
	followers := []replica.GroupStatus{{Group: 1, Leader: 2}, {Group: 2, Leader: 2}}
	// In each phase, group 1 is current, and group 2 is current if isCurrent is set.
	type phase struct {
		groups                          []replica.GroupStatus
		tickCount                       int
		isCurrent, isCatchingUpExpected bool
	}
	for name, phases := range map[string][]phase{
		"ends once every group has been current": {
			{followers, 10, false, true}, {followers, 1, true, true}, {followers, 1, false, true},
			{followers, caughtUpTickCount + 1, true, false}, {followers, 10, false, false},
		},
		"ends at the timeout":             {{followers, maxCatchUpTickCount, false, true}, {followers, 1, false, false}},
		"ignores a group without leader":  {{[]replica.GroupStatus{followers[0], {Group: 2}}, 10, false, false}},
		"includes the topology's leader":  {{[]replica.GroupStatus{{Group: replica.TopologyGroupID, Leader: 1, State: replica.StateLeader}, followers[1]}, 10, false, true}},
		"excludes a node that is leading": {{[]replica.GroupStatus{{Group: 1, Leader: 1, State: replica.StateLeader}, followers[1]}, 10, false, false}},
	} {
		t.Run(name, func(t *testing.T) {
			var tracker catchUpTracker
			for index, step := range phases {
				for range step.tickCount {
					tracker.runTick(step.groups, func(group replica.GroupID) bool { return group == 1 || step.isCurrent })
				}
				if isCatchingUp := tracker.isCatchingUp.Load(); isCatchingUp != step.isCatchingUpExpected {
					t.Fatalf("phase %d: isCatchingUp %t, expected %t", index, isCatchingUp, step.isCatchingUpExpected)
				}
			}
		})
	}
}
