package handshakes_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/handshakes"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

func TestKnownIssueConnectionThatStallsAfterItsFirstMessageDelaysTheNext(t *testing.T) {
	limiter := handshakes.Limiter{GetMaxCount: func() int { return 1 }, MinAge: 200 * time.Millisecond}
	startTime := time.Now()
	stalled := limiter.AddConnection(func() {})
	stalled.BeginSilence()
	stalled.EndSilence()
	limiter.AddConnection(func() {})
	var violation error
	if delay := time.Since(startTime); delay >= limiter.MinAge {
		violation = fmt.Errorf("AddConnection waited %v for a stalled connection", delay)
	}
	knownissue.ExpectFailure(t, violation)
}
