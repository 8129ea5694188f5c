package gateway

import (
	"sync"
	"time"
)

const (
	// maxKernelUnsentBytes bounds what the kernel holds for an HTTP or gRPC connection that is not in the sendBufferTable.
	maxKernelUnsentBytes = 128 << 10
	// maxSendBufferCount bounds the sendBufferTable at 512 MiB, with Linux's default of up to 4 MiB for a send buffer.
	maxSendBufferCount = 128
)

// sendBufferTable holds the connections that may fill the kernel's send buffer. A response leaves the response budget once
// the kernel has taken it, so a slow download then keeps no other read waiting. It is safe for concurrent use.
type sendBufferTable struct {
	mutex sync.Mutex
	// latestMessages holds the last large message of each connection.
	latestMessages map[*clientConnection]*unsentMessage
}

// addMessage adds the connection of a large message, unless the table is full.
func (t *sendBufferTable) addMessage(message *unsentMessage) {
	if message.sizeBytes < flushOutputBytes {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	connection := message.connection
	if t.latestMessages[connection] == nil {
		if len(t.latestMessages) == maxSendBufferCount {
			return
		}
		connection.LimitUnsentBytes(0)
		go func() {
			for isRemoved := false; !isRemoved; isRemoved = t.removeIfDrained(connection) {
				time.Sleep(unreadCheckInterval)
			}
		}()
	}
	if t.latestMessages == nil {
		t.latestMessages = map[*clientConnection]*unsentMessage{}
	}
	t.latestMessages[connection] = message
}

// removeIfDrained removes connection if it is closed, or if its caller has read nearly all of its last message.
func (t *sendBufferTable) removeIfDrained(connection *clientConnection) (isRemoved bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	select {
	case <-t.latestMessages[connection].released:
	case <-connection.ctx.Done():
	default:
		return false
	}
	if connection.GetSendQueueBytes() > maxKernelUnsentBytes {
		return false
	}
	connection.LimitUnsentBytes(maxKernelUnsentBytes)
	delete(t.latestMessages, connection)
	return true
}
