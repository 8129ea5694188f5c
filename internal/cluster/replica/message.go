package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/dovetailforge/meridian/internal/base/codec"
)

// wireVersion is the first byte of every frame.
const wireVersion = 2

// messageKind says which fields of a message are set, besides the group, the sender and the recipient.
type messageKind byte

const (
	// messageRaft: raft, and annotation if that isAnnotated.
	messageRaft messageKind = iota + 1
	// messageConfirm asks a voter whether term is still its term: term, number (the round).
	messageConfirm
	// messageConfirmReply says that it is: term, number.
	messageConfirmReply
	// messageResign says that the leader of term has stepped down: term.
	messageResign
	// messageProbe comes from a suspect replica: number (the nonce), fenceTerm, configuration.
	messageProbe
	// messageProbeReply: number, fenceTerm, term, entry (the log position), committedTerm, isTrusted, configuration.
	messageProbeReply
	// messageMissing says that the sender's node does not hold the replica that a heartbeat was for.
	messageMissing
	// messageInvite asks the recipient's node for a replica to add as a learner: configuration.
	messageInvite
	// messageInviteReply names that replica as its sender.
	messageInviteReply
	// messageMembershipQuery comes from a replica that hears from no leader: number (its ID), term, entry (its last
	// committed one), isTrusted (its log reaches its floor).
	messageMembershipQuery
	// messageRemoval shows a settled configuration without the recipient: configuration.
	messageRemoval
	// messageSnapshotOffer: term, number (the transfer ID), entry and configuration (the checkpoint's), manifest.
	messageSnapshotOffer
	// messageSnapshotDone says that the sender durably holds the offered entry: term, number.
	messageSnapshotDone
	// messageDamaged tells the leader that the sender has damage: term, number (1 if it accepts entries; earlier releases send 0 and ignore it).
	messageDamaged
	// messageCheckpointQuery goes to any replica of the group on the recipient's node: number (the sender's checkpointIndex),
	// entry (from getCommitEvidence).
	messageCheckpointQuery
	// messageCheckpointReply: entry (a committed one), configuration (that at the entry, or a later one).
	messageCheckpointReply
	// messageEntryQuery asks for entries that the leader has released: term, number (the index before them), entry (the base of its log).
	messageEntryQuery
	// messageEntryReply: raft (a MsgApp of the query's term, with the first of those entries).
	messageEntryReply
	// messageLogReader precedes a snapshot offer and follows a configuration change, once for each reader of the sender's host: term, number (the reader's ID),
	// entry (its index is the nanoseconds until the reader's deadline). Earlier releases ignore it.
	messageLogReader
	// messageDigests passes a machine's new digests to the leader: term, manifest (their encoding).
	messageDigests
	// messageOutvoted names the digest that a quorum has in place of the recipient's: term, number (its value), entry (its index).
	messageOutvoted
	// messageWitnessQuery asks the recipient's node for the newest configuration that it knows: configuration (the sender's).
	messageWitnessQuery
	// messageWitnessReply: configuration (that of the node's replica, if it has one), number (the configuration index in its topology),
	// isTrusted (that replica has applied all its committed changes).
	messageWitnessReply
	// messageChallenge tells the leader of a committed configuration that the sender lacks: number (its index), configuration.
	messageChallenge
	// messageObsolete names the configuration that has ended the sender's history: configuration.
	messageObsolete
	// messageConflict stops the recipient: configuration (of a history that conflicts with its own), isTrusted (the sender is of that
	// history). Earlier releases ignore it.
	messageConflict
)

// branchesFlag is set in the kind of a message that ends with the branches of its configuration.
const branchesFlag messageKind = 0x80

func (k messageKind) hasRaftMessage() bool { return k == messageRaft || k == messageEntryReply }

