package eventloop

import (
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/dovetailforge/meridian/api/wire"
)

// maxUnsentRecordCount is above the TLS records of the largest frame. It bounds what crypto/tls queues by
// itself, in reply to the key updates of a peer that never reads.
const maxUnsentRecordCount = 1 << 17

// errNoInput is a temporary net.Error, after which crypto/tls can continue a partial record.
var errNoInput error = syscall.EAGAIN

// Socket is the net.Conn below a TLS connection. It blocks like any other, for the handshake, until a Loop takes it over.
type Socket struct {
	net.Conn
	// OnClose, if set, runs at each call of Close.
	OnClose func()

	original   net.Conn
	connection atomic.Pointer[Connection]
	// poller is nil until the socket is attached.
	poller     *poller
	descriptor int
	// input is what the loop has received and crypto/tls has not read yet.
	input []byte

	mutex sync.Mutex
	// unsent is what the kernel has not accepted yet.
	unsent            []byte
	unsentRecordCount int
	drain             drainCounter
	// Only the loop's goroutine changes isPaused and isClosed, so it reads them without mutex.
	isPaused, isClosed bool
}

// NewSocket wraps a TCP connection.
func NewSocket(connection net.Conn) *Socket {
	return &Socket{Conn: wire.WrapSocket(connection), original: connection}
}

// Close implements net.Conn. On an attached socket it is Connection.Close.
func (s *Socket) Close() error {
	if s.OnClose != nil {
		s.OnClose()
	}
	if connection := s.connection.Load(); connection != nil {
		connection.Close()
		return nil
	}
	return s.Conn.Close()
}

// attachToPoller moves the socket out of the runtime's poller, by closing the original descriptor.
func (s *Socket) attachToPoller(poller *poller) error {
	original, hasDescriptor := s.original.(syscall.Conn)
	if !hasDescriptor {
		return fmt.Errorf("a %T has no file descriptor", s.original)
	}
	raw, err := original.SyscallConn()
	if err == nil {
		s.descriptor, err = poller.addSocket(raw)
	}
	if err == nil {
		s.poller = poller
		_ = s.original.Close()
	}
	return err
}

// receiveInput makes one system call. The result stays in buffer until Read has returned it.
func (s *Socket) receiveInput(buffer []byte) error {
	byteCount, err := wire.ReceiveFromSocket(s.descriptor, buffer)
	if errors.Is(err, syscall.EAGAIN) {
		return nil
	} else if err == nil && byteCount == 0 {
		return io.EOF
	}
	s.input = buffer[:byteCount]
	return err
}

// Read implements net.Conn. On an attached socket it makes no system call.
func (s *Socket) Read(buffer []byte) (int, error) {
	if s.poller == nil {
		return s.Conn.Read(buffer)
	}
	if len(s.input) == 0 {
		return 0, errNoInput
	}
	byteCount := copy(buffer, s.input)
	s.input = s.input[byteCount:]
	return byteCount, nil
}

// Write implements net.Conn. On an attached socket it never blocks.
func (s *Socket) Write(data []byte) (int, error) {
	if s.poller == nil {
		s.drain.writeSequence.Add(1)
		defer s.drain.writeSequence.Add(1)
		return s.Conn.Write(data)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return 0, net.ErrClosed
	}
	if len(s.unsent) > 0 {
		if s.unsentRecordCount++; s.unsentRecordCount > maxUnsentRecordCount {
			return 0, fmt.Errorf("the peer has not read the last %d TLS records", maxUnsentRecordCount)
		}
		s.unsent = append(s.unsent, data...)
		return len(data), nil
	}
	remaining, err := s.sendPrefix(data)
	if err != nil {
		return 0, err
	}
	if len(remaining) > 0 {
		s.unsent = append(s.unsent, remaining...)
		s.drain.writeSequence.Add(1)
		s.updateInterest()
	}
	return len(data), nil
}

func (s *Socket) sendPrefix(data []byte) (remaining []byte, err error) {
	byteCount, err := wire.SendToSocket(s.descriptor, data)
	if errors.Is(err, syscall.EAGAIN) {
		err = nil
	}
	return data[byteCount:], err
}

func (s *Socket) sendUnsent() (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previousBytes := len(s.unsent)
	s.unsent, err = s.sendPrefix(s.unsent)
	if s.drain.drainedBytes += int64(previousBytes - len(s.unsent)); previousBytes > 0 && len(s.unsent) == 0 {
		s.drain.writeSequence.Add(1)
		s.unsent, s.unsentRecordCount = nil, 0
		s.updateInterest()
	}
	return err
}

func (s *Socket) countUnsentBytes() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.unsent)
}

func (s *Socket) setPaused(isPaused bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isPaused = isPaused
	s.updateInterest()
}

// updateInterest requires mutex.
func (s *Socket) updateInterest() { s.poller.setInterest(s.descriptor, !s.isPaused, len(s.unsent) > 0) }

func (s *Socket) closeDescriptor() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed, s.unsent, s.input = true, nil, nil
	s.poller.closeSocket(s.descriptor)
}
