package shard

import (
	"bytes"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// One shard's rejection must not hide that an item precondition on another shard's unleased account fails. Of two steps of a
// contract that race, the later would otherwise be rejected for the money that the earlier has spent. So the coordinator replaces
// such an attempt by a recheck: an attempt of the same request that has only those preconditions, and carries the first rejection.
// If they hold, the shard that would commit it returns that rejection, which is then stored at its own timestamp.
//
// The deciding shard reserves nothing, and the others only what they would have for the first attempt.

// isRecheck reports whether c has the first rejection in Payload, and its timestamp in Number.
func isRecheck(c *command.Command) bool {
	return c.Type == command.TypeTransaction && len(c.Payload) > 0
}

// handleRefusal ends the coordinator's attempt f, which the shard source has refused at timestamp.
func (t *transactionProtocol) handleRefusal(f *fragment, source command.ShardID, timestamp int64, refusal *meridianv1.Error) {
	if preconditions := t.listHiddenPreconditions(f, source, refusal); len(preconditions) > 0 {
		t.cancelAttempt(f)
		// The queues may be evaluating f, so evaluateWoken starts the new attempt.
		t.preparedRechecks = append(t.preparedRechecks, t.replaceAttempt(f, encodeRecheck(f.command, preconditions, timestamp, refusal)))
	} else {
		t.abortTransaction(f, timestamp, refusal)
	}
}

// listHiddenPreconditions returns the preconditions of f that need a recheck after source's refusal.
func (t *transactionProtocol) listHiddenPreconditions(f *fragment, source command.ShardID, refusal *meridianv1.Error) (hidden []command.Operation) {
	c := &f.command
	if c.Type != command.TypeTransaction || !isFinal(refusal.Code) || t.entryVersion < command.EntryVersion9 || isRecheck(c) {
		return nil
	}
	for _, operation := range c.Operations {
		if operation.Type != command.OperationCheckItem {
			continue
		}
		shard := t.slotMap.FindShard(command.AccountSlot(operation.Account))
		isChecked := shard == source || shard == t.id && f.reserved
		if !isChecked && slices.ContainsFunc(c.Legs, func(leg command.Leg) bool { return leg.Account == operation.Account && leg.Epoch == 0 }) {
			hidden = append(hidden, operation)
		}
	}
	return hidden
}

// encodeRecheck keeps every leg of c, since the stored rejection lists them. As deposits, the others fail no guard but their fence.
func encodeRecheck(c command.Command, preconditions []command.Operation, timestamp int64, rejection *meridianv1.Error) []byte {
	c.Operations, c.Legs, c.TimeWindow, c.Flag = preconditions, slices.Clone(c.Legs), command.TimeWindow{}, false
	for index := range c.Legs {
		leg := &c.Legs[index]
		leg.Deposit = !slices.ContainsFunc(preconditions, func(operation command.Operation) bool { return operation.Account == leg.Account })
	}
	c.Number, c.Payload = uint64(timestamp), codec.AppendProto(nil, rejection)
	return c.Append(nil)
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

// checkCommit returns the reason why c must not commit at timestamp although every vote is yes, or nil. Only the deciding shard calls it.
func (s *sharedState) checkCommit(c *command.Command, timestamp int64) *meridianv1.Error {
	if !isRecheck(c) {
		return s.checkTimeWindow(c, timestamp)
	}
	rejection := &meridianv1.Error{}
	if err := rejection.UnmarshalVT(c.Payload); err != nil {
		s.fail(err)
	}
	return rejection
}

// getRejectionTimestamp returns the timestamp at which refusal of c was true, given that of the shard that has returned it.
func getRejectionTimestamp(c *command.Command, timestamp int64, refusal *meridianv1.Error) int64 {
	if isRecheck(c) && bytes.Equal(c.Payload, codec.AppendProto(nil, refusal)) {
		return int64(c.Number)
	}
	return timestamp
}
