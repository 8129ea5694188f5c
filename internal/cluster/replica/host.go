package replica

import (
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/storage/wal"
)

// ErrGroupExists reports a Bootstrap call for a group that this disk holds or once held.
var ErrGroupExists = errors.New("group was already created on this node")

// ErrNotInitialVoter reports a Bootstrap call whose Voters do not include this node or, if it has a Parent,
// the local replica of that group. The group's leader invites the node if it needs a replica there.
var ErrNotInitialVoter = errors.New("node holds no initial voter")

// Host runs the replicas of a node. Its methods never block and are safe for concurrent use.
//
// One queue, the loop, owns every group's Raft state and does no I/O. Each pass takes all that has arrived
// (frames, proposals, reads, finished syncs), steps the groups, and ends with one append to the write-ahead
// log and one frame for each peer. The machines propose in common rounds, so that a pass has the entries of
// all groups. The log syncs on its own queue, and each machine applies on its own. A leader sends entries
// while it writes them; only acknowledgements and votes wait for the sync.
//
// The Raft library is never ticked, because it draws its timeouts from crypto/rand. The host's one timer
// drives heartbeats, elections and the quorum check instead: see election.go.
type Host struct {
	options HostOptions
	tuning  Tuning
	runtime platform.Runtime
	logger  *slog.Logger
	log     *wal.Log
	start   startRecord
	inbox   inbox
	rounds  roundQueue
	status  atomic.Pointer[Status]

	loop platform.Queue
	// entryQueue reads evicted entries for followers that lag.
	entryQueue platform.Queue
	// fileQueue creates and deletes the directories of replicas, and writes the snapshots that arrive.
	fileQueue      *monitoredQueue
	directories    directories
	snapshotServer *snapshotServer
	// downloads holds the snapshots that are arriving, by transfer ID. It belongs to fileQueue.
	downloads           map[uint64]*download
	queuedSnapshotBytes atomic.Int64
	// hasCheckpointSpace is the opposite of disk.isExhausted for the apply queues, and false until the first measurement.
	hasCheckpointSpace atomic.Bool

	// The remaining fields belong to the loop.

	// groups is sorted by ID. It is replaced, not modified, so a pass can add and remove while it iterates.
	groups     []*group
	groupsByID map[GroupID]*group
	// changedGroups lists the groups that this pass has stepped.
	changedGroups []*group
	// usedInput has emptied slices for the inbox.
	usedInput input
	// removedGroups holds the groups whose last replica here has ended, and whether its files are set aside.
	removedGroups map[GroupID]bool
	// formerReplicas holds the IDs of each group's latest replicas that have ended here.
	formerReplicas map[GroupID][]ID
	// setAsideGroups holds the groups with files of an earlier replica that wait for its replacement.
	setAsideGroups map[GroupID]bool
	// changingGroups holds the groups whose replica is being created or closed, outside of groups.
	changingGroups map[GroupID]bool
	// closingRemovals holds the replicas whose removal is durable, and whose machine may not have closed yet.
	closingRemovals []*group
	placements      map[GroupID]placement
	earlyPreVotes   earlyPreVotes
	outbox          outbox
	writes          writeQueue
	// removedReplicas are stopped, and have committed entries that a reader may lack.
	removedReplicas []*group
	// logReaders holds the latest RetainEntries call of each reader.
	logReaders map[uint64]logReader
	// firstSegment is the oldest segment of the log that has not been released.
	firstSegment uint64
	dataVersion  dataVersion

	now, lastTickTime          time.Duration
	tickCount                  uint64
	timing                     electionTiming
	disk                       diskSpace
	refused                    refusedSnapshot
	counters                   Status
	isStatusStale              bool
	uploadCount, downloadCount int
	// openMachineCount includes the machines that are opening or closing.
	openMachineCount int
	// onClosed is set by Close.
	onClosed func()
}

