package main

import (
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

func TestMergeMovesReplicasAndExplainsItsRefusals(t *testing.T) {
	// The neighbours are on different nodes.
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 5, ShardCount: 4})
	requireRefusal := func(expected string, arguments ...string) {
		t.Helper()
		if err := cluster.RunCommand(t.Context(), arguments...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Fatalf("meridian %q: error %v, expected %q", arguments, err, expected)
		}
	}
	requireRefusal("give --shard, --to or --cancel", "merge")
	requireRefusal("expected at least 1", "merge", "--to", "0")
	requireRefusal("has only 4 shards", "merge", "--to", "5")
	requireRefusal("give its lower neighbour, 3", "merge", "--shard", "4")
	requireRefusal("no merge is in progress", "merge", "--cancel")
	requireRefusal("at least 1s", "placement", "merge-after", "0")
	requireSuccess(t, cluster.RunCommand(t.Context(), "merge", "--to", "2"))
	requireRefusal("expected one of [5 6]", "merge", "--shard", "1")
	requireSuccess(t, cluster.RunCommand(t.Context(), "status", "--wait", "2m"))

	// A merge waits while a replica is down, and can be cancelled meanwhile.
	status, err := cluster.GetStatus(t.Context())
	requireSuccess(t, err)
	stopped := cluster.FindNode(status, status.Shards[1].Placement[0])
	requireSuccess(t, stopped.Kill())
	mergeError := make(chan error, 1)
	go func() { mergeError <- cluster.RunCommand(t.Context(), "merge", "--shard", "5") }()
	_, err = cluster.WaitUntil(t.Context(), func(status *meridianv1.ClusterStatus) bool {
		return strings.Contains(strings.Join(status.Warnings, "\n"), "the merge of shards 5 and 6 waits for")
	})
	requireSuccess(t, err)
	requireSuccess(t, cluster.RunCommand(t.Context(), "merge", "--cancel"))
	if err := <-mergeError; err == nil || !strings.Contains(err.Error(), "was cancelled") {
		t.Fatalf("the cancelled merge has returned %v", err)
	}
}

func TestMergeToCountChoosesAgainAfterAConcurrentSplit(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 3, ShardCount: 2})
	splitError := make(chan error, 1)
	go func() { splitError <- cluster.RunCommand(t.Context(), "split", "--shard", "1") }()
	// The split of the lower shard is then planned, and puts its child between the two.
	_, err := cluster.WaitUntil(t.Context(), func(status *meridianv1.ClusterStatus) bool {
		return strings.Contains(status.Shards[0].LastChange.GetDescription(), "split")
	})
	requireSuccess(t, err)
	requireSuccess(t, cluster.RunCommand(t.Context(), "merge", "--to", "1"))
	requireSuccess(t, <-splitError)
	status, err := cluster.GetStatus(t.Context())
	if requireSuccess(t, err); len(status.Shards) != 1 {
		t.Fatalf("%d shards, expected 1", len(status.Shards))
	}
}
