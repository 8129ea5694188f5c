package shardserver

import "time"

// probeCycleTickCount is the number of timer periods between two probes of one shard.
const probeCycleTickCount = int(time.Second / tickInterval)

// The shard notices a lost peer by the messages that it leaves unacknowledged. An idle channel has none, so the first
// transaction would be handed off, and could not be cancelled, however old the outage is.

// probeNextShards sends an empty packet, which is not logged, to this tick's share of the shards. The router then notices
// if the leader of one is gone.
func (s *Server) probeNextShards() {
	ranges := s.shard.SlotMap().Ranges
	s.probeIndex = (s.probeIndex + 1) % probeCycleTickCount
	for index := s.probeIndex; index < len(ranges); index += probeCycleTickCount {
		if peer := ranges[index].Shard; peer != s.id && s.shard.Channels().GetOutboxBytes(peer) == 0 {
			s.options.Packets.SendPacket(peer, nil)
		}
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
