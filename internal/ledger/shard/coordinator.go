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
func (s *Shard) startTransaction(f *fragment) {
	if s.routeTransaction(f); s.startUnknownCheckout(f) {
		return
	}
	if s.canHandOff(f) {
		f.decidingShard, f.participants = f.participants[0].shard, f.participants[:0]
	}
	s.startAttempt(f)
}

func (s *Shard) startAttempt(f *fragment) {
	f.id = s.issueTransactionID()
	if refusal := s.checkPeers(f); refusal != nil {
		f.participants = f.participants[:0]
		s.abortTransaction(f, 0, refusal)
		return
	}
	kind := messagePrepare
	if f.isDecidedOnAccounts() && len(f.participants) > 0 {
		kind = messagePrepareDecision
	} else if f.isDecidedOnAccounts() && s.hasContentionRules() && s.tryVoteFirst(f) {
		return
	}
	s.proposePosition(f, len(f.participants) == 0)
	for _, p := range f.participants {
		slots, _ := s.slotMap.FindSlots(p.shard)
		message := codec.AppendBool(s.beginMessage(kind, f.id, f.entry.Position.Timestamp), len(f.participants) == 1)
		s.sendMessage(p.shard, append(codec.AppendUint(message, uint64(slots.Last)), f.encoded...))
	}
	s.queueFragment(f)
}

// routeTransaction finds the local legs of f, its participants and the shard of its book.
func (s *Shard) routeTransaction(f *fragment) {
	s.selectLocalLegs(f)
	if f.command.UsesBook() {
		f.decidingShard = s.slotMap.FindShard(command.BookSlot(f.command.Order.Commodity))
	}
	if len(f.entry.Legs) == len(f.command.Legs) {
		return
	}
	for _, leg := range f.command.Legs {
		shard := s.slotMap.FindShard(command.AccountSlot(leg.Account))
		if shard != s.id && f.findParticipant(shard) < 0 {
			f.participants = append(f.participants, participant{shard: shard})
		}
	}
}

func (f *fragment) findParticipant(shard command.ShardID) int {
	return slices.IndexFunc(f.participants, func(p participant) bool { return p.shard == shard })
}

func (s *Shard) handleProposal(f *fragment, proposal int64) {
	f.maxProposal = max(f.maxProposal, proposal)
	if f.proposalCount++; f.proposalCount < len(f.participants) {
		return
	}
	if len(f.participants) > 1 {
		for _, p := range f.participants {
			s.sendMessage(p.shard, s.beginMessage(messageSequence, f.id, f.maxProposal))
		}
	}
	if f.isDecidedOnAccounts() {
		f.voteCount++ // That shard decides instead of voting.
	}
	s.queues.Sequence(&f.entry, f.maxProposal)
}

func (s *Shard) handleVoteYes(f *fragment, source command.ShardID, vote []byte) {
	f.participants[f.findParticipant(source)].vote = vote
	if f.voteCount++; f.voteCount == len(f.participants) && f.reserved {
		s.decideTransaction(f)
	} else if !f.reserved && s.mayOvertake(f) {
		s.evaluateFragment(f)
	}
}

// collectVotes returns the participants' votes, in a slice that the next call reuses.
func (s *Shard) collectVotes(f *fragment) [][]byte {
	s.scratch.votes = s.scratch.votes[:0]
	for _, p := range f.participants {
		s.scratch.votes = append(s.scratch.votes, p.vote)
	}
	return s.scratch.votes
}

// decideTransaction commits a transaction whose fragments have all voted yes, or hands it off.
func (s *Shard) decideTransaction(f *fragment) {
	s.scratch.effects.Reset()
	switch {
	case f.decidingShard == s.id:
		timestamp, refusal := s.decideLocally(f, f.plan.CreditLimit())
		if refusal != nil {
			s.abortTransaction(f, timestamp, refusal)
			return
		}
		s.commitTransaction(f, timestamp, s.collectVotes(f))
	case f.isDecidedOnAccounts() && len(f.participants) > 0:
		s.handOffToQueuedDecision(f)
	case f.decidingShard != 0:
		s.handOff(f)
	default:
		s.commitTransaction(f, s.clock.IssueTimestamp(), s.collectVotes(f))
	}
}

