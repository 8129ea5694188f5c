package replica

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/storage/wal"
)

// OpenHost reads the write-ahead log and starts the replicas that it describes. If the log is corrupt, or
// is older than the record in options.Positions, the host sets all its files aside and starts empty; the
// leaders then rebuild its replicas under new IDs.
func OpenHost(options HostOptions) (*Host, error) {
	if options.NodeID == 0 {
		return nil, errors.New("replica host: NodeID is 0, expected a positive ID")
	}
	h := &Host{
		options:        options,
		tuning:         options.Tuning.withDefaults(),
		runtime:        options.Runtime,
		logger:         cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		directories:    directories{files: options.FS, root: options.Directory},
		downloads:      map[uint64]*download{},
		groupsByID:     map[GroupID]*group{},
		setAsideGroups: map[GroupID]bool{},
		changingGroups: map[GroupID]bool{},
		placements:     map[GroupID]placement{},
		outbox:         outbox{network: options.Network},
		start:          startRecord{node: options.NodeID},
	}
	h.timing = newElectionTiming(h.tuning)
	h.inbox.runPass = h.runPass
	if options.Positions != nil {
		h.start.previous = options.Positions.Load()
	}
	found, err := h.directories.prepare()
	if err != nil {
		return nil, fmt.Errorf("open replica directory %s: %w", options.Directory, err)
	}
	state, err := h.openLog()
	if err != nil {
		return nil, err
	}
	h.entryQueue = h.runtime.NewQueue("raft-entries")
	h.fileQueue = &monitoredQueue{Queue: h.runtime.NewQueue("replica-files"), runtime: h.runtime}
	h.snapshotServer = newSnapshotServer(h)
	h.loop = h.runtime.NewQueue("raft")
	h.inbox.loop = h.loop
	h.rounds.initialize(options.Rounds, h.loop, h.runRound)
	h.now = h.runtime.MonotonicTime()
	h.restoreReplicas(state, found)
	for _, directory := range h.directories.listObsolete() {
		h.addObsoleteGroup(directory.group)
	}
	h.publishStatus()
	options.Network.Handle(platform.ServiceRaft, h.inbox.addFrame)
	options.Network.Handle(platform.ServiceCatchUp, h.inbox.addFrame)
	options.Network.Handle(platform.ServiceSnapshot, h.handleSnapshotFrame)
	options.Network.HandleDisconnect(func(node platform.NodeID) { h.postRequest(func() { h.handleDisconnect(node) }) })
	h.lastTickTime = h.now
	h.inbox.addTick()
	return h, nil
}

// openLog opens the log, or a new one if the log on disk cannot be used.
func (h *Host) openLog() (*replayState, error) {
	state, err := h.replayLog()
	if err == nil {
		if err = h.verifyLog(state); err != nil {
			h.log.Discard()
		}
	}
	if errors.Is(err, platform.ErrCorrupt) {
		h.logger.Error("setting the write-ahead log aside; all replicas of this node will be rebuilt", "error", err)
		if err = h.directories.setLogAside(h.runtime.Random()); err == nil {
			state, err = h.replayLog()
		}
	}
	if err != nil {
		return nil, err
	}
	startCount := max(getStartCount(state.start.incarnation), getStartCount(h.start.previous.Incarnation)) + 1
	h.start.incarnation = startCount<<startCountShift | h.runtime.Random()>>(64-startCountShift) | 1
	if h.options.LogMirror != nil {
		h.options.LogMirror.Sequence = h.log.Stats().Sequence
	}
	h.log.Start()
	h.firstSegment = h.log.Stats().FirstSegment
	return state, nil
}

func (h *Host) replayLog() (state *replayState, err error) {
	state = newReplayState()
	options := wal.Options{
		FS:           h.options.FS,
		Directory:    h.directories.getLogPath(),
		Runtime:      h.runtime,
		SegmentBytes: h.tuning.SegmentBytes,
		ReadsAhead:   h.tuning.ReadsLogAhead,
		Replay:       state.applyRecord,
		OnDurable: func(sequence uint64, locations []wal.Location) {
			if h.options.Positions != nil {
				h.options.Positions.Store(Position{h.start.incarnation, sequence})
			}
			h.inbox.addLocations(locations)
		},
	}
	if h.options.LogMirror != nil {
		options = h.options.LogMirror.followLog(options)
	}
	h.log, err = wal.Open(options)
	return state, err
}

