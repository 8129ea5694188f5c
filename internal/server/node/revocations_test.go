package node_test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

func (c *testCluster) createOperator() (id, path string) {
	path = filepath.Join(c.t.TempDir(), "second.json")
	return strings.Fields(c.expectOutput("Wrote credential", "credential", "create", "second", "--role", "operator", "--output", path))[2], path
}

// To the others, a node whose connections are reset looks like one that has exited.
func TestRevocationWaitsForANodeThatRefusesConnections(t *testing.T) {
	const silenceTimeout = 2 * time.Second
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	id, _ := c.createOperator()
	c.check(c.Nodes()[2].Kill())
	startTime := time.Now()
	c.expectOutput(id, "credential", "revoke", id)
	if elapsed := time.Since(startTime); elapsed < silenceTimeout {
		t.Fatalf("the revocation returned after %v, expected at least %v", elapsed, silenceTimeout)
	}
}

func TestIsolatedNodeRefusesARevokedOperator(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	id, path := c.createOperator()
	credentials, err := client.LoadCredentials(path)
	c.check(err)
	clusterStatus, err := c.GetStatus(c.ctx)
	c.check(err)
	isolated := c.FindNode(clusterStatus, 3)
	c.check(isolated.Stop())
	c.expectOutput(id, "credential", "revoke", id)
	// A cut of the peer links would leave it the topology from its seeds' client ports.
	for _, other := range []uint32{1, 2} {
		c.check(c.FindNode(clusterStatus, other).Stop())
	}
	c.check(isolated.Restart())
	for _, err := isolated.GetStatus(c.ctx); err != nil; _, err = isolated.GetStatus(c.ctx) {
		c.check(c.ctx.Err())
		time.Sleep(10 * time.Millisecond)
	}
	connection, err := credentials.DialGRPC(isolated.ClientAddress)
	c.check(err)
	defer connection.Close()
	backups, results := meridianv1.NewBackupsClient(connection), map[string]error{}
	_, results["ConfirmDisk"] = meridianv1.NewAdminClient(connection).ConfirmDisk(c.ctx, &meridianv1.ConfirmDiskRequest{Node: 3})
	_, results["ListCredentials"] = meridianv1.NewCredentialsClient(connection).ListCredentials(c.ctx, &meridianv1.ListCredentialsRequest{})
	_, results["RetainLogs"] = backups.RetainLogs(c.ctx, &meridianv1.RetainLogsRequest{})
	_, results["ReadLog"] = backups.ReadLog(c.ctx, &meridianv1.ReadLogRequest{Shard: 1, AfterIndex: 1, LastIndex: 2})
	_, results["GetLogPosition"] = backups.GetLogPosition(c.ctx, &meridianv1.GetLogPositionRequest{Shard: 1})
	_, results["SealShard"] = backups.SealShard(c.ctx, &meridianv1.SealShardRequest{Shard: 1})
	stream, err := backups.BackUpShard(c.ctx)
	c.check(err)
	c.check(stream.CloseSend())
	_, results["BackUpShard"] = stream.Recv()
	for method, err := range results {
		if status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), "revocation") {
			t.Errorf("%s: error %v, expected a refusal for lack of the revocations", method, err)
		}
	}
}
