package shard

import (
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// messageType is the first byte of a message between shards. The values are stored in the log, and each
// has an entry in messageRoles.
//
// Every message continues with a subject (a transaction ID, or a location) and a timestamp. The
// receiver advances its clock to that timestamp before it does anything else.
type messageType byte

const (
	// messagePrepare carries a command to a participant: whether it is the only one, the last slot
	// that the coordinator believes it owns, and the command.
	messagePrepare messageType = 1
	// messageProposal carries a participant's proposal in its timestamp.
	messageProposal messageType = 2
	// messageSequence carries the largest proposal in its timestamp.
	messageSequence messageType = 3
	// messageVoteYes carries the participant's plan summary.
	messageVoteYes messageType = 4
	// messageRefusal carries an error from a participant or from a book.
	messageRefusal messageType = 5
	// messageCommit carries the commit timestamp, and the items that arrive from other shards.
	messageCommit messageType = 6
	// messageAbort ends an attempt without effects.
	messageAbort messageType = 7
	// messageHandoff gives the decision of a read to the shard of its book: a header and the command.
	messageHandoff messageType = 8
	// messageOutcome carries that shard's timestamp and the book's view.
	messageOutcome messageType = 9
	// messageFence carries a location's highest opened and highest revoked incarnation.
	messageFence messageType = 10
	// messageFenceConfirmed returns those two values once they are in force.
	messageFenceConfirmed messageType = 11
	// messagePing only needs an acknowledgement, so that a silent shard is noticed.
	messagePing messageType = 12
	// messageSlotMap carries the slot map after the sender's split, or answers a messageSlotMapRequest.
	messageSlotMap messageType = 13
	// messageDecline returns the decision of a transaction that cannot commit at once.
	messageDecline messageType = 14
	// messageActionHandoff is the coordinator's vote, followed by the content of a messageHandoff.
	messageActionHandoff messageType = 15
	// messageActionOutcome answers that with the caller's response, followed by its vote or the book's outcome.
	messageActionOutcome messageType = 16
	// messageFreezeRequest carries the key and the items of a freezeJob. Its subject is the round.
	messageFreezeRequest messageType = 17
	// messageFreezeReply answers that with the key, and whether every item is confirmed.
	messageFreezeReply messageType = 18
	// messagePrepareDecision is a messagePrepare whose receiver does not vote, but decides after the coordinator's messageVoteYes.
	messagePrepareDecision messageType = 19
	// messagePart carries the next bytes of a long message, whose length is its subject.
	messagePart messageType = 20
	// messageReadConfirmed answers the messageCommit of a read whose view the participant still held.
	messageReadConfirmed messageType = 21
	// messagePayeesBlocked precedes the refusal of a settlement, and carries its accounts that wait for a silent shard.
	messagePayeesBlocked messageType = 22
	// messageFeeBookRequest carries the sender's slots, and asks for the books that pay fees to their accounts.
	messageFeeBookRequest messageType = 23
	// messageFeeBookReply answers that with the sender's slots, and an account and a commodity for each such book.
	messageFeeBookReply messageType = 24
	// messageSlotMapVersion has the version of the sender's slot map as its subject.
	messageSlotMapVersion messageType = 25
	// messageSlotMapRequest answers that if the receiver's own map is older.
	messageSlotMapRequest messageType = 26
	// messageFenceBatch replaces messageFence in command.EntryVersion6. It carries a location and those two values for each of several fences.
	messageFenceBatch messageType = 27
	// messageFenceBatchConfirmed returns those of them that were in force at once. Each of the others gets a messageFenceConfirmed.
	messageFenceBatchConfirmed messageType = 28
	// messageMergeRequest carries the slots of the upper parent of the Merge whose ID is its subject.
	messageMergeRequest messageType = 30
	// messageMergeAnswer answers that with whether the lower parent has frozen.
	messageMergeAnswer messageType = 31
	// messageMerged is the first message of a merged shard. It carries the slot map, and a final packet of each parent.
	messageMerged messageType = 32
	// messageCatalog carries an encoded meridianv1.Catalog, whose version is its subject.
	messageCatalog messageType = 40
	// messageCatalogConfirmed answers that with the sender's version as its subject, and its slots.
	messageCatalogConfirmed messageType = 41
)

// messageRole says what a message does with the fragments of its receiver. It is 0 for an unknown type.
type messageRole uint8

const (
	// startsFragment marks a message that carries a command.
	startsFragment messageRole = iota + 1
	// continuesFragment marks a message whose subject is the transaction of an earlier fragment.
	continuesFragment
	usesNoFragment
)

var messageRoles = [256]messageRole{
	messagePrepare:             startsFragment,
	messageProposal:            continuesFragment,
	messageSequence:            continuesFragment,
	messageVoteYes:             continuesFragment,
	messageRefusal:             continuesFragment,
	messageCommit:              continuesFragment,
	messageAbort:               continuesFragment,
	messageHandoff:             startsFragment,
	messageOutcome:             continuesFragment,
	messageFence:               usesNoFragment,
	messageFenceConfirmed:      usesNoFragment,
	messagePing:                usesNoFragment,
	messageSlotMap:             usesNoFragment,
	messageDecline:             continuesFragment,
	messageActionHandoff:       startsFragment,
	messageActionOutcome:       continuesFragment,
	messageFreezeRequest:       usesNoFragment,
	messageFreezeReply:         usesNoFragment,
	messagePrepareDecision:     startsFragment,
	messagePart:                usesNoFragment,
	messageReadConfirmed:       usesNoFragment,
	messagePayeesBlocked:       continuesFragment,
	messageFeeBookRequest:      usesNoFragment,
	messageFeeBookReply:        usesNoFragment,
	messageSlotMapVersion:      usesNoFragment,
	messageSlotMapRequest:      usesNoFragment,
	messageFenceBatch:          usesNoFragment,
	messageFenceBatchConfirmed: usesNoFragment,
	messageMergeRequest:        usesNoFragment,
	messageMergeAnswer:         usesNoFragment,
	messageMerged:              usesNoFragment,
	messageCatalog:             usesNoFragment,
	messageCatalogConfirmed:    usesNoFragment,
}

// beginMessage returns the start of a message, in a buffer that the next call reuses.
func (s *sharedState) beginMessage(kind messageType, subject uint64, timestamp int64) []byte {
	return codec.AppendFixed64(codec.AppendUint(append(s.scratch.message[:0], byte(kind)), subject), uint64(timestamp))
}

// sendMessage sends a message that beginMessage started, unless destination was merged.
func (s *sharedState) sendMessage(destination command.ShardID, message []byte) {
	if s.isUnreachable(destination) {
		return
	}
	if len(message) > s.limits.MaxMessageBytes && s.entryVersion >= command.EntryVersion3 {
		s.sendParts(destination, message)
		return
	}
	s.scratch.message = message
	s.channels.Send(destination, message)
}

// sendRefusal tells the coordinator of transactionID that it cannot commit, as of this shard's clock.
func (s *sharedState) sendRefusal(transactionID uint64, refusal *meridianv1.Error) {
	message := s.beginMessage(messageRefusal, transactionID, s.clock.Value())
	s.sendMessage(getCoordinator(transactionID), codec.AppendProto(message, refusal))
}

func (s *sharedState) beginResponseMessage(transactionID uint64, response *meridianv1.Response) []byte {
	s.scratch.payload = codec.AppendProto(s.scratch.payload[:0], response)
	return codec.AppendBytes(s.beginMessage(messageActionOutcome, transactionID, response.Timestamp), s.scratch.payload)
}

func readMessageHeader(reader *codec.Reader) (kind messageType, subject uint64, timestamp int64) {
	return messageType(reader.Byte()), reader.Uint(), int64(reader.Fixed64())
}

func (s *Shard) applyMessage(source command.ShardID, message []byte) {
	if s.failure != nil {
		return
	}
	s.trimAfterLoads()
	s.lookahead.advanceTo(message)
	s.executeMessage(source, message)
}

func (s *Shard) executeMessage(source command.ShardID, message []byte) {
	reader := codec.NewReader(message)
	kind, subject, timestamp := readMessageHeader(&reader)
	s.clock.Observe(timestamp)
	switch kind {
	case messagePrepare, messagePrepareDecision:
		s.transactions.handlePrepare(kind, subject, &reader)
	case messageHandoff, messageActionHandoff:
		s.transactions.handleHandoff(kind, subject, &reader)
	case messageFence:
		s.fences.handleFence(pendingFence{source: source, location: subject, opened: reader.Uint(), revoked: reader.Uint()})
	case messageFenceConfirmed:
		s.sessions.handleFenceConfirmed(pendingFence{source: source, location: subject, opened: reader.Uint(), revoked: reader.Uint()})
	case messageFenceBatch:
		s.fences.handleFenceBatch(source, readFenceBatch(source, &reader))
	case messageFenceBatchConfirmed:
		for _, fence := range readFenceBatch(source, &reader) {
			s.sessions.handleFenceConfirmed(fence)
		}
	case messageFreezeRequest:
		s.freezes.handleFreezeRequest(source, subject, &reader)
	case messageFreezeReply:
		s.freezes.handleFreezeReply(source, subject, &reader)
	case messageFeeBookRequest:
		s.feeBooks.handleFeeBookRequest(source, &reader)
	case messageFeeBookReply:
		s.feeBooks.handleFeeBookReply(&reader)
	case messageCatalog:
		s.catalogs.handleCatalog(source, subject, reader.Rest())
	case messageCatalogConfirmed:
		s.catalogs.handleConfirmation(source, subject, readSlotRange(&reader))
	case messageSlotMapVersion:
		if subject > s.slotMap.Version {
			s.sendMessage(source, s.beginMessage(messageSlotMapRequest, 0, 0))
		}
	case messageSlotMapRequest:
		s.sendMessage(source, s.splits.buildSlotMapMessage(s.slotMap))
	case messageSlotMap:
		if slotMap := command.ReadSlotMap(&reader); reader.Err() == nil {
			s.splits.adoptSlotMap(slotMap)
		}
	case messageMergeRequest:
		s.merges.handleMergeRequest(source, subject, readSlotRange(&reader))
	case messageMergeAnswer:
		s.merges.handleMergeAnswer(subject, reader.Bool())
	case messageMerged:
		s.handleMerged(&reader)
	case messagePart:
		s.handlePart(source, int(subject), reader.Rest())
	case messageReadConfirmed:
		s.reads.handleReadConfirmed(subject)
	case messagePing:
	default:
		if messageRoles[kind] != continuesFragment {
			s.fail(fmt.Errorf("unknown message type %d from shard %d", kind, source))
		} else if f := s.fragments.findFragment(subject); f != nil {
			// An attempt that has ended has no fragment, and its ID is never used again.
			s.transactions.applyFragmentMessage(f, source, kind, timestamp, &reader)
		} else if kind == messageRefusal {
			s.reads.failUnconfirmedRead(subject)
		}
	}
	if err := reader.Err(); err != nil {
		s.fail(fmt.Errorf("message of type %d from shard %d: %w", kind, source, err))
	}
}

func (t *transactionProtocol) applyFragmentMessage(f *fragment, source command.ShardID, kind messageType, timestamp int64, reader *codec.Reader) {
	switch kind {
	case messageProposal:
		t.handleProposal(f, timestamp)
	case messageSequence:
		t.fragments.queues.Sequence(&f.entry, timestamp)
	case messageVoteYes:
		t.handleVoteYes(f, source, reader.Rest())
	case messageRefusal:
		refusal := &meridianv1.Error{}
		if refusal.UnmarshalVT(reader.Rest()) != nil {
			reader.Fail()
			return
		}
		t.handleRefusal(f, source, timestamp, refusal)
	case messageCommit:
		t.handleCommit(f, timestamp, reader)
	case messageAbort:
		t.release(f)
		t.discardFragment(f)
	case messagePayeesBlocked:
		t.settlements.deferPayables(f, readAccounts(reader))
	case messageDecline:
		t.handleDecline(f)
	case messageActionOutcome:
		reader.Bytes()
		t.handleOutcome(f, timestamp, reader)
	case messageOutcome:
		t.handleOutcome(f, timestamp, reader)
	default:
		reader.Fail()
	}
}
