package pacing

import "time"

const (
	// A request may last slowRequestTime, or latencyFactor times the disk's latency if that is longer.
	latencyFactor = 3
	// The disk's latency is the shortest request of the current and the previous latencyPeriod.
	latencyPeriod = 10 * time.Second
	// A request that is shorter than minDiskTime found no dirty page.
	minDiskTime = 100 * time.Microsecond
)

// requestSizer bounds the size of write-back requests by their duration, for which a log write may have to wait.
//
// A larger request is faster for each byte only while the disk's latency dominates. On a saturated disk it only takes
// the log's share. The zero value allows requestBytes.
type requestSizer struct {
	// maxUrgency is the highest urgency of the next request.
	maxUrgency int
	// minDurations has the shortest requests of the period from periodStart and of the previous one, or 0.
	minDurations [2]time.Duration
	periodStart  time.Time
}

// addRequest records a request of length bytes, which ended at now.
func (s *requestSizer) addRequest(length int64, duration time.Duration, now time.Time) {
	if duration < minDiskTime {
		return
	}
	if now.Sub(s.periodStart) >= latencyPeriod {
		s.minDurations, s.periodStart = [2]time.Duration{duration, s.minDurations[0]}, now
	}
	s.minDurations[0] = min(s.minDurations[0], duration)
	latency := s.minDurations[0]
	if s.minDurations[1] > 0 {
		latency = min(latency, s.minDurations[1])
	}
	switch maxDuration := max(slowRequestTime, latencyFactor*latency); {
	case duration > maxDuration:
		maxLength := float64(length) * float64(maxDuration) / float64(duration)
		for s.maxUrgency > 0 && float64(int64(requestBytes)<<s.maxUrgency) > maxLength {
			s.maxUrgency--
		}
	case 2*duration <= maxDuration && length == requestBytes<<s.maxUrgency:
		s.maxUrgency = min(s.maxUrgency+1, maxRequestUrgency)
	}
}
