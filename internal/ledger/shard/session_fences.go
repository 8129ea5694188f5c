package shard

import (
	"slices"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// An incarnation ends on its location's shard, and is fenced once no shard can commit under it. This file has the protocol
// between those two events: a fence to every shard, which fence_batches.go sends and fences.go applies. Responses depend only on getFencedIncarnation.

// getFencedIncarnation returns the highest incarnation that can commit on no shard, like all before it.
func (state *session) getFencedIncarnation() uint64 {
	if len(state.unconfirmed) == 0 {
		return state.revoked
	}
	return state.fenced
}

// isFenced reports whether incarnation can commit on no shard, which is also true before it is opened. state may be nil.
func (state *session) isFenced(incarnation uint64) bool {
	return state == nil || incarnation > state.opened || incarnation <= state.getFencedIncarnation()
}

// removeUnconfirmed runs for each shard of each fence, so it avoids the call for each element that slices.DeleteFunc makes.
func (state *session) removeUnconfirmed(shard command.ShardID) {
	for index := slices.Index(state.unconfirmed, shard); index >= 0; index = slices.Index(state.unconfirmed, shard) {
		state.unconfirmed = slices.Delete(state.unconfirmed, index, index+1)
	}
}

// revokeSession ends the latest incarnation. The caller then broadcasts the fence.
func (m *sessionManager) revokeSession(state *session) {
	if m.entryVersion >= command.EntryVersion5 {
		state.fenced = state.getFencedIncarnation()
	}
	state.revoked, state.isOpening = state.opened, false
}

// broadcastFence is sendFences, and awaits the confirmation of every shard.
func (m *sessionManager) broadcastFence(state *session) {
	state.unconfirmed = make([]command.ShardID, len(m.slotMap.Ranges))
	for index, shardRange := range m.slotMap.Ranges {
		state.unconfirmed[index] = shardRange.Shard
	}
	m.sendFences(state)
}

// sendFences tells every shard, this one too, which incarnations of the location are opened and revoked.
func (m *sessionManager) sendFences(state *session) {
	state.confirmationDeadlineMs = m.elapsedMs + confirmationTimeoutMs
	m.table.schedule(state, m.elapsedMs)
	if m.batcher.isEnabled {
		m.batcher.unsentLocations = append(m.batcher.unsentLocations, state.location)
		m.sendFence(m.id, state)
		return
	}
	for _, shardRange := range m.slotMap.Ranges {
		m.sendFence(shardRange.Shard, state)
	}
}

// broadcastAllFences is broadcastFence for every location.
func (m *sessionManager) broadcastAllFences() {
	for _, location := range m.table.listLocations() {
		m.broadcastFence(m.table.byLocation[location])
	}
}

// extendFences is broadcastAllFences for a shard that a split has added.
func (m *sessionManager) extendFences(added command.ShardID) {
	var fences []pendingFence
	for _, location := range m.table.listLocations() {
		if state := m.table.byLocation[location]; m.slots.Contains(command.AccountSlot(location)) {
			state.unconfirmed = append(state.unconfirmed, added)
			m.table.schedule(state, m.elapsedMs)
			fences = append(fences, m.makeFence(state))
		}
	}
	if m.batcher.isEnabled {
		m.sendFenceBatch(added, messageFenceBatch, fences)
		return
	}
	for _, fence := range fences {
		m.sendFenceMessage(added, messageFence, fence)
	}
}

// excuseShard stops waiting for the confirmations of retired. It follows extendFences for the shard that has its slots.
func (m *sessionManager) excuseShard(retired command.ShardID) {
	for _, state := range m.table.byLocation {
		state.removeUnconfirmed(retired)
	}
}

func (m *sessionManager) makeFence(state *session) pendingFence {
	return pendingFence{source: m.id, location: state.location, opened: state.opened, revoked: state.revoked}
}

func (m *sessionManager) sendFence(destination command.ShardID, state *session) {
	if fence := m.makeFence(state); destination == m.id {
		m.fences.handleFence(fence)
	} else {
		m.sendFenceMessage(destination, messageFence, fence)
	}
}

func (m *sessionManager) sendFenceMessage(destination command.ShardID, kind messageType, fence pendingFence) {
	message := m.beginMessage(kind, fence.location, m.clock.Value())
	m.sendMessage(destination, codec.AppendUint(codec.AppendUint(message, fence.opened), fence.revoked))
}

func (m *sessionManager) handleFenceConfirmed(fence pendingFence) {
	state, hasStrictFences := m.table.byLocation[fence.location], m.entryVersion >= command.EntryVersion5
	if state == nil || fence.revoked != state.revoked || fence.opened != state.opened && !hasStrictFences {
		return
	}
	state.removeUnconfirmed(fence.source)
	if len(state.unconfirmed) == 0 && hasStrictFences {
		m.finishFence(state)
		m.notifySessionEnd(state)
	}
	m.table.schedule(state, m.elapsedMs)
	m.answerSessionWaiters(state)
}

// finishFence runs when every shard has confirmed state.revoked, possibly several times.
func (m *sessionManager) finishFence(state *session) {
	if state.fenced = state.revoked; !state.isOpening {
		return
	}
	state.isOpening = false
	if m.extendSession(state); m.elapsedMs >= state.confirmationDeadlineMs {
		state.expiryMs += openRetryWindowMs
	}
}

// isAwaitingConfirmations reports whether a shard that is not silent may still confirm the latest change in time.
func (m *sessionManager) isAwaitingConfirmations(state *session) bool {
	isAwaited := func(shard command.ShardID) bool { return m.channels.GetSilenceMs(shard) == 0 }
	return m.elapsedMs < state.confirmationDeadlineMs && slices.ContainsFunc(state.unconfirmed, isAwaited)
}
