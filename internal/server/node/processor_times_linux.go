package node

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// readProcessorTimes returns the total idle time of the processors on which the process may run, and the mean steal time of all
// processors, which is equal for all nodes of a machine. Both are 0 if they are unknown.
func readProcessorTimes() (idleTime, stealTime time.Duration) {
	var allowed unix.CPUSet
	files, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, 0
	}
	stat, err := files.Stat()
	if err != nil {
		return 0, 0
	}
	idleSeconds := 0.0
	for processor, times := range stat.CPU {
		if allowed.IsSet(int(processor)) {
			idleSeconds += times.Idle + times.Iowait
		}
	}
	return time.Duration(idleSeconds * float64(time.Second)), time.Duration(stat.CPUTotal.Steal / float64(max(1, len(stat.CPU))) * float64(time.Second))
}
