package replica

import (
	"fmt"
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

const (
	// maxAppendBytes, maxInflightBytes and maxInflightCount limit one MsgApp, and all that a follower has not acknowledged.
	maxAppendBytes   = 512 << 10
	maxInflightBytes = 4 << 20
	maxInflightCount = 256
)

// group is a local replica. It belongs to the host's loop.
type group struct {
	host   *Host
	id     GroupID
	logger *slog.Logger
	// storedReplica includes the changes that are being written, except in log.
	storedReplica
	writer     groupWriter
	applyQueue platform.Queue
	lifecycle
	verification    fileVerification
	machineProgress machineProgress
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
	// conflict is set while the replica is stopped, because the group has two histories and neither is known to be obsolete.
	conflict *conflict
	incoming *incomingSnapshot
	refused  refusedSnapshot
	// deletedDirectory is that of a failed machine, if it was deleted to make space for a snapshot.
	deletedDirectory replicaDirectory
	// readerIndex is the last entry that all of the host's logReaders have.
	readerIndex uint64
	// replicatedIndex is the last entry that all members have stored, and that each snapshot in progress includes, as of the latest heartbeat.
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
	if g.conflict != nil {
		g.tickConflict()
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
	g.reportStalledMachine()
	if g.phase.runsRaft() {
		g.queryWitnesses()
	}
	if g.conflict != nil {
		return
	}
	if g.phase.runsRaft() && g.needsRebuild() {
		g.requestRebuild()
		g.verifyFilesIfDue()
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
	case g.writer.isBacklogged() && !isHeartbeat && !g.isLeader():
	case m.kind == messageProbe:
		g.handleProbe(m)
	case m.kind == messageProbeReply:
		g.handleProbeReply(m)
	case m.kind == messageWitnessReply:
		g.handleWitnessReply(m)
	case m.kind == messageChallenge:
		g.handleChallenge(m)
	case m.kind == messageObsolete:
		g.admitConfiguration(m.configuration)
	case m.kind == messageConflict:
		g.handleConflict(m)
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
	return !g.host.disk.isFull && g.phase != phaseDeferred && g.getApplyBacklogBytes() < g.host.tuning.getMaxBacklogBytes() && !g.hasCompleteSnapshot()
}
