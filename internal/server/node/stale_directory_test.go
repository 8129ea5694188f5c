package node_test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/uuid"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

// startProcess runs the binary until stop is called or the test ends.
func (c *testCluster) startProcess(arguments ...string) (_ <-chan struct{}, stop func()) {
	ctx, cancel := context.WithCancel(c.ctx)
	command, exited := exec.CommandContext(ctx, clustertest.GetBinary(c.t), arguments...), make(chan struct{})
	c.check(command.Start())
	go func() {
		_ = command.Wait()
		close(exited)
	}()
	stop = func() {
		cancel()
		<-exited
	}
	c.t.Cleanup(stop)
	return exited, stop
}

// resetToInit leaves what an image of the first node from directly after init has.
func (c *testCluster) resetToInit(first *localcluster.Node) {
	c.check(first.Kill())
	identityPath := filepath.Join(first.DataDirectory, "identity")
	encoded, err := topology.ReadFile(vfs.Default, identityPath)
	c.check(err)
	identity := &meridianv1.NodeIdentity{}
	c.check(identity.UnmarshalVT(encoded))
	var credentials []*meridianv1.Credential
	for _, record := range identity.Topology.Credentials {
		credentials = append(credentials, record.Credential)
	}
	identity.Topology.Settings.FormationId = ""
	unformed, err := topology.NewUnformedState(identity.Topology.Settings, credentials)
	c.check(err)
	identity.Topology = unformed.Topology
	encoded, err = identity.MarshalVT()
	c.check(errors.Join(err, first.Wipe(), os.Mkdir(first.DataDirectory, 0o700), topology.WriteFile(vfs.Default, identityPath, encoded)))
}

func (c *testCluster) reserveAddress() string {
	address, err := localcluster.ReserveFreeAddress()
	c.check(err)
	return address
}

// startNewNode starts a node with an empty directory on machine, and returns its client address.
func (c *testCluster) startNewNode(machine, seeds string) (address string) {
	added, address := &localcluster.Node{DataDirectory: c.t.TempDir()}, c.reserveAddress()
	c.t.Cleanup(func() { c.check(added.DeletePosition()) })
	c.startProcess("node", "--data-dir", added.DataDirectory, "--listen", address, "--peer-listen", c.reserveAddress(), "--machine", machine,
		"--join", seeds, "--join-token", filepath.Join(c.Directory(), "join-token"))
	return address
}

// joinThrough starts a node that knows only seeds, and returns the ID that it gets.
func (c *testCluster) joinThrough(seeds string) uint32 {
	address := c.startNewNode("added", seeds)
	nodes := c.waitForStatus(address, func(*meridianv1.ClusterStatus) bool { return true }).Nodes
	return nodes[slices.IndexFunc(nodes, func(node *meridianv1.NodeStatus) bool { return node.Location.GetMachine() == "added" })].Id
}

// waitForStatus returns the first status of the node at address that meets condition.
func (c *testCluster) waitForStatus(address string, condition func(*meridianv1.ClusterStatus) bool) *meridianv1.ClusterStatus {
	c.t.Helper()
	credentials, err := c.LoadCredentials("reader")
	c.check(err)
	for ; ; time.Sleep(20 * time.Millisecond) {
		connection, err := credentials.DialGRPC(address)
		c.check(err)
		clusterStatus, err := meridianv1.NewClusterClient(connection).GetStatus(c.ctx, &meridianv1.GetStatusRequest{})
		if connection.Close(); err == nil && condition(clusterStatus) {
			return clusterStatus
		}
		c.check(c.ctx.Err())
	}
}

func TestImageOfTheFirstNodeDoesNotCreateTheClusterAgain(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 4, ShardCount: 1})
	first, peerAddress := c.Nodes()[0], c.waitForStatus(c.Nodes()[0].ClientAddress, (*meridianv1.ClusterStatus).GetAvailable).Nodes[0].Location.PeerAddress
	c.resetToInit(first)
	// It has no seed, so the cluster must find it.
	c.startProcess("node", "--data-dir", first.DataDirectory, "--listen", first.ClientAddress, "--peer-listen", peerAddress)
	c.t.Cleanup(func() { c.check(first.DeletePosition()) })
	if id := c.joinThrough(first.ClientAddress); id != 5 {
		t.Fatalf("the new node has ID %d, expected 5", id)
	}
}

// restartImageAlone stops all nodes, and starts the first one from an image.
func (c *testCluster) restartImageAlone() *localcluster.Node {
	for _, node := range c.Nodes() {
		c.check(node.Kill())
	}
	first := c.Nodes()[0]
	c.resetToInit(first)
	c.check(first.Restart())
	return first
}

