package shard

import (
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/channel"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy"
)

// A command that needs one other shard, for its book or for its other accounts, is handed off: the coordinator
// votes and reserves first, and the other shard decides. That shard commits at once, ahead of its queues, and reserves
// nothing. Its outcome is final and holds the response, so the caller is answered after two consensus rounds,
// while the coordinator still logs it. Until then the coordinator's reservations hold back reads, as a participant's do.
//
// A handoff has no position, so waiting for a reservation could deadlock. The shard declines instead, and
// the coordinator starts a new attempt that is ordered on both (contention.go).

// defaultMaxHandoffWaitMs is the wait for an acknowledgement from which a shard gets no transaction to decide. It
// may have failed, and only an ordered attempt could then be cancelled.
const defaultMaxHandoffWaitMs = 150

// canHandOff reports whether the sole participant of a new transaction should decide it.
func (s *Shard) canHandOff(f *fragment) bool {
	return len(f.participants) == 1 && mayEndOnAccounts(&f.command) && (f.command.Type != command.TypeRead || s.hasContentionRules()) &&
		s.channels.GetWaitedMs(f.participants[0].shard) < s.maxHandoffWaitMs
}

// handOff gives the decision to f.decidingShard. The coordinator can no longer cancel an action: that shard may have committed.
func (s *Shard) handOff(f *fragment) {
	c, header := &f.command, f.plan.CreditLimit()
	if !c.UsesBook() {
		header = int64(len(c.Legs) - len(f.entry.Legs))
	}
	var message []byte
	if c.Type.IsAction() || !c.UsesBook() {
		s.economy.AssignDeliveredItemID(c, f.plan)
		s.scratch.payload = f.plan.AppendVote(s.scratch.payload[:0])
		message = codec.AppendBytes(s.beginMessage(messageActionHandoff, f.id, s.clock.Value()), s.scratch.payload)
	} else {
		message = s.beginMessage(messageHandoff, f.id, s.clock.Value())
	}
	s.sendHandoff(f, append(codec.AppendInt(message, header), f.encoded...))
}

func (s *Shard) sendHandoff(f *fragment, message []byte) {
	if f.handedOff = true; !f.reserved {
		s.reserve(f)
	}
	if f.waiter != 0 && !s.isCancellableRead(f) {
		s.observer.ExpectOutcome(f.waiter, f.id, f.decidingShard)
	}
	s.sendMessage(f.decidingShard, message)
}

// handoffHeader is what precedes the command in a messageHandoff or a messageActionHandoff.
type handoffHeader struct {
	// vote is the coordinator's, and is empty in a messageHandoff.
	vote []byte
	// number is the credit limit for a book, or else the number of accounts that the receiver should have.
	number int64
}

func readHandoffHeader(kind messageType, reader *codec.Reader) (header handoffHeader) {
	if kind == messageActionHandoff {
		header.vote = reader.Bytes()
	}
	header.number = reader.Int()
	return header
}

// handleHandoff decides another shard's transaction on a local book or local accounts.
func (s *Shard) handleHandoff(kind messageType, transactionID uint64, reader *codec.Reader) {
	header := readHandoffHeader(kind, reader)
	f, err := s.decodeFragment(reader.Rest())
	if err != nil {
		s.fail(fmt.Errorf("command of transaction %d: %w", transactionID, err))
		return
	}
	s.scratch.effects.Reset()
	if f.id = transactionID; f.command.UsesBook() {
		s.decideOnBook(f, header)
	} else {
		s.decideOnAccounts(f, header)
	}
	s.freeFragment(f)
}

func (s *Shard) decideOnAccounts(f *fragment, header handoffHeader) {
	s.selectLocalLegs(f)
	s.attachPlan(f)
	verdict := economy.VerdictWait
	var refusal *meridianv1.Error
	// Fewer accounts are local after a split.
	if int64(len(f.entry.Legs)) == header.number {
		verdict, refusal = s.checkGuards(f)
	}
	s.finishHandoff(f, header, verdict, refusal)
}

