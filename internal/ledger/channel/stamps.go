package channel

import (
	"cmp"

	"github.com/dovetailforge/meridian/internal/base/codec"
)

// Stamps.
//
// A shard that has lost committed entries numbers new messages like the lost ones, and the peer would discard them as duplicates.
// The stamp of a message tells the two apart. It is the timestamp of the last message up to it that has one, or 0 if that is unknown.
// A packet names the stamp of the message before its first, so the receiver can compare that of the last message that it has accepted.
//
// A hash of the messages would not do: two builds may word an error differently, and a wrong verdict closes the channel for good.

// SetTimestampReader supplies, for the next log entry, the function that returns a message's timestamp or 0. With nil, which is
// for entries of earlier versions, no stamp is stored, sent or compared.
func (s *Set) SetTimestampReader(readTimestamp func(message []byte) uint64) {
	s.readTimestamp = readTimestamp
}

// getNextStamp returns the stamp of message, which follows one with previousStamp.
func (s *Set) getNextStamp(previousStamp uint64, message []byte) uint64 {
	if s.readTimestamp == nil {
		return 0
	}
	return cmp.Or(s.readTimestamp(message), previousStamp)
}

// getLastStamp is getNextStamp for the first count messages of reader. It returns 0 if there are fewer.
func (s *Set) getLastStamp(previousStamp uint64, reader codec.Reader, count uint64) uint64 {
	for range count {
		if reader.Len() == 0 {
			return 0
		}
		previousStamp = s.getNextStamp(previousStamp, reader.Bytes())
	}
	return previousStamp
}

// replacesReceivedMessage reports whether a packet, of header and messages, gives the last accepted message of p another stamp.
func (s *Set) replacesReceivedMessage(p *peer, header packetHeader, messages codec.Reader) bool {
	if s.readTimestamp == nil || p.receivedStamp == 0 || header.firstNumber == queryPacketNumber || header.firstNumber > p.received+1 {
		return false
	}
	stamp := s.getLastStamp(header.previousStamp, messages, p.received+1-header.firstNumber)
	return stamp != 0 && stamp != p.receivedStamp
}
