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
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	holderAccount = 7777
	buyerAccount  = 7778
	// These values occur nowhere else in a node's memory.
	uniqueBalance    = 0x1357_9bdf_2468_ace0
	uniqueQuantity   = 0x5a3c_7f10
	offeredQuantity  = uniqueQuantity - 1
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
	balance  int64
}

func startDamagedCluster(t *testing.T) *damagedCluster {
	clustertest.AllowDamagedMemory(t)
	c := &damagedCluster{testCluster: startCluster(t, localcluster.Options{ShardCount: 1}), quantity: uniqueQuantity, balance: uniqueBalance}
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

// placeSellOrder offers all but one unit of the stack, and returns the order's ID. Unlike an item, an order has no checksum that
// an action verifies, so only the digests show its damage.
func (c *damagedCluster) placeSellOrder() (orderID uint64) {
	order := &meridianv1.PlaceOrder{Commodity: uniqueItemType, Side: meridianv1.Side_SIDE_SELL, Price: 1, Quantity: offeredQuantity, ItemId: c.itemID}
	response, err := c.ledger.Call(c.ctx, client.NewPlaceOrder(client.Party{Account: holderAccount}, order))
	c.check(err)
	c.quantity -= offeredQuantity
	return response.Action.Order.OrderId
}

// flipRemainderBit flips the bit of value 256 in the first order of the book, which has remainder on node.
func (c *damagedCluster) flipRemainderBit(node *localcluster.Node, orderID, remainder uint64) {
	key := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, orderID), 1)
	c.flipMemoryBits(node, binary.LittleEndian.AppendUint64(key, remainder), len(key)+1)
}

// buyUnits buys all of quantity from the order of placeSellOrder.
func (c *damagedCluster) buyUnits(quantity int64) {
	buyer := client.Party{Account: buyerAccount}
	_, err := c.ledger.Call(c.ctx, client.NewTransaction(buyer, "grant").MintMoney(buyerAccount, currency, quantity).Request())
	c.check(err)
	order := &meridianv1.PlaceOrder{Commodity: uniqueItemType, Side: meridianv1.Side_SIDE_BUY, Price: 1, Quantity: quantity, FillOrKill: true}
	_, err = c.ledger.Call(c.ctx, client.NewPlaceOrder(buyer, order))
	c.check(err)
	c.balance += quantity - quantity/command.FeeDivisor
	for balance := int64(uniqueBalance); balance == uniqueBalance; {
		balance, err = c.ledger.GetBalance(c.ctx, holderAccount, currency)
		c.check(err)
	}
}

func (c *damagedCluster) expectHoldings() {
	c.t.Helper()
	response, err := c.ledger.Call(c.ctx, client.NewRead(nil, &meridianv1.AccountQuery{Account: holderAccount, Wallets: true, ItemLimit: 1}))
	c.check(err)
	if view := response.Read.Accounts[0]; view.Wallets[0].Balance != c.balance || view.Items[0].Quantity != c.quantity {
		c.t.Fatalf("view %v, expected the balance %d and the quantity %d", view, c.balance, c.quantity)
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
			c.flipRemainderBit(damaged, c.placeSellOrder(), offeredQuantity)
			c.buyUnits(1)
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

func TestLeaderAnswersNoActionFromDamagedMemory(t *testing.T) {
	c := startDamagedCluster(t)
	leader := c.findNodes()[0]
	c.flipQuantityBit(leader, uniqueQuantity)
	// The damaged stack is too small for this.
	_, err := c.ledger.Call(c.ctx, client.NewTransaction(client.Party{Account: holderAccount}, "use").BurnItem(holderAccount, c.itemID, uniqueQuantity-1).Request())
	c.check(err)
	c.quantity = 1
	c.waitUntilRebuilt(leader)
}

func TestReplicaThatReturnsDecidesBetweenTwoDigests(t *testing.T) {
	c := startDamagedCluster(t)
	nodes := c.findNodes()
	c.check(nodes[2].Kill())
	// The follower rejects what the leader commits. Once the bit has flipped back, all its rows have their checksums.
	orderID := c.placeSellOrder()
	c.flipRemainderBit(nodes[1], orderID, offeredQuantity)
	c.buyUnits(offeredQuantity - 1)
	c.waitUntil(func(status *meridianv1.ClusterStatus) bool { return hasWarning(status, "none has a majority") })
	c.flipRemainderBit(nodes[1], orderID, offeredQuantity-256)
	c.waitForPayments()
	c.check(nodes[2].Restart())
	c.waitUntilRebuilt(nodes[1])
}
