package pacing

import "runtime/metrics"

// AreProcessorsBusy reports whether the process has, at this instant, a running or runnable goroutine for each of
// its processors. That holds throughout a garbage collection on a loaded node.
func AreProcessorsBusy() bool {
	samples := [...]metrics.Sample{
		{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/gomaxprocs:threads"},
	}
	metrics.Read(samples[:])
	// The caller alone does not make a single processor busy.
	return samples[0].Value.Uint64()+samples[1].Value.Uint64() >= max(samples[2].Value.Uint64(), 2)
}
