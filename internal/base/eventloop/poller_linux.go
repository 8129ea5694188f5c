package eventloop

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"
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
	for _, ready := range p.events[:pollEvents(p.descriptor, p.events[:])] {
		events = append(events, event{
			descriptor: int(ready.Fd), isReadable: ready.Events&unix.EPOLLIN != 0, isWritable: ready.Events&unix.EPOLLOUT != 0,
			isFailed: ready.Events&(unix.EPOLLERR|unix.EPOLLHUP) != 0,
		})
	}
	return events
}

// setDeadline limits waitUntilReady, including a call that is in progress. The zero time means no limit.
func (p *poller) setDeadline(deadline time.Time) { _ = p.notifier.SetReadDeadline(deadline) }

// waitUntilReady returns when a socket may be ready or the deadline has passed, and reports whether it had to wait.
func (p *poller) waitUntilReady() (hasWaited bool) {
	_ = p.rawNotifier.Read(func(notifier uintptr) bool {
		if !hasWaited {
			_ = unix.EpollCtl(int(notifier), unix.EPOLL_CTL_MOD, p.descriptor, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
		}
		isReady := pollEvents(int(notifier), p.events[:1]) > 0 // Taking the event disarms the entry.
		hasWaited = hasWaited || !isReady
		return isReady
	})
	return hasWaited
}

// pollEvents is epoll_wait without a wait. It returns the number of events.
func pollEvents(descriptor int, events []unix.EpollEvent) int {
	for {
		count, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(descriptor), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
		if errno == 0 {
			return int(count)
		} else if errno != syscall.EINTR {
			panic(fmt.Sprintf("epoll_pwait on descriptor %d: %v", descriptor, errno))
		}
	}
}
