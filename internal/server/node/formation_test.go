package node_test

import (
	"strings"
	"testing"

	"google.golang.org/grpc"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

func TestFirstNodeAcceptsChangesAfterAJoinThroughAnotherNode(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	first := c.restartImageAlone()
	c.joinThrough(first.ClientAddress)
	clusterStatus, err := c.WaitUntil(c.ctx, func(status *meridianv1.ClusterStatus) bool { return len(status.Nodes) == 2 })
	c.check(err)
	c.check(first.Kill())
	c.check(first.DeletePosition())
	c.check(first.Restart())
	credentials, err := c.LoadCredentials("operator")
	c.check(err)
	connection, err := credentials.DialGRPC(first.ClientAddress)
	c.check(err)
	defer connection.Close()
	admin := meridianv1.NewAdminClient(connection)
	token, err := admin.CreateJoinToken(c.ctx, &meridianv1.CreateJoinTokenRequest{LifetimeSeconds: 600}, grpc.WaitForReady(true))
	c.check(err)
	if _, err := admin.RecordBackup(c.ctx, &meridianv1.RecordBackupRequest{}); err == nil || !strings.Contains(err.Error(), "changes nothing until") {
		t.Fatalf("RecordBackup returned %v before the join, expected a refusal", err)
	}

	// The joining node never starts, so the topology group keeps its single voter.
	second, err := auth.DialSeed(clusterStatus.Nodes[1].Location.ClientAddress, token.Token)
	c.check(err)
	defer second.Close()
	location := &meridianv1.NodeLocation{PeerAddress: c.reserveAddress(), ClientAddress: c.reserveAddress(), Machine: "third", Rack: "third"}
	c.waitUntil(func(*meridianv1.ClusterStatus) bool {
		_, err := meridianv1.NewMembershipClient(second).Join(c.ctx, &meridianv1.JoinRequest{Location: location, JoinKey: 1, Binary: topology.DescribeBinary("")})
		return err == nil
	})
	_, err = admin.RecordBackup(c.ctx, &meridianv1.RecordBackupRequest{})
	c.check(err)
}

func TestImageRefusesChangesAfterAJoinTokenAndARestart(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	first := c.restartImageAlone()
	credentials, err := c.LoadCredentials("operator")
	c.check(err)
	dialAdmin := func() meridianv1.AdminClient {
		connection, err := credentials.DialGRPC(first.ClientAddress)
		c.check(err)
		t.Cleanup(func() { connection.Close() })
		return meridianv1.NewAdminClient(connection)
	}
	_, err = dialAdmin().CreateJoinToken(c.ctx, &meridianv1.CreateJoinTokenRequest{LifetimeSeconds: 600}, grpc.WaitForReady(true))
	c.check(err)
	c.check(first.Stop())
	c.check(first.Restart())
	_, err = dialAdmin().RecordBackup(c.ctx, &meridianv1.RecordBackupRequest{}, grpc.WaitForReady(true))
	if err == nil || !strings.Contains(err.Error(), "changes nothing until") {
		t.Fatalf("RecordBackup returned %v, expected a refusal", err)
	}
}
