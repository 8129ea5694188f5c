package replica

import (
	"fmt"
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/storage/wal"
)

const (
	// maxAppendBytes, maxInflightBytes and maxInflightCount limit one MsgApp, and all that a follower has not acknowledged.
	maxAppendBytes   = 512 << 10
	maxInflightBytes = 4 << 20
	maxInflightCount = 256
	// maxPendingWriteCount is the number of a group's waiting writes and replies at which it drops what would add more.
	maxPendingWriteCount = 2048
)

// group is a local replica. It belongs to the host's loop.
type group struct {
	host   *Host
	id     GroupID
	logger *slog.Logger
	// storedReplica includes the changes that are being written, except in log.
	storedReplica
	writtenHardState  hardState
	pendingWriteCount int
	applyQueue        platform.Queue
	lifecycle
	// applier is set while phase.hasMachine, and raft while phase.runsRaft.
	applier   *applier
	raft      *raft.RawNode
	isChanged bool
	// campaignsFirst is set on the first voter of a new group.
	campaignsFirst bool
	// creationTime is when this process created or restored the replica.
	creationTime time.Duration
	// isNewlyCreated is true if this process created the replica.
	isNewlyCreated bool

	// role, leader and lastEntry are as of the last raft.Ready. lastEntry may not be durable yet.
	role      raft.StateType
	leader    ID
	lastEntry entryID
	// dispatched is the last entry given to the apply queue, and configuration the membership there.
	dispatched    entryID
	configuration configuration
	// lastChangeIndex is the highest index at which a configuration change was appended.
	lastChangeIndex uint64
	// members has an element for each member of configuration, sorted by ID.
	members []*member
	// candidateLogTerms holds the term of the last log entry in each replica's latest vote request.
	candidateLogTerms map[ID]uint64

	election    electionState
	leading     leaderState
	checkpoints checkpointState
	// recovery is set while a suspect replica probes.
	recovery  *recoveryState
	witnesses witnessState
	challenge challenge
	// obsolete is set once the replica has proof that its history is not the group's.
	obsolete *obsoleteState
	incoming *incomingSnapshot
	refused  refusedSnapshot
	// deletedDirectory is that of a failed machine, if it was deleted to make space for a snapshot.
	deletedDirectory replicaDirectory
	// readerIndex is the last entry that all of the host's logReaders have.
	readerIndex uint64
	// replicatedIndex is the last entry that all members have stored, as of the latest heartbeat.
	replicatedIndex uint64
}

func (g *group) isLeader() bool { return g.phase.runsRaft() && g.role == raft.StateLeader }

// markChanged has the group processed before the end of the pass.
func (g *group) markChanged() {
	if !g.isChanged {
		g.isChanged = true
		g.host.changedGroups = append(g.host.changedGroups, g)
	}
}

// step passes m to the library. It returns errors only for dropped proposals and for replies from former members.
func (g *group) step(m *raftpb.Message) {
	_ = g.raft.Step(m)
	g.markChanged()
}

// stepLocal passes the library a message that its own ticks would produce.
func (g *group) stepLocal(messageType raftpb.MessageType) {
	g.step(&raftpb.Message{Type: messageType.Enum(), From: new(raft.LocalAppendThread)})
}

// advanceTerm makes the replica a follower without a leader in term, if that is later than its own.
func (g *group) advanceTerm(term uint64) {
	if term > g.raft.BasicStatus().GetTerm() {
		g.step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: new(term)})
	}
}

func (g *group) sendMessage(m message) {
	m.group, m.from = g.id, g.replica
	g.host.outbox.addMessage(&m)
}

func (g *group) tick(elapsed time.Duration) {
	if g.obsolete != nil {
		g.advanceObsolete()
		return
	}
	g.installIncomingSnapshot()
	switch {
	case g.isLeader():
		g.tickLeader(elapsed)
	case g.phase.runsRaft():
		g.tickFollower(elapsed)
	}
	g.tickDigests()
}

func (g *group) runMaintenance() {
	if g.obsolete != nil {
		return
	}
	g.freeReplacedSpace()
	if g.phase.runsRaft() {
		g.queryWitnesses()
	}
	if g.phase.runsRaft() && g.needsRebuild() {
		g.requestRebuild()
	}
	switch g.advancePhase(); {
	case !g.phase.runsRaft():
		for _, node := range g.host.placements[g.id].nodes {
			g.queryCheckpoint(node)
		}
	case g.isSuspect:
		g.queryMembership()
		g.advanceRecovery()
	case g.isLeader():
		g.advanceUploads()
		g.reconcileMembers()
	default:
		g.expireIncomingSnapshot()
		g.queryMembership()
	}
}

