//go:build slow

package node_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

const largeRecordCount = 200

// startClusterWithSealedHistory returns a cluster with one shard, and its nodes with the leader first. Each has a
// checkpoint with several sealed segments.
func startClusterWithSealedHistory(t *testing.T) (*testCluster, []*localcluster.Node) {
	c := startCluster(t, localcluster.Options{ShardCount: 1, NodeArguments: []string{"--history-segment-size=256KiB"}})
	for range largeRecordCount {
		request := client.NewTransaction(client.Party{Account: 5000}, "large").MintMoney(5000, currency, 1).Request()
		request.GetAction().GetTransaction().Metadata = make([]byte, 4000)
		_, _ = rand.Read(request.GetAction().GetTransaction().Metadata)
		_, err := c.ledger.Call(c.ctx, request)
		c.check(err)
	}
	// A replica saves a checkpoint once it has replayed its log.
	for _, node := range c.Nodes() {
		c.waitUntilHealthy()
		c.check(node.Stop())
		c.check(node.Restart())
		c.waitUntil(func(*meridianv1.ClusterStatus) bool { return len(findShardFiles(node, "rows/committed-*")) > 0 })
	}
	status, err := c.WaitUntilHealthy(c.ctx)
	c.check(err)
	nodes := slices.Clone(c.Nodes())
	for index, node := range status.Nodes {
		if node.Id == status.Shards[0].Leader {
			leaderIndex := slices.IndexFunc(nodes, func(candidate *localcluster.Node) bool { return candidate.Rack == status.Nodes[index].Location.Rack })
			nodes[0], nodes[leaderIndex] = nodes[leaderIndex], nodes[0]
		}
	}
	return c, nodes
}

func findShardFiles(node *localcluster.Node, pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "replicas/replicas/1-*", pattern))
	return paths
}

func (c *testCluster) expectLargeRecords() {
	if count := strings.Count(c.expectOutput("", "export"), `"large"`); count != largeRecordCount {
		c.t.Fatalf("the export has %d large records, expected %d", count, largeRecordCount)
	}
}

// readFeedUntilAllAreDamaged reads the history from its start, again and again, until each replica has reported damage.
func (c *testCluster) readFeedUntilAllAreDamaged() {
	for {
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		_ = c.ledger.Feed(ctx, &meridianv1.FeedRequest{}, func(*meridianv1.FeedBatch) error { return nil })
		cancel()
		status, err := c.Nodes()[0].GetStatus(c.ctx)
		c.check(c.ctx.Err())
		if err == nil && strings.Count(strings.Join(status.Warnings, "\n"), "has a damaged file") == len(c.Nodes()) {
			return
		}
	}
}

func TestQueryThatFindsDamageCostsNoQuorum(t *testing.T) {
	for damagedCount := 1; damagedCount <= 3; damagedCount++ {
		t.Run(fmt.Sprintf("%d of 3", damagedCount), func(t *testing.T) {
			t.Parallel()
			c, nodes := startClusterWithSealedHistory(t)
			for index, node := range nodes[:damagedCount] {
				segment, err := os.OpenFile(findShardFiles(node, "history/0000000000.segment")[0], os.O_WRONLY, 0)
				c.check(err)
				_, err = segment.WriteAt([]byte("damage"), int64(10_000+20_000*index))
				c.check(err)
				c.check(segment.Close())
			}
			c.startPayments()
			if damagedCount < len(nodes) {
				c.expectLargeRecords()
				c.waitUntilHealthy()
			} else {
				c.readFeedUntilAllAreDamaged()
			}
			c.checkBalances()
		})
	}
}

func TestSplitSurvivesMissingSegments(t *testing.T) {
	c, nodes := startClusterWithSealedHistory(t)
	for _, node := range nodes[:2] {
		c.check(os.Remove(findShardFiles(node, "history/0000000000.segment")[0]))
	}
	c.startPayments()
	c.expectOutput("the new shard is 2", "split", "--to", "2")
	c.waitUntilHealthy()
	c.expectLargeRecords()
	c.checkBalances()
}
