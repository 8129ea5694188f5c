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
// replaces an obsolete State as a whole.

// versioned is a State, its changes or a message.
type versioned interface {
	GetVersion() uint64
	GetBranches() []*meridianv1.TopologyBranch
}

func convertBranch(branch *meridianv1.TopologyBranch) replica.Branch {
	return replica.Branch{Index: branch.LogIndex, ConfigurationIndex: branch.ConfigurationIndex, Time: branch.Time}
}

// supersedes reports whether other belongs to another history than present, and is the obsolete one.
func supersedes(present, other versioned) bool {
	branches := present.GetBranches()
	for index, fork := range other.GetBranches() {
		if index == len(branches) {
			return present.GetVersion() > fork.Version
		}
		if branch := convertBranch(branches[index]); branch != convertBranch(fork) {
			return branch.Outranks(convertBranch(fork))
		}
	}
	return false
}

// adopt is merge for changes of any history. It returns s if they are obsolete, or if s is and they are not a whole State.
func (s State) adopt(changes *meridianv1.Topology) State {
	switch {
	case supersedes(s, changes):
		return s
	case !supersedes(changes, s):
		return s.merge(changes)
	case changes.BaseVersion == 0:
		return State{changes}
	default:
		return s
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
		}), true
	}
}

// admitHistory reports whether message is of the State's history. Otherwise it has the obsolete side get the other's whole State.
func (a *Agent) admitHistory(source platform.NodeID, message *meridianv1.TopologyMessage) bool {
	switch state := a.State(); {
	case supersedes(state, message):
		a.sendReply(source, 0, nil)
	case supersedes(message, state):
		// The transfer answers an offer or a part.
		if message.Part == nil {
			a.sendMessage(source, &meridianv1.TopologyMessage{})
		}
	default:
		return true
	}
	return false
}

// discardState reports the replacement of the obsolete State previous with next, and has that saved without delay. It stops the node
// instead, and returns false, if that has joined the obsolete history: the present one may have given its ID to another.
func (a *Agent) discardState(previous, next State) bool {
	self := uint32(a.options.NodeID)
	if present := next.FindNode(self); present == nil || present.JoinKey != previous.FindNode(self).GetJoinKey() {
		a.options.Runtime.Fatal(fmt.Errorf("node %d has joined an obsolete history, from old disks of former voters: move its data directory aside, and join again", self))
		return false
	}
	a.options.Logger.Error("replacing a topology of an obsolete history, from old disks of former voters; its changes are lost",
		"obsolete_version", previous.Version, "present_version", next.Version)
	a.cache.dueTick = 0
	a.hasHadLeaderState.Store(false)
	return true
}
