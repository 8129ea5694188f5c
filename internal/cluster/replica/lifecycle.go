package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/storage/wal"
)

// initialTerm is the term of the imaginary entry that a bootstrapped group's log starts after.
const initialTerm = 1

// maxFormerReplicaCount bounds each list of Host.formerReplicas.
const maxFormerReplicaCount = 16

func (h *Host) addGroup(id GroupID, stored storedReplica) *group {
	g := &group{
		host:              h,
		id:                id,
		logger:            h.logger.With("group", id, "replica", stored.replica.String()),
		storedReplica:     stored,
		writer:            groupWriter{queue: &h.writes, hardState: stored.hardState},
		applyQueue:        h.runtime.NewQueue(fmt.Sprintf("apply-%d", id)),
		candidateLogTerms: map[ID]uint64{},
		creationTime:      h.now,
	}
	delete(h.removedGroups, id)
	h.groupsByID[id] = g
	h.groups = append(slices.Clone(h.groups), g)
	slices.SortFunc(h.groups, func(first, second *group) int { return cmp.Compare(first.id, second.id) })
	h.isStatusStale = true
	return g
}

// createReplica adds a replica with an empty log, and opens it once it is durable.
func (h *Host) createReplica(id GroupID, d descriptor, done func(*group)) {
	g := h.addGroup(id, storedReplica{descriptor: d})
	g.isNewlyCreated = true
	g.write(func([]wal.Location) {
		g.open()
		done(g)
	}, wal.Record{Header: beginRecord(recordClearLog, id)}, encodeDescriptor(id, d), g.takeHardStateRecord())
}

func (g *group) getDirectory() replicaDirectory {
	return replicaDirectory{g.id, g.replica, g.directoryID}
}

// open opens the machine, if the replica has one, and then starts Raft.
func (g *group) open() {
	h := g.host
	if g.phase == phaseStopped {
		return
	}
	if g.origin == originNone {
		g.startRaft(entryID{}, configuration{})
		return
	}
	a, d, directory := &applier{group: g, queue: g.applyQueue}, g.descriptor, g.getDirectory()
	g.transition(eventOpen, nil)
	g.applier = a
	h.openMachineCount++
	a.postToMachine(func() {
		var machine Machine
		var checkpoint Checkpoint
		err := h.directories.prepareMachine(directory, d.origin)
		if err == nil {
			machine, checkpoint, err = h.options.OpenMachine(g.id, h.directories.getPath(directory), d.genesis, a)
		}
		if errors.Is(err, ErrInitialStateUnavailable) {
			a.isStopped.Store(true)
			a.postToLoop(func() { g.handleUnavailableInitialState(fmt.Errorf("open machine: %w", err)) })
			return
		}
		if err != nil {
			a.fail(fmt.Errorf("open machine: %w", err))
			return
		}
		a.machine = machine
		a.postToLoop(func() {
			if err := g.resumeFromCheckpoint(checkpoint); err != nil {
				g.handleStorageError(err)
			}
		})
	})
}

func (g *group) resumeFromCheckpoint(checkpoint Checkpoint) error {
	if checkpoint.Index < g.checkpointIndex {
		return fmt.Errorf("machine is at index %d, expected at least %d: %w", checkpoint.Index, g.checkpointIndex, platform.ErrCorrupt)
	}
	last, members, err := g.attachCheckpoint(checkpoint)
	if err != nil {
		return err
	}
	if g.hardState.commit > last.index {
		g.logger.Info("replaying the log", "checkpoint_index", last.index, "commit_index", g.hardState.commit)
	}
	lacksMetadata := g.lacksCheckpointMetadata()
	if g.noteCheckpoint(checkpoint); lacksMetadata {
		g.write(func([]wal.Location) {}, encodeDescriptor(g.id, g.descriptor))
	}
	g.applier.appliedIndex.Store(last.index)
	g.applier.hasInitialBacklog = g.log.countBytes(last.index, g.hardState.commit) >= batchBytes
	g.startRaft(last, members)
	return nil
}

// attachCheckpoint makes the log continue from checkpoint, and returns its last entry and its configuration.
func (g *group) attachCheckpoint(checkpoint Checkpoint) (last entryID, members configuration, err error) {
	// Up to the initial index, the metadata is absent or belongs to the group that exported the checkpoint.
	last, members = entryID{initialTerm, g.initial.index}, g.initial
	if checkpoint.Index > g.initial.index {
		last, members, err = decodeCheckpoint(checkpoint)
	}
	if err == nil {
		err = g.log.attachCheckpoint(last)
	}
	return last, members, err
}

// startRaft creates the library's state, for a machine that has applied last.
func (g *group) startRaft(last entryID, members configuration) {
	g.startRaftAfter(eventStartRaft, nil, last, members)
}

