package topology

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

// newTestPlanner returns a planner to which all nodes of a new cluster have reported.
func newTestPlanner(t testing.TB, nodeCount, rackCount, shardCount, replicaCount int) *planner {
	var locations []*meridianv1.NodeLocation
	for index := range nodeCount {
		locations = append(locations, newLocation(index, rackCount))
	}
	settings := &meridianv1.ClusterSettings{ReplicaCount: uint32(replicaCount), InitialNodeCount: uint32(nodeCount), InitialShardCount: uint32(shardCount)}
	state, err := NewInitialState(settings, locations, nil)
	if err != nil {
		t.Fatal(err)
	}
	var tuning Tuning
	tuning.applyDefaults()
	p := &planner{draft: newDraft(state), observer: newObserver(tuning, 0), loads: newLoadTracker(tuning), logger: slog.New(slog.DiscardHandler)}
	p.advance()
	return p
}

// advance starts the next version, with reports that show every group as it is placed.
func (p *planner) advance() {
	p.draft = newDraft(p.State)
	reports := map[uint32]*meridianv1.NodeReport{}
	for _, node := range p.Nodes {
		reports[node.Id] = &meridianv1.NodeReport{Incarnation: 1, Location: node.Location}
	}
	for _, group := range p.Groups {
		var members []*meridianv1.MemberReport
		for _, node := range slices.Sorted(slices.Values(group.Placement)) {
			members = append(members, &meridianv1.MemberReport{ReplicaId: uint64(replica.InitialID(platform.NodeID(node))), CaughtUp: true})
		}
		for index, node := range group.Placement {
			reports[node].Replicas = append(reports[node].Replicas, &meridianv1.ReplicaReport{
				Group: group.Id, ReplicaId: uint64(replica.InitialID(platform.NodeID(node))), Leader: index == 0, Current: true, Term: 1, Members: members,
			})
		}
	}
	for id, report := range reports {
		p.observer.recordReport(id, report)
	}
	p.observer.advance(p.observer.tick+1, downTickCount)
	p.observer.startTick = -1000
}

func TestInitialPlacementIsEven(t *testing.T) {
	for _, test := range []struct{ nodeCount, rackCount, shardCount, replicaCount, maxPeerCount int }{
		{nodeCount: 3, rackCount: 3, shardCount: 1, replicaCount: 3, maxPeerCount: 2},
		{nodeCount: 7, rackCount: 7, shardCount: 20, replicaCount: 3, maxPeerCount: 6},
		{nodeCount: 10, rackCount: 5, shardCount: 24, replicaCount: 5, maxPeerCount: 4},
		{nodeCount: 48, rackCount: 3, shardCount: 192, replicaCount: 3, maxPeerCount: 2},
		{nodeCount: 100, rackCount: 10, shardCount: 100, replicaCount: 3, maxPeerCount: 6},
		{nodeCount: 1000, rackCount: 10, shardCount: 1000, replicaCount: 3, maxPeerCount: 6},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			p := newTestPlanner(t, test.nodeCount, test.rackCount, test.shardCount, test.replicaCount)
			p.plan()
			checkRacks(t, p.State, p.Groups)
			replicaCounts, leaderCounts, peers := make([]int, test.nodeCount), make([]int, test.nodeCount), map[uint32][]uint32{}
			for _, shard := range p.Shards() {
				leaderCounts[shard.Placement[0]-1]++
				for _, node := range shard.Placement {
					replicaCounts[node-1]++
					peers[node] = append(peers[node], shard.Placement...)
				}
			}
			if slices.Max(replicaCounts)-slices.Min(replicaCounts) > 1 || slices.Max(leaderCounts)-slices.Min(leaderCounts) > 1 {
				t.Fatalf("replica counts %v, leader counts %v", replicaCounts, leaderCounts)
			}
			for _, node := range slices.Sorted(maps.Keys(peers)) {
				if peerCount := len(slices.Compact(slices.Sorted(slices.Values(peers[node])))) - 1; peerCount > test.maxPeerCount {
					t.Fatalf("node %d shares shards with %d nodes", node, peerCount)
				}
			}
		})
	}
}

func TestLeadersOfNodesWithOneReplicaAreSpreadOverRacks(t *testing.T) {
	p := newTestPlanner(t, 36, 3, 12, 3)
	p.plan()
	leaderCounts := map[string]int{}
	for _, shard := range p.Shards() {
		leaderCounts[p.FindNode(shard.Placement[0]).Location.Rack]++
	}
	if !slices.Equal(slices.Collect(maps.Values(leaderCounts)), []int{4, 4, 4}) {
		t.Fatalf("leader counts %v, expected 4 in each rack", leaderCounts)
	}
}

