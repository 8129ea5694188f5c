package node_test

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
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

// The two nodes see the same as if the others had been destroyed before the revocation, when an operator needs these calls.
func TestLimitNodesThatAreCutOffTogetherAcceptARevokedOperator(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 5, ShardCount: 1})
	id, path := c.createOperator()
	credentials, err := client.LoadCredentials(path)
	c.check(err)
	clusterStatus, err := c.WaitUntilSettled(c.ctx)
	c.check(err)
	// Each group lacks one of the two, so they hold no majority.
	var cutOff []*localcluster.Node
	for _, group := range []*meridianv1.GroupStatus{clusterStatus.Shards[0], clusterStatus.TopologyGroup} {
		index := slices.IndexFunc(clusterStatus.Nodes, func(node *meridianv1.NodeStatus) bool {
			return !slices.Contains(cutOff, c.FindNode(clusterStatus, node.Id)) &&
				!slices.ContainsFunc(group.Replicas, func(replica *meridianv1.ReplicaStatus) bool { return replica.Node == node.Id })
		})
		cutOff = append(cutOff, c.FindNode(clusterStatus, clusterStatus.Nodes[index].Id))
	}
	others := slices.DeleteFunc(slices.Clone(c.Nodes()), func(node *localcluster.Node) bool { return slices.Contains(cutOff, node) })
	for _, node := range cutOff {
		c.check(node.Stop())
	}
	for {
		if _, err := c.runCommand("credential", "revoke", id, "--address", others[0].ClientAddress); err == nil {
			break
		}
		c.check(c.ctx.Err())
	}
	for _, node := range others {
		c.check(node.Kill())
	}
	for _, node := range cutOff {
		c.check(node.Restart())
	}
	connection, err := credentials.DialGRPC(cutOff[0].ClientAddress)
	c.check(err)
	defer connection.Close()
	for ; ; time.Sleep(10 * time.Millisecond) {
		_, err = meridianv1.NewCredentialsClient(connection).ListCredentials(c.ctx, &meridianv1.ListCredentialsRequest{AllowStale: true})
		if c.check(c.ctx.Err()); status.Code(err) != codes.Unavailable {
			break
		}
	}
	var violation error
	if err == nil {
		violation = errors.New("a revoked operator has listed the credentials")
	}
	knownissue.ExpectFailure(t, violation)
}