// message is an element of a ServiceRaft frame.
type message struct {
	kind          messageKind
	group         GroupID
	from, to      ID
	raft          *raftpb.Message
	annotation    annotation
	term, number  uint64
	fenceTerm     uint64
	committedTerm uint64
	isTrusted     bool
	entry         entryID
	configuration configuration
	manifest      []byte
}

// annotation is what this package adds to a message of the Raft library.
type annotation struct {
	// damageLevel is the sender's, in a heartbeat and in its response.
	damageLevel damageLevel
	// replicatedIndex is that of the sender of a heartbeat.
	replicatedIndex uint64
	// appliedIndex, firstIndex and lastIndex describe the machine and the log of the sender of a heartbeat response.
	appliedIndex, firstIndex, lastIndex uint64
	// candidateLogTerm repeats, in a vote, the LogTerm of its request.
	candidateLogTerm uint64
	// configurationIndex is that of the sender of a heartbeat.
	configurationIndex uint64
}

func isAnnotated(messageType raftpb.MessageType) bool {
	return messageType == raftpb.MsgHeartbeat || messageType == raftpb.MsgHeartbeatResp || messageType == raftpb.MsgVoteResp
}

func appendAnnotation(buffer []byte, a annotation) []byte {
	for _, value := range [...]uint64{uint64(a.damageLevel), a.replicatedIndex, a.appliedIndex, a.firstIndex, a.lastIndex, a.candidateLogTerm, a.configurationIndex} {
		buffer = codec.AppendUint(buffer, value)
	}
	return buffer
}

func readAnnotation(reader *codec.Reader) annotation {
	return annotation{damageLevel(reader.Uint()), reader.Uint(), reader.Uint(), reader.Uint(), reader.Uint(), reader.Uint(), reader.Uint()}
}

// frameBuilder coalesces the messages for one node. It refers to large entry data instead of copying it.
type frameBuilder struct {
	buffer     []byte
	references []dataReference
	totalBytes int
	parts      [][]byte
}

// dataReference is data that belongs at offset in the buffer.
type dataReference struct {
	offset int
	data   []byte
}

// minReferencedBytes is the size from which entry data is not copied.
const minReferencedBytes = 1024

func (b *frameBuilder) isEmpty() bool { return len(b.buffer) == 0 }

func (b *frameBuilder) addMessage(m *message) {
	previousBytes := len(b.buffer)
	if b.isEmpty() {
		b.buffer = append(b.buffer, wireVersion)
	}
	kindOffset := len(b.buffer)
	b.buffer = codec.AppendUint(append(b.buffer, byte(m.kind)), uint64(m.group))
	b.buffer = codec.AppendUint(codec.AppendUint(b.buffer, uint64(m.from)), uint64(m.to))
	if m.kind.hasRaftMessage() {
		if b.addRaftMessage(m.raft); isAnnotated(m.raft.GetType()) {
			b.buffer = appendAnnotation(b.buffer, m.annotation)
		}
	} else {
		b.buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(b.buffer, m.term), m.number), m.fenceTerm)
		b.buffer = codec.AppendBool(codec.AppendUint(b.buffer, m.committedTerm), m.isTrusted)
		b.buffer = codec.AppendBytes(appendJointConfiguration(appendEntryID(b.buffer, m.entry), m.configuration), m.manifest)
		if branches := m.configuration.branches; len(branches) > 0 {
			b.buffer[kindOffset] |= byte(branchesFlag)
			b.buffer = appendBranches(b.buffer, branches)
		}
	}
	b.totalBytes += len(b.buffer) - previousBytes
}

func (b *frameBuilder) addRaftMessage(m *raftpb.Message) {
	buffer := codec.AppendBool(append(b.buffer, byte(m.GetType())), m.GetReject())
	for _, value := range [...]uint64{m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit(), m.GetRejectHint()} {
		buffer = codec.AppendUint(buffer, value)
	}
	buffer = codec.AppendUint(codec.AppendBytes(buffer, m.GetContext()), uint64(len(m.GetEntries())))
	for _, entry := range m.GetEntries() {
		data := entry.GetData()
		buffer = append(codec.AppendUint(buffer, entry.GetTerm()), byte(entry.GetType()))
		buffer = codec.AppendUint(buffer, uint64(len(data)))
		if len(data) < minReferencedBytes {
			buffer = append(buffer, data...)
		} else {
			b.references = append(b.references, dataReference{len(buffer), data})
			b.totalBytes += len(data)
		}
	}
	b.buffer = buffer
}

