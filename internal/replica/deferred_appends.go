package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// A commit needs only a quorum. The leader therefore merges the appends for the other followers and sends them
// once in a tick, or as soon as the quorum falls behind. That saves those nodes a frame, a sync and a reply in each round.
const (
	// maxUncommittedCount is the number of earlier uncommitted entries from which an append goes to all followers.
	maxUncommittedCount = 2
	maxDeferredBytes    = 128 << 10
)

// deferredAppend is a run of entries that the library counts as sent.
type deferredAppend struct {
	request    *raftpb.Message
	totalBytes int64
}

// isInPreferredQuorum reports whether the voters between the leader and m, in cyclic order, are too few for a
// quorum. One that lacks a committed entry is slow or down, and does not count.
func (g *group) isInPreferredQuorum(m *member) bool {
	remainingCount, ownIndex := g.configuration.getQuorumSize()-1, slices.Index(g.members, g.getMember(g.replica))
	for offset := 1; offset < len(g.members) && remainingCount > 0; offset++ {
		switch other := g.members[(ownIndex+offset)%len(g.members)]; {
		case other == m:
			return true
		case other.acknowledgedIndex >= g.hardState.commit && g.configuration.hasVoter(other.id):
			remainingCount--
		}
	}
	return false
}

// deferAppend takes request and reports true, unless the caller must send it.
func (g *group) deferAppend(m *member, request *raftpb.Message) bool {
	d := &m.deferred
	switch {
	case d.request != nil && request.GetIndex() == d.request.GetIndex()+uint64(len(d.request.Entries)) && request.GetTerm() == d.request.GetTerm():
		d.request.Entries, d.request.Commit = append(d.request.Entries, request.Entries...), request.Commit
	case d.request != nil || len(request.Entries) == 0 || g.isInPreferredQuorum(m):
		g.sendDeferredAppend(m)
		return false
	default:
		d.request, request.Entries = request, slices.Clip(request.Entries)
	}
	for _, entry := range request.Entries {
		d.totalBytes += getEntryBytes(entry)
	}
	if d.totalBytes >= maxDeferredBytes || request.GetIndex() >= request.GetCommit()+maxUncommittedCount || g.leading.isTransferring {
		g.sendDeferredAppend(m)
	}
	return true
}

func (g *group) sendDeferredAppend(m *member) {
	if request := m.deferred.request; request != nil {
		m.deferred = deferredAppend{}
		g.transmitAppend(m, request)
	}
}