// commitTransaction applies the coordinator's fragment, records the result, responds and tells the
// participants. If a book decided, scratch holds its outcome or view, and its effects if it is local.
func (s *Shard) commitTransaction(f *fragment, timestamp int64, votes [][]byte) {
	c := &f.command
	result := s.beginActionResult(f.id)
	if c.Type.IsAction() {
		refusal := s.economy.Decide(c, f.plan, votes, result)
		if f.decidingShard == 0 {
			refusal = cmp.Or(s.checkTimeWindow(c, timestamp), refusal)
		}
		if refusal != nil && f.decidingShard != 0 {
			// That shard has made the same check, so an abort would leave half a transaction.
			s.fail(fmt.Errorf("transaction %d is committed on shard %d, but its coordinator refuses it: %s", f.id, f.decidingShard, refusal.Message))
			return
		} else if refusal != nil {
			s.abortTransaction(f, timestamp, refusal)
			return
		}
	}
	s.sendCommit(f, timestamp)
	response := s.beginResponse(timestamp)
	switch c.Type {
	case command.TypeRead:
		s.respondToRead(f, votes, response)
		s.release(f)
		s.discardFragment(f)
		return
	case command.TypeSettlement:
		s.commitSettlement(f, votes, timestamp)
	default:
		s.commitAction(f, votes, timestamp, result)
		response.Action = result
	}
	s.respondToAll(f, response)
	s.discardFragment(f)
}

func (s *Shard) commitAction(f *fragment, votes [][]byte, timestamp int64, result *meridianv1.ActionResult) {
	c := &f.command
	var outcome *command.BookOutcome
	if c.UsesBook() && !c.ConfiguresBook() {
		outcome = &s.scratch.outcome
		result.Order, result.CreatedItemIds = s.describeOutcome(c, outcome), result.CreatedItemIds[:0]
	}
	s.release(f)
	if itemID := s.economy.Commit(c, f.plan, votes, outcome, &s.scratch.effects); itemID != 0 {
		result.CreatedItemIds = append(result.CreatedItemIds, itemID)
	}
	record := s.beginCoordinatorRecord(c, f.id, timestamp)
	record.Result, record.Effects = result, s.scratch.effects.Effects()
	s.appendCommitRecord(record)
	if c.Type == command.TypeFreezeAccount || len(c.Operator) > 0 {
		s.cancelFrozenOrders(f, timestamp)
	}
	s.counters.CommittedCount++
	if len(f.participants) > 0 || f.handedOff {
		s.counters.CrossShardCount++
	}
}

// sendCommit sends each participant the decision, with the items that it receives from other shards.
func (s *Shard) sendCommit(f *fragment, timestamp int64) {
	needsVotes := len(f.participants) > 0 && economy.NeedsVotes(&f.command)
	for _, destination := range f.participants {
		message := s.beginMessage(messageCommit, f.id, timestamp)
		if needsVotes {
			slots, _ := s.slotMap.FindSlots(destination.shard)
			s.scratch.payload = s.economy.AppendArrivals(s.scratch.payload[:0], &f.command, slots)
			message = codec.AppendBytes(message, s.scratch.payload)
		}
		s.sendMessage(destination.shard, message)
	}
}

// abortTransaction ends an attempt without effects. timestamp is the clock of the shard that refused.
func (s *Shard) abortTransaction(f *fragment, timestamp int64, refusal *meridianv1.Error) {
	for _, p := range f.participants {
		s.sendMessage(p.shard, s.beginMessage(messageAbort, f.id, 0))
	}
	s.release(f)
	if f.command.Type.IsAction() && isFinal(refusal.Code) {
		s.storeRejection(&f.command, f.id, timestamp, refusal)
	} else if isRetryable(refusal.Code) {
		s.counters.AbandonedCount++
	}
	if f.command.Type == command.TypeSettlement {
		delete(s.settling, f.settlementShard)
	}
	response := s.beginResponse(timestamp)
	response.Error = refusal
	s.respondToAll(f, response)
	s.discardFragment(f)
}
