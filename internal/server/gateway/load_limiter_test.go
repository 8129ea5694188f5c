package gateway

import (
	"testing"
	"time"
)

const testRequestBytes = 1 << 10

func reportAnswer(limiter *loadLimiter, latency time.Duration) {
	sample := loadSample{answeredBytes: testRequestBytes}
	sample.observeAction(latency, 0, time.Duration(limiter.deferred.lateLatency.Load()))
	limiter.addSample(sample)
}

// queueModel is a first-in, first-out server behind a loadLimiter. It advances by one millisecond a step.
type queueModel struct {
	limiter      *loadLimiter
	now          time.Duration
	arrivalTimes []time.Duration
}

type queueResult struct {
	answeredCount, refusedCount int
	lastLatency                 time.Duration
}

// runLoad offers arrivalCount actions and answers at most serviceCount in each step of duration.
func (m *queueModel) runLoad(duration time.Duration, arrivalCount, serviceCount int) (result queueResult) {
	for endTime := m.now + duration; m.now < endTime; m.now += time.Millisecond {
		m.limiter.updateLimit(m.now, 0)
		for range arrivalCount {
			if int64(len(m.arrivalTimes))*testRequestBytes < m.limiter.limitBytes.Load() {
				m.arrivalTimes = append(m.arrivalTimes, m.now)
			} else {
				result.refusedCount++
			}
		}
		for range min(serviceCount, len(m.arrivalTimes)) {
			result.lastLatency, m.arrivalTimes = m.now-m.arrivalTimes[0], m.arrivalTimes[1:]
			result.answeredCount++
			reportAnswer(m.limiter, result.lastLatency)
		}
	}
	return result
}

func TestLoadLimiterRefusesNothingAfterStall(t *testing.T) {
	model := queueModel{limiter: newLoadLimiter(64<<20, 1)}
	model.runLoad(time.Second, 30, 40)
	stall, drain := model.runLoad(800*time.Millisecond, 30, 0), model.runLoad(2500*time.Millisecond, 30, 40)
	if stall.refusedCount+drain.refusedCount != 0 || drain.lastLatency != 0 {
		t.Errorf("stall %+v and drain %+v, expected no refusal and a final latency of 0", stall, drain)
	}
}

func TestLoadLimiterKeepsOverloadedServerBusyWithShortQueue(t *testing.T) {
	model := queueModel{limiter: newLoadLimiter(64<<20, 1)}
	if result := model.runLoad(3*time.Second, 30, 10); result.answeredCount != 30_000 || result.lastLatency > overloadQueueDelay {
		t.Errorf("overload %+v, expected 30000 answers and a final latency of at most %v", result, overloadQueueDelay)
	}
	result := model.runLoad(3*time.Second, 5, 10)
	if limitBytes := model.limiter.limitBytes.Load(); result.refusedCount != 0 || limitBytes != model.limiter.maxBytes {
		t.Errorf("recovery %+v with limit %d, expected no refusal and %d", result, limitBytes, model.limiter.maxBytes)
	}
}

func TestLoadLimiterIgnoresSlowMinority(t *testing.T) {
	limiter := newLoadLimiter(64<<20, 1)
	for now := time.Duration(0); now < 2*time.Second; now += limiterWindow {
		for _, latency := range []time.Duration{time.Millisecond, time.Millisecond, time.Second + now} {
			reportAnswer(limiter, latency)
		}
		limiter.updateLimit(now, 0)
	}
	if limitBytes := limiter.limitBytes.Load(); limitBytes != limiter.maxBytes {
		t.Errorf("limit %d, expected %d", limitBytes, limiter.maxBytes)
	}
}
