package eventloop

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// LimitUnsentBytes makes a write wait while the kernel holds sizeBytes that it has not sent, and continue at half of that.
// Otherwise a write waits until a third of a send buffer of megabytes is free. It has no effect on a socket that is not TCP.
func (s *Socket) LimitUnsentBytes(sizeBytes int) {
	s.useDescriptor(func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, sizeBytes)
	})
}

// getSendQueueBytes returns the bytes that the kernel has accepted and the peer has not acknowledged, or 0 after an error.
func (s *Socket) getSendQueueBytes() int { return s.getQueueBytes(unix.SIOCOUTQ) }

// getReceiveQueueBytes returns the bytes that the kernel has received and nobody has read, or 0 after an error.
func (s *Socket) getReceiveQueueBytes() int { return s.getQueueBytes(unix.SIOCINQ) }

func (s *Socket) getQueueBytes(request uint) (sizeBytes int) {
	s.useDescriptor(func(descriptor int) {
		if value, err := unix.IoctlGetUint32(descriptor, request); err == nil {
			sizeBytes = int(value)
		}
	})
	return sizeBytes
}

// useDescriptor calls use if the socket has a file descriptor. The caller must keep an attached socket open.
func (s *Socket) useDescriptor(use func(descriptor int)) {
	if s.poller != nil {
		use(s.descriptor)
	} else if socket, hasDescriptor := s.original.(syscall.Conn); hasDescriptor {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { use(int(descriptor)) })
		}
	}
}
