package node_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/base/clusterdir"
	"github.com/dovetailforge/meridian/internal/server/auth"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

func hasNodeCount(count int) func(*meridianv1.ClusterStatus) bool {
	return func(status *meridianv1.ClusterStatus) bool { return len(status.Nodes) == count }
}

func (c *testCluster) waitForLog(node *localcluster.Node, expected string) {
	c.t.Helper()
	for ; c.ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if log, _ := os.ReadFile(node.LogPath); strings.Contains(string(log), expected) {
			return
		}
	}
	c.expectInLog(node, expected)
}

func (c *testCluster) expectOnlyIdentity(first *localcluster.Node) {
	c.t.Helper()
	entries, err := os.ReadDir(first.DataDirectory)
	c.check(err)
	if slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return entry.Name() != "identity" && entry.Name() != "lock" }) {
		c.t.Fatalf("the first node has the files %v, expected only those of init", entries)
	}
}

// Until the second new node starts, this is also the first start of a cluster whose first machine has rebooted since init.
func TestUnreachableImageDoesNotCreateTheSameClusterAgain(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	_, err := c.ledger.Call(c.ctx, client.NewTransaction(client.Party{Account: 1}, "grant").MintMoney(1, currency, 100).Request())
	c.check(err)
	shopPath := filepath.Join(t.TempDir(), "shop.json")
	c.expectOutput("Wrote credential", "credential", "create", "shop", "--role", "reader", "--output", shopPath)
	realID := c.waitForStatus(c.Nodes()[1].ClientAddress, (*meridianv1.ClusterStatus).GetAvailable).FormationId

	first := c.restartImageAlone()
	c.waitForStatus(first.ClientAddress, hasNodeCount(1))
	// The first token may have expired.
	c.check(os.WriteFile(clusterdir.GetJoinTokenPath(c.Directory()), []byte(c.expectOutput(auth.JoinTokenPrefix, "node", "join-token")), 0o600))
	c.startNewNode("added1", first.ClientAddress)
	if status := c.waitForStatus(first.ClientAddress, hasNodeCount(2)); status.FormationId != "" || status.TopologyGroup.Leader != 0 {
		t.Fatalf("status %v, expected no formation from the image and one node", status)
	}
	c.expectOnlyIdentity(first)
	c.startNewNode("added2", first.ClientAddress)
	if secondID := c.waitForStatus(first.ClientAddress, (*meridianv1.ClusterStatus).GetAvailable).FormationId; secondID == realID || secondID == "" {
		t.Fatalf("the second cluster has the formation ID %q, and the real one %q", secondID, realID)
	}

	// Neither a client of the real cluster nor a credentials file that it has issued accepts the second one.
	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	if balance, err := c.ledger.GetBalance(ctx, 1, currency); err == nil {
		t.Fatalf("the client read the balance %d from the second cluster", balance)
	}
	if output, err := c.runCommand("status", "--credentials", shopPath, "--address", first.ClientAddress); err == nil || !strings.Contains(output, wire.ErrOtherFormation.Error()) {
		t.Fatalf("error %v and output %q, expected a refusal of the second cluster", err, output)
	}

	// The real nodes 2 and 3 have the IDs of the new nodes, and dial the second cluster's node 1.
	c.check(errors.Join(c.Nodes()[1].Restart(), c.Nodes()[2].Restart()))
	if balance, err := c.ledger.GetBalance(c.ctx, 1, currency); err != nil || balance != 100 {
		t.Fatalf("balance %d and error %v, expected 100", balance, err)
	}
	if status := c.waitForStatus(c.Nodes()[1].ClientAddress, (*meridianv1.ClusterStatus).GetAvailable); status.FormationId != realID || status.Nodes[0].Live {
		t.Fatalf("status %v, expected formation %s without node 1", status, realID)
	}
	c.waitForLog(first, "refused a node of a second cluster")
	c.check(c.CheckProcesses())
}

func TestLimitCredentialsOfInitAcceptASecondCluster(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	realID := c.waitForStatus(c.Nodes()[1].ClientAddress, (*meridianv1.ClusterStatus).GetAvailable).FormationId
	first := c.restartImageAlone()
	c.waitForStatus(first.ClientAddress, hasNodeCount(1))
	c.startNewNode("added1", first.ClientAddress)
	c.startNewNode("added2", first.ClientAddress)
	var violation error
	if secondID := c.waitForStatus(first.ClientAddress, (*meridianv1.ClusterStatus).GetAvailable).FormationId; secondID != realID {
		violation = fmt.Errorf("the operator's file of init, for the formation %s, has read the status of the available formation %s", realID, secondID)
	}
	knownissue.ExpectFailure(t, violation)
}

func TestImageRefusesChangesAndKeepsNoJoinToken(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	first := c.restartImageAlone()
	credentials, err := c.LoadCredentials("operator")
	c.check(err)
	connection, err := credentials.DialGRPC(first.ClientAddress)
	c.check(err)
	defer connection.Close()
	admin := meridianv1.NewAdminClient(connection)
	_, err = admin.CreateJoinToken(c.ctx, &meridianv1.CreateJoinTokenRequest{LifetimeSeconds: 600}, grpc.WaitForReady(true))
	c.check(err)
	if _, err = admin.RecordBackup(c.ctx, &meridianv1.RecordBackupRequest{}); err == nil || !strings.Contains(err.Error(), "changes nothing until") {
		t.Fatalf("RecordBackup returned %v, expected a refusal", err)
	}
	c.check(first.Stop())
	c.expectOnlyIdentity(first)
}

// The first node forms the cluster while its other voters are paused. All three then lose power before those have an identity.
func TestFormationSurvivesAPowerLossBeforeTheJoinsAreAnswered(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	first, others := c.restartImageAlone(), c.Nodes()[1:]
	c.waitForStatus(first.ClientAddress, hasNodeCount(1))
	c.check(errors.Join(others[0].Wipe(), others[1].Wipe(), os.Remove(others[0].LogPath), others[0].Restart()))
	c.waitForLog(others[0], "node started; it waits")
	c.check(others[1].Restart())
	c.waitForStatus(first.ClientAddress, hasNodeCount(3))
	c.check(errors.Join(others[0].Pause(), others[1].Pause()))
	// On a machine that stalls for seconds, a join may end first.
	c.waitForStatus(first.ClientAddress, func(status *meridianv1.ClusterStatus) bool { return status.FormationId != "" || len(status.Nodes) < 3 })
	for _, node := range c.Nodes() {
		c.check(errors.Join(node.Kill(), node.DeletePosition()))
	}
	for _, node := range c.Nodes() {
		c.check(node.Restart())
	}
	if status, err := c.WaitUntilSettled(c.ctx); err != nil || len(status.Nodes) != 3 || status.Nodes[2].Id != 3 {
		t.Fatalf("status %v and error %v, expected the nodes 1 to 3", status, err)
	}
}

func TestJoinSkipsASeedOfAnotherCluster(t *testing.T) {
	c, other := startCluster(t, localcluster.Options{ShardCount: 1}), startCluster(t, localcluster.Options{ShardCount: 1})
	if id := c.joinThrough(other.Nodes()[0].ClientAddress + "," + c.Nodes()[0].ClientAddress); id != 4 {
		t.Fatalf("the new node has ID %d, expected 4", id)
	}
}
