package checker_test

import (
	"slices"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

// After each change of the replica count has begun, the nodes of one site are killed. Small segments go to a redundant archive meanwhile.
func TestSitesAndARedundantArchiveKeepEveryPromiseWhileTheReplicaCountChanges(t *testing.T) {
	t.Parallel()
	cluster := startRecordedCluster(t, localcluster.Options{
		NodeCount: 6, RackCount: 6, ShardCount: 3, Sites: []string{"x", "y", "z"},
		NodeArguments: []string{"--history-segment-size=16KiB", "--archive-local-size=64KiB", "--archive-redundant", "--archive", clustertest.CreateRedundantArchive(t)},
	})
	traffic := startTraffic(t, cluster.Directory(), t.TempDir(), clustertest.GetBinary(t))
	defer traffic.stopCallers()
	for index, replicaCount := range []string{"5", "3"} {
		traffic.world.waitForAnswers(t, 500)
		requireNoError(t, cluster.runCommand(t, "placement", "replicas", replicaCount))
		siteNodes := []*localcluster.Node{cluster.Nodes()[index], cluster.Nodes()[index+3]}
		for _, node := range siteNodes {
			requireNoError(t, node.Kill())
		}
		cluster.waitForStatus(t, func(status *meridianv1.ClusterStatus) bool {
			return status.Available && !slices.ContainsFunc(status.Shards, func(shard *meridianv1.GroupStatus) bool {
				return slices.Contains(siteNodes, cluster.FindNode(status, shard.Leader))
			})
		})
		traffic.world.waitForAnswers(t, 500)
		for _, node := range siteNodes {
			requireNoError(t, node.Restart())
		}
		cluster.waitForStatus(t, (*meridianv1.ClusterStatus).GetSettled)
	}
	traffic.finish(t)
	requireNoError(t, cluster.CheckProcesses())
	requireNoViolation(t, traffic.verify(t, true))
}
