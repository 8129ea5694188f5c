package runner

import (
	"testing"
	"time"
)

func TestOverloadRateCoversOnlyWholeSecondsOfTheOverload(t *testing.T) {
	w := loadWorkload(t, "overload")
	w.SetDuration(9 * time.Second) // The overload lasts from 1.5 to 6 s.
	commitCounts := []int64{1, 1, 10, 20, 30, 40, 1, 1, 1}
	if rate := computeOverloadRate(w, commitCounts); rate == nil || *rate != 25 {
		t.Errorf("rate %v, expected 25", rate)
	}
	if rate := computeOverloadRate(loadWorkload(t, "market-crash"), commitCounts); rate != nil {
		t.Errorf("rate %g of market-crash, expected none", *rate)
	}
}
