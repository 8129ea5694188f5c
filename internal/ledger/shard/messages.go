package shard

import (
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// messageType is the first byte of a message between shards. The values are stored in the log.
//
// Every message continues with a subject (a transaction ID, or a location) and a timestamp. The
// receiver advances its clock to that timestamp before it does anything else.
type messageType byte

const (
	// messagePrepare carries a command to a participant: whether it is the only one, the last slot
	// that the coordinator believes it owns, and the command.
	messagePrepare messageType = iota + 1
	// messageProposal carries a participant's proposal in its timestamp.
	messageProposal
	// messageSequence carries the largest proposal in its timestamp.
	messageSequence
	// messageVoteYes carries the participant's plan summary.
	messageVoteYes
	// messageRefusal carries an error from a participant or from a book.
	messageRefusal
	// messageCommit carries the commit timestamp, and the items that arrive from other shards.
	messageCommit
	// messageAbort ends an attempt without effects.
	messageAbort
	// messageHandoff gives the decision to another shard: a header and the command.
	messageHandoff
	// messageOutcome carries that shard's commit timestamp, and its vote, or a book's outcome or view.
	messageOutcome
	// messageFence carries a location's highest opened and highest revoked incarnation.
	messageFence
	// messageFenceConfirmed returns those two values once they are in force.
	messageFenceConfirmed
	// messagePing only needs an acknowledgement, so that a silent shard is noticed.
	messagePing
	// messageSlotMap carries the slot map after the sender's split.
	messageSlotMap
	// messageDecline returns the decision of a transaction that cannot commit at once.
	messageDecline
	// messageActionHandoff is the coordinator's vote, followed by the content of a messageHandoff.
	messageActionHandoff
	// messageActionOutcome answers that with the caller's response, followed by the content of a messageOutcome.
	messageActionOutcome
)

// beginMessage returns the start of a message, in a buffer that the next call reuses.
func (s *Shard) beginMessage(kind messageType, subject uint64, timestamp int64) []byte {
	return codec.AppendFixed64(codec.AppendUint(append(s.scratch.message[:0], byte(kind)), subject), uint64(timestamp))
}

// sendMessage sends a message that beginMessage started.
func (s *Shard) sendMessage(destination command.ShardID, message []byte) {
	s.scratch.message = message
	s.channels.Send(destination, message)
}

// sendRefusal tells the coordinator of transactionID that it cannot commit, as of this shard's clock.
func (s *Shard) sendRefusal(transactionID uint64, refusal *meridianv1.Error) {
	message := s.beginMessage(messageRefusal, transactionID, s.clock.Value())
	s.sendMessage(getCoordinator(transactionID), codec.AppendProto(message, refusal))
}

func readMessageHeader(reader *codec.Reader) (kind messageType, subject uint64, timestamp int64) {
	return messageType(reader.Byte()), reader.Uint(), int64(reader.Fixed64())
}

func (s *Shard) applyMessage(source command.ShardID, message []byte) {
	s.lookahead.advanceTo(message)
	s.delta.inputCount++
	reader := codec.NewReader(message)
	kind, subject, timestamp := readMessageHeader(&reader)
	s.clock.Observe(timestamp)
	switch kind {
	case messagePrepare:
		s.handlePrepare(subject, &reader)
	case messageHandoff, messageActionHandoff:
		s.handleHandoff(kind, subject, &reader)
	case messageFence:
		s.handleFence(pendingFence{source: source, location: subject, opened: reader.Uint(), revoked: reader.Uint()})
	case messageFenceConfirmed:
		s.handleFenceConfirmed(pendingFence{source: source, location: subject, opened: reader.Uint(), revoked: reader.Uint()})
	case messageSlotMap:
		s.adoptSlotMap(command.ReadSlotMap(&reader))
	case messagePing:
	default:
		// An attempt that has ended has no fragment, and its ID is never used again.
		if f := s.findFragment(subject); f != nil {
			s.applyFragmentMessage(f, source, kind, timestamp, &reader)
		}
	}
	if err := reader.Err(); err != nil {
		panic(fmt.Sprintf("shard %d: message of type %d from shard %d: %v", s.id, kind, source, err))
	}
}

func (s *Shard) applyFragmentMessage(f *fragment, source command.ShardID, kind messageType, timestamp int64, reader *codec.Reader) {
	switch kind {
	case messageProposal:
		s.handleProposal(f, timestamp)
	case messageSequence:
		s.queues.Sequence(&f.entry, timestamp)
	case messageVoteYes:
		s.handleVoteYes(f, source, reader.Rest())
	case messageRefusal:
		refusal := &meridianv1.Error{}
		if refusal.UnmarshalVT(reader.Rest()) != nil {
			reader.Fail()
			return
		}
		s.abortTransaction(f, timestamp, refusal)
	case messageCommit:
		s.handleCommit(f, timestamp, reader)
	case messageAbort:
		s.release(f)
		s.discardFragment(f)
	case messageDecline:
		s.handleDecline(f)
	case messageActionOutcome:
		reader.Bytes()
		s.handleOutcome(f, timestamp, reader)
	case messageOutcome:
		s.handleOutcome(f, timestamp, reader)
	default:
		reader.Fail()
	}
}
