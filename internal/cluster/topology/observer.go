package topology

import (
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

const (
	// A node is down after missedReportCount report intervals and downTickCount ticks without a report.
	missedReportCount = 3
	downTickCount     = 10
	// A disk is slower than another if its sync time is above minSlowerSyncTime, and above the other's by minSyncTimeExcess.
	minSlowerSyncTime = 50 * time.Millisecond
	minSyncTimeExcess = 20 * time.Millisecond
	// A node that returns, and has not done so within flapWindowFactor times Tuning.SettleTime, is healthy once it matches its peers.
	// That counts only from 1/earlyReturnDivisor of SettleTime, because its first reports may describe the time before it left.
	flapWindowFactor   = 6
	earlyReturnDivisor = 10
)

// observer turns the nodes' reports into the controller's judgements. Times are in the Agent's ticks,
// so a pause of the controller's own process does not make other nodes look silent.
type observer struct {
	tuning          Tuning
	startTick, tick int64
	// silenceTickCount is how long a live node may be silent.
	silenceTickCount int64
	nodes            map[uint32]*observedNode
	// silenceStartTicks holds, for the nodes that have not reported to this controller, the tick from which their silence counts.
	silenceStartTicks map[uint32]int64
}

type observedNode struct {
	report     *meridianv1.NodeReport
	reportTick int64
	isLive     bool
	// settledTick is when the node, which has come back or had a fault, may be given work again.
	settledTick int64
	// earlyTick, unless it is 0, is when NodeUsage.matches_peers begins to settle it sooner. flapEndTick ends the window after its last return.
	earlyTick, flapEndTick int64
}

func newObserver(tuning Tuning, tick int64) *observer {
	return &observer{
		tuning: tuning, startTick: tick, tick: tick, silenceTickCount: downTickCount,
		nodes: map[uint32]*observedNode{}, silenceStartTicks: map[uint32]int64{},
	}
}

func (o *observer) recordReport(id uint32, report *meridianv1.NodeReport) {
	node := o.nodes[id]
	if node == nil {
		node = &observedNode{}
		o.nodes[id] = node
	}
	hasReturned := node.report != nil && (!node.isLive || node.report.Incarnation != report.Incarnation)
	// A node that this controller has not heard from has also returned, unless it is new.
	if hasReturned || node.report == nil && o.hasWarmedUp() && hasShardReplica(report) {
		o.recordReturn(node)
	}
	if report.Stopping {
		o.unsettleNode(node)
	}
	node.report, node.reportTick, node.isLive = report, o.tick, true
}

func hasShardReplica(report *meridianv1.NodeReport) bool {
	return slices.ContainsFunc(report.Replicas, func(replica *meridianv1.ReplicaReport) bool { return replica.Group != topologyGroupID })
}

func (o *observer) recordDisconnect(id uint32) {
	if node := o.nodes[id]; node != nil {
		node.isLive = false
	}
}

func (o *observer) unsettleNode(node *observedNode) {
	node.settledTick, node.earlyTick = o.tick+o.tuning.countTicks(o.tuning.SettleTime), 0
}

// recordReturn lets only the timer settle a node that returns repeatedly. Its own process cannot know that it does.
func (o *observer) recordReturn(node *observedNode) {
	if o.unsettleNode(node); o.tick >= node.flapEndTick {
		node.earlyTick = o.tick + o.tuning.countTicks(o.tuning.SettleTime/earlyReturnDivisor)
	}
	node.flapEndTick = o.tick + o.tuning.countTicks(flapWindowFactor*o.tuning.SettleTime)
}

func (o *observer) advance(tick, reportTickCount int64) {
	o.tick, o.silenceTickCount = tick, missedReportCount*reportTickCount+downTickCount
	for _, node := range o.nodes {
		node.isLive = node.isLive && tick-node.reportTick <= o.silenceTickCount
		if usage := node.report.Usage; isDiskUnwritable(node.report) || usage.GetHasLossyLinks() {
			o.unsettleNode(node)
		} else if node.earlyTick != 0 && tick >= node.earlyTick && usage.GetMatchesPeers() {
			node.settledTick, node.earlyTick = tick, 0
		}
	}
}

// hasSlowerDisk reports whether node syncs so much later than other that, as a leader, it could stall and pass the
// leadership back. That needs no verdict on node.
func (o *observer) hasSlowerDisk(node, other uint32) bool {
	getLatency := func(id uint32) time.Duration {
		return time.Duration(o.getReport(id).GetUsage().GetSyncLatencyUs()) * time.Microsecond
	}
	return getLatency(node) > max(minSlowerSyncTime, getLatency(other)+minSyncTimeExcess)
}

// hasWarmedUp reports whether every live node has had time to report to this controller.
func (o *observer) hasWarmedUp() bool { return o.tick-o.startTick > o.silenceTickCount }

func (o *observer) isLive(id uint32) bool {
	node := o.nodes[id]
	return node != nil && node.isLive
}

// isDown reports whether the node is known not to be live.
func (o *observer) isDown(id uint32) bool {
	return !o.isLive(id) && (o.nodes[id] != nil || o.hasWarmedUp())
}

// inheritSilence starts the count of a node that has not reported to this controller at the silence that earlier ones
// recorded. It reports whether this is the first call for such a node.
func (o *observer) inheritSilence(id uint32, recorded time.Duration) bool {
	if _, isKnown := o.silenceStartTicks[id]; isKnown || o.nodes[id] != nil {
		return false
	}
	startTick := o.startTick
	// The first call is at the end of the warm-up, unless the node joins later.
	if o.tick-o.startTick > 2*o.silenceTickCount {
		startTick = o.tick
	}
	o.silenceStartTicks[id] = startTick - o.tuning.countTicks(recorded)
	return true
}

// getSilence returns how long a node that is down has been silent, and otherwise 0.
func (o *observer) getSilence(id uint32) time.Duration {
	startTick, isKnown := o.silenceStartTicks[id]
	if node := o.nodes[id]; node != nil {
		startTick, isKnown = node.reportTick, true
	}
	if !isKnown || !o.isDown(id) {
		return 0
	}
	return time.Duration(o.tick-startTick) * o.tuning.TickInterval
}

// isDead reports whether the node has been silent for Tuning.DeadNodeTimeout.
func (o *observer) isDead(id uint32) bool {
	return o.isDown(id) && o.getSilence(id) >= o.tuning.DeadNodeTimeout
}

// isHealthy reports whether the node is live and not slow, and has not recently been down, lost packets or had a full or hung disk.
func (o *observer) isHealthy(id uint32) bool {
	return o.isLive(id) && o.tick >= o.nodes[id].settledTick && o.nodes[id].report.Usage.GetSlowness() == nil
}

// getReport returns the latest report of a live node, or nil.
func (o *observer) getReport(id uint32) *meridianv1.NodeReport {
	if !o.isLive(id) {
		return nil
	}
	return o.nodes[id].report
}

// findReplicaReport returns the part of report, which may be nil, about group, or nil.
func findReplicaReport(report *meridianv1.NodeReport, group uint32) *meridianv1.ReplicaReport {
	return findRecord(report.GetReplicas(), (*meridianv1.ReplicaReport).GetGroup, group)
}

// findLeaders returns, for each group, the report of the leader with the highest term.
func findLeaders(state State, getReport func(node uint32) *meridianv1.NodeReport) map[uint32]*meridianv1.ReplicaReport {
	leaders := map[uint32]*meridianv1.ReplicaReport{}
	for _, node := range state.Nodes {
		for _, report := range getReport(node.Id).GetReplicas() {
			if report.Leader && report.Term > leaders[report.Group].GetTerm() {
				leaders[report.Group] = report
			}
		}
	}
	return leaders
}

func getReplicaNode(replicaID uint64) uint32 { return uint32(replica.ID(replicaID).Node()) }

// listMemberNodes returns the nodes of the members that report lists, in ascending order.
func listMemberNodes(report *meridianv1.ReplicaReport) (nodes []uint32) {
	for _, member := range report.GetMembers() {
		nodes = append(nodes, getReplicaNode(member.ReplicaId))
	}
	return slices.Compact(nodes)
}

// hasVoter reports whether leader, which may be nil, lists a voter on node that is caught up.
func hasVoter(leader *meridianv1.ReplicaReport, node uint32) bool {
	return slices.ContainsFunc(leader.GetMembers(), func(member *meridianv1.MemberReport) bool {
		return getReplicaNode(member.ReplicaId) == node && !member.Learner && (member.CaughtUp || member.ReplicaId == leader.ReplicaId)
	})
}

// isInPlace reports whether the members that leader lists are the group's placement for good, and all are caught up.
func isInPlace(group *meridianv1.GroupRecord, leader *meridianv1.ReplicaReport) bool {
	return leader != nil && !leader.ChangingMembers && len(leader.Members) == len(group.Placement) &&
		!slices.ContainsFunc(group.Placement, func(node uint32) bool { return !hasVoter(leader, node) })
}
