package platform

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const timerSlack = 500 * time.Microsecond

// RaiseTimerSlack lets the kernel end this process's sleeps up to timerSlack late, instead of 50 µs.
//
// While a goroutine often blocks in a system call, as the log's writer does, the runtime's monitor thread sleeps
// for only 20 µs at a time. Those wakeups were 3 to 6% of a node's CPU, and no CPU profile of Go shows them.
// See journal/design/transport.md. A binary that was built with cgo needs CAP_SYS_NICE.
func RaiseTimerSlack() error {
	if _, _, errno := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0); errno == 0 {
		return nil
	}
	threads, err := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		// The kernel has this file only in the top-level directory of a thread.
		path := filepath.Join("/proc", thread.Name(), "timerslack_ns")
		if err := os.WriteFile(path, strconv.AppendInt(nil, int64(timerSlack), 10), 0); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return err
}
