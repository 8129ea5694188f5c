package shard

import (
	"cmp"
	"fmt"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy"
)

// startTransaction begins a new attempt of the command in f, with this shard as its coordinator.
func (t *transactionProtocol) startTransaction(f *fragment) {
	t.markContractStep(f)
	if t.routeTransaction(f); t.startUnknownCheckout(f) {
		return
	}
	if t.canHandOff(f) {
		f.decidingShard, f.participants = f.participants[0].shard, f.participants[:0]
	}
	t.startAttempt(f)
}

// markContractStep makes the rules of contracts apply to the new transaction f on all its shards, if it is a step of one.
func (t *transactionProtocol) markContractStep(f *fragment) {
	if c := &f.command; t.entryVersion >= command.EntryVersion9 && c.ClassifyContractStep() != command.NoContractStep && !isRecheck(c) {
		c.Flag = true
		f.encoded = c.Append(make([]byte, 0, len(f.encoded)))
	}
}

func (t *transactionProtocol) startAttempt(f *fragment) {
	f.id = t.issueTransactionID()
	refusal := t.peers.checkPeers(f)
	if refusal == nil && !t.mayOvertake(f) {
		refusal = t.checkQueues(f)
	}
	if refusal != nil {
		f.participants = f.participants[:0]
		t.abortTransaction(f, 0, refusal)
		return
	}
	kind := messagePrepare
	if f.isDecidedOnAccounts() && len(f.participants) > 0 {
		kind = messagePrepareDecision
	} else if f.isDecidedOnAccounts() && t.hasContentionRules() && t.tryVoteFirst(f) {
		return
	}
	t.proposePosition(f, len(f.participants) == 0)
	for _, p := range f.participants {
		slots, _ := t.slotMap.FindSlots(p.shard)
		message := codec.AppendBool(t.beginMessage(kind, f.id, f.entry.Position.Timestamp), len(f.participants) == 1)
		t.sendMessage(p.shard, append(codec.AppendUint(message, uint64(slots.Last)), f.encoded...))
	}
	t.queueFragment(f)
}

// replaceAttempt discards the released attempt ended, and returns a fragment of the command encoded with the same callers.
func (t *transactionProtocol) replaceAttempt(ended *fragment, encoded []byte) *fragment {
	f := t.fragments.allocateFragment(len(encoded))
	_ = f.decode(encoded) // This shard has decoded or encoded these bytes.
	f.waiter, f.joiners = ended.waiter, ended.joiners
	t.discardFragment(ended)
	return f
}

// routeTransaction finds the local legs of f, its participants and the shard of its book.
func (t *transactionProtocol) routeTransaction(f *fragment) {
	t.selectLocalLegs(f)
	if f.command.UsesBook() {
		f.decidingShard = t.slotMap.FindShard(command.BookSlot(f.command.Order.Commodity))
	}
	if len(f.entry.Legs) == len(f.command.Legs) {
		return
	}
	for _, leg := range f.command.Legs {
		shard := t.slotMap.FindShard(command.AccountSlot(leg.Account))
		if shard != t.id && f.findParticipant(shard) < 0 {
			f.participants = append(f.participants, participant{shard: shard})
		}
	}
}

func (f *fragment) findParticipant(shard command.ShardID) int {
	return slices.IndexFunc(f.participants, func(p participant) bool { return p.shard == shard })
}

func (t *transactionProtocol) handleProposal(f *fragment, proposal int64) {
	f.maxProposal = max(f.maxProposal, proposal)
	if f.proposalCount++; f.proposalCount < len(f.participants) {
		return
	}
	if len(f.participants) > 1 {
		for _, p := range f.participants {
			t.sendMessage(p.shard, t.beginMessage(messageSequence, f.id, f.maxProposal))
		}
	}
	if f.isDecidedOnAccounts() {
		f.voteCount++ // That shard decides instead of voting.
	}
	t.fragments.queues.Sequence(&f.entry, f.maxProposal)
}

func (t *transactionProtocol) handleVoteYes(f *fragment, source command.ShardID, vote []byte) {
	f.participants[f.findParticipant(source)].vote = vote
	if f.voteCount++; f.voteCount == len(f.participants) && f.reserved {
		t.decideTransaction(f)
	} else if !f.reserved && t.mayOvertake(f) {
		t.evaluateFragment(f)
	}
}

// collectVotes returns the participants' votes, in a slice that the next call reuses.
func (t *transactionProtocol) collectVotes(f *fragment) [][]byte {
	t.scratch.votes = t.scratch.votes[:0]
	for _, p := range f.participants {
		t.scratch.votes = append(t.scratch.votes, p.vote)
	}
	return t.scratch.votes
}

