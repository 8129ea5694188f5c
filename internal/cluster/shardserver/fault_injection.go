package shardserver

import "github.com/dovetailforge/meridian/internal/ledger/economy"

// FlipAccountBits damages field of every resident account, as faulty memory would. It is for the simulator.
func (s *Server) FlipAccountBits(field economy.DamagedField) {
	s.post(func() { s.shard.FlipBits(field) })
}

// FlipDigestBit has the effect on the digest that a wrong computation has, and no other. It is for the simulator.
func (s *Server) FlipDigestBit() {
	s.post(func() {
		if chain := &s.digests.chain; chain.value != 0 {
			chain.value ^= 1 << 20
		}
	})
}
