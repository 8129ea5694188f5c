package topology

import (
	"cmp"
	"maps"
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/placement"
)

// The times of the loads are fractions of Tuning.SettleTime.
const (
	// recentLoadFraction and sustainedLoadFraction give the time constants of the moving averages.
	recentLoadFraction    = 0.2
	sustainedLoadFraction = 0.5
	// burstFraction gives the time constant of the averages by which a burst is detected.
	burstFraction = 0.05
	// coolDownFraction gives the time for which a shard is measured after a change, before it is moved or split for its load.
	// It is also the time constant of the shard's busy fraction.
	coolDownFraction = 0.3
	// settledFactor gives the time without any change after which the cluster is settled.
	settledFactor = 2
)

// DefaultMergeDelay is the default of PlacementPolicy.merge_delay_ms. A shard that is busy once a day is never cold for that long.
const DefaultMergeDelay = 25 * time.Hour

// loadTracker averages the loads in the nodes' reports. The controller does that, so that a shard's average outlives its leaders.
type loadTracker struct {
	// The counts are of the controller's plans, of which there is about one in a tick.
	burstCount, recentCount, sustainedCount, coolDownCount float64
	shards                                                 map[uint32]*shardLoad
	nodes                                                  map[uint32]*nodeLoad
	tick                                                   int64
	tickInterval                                           time.Duration
	// unsettledCount is the number of further plans without a change before the cluster is settled.
	settledCount, unsettledCount float64
	// The split that creates the shard firstChild has been the first in the order for firstSplitTickCount ticks.
	firstChild          uint32
	firstSplitTickCount float64
}

type shardLoad struct {
	placement.Load
	// lastSlot is that of the shard since the first of sampleCount samples.
	lastSlot    uint32
	sampleCount float64
	// changeCount is sampleCount at the shard's latest change.
	changeCount float64
	// coldCount is the number of the latest samples in which the shard was cold.
	coldCount int64
}

type nodeLoad struct{ coreCount, busyCores, unavailableCores, recentUsedCores, sampleCount float64 }

func newLoadTracker(tuning Tuning) *loadTracker {
	settleCount := float64(tuning.countTicks(tuning.SettleTime))
	return &loadTracker{
		recentCount: recentLoadFraction * settleCount, sustainedCount: sustainedLoadFraction * settleCount, coolDownCount: coolDownFraction * settleCount,
		shards: map[uint32]*shardLoad{}, nodes: map[uint32]*nodeLoad{}, settledCount: settledFactor * settleCount, unsettledCount: settledFactor * settleCount,
		tickInterval: tuning.TickInterval, burstCount: burstFraction * settleCount,
	}
}

// addSample moves average toward the sampleCount-th sample. It is the plain mean of the first timeConstant samples.
func addSample(average *float64, sample float32, sampleCount, timeConstant float64) {
	*average += (float64(sample) - *average) / max(1, min(sampleCount, timeConstant))
}

