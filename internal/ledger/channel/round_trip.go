package channel

import "github.com/dovetailforge/meridian/internal/ledger/command"

const (
	// maxRoundTripIncreaseMs is the most that one sample adds to the estimate, so that an outage counts for little.
	maxRoundTripIncreaseMs = 250
	// A lower sample takes 1/roundTripDecayDivisor of the difference off. It may cover only the end of a message's wait.
	roundTripDecayDivisor = 4
)

// RecordRoundTrip measures the acknowledgement in packet. It precedes the Receive of packet.
func (s *Set) RecordRoundTrip(packet []byte) {
	source, acknowledged, _ := PeekPacketHeader(packet)
	p := s.findPeer(source)
	if p == nil || p.isClosed || acknowledged <= p.acknowledged || acknowledged > p.queued {
		return
	}
	if p.acknowledged < p.probeNumber && p.probeNumber <= acknowledged {
		p.addRoundTripSample(max(p.waitedMs, p.probeAgeMs))
	} else if acknowledged == p.queued {
		p.addRoundTripSample(p.waitedMs)
	}
}

func (p *peer) addRoundTripSample(sampleMs uint64) {
	if sampleMs >= p.roundTripMs {
		p.roundTripMs = min(sampleMs, p.roundTripMs+maxRoundTripIncreaseMs)
	} else {
		p.roundTripMs = sampleMs + (p.roundTripMs-sampleMs)*(roundTripDecayDivisor-1)/roundTripDecayDivisor
	}
}

// GetRoundTripMs estimates the logged time that shard takes to acknowledge a message.
func (s *Set) GetRoundTripMs(shard command.ShardID) uint64 {
	if p := s.findPeer(shard); p != nil {
		return p.roundTripMs
	}
	return 0
}
