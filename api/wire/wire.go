// Package wire holds what the gateway and the Go SDK share below the protobuf messages: the framed
// protocol, a gRPC codec that passes encoded messages through, and batch encoding without decoding.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// FramedProtocol is the ALPN name of the framed protocol. Each frame is a 4-byte big-endian length
	// and a payload. The client's first frame is its token, and the others are RequestBatch messages.
	// The server's frames are ResponseBatch messages; the first is empty if it accepts the token. A
	// Response with tag 0 gives the reason why the server closes the connection.
	FramedProtocol = "meridian/1"
	// FrameHeaderBytes is the size of a frame's length prefix.
	FrameHeaderBytes = 4
	// MaxRequestBatchBytes limits an encoded RequestBatch.
	MaxRequestBatchBytes = 4 << 20
	// MaxRequestBytes limits an encoded Request.
	MaxRequestBytes = 2 << 20
	// MaxResponseBatchBytes limits an encoded ResponseBatch or FeedBatch.
	MaxResponseBatchBytes = 1 << 30
	// WindowBytes is the HTTP/2 flow control window. A static window avoids a ping for each message.
	WindowBytes = 4 << 20
	// MaxIdleBufferBytes is the largest buffer that a connection keeps for reuse.
	MaxIdleBufferBytes = 64 << 10

	// batchElementKey is the protobuf key of field 1, length-delimited, in both batch messages.
	batchElementKey = 1<<3 | byte(protowire.BytesType)
)

// ErrMalformed reports bytes that are not a valid encoding of the expected message.
var ErrMalformed = errors.New("malformed protobuf message")

// FormatServerName returns the DNS name that every node's certificate has in the cluster clusterID.
func FormatServerName(clusterID string) string { return clusterID + ".meridian" }

// AppendElement appends to a RequestBatch or ResponseBatch the element whose encoding is the
// concatenation of body and suffix. A scalar field in suffix overrides the same field in body.
func AppendElement(batch, body, suffix []byte) []byte {
	batch = binary.AppendUvarint(append(batch, batchElementKey), uint64(len(body)+len(suffix)))
	return append(append(batch, body...), suffix...)
}

// AppendVarintField appends a protobuf field of the varint wire type.
func AppendVarintField(buffer []byte, number protowire.Number, value uint64) []byte {
	return binary.AppendUvarint(protowire.AppendTag(buffer, number, protowire.VarintType), value)
}

// Scanner iterates over the fields of an encoded protobuf message without allocating.
type Scanner struct {
	// Remaining holds the fields that Scan has not reached.
	Remaining []byte
	// Number is the current field's number.
	Number protowire.Number
	// Value is the current field's value if it is a varint, and otherwise 0.
	Value uint64
	// Bytes is the current field's value if it is length-delimited, and otherwise nil.
	Bytes []byte
	// Type is the current field's wire type.
	Type protowire.Type
	// Malformed is set when Scan stops at an invalid encoding.
	Malformed bool
}

// Scan advances to the next field and reports whether there is one.
func (s *Scanner) Scan() bool {
	data := s.Remaining
	if len(data) == 0 {
		return false
	}
	keyLength := 1
	if key := data[0]; key >= 1<<3 && key < 0x80 {
		s.Number, s.Type = protowire.Number(key>>3), protowire.Type(key&7)
	} else if s.Number, s.Type, keyLength = protowire.ConsumeTag(data); keyLength < 0 {
		return s.stopMalformed()
	}
	data = data[keyLength:]
	var valueLength int
	switch s.Type {
	case protowire.VarintType:
		s.Bytes = nil
		s.Value, valueLength = protowire.ConsumeVarint(data)
	case protowire.BytesType:
		s.Value = 0
		s.Bytes, valueLength = protowire.ConsumeBytes(data)
	default:
		s.Value, s.Bytes = 0, nil
		valueLength = protowire.ConsumeFieldValue(s.Number, s.Type, data)
	}
	if valueLength < 0 {
		return s.stopMalformed()
	}
	s.Remaining = data[valueLength:]
	return true
}

func (s *Scanner) stopMalformed() bool {
	s.Remaining, s.Malformed = nil, true
	return false
}

// ResetBuffer returns buffer emptied for reuse, or nil if it is too large to keep.
func ResetBuffer(buffer []byte) []byte {
	if cap(buffer) > MaxIdleBufferBytes {
		return nil
	}
	return buffer[:0]
}

// Stream carries encoded batches in both directions, over gRPC or the framed protocol. One goroutine
// may send while another receives.
type Stream interface {
	// Send blocks until it has written batch, which it does not keep.
	Send(batch []byte) error
	// Receive returns the next batch, which is valid until the next call.
	Receive() ([]byte, error)
}

// FramedStream is a Stream of the framed protocol.
type FramedStream struct {
	// MaxFrameBytes limits the payload of a received frame.
	MaxFrameBytes int

	connection  io.ReadWriter
	output      []byte
	input       []byte
	inputOffset int
}

// ErrFrameTooLarge reports a frame above FramedStream.MaxFrameBytes.
var ErrFrameTooLarge = errors.New("frame too large")

// NewFramedStream returns a stream on connection that receives frames of up to maxFrameBytes.
func NewFramedStream(connection io.ReadWriter, maxFrameBytes int) *FramedStream {
	return &FramedStream{connection: connection, MaxFrameBytes: maxFrameBytes}
}

// Send implements Stream with one Write.
func (s *FramedStream) Send(batch []byte) error {
	s.output = append(binary.BigEndian.AppendUint32(s.output, uint32(len(batch))), batch...)
	_, err := s.connection.Write(s.output)
	s.output = ResetBuffer(s.output)
	return err
}

// Receive implements Stream.
func (s *FramedStream) Receive() ([]byte, error) {
	if s.inputOffset == len(s.input) {
		s.input, s.inputOffset = ResetBuffer(s.input), 0
	}
	header, err := s.readBytes(FrameHeaderBytes)
	if err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(header)
	if uint64(length) > uint64(s.MaxFrameBytes) {
		return nil, fmt.Errorf("%w: %d bytes, limit %d", ErrFrameTooLarge, length, s.MaxFrameBytes)
	}
	return s.readBytes(int(length))
}

// readBytes consumes byteCount bytes. The buffer grows with the bytes that arrive, not with byteCount.
func (s *FramedStream) readBytes(byteCount int) ([]byte, error) {
	const minReadBytes = 1024
	for len(s.input)-s.inputOffset < byteCount {
		if s.inputOffset > 0 && cap(s.input)-len(s.input) < minReadBytes {
			s.input, s.inputOffset = s.input[:copy(s.input, s.input[s.inputOffset:])], 0
		}
		s.input = slices.Grow(s.input, minReadBytes)
		readCount, err := s.connection.Read(s.input[len(s.input):cap(s.input)])
		if readCount == 0 && err != nil {
			return nil, err
		}
		s.input = s.input[:len(s.input)+readCount]
	}
	s.inputOffset += byteCount
	return s.input[s.inputOffset-byteCount : s.inputOffset], nil
}
