package overload

import (
	"fmt"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/server/admission"
)

// All times in this file are simulated.
const (
	// normalRate gives each processor the share that it has of 50,000 actions/s and as many reads on a node of 8 cores.
	normalRate = gatewayCount * 12_500
	// saturatedRate is the capacity in an overload. A lower one would keep the limit at its minimum.
	saturatedRate = 1.5 * normalRate
	// The base latencies of loopback, of separate machines and of a round trip of 40 ms.
	loopbackLatency, machineLatency, distantLatency = 5 * time.Millisecond, 30 * time.Millisecond, 200 * time.Millisecond
	// linkBytesPerSecond is 100 Mbit/s.
	linkBytesPerSecond = 12.5e6
)

func runAtEachLatency(t *testing.T, test func(t *testing.T, baseLatency time.Duration)) {
	t.Parallel()
	for _, baseLatency := range []time.Duration{loopbackLatency, machineLatency, distantLatency} {
		t.Run(baseLatency.String(), func(t *testing.T) {
			t.Parallel()
			test(t, baseLatency)
		})
	}
}

func addPlayers(s *Simulation, rate float64) *Group {
	return s.AddGroup(&Group{CredentialID: 1, ClientCount: 400, Rate: rate, Class: routing.ClassInteractive, BytesPerSecond: linkBytesPerSecond})
}

// measureFor runs s for duration, after it has reset the results of groups and of the cluster.
func measureFor(s *Simulation, duration time.Duration, groups ...*Group) {
	for _, group := range groups {
		group.Results = Results{}
	}
	s.Cluster.QueueDelays = nil
	s.RunFor(duration)
}

func expectAtMost[T int | time.Duration](t *testing.T, name string, value, limit T) {
	t.Helper()
	if t.Logf("%s: %v", name, value); value > limit {
		t.Errorf("%s is %v, expected at most %v", name, value, limit)
	}
}

// expectRate checks the calls a second that group has completed in duration.
func expectRate(t *testing.T, group *Group, duration time.Duration, minRate float64) {
	t.Helper()
	rate := float64(len(group.Results.Latencies)) / duration.Seconds()
	if t.Logf("calls a second: %.0f", rate); rate < minRate {
		t.Errorf("%.0f calls a second succeeded, expected at least %.0f", rate, minRate)
	}
}

// expectUndelayed runs s for duration, and checks that the gateways hold back under 1% of the calls of group.
func expectUndelayed(t *testing.T, s *Simulation, group *Group, duration time.Duration) {
	t.Helper()
	measureFor(s, duration, group)
	expectRate(t, group, duration, 0.9*group.Rate)
	expectAtMost(t, "the p99 of the wait in the gateway", group.Results.QueueDelays.GetPercentile(99), 0)
	expectAtMost(t, "the number of refusals", group.Results.RefusedCount, 0)
}

// getMaxQueueDelay is a fifth above the queueing delay that docs/limits.md states.
func getMaxQueueDelay(baseLatency time.Duration) time.Duration {
	return max(baseLatency, 80*time.Millisecond) * 6 / 5
}

func TestLimitDoesNotBindBelowCapacity(t *testing.T) {
	runAtEachLatency(t, func(t *testing.T, baseLatency time.Duration) {
		s := NewSimulation(1, 1.1*normalRate, baseLatency)
		players := addPlayers(s, normalRate)
		s.RunFor(5*baseLatency + 100*time.Millisecond)
		if baseLatency == distantLatency { // The calls that waited while the limit was unknown drain at a tenth of the rate.
			s.RunFor(8 * time.Second)
		}
		expectUndelayed(t, s, players, 10*time.Second)
	})
}

func TestLoadThatStartsAtOnceIsNotDelayed(t *testing.T) {
	t.Parallel()
	s := NewSimulation(2, 1.1*normalRate, machineLatency)
	players := addPlayers(s, 100)
	s.RunFor(5 * time.Second)
	players.Rate = normalRate
	expectUndelayed(t, s, players, time.Second)
}

func TestNodeThatStartsUnderLoadFindsItsLimit(t *testing.T) {
	t.Parallel()
	s := NewSimulation(14, 2*normalRate, distantLatency)
	players := addPlayers(s, normalRate)
	s.RunFor(4 * time.Second)
	expectUndelayed(t, s, players, 2*time.Second)
}

func TestLimitFollowsALongerBaseLatency(t *testing.T) {
	t.Parallel()
	s := NewSimulation(3, 2*normalRate, loopbackLatency)
	players := addPlayers(s, normalRate)
	players.Timeout = time.Second
	s.RunFor(20 * time.Second)
	s.Cluster.BaseLatency = distantLatency
	s.RunFor(20 * time.Second)
	expectUndelayed(t, s, players, 5*time.Second)
}

