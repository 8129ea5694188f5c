package topology

import (
	"fmt"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

// Versions are comparable only within one history of the topology group. The first change after each replica.Branch records that branch,
// and every State, change and message has the whole list. A node never merges two histories: it ignores what an obsolete one sends, and
// replaces an obsolete State as a whole. If the branches do not show which is obsolete, each side ignores the other, and reports that.

// historyRelation is how the history of a State compares to another.
type historyRelation int

const (
	historyIsShared historyRelation = iota
	historySupersedes
	historyIsObsolete
	historyConflicts
)

// versioned is a State, its changes or a message.
type versioned interface {
	GetVersion() uint64
	GetBranches() []*meridianv1.TopologyBranch
}

func convertBranch(branch *meridianv1.TopologyBranch) replica.Branch {
	return replica.Branch{Index: branch.LogIndex, ConfigurationIndex: branch.ConfigurationIndex, Time: branch.Time}
}

func countSharedBranches(first, second []*meridianv1.TopologyBranch) (count int) {
	for count < min(len(first), len(second)) && convertBranch(first[count]) == convertBranch(second[count]) {
		count++
	}
	return count
}

// compareHistory returns the relation of the history of s to that of other.
func (s State) compareHistory(other versioned) historyRelation {
	sharedCount := countSharedBranches(s.Branches, other.GetBranches())
	own, foreign := s.Branches[sharedCount:], other.GetBranches()[sharedCount:]
	// Without a branch of its own, a State is of another history only if it has a change after the other's branch.
	isForked := len(foreign) > 0 && (len(own) > 0 || s.Version > foreign[0].Version) || len(own) > 0 && other.GetVersion() > own[0].Version
	switch {
	case !isForked:
		return historyIsShared
	case sharedCount == 0 && !s.hasAlwaysLoggedBranches():
		return historyConflicts
	case len(own) == 0 || len(foreign) > 0 && convertBranch(own[0]).Outranks(convertBranch(foreign[0])):
		return historySupersedes
	case len(foreign) == 0 || convertBranch(foreign[0]).Outranks(convertBranch(own[0])):
		return historyIsObsolete
	default:
		return historyConflicts
	}
}

// SelectAuthority returns the keys in another node's changes, or nil if those are of a history that is obsolete or conflicts with that of s.
func (s State) SelectAuthority(changes *meridianv1.Topology) *meridianv1.AuthorityState {
	if relation := s.compareHistory(changes); relation == historySupersedes || relation == historyConflicts {
		return nil
	}
	return changes.Authority
}

// MayBeObsolete reports whether other is of another history, which supersedes that of s or conflicts with it.
func (s State) MayBeObsolete(other *meridianv1.Topology) bool {
	relation := s.compareHistory(other)
	return relation == historyIsObsolete || relation == historyConflicts
}

// hasAlwaysLoggedBranches reports whether the cluster was created at clusterversion.Version5 or later. The release of that version
// was the first to store the addresses of `meridian init`, of which there is at least one.
func (s State) hasAlwaysLoggedBranches() bool { return len(s.Settings.GetClientAddresses()) > 0 }

// HasAlwaysLoggedBranches implements replica.Topology.
func (a *Agent) HasAlwaysLoggedBranches() bool { return a.State().hasAlwaysLoggedBranches() }

// adopt is merge for changes of any history. It returns s if they are of another, unless s is obsolete and they are a whole State.
func (s State) adopt(changes *meridianv1.Topology) State {
	switch relation := s.compareHistory(changes); {
	case relation == historyIsObsolete && changes.BaseVersion == 0:
		return State{changes}
	case relation != historyIsShared || changes == nil:
		return s
	case State{changes}.Active() < s.Active():
		// No history lowers its cluster version. If these changes are newer, they are of a fork from before the first branch.
		return s
	default:
		return s.merge(changes)
	}
}

// RecordBranches implements replica.Topology.
func (a *Agent) RecordBranches(group replica.GroupID, branches []replica.Branch) {
	if group == replica.TopologyGroupID {
		a.localBranches.Store(&branches)
	}
}

// recordBranches adds to next the branches of the local replica that the committed State lacks.
func (c *controller) recordBranches(next *draft) {
	branches := c.agent.localBranches.Load()
	for branches != nil && len(next.Branches) < len(*branches) {
		branch := (*branches)[len(next.Branches)]
		next.Branches, next.changed = append(slices.Clip(next.Branches), &meridianv1.TopologyBranch{
			Version: c.state.Version, LogIndex: branch.Index, ConfigurationIndex: branch.ConfigurationIndex, Time: branch.Time,
			SlotMapVersion: c.state.SlotMapVersion,
		}), true
	}
}

// admitHistory reports whether message is of the State's history. Otherwise it has the obsolete side get the other's whole State.
func (a *Agent) admitHistory(source platform.NodeID, message *meridianv1.TopologyMessage) bool {
	switch a.State().compareHistory(message) {
	case historySupersedes:
		a.sendReply(source, 0, nil)
	case historyIsObsolete:
		// The transfer answers an offer or a part.
		if message.Part == nil {
			a.sendMessage(source, &meridianv1.TopologyMessage{})
		}
	case historyConflicts:
		a.recordConflict(source, message)
	case historyIsShared:
		return true
	}
	return false
}

// hasChangedShardsSince reports whether s has begun or completed a split or a merge after the branch fork. An earlier release recorded no
// version of the slot map there. Any later change to a shard that has a parent may then have been its creation.
func (s State) hasChangedShardsSince(fork *meridianv1.TopologyBranch) bool {
	return fork.SlotMapVersion != 0 && s.SlotMapVersion > fork.SlotMapVersion || slices.ContainsFunc(s.Groups, func(group *meridianv1.GroupRecord) bool {
		return group.Version > fork.Version && (group.Child != nil || group.Merge.GetMerged() != nil || fork.SlotMapVersion == 0 && group.Parent != 0)
	})
}

// holdsUnrecordedShard reports whether the node has created a replica of a shard that state lacks, as when a crash has lost the cache's last write.
func (a *Agent) holdsUnrecordedShard(state State) bool {
	return a.host != nil && slices.ContainsFunc(a.host.Status().Groups, func(group replica.GroupStatus) bool {
		return group.InitialIndex > 0 && state.FindGroup(uint32(group.Group)) == nil && state.FindRetiredShard(uint32(group.Group)) == nil
	})
}

// discardState reports the replacement of the obsolete State previous with next, and has that saved without delay. It stops the node
// instead, and returns false, if that has joined the obsolete history, or that history has created shards: the present one may have given
// their IDs to others.
func (a *Agent) discardState(previous, next State) bool {
	self := uint32(a.options.NodeID)
	if present := next.FindNode(self); present == nil || present.JoinKey != previous.FindNode(self).GetJoinKey() {
		a.options.Runtime.Fatal(fmt.Errorf("node %d has joined an obsolete history, from old disks of former voters: move its data directory aside, and join again", self))
		return false
	}
	fork := previous.Branches[countSharedBranches(previous.Branches, next.Branches)]
	if previous.Authority.GetVersion() > fork.Version && previous.Authority.GetStep() > 0 {
		a.options.Runtime.Fatal(fmt.Errorf("node %d has an obsolete history, from old disks of former voters, which has rotated the keys: "+
			"move its data directory aside, and join again", self))
		return false
	}
	if previous.hasChangedShardsSince(fork) || a.holdsUnrecordedShard(previous) {
		a.options.Runtime.Fatal(fmt.Errorf("node %d has an obsolete history, from old disks of former voters, which has split or merged shards: "+
			"move its data directory aside, and join again", self))
		return false
	}
	a.options.Logger.Error("replacing a topology of an obsolete history, from old disks of former voters; its changes are lost",
		"obsolete_version", previous.Version, "present_version", next.Version)
	a.cache.dueTick = 0
	a.hasHadLeaderState.Store(false)
	return true
}
