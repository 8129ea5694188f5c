package relay

import (
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

// A ServiceRelay frame has a sequence number on its link and an acknowledgement, and then a message.
// A probe has no message. A bare acknowledgement has none either, and the sequence number 0.

// messageKind says what a message's payload is.
type messageKind uint8

const (
	kindCall messageKind = iota + 1
	kindReply
	kindChannel
	// kindLossNotice and kindExitNotice tell a source that a relay dropped its message. The payload is the
	// ID of that message's destination, which was unreachable or whose process had ended.
	kindLossNotice
	kindExitNotice
	kindCount
)

// getMessageKind returns 0 for a service that is never relayed.
func getMessageKind(service platform.Service) messageKind {
	switch service {
	case platform.ServiceCall:
		return kindCall
	case platform.ServiceReply:
		return kindReply
	case platform.ServiceChannel:
		return kindChannel
	default:
		return 0
	}
}

// maxRelayCount bounds the relays and retransmissions of a message. A path without faults has at most 4 relays.
const maxRelayCount = 10

// message is a frame of another service on its way from source to destination.
type message struct {
	kind messageKind
	// remainingRelayCount is 0 if the message must go straight to its destination.
	remainingRelayCount uint8
	source, destination platform.NodeID
	// number counts the messages from source to destination, from a random start in each process.
	number  uint64
	payload []byte

	// previous is the node from which this one received the message in arrivalTick, or 0. They are not encoded.
	previous    platform.NodeID
	arrivalTick int64
}

func (m *message) appendHeader(buffer []byte) []byte {
	buffer = append(buffer, byte(m.kind), m.remainingRelayCount)
	return codec.AppendFixed64(codec.AppendUint(codec.AppendUint(buffer, uint64(m.source)), uint64(m.destination)), m.number)
}

func readMessage(reader *codec.Reader, previous platform.NodeID, tick int64) message {
	m := message{
		kind: messageKind(reader.Byte()), remainingRelayCount: reader.Byte(), previous: previous, arrivalTick: tick,
		source: platform.NodeID(reader.Uint()), destination: platform.NodeID(reader.Uint()), number: reader.Fixed64(), payload: reader.Rest(),
	}
	if m.kind < kindCall || m.kind >= kindCount || m.remainingRelayCount > maxRelayCount || m.source == 0 || m.destination == 0 {
		reader.Fail()
	}
	return m
}
