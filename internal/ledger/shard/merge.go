package shard

import (
	"fmt"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// Merge replaces two neighbouring shards, its parents, by a new one.
//
//  1. Both parents log the Merge. The lower only remembers it.
//  2. The upper drains as for a split, asks the lower, and from then on waits for the answer.
//  3. The lower drains too. It then freezes and accepts, which commits the merge, or it refuses after a timeout.
//  4. The upper freezes.
//
// A frozen shard executes no input, so all its replicas keep one state for good, and CombineStates derives the first state of the
// new shard from the two. No entry of any log thus depends on anything but the entries before it. The other shards take no part
// until the new shard sends them its parents' last messages: see handleMerged. journal/design/merges.md has the alternatives.
type Merge struct {
	// ID is random, so that no message from before a restore belongs to a later merge.
	ID                   uint64
	Lower, Upper, Merged command.ShardID
	// SlotMap is the map after the merge.
	SlotMap *command.SlotMap
	// Metadata is the proposer's own, such as the new shard's voters. Only that of the upper parent counts.
	Metadata []byte
}

// Append appends the encoding of the merge, which ApplyMerge takes, to buffer.
func (merge *Merge) Append(buffer []byte) []byte {
	buffer = appendUints(buffer, merge.ID, uint64(merge.Lower), uint64(merge.Upper), uint64(merge.Merged))
	return codec.AppendBytes(merge.SlotMap.Append(buffer), merge.Metadata)
}

func readMerge(reader *codec.Reader) *Merge {
	return &Merge{
		ID: reader.Uint(), Lower: command.ShardID(reader.Uint()), Upper: command.ShardID(reader.Uint()), Merged: command.ShardID(reader.Uint()),
		SlotMap: command.ReadSlotMap(reader), Metadata: reader.Bytes(),
	}
}

// mergePhase is a shard's progress in a Merge. The values are stored.
type mergePhase uint8

const (
	mergeNone mergePhase = 0
	// mergeArmed is that of a lower parent that has not been asked.
	mergeArmed mergePhase = 1
	// mergeDraining ends at merger.deadlineMs.
	mergeDraining mergePhase = 2
	// mergeRequested and mergeAccepted are those of an upper parent before and after the answer. Neither has a timeout.
	mergeRequested mergePhase = 3
	mergeAccepted  mergePhase = 4
	mergeFrozen    mergePhase = 5
	// mergeCombined is that of the new shard until its first entry.
	mergeCombined mergePhase = 6
)

// maxFreezeOutboxBytes bounds the messages that precede the acceptance of a merge. A frozen shard logs no acknowledgement, so
// they must fit into the channel's window.
const maxFreezeOutboxBytes = 256 << 10

// merger takes the shard through a Merge.
type merger struct {
	*sharedState
	fragments *fragmentTable
	fences    *fenceManager
	splits    *splitter

	phase mergePhase
	// merge is nil in mergeNone.
	merge *Merge
	// deadlineMs is a value of sharedState.elapsedMs.
	deadlineMs uint64
	// frozenIndex is the argument of SetFrozenIndex, or 0.
	frozenIndex uint64
}

func (m *merger) append(buffer []byte) []byte {
	if m.phase == mergeNone {
		return buffer
	}
	return m.merge.Append(appendUints(buffer, uint64(m.phase), m.deadlineMs, m.frozenIndex))
}

func (m *merger) read(reader *codec.Reader) {
	m.phase, m.deadlineMs, m.frozenIndex, m.merge = mergePhase(reader.Uint()), reader.Uint(), reader.Uint(), readMerge(reader)
}

// isDraining reports whether the shard must start no transaction with another.
func (m *merger) isDraining() bool { return m.phase >= mergeDraining }

func (m *merger) endMerge() { m.phase, m.merge, m.deadlineMs, m.frozenIndex = mergeNone, nil, 0, 0 }

// isApplicable reports whether merge is yet to be done, and has this shard's slots at one end of the new shard's.
func (m *merger) isApplicable(merge *Merge) bool {
	merged, isListed := merge.SlotMap.FindSlots(merge.Merged)
	return isListed && merge.SlotMap.Version > m.slotMap.Version && m.splits.split == nil && m.entryVersion >= command.EntryVersion7 &&
		(merge.Lower == m.id && merged.First == m.slots.First || merge.Upper == m.id && merged.Last == m.slots.Last)
}

// ApplyMerge takes an encoded Merge of which the shard is a parent, and ignores any other. The proposer repeats it until both
// are frozen. A repeat replaces the Metadata.
func (s *Shard) ApplyMerge(encoded []byte) {
	m, reader := &s.merges, codec.NewReader(encoded)
	switch merge := readMerge(&reader); {
	case reader.Err() != nil:
		m.fail(fmt.Errorf("logged merge: %w", reader.Err()))
	case !m.isApplicable(merge):
	case m.isDraining():
		if merge.ID == m.merge.ID {
			m.merge = merge
		}
	case merge.Lower == m.id:
		m.phase, m.merge = mergeArmed, merge
	default:
		m.phase, m.merge, m.deadlineMs = mergeDraining, merge, m.elapsedMs+splitTimeoutMs
	}
}

// handleMergeRequest executes a messageMergeRequest, whose sender has upperSlots.
func (m *merger) handleMergeRequest(source command.ShardID, mergeID uint64, upperSlots command.SlotRange) {
	if m.phase == mergeArmed && m.merge.ID == mergeID && m.isApplicable(m.merge) && upperSlots.First == m.slots.Last+1 {
		m.phase, m.deadlineMs = mergeDraining, m.elapsedMs+splitTimeoutMs
	} else {
		m.sendAnswer(source, mergeID, false)
	}
}

func (m *merger) sendAnswer(upper command.ShardID, mergeID uint64, isAccepted bool) {
	m.sendMessage(upper, codec.AppendBool(m.beginMessage(messageMergeAnswer, mergeID, 0), isAccepted))
}

func (m *merger) handleMergeAnswer(mergeID uint64, isAccepted bool) {
	switch {
	case m.phase != mergeRequested || m.merge.ID != mergeID:
	case isAccepted:
		m.phase = mergeAccepted
	default:
		m.endMerge()
	}
}

// continueMerge ends each entry.
func (m *merger) continueMerge() {
	if m.phase != mergeDraining && m.phase != mergeAccepted {
		return
	}
	isLower, isDrained := m.id == m.merge.Lower, m.fragments.byID.Len() == 0 && len(m.fences.pending) == 0
	switch {
	case m.phase == mergeAccepted:
		if isDrained {
			m.phase = mergeFrozen
		}
	case !isDrained || m.channels.HasClosedPeer() || isLower && m.channels.GetOutboxBytes(m.merge.Upper) > maxFreezeOutboxBytes:
		m.abandonIfOverdue()
	case isLower:
		m.phase = mergeFrozen
		m.sendAnswer(m.merge.Upper, m.merge.ID, true)
	default:
		m.phase = mergeRequested
		m.sendMessage(m.merge.Lower, appendSlotRange(m.beginMessage(messageMergeRequest, m.merge.ID, 0), m.slots))
	}
}

func (m *merger) abandonIfOverdue() {
	switch {
	case m.elapsedMs < m.deadlineMs || m.splits.canStillDrain(m.deadlineMs):
	case m.id == m.merge.Lower:
		m.phase = mergeArmed
		m.sendAnswer(m.merge.Upper, m.merge.ID, false)
	default:
		m.endMerge()
	}
}

// IsMerging reports whether the shard is draining or frozen for a merge, or is the result of one and has executed no entry.
func (s *Shard) IsMerging() bool { return s.merges.isDraining() }

// OwnsSlot reports whether the shard may serve slot. Unlike Slots, it is false while a merge has that slot between two shards.
func (s *Shard) OwnsSlot(slot command.Slot) bool {
	return s.slots.Contains(slot) && s.merges.phase < mergeFrozen
}

// IsFrozen reports whether the shard is a parent whose state is final. The caller may then pass it commands, which are
// redirected, but no other input.
func (s *Shard) IsFrozen() bool { return s.merges.phase == mergeFrozen }

// GetFrozenMerge returns the merge for which the shard is frozen and the argument of SetFrozenIndex, or nil and 0.
func (s *Shard) GetFrozenMerge() (_ *Merge, frozenIndex uint64) {
	if !s.IsFrozen() {
		return nil, 0
	}
	return s.merges.merge, s.merges.frozenIndex
}

// SetFrozenIndex stores the index of the entry that has just frozen the shard.
func (s *Shard) SetFrozenIndex(index uint64) { s.merges.frozenIndex = index }

// AbandonMerge returns a parent, even a frozen one, to service. It is for states that leave their groups together, before the
// new shard exists.
func (s *Shard) AbandonMerge() {
	if s.merges.phase != mergeCombined {
		s.merges.endMerge()
	}
}
