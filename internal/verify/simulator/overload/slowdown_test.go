package overload

import (
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/routing"
)

// addSkewedPlayers adds instances whose rates differ as in the workload peak.
func addSkewedPlayers(s *Simulation, rate float64) *Group {
	return s.AddGroup(&Group{CredentialID: 1, ClientCount: 400, ZipfExponent: 0.7, Rate: rate, Class: routing.ClassInteractive, Timeout: time.Minute})
}

// In arrival order, the longest wait would be the backlog over the capacity.
func TestBusiestConnectionDoesNotBearAWholeDeficit(t *testing.T) {
	t.Parallel()
	const rate, capacity, duration = 3 * normalRate, 0.9 * 3 * normalRate, 8 * time.Second
	const orderedWait = duration * (rate - capacity) / capacity
	s := NewSimulation(15, 1.25*rate, loopbackLatency)
	players := addSkewedPlayers(s, rate)
	s.RunFor(5 * time.Second)
	s.Cluster.Capacity = capacity
	measureFor(s, duration, players)
	s.Cluster.Capacity = 1.25 * rate
	s.RunFor(2 * duration)
	expectAtMost(t, "the longest latency", players.Results.Latencies.GetPercentile(100), 3*orderedWait)
	expectAtMost(t, "the number of refusals", players.Results.RefusedCount, 0)
	expectUndelayed(t, s, players, time.Second)
}

// A slow disk or a machine that loses CPU lengthens every round, and leaves the capacity above the load.
func TestLongerLatencyDoesNotReduceTheThroughput(t *testing.T) {
	t.Parallel()
	const rate, slowLatency = 2 * normalRate, 150 * time.Millisecond
	s := NewSimulation(17, 2*rate, machineLatency)
	players := addSkewedPlayers(s, rate)
	s.RunFor(10 * time.Second)
	s.Cluster.BaseLatency = slowLatency
	measureFor(s, 10*time.Second, players)
	s.Cluster.BaseLatency = machineLatency
	s.RunFor(5 * time.Second)
	expectAtMost(t, "the p99 of the latency", players.Results.Latencies.GetPercentile(99), 3*slowLatency)
	expectAtMost(t, "the number of refusals", players.Results.RefusedCount, 0)
}

func TestQueueingDelayReturnsToItsTargetAfterALossOfCapacity(t *testing.T) {
	t.Parallel()
	s := NewSimulation(16, 2*saturatedRate, loopbackLatency)
	players := addPlayers(s, 1.25*saturatedRate)
	players.Timeout = time.Second
	s.RunFor(5 * time.Second)
	s.Cluster.Capacity = saturatedRate
	s.RunFor(15 * time.Second)
	measureFor(s, 3*time.Second)
	expectAtMost(t, "the p90 of the wait in the cluster", s.Cluster.QueueDelays.GetPercentile(90), getMaxQueueDelay(loopbackLatency))
}

func TestLimitFollowsALatencyBeyondEveryTarget(t *testing.T) {
	t.Parallel()
	s := NewSimulation(18, 2*normalRate, loopbackLatency)
	players := addPlayers(s, normalRate/2)
	players.Timeout = 2 * time.Second
	s.RunFor(10 * time.Second)
	s.Cluster.BaseLatency = 2 * distantLatency
	s.RunFor(25 * time.Second)
	expectUndelayed(t, s, players, 5*time.Second)
}

// A distant cluster allows a queueing delay of its base latency, so nothing waits when the load doubles and the latency grows by half.
func TestQueueingDelayGrowsWithTheBaseLatency(t *testing.T) {
	t.Parallel()
	s := NewSimulation(19, 4*normalRate, distantLatency)
	players := addPlayers(s, normalRate/2)
	s.RunFor(30 * time.Second)
	players.Rate, s.Cluster.BaseLatency = normalRate, distantLatency*3/2
	s.RunFor(3 * time.Second)
	expectUndelayed(t, s, players, 3*time.Second)
}

func TestStartOfAFloodDoesNotInflateTheLimit(t *testing.T) {
	t.Parallel()
	s := NewSimulation(20, normalRate, loopbackLatency)
	players := addPlayers(s, normalRate/5)
	s.RunFor(2 * time.Second)
	players.Rate = 4 * normalRate
	measureFor(s, time.Second)
	expectAtMost(t, "the longest wait in the cluster", s.Cluster.QueueDelays.GetPercentile(100), 2*getMaxQueueDelay(loopbackLatency))
}
