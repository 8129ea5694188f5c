package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// Obsolete histories.
//
// If no witness knows better, old disks of a former voter set recover and commit entries of their own. That history is obsolete: it lacks a
// configuration that the group has committed. Every configuration that a replica is told of passes admitConfiguration, which compares the
// branches of both histories. If they prove that the replica's is obsolete, it tells its members, stops answering, saves a checkpoint and ends.
// Its directory holds acknowledged actions that no other history has, so only an operator deletes it.
//
// A fork from before cluster version 5 has no branch, and a topology names only an index. A replica that is told of a configuration index
// above its own still has proof of a fork if
//
//   - it has committed that index, and so another entry than that change; or
//   - it leads, and commits an entry that it has appended since. A leader of the same history would have had the change before that entry.
//
// A follower passes the configuration to its leader. Either history may have the higher index, so that proof only starts a conflict.

const (
	// obsoleteCheckpointTimeout is how long an obsolete replica waits for its last checkpoint.
	obsoleteCheckpointTimeout = time.Minute
	// recordedChangeTimeout is how long a leader changes no members after a topology has named a newer configuration than its own.
	// A change would raise the index of an obsolete configuration above that of the present one, before its witnesses have answered.
	recordedChangeTimeout = 10 * time.Second
)

// challenge is a leader's test of a configuration with a higher index than its own.
type challenge struct {
	configuration configuration
	// entry was appended after the leader was told of configuration.
	entry entryID
}

type obsoleteState struct {
	deadline time.Duration
	isSaving bool
}

// admitConfiguration takes a committed configuration, and reports whether it may belong to the replica's history, and the replica goes on.
// It marks the replica obsolete, or stops it for a conflict, if other proves a fork.
func (g *group) admitConfiguration(other configuration) bool {
	switch own := g.configuration; {
	case g.host.provesObsolete(own, other):
		return false
	case g.host.provesObsolete(other, own):
		g.markObsolete(other)
	case own.hasLeft(other) || other.hasLeft(own) || g.hasSkippedChange(other.index) || g.conflict.isProvenBy(other):
		g.reportConflict(other)
	}
	return !g.isHalted()
}

// isHalted reports whether the replica takes no part in its group, because it is obsolete or has a conflict.
func (g *group) isHalted() bool { return g.obsolete != nil || g.conflict != nil }

// hasSkippedChange reports whether the replica has committed another entry than a change of the configuration at index.
func (g *group) hasSkippedChange(index uint64) bool {
	return g.configuration.index > 0 && g.configuration.index < index && index <= g.dispatched.index
}

// challengeConfiguration is admitConfiguration, and also has the leader test a configuration that is beyond the committed entries.
func (g *group) challengeConfiguration(other configuration) {
	if g.processReady(); !g.admitConfiguration(other) || other.index <= g.getKnownConfiguration().index || g.leader == 0 {
		return
	}
	if !g.isLeader() {
		g.sendMessage(message{kind: messageChallenge, to: g.leader, number: other.index, configuration: other})
	} else if !g.hasPendingChallenge() {
		g.challenge = challenge{other, entryID{g.hardState.term, g.lastEntry.index + 1}}
		g.proposeEmptyEntry()
	}
}

// handleChallenge takes the index from number, because earlier releases send no configuration.
func (g *group) handleChallenge(m *message) {
	m.configuration.index = m.number
	g.challengeConfiguration(m.configuration)
}

func (g *group) hasPendingChallenge() bool {
	return g.challenge.entry.term == g.hardState.term && g.challenge.configuration.index > g.configuration.index
}

// resolveChallenge is called after each change of the committed entries.
func (g *group) resolveChallenge() {
	c := g.challenge
	if c.configuration.index > g.configuration.index && g.dispatched.term == c.entry.term && g.dispatched.index >= c.entry.index &&
		g.admitConfiguration(c.configuration) {
		g.reportConflict(c.configuration)
	}
}

// mayBeObsolete reports whether a leader must not change its members yet.
func (g *group) mayBeObsolete() bool {
	w := &g.witnesses
	return g.hasPendingChallenge() || w.recordedIndex > g.configuration.index && g.host.now < w.recordedTime+recordedChangeTimeout
}

// mayBeRemovedByAnotherHistory reports whether a voter must keep its replica, although settled has a higher index and lacks it. Without a
// shared branch, settled may be of a fork from before cluster version 5, or of a shard that another history has created with the same ID.
// Only a leader can tell. So the voter waits while it could still elect one, with the voters that the topology has in the group and
// settled has not. If it only lags, the topology soon names none of them.
//
// A configuration that is only an index is the word of the node's own topology.
func (g *group) mayBeRemovedByAnotherHistory(settled configuration) bool {
	own, topology := g.configuration, g.host.options.Topology
	if topology == nil || len(settled.voters) == 0 || len(own.voters) < 2 || !own.hasVoter(g.replica) || own.countSharedBranches(settled) > 0 {
		return false
	}
	possibleNodes, settledNodes := topology.ListPossibleVoters(g.id), settled.listNodes()
	return own.hasQuorum(func(id ID) bool {
		return id == g.replica || slices.Contains(possibleNodes, id.Node()) && !slices.Contains(settledNodes, id.Node())
	})
}

