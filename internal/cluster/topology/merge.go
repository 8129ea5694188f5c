package topology

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// Each split and each merge takes a new shard ID. Merges stop at maxMergedShardID, which leaves IDs for all possible splits.
const maxMergedShardID = math.MaxUint16 - MaxShardCount

// Merge is a merge that has started. Each of its steps may be repeated:
//
//  1. The controller records a plan in the upper shard's record. The lower shard's replicas move to the upper's nodes, and
//     all prepare their files. Until then the plan can be cancelled.
//  2. The controller adds the new shard to the plan. The two leaders log the merge, and the shards freeze: see shard.Merge.
//     Each node that has both frozen states creates its replica of the new shard, as for a split of the upper.
//  3. When any node reports that replica, the controller updates the slot map and retires the two.
//  4. Once the new shard has all its replicas, the controller releases the two, and the nodes delete them. Until then they
//     can give the first state to any voter that lacks it.
type Merge struct {
	ID                   uint64
	Lower, Upper, Merged command.ShardID
	// SlotMap is the map after the merge.
	SlotMap *command.SlotMap
	// Nodes is the new shard's placement.
	Nodes []platform.NodeID
}

// FindMerge returns the merge that has started and is not recorded as finished, if there is one.
func (s State) FindMerge() (Merge, bool) {
	upper := s.findMergingShard()
	if upper.GetMerge().GetMerged() == nil {
		return Merge{}, false
	}
	next, plan := newDraft(s), upper.Merge
	next.applyMerge(upper, 0, 0)
	return Merge{
		ID: plan.Id, Lower: command.ShardID(plan.Lower), Upper: command.ShardID(upper.Id), Merged: command.ShardID(plan.Merged.Id),
		SlotMap: next.BuildSlotMap(), Nodes: ListHosts(plan.Merged),
	}, true
}

// FindRetiredShard returns the record of the shard id if that was merged into another, or else nil.
func (s State) FindRetiredShard(id uint32) *meridianv1.RetiredShard {
	return findRecord(s.RetiredShards, getRetiredKey, id)
}

// HasCreatedShard reports whether the shard id exists, or has existed and was merged into another.
func (s State) HasCreatedShard(id uint32) bool {
	return s.FindGroup(id) != nil || s.FindRetiredShard(id) != nil
}

func getRetiredKey(record *meridianv1.RetiredShard) uint32 { return record.Id }

// IsMerging reports whether the shard id is part of a merge that is planned or has started.
func (s State) IsMerging(id uint32) bool {
	upper := s.findMergingShard()
	return upper != nil && (upper.Id == id || upper.Merge.Lower == id)
}

// findMergingShard returns the upper shard of the merge that is planned or has started, or nil.
func (s State) findMergingShard() *meridianv1.GroupRecord {
	if index := slices.IndexFunc(s.Groups, func(group *meridianv1.GroupRecord) bool { return group.Merge != nil }); index >= 0 {
		return s.Groups[index]
	}
	return nil
}

func (s State) hasStartedMerge() bool { return s.findMergingShard().GetMerge().GetMerged() != nil }

// getNextShardID exceeds the ID of every shard and planned child, and also of the retired ones: each has a successor with a higher ID.
func (s State) getNextShardID() uint32 {
	var maxID uint32
	for _, shard := range s.Shards() {
		maxID = max(maxID, shard.Id, shard.Child.GetId())
	}
	return maxID + 1
}

func (s State) supportsMerges() bool { return s.Active() >= clusterversion.Version6 }

func hasUnreleasedShard(retired []*meridianv1.RetiredShard) bool {
	return slices.ContainsFunc(retired, func(record *meridianv1.RetiredShard) bool { return !record.Released })
}

func (d *draft) putRetiredShard(record *meridianv1.RetiredShard) {
	record.Version, d.changed = d.Version, true
	d.RetiredShards = putRecords(d.RetiredShards, getRetiredKey, record)
	d.Groups = deleteRetired(d.Groups, record)
}

// deleteRetired removes the records of retired from groups.
func deleteRetired(groups []*meridianv1.GroupRecord, retired ...*meridianv1.RetiredShard) []*meridianv1.GroupRecord {
	return slices.DeleteFunc(groups, func(group *meridianv1.GroupRecord) bool { return findRecord(retired, getRetiredKey, group.Id) != nil })
}

// applyMerge replaces upper and its lower neighbor, which froze at upperIndex and lowerIndex, by their successor.
func (d *draft) applyMerge(upper *meridianv1.GroupRecord, lowerIndex, upperIndex uint64) {
	merged := upper.Merge.Merged.CloneVT()
	merged.Members = upper.Members
	// The parent may have replaced a dead node since the merge started.
	if !haveEqualNodes(merged, upper) {
		merged.Placement = upper.Placement
	}
	d.putGroup(merged)
	d.putRetiredShard(&meridianv1.RetiredShard{Id: upper.Merge.Lower, Successor: merged.Id, LastIndex: lowerIndex})
	d.putRetiredShard(&meridianv1.RetiredShard{Id: upper.Id, Successor: merged.Id, LastIndex: upperIndex})
	d.SlotMapVersion++
}