// finishHandoff acts on the evaluation of a fragment that this shard decides for its coordinator.
func (s *Shard) finishHandoff(f *fragment, header handoffHeader, verdict economy.Verdict, refusal *meridianv1.Error) {
	s.scratch.votes = append(s.scratch.votes[:0], header.vote)
	c, result := &f.command, s.beginActionResult(f.id)
	if verdict == economy.VerdictYes && c.Type == command.TypeRead {
		s.sendReadOutcome(f)
		return
	} else if verdict == economy.VerdictYes {
		refusal = s.economy.Decide(c, f.plan, s.scratch.votes, result)
	}
	switch {
	case refusal != nil:
		s.sendRefusal(f.id, refusal)
	case verdict != economy.VerdictYes:
		s.sendMessage(getCoordinator(f.id), s.beginMessage(messageDecline, f.id, s.clock.Value()))
	default:
		timestamp := s.clock.IssueTimestamp()
		if refusal := s.checkTimeWindow(c, timestamp); refusal != nil {
			s.sendRefusal(f.id, refusal)
			return
		}
		s.sendMessage(getCoordinator(f.id), f.plan.AppendVote(s.beginOutcome(f, header, timestamp, result)))
		s.economy.Commit(c, f.plan, s.scratch.votes, nil, &s.scratch.effects)
		s.recordEffects(c, f.id, timestamp)
	}
}

// beginOutcome returns the start of the message that reports the commit of f, which came with header.
func (s *Shard) beginOutcome(f *fragment, header handoffHeader, timestamp int64, result *meridianv1.ActionResult) []byte {
	if len(header.vote) == 0 {
		return s.beginMessage(messageOutcome, f.id, timestamp)
	}
	response := s.beginResponse(timestamp)
	response.Action = result
	return s.beginResponseMessage(f.id, response)
}

func (s *Shard) beginResponseMessage(transactionID uint64, response *meridianv1.Response) []byte {
	s.scratch.payload = codec.AppendProto(s.scratch.payload[:0], response)
	return codec.AppendBytes(s.beginMessage(messageActionOutcome, transactionID, response.Timestamp), s.scratch.payload)
}

// VisitResponses calls visit with the encoded meridianv1.Response of each handed-off action whose commit packet
// reports. That commit is durable, even if the packet is a duplicate or is never logged.
func VisitResponses(packet []byte, visit func(transactionID uint64, response []byte)) {
	channel.VisitMessages(packet, func(message []byte) {
		if len(message) == 0 || messageType(message[0]) != messageActionOutcome {
			return
		}
		reader := codec.NewReader(message)
		_, transactionID, _ := readMessageHeader(&reader)
		if response := reader.Bytes(); reader.Err() == nil {
			visit(transactionID, response)
		}
	})
}

// HasHandoff reports whether packet gives the decision of a transaction to its receiver.
func HasHandoff(packet []byte) (hasHandoff bool) {
	channel.VisitMessages(packet, func(message []byte) {
		if len(message) > 0 && (messageType(message[0]) == messageHandoff || messageType(message[0]) == messageActionHandoff) {
			hasHandoff = true
		}
	})
	return hasHandoff
}

// handleOutcome finishes a transaction that f.decidingShard has committed.
func (s *Shard) handleOutcome(f *fragment, timestamp int64, reader *codec.Reader) {
	votes := s.collectVotes(f)
	switch c := &f.command; {
	case c.Type == command.TypeRead && c.UsesBook():
		s.scratch.bookView.Reset()
		if s.scratch.bookView.UnmarshalVT(reader.Rest()) != nil {
			reader.Fail()
		}
	case !c.UsesBook():
		votes = append(votes, reader.Rest())
		s.scratch.votes = votes
	case !c.ConfiguresBook():
		s.scratch.outcome.Read(reader)
	}
	if reader.Err() == nil {
		s.scratch.effects.Reset()
		s.commitTransaction(f, timestamp, votes)
	}
}

// handleDecline replaces the attempt declined with one that is ordered on both shards.
func (s *Shard) handleDecline(declined *fragment) {
	f := s.allocateFragment()
	s.release(declined)
	_ = f.decode(declined.encoded) // These bytes have been decoded before.
	f.waiter, f.joiners = declined.waiter, declined.joiners
	if s.hasContentionRules() {
		f.decidingShard = declined.decidingShard
	}
	s.discardFragment(declined)
	// After a split, the other accounts may be on other shards.
	if s.routeTransaction(f); len(f.participants) != 1 || f.participants[0].shard != f.decidingShard {
		f.decidingShard = 0
	}
	s.startAttempt(f)
}
