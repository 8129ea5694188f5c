package localcluster

import (
	"os/exec"
	"runtime"
	"time"
)

// StartProcess starts command in its own process group, restricted to cpus unless that is empty, and
// calls onExit with the result of command.Wait. On Linux the process is killed when this one ends.
func StartProcess(command *exec.Cmd, cpus []int, onExit func(error)) error {
	return startProcess(command, cpus, nil, onExit)
}

// startProcess also delays each sync of the process by getSyncDelay, unless that is nil.
func startProcess(command *exec.Cmd, cpus []int, getSyncDelay func() time.Duration, onExit func(error)) error {
	started := make(chan error)
	go func() {
		// The child inherits this thread's CPU affinity and seccomp filter, and gets its parent-death signal when this
		// thread ends. The thread is never unlocked, so it ends with the goroutine.
		runtime.LockOSThread()
		err := configureProcess(command, cpus)
		if err == nil && getSyncDelay != nil {
			err = interceptSyncs(getSyncDelay)
		}
		if err == nil {
			err = command.Start()
		}
		started <- err
		if err == nil {
			onExit(command.Wait())
		}
	}()
	return <-started
}
