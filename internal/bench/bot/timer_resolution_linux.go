package bot

import (
	"context"
	"errors"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// raiseTimerResolution wakes the scheduler at each multiple of period from now, until ctx ends. An idle
// scheduler otherwise rounds every sleep up to a millisecond, which would count as the ledger's latency.
func raiseTimerResolution(ctx context.Context, period time.Duration) error {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("timerfd_create", err)
	}
	timer, interval := os.NewFile(uintptr(descriptor), "timerfd"), unix.NsecToTimespec(period.Nanoseconds())
	if err := unix.TimerfdSettime(descriptor, 0, &unix.ItimerSpec{Interval: interval, Value: interval}, nil); err != nil {
		return errors.Join(os.NewSyscallError("timerfd_settime", err), timer.Close())
	}
	context.AfterFunc(ctx, func() { _ = timer.Close() })
	go func() { _, _ = io.Copy(io.Discard, timer) }() // Each read arms the timer again.
	return nil
}
