package replica

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/storage/wal"
)

// Branches.
//
// A history can fork only where a group resumes from disks for which nothing vouches. The first leader after such a recovery therefore
// logs a branch entry, before any proposal. The list of committed branches is the identity of a history. It is part of the configuration,
// and so of each checkpoint and of each message that names a configuration.
//
// The first branches that two histories do not share can show which is obsolete, whatever either has committed since. The obsolete one
// starts with a branch under a former configuration, and the other one has
//
//   - changed its members beyond that configuration before any branch of its own, so without a recovery; or
//   - a branch under the same configuration, and is the only one that has changed its members since.
//
// Nothing else orders two histories, and no clock does. If both have resumed from copies of the same disks and then moved, they are
// symmetric, and conflict.go stops both.

// entryBranch is the type of a branch entry. The library passes it through like raftpb.EntryNormal. Its data is Branch.Time.
const entryBranch raftpb.EntryType = 3

// Branch is a committed entry at which a group has resumed after a recovery.
type Branch struct {
	// Index is that of the entry, and ConfigurationIndex that of the configuration in effect there.
	Index, ConfigurationIndex uint64
	// Time distinguishes two branches at one index. It is the leader's wall time in Unix nanoseconds, negated if the recovery did not
	// know the configuration to be committed. The history from which the disks were copied may have abandoned that change.
	Time int64
}

// Outranks reports whether the history of b is kept, whatever either has committed since, if b and other are the first branches that
// two histories do not share.
func (b Branch) Outranks(other Branch) bool {
	return b.Time >= 0 && b.ConfigurationIndex > other.ConfigurationIndex
}

func (c configuration) countSharedBranches(other configuration) (count int) {
	for count < min(len(c.branches), len(other.branches)) && c.branches[count] == other.branches[count] {
		count++
	}
	return count
}

// hasLeft reports whether c, which is committed, is of another history than other, and has changed its members since other forked.
// A single replica thus never ends or stops the history of a quorum of the same voters. A configuration that is only an index proves nothing.
func (c configuration) hasLeft(other configuration) bool {
	sharedCount := c.countSharedBranches(other)
	return sharedCount < len(other.branches) && len(c.voters) > 0 && c.index > other.branches[sharedCount].ConfigurationIndex
}

// supersedes reports whether other belongs to an obsolete history, given that c is committed and that each recovery has logged a branch.
func (c configuration) supersedes(other configuration) bool {
	if !c.hasLeft(other) {
		return false
	}
	sharedCount := c.countSharedBranches(other)
	if sharedCount == len(c.branches) {
		return true
	}
	own, fork := c.branches[sharedCount], other.branches[sharedCount]
	return own.Outranks(fork) || own.Time >= 0 && own.ConfigurationIndex == fork.ConfigurationIndex && other.index == fork.ConfigurationIndex
}

// provesObsolete is present.supersedes(other), unless either may have resumed without a branch, from disks before cluster version 5.
func (h *Host) provesObsolete(present, other configuration) bool {
	topology := h.options.Topology
	return present.supersedes(other) && (present.countSharedBranches(other) > 0 || topology == nil || topology.HasAlwaysLoggedBranches())
}

// isNewerThan compares the indexes, unless one of the configurations supersedes the other.
func (c configuration) isNewerThan(other configuration) bool {
	return c.supersedes(other) || c.index > other.index && !other.supersedes(c)
}

// proposeBranchIfDue makes a branch entry the barrier of a new leader whose log has only empty entries after its last recovery.
// A leader with more has joined a history that went on without it, or that already has the branch. A branch that was not needed, as after
// the reboot of one voter, only makes the list longer.
func (g *group) proposeBranchIfDue() {
	if g.floor.index == 0 || g.floor.index < g.log.base.index || g.host.runtime.ClusterVersion().Active() < clusterversion.Version5 {
		return
	}
	for index := g.floor.index + 1; index <= g.log.getLastIndex(); index++ {
		if g.log.getSlot(index).dataBytes > 0 {
			return
		}
	}
	g.leading.barrierIndex++
	branchTime := max(g.host.runtime.WallTime(), 1)
	if g.getLastLoggedConfigurationIndex() > g.witnesses.recoveredConfigurationIndex {
		branchTime = -branchTime
	}
	entry := &raftpb.Entry{Type: entryBranch.Enum(), Data: codec.AppendFixed64(nil, uint64(branchTime))}
	g.step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(uint64(g.replica)), Entries: []*raftpb.Entry{entry}})
}

// getLastLoggedConfigurationIndex returns the index of the configuration that is in effect once the whole log is committed.
func (g *group) getLastLoggedConfigurationIndex() uint64 {
	lastIndex := g.configuration.index
	for index, entry := range g.log.configurationChanges {
		if entry.GetType() != entryBranch {
			lastIndex = max(lastIndex, index)
		}
	}
	return lastIndex
}

func (g *group) applyBranch(entry *raftpb.Entry) {
	next, reader := g.configuration, codec.NewReader(entry.GetData())
	if count := len(next.branches); count > 0 && entry.GetIndex() <= next.branches[count-1].Index {
		// The configuration came from a peer: see peer_checkpoint.go.
		return
	}
	branch := Branch{Index: entry.GetIndex(), ConfigurationIndex: next.index, Time: int64(reader.Fixed64())}
	if err := reader.Err(); err != nil {
		panic(fmt.Sprintf("group %d: entry %d is not a branch: %v", g.id, entry.GetIndex(), err))
	}
	next.branches = append(slices.Clip(next.branches), branch)
	g.setConfiguration(next)
	// The identity then survives a restart without a leader.
	g.write(func([]wal.Location) {}, g.takeHardStateRecord())
}

func appendBranches(buffer []byte, branches []Branch) []byte {
	buffer = codec.AppendUint(buffer, uint64(len(branches)))
	for _, branch := range branches {
		buffer = codec.AppendFixed64(codec.AppendUint(codec.AppendUint(buffer, branch.Index), branch.ConfigurationIndex), uint64(branch.Time))
	}
	return buffer
}

func readBranches(reader *codec.Reader) (branches []Branch) {
	for range reader.Count() {
		branches = append(branches, Branch{Index: reader.Uint(), ConfigurationIndex: reader.Uint(), Time: int64(reader.Fixed64())})
	}
	return branches
}
