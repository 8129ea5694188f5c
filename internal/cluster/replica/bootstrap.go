package replica

import (
	"fmt"
	"slices"

	"github.com/dovetailforge/meridian/internal/storage/wal"
)

// Creation of a group's initial voters.
//
// The initial state of a split's child is acknowledged data. Each replica of the parent derives it at the split's
// entry and then deletes its own copy, so until the child has committed an entry, no replica may lose that chance:
//
//   - A voter that was created empty, because its parent replica lagged, adopts the checkpoint when it arrives.
//   - The parent sends no snapshot, by which a replica would skip the entry.

func (h *Host) bootstrapReplica(options BootstrapOptions, done func(error)) {
	id, existing := options.Group, h.groupsByID[options.Group]
	isSetAside, wasRemoved := h.removedGroups[id]
	// A split's missed voter may follow an invited replica that never got data, but never itself. Being suspect would
	// not make that safe: an operator may confirm this intact disk, and the empty replica would then vote.
	isMissedVoter := options.Parent != nil && options.Suspect && options.Directory == "" && !isSetAside && !h.mayHaveHeldReplica(id, options.Voters)
	fillsExisting := existing != nil && options.Directory != "" && existing.origin == originNone && existing.initial.index == options.Index
	if wasRemoved && !isMissedVoter || existing != nil && !fillsExisting || h.changingGroups[id] {
		done(fmt.Errorf("bootstrap group %d: %w", id, ErrGroupExists))
		return
	}
	d, err := h.newInitialDescriptor(options)
	if err != nil {
		done(fmt.Errorf("bootstrap group %d: %w", id, err))
		return
	}
	finish := func(err error) {
		if existing == nil {
			delete(h.changingGroups, id)
		}
		switch {
		case err != nil:
			done(fmt.Errorf("bootstrap group %d from %s: %w", id, options.Directory, err))
		case existing != nil:
			existing.adoptInitialCheckpoint(d, done)
		default:
			h.createReplica(id, d, func(g *group) {
				g.campaignsFirst = d.replica == options.Voters[0]
				done(nil)
			})
		}
	}
	if d.origin != originCheckpoint {
		finish(nil)
		return
	}
	if existing == nil {
		h.changingGroups[id] = true
	}
	// A directory next to an empty log would look like the remains of a lost one, so a write comes first.
	h.writes.addRecords(func([]wal.Location) {
		h.fileQueue.Post(func() {
			err := h.directories.adopt(options.Directory, replicaDirectory{id, d.replica, d.directoryID})
			h.postRequest(func() { finish(err) })
		})
	}, encodeStart(h.start))
}

// mayHaveHeldReplica reports whether one of replicas may have ended on this node. A full list may have dropped it.
func (h *Host) mayHaveHeldReplica(group GroupID, replicas []ID) bool {
	former := h.formerReplicas[group]
	return len(former) == maxFormerReplicaCount || slices.ContainsFunc(replicas, func(id ID) bool { return slices.Contains(former, id) })
}

func (h *Host) newInitialDescriptor(options BootstrapOptions) (descriptor, error) {
	voters := slices.Sorted(slices.Values(options.Voters))
	d := descriptor{initial: configuration{index: max(1, options.Index), voters: voters}, isSuspect: options.Suspect}
	for index, id := range voters {
		if id.Node() == 0 || index > 0 && id.Node() == voters[index-1].Node() {
			return d, fmt.Errorf("voters %v: expected distinct nodes other than 0", options.Voters)
		}
		if id.Node() == h.options.NodeID {
			d.replica = id
		}
	}
	if options.Parent != nil {
		d.parent = *options.Parent
		switch parent := h.groupsByID[d.parent]; {
		case parent != nil && parent.replica == d.replica:
			// A floor that includes the entry shows a recovery after it, so the disk may have forgotten the child.
			d.isSuspect = d.isSuspect || parent.isSuspect || parent.floor.term > 0 && parent.floor.index >= options.Index
		case slices.Contains(h.formerReplicas[d.parent], d.replica):
			// The parent's replica ended before it reached the entry. This log held it, so it would hold the child too.
			d.isSuspect = true
		default:
			return d, fmt.Errorf("voters %v, parent group %d: %w", options.Voters, d.parent, ErrNotInitialVoter)
		}
	}
	switch {
	case d.replica == 0:
		return d, fmt.Errorf("voters %v, node %d: %w", options.Voters, h.options.NodeID, ErrNotInitialVoter)
	case options.Index == 0 && options.Directory != "":
		return d, fmt.Errorf("directory %s with index 0, expected the index of its checkpoint", options.Directory)
	case options.Index == 0:
		d.origin, d.genesis = originGenesis, options.Genesis
	case options.Directory != "":
		d.origin = originCheckpoint
	}
	return d, nil
}

// adoptInitialCheckpoint restarts an empty initial voter on the directory of initial, which is the descriptor
// that it would otherwise have been created with. It keeps its term, vote and floor.
func (g *group) adoptInitialCheckpoint(initial descriptor, done func(error)) {
	switch h := g.host; {
	case g.phase == phaseStopped || g.origin != originNone:
		unused := replicaDirectory{g.id, g.replica, initial.directoryID}
		h.postDeletion(g.id, func(directory replicaDirectory) bool { return directory == unused }, false)
		done(fmt.Errorf("bootstrap group %d: %w", g.id, ErrGroupExists))
	case !g.canSwitchDirectory():
		h.loop.PostAfter(h.tuning.HeartbeatInterval, func() {
			h.postRequest(func() { g.adoptInitialCheckpoint(initial, done) })
		})
	default:
		g.logger.Info("adopting the initial checkpoint", "index", g.initial.index)
		g.isSuspect = g.isSuspect && initial.isSuspect
		g.switchDirectory(initial.directoryID, Checkpoint{}, false, func() { done(nil) })
	}
}

// mayRecoverAlone reports whether a suspect replica that has no voter to ask may trust its disk. Earlier releases created the topology
// group with one voter. Its disk may be from before the group grew, and the replica would then start a second history.
func (g *group) mayRecoverAlone() bool { return g.id != TopologyGroupID }

// hasUnreplicatedChild reports whether this node holds the initial state of a child of the group, and does not
// know that a quorum of the child holds it too.
func (g *group) hasUnreplicatedChild() bool {
	return slices.ContainsFunc(g.host.groups, func(child *group) bool {
		return child.parent == g.id && child.origin != originNone && max(child.hardState.commit, child.checkpointIndex) <= child.initial.index
	})
}
