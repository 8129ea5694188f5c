package overload

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

// addSkewedPlayers adds 1,023 pairs of connections whose rates follow a Zipf distribution with the exponent 0.7, the busiest first.
func addSkewedPlayers(s *Simulation, rate float64, timeout time.Duration) (groups []*Group) {
	const groupCount, exponent = 10, 0.7
	weightSum := (math.Pow(2, (1-exponent)*groupCount) - 1) / (math.Pow(2, 1-exponent) - 1)
	for index := range groupCount {
		groups = append(groups, s.AddGroup(&Group{
			CredentialID: 1, ClientCount: gatewayCount << index, Class: routing.ClassInteractive, Timeout: timeout,
			Rate: rate * math.Pow(2, (1-exponent)*float64(index)) / weightSum,
		}))
	}
	return groups
}

// In arrival order, the longest wait would be the backlog over the capacity.
func TestBusiestConnectionsDoNotBearAWholeDeficit(t *testing.T) {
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
	expectAtMost(t, "the longest wait of a busy connection", busy.Results.Latencies.GetPercentile(100), 3*orderedWait)
	expectAtMost(t, "the longest wait of another", others.Results.Latencies.GetPercentile(100), 3*orderedWait)
}

func TestSkewedConnectionsShareALargeDeficit(t *testing.T) {
	t.Parallel()
	const rate, capacity, duration = 2 * normalRate, 0.75 * 2 * normalRate, 2 * time.Second
	const orderedWait = duration * (rate - capacity) / capacity
	s := NewSimulation(16, 1.25*rate, loopbackLatency)
	groups := addSkewedPlayers(s, rate, time.Minute)
	s.RunFor(3 * time.Second)
	s.Cluster.Capacity = capacity
	measureFor(s, duration, groups...)
	s.Cluster.Capacity = 1.25 * rate
	s.RunFor(3 * duration)
	for _, group := range groups {
		expectAtMost(t, "the longest wait", group.Results.Latencies.GetPercentile(100), 2*orderedWait)
		expectAtMost(t, "the number of refusals", group.Results.RefusedCount, 0)
	}
}

func TestLastingOverloadIsRefusedAtOnce(t *testing.T) {
	t.Parallel()
	const capacity, duration = saturatedRate, 5 * time.Second
	s := NewSimulation(17, capacity, loopbackLatency)
	groups := addSkewedPlayers(s, capacity/2, time.Second)
	s.RunFor(3 * time.Second)
	for _, group := range groups {
		group.Rate *= 6
	}
	s.RunFor(2 * time.Second)
	measureFor(s, duration, groups...)
	all := &Group{}
	for _, group := range groups {
		expectRate(t, group, duration, group.Rate/3/4)
		all.Results.Latencies = append(all.Results.Latencies, group.Results.Latencies...)
		all.Results.RefusedCount += group.Results.RefusedCount
		all.Results.ExpiredCount += group.Results.ExpiredCount
	}
	expectRate(t, all, duration, 0.95*capacity)
	expectAtMost(t, "the number of requests that expired in the queue", all.Results.ExpiredCount, all.Results.RefusedCount/5)
}

func TestFloodOfSeveralConnectionsDelaysNoLightOne(t *testing.T) {
	t.Parallel()
	s := NewSimulation(18, normalRate, loopbackLatency)
	players := addPlayers(s, normalRate*2/5)
	s.RunFor(2 * time.Second)
	s.AddGroup(&Group{CredentialID: players.CredentialID, ClientCount: 10 * gatewayCount, Class: routing.ClassInteractive, Rate: 3 * normalRate})
	s.RunFor(time.Second)
	measureFor(s, 5*time.Second, players)
	expectRate(t, players, 5*time.Second, 0.97*players.Rate)
	expectAtMost(t, "the p99 of the wait in the gateway", players.Results.QueueDelays.GetPercentile(99), 2*tickInterval)
	expectAtMost(t, "the number of refusals", players.Results.RefusedCount, 0)
}

// The deficit outlasts the wait in the queue, so calls are refused. In arrival order, the longest wait would be 4 s.
func TestRefusedCallsDoNotWaitForTheWholeBacklog(t *testing.T) {
	t.Parallel()
	const rate, duration = 2 * normalRate, 12 * time.Second
	s := NewSimulation(20, 1.25*rate, loopbackLatency)
	groups := addSkewedPlayers(s, rate, time.Minute)
	s.RunFor(3 * time.Second)
	s.Cluster.Capacity = 0.75 * rate
	measureFor(s, duration, groups...)
	s.Cluster.Capacity = 1.25 * rate
	s.RunFor(duration + 2*time.Second)
	for _, group := range groups {
		expectAtMost(t, "the longest wait", group.Results.Latencies.GetPercentile(100), duration)
	}
}

// The slower gateway reaches its target latency first, and then keeps the other below its own.
func TestKnownIssueSlowerGatewayBearsAWholeDeficit(t *testing.T) {
	t.Parallel()
	const rate, duration = 2 * normalRate, 6 * time.Second
	s := NewSimulation(25, 1.25*rate, loopbackLatency)
	addClients := func() *Group {
		return s.AddGroup(&Group{CredentialID: 1, ClientCount: 50, HasOneGateway: true, Class: routing.ClassInteractive, Rate: rate / 20, Timeout: time.Minute})
	}
	fast, slow := addClients(), addClients()
	s.RunFor(3 * time.Second)
	fast.Rate, slow.Rate, slow.ExtraLatency, s.Cluster.Capacity = rate/2, rate/2, 40*time.Millisecond, 0.85*rate
	s.RunFor(duration)
	var violation error
	if slow.PendingCount > 4*fast.PendingCount {
		violation = fmt.Errorf("%d calls wait for the slower gateway, and %d for the other", slow.PendingCount, fast.PendingCount)
	}
	knownissue.ExpectFailure(t, violation)
}