// Bootstrap creates an initial voter of a new group, and calls done on the host's queue once that is
// durable. It fails with ErrGroupExists if the disk holds or once held a replica of the group.
func (h *Host) Bootstrap(options BootstrapOptions, done func(error)) {
	h.postRequest(func() { h.bootstrapReplica(options, done) })
}

// SetPlacement names the nodes that should hold the voters of group, its preferred leader first. While the local replica
// leads, it creates learners on the missing nodes, and once they have caught up exchanges them for the
// other voters, which delete themselves. Without a placement it only replaces lost replicas on their nodes.
func (h *Host) SetPlacement(group GroupID, nodes []platform.NodeID) {
	placed := placement{nodes: slices.Compact(slices.Sorted(slices.Values(nodes)))}
	if len(nodes) > 0 {
		placed.preferredLeader = nodes[0]
	}
	h.postRequest(func() { h.placements[group] = placed })
}

// TransferLeadership moves the leadership of group to node, if the local replica leads and node has a
// voter that is caught up.
func (h *Host) TransferLeadership(group GroupID, node platform.NodeID) {
	h.postRequest(func() {
		if g := h.groupsByID[group]; g != nil {
			g.transferToCaughtUpVoter(func(m *member) bool { return m.id.Node() == node })
		}
	})
}

// EndedGroupIndex makes RemoveReplica unconditional, for a group that no node needs any more.
const EndedGroupIndex = math.MaxUint64

// RemoveReplica deletes the local replica of group, and any data that was set aside for it, if
// configurationIndex, the index of a configuration without this node, is newer than the replica's own.
// It is needed only for a replica that can reach none of the members that it knows, and with EndedGroupIndex.
func (h *Host) RemoveReplica(group GroupID, configurationIndex uint64) {
	h.postRequest(func() {
		switch g := h.groupsByID[group]; {
		case g != nil && g.conflict != nil:
		case g != nil && configurationIndex == EndedGroupIndex:
			g.remove()
		case g != nil:
			g.handleRemoval(configuration{index: configurationIndex})
		case h.setAsideGroups[group] && !h.changingGroups[group]:
			h.removedGroups[group] = false
			h.writes.addRecords(nil, encodeRemoval(group, false))
			h.deleteDirectories(group, func(replicaDirectory) bool { return true })
		}
	})
}

// ConfirmDisk declares, on an operator's word, that the disk has lost nothing. It ends the suspect state of
// all local replicas, and their conflicts, and clears their floors. If the disk is in fact old, committed entries can be lost.
func (h *Host) ConfirmDisk() {
	h.postRequest(func() {
		for _, g := range h.groups {
			g.confirmDisk()
		}
	})
}

// Status returns the host's status.
func (h *Host) Status() Status { return *h.status.Load() }

// Close closes the machines and the log, then calls done. It may be called once, and the host ignores all
// later calls but Status.
func (h *Host) Close(done func()) {
	h.postRequest(func() {
		h.onClosed = done
		// The count stays above 0 until all groups are stopping.
		h.openMachineCount++
		for _, g := range h.groups {
			if g.isLeader() {
				g.resign()
			}
			g.stop(func() {})
		}
		h.releaseMachine()
	})
}

func (h *Host) isClosing() bool { return h.onClosed != nil }

// releaseMachine counts a closed machine, and finishes Close after the last.
func (h *Host) releaseMachine() {
	h.openMachineCount--
	if h.openMachineCount > 0 || !h.isClosing() {
		return
	}
	h.loop.Close()
	closeQueue(h.entryQueue, func() {
		closeQueue(h.snapshotServer.queue, func() {
			closeQueue(h.fileQueue, func() { h.log.Close(h.onClosed) })
		})
	})
}

// closeQueue calls done on queue as its last task.
func closeQueue(queue platform.Queue, done func()) {
	queue.Post(func() {
		queue.Close()
		done()
	})
}

// drawDuration returns a uniformly distributed duration from minimum to maximum.
func (h *Host) drawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(h.runtime.Random()%uint64(maximum-minimum+1))
}
