package runner

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// clockTick is the unit of the CPU times in /proc, which is fixed by the kernel's ABI.
const clockTick = 10 * time.Millisecond

// listAvailableCPUs returns the CPUs on which this process may run.
func listAvailableCPUs() (cpus []int) {
	var set unix.CPUSet
	if unix.SchedGetaffinity(0, &set) != nil {
		return nil
	}
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus
}

// readProcessUsage returns the usage of a process, or false if it has ended.
func readProcessUsage(pid int) (processUsage, bool) {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return processUsage{}, false
	}
	// The fields after the command name start with number 3 of proc_pid_stat(5).
	fields := strings.Fields(string(content[strings.LastIndexByte(string(content), ')')+1:]))
	readField := func(number int) int64 {
		value, _ := strconv.ParseInt(fields[number-3], 10, 64) // The kernel prints integers.
		return value
	}
	return processUsage{time.Duration(readField(14)+readField(15)) * clockTick, readField(24) * int64(os.Getpagesize())}, true
}
