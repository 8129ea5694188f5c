package platform

import (
	"errors"
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestTimerSlackAppliesToOtherThreads(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	results := make(chan error)
	go func() { results <- RaiseTimerSlack() }()
	if err := <-results; errors.As(err, new(*os.PathError)) {
		t.Skipf("a cgo build without CAP_SYS_NICE: %v", err)
	}
	if _, err := os.Stat("/proc/self/timerslack_ns"); err != nil {
		t.Skipf("the kernel has no timer slack: %v", err)
	}
	if slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); err != nil || time.Duration(slack) != timerSlack {
		t.Fatalf("timer slack %d ns, error %v, expected %v", slack, err, timerSlack)
	}
}
