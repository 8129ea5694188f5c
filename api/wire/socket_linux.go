package wire

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// WrapSocket returns a connection whose reads and writes cost less CPU, or else connection itself.
//
// The standard library tells the scheduler about every system call in case it blocks. A write to a
// socket never blocks, but takes long enough for the scheduler to wake its monitor thread and hand the
// processor to another thread. The wrapper makes the same calls without telling it, and still waits in
// the runtime's poller. journal/design/client-protocol.md has the gain.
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
	socket.reading.initialize(ReceiveFromSocket)
	socket.writing.initialize(SendToSocket)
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
	err       error
	// attempt makes the call, and returns false if the socket is not ready.
	attempt func(descriptor uintptr) bool
}

// ReceiveFromSocket reads from a non-blocking socket. It returns syscall.EAGAIN if there is no input, and 0 at the end.
func ReceiveFromSocket(descriptor int, buffer []byte) (int, error) {
	return callSocket("recvfrom", unix.SYS_RECVFROM, descriptor, buffer, 0)
}

// SendToSocket writes a prefix of data to a non-blocking socket. It returns syscall.EAGAIN if the socket is full.
func SendToSocket(descriptor int, data []byte) (int, error) {
	return callSocket("sendto", unix.SYS_SENDTO, descriptor, data, unix.MSG_NOSIGNAL)
}

// callSocket avoids read and write, whose checks in the kernel's file layer cost several cache misses.
func callSocket(name string, number uintptr, descriptor int, buffer []byte, flags uintptr) (int, error) {
	for {
		byteCount, _, errno := syscall.RawSyscall6(number, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), flags, 0, 0)
		switch errno {
		case 0:
			return int(byteCount), nil
		case syscall.EINTR:
		case syscall.EAGAIN:
			return 0, syscall.EAGAIN
		default:
			return 0, os.NewSyscallError(name, errno)
		}
	}
}

func (t *transfer) initialize(systemCall func(descriptor int, buffer []byte) (int, error)) {
	t.attempt = func(descriptor uintptr) bool {
		t.byteCount, t.err = systemCall(int(descriptor), t.buffer)
		return !errors.Is(t.err, syscall.EAGAIN)
	}
}

func (t *transfer) getResult(waitErr error) (int, error) {
	t.buffer = nil
	switch {
	case waitErr != nil:
		return 0, waitErr
	case t.err != nil:
		return 0, t.err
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
	return s.reading.getResult(s.raw.Read(s.reading.attempt))
}

func (s *rawSocket) Write(buffer []byte) (writtenCount int, err error) {
	for writtenCount < len(buffer) && err == nil {
		var byteCount int
		s.writing.buffer = buffer[writtenCount:]
		byteCount, err = s.writing.getResult(s.raw.Write(s.writing.attempt))
		writtenCount += byteCount
	}
	return writtenCount, err
}
