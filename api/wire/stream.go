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
func (s *FramedStream) Send(batch []byte) error { return s.BeginFrame(len(batch), batch) }

// BeginFrame sends head as the start of a frame of frameBytes. Nothing but ContinueFrame may send until the frame is complete.
func (s *FramedStream) BeginFrame(frameBytes int, head []byte) error {
	frame := GetBuffer()
	defer frame.Release()
	frame.Bytes = append(binary.BigEndian.AppendUint32(frame.Bytes, uint32(frameBytes)), head...)
	return s.ContinueFrame(frame.Bytes)
}

// ContinueFrame sends the next part of a frame.
func (s *FramedStream) ContinueFrame(part []byte) error {
	_, err := s.connection.Write(part)
	return err
}

// Receive implements Stream. After a temporary error of the connection, the next call continues the same frame.
func (s *FramedStream) Receive() ([]byte, error) {
	if s.input == nil {
		s.input = GetBuffer()
	}
	if s.inputOffset == len(s.input.Bytes) {
		s.input.Bytes, s.inputOffset = ResetBuffer(s.input.Bytes), 0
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

// peekBytes returns the next byteCount bytes. Up to the size of the largest request batch, the buffer grows with the bytes
// that arrive, not with byteCount. Only a node can send a larger frame, and growing to that in steps would allocate five times its size.
func (s *FramedStream) peekBytes(byteCount int) ([]byte, error) {
	const minReadBytes = 1024
	input := s.input.Bytes
	if byteCount > FrameHeaderBytes+MaxRequestBatchBytes && cap(input)-s.inputOffset < byteCount {
		input, s.inputOffset = append(make([]byte, 0, byteCount+minReadBytes), input[s.inputOffset:]...), 0
		s.input.Bytes = input
	}
	for len(input)-s.inputOffset < byteCount {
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
