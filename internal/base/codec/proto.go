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
	start, size := len(buffer), message.SizeVT()
	buffer = slices.Grow(buffer, size)[:start+size]
	if _, err := message.MarshalToSizedBufferVT(buffer[start:]); err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return buffer
}
