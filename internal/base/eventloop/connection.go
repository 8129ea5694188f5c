package eventloop

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
	"time"

	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
)

// Handler receives the events of one connection. Its methods run on the loop's goroutine and must not block.
type Handler interface {
	// Prefetch starts to load the handler's state into the CPU's cache.
	Prefetch()
	// HandleFrame takes a frame that is valid until it returns or, if it calls PauseReading, until ResumeReading.
	HandleFrame(frame []byte)
	// HandleReadError reports why no more frames will come. After io.EOF the peer may still be reading.
	HandleReadError(err error)
	// HandleWritable is called when a scheduled write is due, unless the connection is congested, and when congestion ends.
	HandleWritable()
	// HandleClose is the last call.
	HandleClose()
}

// Connection is a framed stream on a Loop. Its methods never block, and all but PauseReading are safe for concurrent use.
type Connection struct {
	loop          *Loop
	socket        *Socket
	tlsConnection *tls.Conn
	stream        *wire.FramedStream
	handler       Handler
	// writeTime is when HandleWritable is due, or never.
	writeTime         atomic.Int64
	activityWindowEnd time.Duration
}

// Attach takes over socket, on which tlsConnection and stream run. No other goroutine may be using them, and the caller must
// not be a Handler. Nothing is read until Start. After an error, they still work as before.
func (l *Loop) Attach(socket *Socket, tlsConnection *tls.Conn, stream *wire.FramedStream) (*Connection, error) {
	c := &Connection{loop: l, socket: socket, tlsConnection: tlsConnection, stream: stream}
	c.writeTime.Store(int64(never))
	result := make(chan error, 1)
	if !l.postTask(func() { result <- l.addConnection(c) }) {
		return nil, net.ErrClosed
	}
	if err := <-result; err != nil {
		return nil, err
	}
	return c, nil
}

func (l *Loop) addConnection(c *Connection) error {
	if err := c.socket.attachToPoller(l.poller); err != nil {
		return err
	}
	l.connections = append(l.connections, make([]*Connection, max(0, c.socket.descriptor+1-len(l.connections)))...)
	l.connections[c.socket.descriptor], c.socket.isPaused = c, true
	c.socket.connection.Store(c)
	return nil
}

// Start passes the connection's events to handler, beginning with HandleWritable. If the loop is closed,
// HandleClose runs on a new goroutine.
func (c *Connection) Start(handler Handler) {
	isPosted := c.loop.postTask(func() {
		if c.handler = handler; c.socket.isClosed {
			handler.HandleClose()
		}
		c.runWriteHandler()
		c.resumeReading()
	})
	if !isPosted {
		go handler.HandleClose()
	}
}

// Send writes frame, and buffers what the kernel does not accept. To bound that buffer, send only from
// HandleWritable or after checking IsCongested. A failed write closes the connection.
func (c *Connection) Send(frame []byte) {
	if c.stream.Send(frame) != nil {
		c.Close()
	}
}

// IsCongested reports whether part of an earlier frame is still buffered.
func (c *Connection) IsCongested() bool { return c.socket.countUnsentBytes() > 0 }

// HasUnreadInput reports whether the kernel holds input that the loop has not read yet.
func (c *Connection) HasUnreadInput() bool {
	c.socket.mutex.Lock()
	defer c.socket.mutex.Unlock()
	return !c.socket.isClosed && c.socket.getReceiveQueueBytes() > 0
}

// CountDrainedBytes returns a sum that grows while the peer of a congested connection reads.
func (c *Connection) CountDrainedBytes() int64 { return c.socket.CountDrainedBytes() }

// ScheduleWrite requests a call of HandleWritable after delay. Of several requests, only the earliest has an effect.
func (c *Connection) ScheduleWrite(delay time.Duration) {
	dueTime := c.loop.getElapsedTime() + delay
	for scheduled := c.writeTime.Load(); int64(dueTime) < scheduled; scheduled = c.writeTime.Load() {
		if c.writeTime.CompareAndSwap(scheduled, int64(dueTime)) {
			c.loop.requestWrite(scheduledWrite{c, dueTime})
			return
		}
	}
}

// PauseReading stops the calls of HandleFrame. Only the connection's Handler may call it.
func (c *Connection) PauseReading() {
	c.socket.input = bytes.Clone(c.socket.input) // It aliases the loop's buffer.
	c.socket.setPaused(true)
}

// ResumeReading undoes PauseReading.
func (c *Connection) ResumeReading() { c.loop.postTask(c.resumeReading) }

func (c *Connection) resumeReading() {
	if !c.socket.isClosed {
		c.socket.setPaused(false)
		c.deliverFrames(nil)
	}
}

// Close closes the connection in the loop's next cycle, and discards what is still buffered.
func (c *Connection) Close() { c.loop.postTask(c.closeNow) }

func (c *Connection) closeNow() {
	if c.socket.isClosed {
		return
	}
	c.loop.connections[c.socket.descriptor] = nil
	c.socket.closeDescriptor()
	if c.handler != nil {
		c.handler.HandleClose()
	}
}

// prefetchState starts to load objects that have left the cache since the connection's last tick, and that
// would otherwise miss one after another.
func (c *Connection) prefetchState() {
	cpucache.Prefetch(c.socket)
	cpucache.Prefetch(c.stream)
	cpucache.Prefetch(c.tlsConnection)
	if c.handler != nil {
		c.handler.Prefetch()
	}
}

func (c *Connection) handleEvent(ready event) {
	if ready.isReadable {
		c.loop.activity.recordInput(c)
		c.deliverFrames(c.socket.receiveInput(c.loop.readBuffer[:]))
	}
	switch {
	case ready.isFailed && !ready.isReadable, ready.isWritable && c.socket.sendUnsent() != nil:
		c.closeNow()
	case ready.isWritable:
		c.runWriteHandler()
	}
}

// deliverFrames passes on the complete frames that have been received, or else err.
func (c *Connection) deliverFrames(err error) {
	for err == nil && !c.socket.isPaused {
		var frame []byte
		if frame, err = c.stream.Receive(); err == nil {
			c.handler.HandleFrame(frame)
		}
	}
	if err != nil && !errors.Is(err, errNoInput) {
		c.PauseReading()
		c.handler.HandleReadError(err)
	}
}

func (c *Connection) runWriteHandler() {
	if c.handler != nil && !c.socket.isClosed && !c.IsCongested() {
		c.handler.HandleWritable()
	}
}