// recordReports takes one sample of each load in a tick. A shard without a measurement keeps its last.
func (t *loadTracker) recordReports(state State, observer *observer, leaders map[uint32]*meridianv1.ReplicaReport) {
	if t.tick == observer.tick {
		return
	}
	t.tick, t.unsettledCount = observer.tick, max(0, t.unsettledCount-1)
	if parents := state.listSplittingShards(); len(parents) > 0 {
		if t.firstSplitTickCount++; t.firstChild != parents[0].Child.Id {
			t.firstChild, t.firstSplitTickCount = parents[0].Child.Id, 0
		}
	}
	for _, node := range state.Nodes {
		usage := observer.getReport(node.Id).GetUsage()
		if usage.GetCoreCount() == 0 {
			delete(t.nodes, node.Id)
			continue
		}
		if t.nodes[node.Id] == nil {
			t.nodes[node.Id] = &nodeLoad{}
		}
		load := t.nodes[node.Id]
		load.coreCount = float64(usage.CoreCount)
		load.sampleCount++
		addSample(&load.busyCores, usage.BusyCores, load.sampleCount, t.sustainedCount)
		addSample(&load.unavailableCores, usage.UnavailableCores, load.sampleCount, t.sustainedCount)
		addSample(&load.recentUsedCores, usage.BusyCores+usage.UnavailableCores, load.sampleCount, t.burstCount)
	}
	for _, shard := range state.Shards() {
		if t.shards[shard.Id] == nil {
			t.shards[shard.Id] = &shardLoad{}
		}
		load := t.shards[shard.Id]
		if load.lastSlot != shard.LastSlot {
			load.lastSlot, load.sampleCount, load.changeCount, load.coldCount, load.Slots, load.RecentBusyFraction = shard.LastSlot, 0, 0, 0, nil, 0
		}
		if measured := leaders[shard.Id].GetLoad(); measured != nil {
			load.sampleCount++
			addSample(&load.CommandRate, measured.CommandRate, load.sampleCount, t.recentCount)
			addSample(&load.ReadRate, measured.ReadRate, load.sampleCount, t.recentCount)
			addSample(&load.SustainedRate, measured.CommandRate, load.sampleCount, t.sustainedCount)
			addSample(&load.BusyFraction, measured.BusyFraction, load.sampleCount, t.coolDownCount)
			// This one starts from 0, so that the first sample after a split, which has its backlog, is no burst.
			addSample(&load.RecentBusyFraction, measured.BusyFraction, t.burstCount, t.burstCount)
			load.Slots, load.RowBytes = convertSlotLoads(shard, measured.Slots), float64(measured.RowBytes)
			if load.coldCount++; slices.ContainsFunc(shard.Placement, func(id uint32) bool {
				node := t.getNodeLoad(id)
				return !load.IsCold(float64(state.Policy.GetSplitCommandRate()), node.busyCores, node.coreCount)
			}) {
				load.coldCount = 0
			}
		}
	}
	if len(t.shards) > len(state.Shards()) {
		maps.DeleteFunc(t.shards, func(id uint32, _ *shardLoad) bool { return state.FindGroup(id) == nil })
	}
}

// isCold reports whether shard has been cold for the merge delay of the policy in state. A new controller counts from 0.
func (t *loadTracker) isCold(shard uint32, state State) bool {
	delayMs := cmp.Or(state.Policy.GetMergeDelayMs(), uint64(DefaultMergeDelay.Milliseconds()))
	load := t.shards[shard]
	return load != nil && uint64((time.Duration(load.coldCount)*t.tickInterval).Milliseconds()) >= delayMs
}

// convertSlotLoads returns nil unless reported covers exactly the slots of shard. Around a split, the two differ.
func convertSlotLoads(shard *meridianv1.GroupRecord, reported []*meridianv1.SlotLoad) (slots []placement.SlotLoad) {
	first := shard.FirstSlot
	for _, load := range reported {
		if load.LastSlot < first {
			return nil
		}
		slots = append(slots, placement.SlotLoad{First: first, Last: load.LastSlot, Share: float64(load.Share)})
		first = load.LastSlot + 1
	}
	if first != shard.LastSlot+1 {
		return nil
	}
	return slots
}

func (t *loadTracker) recordChange(shard uint32) {
	t.unsettledCount = t.settledCount
	if load := t.shards[shard]; load != nil {
		load.changeCount = load.sampleCount
	}
}

// getShardLoad returns the averages of shard, and whether they are too recent to act on.
func (t *loadTracker) getShardLoad(shard uint32) (_ placement.Load, isCoolingDown bool) {
	if load := t.shards[shard]; load != nil {
		return load.Load, load.sampleCount-load.changeCount < t.coolDownCount
	}
	return placement.Load{}, true
}

func (t *loadTracker) getNodeLoad(node uint32) nodeLoad {
	if load := t.nodes[node]; load != nil {
		return *load
	}
	return nodeLoad{}
}
