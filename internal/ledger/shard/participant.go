package shard

import (
	"fmt"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// readPrepareHeader reads what precedes the command in a messagePrepare.
func readPrepareHeader(reader *codec.Reader) (isSole bool, lastSlot command.Slot) {
	return reader.Bool(), command.Slot(reader.Uint())
}

// handlePrepare queues this shard's fragment of another shard's transaction. The proposal is sent
// before the vote and without waiting for it: until the coordinator has it, its own fragment blocks
// others, which this fragment may be waiting for.
func (s *Shard) handlePrepare(kind messageType, transactionID uint64, reader *codec.Reader) {
	isSole, lastSlot := readPrepareHeader(reader)
	if lastSlot != s.slots.Last || s.split != nil {
		s.sendRefusal(transactionID, newUnavailableError("shard %d is splitting, or was split after the transaction was routed", s.id))
		return
	}
	f, err := s.decodeFragment(reader.Rest())
	if err != nil {
		s.fail(fmt.Errorf("command of transaction %d: %w", transactionID, err))
		return
	}
	if f.command.Type == command.TypeCheckout {
		// A checkout has one account, so it comes only from startUnknownCheckout.
		s.sendRefusal(transactionID, s.refuseCheckout(&f.command))
		s.freeFragment(f)
		return
	}
	if f.id = transactionID; kind == messagePrepareDecision {
		f.participants = append(f.participants, participant{shard: getCoordinator(f.id)})
	}
	s.selectLocalLegs(f)
	s.proposePosition(f, isSole)
	s.sendMessage(getCoordinator(f.id), s.beginMessage(messageProposal, f.id, f.entry.Position.Timestamp))
	s.queueFragment(f)
}

// handleCommit applies a participant's fragment at the coordinator's commit timestamp.
func (s *Shard) handleCommit(f *fragment, timestamp int64, reader *codec.Reader) {
	s.release(f)
	if f.command.Type != command.TypeRead {
		votes := s.scratch.votes[:0]
		for reader.Len() > 0 {
			votes = append(votes, reader.Bytes())
		}
		s.scratch.votes = votes
		s.scratch.effects.Reset()
		s.economy.Commit(&f.command, f.plan, votes, nil, &s.scratch.effects)
		s.recordEffects(&f.command, f.id, timestamp)
	} else if s.isCancellableRead(f) {
		s.sendMessage(getCoordinator(f.id), s.beginMessage(messageReadConfirmed, f.id, 0))
	}
	s.discardFragment(f)
}
