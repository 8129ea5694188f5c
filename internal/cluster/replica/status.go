package replica

import (
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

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
	// StateFailed means that the machine's files are corrupt. The replica votes and stores entries, and waits for a snapshot.
	StateFailed State = "failed"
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
	// RemovedCommitIndexes has, by group, the last committed entry of the removed replicas whose logs are kept for readers.
	RemovedCommitIndexes map[GroupID]uint64
	// ObsoleteGroups lists, in ascending order, the groups of which the process has found an obsolete replica, or its directory.
	ObsoleteGroups []GroupID
	// DiskFull reports that the node accepts no entries for lack of disk space.
	DiskFull bool
	// AvailableBytes is the free space of the disk, or 0 if that is unknown.
	AvailableBytes uint64
	// LacksSpace reports that a recently offered snapshot does not fit on the disk.
	LacksSpace bool
	// SyncLatency is a moving average of the time that a write takes to become durable, or the age of
	// the oldest waiting write if that is greater. It is 0 after latencyExpiryTime without a write.
	SyncLatency time.Duration
	// FileStallTime is how long the work on replicas' directories and arriving snapshots has made no progress, or 0 if there is none.
	FileStallTime time.Duration
	// ElectionTimeout is the node's present election timeout.
	ElectionTimeout time.Duration
	// StoredVersion is the cluster version that the log durably requires of a binary, or 0 before its first sync.
	StoredVersion clusterversion.Version
	// LogBytes is the size of the write-ahead log.
	LogBytes int64
	// The counters start at 0 when the host opens. ElectionCount counts the elections that local
	// replicas won, other than by a leadership transfer.
	SyncCount, WrittenBytes, ElectionCount, SnapshotsSent, SnapshotsInstalled uint64
	// DamagedStateCount counts the machines that were closed with ErrDamagedState.
	DamagedStateCount uint64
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
	// InitialVoters and InitialIndex are the group's first configuration, if the replica was bootstrapped.
	InitialVoters []ID
	InitialIndex  uint64
	// Members is sorted by ID. While a replica is being replaced, its node may appear twice.
	Members []MemberStatus
	// AwaitedProbes lists the voters, or else the witnesses, that a suspect replica has not heard from.
	AwaitedProbes []ID
	// HasConflict reports that the replica has stopped, because the group has a second history and neither is known to be obsolete.
	// ConflictingNodes lists the nodes of that history's members, if they are known.
	HasConflict      bool
	ConflictingNodes []platform.NodeID
	// IsBelowFloor reports that the replica has recovered, and waits for a leader with entries that it may have lost.
	IsBelowFloor bool
	// IsDamaged reports that the replica has a damaged file, and waits for a snapshot.
	IsDamaged bool
	// Damage is the cause of IsDamaged.
	Damage error
	// DisputingReplicas lists, on the leader, the members with another digest than its own, if no digest has had a quorum for a second.
	DisputingReplicas []ID
	// ConfirmedIndex is DigestStatus.ConfirmedIndex.
	ConfirmedIndex uint64
	// LacksInitialState reports that the replica has never had a state, after ErrInitialStateUnavailable.
	LacksInitialState bool
	// LacksSpace reports that the replica needs a snapshot that does not fit on the disk.
	LacksSpace bool
	// IsServing reports that the replica leads, and has applied the first entry of its period of leadership.
	IsServing bool
	// LeadershipIndex is the first log index of the replica's period of leadership, or 0 if it has none.
	LeadershipIndex uint64
	// IsChangingMembers reports that the replica leads, and that its configuration is joint, is about to change, or may be
	// unknown to a quorum.
	IsChangingMembers bool
}

// MemberStatus describes a member of a group. Only the leader sets the fields after IsLeaving.
type MemberStatus struct {
	Replica   ID
	IsLearner bool
	// In a joint configuration, IsJoining marks a voter of only the new voter set, and IsLeaving one of only the old set.
	IsJoining, IsLeaving bool
	// IsActive reports that the member acknowledged the leader within the last second.
	IsActive bool
	// IsCaughtUp reports that the member is active and has applied what was committed a second ago.
	IsCaughtUp bool
	// IsReceivingSnapshot reports that the leader sends the member a snapshot, or is about to.
	IsReceivingSnapshot bool
	// MatchIndex is the last index that the member is known to have stored.
	MatchIndex uint64
}

