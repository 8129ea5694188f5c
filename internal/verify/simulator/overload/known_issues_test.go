package overload

import (
	"fmt"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

// This is TestOldestCallsDoNotWaitForTheWholeBacklog with gateways whose admission.Options.RecoveryTime has ended.
func TestKnownIssueOldestCallsWaitForTheWholeBacklog(t *testing.T) {
	t.Parallel()
	const capacity, rate, outageDuration = saturatedRate, saturatedRate * 4 / 5, 5600 * time.Millisecond
	const maxWait = outageDuration + 10*time.Second
	s := NewSimulation(9, capacity, machineLatency)
	players := addPlayers(s, rate)
	players.Timeout = time.Minute
	var violation error
	if wait := runOutage(s, outageDuration, players); wait > maxWait {
		violation = fmt.Errorf("a call waited %v after an outage of %v, expected at most %v", wait, outageDuration, maxWait)
	}
	knownissue.ExpectFailure(t, violation)
}
