package transport

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
)

var (
	errIdle   = errors.New("closed because it was idle")
	errSilent = errors.New("no byte arrived within the dead timeout")
)

// tickTimer counts the monitor's ticks since start. Its methods are safe for concurrent use, and do
// not write to shared memory unless they change the state.
type tickTimer struct{ count atomic.Int32 }

// start starts the timer unless it is running.
func (t *tickTimer) start() {
	if t.count.Load() == 0 {
		t.count.CompareAndSwap(0, 1)
	}
}

func (t *tickTimer) stop() {
	if t.count.Load() != 0 {
		t.count.Store(0)
	}
}

// advance adds a tick to a running timer, and returns the ticks that it has counted.
func (t *tickTimer) advance() int {
	count := t.count.Load()
	if count == 0 || !t.count.CompareAndSwap(count, count+1) {
		return 0
	}
	return int(count)
}

// connection is an authenticated TCP connection, with one goroutine that reads and one that writes.
type connection struct {
	// root is that of the peer's certificate.
	root     *x509.Certificate
	link     *link
	socket   net.Conn
	buffered *bufferedSocket
	secured  *tls.Conn
	reader   frameReader
	// peerLineage is the lineage of the process at the other end.
	peerLineage uint64
	// sentLineageVersion is the Lineages.GetVersion whose supersessions the peer has been sent. It belongs to the writer.
	sentLineageVersion uint64
	// version is the cluster version whose protocol the connection has.
	version clusterversion.Version
	// isDialled is set if this node has dialled the connection.
	isDialled bool
	// isDetached is set once this side has stopped writing frames for good. activeTickCount is the number of consecutive ticks in
	// which frames have arrived while another connection was the current one. link.mutex guards both.
	isDetached      bool
	activeTickCount int

	// writeMutex makes its holder the writer. That is the writing goroutine, or briefly a caller of tryWriteFrames.
	writeMutex sync.Mutex
	chunks     []*chunk

	wakeup, writerDone chan struct{}
	// writerIdle is set while the writing goroutine needs a signal to take frames. link.mutex guards it.
	writerIdle bool
	// pendingControl is a control byte for the writer to send, or 0.
	pendingControl atomic.Uint32

	// silence runs from a write of data to the next byte read, unacknowledged from a read of data to
	// the next write, and inactivity from the last data in either direction.
	silence, unacknowledged, inactivity tickTimer

	loss lossMeter

	closeOnce sync.Once
	closed    chan struct{}
	// hasFailed is set under closeOnce, unless the connection was closed because it was idle.
	hasFailed bool
}

func newConnection(socket net.Conn) *connection {
	c := &connection{socket: socket, wakeup: make(chan struct{}, 1), writerDone: make(chan struct{}), closed: make(chan struct{})}
	c.buffered = &bufferedSocket{Conn: wire.WrapSocket(socket), onRead: func() {}}
	if withDescriptor, hasDescriptor := socket.(syscall.Conn); hasDescriptor {
		c.buffered.raw, _ = withDescriptor.SyscallConn() // Without it, only the writing goroutine sends.
	}
	return c
}

// recordRead is called whenever bytes arrive after the handshake.
func (c *connection) recordRead() {
	c.link.readTime.Store(int64(c.link.transport.getElapsedTime()))
	c.silence.stop()
	// A frame may take longer than the dead timeout to arrive on a slow link.
	if c.reader.inPayload {
		c.unacknowledged.start()
	}
}

// run serves the connection until it is closed.
func (c *connection) run() {
	transport := c.link.transport
	defer transport.trackConnection(c)()
	c.link.attach(c)
	c.buffered.onRead = c.recordRead
	// A later lineage may have been admitted before the connection was tracked.
	c.closeIfSuperseded()
	started := transport.startGoroutine(func() {
		defer close(c.writerDone)
		if err := c.writeFrames(); err != nil {
			c.close(err)
		}
	})
	if started {
		c.close(c.readFrames())
	} else {
		c.close(net.ErrClosed)
	}
	if c.hasFailed {
		transport.reportLoss(c.link)
	}
}

func (c *connection) close(cause error) {
	c.closeOnce.Do(func() {
		close(c.closed)
		c.buffered.Close()
		c.link.transport.options.Logger.Debug("peer connection closed", "peer", c.link.peer.id, "cause", cause)
		c.hasFailed = !errors.Is(cause, errIdle)
		c.link.detach(c, c.hasFailed)
	})
}

