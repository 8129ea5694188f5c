package topology

import (
	"log/slog"
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// silenceRecordCount is how often a node's silence is recorded within Tuning.DeadNodeTimeout.
const silenceRecordCount = 16

// planner builds the next version of the topology from requests and observations. It does no I/O.
type planner struct {
	*draft
	observer *observer
	loads    *loadTracker
	logger   *slog.Logger
	// wallTime is in Unix nanoseconds, and only dates the descriptions of changes.
	wallTime int64
	// mergeID is the ID of a merge that this version plans. No other version or cluster has it, and it is not 0.
	mergeID uint64
	// leaders holds the report of each group's leader.
	leaders map[uint32]*meridianv1.ReplicaReport
}

// plan records what the nodes report, and then decides where replicas and leaders should be.
func (p *planner) plan() {
	p.leaders = findLeaders(p.State, p.observer.getReport)
	p.planUpgrade()
	p.finishSplits()
	p.continueMerge()
	p.recordSlowNodes()
	for _, group := range p.Groups {
		p.recordMembers(group)
	}
	p.placeNewGroups()
	if p.hasPlacementFields() {
		p.loads.recordReports(p.State, p.observer, p.leaders)
	}
	// Until all have reported, a node that is merely late would look down or empty.
	if p.observer.hasWarmedUp() {
		p.recordSilences()
		p.planPlacement()
		p.removeEmptyNodes()
	}
}

// recordLocations follows changes of address and site. A node's machine and rack are fixed once it has declared them.
func (p *planner) recordLocations() {
	for _, node := range p.Nodes {
		location := p.getStoredLocation(p.observer.getReport(node.Id).GetLocation())
		isSameMachine := node.Location == nil || node.Location.Machine == location.GetMachine() && node.Location.Rack == location.GetRack()
		if location != nil && isSameMachine && !location.EqualVT(node.Location) {
			p.editNode(node.Id).Location = location
		}
	}
}

// recordSilences stores how long each node has been silent, so that the next controller continues the count.
func (p *planner) recordSilences() {
	timeout := p.observer.tuning.DeadNodeTimeout
	for _, node := range p.Nodes {
		if node.State == meridianv1.NodeState_NODE_STATE_REMOVED {
			continue
		}
		recorded := time.Duration(node.SilenceMs) * time.Millisecond
		isFirstRecord := p.observer.inheritSilence(node.Id, recorded)
		silence := min(p.observer.getSilence(node.Id), timeout).Truncate(time.Millisecond)
		if silence < recorded || silence > recorded && (isFirstRecord || silence-recorded >= timeout/silenceRecordCount) {
			p.editNode(node.Id).SilenceMs = uint64(silence.Milliseconds())
		}
	}
}

func (p *planner) recordMembers(group *meridianv1.GroupRecord) {
	leader := p.leaders[group.Id]
	if leader == nil {
		return
	}
	members := listMemberNodes(leader)
	if leader.ConfigurationIndex > group.ConfigurationIndex || len(group.Members) == 0 && len(members) > 0 {
		edited := p.editGroup(group.Id)
		edited.Members, edited.ConfigurationIndex = members, leader.ConfigurationIndex
	}
	// Once the group has a leader, it invites any voter that has not created its replica.
	if len(group.InitialVoters) > 0 && !slices.ContainsFunc(group.InitialVoters, func(voter *meridianv1.InitialVoter) bool {
		return slices.Contains(members, voter.Node) && !hasVoter(leader, voter.Node) && !p.observer.isDown(voter.Node) &&
			!isDiskUnwritable(p.observer.getReport(voter.Node))
	}) {
		p.editGroup(group.Id).InitialVoters = nil
	}
}

func (p *planner) removeEmptyNodes() {
	for _, node := range p.Nodes {
		if node.State != meridianv1.NodeState_NODE_STATE_REMOVING {
			continue
		}
		if !p.hasReplicas(node.Id) {
			p.editNode(node.Id).State = meridianv1.NodeState_NODE_STATE_REMOVED
			p.logger.Info("node removed", "removed_node", node.Id)
		}
	}
}

func (p *planner) isActive(node uint32) bool {
	return p.FindNode(node).State == meridianv1.NodeState_NODE_STATE_ACTIVE
}