func TestUnreachableImageRefusesALaterJoinToken(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	token := c.expectOutput(auth.JoinTokenPrefix, "node", "join-token")
	connection, err := auth.DialSeed(c.restartImageAlone().ClientAddress, token)
	c.check(err)
	defer connection.Close()
	location := &meridianv1.NodeLocation{PeerAddress: c.reserveAddress(), ClientAddress: c.reserveAddress(), Machine: "added", Rack: "added"}
	identity, err := meridianv1.NewMembershipClient(connection).Join(c.ctx, &meridianv1.JoinRequest{Location: location, JoinKey: 1, Binary: topology.DescribeBinary("")}, grpc.WaitForReady(true))
	if !strings.Contains(status.Convert(err).Message(), "has only files from before") {
		t.Fatalf("the join got the ID %d and error %v, expected a refusal", identity.GetNode(), err)
	}
}

func TestUnreachableImageRevokesNoCredential(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	credentials, err := c.LoadCredentials("operator")
	c.check(err)
	connection, err := credentials.DialGRPC(c.Nodes()[0].ClientAddress)
	c.check(err)
	defer connection.Close()
	var list *meridianv1.CredentialList
	c.waitUntil(func(*meridianv1.ClusterStatus) bool {
		list, err = meridianv1.NewCredentialsClient(connection).ListCredentials(c.ctx, &meridianv1.ListCredentialsRequest{})
		return err == nil
	})
	revoked := list.Credentials[slices.IndexFunc(list.Credentials, func(credential *meridianv1.Credential) bool { return credential.Role == meridianv1.Role_ROLE_INSTANCE })]
	first := c.restartImageAlone()
	connection, err = credentials.DialGRPC(first.ClientAddress)
	c.check(err)
	defer connection.Close()
	expectRefusal := func() {
		t.Helper()
		_, err := meridianv1.NewCredentialsClient(connection).RevokeCredential(c.ctx, &meridianv1.RevokeCredentialRequest{Id: revoked.Id}, grpc.WaitForReady(true))
		if !strings.Contains(status.Convert(err).Message(), "changes nothing until") {
			t.Fatalf("the revocation returned %v, expected a refusal", err)
		}
	}
	expectRefusal()
	// The first token may have expired before the first start.
	_, err = meridianv1.NewAdminClient(connection).CreateJoinToken(c.ctx, &meridianv1.CreateJoinTokenRequest{LifetimeSeconds: 60})
	c.check(err)
	expectRefusal()
}

func TestRestartedNodeCommitsNothingForARevokedCredential(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1, EnableProxies: true})
	path := filepath.Join(t.TempDir(), "shop.json")
	id := strings.Fields(c.expectOutput("Wrote credential", "credential", "create", "shop", "--role", "service", "--output", path))[2]
	credentials, err := client.LoadCredentials(path)
	c.check(err)
	restarted := c.Nodes()[2]
	c.check(restarted.Stop())
	c.expectOutput(id, "credential", "revoke", id)
	// The node gets requests before it has reached any other.
	c.check(restarted.Isolate())
	c.check(restarted.Restart())
	connection, err := credentials.DialGRPC(restarted.ClientAddress)
	c.check(err)
	defer connection.Close()
	_, err = grpc_health_v1.NewHealthClient(connection).Check(c.ctx, &grpc_health_v1.HealthCheckRequest{}, grpc.WaitForReady(true))
	c.check(err)
	var minting sync.WaitGroup
	var isRefused atomic.Bool
	for count := 0; !isRefused.Load() && c.ctx.Err() == nil; count++ {
		minting.Go(func() {
			request, requestID := client.NewTransaction(client.Party{Account: 1}, "grant").MintMoney(1, currency, 1).Request(), uuid.New()
			request.GetAction().RequestId = requestID[:]
			response, err := meridianv1.NewLedgerClient(connection).Call(c.ctx, request)
			if status.Code(err) == codes.Unauthenticated || response.GetError().GetCode() == meridianv1.Code_CODE_UNAUTHENTICATED {
				isRefused.Store(true)
			}
		})
		if time.Sleep(2 * time.Millisecond); count == 10 {
			c.check(restarted.Reconnect())
		}
	}
	minting.Wait()
	c.waitUntilHealthy()
	if balance, err := c.ledger.GetBalance(c.ctx, 1, currency); err != nil || balance != 0 {
		t.Fatalf("balance %d, error %v, expected 0", balance, err)
	}
}

func TestRebootedOriginalDoesNotEvictItsRunningCopy(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	original := c.Nodes()[0]
	arguments, peerAddress := c.copyNode(original)
	c.check(original.Stop())
	copyExited, stopCopy := c.startProcess(arguments...)
	c.waitUntil(func(status *meridianv1.ClusterStatus) bool {
		return status.Nodes[0].Location.PeerAddress == peerAddress && status.FailuresTolerated == 1
	})
	c.check(original.DeletePosition())
	c.check(original.Restart())
	for original.PID() != 0 {
		select {
		case <-copyExited:
			t.Fatal("the copy has exited")
		case <-time.After(10 * time.Millisecond):
		}
	}
	c.expectInLog(original, "node 1 is already running at "+peerAddress)
	stopCopy()
	c.check(original.Restart())
	c.waitUntilHealthy()
}
