package overload

import (
	"fmt"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

// The cluster commits above the offered rate from the end of the outage on, so served by age no call would wait much longer than the outage.
func TestKnownIssueOldestCallsWaitForTheWholeBacklog(t *testing.T) {
	t.Parallel()
	const capacity, rate, outageDuration = saturatedRate, saturatedRate * 4 / 5, 5600 * time.Millisecond
	const maxWait = outageDuration + 10*time.Second
	s := NewSimulation(9, capacity, machineLatency)
	players := addPlayers(s, rate)
	players.Timeout = time.Minute
	for shard := range ShardCount {
		s.Cluster.Faults[shard] = FaultNoQuorum
	}
	s.RunFor(outageDuration)
	s.Cluster.Faults = [ShardCount]Fault{}
	measureFor(s, 4*outageDuration, players)
	var violation error
	if wait := players.Results.Latencies.GetPercentile(100); wait > maxWait {
		violation = fmt.Errorf("a call waited %v after an outage of %v, expected at most %v", wait, outageDuration, maxWait)
	}
	knownissue.ExpectFailure(t, violation)
}

// In arrival order, the longest wait would be the backlog over the capacity.
func TestKnownIssueBusiestConnectionsBearAWholeDeficit(t *testing.T) {
	t.Parallel()
	const rate, capacity, duration = 2 * normalRate, 0.9 * 2 * normalRate, 8 * time.Second
	const orderedWait = duration * (rate - capacity) / capacity
	s := NewSimulation(15, 1.25*rate, loopbackLatency)
	busy := s.AddGroup(&Group{CredentialID: 1, ClientCount: gatewayCount, Rate: rate / 8, Class: routing.ClassInteractive, Timeout: time.Minute})
	others := addPlayers(s, rate-busy.Rate)
	s.RunFor(3 * time.Second)
	s.Cluster.Capacity = capacity
	measureFor(s, duration, busy, others)
	s.Cluster.Capacity = 1.25 * rate
	s.RunFor(duration / 2)
	var violation error
	if wait := busy.Results.Latencies.GetPercentile(100); wait > 3*orderedWait {
		violation = fmt.Errorf("a call of a busy connection waited %v and one of another %v, expected at most %v",
			wait, others.Results.Latencies.GetPercentile(100), 3*orderedWait)
	}
	knownissue.ExpectFailure(t, violation)
}
