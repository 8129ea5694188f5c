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

// fenceManager applies the changes of any location's sessions to the leases of this shard, and confirms them.
type fenceManager struct {
	*sharedState
	fragments *fragmentTable
	sessions  *sessionManager

	pending []pendingFence
}

// handleFence stops new votes under the revoked incarnations. Their leases end, and the fence is
// confirmed, only when every fragment that has voted under them is decided.
func (m *fenceManager) handleFence(fence pendingFence) {
	m.economy.FenceSessions(fence.location, fence.opened, fence.revoked)
	if !m.completeFence(fence) {
		m.pending = append(m.pending, fence)
	}
}

// completeFences confirms the fences whose sessions have drained.
func (m *fenceManager) completeFences() {
	remaining := m.pending[:0]
	for _, fence := range m.pending {
		if !m.completeFence(fence) {
			remaining = append(remaining, fence)
		}
	}
	m.pending = remaining
}

func (m *fenceManager) completeFence(fence pendingFence) bool {
	if revoked := m.economy.CompleteRevocation(fence.location); revoked != 0 {
		m.recordRevocation(fence.location, revoked, nil)
	}
	if m.economy.IsDraining(fence.location) {
		return false
	}
	if fence.source == m.id {
		m.sessions.handleFenceConfirmed(fence)
	} else {
		m.sessions.sendFenceMessage(fence.source, messageFenceConfirmed, fence)
	}
	return true
}

// recordRevocation records that the incarnations of location up to revoked have lost their leases in the shard's slots, except in
// keptSlots, which is ascending.
func (m *fenceManager) recordRevocation(location, revoked uint64, keptSlots []command.Slot) {
	m.scratch.effects.Reset()
	m.addRevocationEffects(location, revoked, keptSlots)
	m.recordRevocationEffects()
}

// addRevocationEffects adds the effects of recordRevocation to scratch.
func (m *fenceManager) addRevocationEffects(location, revoked uint64, keptSlots []command.Slot) {
	first := m.slots.First
	for _, end := range append(keptSlots, m.slots.Last+1) {
		if first < end {
			revocation := m.scratch.effects.Add(meridianv1.EffectType_EFFECT_TYPE_SESSION_REVOKED, 0)
			revocation.Counterparty, revocation.Key, revocation.FirstSlot, revocation.LastSlot = location, revoked, uint32(first), uint32(end-1)
		}
		first = end + 1
	}
}

// recordRevocationEffects stores the effects in scratch, if there are any.
func (m *fenceManager) recordRevocationEffects() {
	if len(m.scratch.effects.Effects()) > 0 {
		m.recordOwnTransaction(kindRevocation)
	}
}

// revokeStalledSessions follows each tick. A session normally drains within a few consensus rounds. One that may wait for a
// lost shard is revoked in all slots but those of its undecided transactions, so that its other accounts stay usable.
func (m *fenceManager) revokeStalledSessions() {
	if len(m.pending) == 0 || m.entryVersion < command.EntryVersion4 {
		return
	}
	keptSlots, stalled := map[uint64][]command.Slot{}, map[uint64]struct{}{}
	for f := m.fragments.reserved.first; f != nil; f = f.next {
		f.plan.VisitDrainingDependencies(func(location uint64, slot command.Slot) {
			if keptSlots[location] = append(keptSlots[location], slot); m.elapsedMs-f.startMs >= channel.SilenceThresholdMs {
				stalled[location] = struct{}{}
			}
		})
	}
	for _, location := range slices.Sorted(maps.Keys(stalled)) {
		slots := slices.Compact(slices.Sorted(slices.Values(keptSlots[location])))
		if revoked := m.economy.RevokeOutsideSlots(location, slots); revoked != 0 {
			m.recordRevocation(location, revoked, slots)
		}
	}
}
