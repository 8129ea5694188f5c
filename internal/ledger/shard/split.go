package shard

import (
	"fmt"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// splitTimeoutMs is how long a shard that waits for a silent one refuses cross-shard transactions in order to split.
const splitTimeoutMs = 300

// Split divides a shard: the parent keeps its lower slots and a new shard, the child, gets the rest.
//
// The parent first refuses new cross-shard transactions until none of its own is undecided, which takes
// a few consensus rounds, so no pending transaction has to move. It then takes the new slot map and sends
// it to every shard, and the child offers it too. The child starts from a copy of the parent's state at that log entry, and so has
// the leases, books, request IDs and history of its slots. A transaction that was routed by the old map
// is refused and retried.
type Split struct {
	SlotMap *command.SlotMap
	Child   command.ShardID
	// Metadata is the proposer's own, such as the child's voters.
	Metadata []byte

	// deadlineMs is the value of Shard.elapsedMs from which a split that is still draining may be abandoned.
	deadlineMs uint64
	// isTaken is true from the end of the drain until FinishSplit.
	isTaken bool
}

// Append appends the encoding of the split, which ApplySplit takes, to buffer.
func (split *Split) Append(buffer []byte) []byte {
	buffer = appendUints(split.SlotMap.Append(buffer), uint64(split.Child), split.deadlineMs)
	return codec.AppendBytes(codec.AppendBool(buffer, split.isTaken), split.Metadata)
}

func readSplit(reader *codec.Reader) *Split {
	return &Split{
		SlotMap: command.ReadSlotMap(reader), Child: command.ShardID(reader.Uint()), deadlineMs: reader.Uint(),
		isTaken: reader.Bool(), Metadata: reader.Bytes(),
	}
}

// ApplySplit starts to drain for an encoded Split. It ignores one that is done, or that does not
// divide exactly this shard's slots, so the proposer may repeat it until it takes effect.
func (s *Shard) ApplySplit(encoded []byte) {
	reader := codec.NewReader(encoded)
	split := readSplit(&reader)
	if err := reader.Err(); err != nil {
		s.fail(fmt.Errorf("logged split: %w", err))
		return
	}
	if s.split != nil || split.SlotMap.Version <= s.slotMap.Version {
		return
	}
	kept, hasParent := split.SlotMap.FindSlots(s.id)
	moved, hasChild := split.SlotMap.FindSlots(split.Child)
	if hasParent && hasChild && kept.First == s.slots.First && moved.First == kept.Last+1 && moved.Last == s.slots.Last {
		split.deadlineMs, split.isTaken = s.elapsedMs+splitTimeoutMs, false
		s.split = split
	}
}

// continueSplit takes the split if the shard has drained.
func (s *Shard) continueSplit() {
	switch {
	case s.split == nil:
	case s.fragments.Len() == 0 && len(s.fences) == 0:
		s.split.isTaken = true
		s.slots, _ = s.split.SlotMap.FindSlots(s.id)
		s.sendSlotMap(s.split.SlotMap, s.split.Child)
		s.adoptSlotMap(s.split.SlotMap)
	case s.elapsedMs >= s.split.deadlineMs && !s.canStillDrain():
		s.split = nil
	}
}

// sendSlotMap sends slotMap to its other shards, except to skipped.
func (s *Shard) sendSlotMap(slotMap *command.SlotMap, skipped command.ShardID) {
	for _, shardRange := range slotMap.Ranges {
		if shardRange.Shard != s.id && shardRange.Shard != skipped {
			s.sendMessage(shardRange.Shard, s.buildSlotMapMessage(slotMap))
		}
	}
}

func (s *Shard) buildSlotMapMessage(slotMap *command.SlotMap) []byte {
	return slotMap.Append(s.beginMessage(messageSlotMap, 0, 0))
}

// announceShard makes a child known to the shards that its parent may not reach, in its first entry of command.EntryVersion4. A
// shard from an earlier version cannot tell whether it is a child. That entry also starts the requests for fee books.
func (s *Shard) announceShard() {
	if s.isAnnounced || s.entryVersion < command.EntryVersion4 {
		return
	}
	if s.isAnnounced = true; s.slotMap.Version > 1 {
		// After an upgrade every shard does this, so sending the map itself would take memory cubic in the number of shards.
		for _, shardRange := range s.slotMap.Ranges {
			if shardRange.Shard != s.id {
				s.sendMessage(shardRange.Shard, s.beginMessage(messageSlotMapVersion, s.slotMap.Version, 0))
			}
		}
	}
	s.requestFeeBooks()
}

// canStillDrain reports whether a split that is past its deadline should go on. A drain takes a number of consensus rounds, whose
// length the shard does not know. But unless a shard is silent, each attempt is decided or cancelled within attemptTimeoutMs.
func (s *Shard) canStillDrain() bool {
	return s.entryVersion >= command.EntryVersion3 && len(s.blockedAccounts) == 0 && s.elapsedMs < s.split.deadlineMs+attemptTimeoutMs
}

// HasSplit reports whether a split is draining or taken.
func (s *Shard) HasSplit() bool { return s.split != nil }

// AbandonSplit ends a split that is draining, as its timeout would. It is for a state that leaves its group.
func (s *Shard) AbandonSplit() { s.split = nil }

// GetTakenSplit returns the split that the last entry took, or nil. The caller must then write a
// checkpoint, give the child a copy of it and call FinishSplit, before it applies another entry.
func (s *Shard) GetTakenSplit() *Split {
	if s.split != nil && s.split.isTaken {
		return s.split
	}
	return nil
}

// FinishSplit forgets the slots that went to the child.
func (s *Shard) FinishSplit() {
	s.split = nil
	s.economy.SetSlots(s.slots)
	s.market.SetSlots(s.slots)
	s.market.SetSlotMap(s.slotMap)
	s.freezeJobs.dropForeignJobs(s.slots)
	s.dropForeignSessions()
}

// becomeChild turns a copy of the parent's state into the child's initial state.
func (s *Shard) becomeChild() {
	s.split, s.isAnnounced = nil, false
	s.channels.Reset()
	clear(s.partialMessages)
	s.economy.ResetTotals()
	s.freezeJobs.dropForeignJobs(s.slots)
	s.freezeJobs.abandonRounds()
	s.dropForeignSessions()
	// Confirmations that were on their way to the parent will not reach the child, so it asks again.
	for _, location := range s.sessions.listLocations() {
		s.broadcastFence(s.sessions.byLocation[location])
	}
}

func (s *Shard) dropForeignSessions() {
	for location := range s.sessions.byLocation {
		if !s.slots.Contains(command.AccountSlot(location)) {
			s.sessions.remove(location)
		}
	}
}

// adoptSlotMap routes by slotMap from now on, if it is newer than the shard's own.
func (s *Shard) adoptSlotMap(slotMap *command.SlotMap) {
	previous := s.slotMap
	if slotMap.Version <= previous.Version {
		return
	}
	s.slotMap, s.awaitsSettlements = slotMap, len(s.settling) > 0
	s.market.SetSlotMap(slotMap)
	// A new shard has missed any fence that its parent got after the split. The parent sent this map
	// before it confirmed such a fence, so nobody has been told yet that every shard has confirmed.
	for _, shardRange := range slotMap.Ranges {
		if _, isKnown := previous.FindSlots(shardRange.Shard); isKnown {
			continue
		}
		for _, location := range s.sessions.listLocations() {
			if s.slots.Contains(command.AccountSlot(location)) {
				s.extendFence(shardRange.Shard, s.sessions.byLocation[location])
			}
		}
	}
}
