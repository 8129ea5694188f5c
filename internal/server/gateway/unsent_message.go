package gateway

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/mem"

	"github.com/dovetailforge/meridian/internal/server/admission"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

// messagePartBytes is the unit in which the progress of an unsentMessage is observed.
const messagePartBytes = 32 << 10

// unsentMessage is a response that gRPC has queued. gRPC keeps it after its call or stream has ended.
type unsentMessage struct {
	connection   *clientConnection
	credentialID uint64
	sizeBytes    int
	// progressTime is when the message was charged, or when gRPC last freed a part of it.
	progressTime atomic.Int64
	// released is closed once gRPC has written or discarded the message.
	released chan struct{}

	mutex      sync.Mutex
	isReleased bool
	// endCharge is nil unless the message is in the unsentTable.
	endCharge func()
}

func (c *grpcCall) newUnsentMessage(sizeBytes int) *unsentMessage {
	return &unsentMessage{connection: getConnection(c.ctx), credentialID: auth.GetCredential(c.ctx).GetId(), sizeBytes: sizeBytes, released: make(chan struct{})}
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
	parts, clock := make(mem.BufferSlice, max(1, len(encoded)/messagePartBytes)), c.gateway.options.Runtime
	var freedCount atomic.Int64
	hook := &releaseHook{release: func() {
		message.progressTime.Store(int64(clock.MonotonicTime()))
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

// unsentTable charges the unsent messages of calls and streams that have ended. Only closing its connection takes such a message
// from gRPC, so the table does that once unread messages could keep a read waiting.
type unsentTable struct {
	gateway *Gateway

	mutex     sync.Mutex
	messages  map[*unsentMessage]struct{}
	isWatched bool
}

// chargeMessage charges message until it is released or its connection is closed.
func (t *unsentTable) chargeMessage(message *unsentMessage) {
	message.mutex.Lock()
	defer message.mutex.Unlock()
	if message.isReleased {
		return
	}
	connection, charge := message.connection, t.gateway.admission.NewCharge(message.credentialID, admission.PoolResponses)
	charge.JoinGroup(&connection.responseGroup)
	charge.Add(message.sizeBytes)
	connection.unsentBytes.Add(int64(message.sizeBytes))
	message.progressTime.Store(int64(t.gateway.options.Runtime.MonotonicTime()))
	stop := context.AfterFunc(connection.ctx, message.markReleased) // gRPC does not free the buffers of a closed connection.
	message.endCharge = func() {
		stop()
		charge.Close()
		connection.unsentBytes.Add(-int64(message.sizeBytes))
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.messages, message)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.messages[message] = struct{}{}
	if !t.isWatched {
		t.isWatched = true
		time.AfterFunc(unreadCheckInterval, t.closeUnreadConnections)
	}
}

// closeUnreadConnections closes the connections with the most unread bytes, until the rest is below the limit.
func (t *unsentTable) closeUnreadConnections() {
	unreadBytes, totalBytes := t.sumUnreadBytes()
	compareBytes := func(left, right *clientConnection) int { return cmp.Compare(unreadBytes[right], unreadBytes[left]) }
	for _, connection := range slices.SortedFunc(maps.Keys(unreadBytes), compareBytes) {
		if totalBytes < t.gateway.admission.GetUnreadLimit() {
			break
		}
		_ = connection.Close()
		totalBytes -= unreadBytes[connection]
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isWatched = len(t.messages) > 0; t.isWatched {
		time.AfterFunc(unreadCheckInterval, t.closeUnreadConnections)
	}
}

// sumUnreadBytes returns the size of the messages that have made no progress for maxUnreadTime.
func (t *unsentTable) sumUnreadBytes() (bytesByConnection map[*clientConnection]int64, totalBytes int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	bytesByConnection = map[*clientConnection]int64{}
	now := t.gateway.options.Runtime.MonotonicTime()
	for message := range t.messages {
		if now-time.Duration(message.progressTime.Load()) >= maxUnreadTime {
			bytesByConnection[message.connection] += int64(message.sizeBytes)
			totalBytes += int64(message.sizeBytes)
		}
	}
	return bytesByConnection, totalBytes
}
