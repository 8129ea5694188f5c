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
func (t *transactionProtocol) handlePrepare(kind messageType, transactionID uint64, reader *codec.Reader) {
	isSole, lastSlot := readPrepareHeader(reader)
	if lastSlot != t.slots.Last || t.splits.isDraining() {
		t.sendRefusal(transactionID, newUnavailableError("shard %d is splitting, or was split after the transaction was routed", t.id))
		return
	}
	f, err := t.lookahead.decodeFragment(reader.Rest())
	if err != nil {
		t.fail(fmt.Errorf("command of transaction %d: %w", transactionID, err))
		return
	}
	if f.command.Type == command.TypeCheckout {
		// A checkout has one account, so it comes only from startUnknownCheckout.
		t.sendRefusal(transactionID, t.sessions.refuseCheckout(&f.command))
		t.fragments.freeFragment(f)
		return
	}
	if f.id = transactionID; kind == messagePrepareDecision {
		f.participants = append(f.participants, participant{shard: getCoordinator(f.id)})
	}
	t.selectLocalLegs(f)
	if refusal := t.checkQueues(f); refusal != nil {
		t.sendRefusal(transactionID, refusal)
		t.fragments.freeFragment(f)
		return
	}
	t.proposePosition(f, isSole)
	t.sendMessage(getCoordinator(f.id), t.beginMessage(messageProposal, f.id, f.entry.Position.Timestamp))
	t.queueFragment(f)
}

// handleCommit applies a participant's fragment at the coordinator's commit timestamp.
func (t *transactionProtocol) handleCommit(f *fragment, timestamp int64, reader *codec.Reader) {
	t.release(f)
	if f.command.Type != command.TypeRead {
		votes := t.scratch.votes[:0]
		for reader.Len() > 0 {
			votes = append(votes, reader.Bytes())
		}
		t.scratch.votes = votes
		t.scratch.effects.Reset()
		t.economy.Commit(&f.command, f.plan, votes, nil, &t.scratch.effects)
		t.recordEffects(&f.command, f.id, timestamp)
	} else if t.isCancellableRead(f) {
		t.sendMessage(getCoordinator(f.id), t.beginMessage(messageReadConfirmed, f.id, 0))
	}
	t.discardFragment(f)
}
