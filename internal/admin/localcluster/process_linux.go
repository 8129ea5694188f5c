package localcluster

import (
	"fmt"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func getCPUTime(pid int) (time.Duration, error) {
	// This is the clock ID that clock_getcpuclockid(3) returns.
	const clockTypeBits, schedulerClockType = 3, 2
	var value unix.Timespec
	if err := unix.ClockGettime(^int32(pid)<<clockTypeBits|schedulerClockType, &value); err != nil {
		return 0, fmt.Errorf("read the CPU time of process %d: %w", pid, err)
	}
	return time.Duration(value.Nano()), nil
}

// configureProcess prepares command and the calling thread, which must be locked.
func configureProcess(command *exec.Cmd, cpus []int) error {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if len(cpus) == 0 {
		return nil
	}
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	if err := unix.SchedSetaffinity(0, &set); err != nil {
		return fmt.Errorf("set CPU affinity %v: %w", cpus, err)
	}
	return nil
}
