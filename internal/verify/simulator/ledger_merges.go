package simulator

import (
	"math/rand/v2"
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	mergeSeedProbability = 0.3
	// simulatedMergeDelayMs is the policy's merge delay in a seed that merges and follows the load.
	simulatedMergeDelayMs = 300
)

// drawMergeConditions has a source of its own, so the seeds without merges do not depend on it.
func (l *ledgerSystem) drawMergeConditions() {
	l.placement.mergesShards = rand.New(rand.NewPCG(l.placement.busyCoresSeed, 1)).Float64() < mergeSeedProbability
	l.placement.changesPolicy = l.placement.changesPolicy || l.mergesByLoad()
}

func (l *ledgerSystem) mergesByLoad() bool {
	return l.placement.mergesShards && l.placement.followsLoad
}

// scheduleMerge merges shards, and splits them so that there are some to merge, again and again until the faults end.
func (l *ledgerSystem) scheduleMerge() {
	l.Schedule(l.DrawDuration(50*time.Millisecond, 600*time.Millisecond), func() {
		if l.hasEndedFaults {
			return
		}
		l.scheduleMerge()
		if agent := l.gateways[drawElement(l.random, l.nodes...).ID()].getAgent(); agent != nil {
			request := l.drawMergeRequest(agent.State())
			l.logger.Warn("change the shards", "request", request)
			agent.SendRequest(0, request, 300*time.Millisecond, func(*meridianv1.TopologyResponse, error) {})
		}
	})
}

func (l *ledgerSystem) drawMergeRequest(state topology.State) *meridianv1.TopologyRequest {
	ranges := state.BuildSlotMap().Ranges
	index := l.random.IntN(len(ranges))
	if len(ranges) == 1 || len(ranges) < 4 && l.DrawChance(0.25) {
		return newSplitRequest(state.FindGroup(uint32(ranges[index].Shard)))
	}
	index = max(index, 1)
	merge := &meridianv1.MergeRequest{Lower: uint32(ranges[index-1].Shard), Upper: uint32(ranges[index].Shard), Cancel: l.DrawChance(0.1)}
	return &meridianv1.TopologyRequest{Body: &meridianv1.TopologyRequest_MergeShards{MergeShards: merge}}
}

// observeTopology is the OnTopologyChange of every node.
func (l *ledgerSystem) observeTopology(changes *meridianv1.Topology) {
	l.countPlacementChanges(changes)
	l.observeSites(changes)
	for _, retired := range changes.RetiredShards {
		l.observer.groupIDs = slices.DeleteFunc(l.observer.groupIDs, func(id replica.GroupID) bool { return uint32(id) == retired.Id })
	}
}

// reportFreeze follows the entry at index of shard on n. The server learns that it is frozen only afterwards.
func (l *ledgerSystem) reportFreeze(n *node, shard command.ShardID, index uint64) {
	if agent := l.gateways[n.ID()].getAgent(); agent == nil || !agent.State().IsMerging(uint32(shard)) {
		return
	}
	process := n.Process()
	l.Schedule(0, func() {
		if server := l.gateways[n.ID()].core.Servers()[shard]; server != nil && process != nil && process.IsAlive() && server.GetMergeProgress().FrozenIndex == index {
			l.observer.reportTrigger(triggerFreeze, n)
		}
	})
}

// finishMerges waits until no merge is in progress or can begin, and no node has a replica of a merged shard.
func (l *ledgerSystem) finishMerges() {
	l.waitUntil("the merges have finished", func() bool {
		state := l.getTopology()
		if state.Policy.GetMergeDelayMs() != 0 {
			policy := state.Policy.CloneVT()
			policy.MergeDelayMs = 0
			if agent := l.gateways[drawElement(l.random, l.nodes...).ID()].getAgent(); agent != nil {
				request := &meridianv1.TopologyRequest{Body: &meridianv1.TopologyRequest_SetPolicy{SetPolicy: policy}}
				agent.SendRequest(0, request, time.Second, func(*meridianv1.TopologyResponse, error) {})
			}
			return false
		}
		return !slices.ContainsFunc(state.Shards(), func(shard *meridianv1.GroupRecord) bool { return shard.Merge != nil }) &&
			!slices.ContainsFunc(l.nodes, func(n *node) bool {
				return state.FindNode(uint32(n.ID())).GetState() != meridianv1.NodeState_NODE_STATE_REMOVED &&
					slices.ContainsFunc(n.listReplicas(), func(group replica.GroupStatus) bool { return state.FindRetiredShard(uint32(group.Group)) != nil })
			})
	})
	l.counts["shard merge"] += len(l.getTopology().RetiredShards) / 2
}

// interruptMerge injects faults when a replica of the next merge freezes, and at the first steps of the new shard.
func (f *faultInjector) interruptMerge(*node) {
	f.runAfterTrigger(triggerFreeze, func(n *node) bool {
		f.injectAtTrigger(triggerFreeze, n)
		f.injectAtTriggers(triggerFreeze, triggerCheckpoint, triggerNewGroup, triggerMachineOpened, triggerElection)
		return true
	})
}
