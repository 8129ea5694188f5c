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
	// A disk is slow once its sync time has been above minSlowSyncLatency, and slowSyncFactor times the
	// median of the live nodes that hold a shard, for slowTickCount ticks.
	minSlowSyncLatency = 20 * time.Millisecond
	slowSyncFactor     = 4
	slowTickCount      = 20
	// minTransferSyncLatency is the sync time from which a leader transfers to a faster follower by itself.
	minTransferSyncLatency = 50 * time.Millisecond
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
	// settledTick is when the node, which has come back or been slow, may be given work again.
	settledTick int64
	// slowTickCount counts the consecutive ticks in which its disk was slow.
	slowTickCount int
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
	if hasReturned || report.Stopping || node.report == nil && o.hasWarmedUp() && hasShardReplica(report) {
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
	node.settledTick = o.tick + o.tuning.countTicks(o.tuning.SettleTime)
}

func (o *observer) advance(tick, reportTickCount int64) {
	o.tick, o.silenceTickCount = tick, missedReportCount*reportTickCount+downTickCount
	var latencies []uint64
	for _, node := range o.nodes {
		// A node without a shard writes almost nothing, so it reports about 0 whatever its disk is.
		if node.isLive = node.isLive && tick-node.reportTick <= o.silenceTickCount; node.isLive && hasShardReplica(node.report) {
			latencies = append(latencies, node.report.Usage.GetSyncLatencyUs())
		}
	}
	threshold := uint64(minSlowSyncLatency.Microseconds())
	if slices.Sort(latencies); len(latencies) > 0 {
		threshold = max(threshold, slowSyncFactor*latencies[(len(latencies)-1)/2])
	}
	for _, node := range o.nodes {
		if node.slowTickCount++; node.report.Usage.GetSyncLatencyUs() <= threshold {
			node.slowTickCount = 0
		}
		if node.slowTickCount >= slowTickCount || node.report.Usage.GetDiskFull() || node.report.Usage.GetHasLossyLinks() {
			o.unsettleNode(node)
		}
	}
}

// hasSlowerDisk reports whether node would pass a leadership back to other because of its sync time. That does not need a
// disk that is slow by the median.
func (o *observer) hasSlowerDisk(node, other uint32) bool {
	getLatency := func(id uint32) time.Duration {
		return time.Duration(o.getReport(id).GetUsage().GetSyncLatencyUs()) * time.Microsecond
	}
	return getLatency(node) > max(minTransferSyncLatency, getLatency(other)+minSlowSyncLatency)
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

// isHealthy reports whether the node is live and not slow, and has not recently been down, lost packets or had a slow or full disk.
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