func haveEqualNodes(first, second *meridianv1.GroupRecord) bool {
	return slices.Equal(slices.Sorted(slices.Values(first.Placement)), slices.Sorted(slices.Values(second.Placement)))
}

// applyExecutedMerge calls applyMerge, and reports true, if a node reports a replica of the new shard.
func (d *draft) applyExecutedMerge(getReport func(node uint32) *meridianv1.NodeReport) bool {
	if !d.hasStartedMerge() {
		return false
	}
	upper, isCreated := d.findMergingShard(), false
	var lowerIndex, upperIndex uint64
	for _, node := range slices.Concat(ListHosts(upper), ListHosts(d.FindGroup(upper.Merge.Lower))) {
		report := getReport(uint32(node))
		isCreated = isCreated || findReplicaReport(report, upper.Merge.Merged.Id) != nil
		lowerIndex = max(lowerIndex, findReplicaReport(report, upper.Merge.Lower).GetFrozenIndex())
		upperIndex = max(upperIndex, findReplicaReport(report, upper.Id).GetFrozenIndex())
	}
	if isCreated = isCreated && lowerIndex != 0 && upperIndex != 0; isCreated {
		d.applyMerge(upper, lowerIndex, upperIndex)
	}
	return isCreated
}

// requestMerge applies an operator's request. If the merge has finished, it returns the new shard.
func (p *planner) requestMerge(request *meridianv1.MergeRequest) (mergedID uint32, _ error) {
	lower, upper, merging := p.FindGroup(request.GetLower()), p.FindGroup(request.GetUpper()), p.findMergingShard()
	successor := p.FindRetiredShard(request.GetUpper()).GetSuccessor()
	isPlanned := merging != nil && merging == upper && merging.Merge.Lower == request.Lower
	switch {
	case !p.supportsMerges():
		return 0, fmt.Errorf("the cluster is at version %d, and a merge needs version %d: finish the upgrade with `meridian finalize-upgrade`", p.Active(), clusterversion.Version6)
	case request.GetCancel() && (successor != 0 || isPlanned && merging.Merge.Merged != nil):
		return 0, fmt.Errorf("the merge of shard %d has started or finished, and cannot be cancelled", request.Upper)
	case request.GetCancel():
		if isPlanned {
			p.cancelMerge(upper, "an operator asked for that")
			p.editGroup(upper.Id).MergeCancellationVersion = p.Version
		}
	case successor != 0 && successor == p.FindRetiredShard(request.Lower).GetSuccessor():
		return successor, nil
	case !isPlanned && request.GetSinceVersion() != 0 && request.SinceVersion < upper.GetMergeCancellationVersion():
		return 0, fmt.Errorf("the merge of shards %d and %d was cancelled", request.Lower, request.Upper)
	case isPlanned && merging.Merge.Automatic:
		p.editGroup(upper.Id).Merge.Automatic = false
	case isPlanned:
	default:
		if err := p.checkMerge(request, lower, upper); err != nil {
			return 0, err
		}
		p.planMerge(lower.Id, upper.Id, false, "an operator asked for it")
	}
	return 0, nil
}

// checkMerge returns the reason why lower and upper, which may be nil, cannot get a plan for request now.
func (p *planner) checkMerge(request *meridianv1.MergeRequest, lower, upper *meridianv1.GroupRecord) error {
	merging := p.findMergingShard()
	for _, id := range []uint32{request.GetLower(), request.GetUpper()} {
		// A status lists a new shard before the controller has recorded it.
		if id != 0 && (p.FindGroup(id).GetChild() != nil || p.findPlannedParent(id) != nil || id == merging.GetMerge().GetMerged().GetId()) {
			return retryableError{fmt.Errorf("the split or merge of shard %d is not recorded yet", id)}
		} else if p.FindGroup(id) == nil || id == topologyGroupID {
			return p.describeMissingShard(id)
		}
	}
	switch {
	case upper.FirstSlot != lower.LastSlot+1:
		return fmt.Errorf("shard %d ends at slot %d, and shard %d starts at slot %d: expected neighbors, the lower first", lower.Id, lower.LastSlot, upper.Id, upper.FirstSlot)
	case p.getNextShardID() > maxMergedShardID:
		return fmt.Errorf("the cluster has used %d shard IDs, and merges stop at %d", p.getNextShardID()-1, maxMergedShardID)
	case merging != nil:
		return retryableError{fmt.Errorf("shards %d and %d are being merged", merging.Merge.Lower, merging.Id)}
	case len(upper.Placement) == 0:
		return retryableError{fmt.Errorf("shard %d has not started", upper.Id)}
	}
	return nil
}

func (s State) describeMissingShard(id uint32) error {
	if retired := s.FindRetiredShard(id); retired != nil {
		return fmt.Errorf("shard %d was merged into shard %d", id, retired.Successor)
	}
	return fmt.Errorf("shard %d does not exist", id)
}

func (p *planner) planMerge(lower, upper uint32, isAutomatic bool, reason string) {
	p.editGroup(upper).Merge = &meridianv1.ShardMerge{Id: p.mergeID, Lower: lower, Automatic: isAutomatic}
	p.recordChange(upper, fmt.Sprintf("merge with shard %d: %s", lower, reason))
}

