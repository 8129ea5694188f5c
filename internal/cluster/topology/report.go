package topology

import (
	"errors"
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// hungDiskTimeout is the age of a waiting write from which a node gets no replica.
const hungDiskTimeout = time.Minute

// buildReport returns this node's report. The answer to a poll also has the process's usage, and the
// members of the groups that this node does not lead.
func (a *Agent) buildReport(isPoll bool) *meridianv1.NodeReport {
	status := a.host.Status()
	report := &meridianv1.NodeReport{Incarnation: a.incarnation, Location: a.options.Location, Usage: &meridianv1.NodeUsage{
		SyncLatencyUs: uint64(status.SyncLatency.Microseconds()), DiskFull: status.DiskFull, LacksSpace: status.LacksSpace, WalBytes: uint64(status.LogBytes),
		ElectionsTotal: status.ElectionCount, TopologyUpdatesTotal: a.updateCount, TopologyBytesTotal: a.updateBytes, DamagedStatesTotal: status.DamagedStateCount,
		DiskAvailableBytes: status.AvailableBytes,
	}}
	report.Binary, report.StoredVersion, report.Stopping = DescribeBinary(a.options.Release), uint32(status.StoredVersion), a.isStopping
	// A node that only receives replicas may write nothing to its log. A shorter stall may be the deletion of a large replica.
	if status.FileStallTime >= hungDiskTimeout {
		report.Usage.SyncLatencyUs = uint64(max(status.SyncLatency, status.FileStallTime).Microseconds())
	}
	a.evacuation.addVerdict(report.Usage)
	report.Usage.HasLossyLinks = a.options.HasLossyLinks != nil && a.options.HasLossyLinks()
	for _, group := range status.ObsoleteGroups {
		report.Usage.ObsoleteGroups = append(report.Usage.ObsoleteGroups, uint32(group))
	}
	report.Usage.ConflictingTopologyNodes = a.listConflictingNodes()
	peers := []platform.NodeID{a.options.NodeID}
	for _, group := range status.Groups {
		report.Replicas = append(report.Replicas, a.buildReplicaReport(group, isPoll))
		for _, member := range group.Members {
			peers = append(peers, member.Replica.Node())
		}
	}
	slices.Sort(peers)
	report.Usage.HeartbeatPeerCount = uint32(len(slices.Compact(peers)) - 1)
	if a.options.MeasureLoad != nil {
		a.options.MeasureLoad(report)
	}
	if isPoll {
		report.TopologyVersion, report.SilentNodes = a.State().Version, a.listSilentNodes()
	}
	if isPoll && a.options.MeasureUsage != nil {
		a.options.MeasureUsage(report.Usage)
	}
	return report
}

func (a *Agent) buildReplicaReport(group replica.GroupStatus, isPoll bool) *meridianv1.ReplicaReport {
	report := &meridianv1.ReplicaReport{
		Group: uint32(group.Group), ReplicaId: uint64(group.Replica), Term: group.Term,
		Leader: group.State == replica.StateLeader, Current: a.reconciler.isCurrent(group.Group) && !a.IsCatchingUp(),
		Suspect: group.State == replica.StateSuspect || group.IsBelowFloor && group.Leader == 0,
		Opening: group.State == replica.StateOpening || group.State == replica.StateEmpty || group.State == replica.StateFailed,
		Damaged: group.IsDamaged, Stalled: a.isStalled(group), CommitIndex: group.CommitIndex, ConfigurationIndex: group.ConfigurationIndex,
		ChangingMembers: group.IsChangingMembers, LacksSpace: group.LacksSpace, DamagedMemory: errors.Is(group.Damage, replica.ErrDamagedState),
		// A replica with an archive waits for it, and does not fail.
		LacksArchive: errors.Is(group.Damage, history.ErrArchiveUnavailable), LacksBackup: group.LacksInitialState, HasConflict: group.HasConflict,
	}
	if isPoll {
		report.LeadershipIndex = group.LeadershipIndex
	}
	for _, awaited := range group.AwaitedProbes {
		report.AwaitedNodes = append(report.AwaitedNodes, uint32(awaited.Node()))
	}
	for _, node := range group.ConflictingNodes {
		report.ConflictingNodes = append(report.ConflictingNodes, uint32(node))
	}
	for _, disputing := range group.DisputingReplicas {
		report.DisputingNodes = append(report.DisputingNodes, uint32(disputing.Node()))
	}
	if report.Leader || isPoll {
		for _, member := range group.Members {
			report.Members = append(report.Members, &meridianv1.MemberReport{
				ReplicaId: uint64(member.Replica), Learner: member.IsLearner, Joining: member.IsJoining, Leaving: member.IsLeaving,
				Active: member.IsActive, CaughtUp: member.IsCaughtUp, MatchIndex: member.MatchIndex,
			})
		}
	}
	return report
}
