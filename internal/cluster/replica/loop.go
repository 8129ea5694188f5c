package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// maintenanceTickCount is the number of ticks between runs of the work that is not urgent: membership,
// recovery probes, snapshot offers, checkpoints, log truncation and status.
const maintenanceTickCount = 4

// postRequest runs task on the loop, unless the host is closing.
func (h *Host) postRequest(task func()) {
	h.inbox.addTask(func() {
		if !h.isClosing() {
			task()
		}
	})
}

// runPass handles all that is in the inbox.
func (h *Host) runPass() {
	in := h.inbox.swap(h.usedInput)
	h.now = h.runtime.MonotonicTime()
	h.writes.complete(in.locations, h.now)
	for _, frame := range in.frames {
		h.handleFrame(frame)
	}
	for _, task := range in.tasks {
		task()
	}
	for _, p := range in.proposals {
		p.group.addProposal(p.leadership, p.data)
	}
	for _, r := range in.reads {
		r.group.addRead(r.leadership, r.done)
	}
	// The tick comes last, so that a node that was descheduled reads its heartbeats before it counts time.
	if in.hasTick && !h.isClosing() {
		h.processGroups()
		h.tick()
	}
	h.usedInput = in.reset()
	h.processGroups()
	if mirror := h.options.LogMirror; mirror != nil {
		mirror.pending = append(mirror.pending, h.writes.records...)
	}
	h.writes.flush(h.log, h.now)
	h.flushOutbox()
	h.startFollowerBatches()
	if h.isStatusStale {
		h.publishStatus()
	}
}

func (h *Host) processGroups() {
	// A group that is processed may add itself again.
	for index := 0; index < len(h.changedGroups); index++ {
		g := h.changedGroups[index]
		g.submitProposals()
		g.processReady()
		g.resolveChallenge()
		g.advanceReads()
		g.isChanged = false
	}
	h.changedGroups = resetSlice(h.changedGroups)
}

func (h *Host) tick() {
	h.loop.PostAfter(h.tuning.HeartbeatInterval, h.inbox.addTick)
	interval := h.now - h.lastTickTime
	h.lastTickTime = h.now
	h.tickCount++
	h.timing.observeTick(interval)
	// Time for which this process did not run is not evidence against a peer.
	elapsed := min(interval, 2*h.tuning.HeartbeatInterval)
	for _, g := range h.groups {
		g.tick(elapsed)
	}
	if h.tickCount%maintenanceTickCount != 1 {
		return
	}
	h.processGroups()
	h.dropOldPreVotes()
	h.storeRequiredVersion()
	h.pollDiskSpace()
	h.freeRemovedSpace()
	for _, g := range h.groups {
		g.runMaintenance()
	}
	h.processGroups()
	h.scheduleCheckpoints()
	h.releaseSegments()
	h.isStatusStale = true
}

func (h *Host) handleFrame(frame receivedFrame) {
	if h.isClosing() {
		return
	}
	err := decodeFrame(frame.data, func(m message) {
		if m.from.Node() == frame.source && m.to.Node() == h.options.NodeID {
			h.handleMessage(&m)
		}
	})
	if err != nil {
		h.logger.Warn("dropped the rest of a Raft frame", "source", frame.source, "error", err)
	}
}

func (h *Host) handleMessage(m *message) {
	g := h.groupsByID[m.group]
	h.holdEarlyPreVote(g, m)
	switch {
	case m.kind == messageWitnessQuery:
		h.handleWitnessQuery(m)
	case g != nil && g.obsolete != nil:
	case g != nil && g.conflict != nil:
		g.handleMessageInConflict(m)
	case m.kind == messageInvite:
		h.handleInvite(m)
	case g != nil && m.kind == messageCheckpointQuery:
		g.handleCheckpointQuery(m)
	case g != nil && g.replica == m.to:
		g.handleMessage(m)
	case m.kind == messageRaft && m.raft.GetType() == raftpb.MsgHeartbeat && !h.changingGroups[m.group]:
		h.outbox.addMessage(&message{kind: messageMissing, group: m.group, from: m.to, to: m.from})
	}
}

func (h *Host) handleDisconnect(node platform.NodeID) {
	for _, g := range h.groups {
		g.handleDisconnect(node)
	}
}

// diskSpace is the loop's view of the free disk space.
type diskSpace struct {
	isPolling bool
	// isFull stops new entries and snapshots. isExhausted stops checkpoints too.
	isFull, isExhausted bool
	availableBytes      uint64
}

func (h *Host) isWaitingForSpace() bool {
	return h.options.IsWaitingForSpace != nil && h.options.IsWaitingForSpace()
}

func (h *Host) pollDiskSpace() {
	if h.disk.isPolling {
		return
	}
	h.disk.isPolling = true
	h.runtime.RunInBackground(func() {
		usage, err := h.options.FS.GetDiskUsage(h.options.Directory)
		h.inbox.addTask(func() {
			// On a file system that reports no usage, only a failed write shows that it is full.
			reserveBytes := uint64(h.tuning.MinFreeDiskBytes)
			isFull := err == nil && usage.AvailBytes < reserveBytes || h.log.Stats().IsDiskFull || h.isWaitingForSpace()
			if isFull != h.disk.isFull {
				h.logger.Warn("disk space changed", "accepts_entries", !isFull, "available_bytes", usage.AvailBytes)
			}
			h.disk = diskSpace{isFull: isFull, isExhausted: isFull && usage.AvailBytes < reserveBytes/2, availableBytes: usage.AvailBytes}
			h.hasCheckpointSpace.Store(!h.disk.isExhausted)
		})
	})
}

// hasElapsed reports whether interval has passed since *last, and if so sets *last to the present time.
func (h *Host) hasElapsed(last *time.Duration, interval time.Duration) bool {
	if h.now-*last < interval {
		return false
	}
	*last = h.now
	return true
}
