package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// Latent damage.
//
// A scrub, an export, a query or a compaction can find damage in a file that the machine has not needed. Such a replica still votes and
// applies correctly. It therefore goes on, sends no snapshot, and passes the leadership on. An undamaged leader sends it
// a snapshot, which replaces its files and leaves its ID and its log as they are. It never gives up its vote, because
// its peers may have latent damage too, and nothing could then replace it. After a read error it also verifies its own files:
// see file_verification.go.

// damageLevel says what damage does to a replica. Heartbeats and their responses carry that of their sender.
type damageLevel uint64

const (
	damageNone   damageLevel = 0
	damageLatent damageLevel = 1
	// damageFailed means that the replica has no machine: see without_machine.go.
	damageFailed damageLevel = 2
)

func (g *group) getDamageLevel() damageLevel {
	switch {
	case g.phase.hasLostMachine():
		return damageFailed
	case g.phase.hasMachine() && g.damage != nil:
		return damageLatent
	default:
		return damageNone
	}
}

// needsRebuild reports whether the replica waits for a snapshot that replaces damaged files.
func (g *group) needsRebuild() bool {
	return g.getDamageLevel() != damageNone && g.phase != phaseDeferred
}

// observeDamageLevel notes the level of the sender of a heartbeat or of its response.
func (g *group) observeDamageLevel(heartbeat *raftpb.Message, level damageLevel) {
	// A closed or replaced machine no longer has what the member has reported as applied.
	if m := g.getMember(ID(heartbeat.GetFrom())); m != nil && heartbeat.GetTerm() >= g.hardState.term && level != m.damageLevel {
		m.damageLevel, m.appliedIndex, m.lag, m.targetIndex = level, 0, activeTimeout, g.hardState.commit
	}
}

func (m *member) isDamaged() bool { return m.damageLevel != damageNone }

// ReportLatentDamage implements Group.
func (a *applier) ReportLatentDamage(err error) {
	a.postToLoop(func() { a.group.noteDamage(err) })
}

func (g *group) noteDamage(err error) {
	if g.damage == nil {
		g.logger.Error("a file is damaged; the replica goes on, and waits for a snapshot", "error", err)
		g.damage, g.host.isStatusStale = err, true
		g.verification = fileVerification{dueTime: g.host.now + reopenInterval, interval: reopenInterval}
	} else if g.hasLatentReadError() {
		// A read error must not hide other damage, which no verification ends.
		g.damage, g.host.isStatusStale = err, true
	}
	g.verification.hasNewDamage = true
}

// requestRebuild is called at each maintenance of a damaged replica.
func (g *group) requestRebuild() {
	g.expireIncomingSnapshot()
	for _, m := range g.members {
		g.fetchReleasedEntries(m, 0)
	}
	switch {
	case g.isLeader() && g.leading.leadership == 0:
		g.transferToCompleteVoter()
	case g.isLeader():
		g.transferToCaughtUpVoter(func(*member) bool { return true })
	case g.leader != 0:
		request := message{kind: messageDamaged, to: g.leader, term: g.hardState.term}
		if g.acceptsEntries() {
			request.number = 1
		}
		g.sendMessage(request)
	}
}

// transferToCompleteVoter starts a transfer to a less damaged voter that has the whole log. If a quorum needs snapshots, a
// damaged leader never commits its barrier, and so no member counts as caught up.
func (g *group) transferToCompleteVoter() {
	if g.processReady(); !g.isLeader() || g.leading.isTransferring {
		return
	}
	var target ID
	targetLevel := g.getDamageLevel()
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if m := g.getMember(ID(id)); m != nil && m.id != g.replica && m.isActive() && m.damageLevel < targetLevel && !progress.IsLearner && progress.Match >= g.lastEntry.index {
			target, targetLevel = m.id, m.damageLevel
		}
	})
	if target != 0 {
		g.startTransfer(target)
	}
}

func (g *group) handleDamaged(request *message) {
	if g.processReady(); g.isLeader() && g.damage == nil {
		g.requestUpload(request.from)
		if m := g.getMember(request.from); m != nil {
			m.upload.acceptsEntries = request.number == 1
		}
	}
}
