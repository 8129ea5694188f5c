package transport

import (
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dovetailforge/meridian/internal/base/monotonic"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

const (
	minRedialDelay = 10 * time.Millisecond
	maxRedialDelay = 250 * time.Millisecond
	// laneDialTimeout is how long the frames of another lane wait for its connection before they take that of laneMain.
	laneDialTimeout = 500 * time.Millisecond
)

var (
	errOtherNode      = errors.New("another node answered")
	errPeerDialled    = errors.New("the peer has dialled this node meanwhile")
	errUnknownAddress = errors.New("the node's address is unknown")
)

// link holds the frames for one lane of one peer, and the connection that carries them.
type link struct {
	transport *Transport
	peer      *peer
	lane      lane
	// readTime is the time from Transport.startTime to the last byte received.
	readTime atomic.Int64
	// failedProbe is the latest one of detectConflict, on laneMain.
	failedProbe atomic.Pointer[failedProbe]

	mutex    sync.Mutex
	queues   [serviceCount]frameQueue
	schedule writeSchedule
	// connection is the one that this side writes frames to, or nil. If both sides dialled at once,
	// each writes to a different one until adoptConnection ends that.
	connection *connection
	dialing    bool
	// failureCount counts the dials that failed since the last connection. While it is not 0, frames
	// are dropped, and a Send after redialTime starts another dial.
	failureCount int
	redialTime   time.Duration
	// failedAddress is that of the last of those dials.
	failedAddress string
	// exitReported is set once the disconnect handlers have run for the present series of failures.
	exitReported bool
	// usesMainLane is set on another lane from a failed or slow dial until it has a connection. A firewall may let only
	// the peer dial, which has no reason to dial that lane.
	usesMainLane bool
}

func (l *link) enqueue(service platform.Service, parts [][]byte) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.connection == nil {
		l.startDial()
		if l.usesMainLane {
			return l.peer.links[laneMain].enqueue(service, parts)
		}
		if l.failureCount > 0 {
			return false
		}
	}
	queued := l.queues[service].push(service, parts)
	if queued {
		l.scheduleWrite(service)
	}
	return queued
}

// fallBackToMainLane moves the frames of a lane without a connection to laneMain.
func (l *link) fallBackToMainLane() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.lane == laneMain || l.connection != nil {
		return
	}
	l.usesMainLane = true
	if !l.hasFrames() {
		return
	}
	main := &l.peer.links[laneMain]
	main.mutex.Lock()
	defer main.mutex.Unlock()
	for service, moved := range l.queues {
		queue := &main.queues[service]
		queue.chunks, queue.byteCount = append(queue.chunks, moved.chunks...), queue.byteCount+moved.byteCount
	}
	clear(l.queues[:])
	if main.requestWrite(); main.connection == nil {
		main.startDial()
	}
}

// takeChunks appends the next chunks to write, most urgent first, if a write is due and connection is the current one.
func (l *link) takeChunks(connection *connection, chunks []*chunk) (_ []*chunk, hasMore bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.connection == connection && l.schedule.isDue {
		for _, service := range servicesByPriority {
			chunks = l.queues[service].take(chunks, serviceLimits[service].writeBytes)
		}
		hasMore = l.hasFrames()
		l.schedule.isDue = hasMore
	}
	return chunks, hasMore
}

// markWriterIdle returns false instead if a write of connection has become due.
func (l *link) markWriterIdle(connection *connection) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	connection.writerIdle = l.connection != connection || !l.schedule.isDue
	return connection.writerIdle
}

// attach makes connection the current one, unless this node has dialled it and has another. A peer dials only when it has no
// connection, so it may have closed the current one without this node's knowledge.
func (l *link) attach(connection *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.failureCount, l.redialTime, l.failedAddress, l.exitReported = 0, 0, "", false
	l.usesMainLane = false
	if l.connection == nil || !connection.isDialled {
		l.connection, l.schedule.isDue = connection, true
	}
}

// adoptConnection is called at each tick, on the node with the lower ID. It makes connection the current one if the peer keeps
// writing to it. TCP's acknowledgements share the packets of frames only on a connection that has both directions; two connections
// need half as many packets again. See journal/bugs/crossed-dials-kept-two-connections.md.
func (l *link) adoptConnection(connection *connection, hasReceivedFrames bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !hasReceivedFrames || connection.isDetached || l.connection == connection || l.connection == nil {
		connection.activeTickCount = 0
	} else if connection.activeTickCount++; connection.activeTickCount >= adoptionTickCount {
		l.connection = connection
		l.requestWrite()
	}
}