// A slow disk adds to every call's latency, and leaves the capacity as it is.
func TestLatencyThatTheLoadDoesNotCauseHoldsNothingBack(t *testing.T) {
	t.Parallel()
	for _, slowLatency := range []time.Duration{100 * time.Millisecond, 150 * time.Millisecond} {
		s := NewSimulation(21, 4*normalRate, loopbackLatency)
		players := addPlayers(s, 2*normalRate)
		s.RunFor(10 * time.Second)
		s.Cluster.BaseLatency = slowLatency
		measureFor(s, 10*time.Second, players)
		expectRate(t, players, 10*time.Second, 0.97*players.Rate)
		expectAtMost(t, "the longest wait in the gateway", players.Results.QueueDelays.GetPercentile(100), slowLatency)
		expectAtMost(t, "the number of refusals", players.Results.RefusedCount, 0)
	}
}

func TestStartOfAnOverloadIsNoSustainedRate(t *testing.T) {
	t.Parallel()
	s := NewSimulation(24, 2*normalRate, loopbackLatency)
	players := addPlayers(s, normalRate)
	s.RunFor(3 * time.Second)
	players.Rate = 2.4 * normalRate
	s.RunFor(time.Second)
	measureFor(s, 2*time.Second)
	expectAtMost(t, "the p90 of the wait in the cluster", s.Cluster.QueueDelays.GetPercentile(90), getMaxQueueDelay(loopbackLatency))
}

func TestLimitFollowsALowerCapacity(t *testing.T) {
	t.Parallel()
	s := NewSimulation(22, 4*normalRate, loopbackLatency)
	players := addPlayers(s, 3*normalRate)
	players.Timeout = time.Second
	s.RunFor(4 * time.Second)
	s.Cluster.Capacity = saturatedRate
	s.RunFor(3 * time.Second)
	measureFor(s, 2*time.Second, players)
	expectRate(t, players, 2*time.Second, 0.95*saturatedRate)
	expectAtMost(t, "the p90 of the wait in the cluster", s.Cluster.QueueDelays.GetPercentile(90), getMaxQueueDelay(loopbackLatency))
}

func TestThreeTimesTheCapacity(t *testing.T) {
	runAtEachLatency(t, func(t *testing.T, baseLatency time.Duration) {
		const capacity, duration = saturatedRate, 30 * time.Second
		s := NewSimulation(4, capacity, baseLatency)
		players := addPlayers(s, capacity/2)
		players.Timeout = time.Second + 4*baseLatency
		renewals := s.AddGroup(&Group{CredentialID: players.CredentialID, ClientCount: 10, Rate: 200, Class: routing.ClassSession})
		s.RunFor(5 * time.Second)
		players.Rate = 3 * capacity
		measureFor(s, time.Second, players)
		measureFor(s, duration, players, renewals)
		expectRate(t, players, duration, 0.95*capacity)
		expectAtMost(t, "the p90 of the wait in the cluster", s.Cluster.QueueDelays.GetPercentile(90), getMaxQueueDelay(baseLatency))
		expectAtMost(t, "the number of attempts", players.Results.SentCount, int(1.2*players.Rate*duration.Seconds()))
		expectAtMost(t, "the longest wait of a renewal", renewals.Results.QueueDelays.GetPercentile(100), 0)
		expectAtMost(t, "the number of refused renewals", renewals.Results.RefusedCount, 0)
		players.Rate = capacity / 2
		s.RunFor(3 * time.Second)
		expectUndelayed(t, s, players, 2*time.Second)
	})
}

func TestStallIsNoOverload(t *testing.T) {
	runAtEachLatency(t, func(t *testing.T, baseLatency time.Duration) {
		const stallDuration = 400 * time.Millisecond
		s := NewSimulation(12, 2*normalRate, baseLatency)
		players := addPlayers(s, normalRate)
		s.RunFor(5 * time.Second)
		s.Cluster.Pause(stallDuration)
		s.RunFor(2*stallDuration + 3*baseLatency + 100*time.Millisecond)
		expectUndelayed(t, s, players, 2*time.Second)
	})
}

func TestGatewaysWithUnequalLatenciesShareTheCluster(t *testing.T) {
	t.Parallel()
	const duration = 10 * time.Second
	s := NewSimulation(13, 2*normalRate, machineLatency)
	near := s.AddGroup(&Group{CredentialID: 1, ClientCount: 200, HasOneGateway: true, Class: routing.ClassInteractive, Rate: normalRate / 2, Timeout: time.Second})
	far := s.AddGroup(&Group{CredentialID: 1, ClientCount: 200, HasOneGateway: true, Class: routing.ClassInteractive, Rate: normalRate / 2, Timeout: time.Second})
	far.ExtraLatency = 10 * time.Millisecond
	s.RunFor(5 * time.Second)
	// The base latency of one gateway is now 2 ms too high.
	near.Rate, far.Rate, far.ExtraLatency = 2*normalRate, 2*normalRate, 8*time.Millisecond
	s.RunFor(3 * duration)
	measureFor(s, duration, near, far)
	expectRate(t, near, duration, 0.7*normalRate)
	expectRate(t, far, duration, 0.7*normalRate)
	expectAtMost(t, "the p90 of the wait in the cluster", s.Cluster.QueueDelays.GetPercentile(90), getMaxQueueDelay(machineLatency))
}

