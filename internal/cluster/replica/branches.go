package replica

import (
	"cmp"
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
// Of two histories, the first branches that they do not share decide which is obsolete, whatever either has committed since. The
// obsolete one starts with a branch under a former configuration. At that point the other one has
//
//   - no branch, or one under a later configuration; or
//   - a branch under the same configuration. That preceded the change which made the voters former, and so the obsolete branch.
//
// Only the second case uses the clocks. It is otherwise symmetric: both histories resumed from copies of the same disks.

// entryBranch is the type of a branch entry. The library passes it through like raftpb.EntryNormal. Its data is Branch.Time.
const entryBranch raftpb.EntryType = 3

// Branch is a committed entry at which a group has resumed after a recovery.
type Branch struct {
	// Index is that of the entry, and ConfigurationIndex that of the configuration in effect there.
	Index, ConfigurationIndex uint64
	// Time is the leader's wall time in Unix nanoseconds, which also distinguishes two branches at one index.
	Time int64
}

// Outranks reports whether the history of b is kept, if b and other are the first branches that two histories do not share.
func (b Branch) Outranks(other Branch) bool {
	return cmp.Or(cmp.Compare(other.ConfigurationIndex, b.ConfigurationIndex), cmp.Compare(b.Time, other.Time), cmp.Compare(other.Index, b.Index)) < 0
}

// supersedes reports whether other belongs to an obsolete history, given that c is committed. That needs a change of members in c since
// the fork, so a single replica never ends the history of a quorum of the same voters. A configuration that is only an index proves nothing.
func (c configuration) supersedes(other configuration) bool {
	sharedCount := 0
	for sharedCount < min(len(c.branches), len(other.branches)) && c.branches[sharedCount] == other.branches[sharedCount] {
		sharedCount++
	}
	if sharedCount == len(other.branches) || len(c.voters) == 0 {
		return false
	}
	fork := other.branches[sharedCount]
	return c.index > fork.ConfigurationIndex && (sharedCount == len(c.branches) || c.branches[sharedCount].Outranks(fork))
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
	entry := &raftpb.Entry{Type: entryBranch.Enum(), Data: codec.AppendFixed64(nil, uint64(g.host.runtime.WallTime()))}
	g.step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(uint64(g.replica)), Entries: []*raftpb.Entry{entry}})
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
