package topology

import (
	"errors"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

const (
	// transferTickCount is how long the preferred leader must have been caught up before it gets the
	// leadership. If it has just restarted, the controller prefers another node within that time.
	transferTickCount = 20
	// A group with fewer entries than newGroupEntryCount has nothing to replay, so there is no wait.
	newGroupEntryCount = 32
	// orphanTickCount is how long a replica may be on a node that the topology does not name for it.
	// The group's leader may have invited it on a newer version of the topology.
	orphanTickCount = 100
	// bootstrapRetryTickCount is the delay after a failure to create a replica.
	bootstrapRetryTickCount = 10
)

// reconciler makes this node's replicas follow the topology. It belongs to the Agent's queue.
type reconciler struct {
	agent   *Agent
	groups  map[replica.GroupID]*localGroup
	catchUp catchUpTracker
}

// localGroup is what the reconciler remembers of a local replica.
type localGroup struct {
	// commitIndex is from the previous tick. A replica is current if it has applied that much.
	commitIndex uint64
	isCurrent   bool
	// The counts are of consecutive ticks.
	transferableTickCount, orphanedTickCount int
	// tickCount counts the ticks since this process first saw the replica.
	tickCount int
	split     splitAttempt
	merge     mergeAttempt
}

func (r *reconciler) applyChanges(previous State, changes *meridianv1.Topology) {
	self, host := uint32(r.agent.options.NodeID), r.agent.host
	for _, group := range changes.Groups {
		id, previousGroup := replica.GroupID(group.Id), previous.FindGroup(group.Id)
		if len(group.Placement) > 0 {
			host.SetPlacement(id, convertNodeIDs(group.Placement))
		}
		// The controller has just found a new preferred leader current, so the transfer need not wait.
		if local, before := r.groups[id], previousGroup.GetPlacement(); local != nil && len(before) > 0 && before[0] != group.Placement[0] {
			local.transferableTickCount = transferTickCount
		}
		if voter := findInitialVoter(group, self); voter != nil && findInitialVoter(previousGroup, self) == nil && r.mayBootstrap(group) {
			r.bootstrapGroup(group, voter)
		}
		if isHost(previousGroup, self) && !isHost(group, self) {
			host.RemoveReplica(id, group.ConfigurationIndex)
		}
	}
	for _, retired := range changes.RetiredShards {
		r.removeIfReleased(retired)
	}
	for _, node := range changes.Nodes {
		if node.Id == self && node.State == meridianv1.NodeState_NODE_STATE_REMOVED {
			r.agent.options.Logger.Warn("this node has been removed from the cluster; stop it and delete its data directory")
		}
	}
}

// mayBootstrap is false for the only voter that an earlier release named for the topology group. It is also false for that group after
// the loss of the cache, which is written only once the group has had a leader.
func (r *reconciler) mayBootstrap(group *meridianv1.GroupRecord) bool {
	return group.Id != topologyGroupID || (len(group.InitialVoters) > 1 || r.agent.State().Settings.Sandbox) && r.agent.GetFreshness() != FreshnessLost
}

func findInitialVoter(group *meridianv1.GroupRecord, node uint32) *meridianv1.InitialVoter {
	for _, voter := range group.GetInitialVoters() {
		if voter.Node == node {
			return voter
		}
	}
	return nil
}

// bootstrapGroup creates this node's replica of a new group. The replica is suspect unless the group was
// planned for this very process: an earlier one may have created it and voted, on a disk that has since
// been replaced by an older image.
func (r *reconciler) bootstrapGroup(group *meridianv1.GroupRecord, self *meridianv1.InitialVoter) {
	agent := r.agent
	options := replica.BootstrapOptions{Group: replica.GroupID(group.Id), Suspect: self.Incarnation != agent.incarnation}
	for _, voter := range group.InitialVoters {
		options.Voters = append(options.Voters, replica.InitialID(platform.NodeID(voter.Node)))
	}
	if group.Id != topologyGroupID {
		options.Genesis = agent.options.EncodeGenesis(agent.State().Settings)
	}
	agent.bootstrapReplica(options, func() {})
}

// bootstrapReplica calls done once the replica exists or is not needed, and retries until then.
func (a *Agent) bootstrapReplica(options replica.BootstrapOptions, done func()) {
	retry := func() {
		a.queue.PostAfter(bootstrapRetryTickCount*a.options.Tuning.TickInterval, func() { a.bootstrapReplica(options, done) })
	}
	if a.host == nil {
		// A replica that the host has just opened is repeating a split, and Start is about to be called.
		retry()
		return
	}
	a.host.Bootstrap(options, func(err error) {
		if err == nil || errors.Is(err, replica.ErrGroupExists) || errors.Is(err, replica.ErrNotInitialVoter) {
			done()
			return
		}
		a.options.Logger.Error("cannot create a replica", "group", options.Group, "error", err)
		retry()
	})
}

func (r *reconciler) runTick(status replica.Status) {
	state, hasTransferred := r.agent.State(), false
	merging := state.findMergingShard()
	for _, group := range status.Groups {
		local := r.groups[group.Group]
		if local == nil {
			local = &localGroup{}
			r.groups[group.Group] = local
		}
		local.isCurrent = group.Leader != 0 && group.AppliedIndex >= local.commitIndex && group.AppliedIndex > 0
		local.commitIndex = group.CommitIndex
		r.reportMissedSplit(group, state, local)
		record := state.FindGroup(uint32(group.Group))
		if len(record.GetPlacement()) == 0 {
			r.removeIfReleased(state.FindRetiredShard(uint32(group.Group)))
			continue
		}
		r.removeIfOrphaned(record, local)
		r.continueSplit(group, record, local)
		r.continueMerge(group, state, merging, local)
		// One transfer in a tick keeps the pauses of different shards apart.
		if r.isTransferDue(group, record, local) && !hasTransferred {
			r.agent.host.TransferLeadership(group.Group, platform.NodeID(record.Placement[0]))
			local.transferableTickCount, hasTransferred = 0, true
		}
	}
	r.catchUp.runTick(status.Groups, r.isCurrent)
}

func (r *reconciler) removeIfOrphaned(record *meridianv1.GroupRecord, local *localGroup) {
	if local.orphanedTickCount++; isHost(record, uint32(r.agent.options.NodeID)) {
		local.orphanedTickCount = 0
	} else if local.orphanedTickCount%orphanTickCount == 0 {
		r.agent.host.RemoveReplica(replica.GroupID(record.Id), record.ConfigurationIndex)
	}
}

// isTransferDue reports whether this node leads a shard whose preferred leader is ready to.
func (r *reconciler) isTransferDue(group replica.GroupStatus, record *meridianv1.GroupRecord, local *localGroup) bool {
	preferred := platform.NodeID(record.Placement[0])
	isTransferable := group.State == replica.StateLeader && group.Group != replica.TopologyGroupID && preferred != r.agent.options.NodeID &&
		!r.agent.evacuation.isSlow(preferred) && slices.ContainsFunc(group.Members, func(member replica.MemberStatus) bool {
		return member.Replica.Node() == preferred && !member.IsLearner && member.IsCaughtUp
	})
	if local.transferableTickCount++; !isTransferable {
		local.transferableTickCount = 0
	}
	return local.transferableTickCount >= transferTickCount || isTransferable && group.CommitIndex < newGroupEntryCount
}

func (r *reconciler) isCurrent(group replica.GroupID) bool {
	local := r.groups[group]
	return local != nil && local.isCurrent
}

// computeDigest hashes the parts of status whose changes the controller should learn at once.
func (r *reconciler) computeDigest(status replica.Status) (digest uint64) {
	const multiplier = 0x9E3779B97F4A7C15
	for _, group := range status.Groups {
		for _, value := range []uint64{uint64(group.Group), uint64(group.Leader), group.ConfigurationIndex} {
			digest = (digest ^ value) * multiplier
		}
	}
	return digest
}
