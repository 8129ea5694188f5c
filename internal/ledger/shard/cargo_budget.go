package shard

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy"
)

// maxCargoBytes is the size of the items on their way to one shard at which no large move may add to them. A request of
// a hundred bytes can move 20 MiB, which every replica holds in a plan and in a message. The budget is per peer, so
// that the transactions that wait for a lost shard stop no other.
const maxCargoBytes = 16 << 20

// checkCargoBudget returns the refusal that f gets if it turns out to be a large move, or nil. The sizes are equal on all replicas.
func (s *Shard) checkCargoBudget(f *fragment) *meridianv1.Error {
	if s.entryVersion < command.EntryVersion4 || len(f.entry.Legs) == len(f.command.Legs) || !economy.NeedsVotes(&f.command) {
		return nil
	}
	return s.findInPeers(f, func(peer command.ShardID) *meridianv1.Error {
		sizeBytes := s.channels.GetOutboxBytes(peer)
		if s.heldCargoBytes >= maxCargoBytes {
			sizeBytes = max(sizeBytes, s.sumHeldCargoBytes(peer))
		}
		if sizeBytes < maxCargoBytes {
			return nil
		}
		return newOverloadedError("shard %d holds %d bytes for shard %d, expected less than %d before a large move", s.id, sizeBytes, peer, maxCargoBytes)
	})
}

// sumHeldCargoBytes returns the part of Shard.heldCargoBytes whose transactions wait for peer.
func (s *Shard) sumHeldCargoBytes(peer command.ShardID) (sizeBytes int) {
	for holder := s.reserved.first; holder != nil; holder = holder.next {
		s.visitAwaitedShards(holder, func(shard command.ShardID) {
			if shard == peer {
				sizeBytes += holder.cargoBytes
			}
		})
	}
	return sizeBytes
}
