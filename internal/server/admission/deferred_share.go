package admission

import "time"

const (
	// minDeferredShare is the part of the started cost that deferred requests get while they wait. Served by age at that share, the
	// backlog of an outage waits for at most 1/minDeferredShare times as long as the outage lasted.
	minDeferredShare = 0.375
	// The backlog may fall behind that share by graceLimitCount times the ordinary limit, as it does while its own limit rises.
	graceLimitCount = 2
)

// deferredShare decides when deferred requests start under the ordinary limit, and so delay new calls. Near full load, the spare
// capacity alone would leave the oldest calls to wait for many times the length of the outage. The queue's mutex guards it.
type deferredShare struct {
	// recoveryEndTime ends Options.RecoveryTime.
	recoveryEndTime time.Duration
	// deficitBytes is the cost that deferred requests lack of their share, as of a limiter.totalStartedBytes of totalBytes.
	deficitBytes, totalBytes int64
	usesOrdinaryLimit        bool
}

// updateDeficit precedes each scan of the queue.
func (s *deferredShare) updateDeficit(l *limiter, now time.Duration, isWaiting bool) {
	totalBytes, limitBytes := l.totalStartedBytes.Load(), l.getLimit(priorityOrdinary)
	graceBytes := graceLimitCount * limitBytes
	if !isWaiting {
		s.deficitBytes, s.totalBytes = 0, totalBytes
	}
	// The total also grows while no scan runs, which is only while nothing waits.
	addedBytes := min(int64(minDeferredShare*float64(totalBytes-s.totalBytes)), limitBytes)
	s.deficitBytes, s.totalBytes = min(s.deficitBytes+addedBytes, graceBytes+limitBytes), totalBytes
	s.usesOrdinaryLimit = now < s.recoveryEndTime || s.deficitBytes > graceBytes
}

func (s *deferredShare) recordStart(costBytes int32) {
	s.deficitBytes = max(0, s.deficitBytes-int64(costBytes))
}