// detach stops the use of connection. After a failure it dials at once, to learn whether the peer's
// process has ended.
func (l *link) detach(connection *connection, failed bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if connection.isDetached = true; l.connection != connection {
		return
	}
	l.connection = nil
	if l.hasFrames() || failed && l.lane == laneMain {
		l.startDial()
	}
}

// startDial is called with mutex held.
func (l *link) startDial() {
	if !l.dialing && monotonic.GetTime() >= l.redialTime {
		l.dialing = l.transport.startGoroutine(l.dial)
	}
}

func (l *link) dial() {
	select {
	case <-l.transport.started:
	case <-l.transport.ctx.Done():
		return
	}
	releaseSlot := func() {}
	if l.isDeferrable() {
		releaseSlot = l.transport.acquireDialSlot()
	}
	fallbackTimer := time.AfterFunc(laneDialTimeout, l.fallBackToMainLane)
	connection, err := l.openConnection()
	fallbackTimer.Stop()
	releaseSlot()
	if err == nil {
		connection.isDialled = true
		l.attach(connection)
	} else {
		l.fallBackToMainLane()
	}
	exited, hasLostFrames := l.finishDial(err)
	if hasLostFrames {
		l.transport.reportLoss(l)
	}
	if exited {
		for _, handler := range l.transport.disconnectHandlers {
			handler(l.peer.id)
		}
	}
	if err == nil {
		connection.run()
	}
}

// isDeferrable reports whether the dial is a first one, and only calls and packets wait for it.
func (l *link) isDeferrable() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.failureCount == 0 && l.queues[platform.ServiceRaft].byteCount+l.queues[platform.ServiceTopology].byteCount == 0 &&
		l.lane == laneMain && l.hasFrames()
}

// hasFrames is called with mutex held.
func (l *link) hasFrames() bool {
	return slices.ContainsFunc(l.queues[:], func(queue frameQueue) bool { return queue.byteCount > 0 })
}

func (l *link) openConnection() (*connection, error) {
	l.mutex.Lock()
	isConnected, failedAddress := l.connection != nil, l.failedAddress
	l.mutex.Unlock()
	if isConnected {
		return nil, errPeerDialled
	}
	address := l.chooseAddress(failedAddress)
	if address == "" {
		return nil, errUnknownAddress
	}
	connection, err := l.transport.dialConnection(l, address)
	if report := l.transport.options.OnUntrustedPeer; report != nil && isCertificateError(err) {
		report(l.peer.id)
	}
	if err != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.failedAddress = address
	}
	return connection, err
}

// chooseAddress prefers the address that the peer declared. After failures it alternates with the
// topology's, since either may be out of date.
func (l *link) chooseAddress(failedAddress string) string {
	resolved := l.transport.options.ResolveAddress(l.peer.id)
	if declared := l.peer.declaredAddress.Load(); declared != nil && (resolved == "" || *declared != failedAddress) {
		return *declared
	}
	return resolved
}

// finishDial records the result of a dial, and reports whether it newly suggests that the peer has exited, and
// whether frames waited for it in vain.
func (l *link) finishDial(err error) (exited, hasLostFrames bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.dialing = false
	if err == nil || l.connection != nil || l.transport.ctx.Err() != nil {
		return false, false
	}
	if l.failureCount == 0 {
		l.transport.options.Logger.Info("peer is unreachable", "peer", l.peer.id, "error", err)
	}
	l.redialTime = monotonic.GetTime() + min(minRedialDelay<<min(l.failureCount, 8), maxRedialDelay)
	l.failureCount++
	hasLostFrames = l.hasFrames()
	for index := range l.queues {
		l.queues[index] = frameQueue{}
	}
	exited = l.lane == laneMain && !l.exitReported && isRefusal(err)
	l.exitReported = l.exitReported || exited
	return exited, hasLostFrames
}

// isRefusal reports whether a dial failed because the node's process does not listen at the address.
// A listener that is closing, or a proxy, accepts the connection first and then closes it.
func isRefusal(err error) bool {
	for _, cause := range []error{syscall.ECONNREFUSED, syscall.ECONNRESET, syscall.EPIPE, io.EOF, errOtherNode} {
		if errors.Is(err, cause) {
			return true
		}
	}
	return false
}
