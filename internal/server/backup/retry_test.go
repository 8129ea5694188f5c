package backup

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestAttemptThatFailsLateIsRepeatedForTheWholeTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var firstFailureTime time.Time
		err := retryAttempt(t.Context(), func() error {
			if firstFailureTime.IsZero() {
				time.Sleep(2 * retryTimeout)
				firstFailureTime = time.Now()
			}
			return errors.New("connection reset")
		})
		if elapsed := time.Since(firstFailureTime); err == nil || elapsed < retryTimeout || elapsed > retryTimeout+retryInterval {
			t.Fatalf("error %v came %v after the first failure, expected one after %v", err, elapsed, retryTimeout)
		}
	})
}
