package replica

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// Fetching released entries.
//
// A damaged leader can send no snapshot, so a less damaged member that lacks entries from before the leader's log could never catch
// up and repair the others. The leader fetches those entries from a member that has retained them, one append at a time, and sends them on.
// It does so for a damaged member too, whose log may be the only one with still earlier entries, and which then becomes their source.
//
// The source answers only if its log has the base of the leader's log. Two logs with a common entry are equal up to it, so each
// append is one that the leader could have sent before it released the entries.

// entryFetchTimeout is the time after which a fetch that the member has not acknowledged is repeated.
const entryFetchTimeout = time.Second

// entryFetch is the leader's latest request for a member's entries after afterIndex.
type entryFetch struct {
	afterIndex uint64
	deadline   time.Duration
}

// fetchReleasedEntries requests the next entries for m, if it needs them. It is called at each maintenance and acknowledgement.
func (g *group) fetchReleasedEntries(m *member, acknowledgedIndex uint64) {
	if !g.isLeader() || m.upload == nil || !m.isActive() || g.getDamageLevel() == damageNone || m.lastIndex == 0 {
		return
	}
	var source *member
	afterIndex := max(acknowledgedIndex, m.appliedIndex)
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		switch other := g.getMember(ID(id)); {
		case other == m:
			afterIndex = max(afterIndex, progress.Match)
		case other == nil || !other.isActive() || other.firstIndex == 0 || progress.Match < g.log.base.index:
		case source == nil || other.firstIndex < source.firstIndex:
			source = other
		}
	})
	if source == nil || source.firstIndex-1 > max(afterIndex, m.lastIndex) {
		return
	}
	afterIndex = max(afterIndex, source.firstIndex-1)
	if afterIndex < g.log.base.index && (afterIndex > m.fetch.afterIndex || g.host.now >= m.fetch.deadline) {
		m.fetch = entryFetch{afterIndex, g.host.now + entryFetchTimeout}
		g.sendMessage(message{kind: messageEntryQuery, to: source.id, term: g.hardState.term, number: afterIndex, entry: g.log.base})
	}
}

func (g *group) handleEntryQuery(query *message) {
	leader := g.getMember(query.from)
	previousTerm, err := g.log.Term(query.number)
	if err != nil || leader == nil || leader.queuedAppendCount.Load() >= maxInflightCount || query.number >= query.entry.index || !g.log.hasEntry(query.entry) {
		return
	}
	if entries, err := g.log.Entries(query.number+1, query.entry.index+1, maxAppendBytes); err == nil {
		g.queueAppend(leader, messageEntryReply, platform.ServiceCatchUp, &raftpb.Message{
			Type: raftpb.MsgApp.Enum(), Term: new(query.term), Index: new(query.number), LogTerm: new(previousTerm), Entries: entries,
		})
	}
}

// handleEntryReply takes the answer to a query of the current term.
func (g *group) handleEntryReply(reply *raftpb.Message) {
	if g.processReady(); !g.isLeader() || reply.GetTerm() != g.hardState.term {
		return
	}
	for _, m := range g.members {
		if m.upload != nil && m.fetch.deadline != 0 && m.fetch.afterIndex == reply.GetIndex() {
			g.queueAppend(m, messageRaft, platform.ServiceCatchUp, &raftpb.Message{
				Type: raftpb.MsgApp.Enum(), Term: reply.Term, Index: reply.Index, LogTerm: reply.LogTerm, Entries: reply.Entries, Commit: new(g.hardState.commit),
			})
		}
	}
}
