package eventloop

import (
	"errors"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// poller is a level-triggered epoll set.
//
// A loop waits for it in the runtime's poller, so that no thread blocks. If the runtime watched the set
// directly, every packet would wake a thread, even while the loop polls on its timer. So the runtime watches
// a second set, notifier, which holds the first as a one-shot entry that only waitUntilReady arms.
type poller struct {
	descriptor  int
	notifier    *os.File
	rawNotifier syscall.RawConn
	events      [maxEventCount]unix.EpollEvent
}

func newPoller() (*poller, error) {
	notifier, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	p := &poller{descriptor: -1}
	err = unix.SetNonblock(notifier, true)
	p.notifier = os.NewFile(uintptr(notifier), "epoll")
	if err == nil {
		p.rawNotifier, err = p.notifier.SyscallConn()
	}
	if err == nil {
		p.descriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	}
	if err == nil {
		err = unix.EpollCtl(notifier, unix.EPOLL_CTL_ADD, p.descriptor, &unix.EpollEvent{Events: unix.EPOLLONESHOT})
	}
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("epoll", err), p.close())
	}
	return p, nil
}

func (p *poller) close() error { return errors.Join(p.notifier.Close(), unix.Close(p.descriptor)) }

// addSocket adds a duplicate of the descriptor of socket, with no interest yet, and returns the duplicate.
func (p *poller) addSocket(socket syscall.RawConn) (descriptor int, err error) {
	controlErr := socket.Control(func(original uintptr) { descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err = errors.Join(controlErr, os.NewSyscallError("fcntl", err)); err != nil {
		return 0, err
	}
	if err = unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Fd: int32(descriptor)}); err != nil {
		return 0, errors.Join(os.NewSyscallError("epoll_ctl", err), unix.Close(descriptor))
	}
	return descriptor, nil
}

// closeSocket removes descriptor explicitly, because a child process between fork and exec may share the socket.
func (p *poller) closeSocket(descriptor int) {
	_ = unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_DEL, descriptor, nil)
	_ = unix.Close(descriptor)
}

func (p *poller) setInterest(descriptor int, isReading, isWriting bool) {
	event := unix.EpollEvent{Fd: int32(descriptor)}
	if isReading {
		event.Events |= unix.EPOLLIN
	}
	if isWriting {
		event.Events |= unix.EPOLLOUT
	}
	_ = unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_MOD, descriptor, &event) // It fails only for a descriptor that is not in the set.
}

// appendEvents appends the sockets that are ready now.
func (p *poller) appendEvents(events []event) []event {
	count, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.descriptor), uintptr(unsafe.Pointer(&p.events)), maxEventCount, 0, 0, 0)
	if errno != 0 {
		return events
	}
	for _, ready := range p.events[:count] {
		events = append(events, event{
			descriptor: int(ready.Fd), isReadable: ready.Events&unix.EPOLLIN != 0, isWritable: ready.Events&unix.EPOLLOUT != 0,
			isFailed: ready.Events&(unix.EPOLLERR|unix.EPOLLHUP) != 0,
		})
	}
	return events
}

// waitUntilReady blocks until a socket may be ready. It fails after close.
func (p *poller) waitUntilReady() error {
	isArmed := false
	return p.rawNotifier.Read(func(notifier uintptr) bool {
		events := [1]unix.EpollEvent{{Events: unix.EPOLLIN | unix.EPOLLONESHOT}}
		if !isArmed {
			isArmed = unix.EpollCtl(int(notifier), unix.EPOLL_CTL_MOD, p.descriptor, &events[0]) == nil
		}
		count, _ := unix.EpollWait(int(notifier), events[:], 0) // Taking the event disarms the entry.
		return count != 0
	})
}
