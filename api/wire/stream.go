package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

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
	// ChargeInput, if set, receives the buffered size of the current frame before each read. Its error fails Receive.
	ChargeInput func(sizeBytes int) error

	connection io.ReadWriter
	// input is nil if the last read failed between two frames. Receive has returned its first inputOffset bytes.
	input       *Buffer
	inputOffset int
}

// ErrFrameTooLarge reports a frame above FramedStream.MaxFrameBytes.
var ErrFrameTooLarge = errors.New("frame too large")

// NewFramedStream returns a stream on connection that receives frames of up to maxFrameBytes.
func NewFramedStream(connection io.ReadWriter, maxFrameBytes int) *FramedStream {
	return &FramedStream{connection: connection, MaxFrameBytes: maxFrameBytes}
}

// Send implements Stream with one Write. It is safe for concurrent use if that is.
func (s *FramedStream) Send(batch []byte) error {
	frame := GetBuffer()
	defer frame.Release()
	frame.Bytes = append(binary.BigEndian.AppendUint32(frame.Bytes, uint32(len(batch))), batch...)
	_, err := s.connection.Write(frame.Bytes)
	return err
}

// Receive implements Stream. After a temporary error of the connection, the next call continues the same frame.
func (s *FramedStream) Receive() ([]byte, error) {
	if s.input == nil {
		s.input = GetBuffer()
	}
	if s.inputOffset == len(s.input.Bytes) {
		s.input.Bytes, s.inputOffset = ResetBuffer(s.input.Bytes), 0
	} else if remainder := s.input.Bytes[s.inputOffset:]; s.inputOffset > 2*MaxIdleBufferBytes && len(remainder) < s.inputOffset {
		s.input.Bytes, s.inputOffset = slices.Clone(remainder), 0 // ChargeInput does not see the frames that were returned.
	}
	header, err := s.peekBytes(FrameHeaderBytes)
	if err != nil {
		if len(s.input.Bytes) == 0 {
			s.input.Release()
			s.input = nil
		}
		return nil, err
	}
	length := binary.BigEndian.Uint32(header)
	if uint64(length) > uint64(s.MaxFrameBytes) {
		return nil, fmt.Errorf("%w: %d bytes, limit %d", ErrFrameTooLarge, length, s.MaxFrameBytes)
	}
	frame, err := s.peekBytes(FrameHeaderBytes + int(length))
	if err != nil {
		return nil, err
	}
	s.inputOffset += len(frame)
	return frame[FrameHeaderBytes:], nil
}

// peekBytes returns the next byteCount bytes. The buffer grows with the bytes that arrive, not with byteCount.
func (s *FramedStream) peekBytes(byteCount int) ([]byte, error) {
	const minReadBytes = 1024
	input := s.input.Bytes
	for len(input)-s.inputOffset < byteCount {
		if s.ChargeInput != nil {
			if err := s.ChargeInput(len(input) - s.inputOffset); err != nil {
				return nil, err
			}
		}
		if s.inputOffset > 0 && cap(input)-len(input) < minReadBytes {
			input, s.inputOffset = input[:copy(input, input[s.inputOffset:])], 0
		}
		input = slices.Grow(input, minReadBytes)
		readCount, err := s.connection.Read(input[len(input):cap(input)])
		input = input[:len(input)+readCount]
		if s.input.Bytes = input; readCount == 0 && err != nil {
			return nil, err
		}
	}
	return input[s.inputOffset : s.inputOffset+byteCount], nil
}
