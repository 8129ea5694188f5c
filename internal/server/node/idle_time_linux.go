package node

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// readIdleTime returns the total idle time of the processors on which the process may run, or 0 if it is unknown.
func readIdleTime() time.Duration {
	var allowed unix.CPUSet
	files, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0
	}
	stat, err := files.Stat()
	if err != nil {
		return 0
	}
	idleSeconds := 0.0
	for processor, times := range stat.CPU {
		if allowed.IsSet(int(processor)) {
			idleSeconds += times.Idle + times.Iowait
		}
	}
	return time.Duration(idleSeconds * float64(time.Second))
}
