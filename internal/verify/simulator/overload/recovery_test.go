package overload

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/cluster/shardserver"
)

func TestSaturatedShardServesTheBacklogOldestFirst(t *testing.T) {
	t.Parallel()
	const outageDuration, shardActionRate = 10 * time.Second, normalRate / 2.0 / ShardCount
	for _, capacityFactor := range []float64{1.4, 2} {
		t.Run(fmt.Sprint(capacityFactor), func(t *testing.T) {
			t.Parallel()
			s := NewSimulation(9, 2*normalRate, machineLatency)
			s.Cluster.FirstShardCapacity = capacityFactor * shardActionRate
			for _, node := range s.gateways {
				node.controller = s.newController(shardserver.RecoveryTime)
			}
			players := s.AddGroup(&Group{CredentialID: 1, ClientCount: 600, Rate: normalRate, ZipfExponent: 0.7, Class: routing.ClassInteractive, Timeout: time.Minute})
			for shard := range ShardCount {
				s.Cluster.Faults[shard] = FaultNoQuorum
			}
			s.RunFor(outageDuration)
			s.Cluster.Faults = [ShardCount]Fault{}
			measureFor(s, 3*outageDuration, players)
			expectAtMost(t, "the longest wait", slices.Max(players.Results.Latencies), outageDuration+4*time.Second)
			expectAtMost(t, "the number of pending calls", players.PendingCount, int(players.Rate/20))
		})
	}
}
