package shard

import (
	"slices"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// fenceBatcher collects the changes of a shard's sessions, so that the messages, packets and history records of many sessions
// that open or end together grow with the shards and the time, and not with the sessions. It is replicated state.
//
// A batch goes to every other shard at the end of an entry. Once the shard has sent Limits.MaxFenceMessagesPerTick messages, further
// changes wait for the next tick. That delays only the fence: session.unconfirmed lists every shard from the change on, and a
// batch has the session's values at the time of sending, which never decrease. See journal/design/many-instances.md.
type fenceBatcher struct {
	// isEnabled is set by the first entry of command.EntryVersion6. A split's child needs it before its own first entry.
	isEnabled bool
	// sentMessageCount counts the messages since the last tick.
	sentMessageCount uint64
	// unsentLocations may repeat a location.
	unsentLocations []uint64
}

func (b *fenceBatcher) append(buffer []byte) []byte {
	if !b.isEnabled {
		return buffer
	}
	return appendUints(codec.AppendUint(buffer, b.sentMessageCount), b.unsentLocations...)
}

func (b *fenceBatcher) read(reader *codec.Reader) {
	b.isEnabled, b.sentMessageCount = true, reader.Uint()
	for reader.Len() > 0 {
		b.unsentLocations = append(b.unsentLocations, reader.Uint())
	}
}

// sendUnsentFences runs at the end of each entry, before a split can be taken.
func (m *sessionManager) sendUnsentFences() {
	b := &m.batcher
	b.isEnabled = m.entryVersion >= command.EntryVersion6
	if len(b.unsentLocations) == 0 || b.sentMessageCount >= uint64(m.limits.MaxFenceMessagesPerTick) {
		return
	}
	slices.Sort(b.unsentLocations)
	var fences []pendingFence
	for _, location := range slices.Compact(b.unsentLocations) {
		// A location that has left the table is fenced, or belongs to a child that asks again.
		if state := m.table.byLocation[location]; state != nil {
			fences = append(fences, m.makeFence(state))
		}
	}
	b.unsentLocations = nil
	for _, shardRange := range m.slotMap.Ranges {
		if shardRange.Shard != m.id {
			m.sendFenceBatch(shardRange.Shard, messageFenceBatch, fences)
			b.sentMessageCount++
		}
	}
}

// sendFenceBatch sends fences in messages of kind. It sends nothing if there are none.
func (s *sharedState) sendFenceBatch(destination command.ShardID, kind messageType, fences []pendingFence) {
	for chunk := range slices.Chunk(fences, maxFenceBatchLength) {
		message := s.beginMessage(kind, 0, s.clock.Value())
		for _, fence := range chunk {
			message = appendUints(message, fence.location, fence.opened, fence.revoked)
		}
		s.sendMessage(destination, message)
	}
}

// readFenceBatch consumes the rest of a message that sendFenceBatch wrote. It returns nil if that is malformed.
func readFenceBatch(source command.ShardID, reader *codec.Reader) (fences []pendingFence) {
	for reader.Len() > 0 {
		fences = append(fences, pendingFence{source: source, location: reader.Uint(), opened: reader.Uint(), revoked: reader.Uint()})
		if reader.Err() != nil {
			return nil
		}
	}
	return fences
}

// handleFenceBatch is handleFence for the fences of the other shard source, which it overwrites. Those whose sessions have no
// undecided vote share one history record and one confirmation. The others drain like single fences.
func (m *fenceManager) handleFenceBatch(source command.ShardID, fences []pendingFence) {
	m.scratch.effects.Reset()
	confirmed := fences[:0]
	for _, fence := range fences {
		m.economy.FenceSessions(fence.location, fence.opened, fence.revoked)
		if revoked := m.economy.CompleteRevocation(fence.location); revoked != 0 {
			m.addRevocationEffects(fence.location, revoked, nil)
		}
		if isDraining := m.economy.IsDraining(fence.location); isDraining {
			m.pending = append(m.pending, fence)
		} else {
			confirmed = append(confirmed, fence)
		}
	}
	m.recordRevocationEffects()
	m.sendFenceBatch(source, messageFenceBatchConfirmed, confirmed)
}
