package backup_test

import (
	"context"
	"errors"
	"math"
	"strings"
	"syscall"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

// killFollowers kills all nodes but the first shard's leader. It returns a new connection to that, once it may lack a revocation.
func (c *testCluster) killFollowers() meridianv1.BackupsClient {
	return c.killOtherNodes(c.findFirstLeader())
}

// killOtherNodes is killFollowers for any survivor.
func (c *testCluster) killOtherNodes(survivor *localcluster.Node) meridianv1.BackupsClient {
	for _, node := range c.Nodes() {
		if node != survivor {
			requireNoError(c.t, node.Kill())
		}
	}
	credentials, err := c.LoadCredentials("operator")
	requireNoError(c.t, err)
	connection, err := credentials.DialGRPC(survivor.ClientAddress)
	requireNoError(c.t, err)
	c.t.Cleanup(func() { connection.Close() })
	c.waitUntil(func() error {
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		if _, err := meridianv1.NewCredentialsClient(connection).ListCredentials(ctx, &meridianv1.ListCredentialsRequest{}); !isRevocationRefusal(err) {
			return errors.Join(errors.New("the last node does not refuse to list the credentials"), err)
		}
		return nil
	})
	return meridianv1.NewBackupsClient(connection)
}

func isRevocationRefusal(err error) bool {
	return err != nil && strings.Contains(err.Error(), "cannot check the credential for a revocation")
}

func TestLastNodeServesTheBacklogOfARunningBackup(t *testing.T) {
	// Most of the test is the wait for a timeout.
	t.Parallel()
	old, location := startCluster(t, localcluster.Options{ShardCount: 1}), t.TempDir()
	_, err := old.WaitUntilSettled(old.ctx)
	requireNoError(t, err)
	follower := old.startFollower(location)
	old.waitUntilRestorable(location)
	requireNoError(t, follower.Process.Signal(syscall.SIGSTOP))
	old.mintMoney(1, 77)
	old.killFollowers()
	requireNoError(t, errors.Join(follower.Process.Signal(syscall.SIGCONT), follower.Process.Signal(syscall.SIGTERM)))
	if follower.Wait() == nil {
		t.Error("the follower succeeded although the shard has no leader")
	}
	requireNoError(t, old.Stop())
	restored, _ := restoreContinuous(t, location, "--old-cluster-dead")
	restored.assertBalance(1, 77)
}

// The node cannot tell this caller from the revoked one of TestIsolatedNodeRefusesARevokedOperator.
func TestLimitLastNodeRefusesItsLogToARestartedBackup(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	c.mintMoney(1, 77)
	_, err := c.killFollowers().ReadLog(c.ctx, &meridianv1.ReadLogRequest{Shard: 1, LastIndex: math.MaxUint64})
	if !isRevocationRefusal(err) {
		requireNoError(t, err)
	}
	knownissue.ExpectFailure(t, err)
}
