package main

import (
	"errors"
	"math"
	"strconv"
	"strings"
	"time"
)

// minTimestamp is in 2001. A count of seconds, milliseconds or microseconds is below it.
const minTimestamp = 1_000_000_000_000_000_000

const timeFlagUsage = "in RFC 3339, as \"2027-01-31\" or \"2027-01-31 18:30\" in UTC, or in Unix nanoseconds"

// timeFlag is a flag whose value is a ledger timestamp, or 0 if it is not given.
type timeFlag struct{ timestamp *int64 }

func (f timeFlag) Type() string { return "time" }

func (f timeFlag) String() string {
	if *f.timestamp == 0 {
		return ""
	}
	return time.Unix(0, *f.timestamp).UTC().Format(time.RFC3339Nano)
}

func (f timeFlag) Set(text string) error {
	if timestamp, err := strconv.ParseInt(text, 10, 64); err == nil && timestamp >= minTimestamp {
		*f.timestamp = timestamp
		return nil
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly} {
		parsed, err := time.Parse(layout, strings.Replace(strings.ToUpper(text), " ", "T", 1))
		if err == nil && parsed.After(time.Unix(0, 0)) && parsed.Before(time.Unix(0, math.MaxInt64)) {
			*f.timestamp = parsed.UnixNano()
			return nil
		}
	}
	return errors.New("expected a time from 1970 to 2262 " + timeFlagUsage)
}
