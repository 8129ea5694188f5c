package overload

import (
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/server/admission"
)

// runOutage lets all shards refuse calls for outageDuration, and returns the longest wait of a call of groups.
func runOutage(s *Simulation, outageDuration time.Duration, groups ...*Group) (longestWait time.Duration) {
	return runOutageWithDrain(s, outageDuration, 4*outageDuration, groups...)
}

func runOutageWithDrain(s *Simulation, outageDuration, drainDuration time.Duration, groups ...*Group) (longestWait time.Duration) {
	for shard := range ShardCount {
		s.Cluster.Faults[shard] = FaultNoQuorum
	}
	s.RunFor(outageDuration)
	s.Cluster.Faults = [ShardCount]Fault{}
	measureFor(s, drainDuration, groups...)
	for _, group := range groups {
		longestWait = max(longestWait, group.Results.Latencies.GetPercentile(100))
	}
	return longestWait
}

// The cluster commits above the offered rate from the end of the outage on, so served by age no call waits much longer than the outage.
func TestOldestCallsDoNotWaitForTheWholeBacklog(t *testing.T) {
	t.Parallel()
	const capacity, rate, outageDuration = saturatedRate, saturatedRate * 4 / 5, 5600 * time.Millisecond
	s := NewRestartedSimulation(9, capacity, machineLatency, admission.NodeRecoveryTime)
	players := addPlayers(s, rate)
	players.Timeout = time.Minute
	expectAtMost(t, "the longest wait", runOutage(s, outageDuration, players), 2*outageDuration)
}

// This is TestOldestCallsDoNotWaitForTheWholeBacklog with gateways whose admission.Options.RecoveryTime has ended.
func TestBacklogGetsItsShareNearFullLoad(t *testing.T) {
	t.Parallel()
	const capacity, rate, outageDuration = saturatedRate, saturatedRate * 4 / 5, 5600 * time.Millisecond
	s := NewSimulation(9, capacity, machineLatency)
	players := addPlayers(s, rate)
	players.Timeout = time.Minute
	expectAtMost(t, "the longest wait", runOutage(s, outageDuration, players), outageDuration+10*time.Second)
}

func TestLargeClientsServeTheirBacklogByAge(t *testing.T) {
	t.Parallel()
	const outageDuration = 10 * time.Second
	s := NewSimulation(19, saturatedRate, machineLatency)
	groups := addSkewedPlayers(s, saturatedRate*2/5, time.Minute)
	s.RunFor(3 * time.Second)
	expectAtMost(t, "the longest wait", runOutage(s, outageDuration, groups...), outageDuration+4500*time.Millisecond)
}

// While the nodes replay their logs, the queue of new calls is long too, and must not take the whole share of the oldest requests.
func TestBacklogIsOlderThanTheQueueOfNewCalls(t *testing.T) {
	t.Parallel()
	const rate, outageDuration, replayDuration = 2 * normalRate, 4 * time.Second, 5 * time.Second
	s := NewRestartedSimulation(9, 0.6*rate, loopbackLatency, admission.NodeRecoveryTime)
	groups := addSkewedPlayers(s, rate, time.Minute)
	s.Schedule(outageDuration+replayDuration, func() { s.Cluster.Capacity = 1.25 * rate })
	expectAtMost(t, "the longest wait", runOutageWithDrain(s, outageDuration, 27*time.Second, groups...), 2*(outageDuration+replayDuration))
}

// Two thirds of each client's calls are for one book, which serves four fifths of them.
func TestBacklogOfASaturatedKeyDelaysNoOtherKey(t *testing.T) {
	t.Parallel()
	const hotKey, outageDuration = 34, 3 * time.Second
	s := NewSimulation(26, 2*normalRate, loopbackLatency)
	s.Cluster.HotKey, s.Cluster.HotKeyCapacity = hotKey, normalRate*0.8*2/3
	players := addPlayers(s, normalRate)
	players.Timeout = time.Minute
	for key := range uint64(5000) {
		players.Keys = append(players.Keys, hotKey, hotKey, hotKey+1+key)
	}
	s.RunFor(time.Second)
	runOutage(s, outageDuration, players)
	expectAtMost(t, "the longest wait of another key", players.Results.OtherKeyLatencies.GetPercentile(100), 2*outageDuration)
}
