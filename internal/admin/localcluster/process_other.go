//go:build !linux

package localcluster

import (
	"fmt"
	"os/exec"
	"runtime"
	"syscall"
	"time"
)

func configureProcess(command *exec.Cmd, cpus []int) error {
	if len(cpus) != 0 {
		return fmt.Errorf("CPU affinity %v needs Linux, not %s", cpus, runtime.GOOS)
	}
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return nil
}

func getCPUTime(int) (time.Duration, error) {
	return 0, fmt.Errorf("a CPU quota needs Linux, not %s", runtime.GOOS)
}

func interceptSyncs(func() time.Duration) error {
	return fmt.Errorf("a slow disk needs Linux, not %s", runtime.GOOS)
}