func TestShardsAreNotPlacedInTooFewRacks(t *testing.T) {
	p := newTestPlanner(t, 6, 2, 6, 3)
	if p.plan(); len(p.Groups[0].Placement) != 0 {
		t.Fatalf("placement %v in 2 racks", p.Groups[0].Placement)
	}
}

func TestSplitsRunOneAtATimeAndMayBeRepeated(t *testing.T) {
	p := newTestPlanner(t, 3, 3, 2, 3)
	p.ActiveVersion = uint32(clusterversion.Version6)
	p.plan()
	p.advance()
	expectChild := func(shard, lastSlot, expected uint32) {
		t.Helper()
		if child, err := p.startSplit(shard, lastSlot); err != nil || child != expected {
			t.Fatalf("split of shard %d up to slot %d: child %d, error %v, expected child %d", shard, lastSlot, child, err, expected)
		}
	}
	expectChild(1, 8191, 3)
	expectChild(1, 8191, 3)
	if _, err := p.startSplit(2, 16383); !errors.As(err, new(retryableError)) {
		t.Fatalf("second split: %v, expected a retryable error", err)
	}
	split := p.findSplit(1)
	if p.plan(); p.SlotMapVersion != 1 {
		t.Fatal("the slot map changed before any node reported the child")
	}
	report := p.observer.getReport(2)
	report.Replicas = slices.Insert(report.Replicas, 2, &meridianv1.ReplicaReport{Group: 3})
	p.plan()
	if actual := p.BuildSlotMap(); actual.Version != 2 || !slices.Equal(actual.Ranges, split.SlotMap.Ranges) || actual.FindShard(4095) != 1 || actual.FindShard(4096) != 3 {
		t.Fatalf("slot map %+v, expected %+v", actual, split.SlotMap)
	}
	expectChild(1, 8191, 3)
	if _, err := p.startSplit(2, 9000); err == nil {
		t.Fatal("a split with a wrong last slot was accepted")
	}
}

func TestChangesApplyOnlyWithoutAGap(t *testing.T) {
	p := newTestPlanner(t, 3, 3, 2, 3)
	versions := []State{p.State}
	for id := range uint64(3) {
		next := newDraft(versions[id])
		next.putCredential(&meridianv1.Credential{Id: 3 - id})
		versions = append(versions, next.State)
	}
	latest := versions[3]
	for base := range versions {
		changes := latest.GetChanges(versions[base].Version)
		if len(changes.Credentials) != 3-base || len(changes.Groups) != 0 {
			t.Fatalf("changes after version %d: %v", versions[base].Version, changes)
		}
		for index, state := range versions {
			expected := latest
			if index < base {
				expected = state
			}
			if merged := state.merge(changes); !merged.EqualVT(expected.Topology) {
				t.Fatalf("version %d with the changes after version %d: %v, expected %v", state.Version, changes.BaseVersion, merged, expected)
			}
		}
	}
}

func TestEveryDamagedByteOfAFileIsDetected(t *testing.T) {
	fs, payload := vfs.NewMem(), []byte("payload")
	for offset := range fileHeaderBytes + len(payload) + fileChecksumBytes {
		if err := WriteFile(fs, "/file", payload); err != nil {
			t.Fatal(err)
		}
		if actual, err := ReadFile(fs, "/file"); err != nil || !slices.Equal(actual, payload) {
			t.Fatalf("payload %q, error %v", actual, err)
		}
		file, err := fs.OpenReadWrite("/file", vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		_, err = file.WriteAt([]byte{0xff}, int64(offset))
		if err = errors.Join(err, file.Close()); err != nil {
			t.Fatal(err)
		}
		if _, err := ReadFile(fs, "/file"); !errors.Is(err, platform.ErrCorrupt) {
			t.Fatalf("damage at offset %d: error %v", offset, err)
		}
	}
}

// BenchmarkPlan measures one tick of the controller of a settled cluster of 1,000 nodes.
func BenchmarkPlan(b *testing.B) {
	p := newTestPlanner(b, 1000, 10, 1000, 3)
	p.plan()
	p.advance()
	for b.Loop() {
		p.draft = newDraft(p.State)
		p.plan()
	}
}
