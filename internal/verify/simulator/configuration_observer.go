package simulator

import (
	"fmt"
	"slices"

	"github.com/dovetailforge/meridian/internal/base/platform"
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
		if joiningCount+leavingCount > 0 && !s.observer.skipsEntries {
			s.checkVoterCount(status, commonCount+leavingCount, commonCount+joiningCount)
			s.checkSites(status)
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

// checkVoterCount requires the new voter set of a joint configuration to have the size of a placement. The exceptions are the removal
// of one lost voter whose node has a learner, and a change of the incomplete set that results, which must not shrink it.
func (s *simulation) checkVoterCount(status replica.GroupStatus, oldCount, newCount int) {
	isPlacementSize := func(count int) bool { return count == s.replicaCount || count == s.replicaCount+s.growthCount }
	removesLostVoter := newCount == oldCount-1 && slices.ContainsFunc(status.Members, func(leaving replica.MemberStatus) bool {
		return leaving.IsLeaving && slices.ContainsFunc(status.Members, func(learner replica.MemberStatus) bool {
			return learner.IsLearner && learner.Replica.Node() == leaving.Replica.Node()
		})
	})
	if !isPlacementSize(newCount) && !removesLostVoter && (isPlacementSize(oldCount) || newCount < oldCount) {
		s.fail("group %d: a change from %d to %d voters, expected %d or %d: %+v", status.Group, oldCount, newCount, s.replicaCount, s.replicaCount+s.growthCount, status.Members)
	}
}

// siteObserver has what the check of the sites needs to know about a seed. It is empty in one without sites.
type siteObserver struct {
	// sites has the site of each node.
	sites map[platform.NodeID]string
	// usableNodes are those that the planner has been able to use since the start: active, never dead and never full.
	usableNodes []platform.NodeID
}

func (o *siteObserver) excludeNode(id platform.NodeID) {
	o.usableNodes = slices.DeleteFunc(o.usableNodes, func(other platform.NodeID) bool { return other == id })
}

// canSurviveSiteLoss reports whether voterCount of nodes can be chosen so that the loss of any one site leaves a majority.
func (o *siteObserver) canSurviveSiteLoss(nodes []platform.NodeID, voterCount int) bool {
	siteCounts, chosenCount := map[string]int{}, 0
	for _, node := range nodes {
		if siteCounts[o.sites[node]]++; 2*siteCounts[o.sites[node]] < voterCount {
			chosenCount++
		}
	}
	return chosenCount >= voterCount
}

// checkSites fails if a joint configuration makes a group depend on one site, although the usable nodes allow a voter set that does not.
// A voter whose disk has been full is replaced without delay, and an even set follows the removal of a lost voter.
func (s *simulation) checkSites(status replica.GroupStatus) {
	var oldNodes, newNodes []platform.NodeID
	for _, member := range status.Members {
		node := member.Replica.Node()
		if member.IsLeaving && s.getNode(node).hasHadFullDisk {
			return
		}
		if !member.IsLearner && !member.IsJoining {
			oldNodes = append(oldNodes, node)
		}
		if !member.IsLearner && !member.IsLeaving {
			newNodes = append(newNodes, node)
		}
	}
	o := &s.siteObserver
	if len(newNodes)%2 == 0 || !o.canSurviveSiteLoss(oldNodes, len(oldNodes)) || !o.canSurviveSiteLoss(o.usableNodes, len(newNodes)) {
		return
	}
	if s.counts["change checked for sites"]++; !o.canSurviveSiteLoss(newNodes, len(newNodes)) {
		s.fail("group %d: a change from the nodes %v to %v makes it depend on one site, although the nodes %v are usable; sites: %v",
			status.Group, oldNodes, newNodes, o.usableNodes, o.sites)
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