func (p *planner) cancelMerge(upper *meridianv1.GroupRecord, reason string) {
	p.editGroup(upper.Id).Merge = nil
	p.recordChange(upper.Id, fmt.Sprintf("merge with shard %d cancelled: %s", upper.Merge.Lower, reason))
}

// continueMerge takes the next step of Merge that the reports allow.
func (p *planner) continueMerge() {
	for _, retired := range p.RetiredShards {
		if successor := p.FindGroup(retired.Successor); !retired.Released && isInPlace(successor, p.leaders[successor.Id]) {
			p.putRetiredShard(&meridianv1.RetiredShard{Id: retired.Id, Successor: retired.Successor, LastIndex: retired.LastIndex, Released: true})
		}
	}
	switch upper := p.findMergingShard(); {
	case upper == nil:
	case p.applyExecutedMerge(p.observer.getReport):
		p.logger.Info("merged two shards", "lower_shard", upper.Merge.Lower, "upper_shard", upper.Id, "new_shard", upper.Merge.Merged.Id)
	case upper.Merge.Merged != nil:
	case upper.Merge.Automatic && !p.isAutomaticMergeAllowed(upper):
		p.cancelMerge(upper, "a shard is no longer cold, or placement is paused")
	case p.findMergeObstacle(upper, p.leaders, p.observer.getReport) == "":
		p.startMerge(p.FindGroup(upper.Merge.Lower), upper)
	}
}

func (p *planner) isAutomaticMergeAllowed(upper *meridianv1.GroupRecord) bool {
	return !p.Policy.GetPaused() && !p.Policy.GetSplitsPaused() && p.loads.isCold(upper.Id, p.State) && p.loads.isCold(upper.Merge.Lower, p.State)
}

// findMergeObstacle describes what the planned merge of upper waits for, or returns "".
func (s State) findMergeObstacle(upper *meridianv1.GroupRecord, leaders map[uint32]*meridianv1.ReplicaReport, getReport func(uint32) *meridianv1.NodeReport) string {
	lower := s.FindGroup(upper.Merge.Lower)
	if s.hasSplit() || hasUnreleasedShard(s.RetiredShards) {
		return "the end of a split or of an earlier merge"
	}
	// A transaction with a shard that has no leader would not drain.
	if index := slices.IndexFunc(s.Shards(), func(shard *meridianv1.GroupRecord) bool { return leaders[shard.Id] == nil }); index >= 0 {
		return fmt.Sprintf("a leader of shard %d", s.Groups[index].Id)
	}
	if !haveEqualNodes(lower, upper) || !isInPlace(lower, leaders[lower.Id]) || !isInPlace(upper, leaders[upper.Id]) {
		return "both to have all their replicas on the same nodes"
	}
	if failure := describeMergeFailure(upper, getReport); failure != "" {
		return failure
	}
	for _, node := range upper.Placement {
		for _, id := range []uint32{lower.Id, upper.Id} {
			if s.FindNode(node).State != meridianv1.NodeState_NODE_STATE_ACTIVE || findReplicaReport(getReport(node), id).GetPreparedMerge() != upper.Merge.Id {
				return fmt.Sprintf("node %d to prepare the files of shard %d, which needs free space for a copy of the rows of shard %d", node, id, upper.Id)
			}
		}
	}
	return ""
}

// describeMergeFailure names the first node that reports an error in the merge of upper, and that error, or returns "".
func describeMergeFailure(upper *meridianv1.GroupRecord, getReport func(uint32) *meridianv1.NodeReport) string {
	for _, node := range upper.Placement {
		for _, id := range []uint32{upper.Merge.Lower, upper.Id} {
			if message := findReplicaReport(getReport(node), id).GetMergeError(); message != "" {
				return fmt.Sprintf("node %d to prepare the files of shard %d, which has failed (%s)", node, id, message)
			}
		}
	}
	return ""
}

// startMerge adds the new shard to the plan. Its first leader is that of the parent with more load, in which clients have more at stake.
func (p *planner) startMerge(lower, upper *meridianv1.GroupRecord) {
	busier := slices.MaxFunc([]*meridianv1.GroupRecord{lower, upper}, func(first, second *meridianv1.GroupRecord) int {
		return cmp.Compare(p.leaders[first.Id].GetLoad().GetCommandRate(), p.leaders[second.Id].GetLoad().GetCommandRate())
	})
	p.editGroup(upper.Id).Merge.Merged = &meridianv1.GroupRecord{
		Id: p.getNextShardID(), FirstSlot: lower.FirstSlot, LastSlot: upper.LastSlot, Placement: busier.Placement, Parent: upper.Id,
		HasAutomaticBoundary: lower.HasAutomaticBoundary, MergedByOperator: !upper.Merge.Automatic && p.supportsConcurrentSplits(),
		LastChange: &meridianv1.PlacementChange{Time: p.wallTime, Description: fmt.Sprintf("merged from shards %d and %d", lower.Id, upper.Id)},
	}
}
