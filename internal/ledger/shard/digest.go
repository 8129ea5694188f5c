package shard

import (
	"github.com/dovetailforge/meridian/internal/base/digest"
	"github.com/dovetailforge/meridian/internal/ledger/economy"
)

// TakeDigest returns a hash of the rows that have changed and the messages that were sent since its last call, and of
// the clocks. If it is called before and after each entry, the second result is equal on all replicas.
func (s *Shard) TakeDigest() uint64 {
	changes := digest.HashPair(digest.HashPair(s.economy.TakeDigest(), s.market.TakeDigest()), s.channels.TakeDigest())
	return digest.HashPair(changes, digest.HashPair(digest.HashPair(uint64(s.clock.Value()), s.elapsedMs), s.transactionCount))
}

// FlipBits is economy.Economy.FlipBits, for the simulator.
func (s *Shard) FlipBits(field economy.DamagedField) { s.economy.FlipBits(field) }
