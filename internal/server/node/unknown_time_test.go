package node_test

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

func TestNodeWithoutTheTimeJudgesNoExpiry(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	credentials, err := c.LoadCredentials("operator")
	c.check(err)
	dial := func() *grpc.ClientConn {
		connection, err := credentials.DialGRPC(c.Nodes()[0].ClientAddress)
		c.check(err)
		t.Cleanup(func() { connection.Close() })
		return connection
	}
	temporary := &meridianv1.Credential{Name: "temporary", Role: meridianv1.Role_ROLE_READER, ExpireTime: time.Now().Add(time.Hour).UnixNano()}
	created, err := meridianv1.NewCredentialsClient(dial()).CreateCredential(c.ctx, temporary)
	c.check(err)
	for _, node := range c.Nodes() {
		c.check(node.Kill())
	}
	c.check(c.Nodes()[0].Restart())
	requireUnknownTime := func(_ any, err error) {
		t.Helper()
		if status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), "does not know the cluster's time") {
			t.Errorf("error %v, expected Unavailable for the unknown time", err)
		}
	}
	waitForNode, operator := grpc.WaitForReady(true), dial()
	_, err = meridianv1.NewClusterClient(operator).GetStatus(c.ctx, &meridianv1.GetStatusRequest{}, waitForNode)
	c.check(err)
	requireUnknownTime(meridianv1.NewCredentialsClient(operator).CreateCredential(c.ctx, temporary))
	requireUnknownTime(meridianv1.NewAdminClient(operator).CreateJoinToken(c.ctx, &meridianv1.CreateJoinTokenRequest{LifetimeSeconds: 60}))
	requireUnknownTime(meridianv1.NewAdminClient(operator).RecordBackup(c.ctx, &meridianv1.RecordBackupRequest{}))
	credentials.Token = created.Token
	reader := meridianv1.NewClusterClient(dial())
	requireUnknownTime(reader.GetStatus(c.ctx, &meridianv1.GetStatusRequest{}, waitForNode))

	c.check(c.Nodes()[1].Restart())
	for {
		if _, err = reader.GetStatus(c.ctx, &meridianv1.GetStatusRequest{}); status.Code(err) != codes.Unavailable {
			break
		}
		time.Sleep(10 * time.Millisecond)
	}
	c.check(err)
}