func TestFastReadsDoNotHideASaturatedLog(t *testing.T) {
	t.Parallel()
	s := NewSimulation(5, normalRate, loopbackLatency)
	s.Cluster.AreReadsFree = true
	players := addPlayers(s, normalRate)
	s.RunFor(2 * time.Second)
	players.Rate = 4 * normalRate
	s.RunFor(time.Second)
	measureFor(s, 5*time.Second)
	expectAtMost(t, "the p90 of the wait in the cluster", s.Cluster.QueueDelays.GetPercentile(90), getMaxQueueDelay(loopbackLatency)*6/5)
}

func TestReadsAloneMoveTheLimit(t *testing.T) {
	t.Parallel()
	s := NewSimulation(6, saturatedRate, loopbackLatency)
	readers := addPlayers(s, saturatedRate/2)
	readers.MaxResponseBytes = admission.SmallOutputBytes
	s.RunFor(2 * time.Second)
	readers.Rate = 2 * saturatedRate
	s.RunFor(3 * time.Second)
	measureFor(s, 3*time.Second)
	expectAtMost(t, "the p90 of the wait in the cluster", s.Cluster.QueueDelays.GetPercentile(90), getMaxQueueDelay(loopbackLatency))
}

// listKeys returns many keys of the shards from firstShard to below endShard.
func listKeys(firstShard, endShard uint64) (keys []uint64) {
	for key := uint64(ShardCount); key < 100_000; key++ {
		if key%ShardCount >= firstShard && key%ShardCount < endShard {
			keys = append(keys, key)
		}
	}
	return keys
}

func TestFaultyShardsDoNotDelayCallsToOthers(t *testing.T) {
	for name, test := range map[string]struct {
		fault      Fault
		shardCount uint64
	}{"half stall": {FaultStall, ShardCount / 2}, "a quarter are slow": {FaultSlow, ShardCount / 4}} {
		t.Run(name, func(t *testing.T) {
			runAtEachLatency(t, func(t *testing.T, baseLatency time.Duration) {
				s := NewSimulation(7, 2*normalRate, baseLatency)
				faultyRate := float64(normalRate * test.shardCount / ShardCount)
				affected, others := addPlayers(s, faultyRate), addPlayers(s, normalRate-faultyRate)
				affected.Keys, others.Keys = listKeys(0, test.shardCount), listKeys(test.shardCount, ShardCount)
				s.RunFor(5 * time.Second)
				for shard := range test.shardCount {
					s.Cluster.Faults[shard] = test.fault
				}
				expectUndelayed(t, s, others, 8*time.Second)
			})
		})
	}
}

// The cluster has never sustained this load, so only the cap on latencies keeps the limit from falling.
func TestSlowShardsDoNotDelayALoadThatHasRisen(t *testing.T) {
	t.Parallel()
	s := NewSimulation(23, 4*normalRate, loopbackLatency)
	affected, others := addPlayers(s, 0), addPlayers(s, normalRate/10)
	affected.Keys, others.Keys = listKeys(0, ShardCount/4), listKeys(ShardCount/4, ShardCount)
	s.RunFor(10 * time.Second)
	for shard := range ShardCount / 4 {
		s.Cluster.Faults[shard] = FaultSlow
	}
	affected.Rate, others.Rate = normalRate/4, normalRate*3/4
	expectUndelayed(t, s, others, 4*time.Second)
}

func TestCallsStartAfterAStalledShardHasFilledTheLimit(t *testing.T) {
	t.Parallel()
	s := NewSimulation(8, normalRate, loopbackLatency)
	s.Cluster.Faults[0] = FaultStall
	stalled := addPlayers(s, normalRate)
	stalled.Keys = listKeys(0, 1)
	s.RunFor(100 * time.Millisecond)
	others := addPlayers(s, normalRate/4)
	stalled.Rate, others.Keys = 0, listKeys(1, ShardCount)
	s.RunFor(1500 * time.Millisecond)
	expectUndelayed(t, s, others, 2*time.Second)
}

func TestBacklogDrainsAtTheSpareCapacity(t *testing.T) {
	t.Run("half is spare", func(t *testing.T) { checkBacklogDrains(t, saturatedRate, normalRate*3/4) })
	t.Run("three quarters are spare", func(t *testing.T) { checkBacklogDrains(t, 2*normalRate, normalRate/2) })
}