func (g *group) handleMessage(m *message) {
	if g.phase == phaseAwaitingPeer {
		g.startWithoutInitialState()
	}
	if !g.phase.runsRaft() {
		g.handleMessageBeforeStart(m)
		return
	}
	isHeartbeat := m.kind == messageRaft && m.raft.GetType() == raftpb.MsgHeartbeat
	switch {
	case g.pendingWriteCount > maxPendingWriteCount && !isHeartbeat && !g.isLeader():
	case m.kind == messageProbe:
		g.handleProbe(m)
	case m.kind == messageProbeReply:
		g.handleProbeReply(m)
	case m.kind == messageWitnessReply:
		g.handleWitnessReply(m)
	case m.kind == messageChallenge:
		g.handleChallenge(m)
	case m.kind == messageObsolete:
		g.handleObsolete(m)
	case m.kind == messageMembershipQuery:
		g.handleMembershipQuery(m)
	case m.kind == messageRemoval:
		g.handleRemoval(m.configuration)
	case m.kind == messageRaft && !g.admitSender(m):
	case g.isSuspect:
		g.recovery.observeSender(m)
	case m.kind == messageRaft:
		g.handleRaftMessage(m.raft, m.annotation)
	case m.kind == messageMissing:
		g.handleMissing(m.from)
	case m.kind == messageInviteReply:
		g.handleInviteReply(m.from)
	case m.term == g.hardState.term:
		g.handleCurrentTermMessage(m)
	}
}

func (g *group) handleCurrentTermMessage(m *message) {
	switch m.kind {
	case messageConfirm:
		g.sendMessage(message{kind: messageConfirmReply, to: m.from, term: m.term, number: m.number})
	case messageConfirmReply:
		g.handleConfirmReply(m.from, m.number)
	case messageResign:
		g.handleLeaderLoss()
	case messageSnapshotOffer:
		g.handleSnapshotOffer(m)
	case messageSnapshotDone:
		g.handleSnapshotDone(m.from, m.number)
	case messageDigests:
		g.handleDigests(m)
	case messageOutvoted:
		g.acceptVerdict(m.entry.index, m.number)
	case messageDamaged:
		g.handleDamaged(m)
	case messageEntryQuery:
		g.handleEntryQuery(m)
	case messageEntryReply:
		g.handleEntryReply(m.raft)
	case messageLogReader:
		g.host.inheritLogReader(m.number, time.Duration(m.entry.index))
	}
}

func (g *group) handleRaftMessage(m *raftpb.Message, note annotation) {
	isCurrent := m.GetTerm() >= g.hardState.term
	switch m.GetType() {
	case raftpb.MsgHeartbeat:
		if isCurrent && m.GetCommit() > g.lastEntry.index {
			g.abandon(fmt.Errorf("leader %s has acknowledgements up to index %d, but the log ends at %d", ID(m.GetFrom()), m.GetCommit(), g.lastEntry.index))
			return
		}
		g.observeLeader(m.GetTerm())
		g.observeDamageLevel(m, note.damageLevel)
		if isCurrent {
			g.replicatedIndex = note.replicatedIndex
			g.sendDigests(ID(m.GetFrom()))
		}
	case raftpb.MsgApp:
		if isCurrent && g.contradictsCommittedEntry(m) {
			g.markObsolete(configuration{})
			return
		}
		g.observeLeader(m.GetTerm())
		if isCurrent && !g.acceptsEntries() {
			return
		}
		g.observeLeaderCommit(m.GetCommit())
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if m.GetType() == raftpb.MsgAppResp && m.GetIndex() == 0 && !m.GetReject() && m.GetTerm() <= g.hardState.term {
			// This answers a message of an earlier term. The library would take it for an empty log, and ask for a snapshot.
			return
		}
		g.observeFollower(m, note)
	default:
		if !g.admitElectionMessage(m, note) {
			return
		}
	}
	g.step(m)
}

// acceptsEntries is false while the disk is full, the machine lags or has never had a state, or a snapshot waits for the pending writes. The leader
// then stops at its in-flight limit, and resends once its probes are answered again.
func (g *group) acceptsEntries() bool {
	if g.hasNeverHadState() {
		return false
	}
	return !g.host.disk.isFull && g.phase != phaseDeferred && g.getApplyBacklogBytes() < 2*g.host.tuning.CheckpointLogBytes && !g.hasCompleteSnapshot()
}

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
	if len(entries) > 0 || g.hardState.term != g.writtenHardState.term || g.hardState.vote != g.writtenHardState.vote {
		records = make([]wal.Record, 0, len(entries)+1)
		for _, entry := range entries {
			records = append(records, encodeEntry(g.id, entry))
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

func (g *group) takeHardStateRecord() wal.Record {
	g.writtenHardState = g.hardState
	return encodeHardState(g.id, g.hardState)
}

// write calls done once records and the group's earlier writes are durable, unless the group has stopped.
func (g *group) write(done func([]wal.Location), records ...wal.Record) {
	if len(records) == 0 && g.pendingWriteCount == 0 {
		done(nil)
		return
	}
	g.pendingWriteCount++
	g.host.writes.addRecords(func(locations []wal.Location) {
		g.pendingWriteCount--
		if g.phase != phaseStopped {
			done(locations)
		}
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
