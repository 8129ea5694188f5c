package gateway

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/mem"

	"github.com/dovetailforge/meridian/internal/server/auth"
)

// messagePartBytes is the unit in which the progress of an unsentMessage is observed.
const messagePartBytes = 32 << 10

// unsentMessage is a response that gRPC has queued, or that is being written as JSON. gRPC keeps it after its call or stream has ended.
type unsentMessage struct {
	connection   *clientConnection
	credentialID uint64
	sizeBytes    int
	clock        interface{ MonotonicTime() time.Duration }
	createTime   time.Duration
	// released is closed once gRPC has written or discarded the message.
	released chan struct{}

	mutex      sync.Mutex
	isReleased bool
	// endCharge is nil unless the message is in the unsentTable.
	endCharge func()
}

func (g *Gateway) newUnsentMessage(ctx context.Context, sizeBytes int) *unsentMessage {
	return &unsentMessage{
		connection: getConnection(ctx), credentialID: auth.GetCredential(ctx).GetId(), sizeBytes: sizeBytes,
		clock: g.options.Runtime, createTime: g.options.Runtime.MonotonicTime(), released: make(chan struct{}),
	}
}

// recordProgress notes that a part was written. A caller may read its responses one after another, so that counts for the whole
// connection. A new message does not count: it says nothing about the backlog.
func (m *unsentMessage) recordProgress() {
	if now := m.clock.MonotonicTime(); now-m.createTime >= unreadCheckInterval {
		m.connection.progressTime.Store(int64(now))
	}
}

// markReleased may be called repeatedly.
func (m *unsentMessage) markReleased() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isReleased {
		return
	}
	m.isReleased = true
	close(m.released)
	if m.endCharge != nil {
		m.endCharge()
	}
}

// sendMessage queues encoded, the content of message. It must not be reused before freeBuffer is called, which may be never.
func (c *grpcCall) sendMessage(message *unsentMessage, encoded []byte, freeBuffer func()) error {
	parts := make(mem.BufferSlice, max(1, len(encoded)/messagePartBytes))
	var freedCount atomic.Int64
	hook := &releaseHook{release: func() {
		message.recordProgress()
		c.freedPartCount.Add(1)
		if freedCount.Add(1) == int64(len(parts)) {
			freeBuffer()
			message.markReleased()
		}
	}}
	for index := range parts {
		part := encoded[index*messagePartBytes:]
		if index < len(parts)-1 { // The last part includes the remainder, because gRPC does not free a small buffer.
			part = part[:messagePartBytes]
		}
		parts[index] = mem.NewBuffer(&part, hook)
	}
	err := c.ServerStream.SendMsg(parts)
	// gRPC drops a message that is queued behind the reset of its stream without freeing it. It ends the context before it
	// queues the reset, so the message of a context that is still live will be freed.
	if c.ServerStream.Context().Err() != nil {
		message.markReleased()
	}
	return err
}

// releaseHook is the pool of the parts of one message.
type releaseHook struct {
	mem.NopBufferPool
	release func()
}

func (h *releaseHook) Put(*[]byte) { h.release() }

// progressWriter writes JSON in parts of partBytes, and calls reportProgress after each.
type progressWriter struct {
	http.ResponseWriter
	partBytes      int
	reportProgress func()
}

func (w progressWriter) Write(content []byte) (writtenBytes int, _ error) {
	for part := range slices.Chunk(content, w.partBytes) {
		byteCount, err := w.ResponseWriter.Write(part)
		if writtenBytes += byteCount; err != nil {
			return writtenBytes, err
		}
		w.reportProgress()
	}
	return writtenBytes, nil
}