// getParts returns the frame, in parts that are valid until reset.
func (b *frameBuilder) getParts() [][]byte {
	offset := 0
	for _, reference := range b.references {
		b.parts = append(b.parts, b.buffer[offset:reference.offset], reference.data)
		offset = reference.offset
	}
	b.parts = append(b.parts, b.buffer[offset:])
	return b.parts
}

func (b *frameBuilder) reset() {
	clear(b.references)
	clear(b.parts)
	*b = frameBuilder{buffer: b.buffer[:0], references: b.references[:0], parts: b.parts[:0]}
}

// decodeFrame calls visit for the messages of frame, up to the first malformed one. They alias frame.
func decodeFrame(frame []byte, visit func(message)) error {
	reader := codec.NewReader(frame)
	if reader.Byte() != wireVersion {
		reader.Fail()
	}
	for reader.Len() > 0 {
		m := message{kind: messageKind(reader.Byte()), group: GroupID(reader.Uint()), from: ID(reader.Uint()), to: ID(reader.Uint())}
		if m.kind.hasRaftMessage() {
			m.raft = readRaftMessage(&reader, m.from, m.to)
			if m.term = m.raft.GetTerm(); isAnnotated(m.raft.GetType()) {
				m.annotation = readAnnotation(&reader)
			}
		} else {
			m.term, m.number, m.fenceTerm = reader.Uint(), reader.Uint(), reader.Uint()
			m.committedTerm, m.isTrusted = reader.Uint(), reader.Bool()
			m.entry, m.configuration, m.manifest = readEntryID(&reader), readJointConfiguration(&reader), reader.Bytes()
			if m.kind&branchesFlag != 0 {
				m.kind, m.configuration.branches = m.kind&^branchesFlag, readBranches(&reader)
			}
		}
		if reader.Err() == nil {
			visit(m)
		}
	}
	return reader.Err()
}

func readRaftMessage(reader *codec.Reader, from, to ID) *raftpb.Message {
	// One allocation holds the message and its optional fields.
	fields := &struct {
		message                                            raftpb.Message
		messageType                                        raftpb.MessageType
		reject                                             bool
		term, logTerm, index, commit, rejectHint, from, to uint64
	}{
		messageType: raftpb.MessageType(reader.Byte()), reject: reader.Bool(),
		term: reader.Uint(), logTerm: reader.Uint(), index: reader.Uint(), commit: reader.Uint(), rejectHint: reader.Uint(),
		from: uint64(from), to: uint64(to),
	}
	m := &fields.message
	m.Type, m.Reject, m.From, m.To = &fields.messageType, &fields.reject, &fields.from, &fields.to
	m.Term, m.LogTerm, m.Index, m.Commit, m.RejectHint = &fields.term, &fields.logTerm, &fields.index, &fields.commit, &fields.rejectHint
	m.Context = reader.Bytes()
	for offset := range uint64(reader.Count()) {
		id := entryID{term: reader.Uint(), index: fields.index + 1 + offset}
		m.Entries = append(m.Entries, newEntry(id, raftpb.EntryType(reader.Byte()), reader.Bytes()))
	}
	if !isPeerMessage(fields.messageType) || fields.term == 0 {
		reader.Fail()
	}
	return m
}

// isPeerMessage reports whether replicas exchange Raft messages of messageType.
func isPeerMessage(messageType raftpb.MessageType) bool {
	switch messageType {
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgTimeoutNow,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp:
		return true
	default:
		return false
	}
}
