package simulator

import (
	"fmt"
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
)

const (
	lastingCutProbability = 0.25
	// faultAftermath outlasts the stalls and delayed frames of the earlier faults, and their timers, which would heal the cut.
	faultAftermath     = 3100 * time.Millisecond
	lastingCutDuration = 4 * time.Second
	// maxCutWait bounds each probe, from its first attempt, and the time until a node knows that it is cut off.
	maxCutWait    = 2 * time.Second
	probeInterval = 100 * time.Millisecond
)

// runLastingCut cuts one link, or all links of one node, of the healthy cluster in one or both directions. Every shard
// keeps a majority, so while the cut lasts each probe must commit, through whichever node it entered that is not cut off.
func (l *ledgerSystem) runLastingCut() {
	if l.RunUntil(l.hasFailed, faultAftermath) || !l.waitUntil("the cluster is healthy before a lasting cut", l.isHealthy) {
		return
	}
	nodes := slices.DeleteFunc(slices.Clone(l.nodes), func(n *node) bool { return !l.isMember(n) })
	l.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	target, others, entrances, kind := nodes[0], nodes[1:2], nodes, "link"
	if l.DrawChance(0.5) {
		// A removed node that still runs could be a relay.
		others, entrances, kind = slices.DeleteFunc(slices.Clone(l.nodes), func(n *node) bool { return n == target }), nodes[1:], "node"
	}
	direction := drawElement(l.random, "outbound", "inbound", "two-way")
	for _, other := range others {
		if direction != "inbound" {
			l.BlockLink(target.ID(), other.ID())
		}
		if direction != "outbound" {
			l.BlockLink(other.ID(), target.ID())
		}
	}
	description := fmt.Sprintf("%s cut of a %s", direction, kind)
	l.logger.Warn("inject a lasting cut", "cut", description, "node", target.ID(), "first_other_node", others[0].ID())
	l.counts["lasting "+description]++

	for endTime := l.Now() + lastingCutDuration; l.Now() < endTime && !l.hasFailed(); l.RunUntil(l.hasFailed, probeInterval) {
		l.startProbe(drawElement(l.random, entrances...), description)
		if kind == "node" && l.Now() > endTime-lastingCutDuration+maxCutWait && len(target.listReplicas()) > 0 && !l.gateways[target.ID()].core.IsIsolated() {
			l.fail("liveness: node %d keeps its clients %v after the %s", target.ID(), maxCutWait, description)
		}
	}
	l.RunUntil(l.hasFailed, maxCutWait)
	l.Heal()
	l.waitUntil("the cluster is healthy after a lasting cut", l.isHealthy)
}

func (l *ledgerSystem) isMember(n *node) bool {
	record := l.getTopology().FindNode(uint32(n.ID()))
	return record != nil && record.State != meridianv1.NodeState_NODE_STATE_REMOVED
}

// startProbe sends a transaction on two random shards through entrance.
func (l *ledgerSystem) startProbe(entrance *node, cutDescription string) {
	if l.gateways[entrance.ID()].core.IsIsolated() {
		l.fail("liveness: node %d sends its clients away during the %s", entrance.ID(), cutDescription)
	}
	ranges, isDone := l.getTopology().BuildSlotMap().Ranges, false
	actorRange, otherRange := drawElement(l.random, ranges...), drawElement(l.random, ranges...)
	send := func(call routing.Call, timeout time.Duration) { l.sendCallThrough(entrance, call, timeout) }
	l.clients.SendProbe(actorRange.Slots, otherRange.Slots, send, func(response *meridianv1.Response) {
		if isDone = true; response.Error != nil {
			l.fail("a probe is rejected: %v", response.Error)
		}
		l.counts["probe during a lasting cut"]++
	})
	l.Schedule(maxCutWait, func() {
		if !isDone {
			l.fail("liveness: a transaction on shards %d and %d, through node %d, has waited %v during the %s\n%s",
				actorRange.Shard, otherRange.Shard, entrance.ID(), maxCutWait, cutDescription, l.describeReplicas())
		}
	})
}
