package replica

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/storage/wal"
)

// activeTimeout is how long a member counts as active, or as caught up, after it last showed it.
const activeTimeout = time.Second

// member is the leader's view of a member of the group, itself included.
type member struct {
	id ID
	memberProgress
	upload *upload
	// queuedAppendCount counts the member's appends on the host's entryQueue.
	queuedAppendCount atomic.Int32
}

// memberProgress is reset for each term in which the local replica leads.
type memberProgress struct {
	// silence is the time since the last response, or since the election.
	silence      time.Duration
	hasResponded bool
	appliedIndex uint64
	// firstIndex and lastIndex bound the member's retained entries. They are 0 until a heartbeat response has them.
	firstIndex, lastIndex uint64
	// lag is the age of the last commit index that the member is known to have applied, less the round trip that showed it.
	lag     time.Duration
	appends appendFilter
	timer   appendTimer
	// targetIndex is the commit index of targetAge ago, which the member has yet to report as applied.
	targetIndex uint64
	targetAge   time.Duration
	// isMissing reports that the member's node has denied having it, for missingAge.
	isMissing  bool
	missingAge time.Duration
	// isCatchingUpFromSnapshot is set from the end of an upload until the member is caught up.
	isCatchingUpFromSnapshot bool
	// damageLevel is that of the last heartbeat response or, on a follower, of the last heartbeat.
	damageLevel damageLevel
	catchUp     catchUp
	fetch       entryFetch
	digests     memberDigests
}

func (m *member) isActive() bool { return m.hasResponded && m.silence < activeTimeout }

func (m *member) isCaughtUp() bool {
	return m.isActive() && m.lag < activeTimeout && m.damageLevel != damageFailed
}

func (m *member) tick(elapsed time.Duration) {
	m.silence += elapsed
	m.lag += elapsed
	m.targetAge += elapsed
	m.appends.allowEmptyAppend()
	if m.isMissing {
		m.missingAge += elapsed
	}
}

func (g *group) newMemberProgress() memberProgress {
	return memberProgress{lag: activeTimeout, targetIndex: g.lastEntry.index}
}

// getMember returns nil if id is not in the configuration.
func (g *group) getMember(id ID) *member {
	for _, m := range g.members {
		if m.id == id {
			return m
		}
	}
	return nil
}

// observeFollower notes a response that a follower sent to this leader.
func (g *group) observeFollower(response *raftpb.Message, note annotation) {
	m := g.getMember(ID(response.GetFrom()))
	if m == nil || !g.isLeader() || response.GetTerm() != g.hardState.term {
		return
	}
	m.silence, m.hasResponded, m.isMissing, m.missingAge = 0, true, false, 0
	if response.GetReject() {
		m.appends.allowEmptyAppend()
	}
	if response.GetType() == raftpb.MsgAppResp && !response.GetReject() {
		m.timer.recordAcknowledgement(response.GetIndex(), g.host.now, g.host.tuning.MaxElectionTimeout)
		g.endCatchUpIfDue(m, response.GetIndex())
		g.fetchReleasedEntries(m, response.GetIndex())
	}
	if response.GetType() == raftpb.MsgHeartbeatResp {
		g.observeDamageLevel(response, note.damageLevel)
		m.firstIndex, m.lastIndex = note.firstIndex, note.lastIndex
		m.appliedIndex = max(m.appliedIndex, note.appliedIndex)
		if m.appliedIndex >= m.targetIndex {
			m.lag, m.targetIndex, m.targetAge = max(0, m.targetAge-m.timer.roundTripTime), g.hardState.commit, 0
			m.isCatchingUpFromSnapshot = m.isCatchingUpFromSnapshot && !m.isCaughtUp()
		}
	}
}

// sendAppend sends a MsgApp, through the host's entryQueue if it has evicted entries or belongs to a catchUp.
func (g *group) sendAppend(request *raftpb.Message) {
	m := g.getMember(ID(request.GetTo()))
	if m == nil {
		return
	}
	if entries := request.GetEntries(); len(entries) > 0 {
		if m.appends.recordEntries(entries[0].GetIndex()) && g.isProbing(m.id) {
			request.Entries = nil
		}
		m.timer.recordAppend(entries[0].GetIndex(), g.host.now)
	}
	if len(request.GetEntries()) == 0 && (m.queuedAppendCount.Load() > 0 || !m.appends.admitEmptyAppend()) {
		return
	}
	g.startCatchUpIfDue(m, request.GetEntries())
	// Once one append is queued, the following ones are too, so that they stay in order.
	if m.queuedAppendCount.Load() == 0 && !m.catchUp.isActive() && !slices.ContainsFunc(request.GetEntries(), isPlaceholder) {
		g.sendMessage(message{kind: messageRaft, to: m.id, raft: request})
	} else if m.queuedAppendCount.Load() < maxInflightCount {
		g.queueAppend(m, messageRaft, m.catchUp.getService(), request)
	}
}

// isProbing reports whether the leader is still searching for the last entry that follower has in common with it.
func (g *group) isProbing(follower ID) (isProbing bool) {
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isProbing = isProbing || ID(id) == follower && progress.State == tracker.StateProbe
	})
	return isProbing
}

func (g *group) queueAppend(m *member, kind messageKind, service platform.Service, request *raftpb.Message) {
	var locations []wal.Location
	for _, entry := range request.GetEntries() {
		if isPlaceholder(entry) {
			slot := g.log.getSlot(entry.GetIndex())
			if slot == nil {
				return
			}
			locations = append(locations, slot.location)
		}
	}
	h, queued := g.host, message{kind: kind, group: g.id, from: g.replica, to: m.id, raft: request}
	m.queuedAppendCount.Add(1)
	h.entryQueue.Post(func() {
		defer m.queuedAppendCount.Add(-1)
		data, err := readEntryData(h.log, locations)
		if err != nil {
			if !errors.Is(err, wal.ErrReleased) {
				h.inbox.addTask(func() {
					g.log.noteFailedRead(locations)
					g.handleStorageError(err)
				})
			}
			return
		}
		// Each placeholder was allocated for this message.
		for _, entry := range request.GetEntries() {
			if isPlaceholder(entry) {
				entry.Data, data = data[0], data[1:]
			}
		}
		var frame frameBuilder
		frame.addMessage(&queued)
		h.options.Network.Send(m.id.Node(), service, frame.getParts()...)
	})
}
