package health

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// queueProbes measures the wait in queues, with at most one task in each. It is not safe for concurrent use.
type queueProbes struct {
	runtime platform.Runtime
	probes  map[platform.Queue]*queueProbe
}

type queueProbe struct {
	postTime time.Duration
	// wait is negative until the task has run.
	wait atomic.Int64
}

// measureMedianWait returns the lower median of the waits of the previous tasks in queues, and posts the next.
func (q *queueProbes) measureMedianWait(queues []platform.Queue) time.Duration {
	now, previousProbes := q.runtime.MonotonicTime(), q.probes
	q.probes = make(map[platform.Queue]*queueProbe, len(queues))
	waits := make([]time.Duration, 0, len(queues))
	for _, queue := range queues {
		if previous := previousProbes[queue]; previous != nil && previous.wait.Load() < 0 {
			q.probes[queue], waits = previous, append(waits, now-previous.postTime)
			continue
		} else if previous != nil {
			waits = append(waits, time.Duration(previous.wait.Load()))
		}
		probe := &queueProbe{postTime: now}
		probe.wait.Store(-1)
		q.probes[queue] = probe
		queue.Post(func() { probe.wait.Store(int64(q.runtime.MonotonicTime() - probe.postTime)) })
	}
	if len(waits) == 0 {
		return 0
	}
	slices.Sort(waits)
	return waits[(len(waits)-1)/2]
}
