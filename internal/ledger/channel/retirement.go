package channel

import (
	"slices"

	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// HasPeer reports whether the set has a channel to shard.
func (s *Set) HasPeer(shard command.ShardID) bool { return s.findPeer(shard) != nil }

// HasClosedPeer reports whether Close was called.
func (s *Set) HasClosedPeer() bool {
	return slices.ContainsFunc(s.active, func(p *peer) bool { return p.isClosed })
}

// BuildFinalPacket returns one packet with all the messages that destination has not acknowledged.
func (s *Set) BuildFinalPacket(destination command.ShardID) []byte {
	p := s.findPeer(destination)
	if p == nil {
		p = &peer{}
	}
	packet := packetHeader{uint64(s.self), p.received, p.acknowledged + 1, p.acknowledgedStamp}.append(nil)
	return append(packet, p.outbox[p.head:]...)
}

// Remove forgets the channel to shard, after its final packet. The caller must not use that shard again.
func (s *Set) Remove(shard command.ShardID) {
	s.peers[shard] = nil
	s.active = slices.DeleteFunc(s.active, func(p *peer) bool { return p.shard == shard })
	s.AdvanceTime(0)
}

// Retransmit sends the unacknowledged messages for destination again, as far as the window allows. It replaces Tick on a shard
// that logs no packet, and so would never see the answer to a lossQuery.
func (t *Transmitter) Retransmit(destination command.ShardID) {
	if p := t.set.findPeer(destination); p != nil && !t.isPaused {
		p.rewind(false)
		t.sendMessages(p)
	}
}
