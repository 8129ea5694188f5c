package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/storage/wal"
)

// This file decodes a host's frames and log records for the simulator, which checks that each message leaves
// only after the records that it depends on are durable. It has none of those rules.

// EntryID identifies a log entry.
type EntryID struct{ Term, Index uint64 }

func exportEntryID(id entryID) EntryID { return EntryID{id.term, id.index} }

// MessageType classifies a message by what it tells its recipient.
type MessageType string

// The types of the messages that InspectFrame reports.
const (
	MessagePreVoteRequest  MessageType = "pre-vote request"
	MessagePreVoteGrant    MessageType = "pre-vote grant"
	MessageVoteRequest     MessageType = "vote request"
	MessageVote            MessageType = "vote"
	MessageAppend          MessageType = "append"
	MessageAcknowledgement MessageType = "acknowledgement"
	MessageHeartbeat       MessageType = "heartbeat"
	MessageTransfer        MessageType = "transfer of leadership"
	MessageConfirmation    MessageType = "request to confirm leadership"
	MessageResignation     MessageType = "resignation"
	MessageProbe           MessageType = "recovery probe"
	MessageProbeReply      MessageType = "probe reply"
	MessageInviteReply     MessageType = "reply to an invitation"
	MessageSnapshotOffer   MessageType = "snapshot offer"
	MessageSnapshotDone    MessageType = "end of a snapshot"
)

var (
	inspectedRaftTypes = map[raftpb.MessageType]MessageType{ // The others promise nothing.
		raftpb.MsgPreVote: MessagePreVoteRequest, raftpb.MsgPreVoteResp: MessagePreVoteGrant,
		raftpb.MsgVote: MessageVoteRequest, raftpb.MsgVoteResp: MessageVote,
		raftpb.MsgApp: MessageAppend, raftpb.MsgAppResp: MessageAcknowledgement,
		raftpb.MsgHeartbeat: MessageHeartbeat, raftpb.MsgTimeoutNow: MessageTransfer,
	}
	inspectedKinds = map[messageKind]MessageType{ // The others promise nothing.
		messageConfirm: MessageConfirmation, messageResign: MessageResignation,
		messageProbe: MessageProbe, messageProbeReply: MessageProbeReply, messageInviteReply: MessageInviteReply,
		messageSnapshotOffer: MessageSnapshotOffer, messageSnapshotDone: MessageSnapshotDone,
	}
)

// MessageInfo describes a message of a ServiceRaft frame.
type MessageInfo struct {
	Type     MessageType
	Group    GroupID
	From, To ID
	Term     uint64
	// Entry is the end of the sender's log, of an append or of an offered snapshot. An acknowledgement has only its Index.
	Entry EntryID
	// TransferID identifies a snapshot.
	TransferID uint64
	// ChangeIndex is the index of the last change of the configuration in an append, or 0.
	ChangeIndex uint64
}

// InspectFrame calls visit for each message of frame that has a MessageType and is not a rejection.
func InspectFrame(frame []byte, visit func(MessageInfo)) error {
	return decodeFrame(frame, func(m message) {
		info := MessageInfo{inspectedKinds[m.kind], m.group, m.from, m.to, m.term, exportEntryID(m.entry), m.number, 0}
		if m.kind == messageRaft && !m.raft.GetReject() {
			info.Type, info.Entry = inspectedRaftTypes[m.raft.GetType()], EntryID{m.raft.GetLogTerm(), m.raft.GetIndex()}
			for _, entry := range m.raft.GetEntries() {
				if info.Entry = exportEntryID(getEntryID(entry)); entry.GetType() != raftpb.EntryNormal && entry.GetType() != entryBranch {
					info.ChangeIndex = entry.GetIndex()
				}
			}
		}
		if info.Type != "" {
			visit(info)
		}
	})
}

// LogMirror holds what a restart would replay from the write-ahead log of one Host, apart from the state that
// the host works with. It is not safe for concurrent use, so only a simulation can pass it in HostOptions.
type LogMirror struct {
	// OnRecord is called after each record of group that is replayed or has become durable.
	OnRecord func(group GroupID)
	// OnSync is called when the log has reported a sync, before the host learns of it.
	OnSync func()
	// Sequence is that of the log's last sync.
	Sequence uint64

	state   *replayState
	pending []wal.Record
}

// DurableReplica is what a LogMirror holds of a replica.
type DurableReplica struct {
	Replica, Vote ID
	Term          uint64
	IsSuspect     bool
	// Floor is the log position below which the replica votes for nobody.
	Floor, LastEntry EntryID
	// CheckpointIndex is a lower bound of the index of the machine's durable state.
	CheckpointIndex uint64
	// ReleasedIndex is that of the last entry that the log is recorded to have dropped.
	ReleasedIndex uint64

	log *entryLog
}

// GetEntryTerm returns the term of the entry at index, or 0 if the log does not have it.
func (r DurableReplica) GetEntryTerm(index uint64) uint64 {
	if slot := r.log.getSlot(index); slot != nil {
		return slot.term
	}
	return 0
}

// GetReplica returns the replica of group. Its ID is 0 if the log has none.
func (m *LogMirror) GetReplica(group GroupID) DurableReplica {
	stored := m.state.replicas[group]
	if stored == nil {
		stored = &storedReplica{}
	}
	return DurableReplica{
		Replica: stored.replica, Vote: ID(stored.hardState.vote), Term: stored.hardState.term, IsSuspect: stored.isSuspect,
		Floor: exportEntryID(stored.floor), LastEntry: exportEntryID(stored.log.getLastEntry()),
		CheckpointIndex: max(stored.checkpointIndex, stored.initial.index), ReleasedIndex: m.state.logBases[group].index, log: &stored.log,
	}
}

// HasEnded reports whether the log records the end of a replica of group.
func (m *LogMirror) HasEnded(group GroupID, replica ID) bool {
	return slices.Contains(m.state.formerReplicas[group], replica)
}

// followLog empties the mirror, and returns options with callbacks that also update it.
func (m *LogMirror) followLog(options wal.Options) wal.Options {
	m.state = newReplayState()
	replay, onDurable := options.Replay, options.OnDurable
	options.Replay = func(record []byte, location wal.Location) error {
		m.applyRecord(record)
		return replay(record, location)
	}
	options.OnDurable = func(sequence uint64, locations []wal.Location) {
		for _, record := range m.pending[:len(locations)] {
			m.applyRecord(slices.Concat(record.Header, record.Payload))
		}
		m.Sequence, m.pending = sequence, slices.Delete(m.pending, 0, len(locations))
		m.OnSync()
		onDurable(sequence, locations)
	}
	return options
}

// applyRecord ignores a malformed record, which the host's own replay reports.
func (m *LogMirror) applyRecord(record []byte) {
	if m.state.applyRecord(record, wal.Location{}) == nil {
		reader := codec.NewReader(record[1:])
		m.OnRecord(GroupID(reader.Uint()))
	}
}
