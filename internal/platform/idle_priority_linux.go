package platform

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// promotionInterval is the longest that a thread stays in SCHED_IDLE.
const promotionInterval = 100 * time.Millisecond

// idleScheduler runs tasks in the kernel's SCHED_IDLE class. The kernel treats a core that runs such a thread
// as free, so a thread that a request waits for takes the core at once.
//
// On a saturated machine such a thread hardly runs, while it may hold a lock or keep the collector from stopping
// the world. A watchdog thread therefore returns every task to normal priority after at most promotionInterval.
type idleScheduler struct {
	// freeIndexes holds the indexes of the unused elements of threadIDs, which are 0.
	freeIndexes chan int
	threadIDs   []int32
}

var processIdleScheduler atomic.Pointer[idleScheduler]

// EnableIdlePriority makes System.RunAtIdlePriority lower the priority of its task, in the whole process. It
// raises GOMAXPROCS, because a thread that waits for a core keeps its processor in Go's scheduler. It fails if
// the process may not restore a thread's priority, which needs CAP_SYS_NICE or an RLIMIT_NICE of 20.
var EnableIdlePriority = sync.OnceValue(func() error {
	if err := checkPromotion(); err != nil {
		return fmt.Errorf("return a thread from SCHED_IDLE, which needs CAP_SYS_NICE or an RLIMIT_NICE of 20: %w", err)
	}
	processorCount := runtime.GOMAXPROCS(0)
	threadCount := processorCount/2 + 1
	s := &idleScheduler{freeIndexes: make(chan int, threadCount), threadIDs: make([]int32, threadCount)}
	for index := range threadCount {
		s.freeIndexes <- index
	}
	runtime.GOMAXPROCS(processorCount + threadCount)
	go s.runWatchdog()
	processIdleScheduler.Store(s)
	return nil
})

// checkPromotion tries both changes of policy on a thread that ends with its goroutine.
func checkPromotion() error {
	results := make(chan syscall.Errno)
	go func() {
		runtime.LockOSThread()
		results <- max(setPolicy(0, unix.SCHED_IDLE), setPolicy(0, unix.SCHED_NORMAL))
	}()
	if errno := <-results; errno != 0 {
		return errno
	}
	return nil
}

// RunAtIdlePriority implements Runtime.
func (*System) RunAtIdlePriority(task func()) {
	s := processIdleScheduler.Load()
	if s == nil {
		task()
		return
	}
	index := <-s.freeIndexes
	runtime.LockOSThread()
	atomic.StoreInt32(&s.threadIDs[index], int32(unix.Gettid()))
	_ = setPolicy(0, unix.SCHED_IDLE)
	defer func() {
		_ = setPolicy(0, unix.SCHED_NORMAL)
		atomic.StoreInt32(&s.threadIDs[index], 0)
		runtime.UnlockOSThread()
		s.freeIndexes <- index
	}()
	task()
}

// runWatchdog never returns. To Go's scheduler it is one system call, so it also runs while the world is being
// stopped. It must therefore not grow its stack, allocate or write a pointer.
//
//go:nosplit
//go:norace
func (s *idleScheduler) runWatchdog() {
	interval := unix.NsecToTimespec(int64(promotionInterval))
	enterSystemCall()
	for {
		_, _, _ = syscall.RawSyscall6(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&interval)), 0, 0, 0, 0, 0)
		for _, threadID := range s.threadIDs {
			if threadID != 0 {
				_ = setPolicy(threadID, unix.SCHED_NORMAL)
			}
		}
	}
}

// setPolicy sets the scheduling policy of the thread threadID of this process, or with 0 of the calling thread.
//
//go:nosplit
//go:norace
func setPolicy(threadID int32, policy uintptr) syscall.Errno {
	var priority int32
	_, _, errno := syscall.RawSyscall6(unix.SYS_SCHED_SETSCHEDULER, uintptr(threadID), policy, uintptr(unsafe.Pointer(&priority)), 0, 0, 0)
	return errno
}

//go:linkname enterSystemCall runtime.entersyscall
func enterSystemCall()
