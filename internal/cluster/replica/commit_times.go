package replica

import (
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// CommitTimer is the part of the host's Group that times a leader's entries.
type CommitTimer interface {
	// GetCommitTimes returns the MonotonicTime at which a recent entry became durable in this leader's log, and at which it was
	// dispatched to the apply queue. For an older entry, the times are those of a later one.
	GetCommitTimes(index uint64) (syncTime, commitTime time.Duration)
}

// commitTimes has the times of each entry at its index modulo the length, which exceeds a machine's entries in flight.
type commitTimes [128]struct{ syncTime, commitTime atomic.Int64 }

// GetCommitTimes implements CommitTimer.
func (a *applier) GetCommitTimes(index uint64) (syncTime, commitTime time.Duration) {
	times := &a.commitTimes[index%uint64(len(a.commitTimes))]
	return time.Duration(times.syncTime.Load()), time.Duration(times.commitTime.Load())
}

func (g *group) recordSyncTime(entries []*raftpb.Entry) {
	if a := g.applier; a != nil && g.isLeader() {
		for _, entry := range entries {
			a.commitTimes[entry.GetIndex()%uint64(len(a.commitTimes))].syncTime.Store(int64(g.host.now))
		}
	}
}

func (g *group) recordCommitTime(entries []*raftpb.Entry) {
	if a := g.applier; g.isLeader() {
		for _, entry := range entries {
			a.commitTimes[entry.GetIndex()%uint64(len(a.commitTimes))].commitTime.Store(int64(g.host.now))
		}
	}
}
