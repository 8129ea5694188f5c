package topology

import (
	"errors"
	"log/slog"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// newMergePlanner returns the planner of the second version of a cluster with three placed shards.
func newMergePlanner() (*planner, State) {
	first := buildInitialState(&meridianv1.ClusterSettings{ReplicaCount: 3, InitialShardCount: 3}, nil, nil)
	for _, shard := range first.Shards() {
		shard.Placement = []uint32{1, 2, 3}
	}
	return &planner{draft: newDraft(first), loads: newLoadTracker(Tuning{TickInterval: 1}), logger: slog.New(slog.DiscardHandler), mergeID: 7}, first
}

func TestMergeRequestsAreIdempotentAndNameTheirObstacle(t *testing.T) {
	p, _ := newMergePlanner()
	expect := func(request *meridianv1.MergeRequest, expectedID uint32, expectedError string, isRetryable bool) {
		t.Helper()
		id, err := p.requestMerge(request)
		if id != expectedID || (err == nil) != (expectedError == "") || err != nil && !strings.Contains(err.Error(), expectedError) || errors.As(err, new(retryableError)) != isRetryable {
			t.Fatalf("request %v: shard %d and error %v, expected %d and %q", request, id, err, expectedID, expectedError)
		}
	}
	merge, cancel := &meridianv1.MergeRequest{Lower: 1, Upper: 2}, &meridianv1.MergeRequest{Lower: 1, Upper: 2, Cancel: true}
	p.ActiveVersion = uint32(clusterversion.Version5)
	expect(merge, 0, "finalize-upgrade", false)
	p.ActiveVersion = uint32(clusterversion.Version6)
	expect(nil, 0, "shard 0 does not exist", false)
	expect(&meridianv1.MergeRequest{Lower: 3, Upper: topologyGroupID}, 0, "does not exist", false)
	expect(&meridianv1.MergeRequest{Lower: 1, Upper: 3}, 0, "expected neighbors", false)
	expect(&meridianv1.MergeRequest{Lower: 2, Upper: 1}, 0, "expected neighbors", false)
	expect(merge, 0, "", false)
	expect(cancel, 0, "", false)
	expect(&meridianv1.MergeRequest{Lower: 1, Upper: 2}, 0, "", false)
	expect(merge, 0, "", false)
	expect(&meridianv1.MergeRequest{Lower: 2, Upper: 3}, 0, "are being merged", true)
	p.startMerge(p.FindGroup(1), p.FindGroup(2))
	expect(cancel, 0, "cannot be cancelled", false)
	if _, err := p.startSplit(3, p.FindGroup(3).LastSlot); !errors.As(err, new(retryableError)) {
		t.Fatalf("a split during a merge has the error %v, expected a retryable one", err)
	}
	p.applyMerge(p.FindGroup(2), 50, 60)
	expect(merge, 4, "", false)
	expect(&meridianv1.MergeRequest{Lower: 2, Upper: 3}, 0, "shard 2 was merged into shard 4", false)
}

func TestNodeThatMissedAMergeDropsItsParentsAndWitnessesTheirEnd(t *testing.T) {
	p, first := newMergePlanner()
	p.planMerge(1, 2, false, "test")
	p.startMerge(p.FindGroup(1), p.FindGroup(2))
	p.applyMerge(p.FindGroup(2), 50, 60)
	updated := first.merge(p.GetChanges(first.Version))
	if ranges := updated.BuildSlotMap().Ranges; len(ranges) != 2 || ranges[0].Shard != 4 || updated.getNextShardID() != 5 || len(first.Shards()) != 3 {
		t.Fatalf("slot ranges %v, expected those of the shards 4 and 3, and an unchanged earlier version", ranges)
	}
	if lower, upper := updated.getRecordedIndex(1), updated.getRecordedIndex(2); lower != 50 || upper != 60 {
		t.Fatalf("the recorded indexes of the parents are %d and %d, expected those of their freezes, 50 and 60", lower, upper)
	}
}

func TestRetriedMergeRequestDoesNotUndoACancellation(t *testing.T) {
	p, first := newMergePlanner()
	p.ActiveVersion = uint32(clusterversion.Version6)
	for _, request := range []*meridianv1.MergeRequest{{Lower: 1, Upper: 2}, {Lower: 1, Upper: 2, Cancel: true}} {
		if _, err := p.requestMerge(request); err != nil {
			t.Fatal(err)
		}
	}
	_, err := p.requestMerge(&meridianv1.MergeRequest{Lower: 1, Upper: 2, SinceVersion: first.Version})
	if err == nil || !strings.Contains(err.Error(), "was cancelled") || errors.As(err, new(retryableError)) || p.IsMerging(2) {
		t.Fatalf("the retry has the error %v, expected a final one and no plan", err)
	}
	if _, err := p.requestMerge(&meridianv1.MergeRequest{Lower: 1, Upper: 2, SinceVersion: p.Version}); err != nil || !p.IsMerging(2) {
		t.Fatalf("the retry of a command from after the cancellation has the error %v, expected a plan", err)
	}
}

func TestStatusNamesTheErrorOfAMerge(t *testing.T) {
	p, _ := newMergePlanner()
	p.planMerge(1, 2, true, "")
	p.FindGroup(2).Merge.Merged = &meridianv1.GroupRecord{Id: 4}
	reports := map[uint32]*meridianv1.NodeReport{3: {Replicas: []*meridianv1.ReplicaReport{{Group: 1, FrozenIndex: 9, MergeError: "permission denied"}}}}
	b := statusBuilder{state: p.State, reports: reports, status: &meridianv1.ClusterStatus{}}
	if b.addPlacementWarnings(); !strings.Contains(strings.Join(b.status.Warnings, "\n"), "node 3 to prepare the files of shard 1, which has failed (permission denied)") {
		t.Fatalf("warnings %q, expected the error of node 3", b.status.Warnings)
	}
}

func TestMergedShardCountsAsCreated(t *testing.T) {
	p, _ := newMergePlanner()
	p.planMerge(1, 2, false, "")
	p.startMerge(p.FindGroup(1), p.FindGroup(2))
	if p.HasCreatedShard(4) {
		t.Fatal("the planned shard 4 counts as created")
	}
	if p.applyMerge(p.FindGroup(2), 50, 60); !p.HasCreatedShard(2) || !p.HasCreatedShard(4) {
		t.Fatal("shard 2 or its successor 4 does not count as created")
	}
}

// startPreparedMerge requests a merge whose replicas are prepared at once. onProposal receives whether the proposer has cached it.
func (c *testCluster) startPreparedMerge(onProposal func(isCached bool)) {
	for _, node := range c.nodes {
		options, preparedIDs := &node.agent.options, map[uint32]uint64{}
		options.PrepareMerge = func(shard command.ShardID, mergeID uint64, _ bool) { preparedIDs[uint32(shard)] = mergeID }
		options.MeasureLoad = func(report *meridianv1.NodeReport) {
			for _, replica := range report.Replicas {
				replica.PreparedMerge = preparedIDs[replica.Group]
			}
		}
		options.ProposeMerge = func(command.ShardID, Merge, []byte) { onProposal(node.hasCachedMerge()) }
	}
	body := &meridianv1.TopologyRequest_MergeShards{MergeShards: &meridianv1.MergeRequest{Lower: 1, Upper: 2}}
	if _, err := c.sendRequest(0, &meridianv1.TopologyRequest{Body: body}); err != nil {
		c.t.Fatal(err)
	}
	if !c.RunUntil(func() bool { return c.findAgent().State().hasStartedMerge() }, time.Minute) {
		c.t.Fatal("the merge has not started")
	}
}

func (n *testNode) hasCachedMerge() bool {
	cached, _ := ReadCache(n.Disk().Files(), n.agent.options.CachePath, n.initial, n.agent.options.Logger)
	return cached.hasStartedMerge()
}

func TestStartedMergeIsCachedWithoutDelay(t *testing.T) {
	c := startTestCluster(t, 3, 2, 3)
	c.waitUntilSettled(time.Minute)
	c.RunFor(5 * time.Second)
	c.startPreparedMerge(func(bool) {})
	if c.RunFor(50 * time.Millisecond); !c.nodes[3].hasCachedMerge() {
		t.Fatal("node 3 has not cached the started merge")
	}
}

func TestMergeIsProposedOnlyOnceItIsCached(t *testing.T) {
	c := startTestCluster(t, 3, 2, 3)
	c.waitUntilSettled(time.Minute)
	writeError, proposalCount := error(syscall.ENOSPC), 0
	for _, node := range c.nodes {
		node.agent.options.FS = errorfs.Wrap(node.agent.options.FS, errorfs.InjectorFunc(func(errorfs.Op) error { return writeError }))
	}
	c.startPreparedMerge(func(isCached bool) {
		if proposalCount++; !isCached {
			t.Error("a node proposes a merge that it has not cached")
		}
	})
	c.RunFor(3 * time.Second)
	if writeError = nil; !c.RunUntil(func() bool { return proposalCount >= 3 }, time.Minute) {
		t.Fatalf("%d proposals, expected 3", proposalCount)
	}
}

func TestMergeIsProposedAlthoughTheLeadersCannotCacheIt(t *testing.T) {
	c := startTestCluster(t, 3, 2, 3)
	c.waitUntilSettled(time.Minute)
	for _, node := range c.nodes {
		node.agent.options.FS = errorfs.Wrap(node.agent.options.FS, errorfs.InjectorFunc(func(errorfs.Op) error { return syscall.EACCES }))
	}
	proposalCount := 0
	c.startPreparedMerge(func(bool) { proposalCount++ })
	if !c.RunUntil(func() bool { return proposalCount >= 3 }, 10*time.Second) {
		t.Fatalf("%d proposals, expected 3", proposalCount)
	}
}
