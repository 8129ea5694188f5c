package shardserver

import "time"

// probeCycleTickCount is the least number of timer periods between two probes of one shard.
const probeCycleTickCount = int(time.Second / tickInterval)

// The shard notices a lost peer by the messages that it leaves unacknowledged. An idle channel has none, so the first
// transaction would be handed off, and could not be cancelled, however old the outage is.

// probeNextShard sends an empty packet, which is not logged, to at most one shard. The router then notices if
// that shard's leader is gone.
func (s *Server) probeNextShard() {
	ranges := s.shard.SlotMap().Ranges
	if s.probeIndex = (s.probeIndex + 1) % max(len(ranges), probeCycleTickCount); s.probeIndex >= len(ranges) {
		return
	}
	if peer := ranges[s.probeIndex].Shard; peer != s.id && s.shard.Channels().GetOutboxBytes(peer) == 0 {
		s.options.Packets.SendPacket(peer, nil)
	}
}

// pingLeaderlessShards logs a ping of each shard that has no known leader and nothing to acknowledge.
func (s *Server) pingLeaderlessShards() {
	for _, shardRange := range s.shard.SlotMap().Ranges {
		if peer := shardRange.Shard; peer != s.id && s.options.Packets.GetLeader(peer) == 0 && s.shard.Channels().GetOutboxBytes(peer) == 0 {
			s.proposer.addControlInput(inputPing, uint64(peer))
		}
	}
}
