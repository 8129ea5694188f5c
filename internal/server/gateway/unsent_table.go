package gateway

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/dovetailforge/meridian/internal/server/admission"
)

// unsentTable holds the streams that have charged output, and charges the unsent messages of calls and streams that have ended.
// It ends their largest holders once unread responses could keep a read waiting. Only closing its connection frees a message.
type unsentTable struct {
	gateway *Gateway

	mutex sync.Mutex
	// messages holds the time at which each was charged.
	messages  map[*unsentMessage]time.Duration
	streams   map[*exchange]struct{}
	isWatched bool
}

// unreadHolder is a stream or a connection that has made no progress for maxUnreadTime.
type unreadHolder struct {
	sizeBytes int64
	end       func()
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
	stop := context.AfterFunc(connection.ctx, message.markReleased) // gRPC does not free the buffers of a closed connection.
	message.endCharge = func() {
		stop()
		charge.Close()
		connection.unsentBytes.Add(-int64(message.sizeBytes))
		t.applyChange(func() { delete(t.messages, message) })
	}
	t.applyChange(func() { t.messages[message] = t.gateway.options.Runtime.MonotonicTime() })
}

// applyChange calls change under the mutex, and schedules a check if the table then needs one.
func (t *unsentTable) applyChange(change func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if change(); !t.isWatched && len(t.messages)+len(t.streams) > 0 {
		t.isWatched = true
		time.AfterFunc(unreadCheckInterval, t.endUnreadHolders)
	}
}

// endUnreadHolders ends the holders of the most unread bytes, until the rest is below the limit. Streams count only while
// a request lacks memory.
func (t *unsentTable) endUnreadHolders() {
	defer t.applyChange(func() { t.isWatched = false })
	now := t.gateway.options.Runtime.MonotonicTime()
	holders, streams := t.listHolders(now)
	hasShortage := t.gateway.admission.TakeResponseShortage()
	for _, stream := range streams {
		if unreadBytes := stream.checkOutput(now); unreadBytes > 0 && hasShortage {
			holders = append(holders, unreadHolder{unreadBytes, stream.endUnreadStream})
		}
	}
	slices.SortFunc(holders, func(left, right unreadHolder) int { return cmp.Compare(left.sizeBytes, right.sizeBytes) })
	var totalBytes int64
	for _, holder := range holders {
		if totalBytes += holder.sizeBytes; totalBytes >= t.gateway.admission.GetUnreadLimit() {
			holder.end()
		}
	}
}

// listHolders returns the connections that have unread messages, and all streams.
func (t *unsentTable) listHolders(now time.Duration) (connections []unreadHolder, streams []*exchange) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	bytesByConnection := map[*clientConnection]int64{}
	for message, chargeTime := range t.messages {
		if now-max(chargeTime, time.Duration(message.connection.progressTime.Load())) >= maxUnreadTime {
			bytesByConnection[message.connection] += int64(message.sizeBytes)
		}
	}
	for connection, sizeBytes := range bytesByConnection {
		connections = append(connections, unreadHolder{sizeBytes, func() { _ = connection.Close() }})
	}
	return connections, slices.Collect(maps.Keys(t.streams))
}
