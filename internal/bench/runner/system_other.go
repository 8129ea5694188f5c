//go:build !linux

package runner

// listAvailableCPUs returns nil, because only Linux can restrict a process to a set of CPUs.
func listAvailableCPUs() []int { return nil }

// readProcessUsage returns false, because only Linux has /proc. The cluster's status is used instead.
func readProcessUsage(int) (processUsage, bool) { return processUsage{}, false }
