package localcluster

import (
	"fmt"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// syncSystemCalls make data durable. The write-ahead log uses pwritev2 with RWF_DSYNC.
var syncSystemCalls = []uint32{unix.SYS_FSYNC, unix.SYS_FDATASYNC, unix.SYS_PWRITEV2}

// seccompNotification and seccompResponse are the kernel's struct seccomp_notif and struct seccomp_notif_resp.
type (
	seccompNotification struct {
		id uint64
		_  [72]byte
	}
	seccompResponse struct {
		id    uint64
		_     [12]byte
		flags uint32
	}
)

// interceptSyncs makes each sync of the calling thread, which must be locked, and of the processes that it starts wait
// for getDelay first. It uses a seccomp filter, which needs no privilege and nothing from those processes.
func interceptSyncs(getDelay func() time.Duration) error {
	const systemCallNumberOffset = 0
	filter := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: systemCallNumberOffset}}
	for index, number := range syncSystemCalls {
		filter = append(filter, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: number, Jt: uint8(len(syncSystemCalls) - index)})
	}
	filter = append(filter, unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW}, unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF})
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("set no_new_privs: %w", err)
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(program)))
	if errno != 0 {
		return fmt.Errorf("install the seccomp filter that delays syncs, which needs Linux 5.8: %w", errno)
	}
	go delaySyncs(int(listener), getDelay)
	return nil
}

// delaySyncs serves the filter's listener until no thread has the filter.
func delaySyncs(listener int, getDelay func() time.Duration) {
	defer unix.Close(listener)
	var delayed sync.WaitGroup
	defer delayed.Wait()
	for {
		events := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		// A signal ends the poll with EINTR or POLLERR.
		_, _ = unix.Poll(events, -1)
		if events[0].Revents&(unix.POLLHUP|unix.POLLNVAL) != 0 {
			return
		} else if events[0].Revents&unix.POLLIN == 0 {
			continue
		}
		// Receiving and responding fail only if the call was interrupted. It then notifies again.
		notification := &seccompNotification{}
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(notification))); errno != 0 {
			continue
		}
		delayed.Go(func() {
			time.Sleep(getDelay())
			response := &seccompResponse{id: notification.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
			_, _, _ = unix.Syscall(unix.SYS_IOCTL, uintptr(listener), unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(response)))
		})
	}
}
