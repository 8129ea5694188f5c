package eventloop

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// LimitUnsentBytes makes a write wait while the kernel holds sizeBytes that it has not sent, and continue at half of that.
// Otherwise a write waits until a third of a send buffer of megabytes is free. It has no effect on a socket that is not TCP.
func (s *Socket) LimitUnsentBytes(sizeBytes int) {
	socket, hasDescriptor := s.original.(syscall.Conn)
	if !hasDescriptor {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, sizeBytes)
		})
	}
}