// startRaftAfter is startRaft for the arguments e and cause of transition.
func (g *group) startRaftAfter(e event, cause error, last entryID, members configuration) {
	g.lastEntry, g.dispatched, g.role, g.leader = g.log.getLastEntry(), last, raft.StateFollower, 0
	if g.hardState.term < last.term {
		g.hardState = hardState{term: last.term}
	}
	g.hardState.commit = min(max(g.hardState.commit, last.index), g.lastEntry.index)
	node, err := raft.NewRawNode(&raft.Config{
		ID: uint64(g.replica),
		// The library is never ticked, so with CheckQuorum it refuses votes until forgetLeader.
		ElectionTick:              2,
		HeartbeatTick:             1,
		CheckQuorum:               true,
		PreVote:                   true,
		Storage:                   raftStorage{&g.log, g.hardState, members},
		Applied:                   last.index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxCommittedSizePerReady:  2 * maxAppendBytes,
		MaxInflightMsgs:           maxInflightCount,
		MaxInflightBytes:          maxInflightBytes,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{g.logger},
	})
	if err != nil {
		g.handleStorageError(err)
		return
	}
	g.transition(e, cause)
	g.raft = node
	g.setConfiguration(members)
	g.deleteUnusedSnapshots()
	g.checkpoints.reset(g.host)
	g.checkpoints.catchUpIndex = g.hardState.commit
	g.election = electionState{lastQueryTime: g.host.now}
	g.markChanged()
	if g.isSuspect {
		g.startRecovery()
	} else {
		g.campaignIfPreferred()
	}
	g.deliverEarlyPreVote()
}

// campaignIfPreferred spares a new group, and a sole voter, the first election timeout.
func (g *group) campaignIfPreferred() {
	if g.campaignsFirst || len(g.configuration.voters) == 1 {
		g.campaignsFirst, g.election.isLeaderLost = false, true
		g.campaignIfDue()
	}
}

// stopRaft belongs to transition.
func (g *group) stopRaft() {
	if g.isLeader() {
		g.stopLeading()
	}
	if g.leader != 0 {
		g.leader = 0
		g.reportLeader()
	}
	g.raft, g.recovery, g.checkpoints = nil, nil, checkpointState{}
}

// closeMachine belongs to transition. afterClose waits for its end.
func (g *group) closeMachine() {
	h, a := g.host, g.applier
	g.applier, g.checkpoints, g.closeCallbacks = nil, checkpointState{}, []func(){}
	a.isStopped.Store(true)
	finish := func() {
		h.inbox.addTask(func() {
			callbacks := g.closeCallbacks
			g.closeCallbacks = nil
			for _, callback := range callbacks {
				callback()
			}
			h.releaseMachine()
		})
	}
	a.queue.Post(func() {
		if a.resume(); a.machine == nil {
			finish()
		} else {
			a.machine.Close(finish)
		}
	})
}

// afterClose calls done on the loop once no machine of the replica is closing.
func (g *group) afterClose(done func()) {
	if g.closeCallbacks == nil {
		done()
	} else {
		g.closeCallbacks = append(g.closeCallbacks, done)
	}
}

// stop ends the replica's activity for good, then calls done on the loop.
func (g *group) stop(done func()) {
	g.cancelIncomingSnapshot()
	g.transition(eventStop, nil)
	g.afterClose(func() {
		g.applyQueue.Close()
		done()
	})
}

// remove deletes a replica that is no longer a member.
func (g *group) remove() {
	g.logger.Info("deleting the replica")
	g.keepLogForReaders()
	g.endReplica(false)
}

// abandon gives up the replica's ID, so that the leader replaces it. Its files stay until then.
func (g *group) abandon(cause error) {
	g.logger.Error("setting the replica aside; it will be rebuilt under a new ID", "error", cause)
	if g.processReady(); g.isLeader() {
		g.resign()
	}
	g.endReplica(true)
}

func (g *group) endReplica(isSetAside bool) {
	if g.phase == phaseStopped {
		return
	}
	h := g.host
	delete(h.groupsByID, g.id)
	h.groups = slices.DeleteFunc(slices.Clone(h.groups), func(other *group) bool { return other == g })
	h.removedGroups[g.id], h.changingGroups[g.id] = isSetAside, true
	if isSetAside {
		h.setAsideGroups[g.id] = true
	}
	// The files go once the removal is durable and the machine is closed.
	remainingCount := 2
	finish := func() {
		if remainingCount--; remainingCount == 0 {
			g.keepObsoleteDirectory()
			delete(h.changingGroups, g.id)
			if !isSetAside {
				h.deleteDirectories(g.id, func(replicaDirectory) bool { return true })
			}
		}
	}
	former := h.formerReplicas[g.id]
	former = append(former[max(0, len(former)+1-maxFormerReplicaCount):], g.replica)
	h.formerReplicas[g.id] = former
	h.writes.addRecords(func([]wal.Location) {
		if finish(); !isSetAside {
			h.closingRemovals = append(h.closingRemovals, g)
		}
	}, encodeRemoval(g.id, isSetAside), encodeFormerReplicas(g.id, former))
	g.stop(finish)
}
