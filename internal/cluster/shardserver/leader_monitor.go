package shardserver

import (
	"slices"
	"time"

	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

// sampleInterval is the period of the leader's samples, and the resolution of LeaderStats.SettlementLag.
const sampleInterval = 250 * time.Millisecond

// LeaderStats is what a replica observes while it leads. Only ExpiredSessionCount is set on a follower.
type LeaderStats struct {
	// SessionCount counts the live sessions, and the ended ones whose revocation a shard has not confirmed.
	SessionCount int
	// ExpiredSessionCount counts the sessions that expired while the replica led.
	ExpiredSessionCount uint64
	// SettlementLag is how long the oldest payable has waited under this leader. It omits those that a full wallet refused.
	SettlementLag time.Duration
}

// leaderMonitor samples a shard from the leader's timer, so it adds no work to an action and no replicated state.
type leaderMonitor struct {
	stats      LeaderStats
	sampleTime time.Duration
	// expiredSessionCount is the shard's own count at sampleTime, which includes entries executed as a follower.
	expiredSessionCount uint64
	// marks is in ascending order, and starts with the one that covers the oldest payable.
	marks []sequenceMark
}

// sequenceMark says that the payables with sequence numbers up to sequence were queued by time.
type sequenceMark struct {
	sequence uint64
	time     time.Duration
}

func (m *leaderMonitor) startLeadership(state *shard.Shard) {
	m.marks, m.expiredSessionCount = nil, state.GetProgress().ExpiredSessionCount
	m.stats = m.getStats(false)
}

func (m *leaderMonitor) takeSampleIfDue(state *shard.Shard, now time.Duration) {
	if now-m.sampleTime < sampleInterval {
		return
	}
	progress := state.GetProgress()
	m.stats.SessionCount, m.stats.SettlementLag = progress.SessionCount, 0
	m.stats.ExpiredSessionCount += progress.ExpiredSessionCount - m.expiredSessionCount
	m.sampleTime, m.expiredSessionCount = now, progress.ExpiredSessionCount
	if len(m.marks) == 0 || m.marks[len(m.marks)-1].sequence < progress.LastSequence {
		m.marks = append(m.marks, sequenceMark{progress.LastSequence, now})
	}
	if index := slices.IndexFunc(m.marks, func(mark sequenceMark) bool { return mark.sequence >= progress.OldestPayableSequence }); index >= 0 {
		m.marks, m.stats.SettlementLag = m.marks[index:], now-m.marks[index].time
	} else {
		m.marks = m.marks[:0]
	}
}

func (m *leaderMonitor) getStats(isLeader bool) LeaderStats {
	if isLeader {
		return m.stats
	}
	return LeaderStats{ExpiredSessionCount: m.stats.ExpiredSessionCount}
}
