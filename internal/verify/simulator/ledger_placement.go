package simulator

import (
	"fmt"
	"slices"
	"strings"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

const (
	// loadFactor makes the few commands of the simulated clients count as a heavy load.
	loadFactor = 300
	// simulatedCoreCount is that of each node in a seed that follows the load.
	simulatedCoreCount = 4
	// largeShardBytes is the size that each shard reports in half of the seeds that follow the load.
	largeShardBytes = 1 << 30
	// busyCoresPeriod is how long a node keeps its drawn use of the cores.
	busyCoresPeriod = 2 * time.Second
)

var siteNames = []string{"site-a", "site-b", "site-c"}

// placementConditions says what a seed asks of the planner, beyond repairs.
type placementConditions struct {
	followsLoad, hasSites, changesPolicy, mergesShards bool
	// busyCoresSeed selects each node's use of its cores, since simulated work takes no time.
	busyCoresSeed uint64
}

func (l *ledgerSystem) drawPlacementConditions() {
	l.placement = placementConditions{followsLoad: l.DrawChance(0.3), hasSites: l.DrawChance(0.2), busyCoresSeed: l.random.Uint64()}
	if l.replicaCount == 3 && len(l.nodes) == 5 && l.DrawChance(0.7) {
		l.growthCount = 2
	}
	l.placement.changesPolicy = l.placement.hasSites || l.growthCount > 0
	l.drawMergeConditions()
}

// drawLocation is newLocation, with a random site in the seeds that have sites.
func (l *ledgerSystem) drawLocation(name string) *meridianv1.NodeLocation {
	location := newLocation(name)
	if l.placement.hasSites {
		location.Site = drawElement(l.random, siteNames...)
	}
	return location
}

// observeSites follows the records of the nodes. With a short dead node timeout, any node may count as dead, so none is usable.
func (l *ledgerSystem) observeSites(changes *meridianv1.Topology) {
	o := &l.siteObserver
	if !l.placement.hasSites || l.topologyTuning.DeadNodeTimeout < time.Minute {
		return
	}
	if o.sites == nil {
		o.sites = map[platform.NodeID]string{}
		for _, record := range l.initialTopologies[1].Nodes {
			if id := platform.NodeID(record.Id); !l.getNode(id).hasHadFullDisk {
				o.usableNodes = append(o.usableNodes, id)
			}
			o.sites[platform.NodeID(record.Id)] = record.Location.GetSite()
		}
	}
	for _, record := range changes.Nodes {
		id := platform.NodeID(record.Id)
		if o.sites[id] = record.Location.GetSite(); record.State != meridianv1.NodeState_NODE_STATE_ACTIVE {
			o.excludeNode(id)
		}
	}
}

// amplifyLoad scales the measured loads in the report of n, so that the planner moves and splits shards among the faults.
// The slots of a split are the measured ones.
func (l *ledgerSystem) amplifyLoad(n *node, report *meridianv1.NodeReport) {
	if !l.placement.followsLoad || l.clients == nil || l.hasEndedFaults {
		return
	}
	draw := (l.placement.busyCoresSeed + uint64(n.ID())<<32 + uint64(l.Now()/busyCoresPeriod)) * 0x9E3779B97F4A7C15 >> 56
	// Every other period is calm.
	if l.mergesByLoad() && l.Now()/busyCoresPeriod%2 == 1 {
		return
	}
	report.Usage.CoreCount, report.Usage.BusyCores = simulatedCoreCount, simulatedCoreCount*float32(draw)/255
	for _, replica := range report.Replicas {
		if load := replica.Load; load != nil {
			replica.Load = &meridianv1.ShardLoad{CommandRate: loadFactor * load.CommandRate, ReadRate: loadFactor * load.ReadRate, BusyFraction: 1}
			if len(l.getTopology().Shards()) < maxShardCount {
				replica.Load.Slots, replica.Load.RowBytes = load.Slots, l.placement.busyCoresSeed>>8%2*largeShardBytes
			}
		}
	}
}

// schedulePolicyChange does what `meridian placement` can, again and again until the faults end.
func (l *ledgerSystem) schedulePolicyChange() {
	l.Schedule(l.DrawDuration(200*time.Millisecond, 2*time.Second), func() {
		if l.hasEndedFaults {
			return
		}
		l.schedulePolicyChange()
		agent := l.gateways[drawElement(l.random, l.nodes...).ID()].getAgent()
		if agent == nil {
			return
		}
		policy := &meridianv1.PlacementPolicy{
			Version: agent.State().Policy.GetVersion(), Paused: l.DrawChance(0.1), ReplicaCount: uint32(l.replicaCount + l.growthCount*l.random.IntN(2)),
		}
		if l.mergesByLoad() {
			policy.MergeDelayMs = simulatedMergeDelayMs
		}
		if l.placement.hasSites {
			policy.LeaderSites = []string{drawElement(l.random, agent.State().Nodes...).Location.Site}
		}
		l.logger.Warn("change the placement policy", "policy", policy)
		request := &meridianv1.TopologyRequest{Body: &meridianv1.TopologyRequest_SetPolicy{SetPolicy: policy}}
		agent.SendRequest(0, request, time.Second, func(*meridianv1.TopologyResponse, error) {})
	})
}

// placementReasons maps a part of the description of a change to the name under which it is counted.
var placementReasons = [][2]string{
	{"has a burst", "split for a burst"}, {"GiB of rows", "split of a large cluster"},
	{"of the one core", "split of a busy shard"}, {"a half of the shard", "split for balance"}, {"of its load", "move for load"},
	{"have been cold", "merge of cold shards"}, {"to merge with", "move for a merge"},
	{" leads", "leader moved to a site"}, {"a replica in site", "replica moved to a site"},
	{"from 3 to 5 replicas", "growth to 5 replicas"}, {"from 5 to 3 replicas", "reduction to 3 replicas"},
}

// countPlacementChanges counts each change of changes once, whichever node learns of it first.
func (l *ledgerSystem) countPlacementChanges(changes *meridianv1.Topology) {
	for _, group := range changes.Groups {
		if key := fmt.Sprint("child ", group.Child.GetId()); !l.countedChanges[key] && slices.ContainsFunc(changes.Groups, func(other *meridianv1.GroupRecord) bool {
			return other.Child != nil && other.Child.Id < group.Child.GetId()
		}) {
			l.countedChanges[key] = true
			l.counts["concurrent split"]++
		}
		description := group.LastChange.GetDescription()
		index := slices.IndexFunc(placementReasons, func(reason [2]string) bool { return strings.Contains(description, reason[0]) })
		if key := fmt.Sprint(group.Id, group.LastChange.GetTime()); index >= 0 && !l.countedChanges[key] {
			l.countedChanges[key] = true
			l.counts[placementReasons[index][1]]++
		}
	}
}
