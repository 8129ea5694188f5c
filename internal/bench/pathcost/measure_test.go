package pathcost

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// sample is one run of a path.
type sample struct {
	// run is timed.
	run func()
	// finish, if set, waits for the work that run leaves behind. Only its effect on the background callers counts.
	finish func()
}

// measurement is the result of a sample.
type measurement struct {
	runTime             time.Duration
	backgroundLatencies []time.Duration
}

func (f *fixture) takeSample(b *testing.B, prepared sample) measurement {
	stopBackgroundCallers, startTime := f.startBackgroundCallers(b), time.Now()
	prepared.run()
	runTime := time.Since(startTime)
	if prepared.finish != nil {
		prepared.finish()
	}
	return measurement{runTime, stopBackgroundCallers()}
}

// reportSamples reports the median time of measurements, and the background callers' latency during them.
func reportSamples(b *testing.B, measurements ...measurement) {
	var times, latencies []time.Duration
	for _, measured := range measurements {
		times, latencies = append(times, measured.runTime), append(latencies, measured.backgroundLatencies...)
	}
	slices.Sort(times)
	slices.Sort(latencies)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(times[len(times)/2].Seconds()*1000, "median-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "background-p99-ms")
	b.ReportMetric(latencies[len(latencies)-1].Seconds()*1000, "background-max-ms")
}

// measurePath takes one sample in each iteration of the benchmark.
func (f *fixture) measurePath(b *testing.B, prepare func() sample) {
	var measurements []measurement
	for b.Loop() {
		measurements = append(measurements, f.takeSample(b, prepare()))
	}
	reportSamples(b, measurements...)
}

// measureRequests runs measurePath for each size and interface.
func (f *fixture) measureRequests(b *testing.B, name string, sizes []int, prepare func(b *testing.B, call callFunc, size int) sample) {
	for _, size := range sizes {
		for _, interfaceName := range []string{"sdk", "http"} {
			b.Run(fmt.Sprintf("%s/%d/%s", name, size, interfaceName), func(b *testing.B) {
				call := f.newCallFunc(b, interfaceName)
				f.measurePath(b, func() sample { return prepare(b, call, size) })
			})
		}
	}
}
