package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// Obsolete histories.
//
// If no witness knows better, old disks of a former voter set recover and commit entries of their own. That history is obsolete: it lacks a
// configuration that the group has committed. A replica that is told of a configuration index above its own has proof of this if
//
//   - it has committed that index, and so another entry than that change; or
//   - it leads, and commits an entry that it has appended since. A leader of the same history would have had the change before that entry.
//
// A follower passes the index to its leader. A replica with proof tells its members, stops answering, saves a checkpoint and ends.
// Its directory holds acknowledged actions that no other history has, so only an operator deletes it.

const (
	// obsoleteCheckpointTimeout is how long an obsolete replica waits for its last checkpoint.
	obsoleteCheckpointTimeout = time.Minute
	// recordedChangeTimeout is how long a leader changes no members after a topology has named a newer configuration than its own.
	// A change would raise the index of an obsolete configuration above that of the present one, before its witnesses have answered.
	recordedChangeTimeout = 10 * time.Second
)

// challenge is a leader's test of a configuration index above its own.
type challenge struct {
	configurationIndex uint64
	// entry was appended after the leader was told of configurationIndex.
	entry entryID
}

type obsoleteState struct {
	deadline time.Duration
	isSaving bool
}

// checkConfiguration takes the index of a committed configuration, and reports whether the replica is obsolete by its own log.
func (g *group) checkConfiguration(index uint64) (isObsolete bool) {
	if g.configuration.index > 0 && g.configuration.index < index && index <= g.dispatched.index {
		g.markObsolete(index)
	}
	return g.obsolete != nil
}

// challengeConfiguration is checkConfiguration, and also has the leader test an index that is beyond the committed entries.
func (g *group) challengeConfiguration(index uint64) {
	if g.processReady(); g.checkConfiguration(index) || index <= g.getKnownConfiguration().index || g.leader == 0 {
		return
	}
	if !g.isLeader() {
		g.sendMessage(message{kind: messageChallenge, to: g.leader, number: index})
	} else if !g.hasPendingChallenge() {
		g.challenge = challenge{index, entryID{g.hardState.term, g.lastEntry.index + 1}}
		g.proposeEmptyEntry()
	}
}

func (g *group) hasPendingChallenge() bool {
	return g.challenge.entry.term == g.hardState.term && g.challenge.configurationIndex > g.configuration.index
}

// resolveChallenge is called after each change of the committed entries.
func (g *group) resolveChallenge() {
	c := g.challenge
	if c.configurationIndex > g.configuration.index && g.dispatched.term == c.entry.term && g.dispatched.index >= c.entry.index {
		g.markObsolete(c.configurationIndex)
	}
}

// mayBeObsolete reports whether a leader must not change its members yet.
func (g *group) mayBeObsolete() bool {
	w := &g.witnesses
	return g.hasPendingChallenge() || w.recordedIndex > g.configuration.index && g.host.now < w.recordedTime+recordedChangeTimeout
}

// admitHeartbeat reports whether the library should get a heartbeat. A voter of two histories would pass each leader's term to the other,
// so a leader from outside the configuration is ignored while the replica has one, and whichever has the older configuration is challenged.
func (g *group) admitHeartbeat(sender ID, configurationIndex uint64) bool {
	if g.checkConfiguration(configurationIndex) || !g.isUnverifiedLeader(sender) {
		return g.obsolete == nil
	}
	if configurationIndex < g.configuration.index {
		g.sendMessage(message{kind: messageChallenge, to: sender, number: g.configuration.index})
	}
	g.challengeConfiguration(configurationIndex)
	return g.leader == 0 && g.obsolete == nil
}

// isUnverifiedLeader reports whether sender is outside the configuration, and no heartbeat of it has been admitted. Its appends are
// dropped, because the library would acknowledge the committed entries of an obsolete replica without comparing them.
func (g *group) isUnverifiedLeader(sender ID) bool {
	return sender != g.leader && g.configuration.index > 0 && !g.configuration.hasMember(sender)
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

func (g *group) handleObsolete(m *message) {
	if g.configuration.hasMember(m.from) && m.number > g.configuration.index {
		g.markObsolete(m.number)
	}
}

// markObsolete makes the replica drop all messages and ticks. newerIndex is that of the configuration that it lacks, or 0 if that is unknown.
func (g *group) markObsolete(newerIndex uint64) {
	if g.obsolete != nil {
		return
	}
	g.obsolete = &obsoleteState{deadline: g.host.now + obsoleteCheckpointTimeout}
	g.logger.Error("the replica has an obsolete history, from old disks of former voters; the actions that it has acknowledged since its recovery are lost",
		"configuration_index", g.configuration.index, "newer_configuration_index", newerIndex, "commit_index", g.dispatched.index,
		"kept_directory", g.host.directories.getObsoletePath(g.getDirectory()))
	for _, m := range g.members {
		if m.id != g.replica && newerIndex > 0 {
			g.sendMessage(message{kind: messageObsolete, to: m.id, number: newerIndex})
		}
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
