package shard

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// Transactions that race for an item of a shared account, such as the steps of a contract, each have a precondition on it. The
// code of that precondition tells the later one that it has lost, so the coordinator rejects it for a guard of its own only after
// every other shard has voted yes. It reserves nothing meanwhile, and is evaluated again at the last vote.

// hasRemoteItemPrecondition reports whether c requires an item of another shard's account whose lease it does not name.
func (s *Shard) hasRemoteItemPrecondition(c *command.Command) bool {
	if s.entryVersion < command.EntryVersion4 {
		return false
	}
	for index := range c.Operations {
		operation := &c.Operations[index]
		if operation.Type == command.OperationCheckItem && !s.slots.Contains(command.AccountSlot(operation.Account)) &&
			slices.ContainsFunc(c.Legs, func(leg command.Leg) bool { return leg.Account == operation.Account && leg.Epoch == 0 }) {
			return true
		}
	}
	return false
}

// mustDeferRejection reports whether f lacks a vote that precedes refusal, which may be nil. A coordinator that was to hand
// off has no participant yet.
func (s *Shard) mustDeferRejection(f *fragment, refusal *meridianv1.Error) bool {
	return refusal != nil && isFinal(refusal.Code) && s.isCoordinator(f) &&
		f.voteCount < max(len(f.participants), 1) && s.hasRemoteItemPrecondition(&f.command)
}
