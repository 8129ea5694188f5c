package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

const (
	// preambleMagic is the same for all releases from clusterversion.FirstRolling. The earlier ones end it with their protocol.
	preambleMagic      = "MRDN\x06"
	preambleFixedBytes = len(preambleMagic) + 2
	maxAddressBytes    = 255

	// A frame is a 4-byte little-endian header, then the payload. The header has the service in its
	// top 4 bits and the payload's length in the others. TLS provides the integrity check.
	frameHeaderBytes = 4
	frameLengthBits  = 28
	// longFrameLength in a header means that the length follows it, in 4 more bytes.
	longFrameLength = 1<<frameLengthBits - 1
	// MaxFrameBytes is the largest payload that Send accepts, except of ServiceLargeReply. That has the limit of
	// a protobuf message, so that every node can return what a shard's leader can.
	MaxFrameBytes      = 64 << 20
	maxLargeReplyBytes = math.MaxInt32

	serviceCount = int(platform.ServiceHealth) + 1
	// serviceControl frames hold one of the control bytes.
	serviceControl platform.Service = 0

	// plaintextBufferBytes is the size of a TLS record. Each read from crypto/tls takes two locks.
	plaintextBufferBytes = 16 << 10
	maxArenaBytes        = 16 << 10
	maxArenaFrameBytes   = maxArenaBytes / 8
)

// The control bytes.
const (
	// controlAcknowledge shows that data has arrived, when there is no other frame to send back.
	controlAcknowledge byte = iota + 1
	// controlAccept is each side's first frame. It confirms the other's certificate and lineage.
	controlAccept
	// controlClose is the last frame on a connection that is closed because it is idle.
	controlClose
	// controlSuperseded takes the place of controlAccept if another process has taken over the receiver's node ID.
	controlSuperseded
	// controlConflict takes the place of controlAccept if the sender still reaches the process that the receiver would supersede.
	controlConflict
)

// errProtocol is wrapped by the errors for bytes that no node sends.
var errProtocol = errors.New("protocol violation")

// lane separates traffic that must not share a connection.
type lane uint8

const (
	laneMain lane = iota
	laneSnapshot
	laneLargeReply
	laneCount
)

// Preamble is what the dialer sends in clear text before the TLS handshake, so that a proxy can tell
// who is calling. The acceptor uses it only after it has authenticated the dialer.
type Preamble struct {
	// Address is the dialer's advertised address.
	Address string
	lane    lane
}

func (p Preamble) append(buffer []byte) []byte {
	return append(append(append(buffer, preambleMagic...), byte(p.lane), byte(len(p.Address))), p.Address...)
}

// ReadPreamble reads exactly the preamble of a connection.
func ReadPreamble(reader io.Reader) (Preamble, error) {
	var fixed [preambleFixedBytes]byte
	if _, err := io.ReadFull(reader, fixed[:]); err != nil {
		return Preamble{}, err
	}
	magic, rest := fixed[:len(preambleMagic)], fixed[len(preambleMagic):]
	if last := len(magic) - 1; string(magic[:last]) == preambleMagic[:last] && magic[last] < preambleMagic[last] && lane(rest[0]) == laneMain {
		return Preamble{}, fmt.Errorf("%w: %w: the peer runs an earlier release, which cannot run beside this one: start it with the new binary", errProtocol, errVersion)
	}
	if string(magic) != preambleMagic || lane(rest[0]) >= laneCount {
		return Preamble{}, fmt.Errorf("%w: preamble %q, expected %q and a lane below %d", errProtocol, fixed, preambleMagic, laneCount)
	}
	address := make([]byte, rest[1])
	_, err := io.ReadFull(reader, address)
	return Preamble{Address: string(address), lane: lane(rest[0])}, err
}

func getMaxFrameBytes(service platform.Service) int {
	if service == platform.ServiceLargeReply {
		return maxLargeReplyBytes
	}
	return MaxFrameBytes
}

func appendFrameHeader(buffer []byte, service platform.Service, length int) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(service)<<frameLengthBits|uint32(min(length, longFrameLength)))
	if length >= longFrameLength {
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(length))
	}
	return buffer
}

// frameReader decodes the frames of one connection. Small frames are carved from one arena for each
// service, so they cost no allocation, and a frame that is kept retains only frames of its own service.
type frameReader struct {
	source *bufio.Reader
	arenas [serviceCount]arena
	// inPayload is set while readFrame reads the payload of a frame that is not a control frame.
	inPayload bool
}

// readFrame returns the next frame, which the caller owns. One of ServiceReply is valid only
// until the next call.
func (r *frameReader) readFrame() (platform.Service, []byte, error) {
	encoded, err := r.borrowBytes(frameHeaderBytes)
	if err != nil {
		return 0, nil, err
	}
	header := binary.LittleEndian.Uint32(encoded)
	service, length := platform.Service(header>>frameLengthBits), int(header&longFrameLength)
	if length == longFrameLength && service == platform.ServiceLargeReply {
		if encoded, err = r.borrowBytes(frameHeaderBytes); err != nil {
			return 0, nil, err
		}
		if length = int(binary.LittleEndian.Uint32(encoded)); length < longFrameLength {
			return 0, nil, fmt.Errorf("%w: long frame with length %d", errProtocol, length)
		}
	}
	if int(service) >= serviceCount || length > getMaxFrameBytes(service) || service == serviceControl && length != 1 {
		return 0, nil, fmt.Errorf("%w: frame with service %d and length %d", errProtocol, service, length)
	}
	var frame []byte
	r.inPayload = service != serviceControl
	switch {
	case service == platform.ServiceReply && length <= r.source.Size():
		frame, err = r.borrowBytes(length)
	default:
		frame = r.arenas[service].allocate(length)
		_, err = io.ReadFull(r.source, frame)
	}
	r.inPayload = false
	return service, frame, err
}

// borrowBytes consumes the next length bytes, and returns them in the buffer of source.
func (r *frameReader) borrowBytes(length int) ([]byte, error) {
	data, err := r.source.Peek(length)
	if err == nil {
		_, err = r.source.Discard(length)
	}
	return data, err
}

// arena allocates small slices from blocks whose size doubles up to maxArenaBytes, so that a quiet
// connection holds little memory.
type arena struct {
	free       []byte
	blockBytes int
}

func (a *arena) allocate(length int) []byte {
	if length > maxArenaFrameBytes {
		return make([]byte, length)
	}
	if length > len(a.free) {
		a.blockBytes = min(2*max(a.blockBytes, length), maxArenaBytes)
		a.free = make([]byte, a.blockBytes)
	}
	allocated := a.free[:length:length]
	a.free = a.free[length:]
	return allocated
}
