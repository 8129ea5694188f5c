package node

import (
	"fmt"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/cluster/shardserver"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/store"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// simulatedCluster runs a Core on each simulated node, and checks the timestamp of every response.
type simulatedCluster struct {
	*environment.Environment
	t              *testing.T
	initial        topology.State
	nodes          []*environment.Node
	positions      []replica.MemoryPositionStore
	cores          []*Core
	committedCount int
	// maxTimestampLag is how far a timestamp may be before its call.
	maxTimestampLag time.Duration
}

func newSimulatedCluster(t *testing.T, nodeCount int) *simulatedCluster {
	c := &simulatedCluster{Environment: environment.New(1), t: t, maxTimestampLag: time.Second, cores: make([]*Core, nodeCount)}
	c.positions = make([]replica.MemoryPositionStore, nodeCount)
	var locations []*meridianv1.NodeLocation
	for index := range nodeCount {
		name := fmt.Sprintf("node%d.invalid", index+1)
		c.nodes = append(c.nodes, c.AddNode(platform.NodeID(index+1)))
		locations = append(locations, &meridianv1.NodeLocation{PeerAddress: name + ":1", ClientAddress: name + ":2", Machine: name, Rack: name})
	}
	settings := &meridianv1.ClusterSettings{ClusterId: "test", ReplicaCount: 3, InitialNodeCount: uint32(nodeCount), InitialShardCount: uint32(nodeCount)}
	var err error
	if c.initial, err = topology.NewInitialState(settings, locations, nil); err != nil {
		t.Fatal(err)
	}
	return c
}

func (c *simulatedCluster) startNode(index int) {
	node := c.nodes[index]
	process := node.Start()
	err := process.FS().MkdirAll("/data", 0o700)
	if err == nil {
		c.cores[index], err = OpenCore(CoreOptions{
			NodeID: node.ID(), Location: c.initial.Nodes[index].Location, Topology: c.initial, Runtime: process, Network: process,
			FS: process.FS(), Directory: "/data", Positions: &c.positions[index], ResidentBytes: 1 << 20, Shards: shardserver.Options{Cache: store.NewCache(1 << 20), Deterministic: true},
			// The simulated disk copies a whole file at each sync.
			ReplicaTuning: replica.Tuning{SegmentBytes: 64 << 10},
		})
	}
	if err != nil {
		c.t.Fatal(err)
	}
}

// DeliverReply implements routing.Sink. The token is the true time of the call.
func (c *simulatedCluster) DeliverReply(sendTime uint64, status routing.Status, payload []byte) {
	response := &meridianv1.Response{}
	if status != routing.StatusAnswered || response.UnmarshalVT(payload) != nil || response.Error != nil {
		return
	}
	c.committedCount++
	if response.Timestamp < int64(sendTime)-int64(c.maxTimestampLag) || response.Timestamp > c.WallTime()+int64(time.Second) {
		c.t.Fatalf("at %v a timestamp is %v from the true time", c.Now(), time.Duration(response.Timestamp-c.WallTime()))
	}
}

// runMints sends mints, most of them across two shards, to the first node for duration. It returns how many committed.
func (c *simulatedCluster) runMints(duration time.Duration) int {
	var compiler command.Compiler
	previousCount := c.committedCount
	for endTime := c.Now() + duration; c.Now() < endTime; c.RunFor(50 * time.Millisecond) {
		actor := 1 + c.Random().Uint64N(100)
		request := client.NewTransaction(client.Party{Account: actor}, "grant").MintMoney(actor+1, 1, 1).Request()
		request.GetAction().RequestId = fmt.Appendf(nil, "%016x", c.Random().Uint64())
		compiled, failure := compiler.Compile(request, "")
		if failure != nil {
			c.t.Fatal(failure)
		}
		c.cores[0].Router().Submit([]routing.Call{{
			Slot: compiled.Slot, Class: routing.ClassInteractive, Payload: compiled.Append(nil),
			Deadline: c.nodes[0].Process().MonotonicTime() + time.Second, Sink: c, Token: uint64(c.WallTime()),
		}})
	}
	return c.committedCount - previousCount
}

func (c *simulatedCluster) requireCommits(phase string) {
	if c.runMints(8*time.Second) < 50 {
		c.t.Fatalf("%s: fewer than 50 of 160 mints committed", phase)
	}
}

func (c *simulatedCluster) collectWarnings() string {
	var status *meridianv1.ClusterStatus
	c.cores[0].Agent().CollectStatus(func(collected *meridianv1.ClusterStatus) { status = collected })
	c.RunUntil(func() bool { return status != nil }, time.Minute)
	return strings.Join(listUsageWarnings(status.Nodes), "\n")
}

func TestMinorityOfWrongClocksMovesNoTimestamp(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, nodeCount := range []int{3, 5} {
		for _, offset := range []time.Duration{year, -year, 5 * time.Second, -5 * time.Second} {
			t.Run(fmt.Sprint(nodeCount, offset), func(t *testing.T) {
				c, wrongCount := newSimulatedCluster(t, nodeCount), nodeCount/2
				jumpClocks := func(offset time.Duration) {
					for _, node := range c.nodes[:wrongCount] {
						node.JumpClock(offset)
					}
				}
				jumpClocks(offset)
				for index := range nodeCount {
					c.startNode(index)
				}
				c.requireCommits("wrong from the start")
				warnings := c.collectWarnings()
				if !strings.Contains(warnings, "clock of node 1 ") || strings.Count(warnings, "clock of node") != wrongCount || strings.Contains(warnings, "ahead") != (offset > 0) {
					t.Errorf("warnings %q, expected one for each of the first %d nodes", warnings, wrongCount)
				}
				jumpClocks(-offset)
				if c.requireCommits("corrected"); c.collectWarnings() != "" {
					t.Errorf("warnings %q with correct clocks", c.collectWarnings())
				}
				jumpClocks(offset)
				c.requireCommits("after a jump")
				for _, node := range c.nodes {
					node.Kill()
				}
				c.RunFor(time.Hour)
				// The last node decides the median, and starts late.
				for index := range nodeCount - 1 {
					c.startNode(index)
				}
				// Timestamps follow the lower bound, which is the wrong clock's if that is behind.
				c.maxTimestampLag += max(0, -offset)
				c.requireCommits("while no majority of the clocks agrees")
				if warnings := c.collectWarnings(); !strings.Contains(warnings, "know the cluster's time only within") || strings.Contains(warnings, "accept-clock-step") {
					t.Errorf("warnings %q, expected an uncertain time without a pending step", warnings)
				}
				c.startNode(nodeCount - 1)
				c.runMints(3 * time.Second)
				c.maxTimestampLag = time.Second
				c.requireCommits("after a restart of all nodes")
			})
		}
	}
}
