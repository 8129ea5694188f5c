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

// canHandOff reports whether the sole participant of a new transaction should decide it.
func (t *transactionProtocol) canHandOff(f *fragment) bool {
	return len(f.participants) == 1 && mayEndOnAccounts(&f.command) && (f.command.Type != command.TypeRead || t.hasContentionRules()) &&
		t.channels.GetWaitedMs(f.participants[0].shard) < t.maxHandoffWaitMs
}

// handOff gives the decision to f.decidingShard. The coordinator can no longer cancel an action: that shard may have committed.
func (t *transactionProtocol) handOff(f *fragment) {
	c, header := &f.command, f.plan.CreditLimit()
	if !c.UsesBook() {
		header = int64(len(c.Legs) - len(f.entry.Legs))
	}
	var message []byte
	if c.Type.IsAction() || !c.UsesBook() {
		t.economy.AssignDeliveredItemID(c, f.plan)
		t.scratch.payload = f.plan.AppendVote(t.scratch.payload[:0])
		message = codec.AppendBytes(t.beginMessage(messageActionHandoff, f.id, t.clock.Value()), t.scratch.payload)
	} else {
		message = t.beginMessage(messageHandoff, f.id, t.clock.Value())
	}
	t.sendHandoff(f, append(codec.AppendInt(message, header), f.encoded...))
	if c.Type == command.TypeRead && !c.UsesBook() {
		t.noteHandedOffRead(f)
	}
}

func (t *transactionProtocol) sendHandoff(f *fragment, message []byte) {
	if f.handedOff = true; !f.reserved {
		t.reserve(f)
	}
	if f.waiter != 0 && !t.isCancellableRead(f) {
		t.observer.ExpectOutcome(f.waiter, f.id, f.decidingShard)
	}
	t.sendMessage(f.decidingShard, message)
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
func (t *transactionProtocol) handleHandoff(kind messageType, transactionID uint64, reader *codec.Reader) {
	header := readHandoffHeader(kind, reader)
	f, err := t.lookahead.decodeFragment(reader.Rest())
	if err != nil {
		t.fail(fmt.Errorf("command of transaction %d: %w", transactionID, err))
		return
	}
	t.scratch.effects.Reset()
	if f.id = transactionID; f.command.UsesBook() {
		t.decideOnBook(f, header)
	} else {
		t.decideOnAccounts(f, header)
	}
	t.fragments.freeFragment(f)
}

func (t *transactionProtocol) decideOnAccounts(f *fragment, header handoffHeader) {
	t.selectLocalLegs(f)
	t.fragments.attachPlan(f)
	verdict := economy.VerdictWait
	var refusal *meridianv1.Error
	// Fewer accounts are local after a split.
	if int64(len(f.entry.Legs)) == header.number {
		verdict, refusal = t.checkGuardsWithinBudget(f)
	}
	t.finishHandoff(f, header, verdict, refusal)
}

// finishHandoff acts on the evaluation of a fragment that this shard decides for its coordinator.
func (t *transactionProtocol) finishHandoff(f *fragment, header handoffHeader, verdict economy.Verdict, refusal *meridianv1.Error) {
	t.scratch.votes = append(t.scratch.votes[:0], header.vote)
	c, result := &f.command, t.beginActionResult(f.id)
	if verdict == economy.VerdictYes && c.Type == command.TypeRead {
		t.reads.sendReadOutcome(f)
		return
	} else if verdict == economy.VerdictYes {
		refusal = t.economy.Decide(c, f.plan, t.scratch.votes, result)
	}
	switch {
	case refusal != nil:
		t.sendRefusal(f.id, refusal)
	case verdict != economy.VerdictYes:
		t.sendMessage(getCoordinator(f.id), t.beginMessage(messageDecline, f.id, t.clock.Value()))
	default:
		timestamp := t.clock.IssueTimestamp()
		if refusal := t.checkCommit(c, timestamp); refusal != nil {
			t.sendRefusal(f.id, refusal)
			return
		}
		t.sendMessage(getCoordinator(f.id), f.plan.AppendVote(t.beginOutcome(f, header, timestamp, result)))
		t.economy.Commit(c, f.plan, t.scratch.votes, nil, &t.scratch.effects)
		t.recordEffects(c, f.id, timestamp)
	}
}

// beginOutcome returns the start of the message that reports the commit of f, which came with header.
func (t *transactionProtocol) beginOutcome(f *fragment, header handoffHeader, timestamp int64, result *meridianv1.ActionResult) []byte {
	if len(header.vote) == 0 {
		return t.beginMessage(messageOutcome, f.id, timestamp)
	}
	response := t.beginResponse(timestamp)
	response.Action = result
	return t.beginResponseMessage(f.id, response)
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
func (t *transactionProtocol) handleOutcome(f *fragment, timestamp int64, reader *codec.Reader) {
	votes := t.collectVotes(f)
	switch c := &f.command; {
	case c.Type == command.TypeRead && c.UsesBook():
		t.scratch.bookView.Reset()
		if t.scratch.bookView.UnmarshalVT(reader.Rest()) != nil {
			reader.Fail()
		}
	case !c.UsesBook():
		votes = append(votes, reader.Rest())
		t.scratch.votes = votes
	case !c.ConfiguresBook():
		t.scratch.outcome.Read(reader)
	}
	if reader.Err() == nil {
		t.scratch.effects.Reset()
		t.commitTransaction(f, timestamp, votes)
	}
}

// handleDecline replaces the attempt declined with one that is ordered on both shards.
func (t *transactionProtocol) handleDecline(declined *fragment) {
	decliningShard := declined.decidingShard
	t.release(declined)
	f := t.replaceAttempt(declined, declined.encoded)
	// After a split, the other accounts may be on other shards.
	if t.routeTransaction(f); t.hasContentionRules() && len(f.participants) == 1 && f.participants[0].shard == decliningShard {
		f.decidingShard = decliningShard
	}
	t.startAttempt(f)
}

// decideOnBook decides another shard's transaction. A book is never queued or reserved, so it never declines.
func (t *transactionProtocol) decideOnBook(f *fragment, header handoffHeader) {
	c := &f.command
	if refusal := t.books.checkHandoff(c, f.id); refusal != nil {
		t.sendRefusal(f.id, refusal)
		return
	}
	timestamp, refusal := t.books.decideLocally(f, header.number)
	if refusal != nil {
		t.sendRefusal(f.id, refusal)
		return
	}
	t.recordEffects(c, f.id, timestamp)
	result := t.beginActionResult(f.id)
	if len(header.vote) > 0 && !c.ConfiguresBook() {
		if result.Order = t.books.describeOutcome(c, &t.scratch.outcome); result.Order.QuantityDelivered > 0 {
			result.CreatedItemIds = append(result.CreatedItemIds, t.economy.ReadDeliveredItemID(header.vote))
		}
	}
	message := t.beginOutcome(f, header, timestamp, result)
	if c.Type == command.TypeRead {
		message = t.reads.appendBookView(message, f)
	} else if !c.ConfiguresBook() {
		message = t.scratch.outcome.Append(message)
	}
	t.sendMessage(getCoordinator(f.id), message)
}
