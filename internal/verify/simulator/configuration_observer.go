package simulator

import (
	"fmt"

	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

type observedConfiguration struct {
	index   uint64
	isJoint bool
}

// checkConfigurations checks each new configuration of the node's replicas, and reports the triggers of joint ones.
// A voter set that is larger than a placement has both ends of a move, which may be in one rack.
func (o *sendObserver) checkConfigurations() {
	s := o.simulation
	for _, status := range o.node.listReplicas() {
		previous := o.configurations[status.Group]
		if status.ConfigurationIndex == previous.index {
			continue
		}
		commonCount, joiningCount, leavingCount := countVoters(status.Members)
		if voterCount := commonCount + max(joiningCount, leavingCount); voterCount > s.replicaCount+s.growthCount && !s.observer.skipsEntries {
			s.fail("group %d: a voter set has %d voters, expected at most %d: %+v", status.Group, voterCount, s.replicaCount+s.growthCount, status.Members)
		}
		// A move in a seed that may grow shows this way, and so does a growth by one voter at a time.
		if voterCount := commonCount + joiningCount; voterCount%2 == 0 && joiningCount > leavingCount && !s.observer.skipsEntries {
			s.fail("group %d: a voter set has grown to %d voters, expected an odd number: %+v", status.Group, voterCount, status.Members)
		}
		isJoint := joiningCount+leavingCount > 0
		if o.configurations[status.Group] = (observedConfiguration{status.ConfigurationIndex, isJoint}); isJoint {
			s.counts[fmt.Sprintf("joint configuration of %d and %d voters", commonCount+leavingCount, commonCount+joiningCount)]++
			s.observer.reportTrigger(triggerJointStart, o.node)
		} else if previous.isJoint {
			s.observer.reportTrigger(triggerJointEnd, o.node)
		}
	}
}

func countVoters(members []replica.MemberStatus) (commonCount, joiningCount, leavingCount int) {
	for _, member := range members {
		switch {
		case member.IsJoining:
			joiningCount++
		case member.IsLeaving:
			leavingCount++
		case !member.IsLearner:
			commonCount++
		}
	}
	return commonCount, joiningCount, leavingCount
}
