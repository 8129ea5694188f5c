package node_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/cluster/shardserver"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/server/node"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// When all disks hang, heartbeats continue and no replica is ahead, so the leader keeps its role.
func TestShardWhoseLeaderCommitsNothingIsNotAvailable(t *testing.T) {
	const hangDuration = 10 * time.Second
	world := environment.New(1)
	var locations []*meridianv1.NodeLocation
	for index := range 3 {
		name := fmt.Sprint("machine", index)
		locations = append(locations, &meridianv1.NodeLocation{PeerAddress: name + ":2", ClientAddress: name + ":1", Machine: name, Rack: name})
	}
	initial, err := topology.NewInitialState(&meridianv1.ClusterSettings{ReplicaCount: 3, InitialNodeCount: 3, InitialShardCount: 1}, locations, nil)
	if err != nil {
		t.Fatal(err)
	}
	var disks []*environment.Disk
	var core *node.Core
	for index, location := range locations {
		simulated := world.AddNode(platform.NodeID(index + 1))
		process := simulated.Start()
		disks = append(disks, simulated.Disk())
		core, err = node.OpenCore(node.CoreOptions{
			NodeID: simulated.ID(), Location: location, Topology: initial, Runtime: process, Network: process, FS: process.FS(), Directory: "/",
			ResidentBytes: 16 << 20, Shards: shardserver.Options{Deterministic: true}, ReplicaTuning: replica.Tuning{SegmentBytes: 1 << 20},
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	getStatus := func(delay, syncLatency time.Duration) (status *meridianv1.ClusterStatus) {
		for _, disk := range disks {
			disk.SyncLatency = syncLatency
		}
		world.RunFor(delay)
		core.Agent().CollectStatus(func(collected *meridianv1.ClusterStatus) { status = collected })
		world.RunUntil(func() bool { return status != nil }, time.Second)
		return status
	}
	if status := getStatus(10*time.Second, time.Millisecond); !status.GetAvailable() {
		t.Fatalf("idle cluster has status %v, expected it to be available", status)
	}
	if status := getStatus(3*time.Second, hangDuration); status.Available || status.Shards[0].Leader == 0 || !strings.Contains(fmt.Sprint(status.Warnings), "shard 1 commits nothing") {
		t.Fatalf("cluster with hung disks has status %v, expected a leader, a warning and no availability", status)
	}
	if status := getStatus(2*hangDuration, time.Millisecond); !status.GetAvailable() || len(status.Warnings) > 0 {
		t.Fatalf("recovered cluster has status %v, expected it to be available", status)
	}
}
