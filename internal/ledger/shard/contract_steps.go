package shard

import (
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy"
)

// Of two steps of a contract that race, the later must be rejected for the contract. But another shard may reject it first,
// as for the money that the earlier step has spent. The coordinator then starts a recheck: an attempt of the same request that
// has only the precondition on the contract, and carries that first rejection. The contract's shard never votes yes on it,
// so it reserves nothing there and cannot commit. Unless the precondition fails, the first rejection is stored, at its own timestamp.

// markContractStep makes the rules of contracts apply to the new transaction f on all its shards, if it is a step of one.
func (t *transactionProtocol) markContractStep(f *fragment) {
	if c := &f.command; t.entryVersion >= command.EntryVersion9 && !c.Flag && c.ClassifyContractStep() != command.NoContractStep {
		c.Flag = true
		f.encoded = c.Append(make([]byte, 0, len(f.encoded)))
	}
}

// isRecheck reports whether c has the first rejection in Payload, and its timestamp in Number.
func isRecheck(c *command.Command) bool {
	return c.Type == command.TypeTransaction && len(c.Payload) > 0
}

// isOtherRejection reports whether a guard has failed with a code that a changed contract does not cause.
func isOtherRejection(code meridianv1.Code) bool {
	return isFinal(code) && code != meridianv1.Code_CODE_REQUEST_CLOSED &&
		code != meridianv1.Code_CODE_ITEM_NOT_OWNED && code != meridianv1.Code_CODE_PRECONDITION_FAILED
}

// needsRecheck reports whether refusal may hide that the contract of f has changed. One shard checks preconditions first.
func needsRecheck(f *fragment, refusal *meridianv1.Error) bool {
	c := &f.command
	step := c.GetContractStep()
	return step != command.NoContractStep && step != command.StepJobStart && !isRecheck(c) && isOtherRejection(refusal.Code) && len(f.entry.Legs) < len(c.Legs)
}

// prepareRecheck replaces the released attempt rejected. The queues may be evaluating it, so evaluateWoken starts the new one.
func (t *transactionProtocol) prepareRecheck(rejected *fragment, timestamp int64, rejection *meridianv1.Error) {
	recheck := rejected.command
	recheck.Operations, recheck.TimeWindow = recheck.Operations[:1], command.TimeWindow{}
	recheck.Number, recheck.Payload = uint64(timestamp), codec.AppendProto(nil, rejection)
	t.preparedRechecks = append(t.preparedRechecks, t.replaceAttempt(rejected, recheck.Append(nil)))
}

// evaluateWoken ends each input. It evaluates the fragments whose turn may have come, and starts the prepared rechecks.
func (t *transactionProtocol) evaluateWoken() {
	t.fragments.queues.EvaluateWoken()
	for index := 0; index < len(t.preparedRechecks); index++ {
		t.startTransaction(t.preparedRechecks[index])
		t.fragments.queues.EvaluateWoken()
	}
	t.preparedRechecks = nil
}

// evaluateRecheck is checkGuards for a recheck.
func (t *transactionProtocol) evaluateRecheck(f *fragment) (economy.Verdict, *meridianv1.Error) {
	verdict, refusal := t.economy.Evaluate(&f.command, f.plan)
	if verdict == economy.VerdictYes && t.slots.Contains(command.AccountSlot(f.command.Operations[0].Account)) {
		return economy.VerdictNo, t.decodeFirstRejection(&f.command)
	}
	return verdict, refusal
}

func (t *transactionProtocol) decodeFirstRejection(recheck *command.Command) *meridianv1.Error {
	rejection := &meridianv1.Error{}
	if err := rejection.UnmarshalVT(recheck.Payload); err != nil {
		t.fail(fmt.Errorf("first rejection of request_id %x: %w", recheck.RequestID, err))
	}
	return rejection
}