func checkBacklogDrains(t *testing.T, capacity, rate float64) {
	runAtEachLatency(t, func(t *testing.T, baseLatency time.Duration) {
		const outageDuration = 15 * time.Second
		s := NewSimulation(9, capacity, baseLatency)
		players := addPlayers(s, rate)
		players.Timeout = time.Minute
		s.RunFor(5 * time.Second)
		for shard := range ShardCount {
			s.Cluster.Faults[shard] = FaultNoQuorum
		}
		s.RunFor(outageDuration)
		s.Cluster.Faults = [ShardCount]Fault{}
		measureFor(s, 0, players)
		startTime, normalPendingCount := s.Now(), int(2*rate*(baseLatency+tickInterval).Seconds())
		s.RunUntil(func() bool { return players.PendingCount <= normalPendingCount }, time.Minute)
		// Clients and gateways start slowly, and each step up takes them a tick or a round trip.
		idealDuration, startDuration := time.Duration(float64(outageDuration)*rate/(capacity-rate)), time.Second+16*baseLatency
		expectAtMost(t, "the duration of the backlog", s.Now()-startTime, idealDuration+startDuration)
		expectAtMost(t, "the number of failed calls", players.Results.FailedCount, 0)
		expectAtMost(t, "the p99 of new calls", players.Results.FirstAttemptLatencies.GetPercentile(99), 2*baseLatency+getMaxQueueDelay(baseLatency)/3)
	})
}

func TestFloodDelaysOnlyItsSource(t *testing.T) {
	const hotKey = 34
	for name, test := range map[string]struct {
		flood          Group
		hotKeyCapacity float64
	}{
		"credential": {flood: Group{CredentialID: 2, ClientCount: 2000}},
		"connection": {flood: Group{CredentialID: 1, ClientCount: gatewayCount}},
		"key":        {flood: Group{CredentialID: 1, ClientCount: 2000, Keys: []uint64{hotKey}}, hotKeyCapacity: normalRate},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := NewSimulation(10, normalRate, loopbackLatency)
			s.Cluster.HotKey, s.Cluster.HotKeyCapacity = hotKey, test.hotKeyCapacity
			players := addPlayers(s, normalRate/5)
			s.RunFor(2 * time.Second)
			flood := s.AddGroup(&test.flood)
			flood.Class, flood.Rate = routing.ClassInteractive, 3*normalRate
			s.RunFor(time.Second)
			measureFor(s, 0, flood)
			expectUndelayed(t, s, players, 5*time.Second)
			expectRate(t, flood, 5*time.Second, 0.75*normalRate)
		})
	}
}

func TestUnreadResponsesStayWithinTheBudget(t *testing.T) {
	const inventoryBytes = 1 << 20
	for name, hasSmallResponsesFirst := range map[string]bool{"estimated": false, "underestimated": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := NewSimulation(11, 2*normalRate, loopbackLatency)
			players := addPlayers(s, normalRate/5)
			players.MaxResponseBytes, players.ResponseBytes = inventoryBytes, 4<<10
			readers := s.AddGroup(&Group{
				CredentialID: 2, ClientCount: 60, Class: routing.ClassInteractive, MaxResponseBytes: inventoryBytes, BytesPerSecond: 100e3,
			})
			if hasSmallResponsesFirst {
				readers.Rate = 100
			}
			s.RunFor(2 * time.Second)
			readers.Rate, readers.ResponseBytes = 60*200/tickInterval.Seconds(), inventoryBytes
			measureFor(s, tickInterval, readers, players)
			readers.Rate = 0
			s.RunFor(5 * time.Second)
			budgetBytes := int(admission.DefaultBudgets[admission.PoolResponses])
			expectAtMost(t, "the size of the unread responses", s.GetMaxResponseBytes(), budgetBytes*2/3)
			if !hasSmallResponsesFirst {
				expectAtMost(t, "the number of large reads that started", readers.Results.StartedCount, gatewayCount*budgetBytes/inventoryBytes)
				expectAtMost(t, "the players' longest latency", players.Results.Latencies.GetPercentile(100), 100*time.Millisecond)
			}
			expectUndelayed(t, s, players, 2*time.Second)
		})
	}
}

func TestSeedDeterminesTheRun(t *testing.T) {
	t.Parallel()
	runSeed := func(seed uint64) string {
		s := NewSimulation(seed, normalRate/2, machineLatency)
		players := addPlayers(s, normalRate)
		s.RunFor(4 * time.Second)
		return fmt.Sprint(s.Digest(), players.Results.RefusedCount)
	}
	if first, second, other := runSeed(1), runSeed(1), runSeed(2); first != second || first == other {
		t.Errorf("runs %q, %q and %q, expected only the first two to be equal", first, second, other)
	}
}