// decideTransaction commits a transaction whose fragments have all voted yes, or hands it off.
func (t *transactionProtocol) decideTransaction(f *fragment) {
	t.scratch.effects.Reset()
	switch {
	case f.decidingShard == t.id:
		timestamp, refusal := t.books.decideLocally(f, f.plan.CreditLimit())
		if refusal != nil {
			t.abortTransaction(f, timestamp, refusal)
			return
		}
		t.commitTransaction(f, timestamp, t.collectVotes(f))
	case f.isDecidedOnAccounts() && len(f.participants) > 0:
		t.handOffToQueuedDecision(f)
	case f.decidingShard != 0:
		t.handOff(f)
	default:
		t.commitTransaction(f, t.clock.IssueTimestamp(), t.collectVotes(f))
	}
}

// commitTransaction applies the coordinator's fragment, records the result, responds and tells the
// participants. If a book decided, scratch holds its outcome or view, and its effects if it is local.
func (t *transactionProtocol) commitTransaction(f *fragment, timestamp int64, votes [][]byte) {
	c := &f.command
	result := t.beginActionResult(f.id)
	if c.Type.IsAction() {
		refusal := t.economy.Decide(c, f.plan, votes, result)
		if f.decidingShard == 0 {
			refusal = cmp.Or(t.checkCommit(c, timestamp), refusal)
		}
		if refusal != nil && f.decidingShard != 0 {
			// That shard has made the same check, so an abort would leave half a transaction.
			t.fail(fmt.Errorf("transaction %d is committed on shard %d, but its coordinator refuses it: %s", f.id, f.decidingShard, refusal.Message))
			return
		} else if refusal != nil {
			t.abortTransaction(f, timestamp, refusal)
			return
		}
	}
	t.sendCommit(f, timestamp)
	response := t.beginResponse(timestamp)
	switch c.Type {
	case command.TypeRead:
		t.reads.respondToRead(f, votes, response)
		t.release(f)
		t.discardFragment(f)
		return
	case command.TypeSettlement:
		t.settlements.commitSettlement(f, votes, timestamp)
	default:
		t.commitAction(f, votes, timestamp, result)
		response.Action = result
	}
	t.respondToAll(f, response)
	t.discardFragment(f)
}

func (t *transactionProtocol) commitAction(f *fragment, votes [][]byte, timestamp int64, result *meridianv1.ActionResult) {
	c := &f.command
	var outcome *command.BookOutcome
	if c.UsesBook() && !c.ConfiguresBook() {
		outcome = &t.scratch.outcome
		result.Order, result.CreatedItemIds = t.books.describeOutcome(c, outcome), result.CreatedItemIds[:0]
	}
	t.release(f)
	if itemID := t.economy.Commit(c, f.plan, votes, outcome, &t.scratch.effects); itemID != 0 {
		result.CreatedItemIds = append(result.CreatedItemIds, itemID)
	}
	record := t.beginCoordinatorRecord(c, f.id, timestamp)
	record.Result, record.Effects = result, t.scratch.effects.Effects()
	t.appendCommitRecord(record)
	if c.Type == command.TypeFreezeAccount || len(c.Operator) > 0 {
		t.freezes.cancelFrozenOrders(f, timestamp)
	}
	if c.Type == command.TypePublishCatalog {
		t.catalogs.startPublication(f, timestamp)
	}
	t.counters.CommittedCount++
	if len(f.participants) > 0 || f.handedOff {
		t.counters.CrossShardCount++
	}
}

// sendCommit sends each participant the decision, with the items that it receives from other shards.
func (t *transactionProtocol) sendCommit(f *fragment, timestamp int64) {
	needsVotes := len(f.participants) > 0 && economy.NeedsVotes(&f.command)
	for _, destination := range f.participants {
		message := t.beginMessage(messageCommit, f.id, timestamp)
		if needsVotes {
			slots, _ := t.slotMap.FindSlots(destination.shard)
			t.scratch.payload = t.economy.AppendArrivals(t.scratch.payload[:0], &f.command, slots)
			message = codec.AppendBytes(message, t.scratch.payload)
		}
		t.sendMessage(destination.shard, message)
	}
}

// cancelAttempt ends f on the participants, and releases it.
func (t *transactionProtocol) cancelAttempt(f *fragment) {
	for _, p := range f.participants {
		t.sendMessage(p.shard, t.beginMessage(messageAbort, f.id, 0))
	}
	t.release(f)
}

// abortTransaction ends an attempt without effects. timestamp is the clock of the shard that refused.
func (t *transactionProtocol) abortTransaction(f *fragment, timestamp int64, refusal *meridianv1.Error) {
	t.cancelAttempt(f)
	timestamp = getRejectionTimestamp(&f.command, timestamp, refusal)
	if f.command.Type.IsAction() && isFinal(refusal.Code) {
		t.requests.storeRejection(&f.command, f.id, timestamp, refusal)
	} else if isRetryable(refusal.Code) {
		t.counters.AbandonedCount++
	}
	if f.command.Type == command.TypeSettlement {
		delete(t.settlements.settling, f.settlementShard)
	}
	response := t.beginResponse(timestamp)
	response.Error = refusal
	t.respondToAll(f, response)
	t.discardFragment(f)
}
