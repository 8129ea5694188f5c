package replica

import "time"

// State is the condition of a local replica.
type State string

// The states of a replica.
const (
	// StateOpening means that the machine is being opened.
	StateOpening State = "opening"
	// StateEmpty means that the replica waits for its first snapshot.
	StateEmpty State = "empty"
	// StateSuspect means that the disk may be old. The replica neither votes nor acknowledges entries
	// until the replicas in GroupStatus.AwaitedProbes have answered.
	StateSuspect State = "suspect"
	// StateFollower is a voter or learner that follows a leader or waits for one.
	StateFollower State = "follower"
	// StateCandidate is a voter that asks for votes.
	StateCandidate State = "candidate"
	// StateLeader is the group's leader.
	StateLeader State = "leader"
)

// Status describes a host. It is at most 100 ms old. The caller must not modify its slices.
type Status struct {
	// Groups lists the local replicas by ascending group ID.
	Groups []GroupStatus
	// DiskFull reports that the node accepts no entries for lack of disk space.
	DiskFull bool
	// SyncLatency is a moving average of the time that a write takes to become durable, or the age of
	// the oldest waiting write if that is greater.
	SyncLatency time.Duration
	// LogBytes is the size of the write-ahead log.
	LogBytes int64
	// The counters start at 0 when the host opens. ElectionCount counts the elections that local
	// replicas won, other than by a leadership transfer.
	SyncCount, WrittenBytes, ElectionCount, SnapshotsSent, SnapshotsInstalled uint64
}

// GroupStatus describes a local replica and its view of the group.
type GroupStatus struct {
	Group   GroupID
	Replica ID
	State   State
	Term    uint64
	// Leader is 0 if the replica knows no leader.
	Leader                                                ID
	LastIndex, CommitIndex, AppliedIndex, CheckpointIndex uint64
	// ConfigurationIndex is the log index at which Members took effect. A greater one is more recent.
	ConfigurationIndex uint64
	// Members is sorted by ID. While a replica is being replaced, its node may appear twice.
	Members []MemberStatus
	// AwaitedProbes lists the voters that a suspect replica has not heard from.
	AwaitedProbes []ID
}

// MemberStatus describes a member of a group. Only the leader sets the fields after IsLearner.
type MemberStatus struct {
	Replica   ID
	IsLearner bool
	// IsActive reports that the member acknowledged the leader within the last second.
	IsActive bool
	// IsCaughtUp reports that the member is active and had, at most a second ago, all committed entries.
	IsCaughtUp bool
	// IsReceivingSnapshot reports that the leader sends the member a snapshot, or is about to.
	IsReceivingSnapshot bool
	// MatchIndex is the last index that the member is known to have stored.
	MatchIndex uint64
}
