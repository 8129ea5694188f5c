package transport

import (
	"slices"
	"sync"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

const chunkBytes = 32 << 10

var servicesByPriority = []platform.Service{
	platform.ServiceStamp, platform.ServiceRaft, platform.ServiceDetour, platform.ServiceClock, platform.ServiceHealth, platform.ServiceTopology, platform.ServiceChannel,
	platform.ServiceReply, platform.ServiceRelay, platform.ServiceCall, platform.ServiceCatchUp, platform.ServiceSnapshot, platform.ServiceLargeReply,
}

// serviceLimits gives, for each service, the bytes that may wait for one peer, and the bytes that one
// write takes. The second bounds how long a service delays the others, and guarantees it a share.
var serviceLimits = [serviceCount]struct{ queueBytes, writeBytes int }{
	platform.ServiceRaft:     {32 << 20, 1 << 20},
	platform.ServiceStamp:    {4 << 20, 128 << 10},
	platform.ServiceDetour:   {32 << 20, 1 << 20},
	platform.ServiceClock:    {4 << 20, 128 << 10},
	platform.ServiceHealth:   {4 << 20, 128 << 10},
	platform.ServiceTopology: {4 << 20, 128 << 10},
	platform.ServiceChannel:  {16 << 20, 256 << 10},
	platform.ServiceRelay:    {16 << 20, 256 << 10},
	platform.ServiceReply:    {16 << 20, 256 << 10},
	platform.ServiceCall:     {16 << 20, 256 << 10},
	platform.ServiceCatchUp:  {32 << 20, 1 << 20},
	platform.ServiceSnapshot: {16 << 20, 256 << 10},

	platform.ServiceLargeReply: {32 << 20, 1 << 20},
}

// chunk holds encoded frames. A frame that does not fit starts a new chunk, and continues in further ones.
type chunk struct {
	data []byte
	// frameCount counts the frames that end in the chunk. If it is 0, a frame continues in the next.
	frameCount int
}

var chunkPool = sync.Pool{New: func() any { return &chunk{data: make([]byte, 0, chunkBytes)} }}

func (c *chunk) release() {
	c.data, c.frameCount = c.data[:0], 0
	chunkPool.Put(c)
}

// frameQueue is a bounded FIFO queue of one service's frames. An empty queue holds no buffer.
type frameQueue struct {
	chunks    []*chunk
	byteCount int
}

// push appends a frame, unless the queue is full or the frame is above getMaxFrameBytes.
func (q *frameQueue) push(service platform.Service, parts [][]byte) bool {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	if q.byteCount >= serviceLimits[service].queueBytes || length > getMaxFrameBytes(service) {
		return false
	}
	if len(q.chunks) == 0 || len(q.chunks[len(q.chunks)-1].data)+frameHeaderBytes+length > chunkBytes {
		q.addChunk()
	}
	last := q.chunks[len(q.chunks)-1]
	headerStart := len(last.data)
	last.data = appendFrameHeader(last.data, service, length)
	q.byteCount += len(last.data) - headerStart + length
	for _, part := range parts {
		for len(last.data)+len(part) > chunkBytes {
			freeBytes := chunkBytes - len(last.data)
			last.data, part = append(last.data, part[:freeBytes]...), part[freeBytes:]
			last = q.addChunk()
		}
		last.data = append(last.data, part...)
	}
	last.frameCount++
	return true
}

func (q *frameQueue) addChunk() *chunk {
	q.chunks = append(q.chunks, chunkPool.Get().(*chunk))
	return q.chunks[len(q.chunks)-1]
}

// take moves the oldest chunks to taken, until they hold limitBytes and only whole frames, or the queue is empty.
func (q *frameQueue) take(taken []*chunk, limitBytes int) []*chunk {
	count, takenBytes := 0, 0
	for ; count < len(q.chunks) && (takenBytes < limitBytes || q.chunks[count-1].frameCount == 0); count++ {
		takenBytes += len(q.chunks[count].data)
	}
	taken = append(taken, q.chunks[:count]...)
	q.chunks = slices.Delete(q.chunks, 0, count)
	q.byteCount -= takenBytes
	return taken
}
