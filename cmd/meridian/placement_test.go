package main

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

func TestOperatorOrdersTheSitesPausesMovesAndChangesTheReplicaCount(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{NodeCount: 5, RackCount: 5, ShardCount: 3, Sites: []string{"east", "west", "north"}})
	run := func(arguments ...string) (string, error) {
		var output strings.Builder
		root := newRootCommand()
		root.SetOut(&output)
		root.SetErr(&output)
		root.SetArgs(append(arguments, "--cluster-dir", cluster.Directory()))
		err := root.ExecuteContext(t.Context())
		return output.String(), err
	}
	for _, step := range []struct {
		command, expectedSite, expectedText string
		expectedReplicaCount                int
	}{
		{"leader-sites west,east", "west", "LATEST CHANGE", 3},
		{"pause", "west", "run `meridian placement resume`", 3},
		{"leader-sites north", "west", "first healthy site of north", 3},
		{"replicas 5", "west", "A shard has 5 replicas", 5},
		{"resume", "north", "Placement follows the load.", 5},
		{"replicas 3", "north", "A shard has 3 replicas", 3},
	} {
		if output, err := run(append([]string{"placement"}, strings.Fields(step.command)...)...); err != nil {
			t.Fatalf("placement %s: %v: %s", step.command, err, output)
		}
		waitForPlacement(t, cluster, step.expectedSite, step.expectedReplicaCount)
		if output, err := run("status"); err != nil || !strings.Contains(output, step.expectedText) {
			t.Fatalf("status after placement %s has error %v and no %q: %s", step.command, err, step.expectedText, output)
		}
	}
	for command, expected := range map[string]string{
		"replicas 4": "expected 3 or 5", "replicas many": "expected 3 or 5", "leader-sites south": `"south" has no active node`,
		"leader-sites east east": "listed twice", "split-rate fast": "expected a number",
	} {
		if _, err := run(append([]string{"placement"}, strings.Fields(command)...)...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("placement %s: error %v, expected one with %q", command, err, expected)
		}
	}
}

// waitForPlacement waits until every shard has replicaCount voters and a leader in site, and no site has a majority of one.
func waitForPlacement(t *testing.T, cluster *localcluster.Cluster, site string, replicaCount int) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	_, err := cluster.WaitUntil(ctx, func(status *meridianv1.ClusterStatus) bool {
		return status.Settled && !strings.Contains(strings.Join(status.Warnings, ""), "the loss of site") &&
			!slices.ContainsFunc(status.Shards, func(shard *meridianv1.GroupStatus) bool {
				return len(shard.Replicas) != replicaCount || status.Nodes[shard.Leader-1].Location.Site != site
			})
	})
	if err != nil {
		t.Fatalf("wait for %d replicas and leaders in site %s: %v", replicaCount, site, err)
	}
}
