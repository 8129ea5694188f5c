package shard

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/channel"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// pendingFence is a change of a location's sessions that the shard source waits to have confirmed.
type pendingFence struct {
	source          command.ShardID
	location        uint64
	opened, revoked uint64
}

// handleFence stops new votes under the revoked incarnations. Their leases end, and the fence is
// confirmed, only when every fragment that has voted under them is decided.
func (s *Shard) handleFence(fence pendingFence) {
	s.economy.FenceSessions(fence.location, fence.opened, fence.revoked)
	if !s.completeFence(fence) {
		s.fences = append(s.fences, fence)
	}
}

// completeFences confirms the fences whose sessions have drained.
func (s *Shard) completeFences() {
	remaining := s.fences[:0]
	for _, fence := range s.fences {
		if !s.completeFence(fence) {
			remaining = append(remaining, fence)
		}
	}
	s.fences = remaining
}

func (s *Shard) completeFence(fence pendingFence) bool {
	if revoked := s.economy.CompleteRevocation(fence.location); revoked != 0 {
		s.scratch.effects.Reset()
		revocation := s.scratch.effects.Add(meridianv1.EffectType_EFFECT_TYPE_SESSION_REVOKED, 0)
		revocation.Counterparty, revocation.Key = fence.location, revoked
		revocation.FirstSlot, revocation.LastSlot = uint32(s.slots.First), uint32(s.slots.Last)
		s.recordOwnTransaction(kindRevocation)
	}
	if s.economy.IsDraining(fence.location) {
		return false
	}
	if fence.source == s.id {
		s.handleFenceConfirmed(fence)
	} else {
		s.sendFenceMessage(fence.source, messageFenceConfirmed, fence)
	}
	return true
}

// CanReleaseLease reports whether the next fragment on account ends its lease ahead of the rest of its session. A revocation
// normally drains within a few consensus rounds. One that may wait for a lost shard must delay only the reserved accounts.
func (s *Shard) CanReleaseLease(account uint64) bool {
	oldest := s.reserved.first
	return len(s.fences) > 0 && s.entryVersion >= command.EntryVersion4 && oldest != nil && s.elapsedMs-oldest.startMs >= channel.SilenceThresholdMs &&
		s.economy.HasUnusedDrainingLease(account)
}

// releaseDrainingLeases precedes each evaluation of f, and leaves the effects in scratch empty.
func (s *Shard) releaseDrainingLeases(f *fragment) {
	s.scratch.effects.Reset()
	for _, leg := range f.entry.Legs {
		if !leg.Deposit && s.CanReleaseLease(leg.Account) {
			s.economy.ReleaseLease(leg.Account, &s.scratch.effects)
		}
	}
	if len(s.scratch.effects.Effects()) > 0 {
		s.recordOwnTransaction(kindRevocation)
		s.scratch.effects.Reset()
	}
}
