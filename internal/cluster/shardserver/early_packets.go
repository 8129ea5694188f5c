package shardserver

import (
	"time"
)

const (
	// earlyPacketLifetime is the time after which the sender has retransmitted a packet anyway.
	earlyPacketLifetime = 150 * time.Millisecond
	maxEarlyPacketBytes = entryPacketBytes
)

// earlyPackets holds the channel packets that have reached a replica that does not serve. Other shards learn of a new leader before
// that has applied its first entry, and would otherwise send those packets again only after a timeout.
type earlyPackets struct {
	packets   [][]byte
	byteCount int
	// startTime is when the first of packets arrived.
	startTime time.Duration
}

func (e *earlyPackets) addPacket(packet []byte, now time.Duration) {
	if len(e.packets) == 0 || now-e.startTime > earlyPacketLifetime {
		*e = earlyPackets{startTime: now}
	}
	if e.byteCount+len(packet) <= maxEarlyPacketBytes {
		e.packets, e.byteCount = append(e.packets, packet), e.byteCount+len(packet)
	}
}

// takePackets empties e, and returns its packets and their size unless they are too old.
func (e *earlyPackets) takePackets(now time.Duration) (packets [][]byte, byteCount int) {
	if now-e.startTime <= earlyPacketLifetime {
		packets, byteCount = e.packets, e.byteCount
	}
	*e = earlyPackets{}
	return packets, byteCount
}
