package runner

import (
	"strings"
	"testing"
	"time"
)

func TestClockDifferenceAboveTheClockErrorIsRefused(t *testing.T) {
	const clockError = 100 * time.Millisecond
	now := time.Unix(1_800_000_000, 0)
	if err := checkSendTimes([]time.Time{now.Add(-time.Minute), now.Add(clockError)}, now, clockError); err != nil {
		t.Errorf("error %v, expected none for a slow barrier and a difference at the bound", err)
	}
	err := checkSendTimes([]time.Time{now, now.Add(158 * time.Millisecond)}, now, clockError)
	if err == nil || !strings.Contains(err.Error(), "worker 1 is at least 158ms ahead") {
		t.Errorf("error %v, expected one that names worker 1 and 158ms", err)
	}
}
