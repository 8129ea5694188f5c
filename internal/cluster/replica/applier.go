package replica

import (
	"fmt"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/storage/wal"
)

// applier connects one opened Machine to its group. It is the Group that the machine sees, and the loop calls
// the machine through it, in the order of the apply queue.
type applier struct {
	group *group
	queue platform.Queue
	// machine belongs to queue. It is nil if the open failed.
	machine Machine
	pause   pauseState
	// isStopped makes the queued calls return at once, except Close.
	isStopped    atomic.Bool
	appliedIndex atomic.Uint64
	// dispatchedIndex is that of the last dispatched entry that is for the machine.
	dispatchedIndex atomic.Uint64
	// backlogBytes is the size of the entries that are dispatched but not applied.
	backlogBytes atomic.Int64
	digests      digestExchange
	commitTimes  commitTimes
	// held, isUrgent and isCatchingUp, which describes the entries that were last posted, belong to the loop.
	held                   heldEntries
	isUrgent, isCatchingUp bool
	// hasInitialBacklog belongs to the loop. It is set from the start of a long replay until no entry is held.
	hasInitialBacklog bool
}

// applyBatch is a run of committed entries.
type applyBatch struct {
	// entries omits those that are not for the machine. One with nil data is read from the next of locations.
	entries    []Entry
	locations  []wal.Location
	lastIndex  uint64
	totalBytes int64
}

// addEntry adds entry, or only its location if isDeferred.
func (b *applyBatch) addEntry(entry *raftpb.Entry, location wal.Location, isDeferred bool) {
	if isDeferred {
		b.entries, b.locations = append(b.entries, Entry{Index: entry.GetIndex()}), append(b.locations, location)
	} else {
		b.entries = append(b.entries, Entry{entry.GetIndex(), entry.GetData()})
	}
}

// loadEntries reads the data of the entries that have only a location.
func (b *applyBatch) loadEntries(log *wal.Log) error {
	if len(b.locations) == 0 {
		return nil
	}
	loaded, err := readEntryData(log, b.locations)
	if err != nil {
		return err
	}
	for index := range b.entries {
		if entry := &b.entries[index]; entry.Data == nil {
			entry.Data, loaded = loaded[0], loaded[1:]
		}
	}
	return nil
}

// ApplyQueue implements Group.
func (a *applier) ApplyQueue() platform.Queue { return a.queue }

// ScheduleRound implements Group.
func (a *applier) ScheduleRound(submit func()) { a.group.host.rounds.scheduleRound(submit) }

// Propose implements Group.
func (a *applier) Propose(leadership Leadership, data []byte) {
	a.group.host.inbox.addProposal(proposal{a.group, leadership, data})
}

// ConfirmLeadership implements Group.
func (a *applier) ConfirmLeadership(leadership Leadership, done func(confirmed bool)) {
	a.group.host.inbox.addRead(read{a.group, leadership, done})
}

// HasEntriesAfter implements Group.
func (a *applier) HasEntriesAfter(index uint64) bool { return a.dispatchedIndex.Load() > index }

// RequestCheckpoint implements Group.
func (a *applier) RequestCheckpoint() {
	a.postToLoop(func() {
		a.group.checkpoints.isRequested = true
		a.group.startRequestedCheckpoint()
	})
}

// SetUrgent implements Group.
func (a *applier) SetUrgent(isUrgent bool) {
	a.postToLoop(func() {
		a.isUrgent = isUrgent
		a.group.postHeldEntriesIfUrgent()
	})
}

// ReportCorruption implements Group.
func (a *applier) ReportCorruption(err error) {
	a.fail(fmt.Errorf("%w: %w", platform.ErrCorrupt, err))
}

// fail stops the calls to the machine, and has the loop close it or stop the node.
func (a *applier) fail(err error) {
	a.isStopped.Store(true)
	a.postToLoop(func() { a.group.handleStorageError(err) })
}

