package codec

import (
	"fmt"
	"slices"
)

// Proto is a protobuf message with generated encoding methods.
type Proto interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// AppendProto appends the protobuf encoding of message, with no length.
func AppendProto(buffer []byte, message Proto) []byte {
	return appendSizedProto(buffer, message, message.SizeVT())
}

// AppendDelimitedProto appends the length of the protobuf encoding of message, then that encoding.
func AppendDelimitedProto(buffer []byte, message Proto) []byte {
	size := message.SizeVT()
	return appendSizedProto(AppendUint(buffer, uint64(size)), message, size)
}

func appendSizedProto(buffer []byte, message Proto, size int) []byte {
	start := len(buffer)
	buffer = slices.Grow(buffer, size)[:start+size]
	if _, err := message.MarshalToSizedBufferVT(buffer[start:]); err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return buffer
}
