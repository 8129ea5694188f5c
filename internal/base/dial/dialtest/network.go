//go:build unix

package dialtest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// PollInterval is how often a connection of a Network repeats a read or a write that would block.
const PollInterval = 4 * time.Millisecond

// Network connects the goroutines of one testing/synctest bubble. Its connections are socket pairs, which an event loop can take
// over. They wait by sleeping, because the bubble's clock does not advance while a goroutine waits for the runtime's poller.
// The zero value is ready.
type Network struct {
	mutex     sync.Mutex
	listeners map[string]*listener
}

// Listen returns a listener with a new address, which only Connect reaches.
func (n *Network) Listen() (net.Listener, error) {
	// The ports are out of range, so a dial that bypasses Connect fails without a socket.
	const firstPort, maxBacklogCount = 70_000, 128
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.listeners == nil {
		n.listeners = map[string]*listener{}
	}
	added := &listener{address: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: firstPort + len(n.listeners)}, backlog: make(chan net.Conn, maxBacklogCount)}
	added.lifetime, added.cancel = context.WithCancel(context.Background())
	n.listeners[added.address.String()] = added
	return added, nil
}

// Connect returns a connection to the listener at address. Like TCP, it does not wait for Accept.
func (n *Network) Connect(_ context.Context, address string) (net.Conn, error) {
	n.mutex.Lock()
	target := n.listeners[address]
	n.mutex.Unlock()
	if target == nil || target.lifetime.Err() != nil {
		return nil, fmt.Errorf("connect to %s: %w", address, syscall.ECONNREFUSED)
	}
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, err
	}
	for _, descriptor := range descriptors {
		syscall.CloseOnExec(descriptor)
		err = errors.Join(err, syscall.SetNonblock(descriptor, true))
	}
	target.backlog <- &connection{descriptor: descriptors[0], address: target.address}
	return &connection{descriptor: descriptors[1], address: target.address}, err
}

type listener struct {
	address  net.Addr
	backlog  chan net.Conn
	lifetime context.Context
	cancel   context.CancelFunc
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case accepted := <-l.backlog:
		return accepted, nil
	case <-l.lifetime.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.cancel()
	return nil
}

func (l *listener) Addr() net.Addr { return l.address }

// connection is one end of a socket pair.
type connection struct {
	address net.Addr

	mutex                       sync.Mutex
	descriptor                  int
	isClosed                    bool
	readDeadline, writeDeadline time.Time
}

// repeatCall makes a system call until it does not return EAGAIN, or deadline has passed.
func (c *connection) repeatCall(call func(int, []byte) (int, error), buffer []byte, deadline *time.Time) (byteCount int, err error) {
	for ; ; time.Sleep(PollInterval) {
		c.mutex.Lock()
		switch {
		case c.isClosed:
			err = net.ErrClosed
		case !deadline.IsZero() && !time.Now().Before(*deadline):
			err = os.ErrDeadlineExceeded
		default:
			byteCount, err = call(c.descriptor, buffer)
		}
		c.mutex.Unlock()
		if !errors.Is(err, syscall.EAGAIN) {
			return max(0, byteCount), err
		}
	}
}

func (c *connection) Read(buffer []byte) (int, error) {
	byteCount, err := c.repeatCall(syscall.Read, buffer, &c.readDeadline)
	if err == nil && byteCount == 0 && len(buffer) > 0 {
		err = io.EOF
	}
	return byteCount, err
}

func (c *connection) Write(data []byte) (totalBytes int, err error) {
	for byteCount := 0; err == nil && totalBytes < len(data); totalBytes += byteCount {
		byteCount, err = c.repeatCall(syscall.Write, data[totalBytes:], &c.writeDeadline)
	}
	return totalBytes, err
}

func (c *connection) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	c.isClosed = true
	return syscall.Close(c.descriptor)
}

func (c *connection) LocalAddr() net.Addr { return c.address }

func (c *connection) RemoteAddr() net.Addr { return c.address }

func (c *connection) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.readDeadline = deadline
	return nil
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writeDeadline = deadline
	return nil
}

// SyscallConn implements syscall.Conn.
func (c *connection) SyscallConn() (syscall.RawConn, error) { return rawConnection{c}, nil }

// rawConnection supports only Control.
type rawConnection struct{ owner *connection }

func (r rawConnection) Control(use func(descriptor uintptr)) error {
	r.owner.mutex.Lock()
	defer r.owner.mutex.Unlock()
	if r.owner.isClosed {
		return net.ErrClosed
	}
	use(uintptr(r.owner.descriptor))
	return nil
}

func (rawConnection) Read(func(uintptr) bool) error { return errors.ErrUnsupported }

func (rawConnection) Write(func(uintptr) bool) error { return errors.ErrUnsupported }