// verifyLog checks that the log belongs to this node and reaches the recorded position. It forgets a
// record that is out of date.
func (h *Host) verifyLog(state *replayState) error {
	found, recorded := Position{state.start.incarnation, h.log.Stats().Sequence}, h.start.previous
	if found.Sequence == 0 {
		return nil
	}
	if state.start.node != h.options.NodeID {
		return fmt.Errorf("directory %s belongs to node %d, expected node %d", h.options.Directory, state.start.node, h.options.NodeID)
	}
	for _, id := range getSortedKeys(state.replicas) {
		if state.replicas[id].replica == 0 {
			return fmt.Errorf("log has records but no descriptor of group %d: %w", id, platform.ErrCorrupt)
		}
	}
	inheriting, canInherit := h.options.Positions.(inheritingStore)
	switch {
	case recorded == Position{}:
	case found.Incarnation == recorded.Incarnation && found.Sequence >= recorded.Sequence:
	case state.start.previous == recorded:
		// The last process accepted the disk and ended before it stored a position, so it acknowledged nothing.
	case canInherit && inheriting.isInherited():
		// The record may be another node's, so it proves nothing against this disk.
		h.start.previous = Position{}
	case getStartCount(found.Incarnation) > getStartCount(recorded.Incarnation):
		// The node has since run without this record, such as under another path or user.
		h.start.previous = Position{}
	default:
		return fmt.Errorf("the disk is old: its log ends at %+v, but this node has synced %+v: %w", found, recorded, platform.ErrCorrupt)
	}
	return nil
}

// restoreReplicas queues the process's first write, which marks the replicas suspect if nothing vouches for
// the disk, and opens their machines once it is durable.
func (h *Host) restoreReplicas(state *replayState, found []replicaDirectory) {
	h.removedGroups, h.formerReplicas = state.removedGroups, state.formerReplicas
	for _, id := range getSortedKeys(state.replicas) {
		stored := state.replicas[id]
		stored.isSuspect = stored.isSuspect || h.start.previous == Position{}
		if stored.isSuspect && stored.origin == originNone && stored.initial.index == 0 {
			// It knows no voter to probe, and has no data.
			h.removedGroups[id] = slices.ContainsFunc(found, func(directory replicaDirectory) bool { return directory.group == id })
			continue
		}
		stored.log.restoreBaseTerm(entryID{initialTerm, stored.initial.index})
		stored.log.restoreBaseTerm(state.logBases[id])
		h.addGroup(id, *stored)
	}
	for _, directory := range found {
		isSetAside, isRemoved := h.removedGroups[directory.group]
		switch g := h.groupsByID[directory.group]; {
		case isRemoved && !isSetAside:
			h.deleteDirectories(directory.group, func(replicaDirectory) bool { return true })
		case g == nil || g.replica != directory.replica:
			h.setAsideGroups[directory.group] = true
			if state.start.incarnation == 0 {
				// The log that described this directory is gone.
				h.removedGroups[directory.group] = true
			}
		}
	}
	h.restoreLogReaders(state.logReaders)
	groups, version := h.groups, max(state.version, h.runtime.ClusterVersion().Required())
	h.dataVersion.written = version
	h.writes.addRecords(func([]wal.Location) {
		h.dataVersion.durable = version
		for _, g := range groups {
			g.open()
		}
	}, h.encodeHostState()...)
}

// encodeHostState returns the records that restate everything in the log but the entries.
func (h *Host) encodeHostState() []wal.Record {
	records := []wal.Record{encodeStart(h.start), encodeDataVersion(h.dataVersion.written.Formats().Data)}
	if len(h.logReaders) > 0 {
		records = append(records, encodeLogReaders(h.logReaders))
	}
	for _, id := range getSortedKeys(h.removedGroups) {
		records = append(records, encodeRemoval(id, h.removedGroups[id]))
	}
	for _, id := range getSortedKeys(h.formerReplicas) {
		records = append(records, encodeFormerReplicas(id, h.formerReplicas[id]))
	}
	for _, g := range h.groups {
		records = append(records, encodeDescriptor(g.id, g.descriptor), encodeHardState(g.id, g.hardState))
		if g.log.base.term != 0 {
			records = append(records, encodeLogBase(g.id, g.log.base))
		}
	}
	return records
}

func getSortedKeys[Value any](values map[GroupID]Value) []GroupID {
	return slices.Sorted(maps.Keys(values))
}
