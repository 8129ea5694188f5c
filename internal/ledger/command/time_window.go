package command

import (
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// TimeWindow is the intersection of a transaction's time preconditions: the commit timestamps from Start up to,
// but excluding, End. A bound of 0 does not apply.
type TimeWindow struct{ Start, End int64 }

// Contains reports whether the command may commit at timestamp.
func (w TimeWindow) Contains(timestamp int64) bool {
	return timestamp >= w.Start && (w.End == 0 || timestamp < w.End)
}

// NewRejection returns the error for a timestamp that the window does not contain.
func (w TimeWindow) NewRejection(timestamp int64) *meridianv1.Error {
	message := fmt.Sprintf("the timestamp is %d, expected below end_time %d", timestamp, w.End)
	if timestamp < w.Start {
		message = fmt.Sprintf("the timestamp is %d, expected at least start_time %d", timestamp, w.Start)
	}
	return &meridianv1.Error{Code: meridianv1.Code_CODE_PRECONDITION_FAILED, Message: message}
}

func (c *Compiler) compileTimePrecondition(precondition *meridianv1.TimePrecondition) {
	c.scope.member = "time"
	start, end, window := precondition.StartTime, precondition.EndTime, &c.command.TimeWindow
	c.requireNonNegative("start_time", start)
	if start >= end && (end != 0 || start == 0) {
		c.rejectArgument("end_time", "is %d, expected a value above start_time %d", end, start)
	}
	window.Start = max(window.Start, start)
	if window.End == 0 || end != 0 && end < window.End {
		window.End = end
	}
}