func (g *group) logIgnoredRemoval(settled configuration) {
	if g.witnesses.ignoredRemovalIndex != settled.index {
		g.witnesses.ignoredRemovalIndex = settled.index
		g.logger.Warn("keeping the replica, although other nodes have this group without it; if the group then does not settle, they may run "+
			"another history: erase no data directory, and see \"Two histories\" in docs/operations.md", "nodes", g.configuration.listNodes(), "other_nodes", settled.listNodes())
	}
}

// admitSender reports whether the library should get the Raft message m. Such a message does not name its history, and a replica can be a
// voter of two. It would pass each leader's term to the other, vote without what it has forgotten, and acknowledge committed entries
// without comparing them. So it first compares configurations with a sender that is no member, or whose heartbeat contradicts its own.
func (g *group) admitSender(m *message) bool {
	isUnknown := m.from != g.leader && g.configuration.index > 0 && !g.configuration.hasMember(m.from)
	switch m.raft.GetType() {
	case raftpb.MsgApp:
		return !isUnknown
	case raftpb.MsgHeartbeat:
		index := m.annotation.configurationIndex
		if isUnknown || index < g.configuration.index || g.hasSkippedChange(index) {
			g.queryWitness(m.from)
		}
		return !g.hasSkippedChange(index) && (!isUnknown || g.leader == 0 && slices.Contains(g.witnesses.verifiedPeers, m.from))
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if isUnknown && !slices.Contains(g.witnesses.verifiedPeers, m.from) {
			g.queryWitness(m.from)
			return false
		}
	}
	return true
}

// contradictsCommittedEntry reports whether the append m, of the present or a later term, has another term at an index that is committed here.
func (g *group) contradictsCommittedEntry(m *raftpb.Message) bool {
	contradicts := func(id entryID) bool {
		slot := g.log.getSlot(id.index)
		return id.index <= g.dispatched.index && slot != nil && slot.term != id.term
	}
	return m.GetIndex() <= g.dispatched.index && (contradicts(entryID{m.GetLogTerm(), m.GetIndex()}) ||
		slices.ContainsFunc(m.GetEntries(), func(entry *raftpb.Entry) bool { return contradicts(getEntryID(entry)) }))
}

// markObsolete makes the replica drop all messages and ticks. present is the configuration that it lacks, or the zero value if that is unknown.
func (g *group) markObsolete(present configuration) {
	if g.obsolete != nil {
		return
	}
	g.conflict, g.obsolete = nil, &obsoleteState{deadline: g.host.now + obsoleteCheckpointTimeout}
	g.logger.Error("the replica has an obsolete history, from old disks of former voters; the actions that it has acknowledged since its recovery are lost",
		"configuration_index", g.configuration.index, "branches", g.configuration.branches,
		"present_configuration_index", present.index, "present_branches", present.branches, "commit_index", g.dispatched.index,
		"kept_directory", g.host.directories.getObsoletePath(g.getDirectory()))
	if present.index > 0 {
		g.sendToMembers(g.configuration, message{kind: messageObsolete, configuration: present})
	}
	if g.isLeader() {
		g.resign()
	}
	g.host.addObsoleteGroup(g.id)
}

// advanceObsolete ends the replica once its directory has all committed entries, or cannot get them.
func (g *group) advanceObsolete() {
	switch o := g.obsolete; {
	case g.phase != phaseRunning || g.host.now >= o.deadline || g.checkpointIndex >= g.dispatched.index || o.isSaving && !g.checkpoints.isBusy:
		g.endReplica(true)
	case !o.isSaving && g.canStartCheckpoint():
		o.isSaving = true
		g.saveCheckpoint(g.finishMachineWork)
	}
}

// keepObsoleteDirectory moves the directory of an ended replica to where no replacement deletes it.
func (g *group) keepObsoleteDirectory() {
	h, directory := g.host, g.getDirectory()
	if g.obsolete == nil || g.origin == originNone {
		return
	}
	h.fileQueue.Post(func() {
		if err := h.directories.moveToObsolete(directory); err != nil {
			g.logger.Error("cannot keep the directory of an obsolete replica", "error", err)
		}
	})
}

func (h *Host) addObsoleteGroup(group GroupID) {
	h.counters.ObsoleteGroups = slices.Compact(slices.Sorted(slices.Values(append(slices.Clone(h.counters.ObsoleteGroups), group))))
	h.isStatusStale = true
}
