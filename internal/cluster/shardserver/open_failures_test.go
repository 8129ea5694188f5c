package shardserver

import (
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

func TestErrorAtTheEndOfAnOpenIsReportedOnce(t *testing.T) {
	for attempt := range 100_000 {
		var reportCount, readyCount atomic.Int32
		var group sync.WaitGroup
		failures := &openFailures{fail: func(error) { reportCount.Add(1) }}
		waitForOther := func() {
			for readyCount.Add(1); readyCount.Load() < 2; {
				runtime.Gosched()
			}
		}
		group.Go(func() {
			waitForOther()
			failures.reportError(io.ErrUnexpectedEOF)
		})
		if waitForOther(); failures.finishOpen(true) != nil {
			reportCount.Add(1)
		}
		if group.Wait(); reportCount.Load() != 1 {
			t.Fatalf("attempt %d: %d reports, expected 1", attempt, reportCount.Load())
		}
	}
}