func (c *connection) readFrames() error {
	transport := c.link.transport
	for {
		service, frame, err := c.reader.readFrame()
		switch {
		case err != nil:
			return err
		case service != serviceControl:
			c.unacknowledged.start()
			c.inactivity.stop()
			if !transport.hasReceived.Load() {
				transport.hasReceived.Store(true)
			}
			transport.recordFrameTime()
			transport.deliverFrame(c.link.peer.id, service, frame)
		case frame[0] == controlSupersessions:
			if err := c.receiveSupersessions(); err != nil {
				return err
			}
		case frame[0] == controlClose:
			// Each side sends controlClose after its last frame, so neither loses one.
			c.finishWriting()
			<-c.writerDone
			return errIdle
		}
	}
}

// finishWriting makes the writer send controlClose after its present write.
func (c *connection) finishWriting() {
	c.link.detach(c, false)
	c.pendingControl.Store(uint32(controlClose))
	c.signalWriter()
}

// wakeWriter is called with link.mutex held.
func (c *connection) wakeWriter() {
	if c.writerIdle {
		c.writerIdle = false
		c.signalWriter()
	}
}

func (c *connection) signalWriter() {
	select {
	case c.wakeup <- struct{}{}:
	default:
	}
}

func (c *connection) writeFrames() error {
	for {
		if isFinished, err := c.writeDueFrames(); err != nil || isFinished {
			return err
		}
		select {
		case <-c.wakeup:
			// The sender that woke this goroutine usually has more to send. Without rounds, yielding
			// lets it finish, and so saves system calls.
			if c.link.transport.rounds.Load().GetInterval() == 0 {
				runtime.Gosched()
			}
		case <-c.closed:
			return nil
		}
	}
}

// writeDueFrames returns when nothing is due. isFinished means that it has sent controlClose.
func (c *connection) writeDueFrames() (isFinished bool, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	// tryWriteFrames may have left a batch unfinished.
	for err = c.buffered.finishBatch(); err == nil; {
		if c.chunks, _ = c.link.takeChunks(c, c.chunks[:0]); len(c.chunks) > 0 {
			c.buffered.startBatch(true)
			err = errors.Join(c.writeChunks(c.chunks), c.buffered.finishBatch())
		} else if c.link.markWriterIdle(c) {
			break
		}
	}
	if control := byte(c.pendingControl.Swap(0)); err == nil && control != 0 {
		c.unacknowledged.stop()
		return control == controlClose, c.writeControl(control)
	}
	return false, err
}

// tryWriteFrames writes the frames that are due, as far as that needs no wait, and reports whether none remain.
func (c *connection) tryWriteFrames() (isComplete bool) {
	if !c.writeMutex.TryLock() {
		return false
	}
	defer c.writeMutex.Unlock()
	if c.buffered.hasBatch() {
		return false
	}
	var hasMore bool
	if c.chunks, hasMore = c.link.takeChunks(c, c.chunks[:0]); len(c.chunks) == 0 {
		return true
	}
	c.buffered.startBatch(false)
	if err := c.writeChunks(c.chunks); err != nil {
		c.close(err)
		return false
	}
	return c.buffered.tryFinishBatch() && !hasMore
}

// writeChunks adds chunks to the batch of c.buffered.
func (c *connection) writeChunks(chunks []*chunk) (err error) {
	c.silence.start()
	c.unacknowledged.stop()
	c.inactivity.stop()
	err = c.writeNewSupersessions()
	var frameCount, byteCount int
	for index, chunk := range chunks {
		if err == nil {
			_, err = c.secured.Write(chunk.data)
		}
		frameCount, byteCount = frameCount+chunk.frameCount, byteCount+len(chunk.data)
		chunk.release()
		chunks[index] = nil
	}
	c.link.transport.framesSent.Add(uint64(frameCount))
	c.link.transport.bytesSent.Add(uint64(byteCount))
	c.link.transport.writeCount.Add(1)
	return err
}

func (c *connection) writeControl(control byte) error {
	_, err := c.secured.Write(append(appendFrameHeader(nil, serviceControl, 1), control))
	return err
}

// tick advances the connection's timers. Only the monitor calls it.
func (c *connection) tick(idleTickCount int) {
	if c.unacknowledged.advance() >= acknowledgeTickCount && c.pendingControl.CompareAndSwap(0, uint32(controlAcknowledge)) {
		c.signalWriter()
	}
	if c.link.lane == laneMain {
		c.loss.recordTick(readSegmentCounts(c.socket))
	}
	c.inactivity.start()
	isTrusted, isCurrent := c.checkRoot()
	switch inactiveTickCount := c.inactivity.advance(); {
	case !isTrusted:
		c.close(errUntrustedRoot)
	case c.silence.advance() > deadTickCount:
		c.close(errSilent)
	case inactiveTickCount > idleTickCount+deadTickCount:
		c.close(errIdle)
	case inactiveTickCount > idleTickCount || c.isOutdated() || !isCurrent:
		c.finishWriting()
	case c.link.transport.options.NodeID < c.link.peer.id:
		c.link.adoptConnection(c, inactiveTickCount <= 1)
	}
}
