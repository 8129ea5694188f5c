package shard

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// While the cluster's time is uncertain, an entry's wall time is its lower bound, and SetLatestTime gives the upper one.
// The true time of a decision is then between its timestamp and that bound. The shard that decides refuses a command
// whose result would not be the same at both. The refusal is not stored, so a retry is decided anew.

// SetLatestTime sets the upper bound of the time of the present entry, which BeginEntry has set to its wall time.
func (s *Shard) SetLatestTime(latestTime int64) { s.clock.SetLatestTime(latestTime) }

// checkTimeWindow returns the reason why c must not commit at timestamp, or nil. Only the deciding shard calls it.
func (s *sharedState) checkTimeWindow(c *command.Command, timestamp int64) *meridianv1.Error {
	window, latestTime := c.TimeWindow, s.clock.LatestTime()
	isUncertain := func(bound int64) bool { return timestamp < bound && bound <= latestTime }
	switch {
	case c.CommitDeadline != 0 && s.clock.WallTime() >= c.CommitDeadline:
		// Neither a timestamp that is ahead nor an uncertain time may stop all mints, so this compares the lower bound.
		return newUnavailableError("the mint's reservation of its quota ended at %d, and the time is %d", c.CommitDeadline, s.clock.WallTime())
	case isUncertain(window.Start), isUncertain(window.End):
		return s.newUncertainTimeError(timestamp, "a bound of the time precondition")
	case !window.Contains(timestamp):
		return window.NewRejection(timestamp)
	}
	return nil
}

// checkOrderExpiries returns an error if the result of c on its book depends on an expiry that may have passed since timestamp.
func (s *sharedState) checkOrderExpiries(c *command.Command, timestamp int64) *meridianv1.Error {
	if latestTime := s.clock.LatestTime(); latestTime > timestamp && s.market.DependsOnExpiry(c, timestamp, latestTime) {
		return s.newUncertainTimeError(timestamp, "the expire_time of an order")
	}
	return nil
}

func (s *sharedState) newUncertainTimeError(timestamp int64, deadline string) *meridianv1.Error {
	refusal := newUnavailableError("the cluster's time is uncertain: it is between %d and %d, and so is %s", timestamp, s.clock.LatestTime(), deadline)
	refusal.RetryAfterMs = uncertainTimeRetryMs
	return refusal
}
