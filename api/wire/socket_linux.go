package wire

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// WrapSocket returns a connection whose reads and writes cost less CPU, or else connection itself.
//
// The standard library tells the scheduler about every system call in case it blocks. A write to a
// socket never blocks, but takes long enough for the scheduler to wake its monitor thread and hand the
// processor to another thread. The wrapper makes the same calls without telling it, and still waits in
// the runtime's poller. journal/client-protocol.md has the gain.
func WrapSocket(connection net.Conn) net.Conn {
	tcp, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return connection
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return connection
	}
	socket := &rawSocket{Conn: connection, raw: raw}
	socket.reading.initialize(syscall.SYS_READ)
	socket.writing.initialize(syscall.SYS_WRITE)
	return socket
}

// rawSocket supports one Read and one Write at a time, which is how crypto/tls uses a connection.
type rawSocket struct {
	net.Conn
	raw              syscall.RawConn
	reading, writing transfer
}

// transfer holds the arguments and results of a system call, so that making one allocates nothing.
type transfer struct {
	buffer    []byte
	byteCount int
	errno     syscall.Errno
	// attempt makes the call, and returns false if the socket is not ready.
	attempt func(descriptor uintptr) bool
}

func (t *transfer) initialize(systemCall uintptr) {
	t.attempt = func(descriptor uintptr) bool {
		for {
			byteCount, _, errno := syscall.RawSyscall(systemCall, descriptor, uintptr(unsafe.Pointer(&t.buffer[0])), uintptr(len(t.buffer)))
			if errno != syscall.EINTR {
				t.byteCount, t.errno = int(byteCount), errno
				return errno != syscall.EAGAIN
			}
		}
	}
}

func (t *transfer) getResult(name string, waitErr error) (int, error) {
	t.buffer = nil
	switch {
	case waitErr != nil:
		return 0, waitErr
	case t.errno != 0:
		return 0, os.NewSyscallError(name, t.errno)
	case t.byteCount == 0:
		return 0, io.EOF
	}
	return t.byteCount, nil
}

func (s *rawSocket) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	s.reading.buffer = buffer
	return s.reading.getResult("read", s.raw.Read(s.reading.attempt))
}

func (s *rawSocket) Write(buffer []byte) (writtenCount int, err error) {
	for writtenCount < len(buffer) && err == nil {
		var byteCount int
		s.writing.buffer = buffer[writtenCount:]
		byteCount, err = s.writing.getResult("write", s.raw.Write(s.writing.attempt))
		writtenCount += byteCount
	}
	return writtenCount, err
}
