package topology

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

const (
	// preferenceTickCount limits the wait for the controller to prefer other leaders. A transfer to any other node would be followed by a second.
	preferenceTickCount = 4
	// A pass transfers one group in each tick, which keeps their pauses apart, but takes at most passTickCount ticks.
	passTickCount = 20
	// settleTickCount is the time for the last transfer of a pass to finish and to show in the host's status.
	settleTickCount = 2
	maxPassCount    = 3
)

// handover moves the leaderships of a stopping node to other nodes. It belongs to the Agent's queue.
//
// Each pass asks the other voters whether they can lead, and then transfers the groups that have such a voter. So when a whole
// cluster stops, no node waits for another.
type handover struct {
	agent                    *Agent
	passCount, transferCount int
	done                     func()
}

// HandOverLeaderships tells the other nodes that this one is about to stop, and transfers its leaderships. It calls done, on the
// Agent's queue, when the node leads no group that another can take, or else after about 8 s.
func (a *Agent) HandOverLeaderships(done func()) {
	a.queue.Post(func() {
		a.isStopping = true
		a.sendReport()
		(&handover{agent: a, done: done}).awaitPreferences(preferenceTickCount)
	})
}

func (h *handover) postAfterTicks(tickCount int, task func()) {
	h.agent.queue.PostAfter(h.agent.options.Tuning.convertTicks(tickCount), task)
}

// listLedGroups returns the groups that the node leads. The topology group is the last, so that its controller can prefer other leaders.
func (h *handover) listLedGroups() []replica.GroupStatus {
	return slices.DeleteFunc(slices.Clone(h.agent.host.Status().Groups), func(group replica.GroupStatus) bool { return group.State != replica.StateLeader })
}

func (s State) getPreferredLeader(group replica.GroupID) uint32 {
	if placement := s.FindGroup(uint32(group)).GetPlacement(); len(placement) > 0 && group != replica.TopologyGroupID {
		return placement[0]
	}
	return 0
}

func (h *handover) awaitPreferences(tickCount int) {
	isPreferred := func(group replica.GroupStatus) bool {
		return h.agent.State().getPreferredLeader(group.Group) == uint32(h.agent.options.NodeID)
	}
	if tickCount > 0 && slices.ContainsFunc(h.listLedGroups(), isPreferred) {
		h.postAfterTicks(1, func() { h.awaitPreferences(tickCount - 1) })
	} else {
		h.startPass()
	}
}

func (h *handover) startPass() {
	groups := h.listLedGroups()
	var peers []uint32
	for _, group := range groups {
		peers = append(peers, listCaughtUpVoters(group)...)
	}
	if h.passCount++; h.passCount > maxPassCount {
		h.done()
		return
	}
	h.agent.pollNodes(peers, func(reports map[uint32]*meridianv1.NodeReport) {
		groups = slices.DeleteFunc(groups, func(group replica.GroupStatus) bool { return h.chooseTarget(group, reports) == 0 })
		if len(groups) == 0 {
			h.done()
		} else {
			h.transferGroups(groups, (len(groups)+passTickCount-1)/passTickCount, reports)
		}
	})
}

// transferGroups transfers batchCount of groups in each tick, and then starts the next pass.
func (h *handover) transferGroups(groups []replica.GroupStatus, batchCount int, reports map[uint32]*meridianv1.NodeReport) {
	batch, rest := groups[:min(batchCount, len(groups))], groups[min(batchCount, len(groups)):]
	for _, group := range batch {
		h.agent.host.TransferLeadership(group.Group, platform.NodeID(h.chooseTarget(group, reports)))
		h.transferCount++
	}
	if len(rest) > 0 {
		h.postAfterTicks(1, func() { h.transferGroups(rest, batchCount, reports) })
	} else {
		h.postAfterTicks(settleTickCount, h.startPass)
	}
}

func listCaughtUpVoters(group replica.GroupStatus) (nodes []uint32) {
	for _, member := range group.Members {
		if member.Replica != group.Replica && !member.IsLearner && !member.IsLeaving && member.IsCaughtUp {
			nodes = append(nodes, uint32(member.Replica.Node()))
		}
	}
	return nodes
}

// chooseTarget returns the node that should lead group, or 0 if none can. The first pass takes the preferred leader.
func (h *handover) chooseTarget(group replica.GroupStatus, reports map[uint32]*meridianv1.NodeReport) uint32 {
	nodes := slices.DeleteFunc(listCaughtUpVoters(group), func(node uint32) bool {
		report := reports[node]
		return report == nil || report.Stopping || isDiskUnwritable(report) || findReplicaReport(report, uint32(group.Group)).GetDamaged()
	})
	// A slow node takes a group only if no other can.
	if fastNodes := slices.DeleteFunc(slices.Clone(nodes), func(node uint32) bool { return reports[node].Usage.GetSlowness() != nil }); len(fastNodes) > 0 {
		nodes = fastNodes
	}
	if preferred := h.agent.State().getPreferredLeader(group.Group); h.passCount == 1 && slices.Contains(nodes, preferred) {
		return preferred
	}
	if len(nodes) == 0 {
		return 0
	}
	return nodes[h.transferCount%len(nodes)]
}
