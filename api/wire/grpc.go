package wire

import (
	"fmt"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
)

// encodedMessage is a message that Codec passes through.
type encodedMessage struct{ bytes []byte }

type generatedMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// Codec is the standard protobuf codec of gRPC, made faster: it uses generated code where a message
// has it, and does not decode the batches of a GRPCStream. A mem.BufferSlice is sent as it is, and then freed.
type Codec struct{}

// Name implements encoding.CodecV2.
func (Codec) Name() string { return "proto" }

// Marshal implements encoding.CodecV2.
func (Codec) Marshal(value any) (mem.BufferSlice, error) {
	var encoded []byte
	var err error
	switch message := value.(type) {
	case mem.BufferSlice:
		return message, nil
	case *encodedMessage:
		return mem.BufferSlice{mem.Copy(message.bytes, mem.DefaultBufferPool())}, nil
	case generatedMessage:
		return marshalGenerated(message)
	case proto.Message:
		encoded, err = proto.Marshal(message)
	default:
		err = fmt.Errorf("marshal %T: not a protobuf message", value)
	}
	return mem.BufferSlice{mem.SliceBuffer(encoded)}, err
}

// marshalGenerated encodes a large message into a buffer that gRPC reuses once it has been sent.
func marshalGenerated(message generatedMessage) (mem.BufferSlice, error) {
	size, pool := message.SizeVT(), mem.DefaultBufferPool()
	if mem.IsBelowBufferPoolingThreshold(size) {
		pool = mem.NopBufferPool{}
	}
	buffer := pool.Get(size)
	_, err := message.MarshalToSizedBufferVT(*buffer)
	return mem.BufferSlice{mem.NewBuffer(buffer, pool)}, err
}

// Unmarshal implements encoding.CodecV2.
func (Codec) Unmarshal(data mem.BufferSlice, value any) error {
	switch message := value.(type) {
	case *encodedMessage:
		message.bytes = ResetBuffer(message.bytes)
		for _, buffer := range data {
			message.bytes = append(message.bytes, buffer.ReadOnlyData()...)
		}
		return nil
	case generatedMessage:
		return message.UnmarshalVT(data.Materialize())
	case proto.Message:
		return proto.Unmarshal(data.Materialize(), message)
	}
	return fmt.Errorf("unmarshal %T: not a protobuf message", value)
}

// MessageStream is either end of a gRPC stream.
type MessageStream interface {
	SendMsg(message any) error
	RecvMsg(message any) error
}

// GRPCStream is a Stream on a gRPC stream that uses Codec.
type GRPCStream struct {
	stream        MessageStream
	output, input encodedMessage
}

// NewGRPCStream wraps stream.
func NewGRPCStream(stream MessageStream) *GRPCStream { return &GRPCStream{stream: stream} }

// Send implements Stream.
func (s *GRPCStream) Send(batch []byte) error {
	s.output.bytes = batch
	err := s.stream.SendMsg(&s.output)
	s.output.bytes = nil
	return err
}

// Receive implements Stream.
func (s *GRPCStream) Receive() ([]byte, error) {
	err := s.stream.RecvMsg(&s.input)
	return s.input.bytes, err
}