// postToLoop runs task on the loop, unless the machine has been closed by then.
func (a *applier) postToLoop(task func()) {
	a.group.host.inbox.addTask(func() {
		if a.group.applier == a {
			task()
		}
	})
}

// postToMachine runs task on the apply queue after the dispatched entries, unless the machine has been stopped by then.
func (a *applier) postToMachine(task func()) {
	a.postHeldEntries()
	a.postInOrder(func() {
		if !a.isStopped.Load() {
			task()
		}
	})
}

// setLeadership holds the start of a period behind a backlog. Posted entries cannot be taken back, and the replica may yet
// transfer the leadership to one with a shorter replay.
func (a *applier) setLeadership(leadership Leadership) {
	if a.held.leadership != 0 || leadership != 0 && a.held.isBacklog() {
		a.held.leadership = leadership
		return
	}
	a.postToMachine(func() { a.machine.SetLeadership(leadership) })
}

func (a *applier) finishReads(callbacks []func(bool), isConfirmed bool) {
	if len(callbacks) == 0 {
		return
	}
	a.postInOrder(func() {
		for _, done := range callbacks {
			done(isConfirmed && !a.isStopped.Load())
		}
	})
}

func (a *applier) applyBatch(batch *applyBatch) {
	if a.isStopped.Load() {
		return
	}
	if err := batch.loadEntries(a.group.host.log); err != nil {
		locations := batch.locations
		a.group.host.inbox.addTask(func() { a.group.log.noteFailedRead(locations) })
		a.fail(err)
		return
	}
	for index, entry := range batch.entries {
		if a.machine.Apply(entry.Index, entry.Data); a.isStopped.Load() {
			return
		}
		if a.appliedIndex.Store(entry.Index); a.pauseBatch(batch, index+1) {
			return
		}
	}
	a.appliedIndex.Store(batch.lastIndex)
	if a.backlogBytes.Add(-batch.totalBytes) > 0 && batch.totalBytes >= batchBytes {
		// The pass posts the next batch, which would otherwise wait for a tick.
		a.group.host.inbox.addTask(func() {})
	}
}

// dispatchEntries gives committed, durable entries to the apply queue, and applies configuration changes at
// once. Raft therefore never waits for the machine. While the machine lags, the batch holds locations instead
// of data, so the backlog takes little memory.
func (g *group) dispatchEntries(entries []*raftpb.Entry) {
	if g.phase.hasLostMachine() {
		g.skipEntries(entries)
		return
	}
	a := g.applier
	batch, addedBytes := a.held.getOpenBatch(g.host.now), int64(0)
	isLagging := a.backlogBytes.Load() > g.host.tuning.EntryCacheBytes
	for _, entry := range entries {
		g.dispatched = getEntryID(entry)
		slot := g.log.getSlot(entry.GetIndex())
		addedBytes += int64(slot.dataBytes + entryOverheadBytes)
		switch {
		case entry.GetType() != raftpb.EntryNormal:
			g.applyConfigurationChange(entry)
		case slot.dataBytes > 0:
			batch.addEntry(entry, slot.location, isLagging || isPlaceholder(entry))
			a.dispatchedIndex.Store(entry.GetIndex())
		}
	}
	g.recordCommitTime(entries)
	batch.lastIndex = g.dispatched.index
	batch.totalBytes += addedBytes
	a.held.totalBytes += addedBytes
	g.checkpoints.dispatchedBytes += addedBytes
	a.backlogBytes.Add(addedBytes)
	g.postHeldEntriesIfUrgent()
	g.startPeriodIfDue()
}

func (g *group) getAppliedIndex() uint64 {
	if !g.phase.hasMachine() {
		return 0
	}
	return g.applier.appliedIndex.Load()
}

func (g *group) getApplyBacklogBytes() int64 {
	if !g.phase.hasMachine() {
		return 0
	}
	return g.applier.backlogBytes.Load()
}
