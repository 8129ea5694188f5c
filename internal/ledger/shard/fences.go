package shard

import (
	"maps"
	"slices"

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
		s.recordRevocation(fence.location, revoked, nil)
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

// recordRevocation records that the incarnations of location up to revoked have lost their leases in the shard's slots, except in
// keptSlots, which is ascending.
func (s *Shard) recordRevocation(location, revoked uint64, keptSlots []command.Slot) {
	s.scratch.effects.Reset()
	first := s.slots.First
	for _, end := range append(keptSlots, s.slots.Last+1) {
		if first < end {
			revocation := s.scratch.effects.Add(meridianv1.EffectType_EFFECT_TYPE_SESSION_REVOKED, 0)
			revocation.Counterparty, revocation.Key, revocation.FirstSlot, revocation.LastSlot = location, revoked, uint32(first), uint32(end-1)
		}
		first = end + 1
	}
	if len(s.scratch.effects.Effects()) > 0 {
		s.recordOwnTransaction(kindRevocation)
	}
}

// revokeStalledSessions follows each tick. A session normally drains within a few consensus rounds. One that may wait for a
// lost shard is revoked in all slots but those of its undecided transactions, so that its other accounts stay usable.
func (s *Shard) revokeStalledSessions() {
	if len(s.fences) == 0 || s.entryVersion < command.EntryVersion4 {
		return
	}
	keptSlots, stalled := map[uint64][]command.Slot{}, map[uint64]struct{}{}
	for f := s.reserved.first; f != nil; f = f.next {
		f.plan.VisitDrainingDependencies(func(location uint64, slot command.Slot) {
			if keptSlots[location] = append(keptSlots[location], slot); s.elapsedMs-f.startMs >= channel.SilenceThresholdMs {
				stalled[location] = struct{}{}
			}
		})
	}
	for _, location := range slices.Sorted(maps.Keys(stalled)) {
		slots := slices.Compact(slices.Sorted(slices.Values(keptSlots[location])))
		if revoked := s.economy.RevokeOutsideSlots(location, slots); revoked != 0 {
			s.recordRevocation(location, revoked, slots)
		}
	}
}
