package backup_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

// sealShard asks each node in turn, until the leader of shard reports it as sealed.
func (c *testCluster) sealShard(shard uint32) {
	credentials, err := c.LoadCredentials("operator")
	requireNoError(c.t, err)
	for index := 0; ; index++ {
		connection, err := credentials.DialGRPC(c.Addresses()[index%len(c.Addresses())])
		requireNoError(c.t, err)
		response, err := meridianv1.NewBackupsClient(connection).SealShard(c.ctx, &meridianv1.SealShardRequest{Shard: shard})
		requireNoError(c.t, connection.Close())
		if response.GetSealed() {
			return
		}
		if c.ctx.Err() != nil {
			c.t.Fatalf("shard %d is not sealed: %v", shard, err)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func TestStatusDistinguishesAPartialSeal(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 2})
	requireSealStatus := func(expectedSummary string, expectedShards ...uint32) (clusterID string) {
		t.Helper()
		if output := c.run("status"); !strings.Contains(output, expectedSummary) || strings.Contains(output, "repeat `meridian seal`") != (len(expectedShards) > 0) {
			t.Fatalf("the status is %q, expected %q and a warning only for the shards %v", output, expectedSummary, expectedShards)
		}
		status, err := c.GetStatus(c.ctx)
		requireNoError(t, err)
		if !status.Sealed || !slices.Equal(status.UnsealedShards, expectedShards) {
			t.Fatalf("sealed is %v and unsealed_shards %v, expected true and %v", status.Sealed, status.UnsealedShards, expectedShards)
		}
		return status.ClusterId
	}
	c.sealShard(1)
	c.run("seal", "--cluster-id", requireSealStatus("only partly sealed", 2))
	requireSealStatus("SEALED and commits no more actions")
}
