package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// Latent damage.
//
// A scrub, an export, a query or a compaction can find damage in a file that the machine has not needed. Such a replica still votes and
// applies correctly, and its peers may have latent damage too, so setting it aside at once could cost the quorum.
// It therefore stays, sends no snapshot, and passes the leadership on. The leader lets one damaged replica at a
// time give up its ID, and only while all others are caught up.

// minVoterCountForRebuild is the size of the smallest group that has a quorum without one of its voters.
const minVoterCountForRebuild = 3

// damageLevel says what damage does to a replica. Heartbeats and their responses carry that of their sender.
type damageLevel uint64

const (
	damageNone damageLevel = iota
	damageLatent
	// damageFailed means that the machine is closed: see failed_machine.go.
	damageFailed
)

// observeDamageLevel notes the level in a heartbeat or its response.
func (g *group) observeDamageLevel(heartbeat *raftpb.Message) {
	if m := g.getMember(ID(heartbeat.GetFrom())); m != nil && heartbeat.GetTerm() >= g.hardState.term {
		m.damageLevel = damageLevel(heartbeat.GetLogTerm())
	}
}

func (m *member) isDamaged() bool { return m.damageLevel != damageNone }

// ReportLatentDamage implements Group.
func (a *applier) ReportLatentDamage(err error) {
	a.postToLoop(func() { a.group.noteDamage(err) })
}

func (g *group) noteDamage(err error) {
	if g.damage == nil {
		g.logger.Error("a file is damaged; the replica will be rebuilt once its peers are healthy", "error", err)
		g.damage, g.damageLevel, g.host.isStatusStale = err, damageLatent, true
	}
}

// requestRebuild is called at each maintenance of a damaged replica.
func (g *group) requestRebuild() {
	switch {
	case g.isLeader() && g.leading.leadership == 0:
		g.transferToCompleteVoter()
	case g.isLeader():
		g.transferToCaughtUpVoter(func(*member) bool { return true })
	case g.leader != 0:
		g.sendMessage(message{kind: messageDamaged, to: g.leader, term: g.hardState.term})
	}
}

// transferToCompleteVoter starts a transfer to a less damaged voter that has the whole log. If a quorum needs snapshots, a
// damaged leader never commits its barrier, and so no member counts as caught up.
func (g *group) transferToCompleteVoter() {
	if g.processReady(); !g.isLeader() || g.leading.isTransferring {
		return
	}
	var target ID
	targetLevel := g.damageLevel
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if m := g.getMember(ID(id)); m != nil && m.id != g.replica && m.isActive() && m.damageLevel < targetLevel && !progress.IsLearner && progress.Match >= g.lastEntry.index {
			target, targetLevel = m.id, m.damageLevel
		}
	})
	if target != 0 {
		g.startTransfer(target)
	}
}

func (g *group) handleDamaged(id ID) {
	damaged, l := g.getMember(id), &g.leading
	if g.processReady(); damaged == nil || !g.isLeader() {
		return
	}
	if damaged.damageLevel == damageFailed {
		g.requestUpload(id)
	}
	if damaged.damageLevel != damageLatent {
		return
	}
	canSpareVoter := g.canChangeMembers() && g.damage == nil && !g.configuration.hasMember(l.releasedMember) &&
		len(g.configuration.learners) == 0 && len(g.members) >= minVoterCountForRebuild &&
		!slices.ContainsFunc(g.members, func(m *member) bool { return m != damaged && (!m.isCaughtUp() || m.isMissing) })
	if canSpareVoter {
		l.releasedMember = id
	}
	if l.releasedMember == id {
		g.sendMessage(message{kind: messageRebuild, to: id, term: g.hardState.term})
	}
}
