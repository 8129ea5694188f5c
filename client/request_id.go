package client

import (
	"encoding/binary"
	"math/rand/v2"
	"time"
)

// NewRequestID returns a new UUIDv7. Use it to store an ID before its action is submitted; Submit
// assigns one to an action that has none.
func NewRequestID() []byte {
	return appendRequestID(make([]byte, 0, requestIDBytes), time.Now().UnixNano())
}

// appendRequestID appends a UUIDv7 (RFC 9562) with 74 random bits from the runtime's ChaCha8 generator.
func appendRequestID(buffer []byte, unixNanoseconds int64) []byte {
	const version, variant = 7 << 12, 2 << 62
	milliseconds := uint64(unixNanoseconds / int64(time.Millisecond))
	buffer = binary.BigEndian.AppendUint64(buffer, milliseconds<<16|version|rand.Uint64()>>52)
	return binary.BigEndian.AppendUint64(buffer, variant|rand.Uint64()>>2)
}