func (h *Host) publishStatus() {
	status, stats := h.counters, h.log.Stats()
	status.DiskFull, status.AvailableBytes, status.LogBytes = h.disk.isFull, h.disk.availableBytes, h.getLogBytes()
	status.StoredVersion = h.dataVersion.durable
	status.LacksSpace = h.refused.isCurrent(h)
	status.SyncLatency = max(h.writes.averageLatency, h.writes.getOldestAge(h.now))
	status.FileStallTime = h.fileQueue.getStallTime()
	status.ElectionTimeout = h.timing.getTimeout()
	status.SyncCount, status.WrittenBytes = stats.SyncCount, stats.WrittenBytes
	status.Groups = make([]GroupStatus, len(h.groups))
	for index, g := range h.groups {
		status.Groups[index] = g.getStatus()
	}
	status.RemovedCommitIndexes = make(map[GroupID]uint64, len(h.removedReplicas))
	for _, g := range h.removedReplicas {
		status.RemovedCommitIndexes[g.id] = max(status.RemovedCommitIndexes[g.id], g.dispatched.index)
	}
	h.status.Store(&status)
	h.isStatusStale = false
}

// getState summarizes the phase, the suspicion and the role.
func (g *group) getState() State {
	switch {
	case g.isSuspect && g.phase.runsRaft():
		return StateSuspect
	case g.phase == phaseFailed:
		return StateFailed
	case g.phase == phaseEmpty:
		return StateEmpty
	case g.phase != phaseRunning:
		return StateOpening
	case g.role == raft.StateLeader:
		return StateLeader
	case g.role == raft.StateFollower:
		return StateFollower
	default:
		return StateCandidate
	}
}

func (g *group) getStatus() GroupStatus {
	status := GroupStatus{
		Group:              g.id,
		Replica:            g.replica,
		State:              g.getState(),
		Term:               g.hardState.term,
		Leader:             g.leader,
		LastIndex:          g.lastEntry.index,
		CommitIndex:        g.hardState.commit,
		AppliedIndex:       g.getAppliedIndex(),
		CheckpointIndex:    g.checkpointIndex,
		ConfigurationIndex: g.configuration.index,
		Members:            make([]MemberStatus, len(g.members)),
		AwaitedProbes:      g.listAwaitedReplicas(),
		IsDamaged:          g.needsRebuild(),
		Damage:             g.damage,
		LacksInitialState:  g.phase == phaseAwaitingPeer || g.hasNeverHadState() && errors.Is(g.damage, ErrInitialStateUnavailable),
		LacksSpace:         g.refused.isCurrent(g.host),
		IsBelowFloor:       g.phase.runsRaft() && g.lastEntry.isBefore(g.floor),
	}
	if g.conflict != nil {
		status.HasConflict, status.ConflictingNodes = true, g.conflict.other.listNodes()
	}
	status.InitialVoters, status.InitialIndex = g.initial.voters, g.initial.index
	for index, m := range g.members {
		status.Members[index] = MemberStatus{
			Replica: m.id, IsLearner: !g.configuration.hasVoter(m.id),
			IsJoining: slices.Contains(g.configuration.joining, m.id), IsLeaving: slices.Contains(g.configuration.leaving, m.id),
		}
	}
	if g.isLeader() {
		status.DisputingReplicas, status.ConfirmedIndex = g.leading.digests.reportedReplicas, g.leading.digests.ConfirmedIndex
		status.IsServing = g.leading.leadership != 0 && status.AppliedIndex >= uint64(g.leading.leadership)
		status.LeadershipIndex = max(uint64(g.leading.leadership), g.leading.barrierIndex)
		status.IsChangingMembers = g.configuration.isJoint() || g.hasPendingChange()
		// The library visits the members by ascending ID too.
		index := 0
		g.raft.WithProgress(func(_ uint64, _ raft.ProgressType, progress tracker.Progress) {
			m, reported := g.members[index], &status.Members[index]
			reported.IsActive, reported.IsCaughtUp = m.id == g.replica || m.isActive(), m.id == g.replica || m.isCaughtUp()
			reported.IsReceivingSnapshot, reported.MatchIndex = m.upload != nil, progress.Match
			index++
		})
	}
	return status
}
