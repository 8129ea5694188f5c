package shard

import (
	"fmt"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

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

	// deadlineMs is the value of sharedState.elapsedMs from which a split that is still draining may be abandoned.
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
func (s *Shard) ApplySplit(encoded []byte) { s.splits.startSplit(encoded) }

func (s *splitter) startSplit(encoded []byte) {
	reader := codec.NewReader(encoded)
	split := readSplit(&reader)
	if err := reader.Err(); err != nil {
		s.fail(fmt.Errorf("logged split: %w", err))
		return
	}
	if s.isDraining() || split.SlotMap.Version <= s.slotMap.Version {
		return
	}
	kept, hasParent := split.SlotMap.FindSlots(s.id)
	moved, hasChild := split.SlotMap.FindSlots(split.Child)
	if hasParent && hasChild && kept.First == s.slots.First && moved.First == kept.Last+1 && moved.Last == s.slots.Last {
		split.deadlineMs, split.isTaken = s.elapsedMs+splitTimeoutMs, false
		s.split = split
	}
}

// splitter takes the shard's splits, and exchanges slot maps with the other shards.
type splitter struct {
	*sharedState
	fragments   *fragmentTable
	peers       *peerMonitor
	settlements *settler
	sessions    *sessionManager
	fences      *fenceManager
	feeBooks    *feeBookIndexer
	freezes     *freezeManager
	merges      *merger

	// split is nil unless one is draining or taken.
	split *Split
	// isAnnounced is true once announceShard has run.
	isAnnounced bool
}

// isDraining reports whether a split or a merge needs the shard to start no transaction with another.
func (s *splitter) isDraining() bool { return s.split != nil || s.merges.isDraining() }

// continueSplit takes the split if the shard has drained.
func (s *splitter) continueSplit() {
	switch {
	case s.split == nil:
	case s.fragments.byID.Len() == 0 && len(s.fences.pending) == 0:
		s.split.isTaken = true
		s.slots, _ = s.split.SlotMap.FindSlots(s.id)
		s.sendSlotMap(s.split.SlotMap, s.split.Child)
		s.adoptSlotMap(s.split.SlotMap)
	case s.elapsedMs >= s.split.deadlineMs && !s.canStillDrain(s.split.deadlineMs):
		s.split = nil
	}
}

// sendSlotMap sends slotMap to its other shards, except to skipped.
func (s *splitter) sendSlotMap(slotMap *command.SlotMap, skipped command.ShardID) {
	for _, shardRange := range slotMap.Ranges {
		if shardRange.Shard != s.id && shardRange.Shard != skipped {
			s.sendMessage(shardRange.Shard, s.buildSlotMapMessage(slotMap))
		}
	}
}

func (s *splitter) buildSlotMapMessage(slotMap *command.SlotMap) []byte {
	return slotMap.Append(s.beginMessage(messageSlotMap, 0, 0))
}

// announceShard makes a child known to the shards that its parent may not reach, in its first entry of command.EntryVersion4. A
// shard from an earlier version cannot tell whether it is a child. That entry also starts the requests for fee books.
func (s *splitter) announceShard() {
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
	s.feeBooks.requestFeeBooks()
}

// canStillDrain reports whether a drain that is past deadlineMs should go on. A drain takes a number of consensus rounds, whose
// length the shard does not know. But unless a shard is silent, each attempt is decided or cancelled within attemptTimeoutMs.
func (s *splitter) canStillDrain(deadlineMs uint64) bool {
	return s.entryVersion >= command.EntryVersion3 && len(s.peers.blockedAccounts) == 0 && s.elapsedMs < deadlineMs+attemptTimeoutMs
}

// HasSplit reports whether a split is draining or taken.
func (s *Shard) HasSplit() bool { return s.splits.split != nil }

// AbandonSplit ends a split that is draining, as its timeout would. It is for a state that leaves its group.
func (s *Shard) AbandonSplit() { s.splits.split = nil }

// GetTakenSplit returns the split that the last entry took, or nil. The caller must then write a
// checkpoint, give the child a copy of it and call FinishSplit, before it applies another entry.
func (s *Shard) GetTakenSplit() *Split {
	if s.splits.split != nil && s.splits.split.isTaken {
		return s.splits.split
	}
	return nil
}

// FinishSplit forgets the slots that went to the child.
func (s *Shard) FinishSplit() {
	s.splits.split = nil
	s.economy.SetSlots(s.slots)
	s.market.SetSlots(s.slots)
	s.market.SetSlotMap(s.slotMap)
	s.freezes.jobs.dropForeignJobs(s.slots)
	s.sessions.dropForeignSessions()
}

// becomeChild turns a copy of the parent's state into the child's initial state.
func (s *Shard) becomeChild() {
	s.splits.split, s.splits.isAnnounced = nil, false
	s.channels.Reset()
	clear(s.partialMessages)
	s.economy.ResetTotals()
	s.freezes.jobs.dropForeignJobs(s.slots)
	s.freezes.jobs.abandonRounds()
	s.sessions.dropForeignSessions()
	// Confirmations that were on their way to the parent will not reach the child, so it asks again.
	s.sessions.broadcastAllFences()
}

// adoptSlotMap routes by slotMap from now on, if it is newer than the shard's own.
func (s *splitter) adoptSlotMap(slotMap *command.SlotMap) {
	previous := s.slotMap
	if slotMap.Version <= previous.Version {
		return
	}
	s.slotMap, s.settlements.awaitsSettlements = slotMap, len(s.settlements.settling) > 0
	s.market.SetSlotMap(slotMap)
	// A new shard has missed any fence that its parent got after the split. The parent sent this map
	// before it confirmed such a fence, so nobody has been told yet that every shard has confirmed.
	for _, shardRange := range slotMap.Ranges {
		if _, isKnown := previous.FindSlots(shardRange.Shard); !isKnown {
			s.sessions.extendFences(shardRange.Shard)
		}
	}
	// The successor of a merged shard is among those, and confirms in its place.
	for _, shardRange := range previous.Ranges {
		if _, isListed := slotMap.FindSlots(shardRange.Shard); !isListed {
			s.sessions.excuseShard(shardRange.Shard)
			s.freezes.jobs.abandonRoundsOf(shardRange.Shard)
		}
	}
}
