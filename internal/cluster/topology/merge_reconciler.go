package topology

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// upperParentTickCount is the time that the lower parent's leader gets to log a merge first. It would otherwise refuse.
const upperParentTickCount = 2

// mergeCacheTimeoutTickCount is the longest time that a parent's leader waits for its own cache. By then the other nodes have written theirs.
const mergeCacheTimeoutTickCount = 5 * cacheTickCount

// mergeAttempt is a replica's progress in the merge id.
type mergeAttempt struct {
	id uint64
	// nextTick is when to propose the merge, after count proposals, or 0 before it has started.
	nextTick int64
	count    int
	// startedTickCount counts the ticks since the merge has started.
	startedTickCount int
}

// continueMerge has the local replica of a parent prepare once both are placed on the same nodes, and has its leader propose.
func (r *reconciler) continueMerge(group replica.GroupStatus, state State, upper *meridianv1.GroupRecord, local *localGroup) {
	id, attempt, plan := uint32(group.Group), &local.merge, upper.GetMerge()
	if plan == nil || id != upper.Id && id != plan.Lower || plan.Merged == nil && !haveEqualNodes(upper, state.FindGroup(plan.Lower)) {
		plan = nil
	}
	if plan == nil && attempt.id == 0 {
		return
	}
	if attempt.id != plan.GetId() {
		*attempt = mergeAttempt{id: plan.GetId()}
	}
	// The replica may have been opened again since the last tick.
	r.agent.options.PrepareMerge(command.ShardID(id), attempt.id, id == upper.GetId())
	if plan.GetMerged() == nil {
		return
	}
	if attempt.nextTick == 0 && id == upper.Id {
		attempt.nextTick = r.agent.tick + upperParentTickCount
	}
	// After a restart without the topology group, only the cache has the route to the new shard.
	attempt.startedTickCount++
	isWaitingForCache := !r.agent.cache.hasSavedMerge(plan.Id) && attempt.startedTickCount <= mergeCacheTimeoutTickCount
	if group.State != replica.StateLeader || r.agent.tick < attempt.nextTick || isWaitingForCache {
		return
	}
	merge, _ := state.FindMerge()
	if metadata, isValid := encodeChildVoters(group.Members, merge.Nodes[0]); isValid {
		r.agent.options.ProposeMerge(command.ShardID(id), merge, metadata)
		attempt.nextTick = r.agent.tick + splitRetryTickCount<<min(attempt.count, maxSplitBackoffShift)
		if attempt.count++; attempt.count == 1 && id != upper.Id {
			// The repeat gives the lower parent a checkpoint at the time of the upper's, which leaves little for the one in the pause.
			attempt.nextTick = r.agent.tick + upperParentTickCount
		}
	}
}

// removeIfReleased deletes what the node has of a retired shard. A replica whose leader has not yet done so may be invited again.
func (r *reconciler) removeIfReleased(retired *meridianv1.RetiredShard) {
	if retired.GetReleased() {
		r.agent.host.RemoveReplica(replica.GroupID(retired.Id), replica.EndedGroupIndex)
		delete(r.groups, replica.GroupID(retired.Id))
	}
}
