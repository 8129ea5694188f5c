package node_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

const (
	holderAccount = 7777
	// These values occur nowhere else in a node's memory.
	uniqueBalance    = 0x1357_9bdf_2468_ace0
	uniqueQuantity   = 0x5a3c_7f10
	uniqueItemType   = 0x6b2d
	memoryChunkBytes = 1 << 20
)

// flipMemoryBits flips a bit of the byte at offset in every copy of pattern in the anonymous memory of node's process.
// It waits until there is one, because a follower may not have applied the entry yet.
func (c *testCluster) flipMemoryBits(node *localcluster.Node, pattern []byte, offset int) {
	for c.tryToFlipMemoryBits(node, pattern, offset) == 0 {
		c.check(c.ctx.Err())
	}
}

func (c *testCluster) tryToFlipMemoryBits(node *localcluster.Node, pattern []byte, offset int) (flipCount int) {
	mappings, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", node.PID()))
	c.check(err)
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", node.PID()), os.O_RDWR, 0)
	if errors.Is(err, os.ErrPermission) {
		c.t.Skipf("this system lets no process write the memory of its child: %v", err)
	}
	c.check(err)
	defer memory.Close()
	chunk := make([]byte, memoryChunkBytes+len(pattern)-1)
	for line := range strings.Lines(string(mappings)) {
		var start, end int64
		if _, err := fmt.Sscanf(line, "%x-%x rw-p 00000000 00:00 0", &start, &end); err != nil {
			continue
		}
		for ; start < end; start += memoryChunkBytes {
			// A mapping that the process has released meanwhile reads as empty.
			length, _ := memory.ReadAt(chunk[:min(int64(len(chunk)), end-start)], start)
			for index := bytes.Index(chunk[:length], pattern); index >= 0; index = bytes.Index(chunk[:length], pattern) {
				chunk[index+offset] ^= 1
				_, err := memory.WriteAt(chunk[index+offset:][:1], start+int64(index+offset))
				c.check(err)
				flipCount++
			}
		}
	}
	return flipCount
}

// damagedCluster has one shard, in which holderAccount has uniqueBalance and one stack.
type damagedCluster struct {
	*testCluster
	itemID   uint64
	quantity int64
}

func startDamagedCluster(t *testing.T) *damagedCluster {
	clustertest.AllowDamagedMemory(t)
	c := &damagedCluster{testCluster: startCluster(t, localcluster.Options{ShardCount: 1}), quantity: uniqueQuantity}
	grant := client.NewTransaction(client.Party{Account: holderAccount}, "grant").MintMoney(holderAccount, currency, uniqueBalance)
	response, err := c.ledger.Call(c.ctx, grant.MintItem(client.Stack{Type: uniqueItemType, Quantity: uniqueQuantity}, client.Destination{Account: holderAccount}).Request())
	c.check(err)
	c.itemID = response.Action.CreatedItemIds[0]
	c.startPayments()
	return c
}

// findNodes returns the leader and then the followers.
func (c *damagedCluster) findNodes() (nodes []*localcluster.Node) {
	status, err := c.WaitUntilSettled(c.ctx)
	c.check(err)
	leader := c.FindNode(status, status.Shards[0].Leader)
	return append([]*localcluster.Node{leader}, slices.DeleteFunc(c.Nodes(), func(node *localcluster.Node) bool { return node == leader })...)
}

// flipQuantityBit flips the bit of value 256 in the stack, which has quantity on node.
func (c *damagedCluster) flipQuantityBit(node *localcluster.Node, quantity uint32) {
	key := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, c.itemID), 0)
	c.flipMemoryBits(node, binary.LittleEndian.AppendUint32(key, quantity), len(key)+1)
}

func (c *damagedCluster) burnUnits(count int64) {
	_, err := c.ledger.Call(c.ctx, client.NewTransaction(client.Party{Account: holderAccount}, "use").BurnItem(holderAccount, c.itemID, count).Request())
	c.check(err)
	c.quantity -= count
}

func (c *damagedCluster) expectHoldings() {
	c.t.Helper()
	response, err := c.ledger.Call(c.ctx, client.NewRead(nil, &meridianv1.AccountQuery{Account: holderAccount, Wallets: true, ItemLimit: 1}))
	c.check(err)
	if view := response.Read.Accounts[0]; view.Wallets[0].Balance != uniqueBalance || view.Items[0].Quantity != c.quantity {
		c.t.Fatalf("view %v, expected the balance %d and the quantity %d", view, uniqueBalance, c.quantity)
	}
}

func hasWarning(status *meridianv1.ClusterStatus, text string) bool {
	return slices.ContainsFunc(status.Warnings, func(warning string) bool { return strings.Contains(warning, text) })
}

// waitUntilRebuilt waits until damaged, and no other node, has closed a replica for its state, and the cluster is healthy again.
func (c *damagedCluster) waitUntilRebuilt(damaged *localcluster.Node) {
	c.t.Helper()
	c.waitUntil(func(status *meridianv1.ClusterStatus) bool {
		return hasWarning(status, "has found damaged state in its memory 1 time")
	})
	status, err := c.WaitUntilHealthy(c.ctx)
	c.check(err)
	for _, node := range status.Nodes {
		if count := node.Usage.DamagedStatesTotal; (count > 0) != (c.FindNode(status, node.Id) == damaged) {
			c.t.Fatalf("node %d has closed %d replicas, and %s is the damaged one", node.Id, count, damaged.Name)
		}
	}
	c.expectHoldings()
	c.checkBalances()
	c.expectOutput("passed", "audit")
}

func TestReplicaWithDamagedMemoryIsOutvotedAndRebuilt(t *testing.T) {
	for position, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			c := startDamagedCluster(t)
			damaged := c.findNodes()[position]
			c.flipQuantityBit(damaged, uniqueQuantity)
			c.burnUnits(1)
			c.waitUntilRebuilt(damaged)
		})
	}
}

func TestLeaderAnswersNoReadFromDamagedMemory(t *testing.T) {
	c := startDamagedCluster(t)
	leader := c.findNodes()[0]
	c.flipMemoryBits(leader, binary.LittleEndian.AppendUint64(nil, uniqueBalance), 2)
	c.expectHoldings()
	c.waitUntilRebuilt(leader)
}

func TestReplicaThatReturnsDecidesBetweenTwoDigests(t *testing.T) {
	c := startDamagedCluster(t)
	nodes := c.findNodes()
	c.check(nodes[2].Kill())
	// The follower rejects what the leader commits. Once the bit has flipped back, all its rows have their checksums.
	c.flipQuantityBit(nodes[1], uniqueQuantity)
	c.burnUnits(uniqueQuantity - 1)
	c.waitUntil(func(status *meridianv1.ClusterStatus) bool { return hasWarning(status, "none has a majority") })
	c.flipQuantityBit(nodes[1], uniqueQuantity-256)
	c.waitForPayments()
	c.check(nodes[2].Restart())
	c.waitUntilRebuilt(nodes[1])
}
