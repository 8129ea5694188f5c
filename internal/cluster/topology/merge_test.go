package topology

import (
	"errors"
	"log/slog"
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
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
