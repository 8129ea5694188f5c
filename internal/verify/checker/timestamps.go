package checker

import "time"

// clusterTimeError is the documented bound on the distance between the cluster's time and the correct clocks.
const clusterTimeError = time.Second

// exceedsTimestampError reports whether later is after earlier by more than the clocks can explain.
func (v *verification) exceedsTimestampError(earlier, later int64) bool {
	return later > earlier && uint64(later-earlier) > v.timestampError
}

// isInFuture reports whether timestamp is too high for something that had happened by realTime. Timestamps
// never decrease, so a cluster continues from whatever value the first release had reached.
func (v *verification) isInFuture(timestamp, realTime int64) bool {
	return v.exceedsTimestampError(max(realTime, v.upgrade.timestamp), timestamp)
}

// checkResponseTimestamp applies to every call. A response without a timestamp has 0.
func (v *verification) checkResponseTimestamp(c *call) {
	if v.isInFuture(c.timestamp, c.returnTime) {
		v.reportCall(PromiseTimestamps, c, "the timestamp is %v after the response, expected at most %v",
			time.Duration(c.timestamp-c.returnTime), time.Duration(v.timestampError))
	}
}

// checkTransactionTimestamp also covers the transactions that no client saw, which had happened by readTime.
// Only a transaction has a lower bound: a read may have the timestamp of the last change that it saw.
func (v *verification) checkTransactionTimestamp(s *step, readTime int64) {
	if s.returnTime == never && v.isInFuture(s.timestamp, readTime) {
		v.reportStep(PromiseTimestamps, s, "the timestamp is %v after the present, expected at most %v",
			time.Duration(s.timestamp-readTime), time.Duration(v.timestampError))
	}
	// The real time decides, since a timestamp that is too low may be below that of the upgrade.
	if s.call != nil && v.isAfterUpgrade(never, s.invokeTime) && v.exceedsTimestampError(s.timestamp, s.invokeTime) {
		v.reportStep(PromiseTimestamps, s, "the timestamp is %v before the request, expected at most %v",
			time.Duration(s.invokeTime-s.timestamp), time.Duration(v.timestampError))
	}
}
