package topology

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// hasLostReplica reports whether node, which is live, no longer has a voter of group that some replica knows of. A suspect replica may
// wait for the voter of any of their configurations.
func (b *statusBuilder) hasLostReplica(node, group uint32) bool {
	ownID := findReplicaReport(b.reports[node], group).GetReplicaId()
	for _, report := range b.reports {
		if slices.ContainsFunc(findReplicaReport(report, group).GetMembers(), func(member *meridianv1.MemberReport) bool {
			return getReplicaNode(member.ReplicaId) == node && !member.Learner && member.ReplicaId != ownID
		}) {
			return true
		}
	}
	return false
}

// addLostMajorityWarning warns if a voter set of view, of a group without a leader, has no majority without its lost replicas. No replica need
// be suspect then, and confirm-disk does not help. A new group has had no election, and a node that is down may know of other voters.
func (b *statusBuilder) addLostMajorityWarning(view *meridianv1.ReplicaReport, replicas []*meridianv1.ReplicaStatus) {
	if view.GetTerm() <= 1 || slices.ContainsFunc(replicas, func(replica *meridianv1.ReplicaStatus) bool { return b.reports[replica.Node] == nil }) {
		return
	}
	for _, isExcluded := range []func(*meridianv1.MemberReport) bool{(*meridianv1.MemberReport).GetJoining, (*meridianv1.MemberReport).GetLeaving} {
		var lostNodes []uint32
		voterCount := 0
		for index, member := range view.Members {
			if member.Learner || isExcluded(member) {
				continue
			}
			if voterCount++; replicas[index].Health == meridianv1.ReplicaHealth_REPLICA_HEALTH_LOST {
				lostNodes = append(lostNodes, replicas[index].Node)
			}
		}
		if len(lostNodes) > 0 && 2*len(lostNodes) >= voterCount {
			b.addWarning("group %d cannot elect a leader without the replicas that nodes %v have lost, of %d voters, and no confirmation of a disk changes that: "+
				"start those nodes from their latest disks, or restore the cluster from a backup", view.Group, lostNodes, voterCount)
		}
	}
}
