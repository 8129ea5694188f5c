package client

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/internal/base/eventloop"
	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
)

// EventLoop serves the connections of many clients from one goroutine. See Options.EventLoop.
type EventLoop struct {
	loop *eventloop.Loop
	// completions is scratch space of the loop's goroutine.
	completions []completion
	// dialPermits has an element for each dial that has started recently.
	dialPermits chan struct{}
}

// The clients of a loop start dialBurstCount dials in each dialPermitTime for each processor. A handshake takes about half a
// millisecond of CPU, so thousands of them at once would starve the loop, and its other clients would then dial too.
// The duration of the loop's backlog is added to that time, up to maxDialPermitTime.
const (
	dialBurstCount    = 8
	dialPermitTime    = 8 * time.Millisecond
	maxDialPermitTime = 25 * dialPermitTime
)

// NewEventLoop starts a loop. On a system other than Linux it returns errors.ErrUnsupported.
func NewEventLoop() (*EventLoop, error) {
	const pollInterval = 250 * time.Microsecond
	return wrapEventLoop(eventloop.New(pollInterval, nil))
}

func wrapEventLoop(loop *eventloop.Loop, err error) (*EventLoop, error) {
	if err != nil {
		return nil, err
	}
	return &EventLoop{loop: loop, dialPermits: make(chan struct{}, dialBurstCount*runtime.GOMAXPROCS(0))}, nil
}

// Close ends the loop. Clients that still use it reconnect and continue without it.
func (l *EventLoop) Close() { l.loop.Close() }

// waitForDialPermit returns when a client of the loop may start a dial, or with the error of ctx. The loop may be nil.
func (l *EventLoop) waitForDialPermit(ctx context.Context) error {
	if l == nil {
		return nil
	}
	select {
	case l.dialPermits <- struct{}{}:
		time.AfterFunc(min(dialPermitTime+l.loop.GetBacklogDuration(), maxDialPermitTime), func() { <-l.dialPermits })
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// loopLink is the eventloop.Handler of a link.
type loopLink struct {
	client     *Client
	link       *link
	eventLoop  *EventLoop
	connection *eventloop.Connection
	// writeMutex keeps batches in order.
	writeMutex sync.Mutex
}

// runOnEventLoop moves target to the client's event loop, and reports whether that was possible.
func (c *Client) runOnEventLoop(target *link) bool {
	stream, isFramed := target.stream.(*wire.FramedStream)
	if !isFramed || c.options.EventLoop == nil {
		return false
	}
	connection, err := c.options.EventLoop.loop.Attach(target.socket, target.tlsConnection, stream)
	if err != nil {
		return false
	}
	handler := &loopLink{client: c, link: target, eventLoop: c.options.EventLoop, connection: connection}
	target.onLoop.Store(handler)
	connection.Start(handler)
	context.AfterFunc(target.lifetime, connection.Close)
	return true
}

// isLoopBehind reports whether an event loop has yet to read the link's input, or to write its ping to a socket that has room.
// The link's silence is then no fault of the node.
func (l *link) isLoopBehind() bool {
	onLoop := l.onLoop.Load()
	return onLoop != nil && (l.isPingDue.Load() && !onLoop.connection.IsCongested() || onLoop.connection.HasUnreadInput())
}

func (l *loopLink) Prefetch() { cpucache.Prefetch(l.client) }

func (l *loopLink) HandleFrame(batch []byte) {
	var err error
	if l.eventLoop.completions, err = l.client.handleBatch(l.link, batch, l.eventLoop.completions); err != nil {
		l.client.dropLink(l.link, err)
	}
}

// flushQueue sends the queued calls without blocking. A Recorder's writer may block, unlike the socket.
func (l *loopLink) flushQueue() {
	if l.client.options.Recorder == nil {
		l.HandleWritable()
	} else {
		l.connection.ScheduleWrite(0)
	}
}

// HandleWritable also runs outside the loop, for flushQueue.
func (l *loopLink) HandleWritable() {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if l.connection.IsCongested() {
		return
	}
	// The loop notices a reset itself, after the input that precedes it. That may be the refusal of the credential.
	if err := l.client.writeBatch(l.link); err != nil && !errors.Is(err, syscall.EPIPE) && !errors.Is(err, syscall.ECONNRESET) {
		l.connection.Close()
	}
}

func (l *loopLink) HandleReadError(err error) { l.client.dropLink(l.link, err) }

func (l *loopLink) HandleClose() { l.client.dropLink(l.link, nil) }
