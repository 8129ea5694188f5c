package node_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	testTimeout  = 2 * time.Minute
	payerCount   = 16
	currency     = 1
	initialFunds = 1 << 40
	// Payer n is account n, and pays account n + payeeOffset.
	payeeOffset = 1000
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// testCluster is a cluster of real processes in which accounts on all shards keep paying others.
type testCluster struct {
	*localcluster.Cluster
	t      *testing.T
	ctx    context.Context
	ledger *client.Client

	paidCounts [payerCount]atomic.Int64
	isStopping atomic.Bool
	paying     sync.WaitGroup
}

func startCluster(t *testing.T, options localcluster.Options) *testCluster {
	ctx, cancel := context.WithTimeout(context.Background(), testTimeout)
	c := &testCluster{Cluster: clustertest.Start(t, options), t: t, ctx: ctx}
	credentials, err := c.LoadCredentials("service")
	c.check(err)
	c.ledger, err = client.Dial(ctx, client.Options{Credentials: credentials, RequestTimeout: testTimeout})
	c.check(err)
	t.Cleanup(func() {
		c.isStopping.Store(true)
		cancel()
		c.paying.Wait()
		c.ledger.Close()
	})
	return c
}

func (c *testCluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *testCluster) startPayments() {
	for index := range uint64(payerCount) {
		payer := client.Party{Account: index + 1}
		_, err := c.ledger.Call(c.ctx, client.NewTransaction(payer, "grant").MintMoney(payer.Account, currency, initialFunds).Request())
		c.check(err)
		c.paying.Go(func() {
			for !c.isStopping.Load() {
				_, err := c.ledger.Call(c.ctx, client.NewTransaction(payer, "payment").Pay(payer.Account, payer.Account+payeeOffset, currency, 1).Request())
				if err != nil {
					c.t.Errorf("payment from account %d: %v", payer.Account, err)
					return
				}
				c.paidCounts[index].Add(1)
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
}

// waitForPayments waits until every payer has committed a payment that it sent after this call.
func (c *testCluster) waitForPayments() {
	c.t.Helper()
	for index := range c.paidCounts {
		for expected := c.paidCounts[index].Load() + 2; c.paidCounts[index].Load() < expected; time.Sleep(time.Millisecond) {
			c.check(c.ctx.Err())
		}
	}
}

// checkBalances stops the payments and checks that each acknowledged one took effect exactly once.
func (c *testCluster) checkBalances() {
	c.t.Helper()
	c.waitForPayments()
	c.isStopping.Store(true)
	c.paying.Wait()
	for index := range uint64(payerCount) {
		paid := c.paidCounts[index].Load()
		for account, expected := range map[uint64]int64{index + 1: initialFunds - paid, index + 1 + payeeOffset: paid} {
			if balance, err := c.ledger.GetBalance(c.ctx, account, currency); err != nil || balance != expected {
				c.t.Fatalf("account %d has balance %d (error %v), expected %d", account, balance, err, expected)
			}
		}
	}
}

func (c *testCluster) waitUntil(condition func(*meridianv1.ClusterStatus) bool) {
	c.t.Helper()
	_, err := c.WaitUntil(c.ctx, condition)
	c.check(err)
}

func (c *testCluster) waitUntilHealthy() {
	c.t.Helper()
	_, err := c.WaitUntilHealthy(c.ctx)
	c.check(err)
}

func TestPaymentsContinueThroughEachFaultOfOneNode(t *testing.T) {
	c := startCluster(t, localcluster.Options{EnableProxies: true})
	c.startPayments()
	nodes := c.Nodes()
	for _, fault := range []struct{ inject, repair func() error }{
		{nodes[0].Kill, nodes[0].Restart}, {nodes[1].Pause, nodes[1].Resume}, {nodes[2].Isolate, nodes[2].Reconnect}, {nodes[0].Stop, nodes[0].Restart},
	} {
		c.check(fault.inject())
		c.waitForPayments()
		c.waitUntil(func(status *meridianv1.ClusterStatus) bool { return status.Available && status.FailuresTolerated == 0 })
		c.check(fault.repair())
		c.waitUntilHealthy()
	}
	c.checkBalances()
}

func TestClusterRecoversFromARebootOfAllNodes(t *testing.T) {
	c := startCluster(t, localcluster.Options{ReplicaCount: 5, ShardCount: 2})
	c.startPayments()
	c.waitForPayments()
	for _, node := range c.Nodes() {
		c.check(node.Kill())
		c.check(node.DeletePosition())
	}
	for _, node := range c.Nodes() {
		c.check(node.Restart())
	}
	c.waitUntilHealthy()
	c.checkBalances()
}

func TestEveryDiskCanBeReplacedInTurn(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	c.startPayments()
	for index, node := range c.Nodes() {
		c.check(node.Kill())
		c.check(node.Wipe())
		c.check(node.Restart())
		c.waitUntil(func(status *meridianv1.ClusterStatus) bool {
			return len(status.Nodes) == 3 && status.Nodes[2].Id == uint32(index+4) && status.FailuresTolerated == 1 && status.TopologyGroup.FailuresTolerated == 1
		})
	}
	c.checkBalances()
}

func TestNodeStartsWithADamagedTopologyCache(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	node := c.Nodes()[1]
	c.check(node.Stop())
	c.check(os.WriteFile(filepath.Join(node.DataDirectory, "topology"), []byte("damaged"), 0o600))
	c.check(node.Restart())
	c.waitUntilHealthy()
	status, err := node.GetStatus(c.ctx)
	if err != nil || len(status.Nodes) != 3 {
		t.Fatalf("status %v, error %v, expected 3 nodes", status, err)
	}
}

func TestClusterGrowsAndShrinksUnderLoad(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	c.startPayments()
	c.expectOutput("the new shard is 4", "split", "--to", "4")
	for _, rack := range []string{"rack1", "rack2"} {
		_, err := c.AddNode(rack)
		c.check(err)
	}
	c.waitUntil(func(status *meridianv1.ClusterStatus) bool {
		return len(status.Nodes) == 5 && status.Nodes[3].ReplicaCount == 2 && status.Nodes[4].ReplicaCount == 2
	})
	c.expectOutput("may be stopped", "node", "drain", "1")
	c.check(c.Nodes()[0].Stop())
	c.check(c.Nodes()[1].Kill())
	c.expectOutput("may be stopped", "node", "remove", "2")
	c.waitUntilHealthy()
	c.checkBalances()
}

func TestShardCommitsWhileTheTopologyGroupAndAnotherShardHaveNoMajority(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 6, ShardCount: 2})
	status, err := c.GetStatus(c.ctx)
	c.check(err)
	if !slices.Equal(slices.Sorted(slices.Values(status.TopologyGroup.Placement)), slices.Sorted(slices.Values(status.Shards[0].Placement))) {
		t.Fatalf("status %v, expected the first shard on the topology group's nodes", status)
	}
	for _, id := range status.TopologyGroup.Placement[:2] {
		c.check(c.FindNode(status, id).Kill())
	}
	restarted := c.FindNode(status, status.Shards[1].Leader)
	c.check(restarted.Stop())
	c.check(restarted.Restart())

	mint := func(shard *meridianv1.GroupStatus) error {
		account := uint64(1)
		for slot := uint32(command.AccountSlot(account)); slot < shard.FirstSlot || slot > shard.LastSlot; slot = uint32(command.AccountSlot(account)) {
			account++
		}
		request := client.NewTransaction(client.Party{Account: account}, "grant").MintMoney(account, currency, 1).Request()
		if shard == status.Shards[0] {
			request.TimeoutMs = 4000
		}
		_, err := c.ledger.Call(c.ctx, request)
		return err
	}
	c.check(mint(status.Shards[1]))
	if err := mint(status.Shards[0]); client.GetCode(err) != meridianv1.Code_CODE_NO_QUORUM {
		t.Fatalf("action on the shard without a majority: %v", err)
	}
	c.expectOutput("the topology group has no leader", "status")
}
