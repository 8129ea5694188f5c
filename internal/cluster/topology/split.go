package topology

import (
	"cmp"
	"fmt"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// A shard that cannot drain abandons a split. The delay before the next attempt doubles from
// splitRetryTickCount, at most maxSplitBackoffShift times, because each attempt delays its callers.
const (
	splitRetryTickCount  = 10
	maxSplitBackoffShift = 4
	// splitPrepareTickCount limits the wait for the checkpoint that precedes a split.
	splitPrepareTickCount = 300
	// splitFollowerTickCount is the time that the followers get to finish theirs. The child needs one of them to elect a leader.
	splitFollowerTickCount = 3
	// missedSplitTickCount is how long a child waits for a voter before it asks it to exist. It is below the
	// time after which the child's leader replaces that voter.
	missedSplitTickCount = 15
	// maxConcurrentSplitCount bounds the slot maps that each node builds for a version of the topology.
	maxConcurrentSplitCount = 64
)

// Split is a planned division of a shard. It takes three steps, each of which may be repeated:
//
//  1. The controller records the child in the parent's record.
//  2. The parent's leader logs the split. Each of the parent's replicas copies its state at that entry
//     and creates the child's replica from the copy.
//  3. When any node reports a replica of the child, the controller updates the slot map.
//
// A split is never cancelled, since the controller cannot know that step 2 will not happen.
//
// From cluster version 7 on, several shards may be in a split. They prepare their files, create their children and are recorded
// concurrently. Only their log entries are ordered, by the children's IDs: a leader logs its split once its shard has the slot map
// of the previous one, which that parent sends to every shard. The slot maps thus remain one sequence, on which every shard and
// reader relies. journal/design/bursts.md has the alternatives.
type Split struct {
	Parent, Child command.ShardID
	// SlotMap is the map after the split.
	SlotMap *command.SlotMap
	// AwaitedVersion is that of the slot map of the previous split, or 0 if the topology has recorded that.
	AwaitedVersion uint64
	// Nodes is the child's placement.
	Nodes []platform.NodeID
}

// ListSplits returns the splits that are in progress, in the order in which they take effect.
func (s State) ListSplits() (splits []Split) {
	parents := s.listSplittingShards()
	if len(parents) == 0 {
		return nil
	}
	next, awaitedVersion := newDraft(s), uint64(0)
	for _, parent := range parents {
		next.applySplit(parent)
		splits = append(splits, Split{
			Parent: command.ShardID(parent.Id), Child: command.ShardID(parent.Child.Id), SlotMap: next.BuildSlotMap(),
			AwaitedVersion: awaitedVersion, Nodes: ListHosts(parent.Child),
		})
		awaitedVersion = next.SlotMapVersion
	}
	return splits
}

// findSplit returns the split of the shard parent, which must have one.
func (s State) findSplit(parent uint32) Split {
	splits := s.ListSplits()
	return splits[slices.IndexFunc(splits, func(split Split) bool { return uint32(split.Parent) == parent })]
}

// listSplittingShards returns the parents of ListSplits.
func (s State) listSplittingShards() (parents []*meridianv1.GroupRecord) {
	for _, group := range s.Groups {
		if group.Child != nil {
			parents = append(parents, group)
		}
	}
	slices.SortFunc(parents, func(a, b *meridianv1.GroupRecord) int { return cmp.Compare(a.Child.Id, b.Child.Id) })
	return parents
}

// findPlannedParent returns the shard whose split in progress creates the shard child, or nil.
func (s State) findPlannedParent(child uint32) *meridianv1.GroupRecord {
	if index := slices.IndexFunc(s.Groups, func(group *meridianv1.GroupRecord) bool { return group.Child != nil && group.Child.Id == child }); index >= 0 {
		return s.Groups[index]
	}
	return nil
}

func (s State) hasSplit() bool {
	return slices.ContainsFunc(s.Groups, func(group *meridianv1.GroupRecord) bool { return group.Child != nil })
}

func (s State) supportsConcurrentSplits() bool { return s.Active() >= clusterversion.Version7 }

// findStalledSplit returns the parent of the first split that has no report in leaders, or nil. All later splits wait for it.
func (s State) findStalledSplit(leaders map[uint32]*meridianv1.ReplicaReport) *meridianv1.GroupRecord {
	for _, parent := range s.listSplittingShards() {
		if leaders[parent.Id] == nil {
			return parent
		}
	}
	return nil
}

// countStartableSplits returns how many more splits may be in progress.
func (s State) countStartableSplits(leaders map[uint32]*meridianv1.ReplicaReport) int {
	maxCount := 1
	if s.supportsConcurrentSplits() && s.findStalledSplit(leaders) == nil {
		maxCount = maxConcurrentSplitCount
	}
	return min(maxCount, MaxShardCount-len(s.Shards())) - len(s.listSplittingShards())
}

func (d *draft) applySplit(parent *meridianv1.GroupRecord) {
	edited := d.editGroup(parent.Id)
	child := edited.Child
	edited.LastSlot, edited.Child = child.FirstSlot-1, nil
	child.Members = parent.Members
	// The parent may have replaced a dead node since the child was planned.
	if slices.ContainsFunc(child.Placement, func(node uint32) bool { return !slices.Contains(parent.Placement, node) }) {
		child.Placement = parent.Placement
	}
	d.putGroup(child)
	d.SlotMapVersion++
}

// startSplit plans the split of the shard that ends at lastSlot, and returns the child's ID.
func (p *planner) startSplit(id, lastSlot uint32) (uint32, error) {
	shard, parent, leaders := p.FindGroup(id), p.findPlannedParent(id), findLeaders(p.State, p.observer.getReport)
	switch {
	case parent != nil || shard.GetChild() != nil && lastSlot == shard.Child.FirstSlot-1:
		// A status lists both halves before finishSplits has recorded them.
		return 0, retryableError{fmt.Errorf("the split of shard %d is not recorded yet", cmp.Or(parent, shard).Id)}
	case p.hasStartedMerge() || p.IsMerging(id):
		return 0, retryableError{fmt.Errorf("shard %d is being merged", p.findMergingShard().Id)}
	case shard == nil || id == topologyGroupID:
		return 0, p.describeMissingShard(id)
	case shard.LastSlot != lastSlot:
		return p.findCompletedSplit(shard, lastSlot)
	case shard.Child != nil:
		return shard.Child.Id, nil
	case shard.FirstSlot == shard.LastSlot:
		return 0, fmt.Errorf("shard %d has only slot %d", id, shard.FirstSlot)
	case len(p.Shards()) >= MaxShardCount:
		return 0, fmt.Errorf("the cluster has %d shards, which is the limit", len(p.Shards()))
	case p.countStartableSplits(leaders) <= 0:
		return 0, retryableError{fmt.Errorf("shard %d is being split", p.listSplittingShards()[0].Id)}
	case !isInPlace(shard, leaders[id]) || slices.ContainsFunc(shard.Placement, func(node uint32) bool { return !p.observer.isLive(node) }):
		return 0, retryableError{fmt.Errorf("shard %d has a replica that is down, behind or being moved", id)}
	}
	if err := p.newSplitSpace(leaders).checkShard(shard); err != nil {
		return 0, err
	}
	return p.addChild(shard, (shard.FirstSlot+shard.LastSlot+1)/2, false, "split in the middle: an operator asked for it"), nil
}

// addChild plans the split that moves the slots of parent from firstSlot on to a new shard, and returns the ID of that. Its
// first leader is the parent's replica, in the site of the parent's leader, whose node leads the fewest shards.
func (p *planner) addChild(parent *meridianv1.GroupRecord, firstSlot uint32, isAutomatic bool, description string) uint32 {
	leaderCounts, nodes := p.countLeaders(), slices.Clone(parent.Placement)
	for _, node := range nodes {
		if len(p.Policy.GetLeaderSites()) > 0 && p.FindNode(node).Location.GetSite() != p.FindNode(nodes[0]).Location.GetSite() {
			leaderCounts[node] = MaxShardCount
		}
	}
	slices.SortStableFunc(nodes, func(a, b uint32) int { return leaderCounts[a] - leaderCounts[b] })
	child := &meridianv1.GroupRecord{Id: p.getNextShardID(), FirstSlot: firstSlot, LastSlot: parent.LastSlot, Placement: nodes, Parent: parent.Id}
	child.HasAutomaticBoundary = isAutomatic && p.supportsMerges()
	p.editGroup(parent.Id).Child = child
	p.recordChange(parent.Id, fmt.Sprintf("new shard %d, %s", child.Id, description))
	return child.Id
}

// countLeaders returns the number of shards, including the planned children, of which each node is the preferred leader.
func (s State) countLeaders() map[uint32]int {
	counts := map[uint32]int{}
	for _, shard := range s.Shards() {
		if len(shard.Placement) > 0 {
			counts[shard.Placement[0]]++
		}
		if shard.Child != nil {
			counts[shard.Child.Placement[0]]++
		}
	}
	return counts
}

// findCompletedSplit answers the retry of a request whose split has finished.
func (p *planner) findCompletedSplit(shard *meridianv1.GroupRecord, lastSlot uint32) (uint32, error) {
	for _, child := range p.Shards() {
		if child.Id > shard.Id && child.FirstSlot == (shard.FirstSlot+lastSlot+1)/2 && child.FirstSlot > shard.LastSlot {
			return child.Id, nil
		}
	}
	return 0, fmt.Errorf("last_slot %d: shard %d ends at slot %d", lastSlot, shard.Id, shard.LastSlot)
}

// isChildReported reports whether a node has a replica of the child of parent.
func isChildReported(parent *meridianv1.GroupRecord, getReport func(node uint32) *meridianv1.NodeReport) bool {
	return slices.ContainsFunc(ListHosts(parent), func(node platform.NodeID) bool {
		return findReplicaReport(getReport(uint32(node)), parent.Child.Id) != nil
	})
}

// applyExecutedSplits applies the last split whose child is reported, and those before it, which have taken effect too. It returns
// their parents as they were. An earlier child that no node has yet must not keep a later one from being recorded, and so from repairs.
func (d *draft) applyExecutedSplits(getReport func(node uint32) *meridianv1.NodeReport) (parents []*meridianv1.GroupRecord) {
	parents = d.listSplittingShards()
	for len(parents) > 0 && !isChildReported(parents[len(parents)-1], getReport) {
		parents = parents[:len(parents)-1]
	}
	for _, parent := range parents {
		d.applySplit(parent)
	}
	return parents
}

func (p *planner) finishSplits() {
	for _, parent := range p.applyExecutedSplits(p.observer.getReport) {
		p.logger.Info("split a shard", "shard", parent.Id, "new_shard", parent.Child.Id)
	}
}

// splitAttempt is a replica's progress in the split that creates child.
type splitAttempt struct {
	child uint32
	// preparedIndex is what the checkpoint before the first proposal must include.
	preparedIndex uint64
	// nextTick is when to propose the split, after count proposals that were first in the order.
	nextTick   int64
	count      int
	isProposed bool
	// configurationIndex is that of the voters in the last proposal.
	configurationIndex uint64
}

// continueSplit first has every replica save a checkpoint. The shard pauses at the split for another
// one, which then has little to write.
func (r *reconciler) continueSplit(group replica.GroupStatus, record *meridianv1.GroupRecord, local *localGroup) {
	if record.Child == nil {
		return
	}
	attempt := &local.split
	if attempt.child != record.Child.Id {
		*attempt = splitAttempt{child: record.Child.Id, preparedIndex: group.AppliedIndex, nextTick: r.agent.tick + splitPrepareTickCount}
		r.agent.options.PrepareSplit(r.agent.State().findSplit(record.Id))
	}
	if !attempt.isProposed && group.CheckpointIndex >= attempt.preparedIndex {
		attempt.nextTick = min(attempt.nextTick, r.agent.tick+splitFollowerTickCount)
	}
	// A proposal may wait for other splits while replicas move, and must not keep the earlier voters.
	isOutdated := attempt.isProposed && attempt.configurationIndex != group.ConfigurationIndex
	if group.State != replica.StateLeader || r.agent.tick < attempt.nextTick && !isOutdated {
		return
	}
	split := r.agent.State().findSplit(record.Id)
	if metadata, isValid := encodeChildVoters(group.Members, split.Nodes[0]); isValid {
		r.agent.options.ProposeSplit(split, metadata)
		attempt.nextTick, attempt.isProposed = r.agent.tick+splitRetryTickCount<<min(attempt.count, maxSplitBackoffShift), true
		attempt.configurationIndex = group.ConfigurationIndex
		// A proposal that waits for an earlier split has delayed no caller.
		if split.AwaitedVersion == 0 {
			attempt.count++
		}
	} else if isOutdated {
		r.agent.options.ProposeSplit(split, nil)
	}
}

// encodeChildVoters lists the voters among the sorted members, with the one on firstNode first so that it
// campaigns first. It reports false while a voter is being replaced: the child would keep both in one voter set.
func encodeChildVoters(members []replica.MemberStatus, firstNode platform.NodeID) (encoded []byte, isValid bool) {
	var previousNode platform.NodeID
	for _, member := range members {
		switch node := member.Replica.Node(); {
		case member.IsLearner:
			continue
		case node == previousNode || member.IsJoining || member.IsLeaving:
			return nil, false
		case node == firstNode:
			encoded = append(codec.AppendFixed64(nil, uint64(member.Replica)), encoded...)
		default:
			encoded = codec.AppendFixed64(encoded, uint64(member.Replica))
		}
		previousNode = member.Replica.Node()
	}
	return encoded, true
}

// BootstrapChild creates this node's replica of a split's child, if it is one of the child's voters, and
// calls done once that is durable. options names the child, its parent and its checkpoint, and metadata
// is what the parent's leader passed to Options.ProposeSplit: the parent's voters at that time.
func (a *Agent) BootstrapChild(options replica.BootstrapOptions, metadata []byte, done func()) {
	for reader := codec.NewReader(metadata); reader.Len() > 0; {
		options.Voters = append(options.Voters, replica.ID(reader.Fixed64()))
	}
	a.queue.Post(func() { a.bootstrapReplica(options, done) })
}

// reportMissedSplit covers a voter of a new shard whose parent replica lags, or skipped the split by
// installing a later snapshot. The child's leader would replace that voter, but until it has, a reboot or
// one lost disk would leave the child without a quorum for good. So the voter is asked to exist first.
func (r *reconciler) reportMissedSplit(group replica.GroupStatus, state State, local *localGroup) {
	if local.tickCount++; local.tickCount < missedSplitTickCount || group.InitialIndex == 0 || group.Leader != 0 && group.State != replica.StateLeader {
		return
	}
	parent := state.FindGroup(uint32(group.Group)).GetParent()
	if splitting := state.findPlannedParent(uint32(group.Group)); splitting != nil {
		parent = splitting.Id
	} else if merged := state.findMergingShard().GetMerge().GetMerged(); merged != nil && merged.Id == uint32(group.Group) {
		parent = merged.Parent
	}
	if parent == 0 {
		return
	}
	missed := &meridianv1.MissedSplit{Parent: parent, Child: uint32(group.Group), Index: group.InitialIndex}
	for _, voter := range group.InitialVoters {
		missed.Voters = append(missed.Voters, uint64(voter))
	}
	request := &meridianv1.TopologyRequest{Body: &meridianv1.TopologyRequest_MissedSplit{MissedSplit: missed}}
	for _, member := range group.Members {
		if member.Replica != group.Replica && !member.IsActive && slices.Contains(group.InitialVoters, member.Replica) {
			r.agent.sendMessage(member.Replica.Node(), &meridianv1.TopologyMessage{Request: request})
		}
	}
}

// createMissedChild creates a suspect replica that waits for a snapshot. The host refuses if the node has
// or had a replica of the child, or has lost the parent's replica that the split named.
func (a *Agent) createMissedChild(missed *meridianv1.MissedSplit) {
	parent := replica.GroupID(missed.Parent)
	options := replica.BootstrapOptions{Group: replica.GroupID(missed.Child), Parent: &parent, Index: missed.Index, Suspect: true}
	for _, voter := range missed.Voters {
		options.Voters = append(options.Voters, replica.ID(voter))
	}
	a.bootstrapReplica(options, func() {})
}
