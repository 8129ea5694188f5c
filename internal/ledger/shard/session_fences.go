package shard

import (
	"slices"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// An incarnation ends on its location's shard, and is fenced once no shard can commit under it. This file has the protocol
// between those two events: a message to every shard, which fences.go handles. Responses depend only on getFencedIncarnation.

const (
	// confirmationTimeoutMs is how long a call waits for the shards' confirmations.
	confirmationTimeoutMs = 1000
	// openRetryWindowMs is added to the first timeout of a session whose open was refused for its fence, since its caller may be backing off.
	openRetryWindowMs = 5 * confirmationTimeoutMs
)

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

// revokeSession ends the latest incarnation. The caller then broadcasts the fence.
func (s *Shard) revokeSession(state *session) {
	if s.entryVersion >= command.EntryVersion5 {
		state.fenced = state.getFencedIncarnation()
	}
	state.revoked, state.isOpening = state.opened, false
}

// broadcastFence is sendFences, and awaits the confirmation of every shard.
func (s *Shard) broadcastFence(state *session) {
	state.unconfirmed = make([]command.ShardID, len(s.slotMap.Ranges))
	for index, shardRange := range s.slotMap.Ranges {
		state.unconfirmed[index] = shardRange.Shard
	}
	s.sendFences(state)
}

// sendFences tells every shard, this one too, which incarnations of the location are opened and revoked.
func (s *Shard) sendFences(state *session) {
	state.confirmationDeadlineMs = s.elapsedMs + confirmationTimeoutMs
	s.sessions.schedule(state, s.elapsedMs)
	for _, shardRange := range s.slotMap.Ranges {
		s.sendFence(shardRange.Shard, state)
	}
}

// extendFence is broadcastFence for a shard that a split has added.
func (s *Shard) extendFence(added command.ShardID, state *session) {
	state.unconfirmed = append(state.unconfirmed, added)
	s.sessions.schedule(state, s.elapsedMs)
	s.sendFence(added, state)
}

func (s *Shard) sendFence(destination command.ShardID, state *session) {
	fence := pendingFence{source: s.id, location: state.location, opened: state.opened, revoked: state.revoked}
	if destination == s.id {
		s.handleFence(fence)
	} else {
		s.sendFenceMessage(destination, messageFence, fence)
	}
}

func (s *Shard) sendFenceMessage(destination command.ShardID, kind messageType, fence pendingFence) {
	message := s.beginMessage(kind, fence.location, s.clock.Value())
	s.sendMessage(destination, codec.AppendUint(codec.AppendUint(message, fence.opened), fence.revoked))
}

func (s *Shard) handleFenceConfirmed(fence pendingFence) {
	state, hasStrictFences := s.sessions.byLocation[fence.location], s.entryVersion >= command.EntryVersion5
	if state == nil || fence.revoked != state.revoked || fence.opened != state.opened && !hasStrictFences {
		return
	}
	state.unconfirmed = slices.DeleteFunc(state.unconfirmed, func(shard command.ShardID) bool { return shard == fence.source })
	if len(state.unconfirmed) == 0 && hasStrictFences {
		s.finishFence(state)
		s.notifySessionEnd(state)
	}
	s.sessions.schedule(state, s.elapsedMs)
	s.answerSessionWaiters(state)
}

// finishFence runs when every shard has confirmed state.revoked, possibly several times.
func (s *Shard) finishFence(state *session) {
	if state.fenced = state.revoked; !state.isOpening {
		return
	}
	state.isOpening = false
	if s.extendSession(state); s.elapsedMs >= state.confirmationDeadlineMs {
		state.expiryMs += openRetryWindowMs
	}
}

// isAwaitingConfirmations reports whether a shard that is not silent may still confirm the latest change in time.
func (s *Shard) isAwaitingConfirmations(state *session) bool {
	isAwaited := func(shard command.ShardID) bool { return s.channels.GetSilenceMs(shard) == 0 }
	return s.elapsedMs < state.confirmationDeadlineMs && slices.ContainsFunc(state.unconfirmed, isAwaited)
}
