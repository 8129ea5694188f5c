package topology

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/health"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

// Health is what an Agent uses of a health.Table.
type Health interface {
	GetVerdict() health.Verdict
	IsSlow(node platform.NodeID) bool
	IsHealthyPeer(node platform.NodeID) bool
}

// evacuation moves the leaderships off this node while it is slow. It belongs to the Agent's queue.
//
// The controller normally names the new leaders, by load and site. If it has not within preferenceTickCount, the node chooses
// them itself, so it needs no topology group.
type evacuation struct {
	agent *Agent
	// health is nil unless FollowHealth was called.
	health Health
	// slowTickCount counts the consecutive ticks in which the node was slow.
	slowTickCount int
	transferCount int
}

// FollowHealth makes the Agent report the verdict of table on this node, and keep leaders off the nodes that it calls slow.
// It must precede Start.
func (a *Agent) FollowHealth(table Health) { a.evacuation.health = table }

func (e *evacuation) addVerdict(usage *meridianv1.NodeUsage) {
	if e.health == nil {
		return
	}
	verdict := e.health.GetVerdict()
	if cause := verdict.Cause; verdict.IsSlow() {
		usage.Slowness = &meridianv1.Slowness{Signal: cause.Signal.String(), DelayUs: uint64(cause.Delay.Microseconds()), PeerDelayUs: uint64(cause.PeerDelay.Microseconds())}
	}
	usage.MatchesPeers = verdict.MatchesPeers
}

func (e *evacuation) isSlow(node platform.NodeID) bool {
	return e.health != nil && e.health.IsSlow(node)
}

// runTick transfers all groups at once, because their pauses are shorter than the delays that they end. It reports whether the verdict has changed.
func (e *evacuation) runTick(status replica.Status) (hasChanged bool) {
	if !e.isSlow(e.agent.options.NodeID) {
		hasChanged, e.slowTickCount = e.slowTickCount > 0, 0
		return hasChanged
	}
	e.slowTickCount++
	for _, group := range status.Groups {
		if group.State != replica.StateLeader {
			continue
		}
		if target := e.chooseTarget(group); target != 0 {
			e.agent.host.TransferLeadership(group.Group, target)
			e.transferCount++
		}
	}
	return e.slowTickCount == 1
}

// chooseTarget returns the node that should take over group now, or 0. The topology group waits longest, because a new
// controller plans nothing until it has warmed up.
func (e *evacuation) chooseTarget(group replica.GroupStatus) platform.NodeID {
	isTopology := group.Group == replica.TopologyGroupID
	nodes := slices.DeleteFunc(convertNodeIDs(listCaughtUpVoters(group)), func(node platform.NodeID) bool {
		// The voters of the topology group need not share a shard.
		return e.health.IsSlow(node) || !isTopology && !e.health.IsHealthyPeer(node)
	})
	if preferred := platform.NodeID(e.agent.State().getPreferredLeader(group.Group)); slices.Contains(nodes, preferred) {
		return preferred
	}
	if len(nodes) == 0 || e.slowTickCount <= preferenceTickCount || isTopology && e.slowTickCount <= 2*preferenceTickCount {
		return 0
	}
	return nodes[e.transferCount%len(nodes)]
}

// recordSlowNodes stores the verdicts for the nodes that share no shard with a slow one. That of a silent node stays.
func (p *planner) recordSlowNodes() {
	if p.Active() < clusterversion.Version5 {
		return
	}
	for _, node := range p.Nodes {
		if report := p.observer.getReport(node.Id); report != nil && node.Slow != (report.Usage.GetSlowness() != nil) {
			p.editNode(node.Id).Slow = !node.Slow
		}
	}
}

// ListSlowNodes returns the nodes that were slow at their last report, in ascending order.
func (s State) ListSlowNodes() (nodes []platform.NodeID) {
	for _, node := range s.Nodes {
		if node.Slow && node.State != meridianv1.NodeState_NODE_STATE_REMOVED {
			nodes = append(nodes, platform.NodeID(node.Id))
		}
	}
	return nodes
}
