package checker

import (
	"math"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"strconv"
)

var availableMemoryPattern = regexp.MustCompile(`MemAvailable: +(\d+) kB`)

// limitHeap keeps the garbage collector from doubling a heap that fills more than half of the machine.
// It leaves a quarter of the available memory to the record files' pages. It does nothing if the process
// already has a limit, or on a system other than Linux.
func limitHeap() (restoreLimit func()) {
	information, _ := os.ReadFile("/proc/meminfo") // Without the file there is no match.
	match := availableMemoryPattern.FindSubmatch(information)
	if match == nil || debug.SetMemoryLimit(-1) != math.MaxInt64 {
		return func() {}
	}
	availableKibibytes, _ := strconv.ParseInt(string(match[1]), 10, 64) // The pattern admits only digits.
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	debug.SetMemoryLimit(int64(statistics.Sys-statistics.HeapReleased) + availableKibibytes*1024/4*3)
	return func() { debug.SetMemoryLimit(math.MaxInt64) }
}
