package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dovetailforge/meridian/internal/storage/wal"
)

// processReady carries out what the library asks for.
func (g *group) processReady() {
	for g.phase.runsRaft() && g.raft.HasReady() {
		ready := g.raft.Ready()
		previous := g.hardState
		if state := ready.HardState; state != nil {
			g.hardState = hardState{state.GetTerm(), state.GetVote(), state.GetCommit()}
		}
		var voteRequests []*raftpb.Message
		for _, m := range ready.Messages {
			switch {
			case m.GetTo() == raft.LocalAppendThread:
				g.storeEntries(m.GetEntries(), m.GetResponses())
			case m.GetTo() == raft.LocalApplyThread:
				g.dispatchEntries(m.GetEntries())
				g.deliverResponses(m.GetResponses())
			case m.GetType() == raftpb.MsgVote:
				voteRequests = append(voteRequests, m)
			default:
				g.sendRaftMessage(m)
			}
		}
		// The library would send these before the term is durable, and the other voters can elect a candidate without
		// its own vote. After a restart in the earlier term, it could then win the same term again.
		if len(voteRequests) > 0 {
			g.sendWhenDurable(voteRequests)
		}
		if ready.SoftState != nil || g.hardState.term != previous.term || g.hardState.vote != previous.vote {
			g.updateRole(ready.SoftState, previous)
		}
	}
}

// storeEntries writes entries and the hard state, then delivers responses. A new commit index alone is not
// worth a write. It is stored with every entry, so a restarted replica's configuration is at most one change
// behind its log.
func (g *group) storeEntries(entries []*raftpb.Entry, responses []*raftpb.Message) {
	var records []wal.Record
	if len(entries) > 0 || !g.writer.hasTermAndVote(g.hardState) {
		records = make([]wal.Record, 0, len(entries)+1)
		for _, entry := range entries {
			records = append(records, g.host.encodeEntryRecord(g.id, entry))
			g.lastEntry = getEntryID(entry)
			if entry.GetType() != raftpb.EntryNormal {
				g.lastChangeIndex = max(g.lastChangeIndex, entry.GetIndex())
			}
		}
		records = append(records, g.takeHardStateRecord())
	} else if len(responses) == 0 {
		return
	}
	g.write(func(locations []wal.Location) {
		for index, entry := range entries {
			g.log.appendEntry(entry, locations[index])
		}
		g.recordSyncTime(entries)
		g.log.trimCache(g.getLastUnneededIndex(), g.host.tuning.EntryCacheBytes)
		g.deliverResponses(responses)
	}, records...)
}

// sendWhenDurable sends messages once the group's earlier writes are durable.
func (g *group) sendWhenDurable(messages []*raftpb.Message) {
	g.write(func([]wal.Location) { g.deliverResponses(messages) })
}

func (g *group) deliverResponses(responses []*raftpb.Message) {
	for _, m := range responses {
		if ID(m.GetTo()) != g.replica {
			g.sendRaftMessage(m)
		} else if !g.isStalePreVoteGrant(m) {
			g.step(m)
		}
	}
}

func (g *group) sendRaftMessage(m *raftpb.Message) {
	var note annotation
	switch m.GetType() {
	case raftpb.MsgApp:
		g.sendAppend(m)
		return
	case raftpb.MsgSnap:
		g.requestUpload(ID(m.GetTo()))
		return
	case raftpb.MsgHeartbeatResp:
		note = annotation{damageLevel: g.getDamageLevel(), appliedIndex: g.getAppliedIndex(), firstIndex: g.log.base.index + 1, lastIndex: g.log.getLastIndex()}
	case raftpb.MsgHeartbeat:
		note = annotation{damageLevel: g.getDamageLevel(), replicatedIndex: g.replicatedIndex, configurationIndex: g.configuration.index}
	case raftpb.MsgVoteResp:
		note = annotation{candidateLogTerm: g.candidateLogTerms[ID(m.GetTo())]}
	}
	if isPeerMessage(m.GetType()) && m.GetTo() != raft.None {
		g.sendMessage(message{kind: messageRaft, to: ID(m.GetTo()), raft: m, annotation: note})
	}
}

// updateRole reacts to a change of role, leader, term or vote. state is nil if role and leader are unchanged.
func (g *group) updateRole(state *raft.SoftState, previous hardState) {
	wasLeader, previousLeader := g.isLeader(), g.leader
	if state != nil {
		g.role, g.leader = state.RaftState, ID(state.Lead)
	}
	switch {
	case g.isLeader() && !wasLeader:
		g.startLeading()
	case wasLeader && !g.isLeader():
		g.stopLeading()
	}
	g.postHeldEntriesIfUrgent()
	g.updateElectionState(wasLeader, previous)
	if g.leader != previousLeader || g.leader != 0 && g.hardState.term != previous.term {
		g.reportLeader()
	}
	g.host.isStatusStale = true
}

func (g *group) reportLeader() {
	g.logger.Info("leader changed", "leader", g.leader, "term", g.hardState.term)
	if report := g.host.options.OnLeaderChange; report != nil {
		leader := g.leader
		if leader == g.replica && g.phase.hasLostMachine() {
			leader = 0
		}
		report(g.id, leader.Node(), g.hardState.term)
	}
}
