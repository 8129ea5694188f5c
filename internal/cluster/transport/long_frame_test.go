package transport

import (
	"bufio"
	"net"
	"slices"
	"testing"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

func TestOnlyALargeReplyMayExceedMaxFrameBytes(t *testing.T) {
	const partBytes = 1 << 20
	for _, partCount := range []int{MaxFrameBytes/partBytes + 1, (longFrameLength + 1) / partBytes} {
		var queue frameQueue
		parts := slices.Repeat([][]byte{make([]byte, partBytes)}, partCount)
		if queue.push(platform.ServiceReply, parts) || !queue.push(platform.ServiceLargeReply, parts) {
			t.Fatalf("a frame of %d MiB must be accepted only for ServiceLargeReply", partCount)
		}
		var encoded net.Buffers
		for _, taken := range queue.take(nil, 1) {
			encoded = append(encoded, taken.data)
		}
		reader := frameReader{source: bufio.NewReader(&encoded)}
		if _, frame, err := reader.readFrame(); err != nil || len(frame) != partCount*partBytes || queue.byteCount != 0 {
			t.Fatalf("read %d bytes with error %v and left %d queued, expected %d MiB", len(frame), err, queue.byteCount, partCount)
		}
	}
}
