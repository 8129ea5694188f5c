package shard

import (
	"bytes"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func TestLargeMoveTravelsInPartsAcrossRestarts(t *testing.T) {
	const itemCount = command.MaxOperationCount
	c := newTestCluster(t)
	sender, receiver, attributes := c.newAccount(1, 0), c.newAccount(2, 0), bytes.Repeat([]byte{7}, command.MaxAttributeBytes)
	container := c.mintItem(sender, 1, 1)
	var mints []*meridianv1.Operation
	for range itemCount - 1 {
		mint := &meridianv1.MintItem{Account: sender, Type: 2, Quantity: 1, Attributes: attributes, ContainerId: container}
		mints = append(mints, &meridianv1.Operation{Body: &meridianv1.Operation_MintItem{MintItem: mint}})
	}
	c.execute(c.newTransaction(sender, mints...))
	move, link := c.submit(c.newTransaction(sender, moveItem(sender, receiver, container))), [2]command.ShardID{1, 2}
	for _, packet := range c.packets[link] {
		if len(packet) > 2*defaultMaxMessageBytes {
			t.Fatalf("a packet has %d bytes, expected at most %d", len(packet), 2*defaultMaxMessageBytes)
		}
		c.packets[link] = [][]byte{packet}
		c.deliver(1, 2)
		c.shards[2].restart()
	}
	c.deliverAmong()
	c.requireCode(move, meridianv1.Code_CODE_OK)
	if view := c.tryRead(receiver).Read.Accounts[0]; view.ItemCount != itemCount || !bytes.Equal(view.Items[1].Attributes, attributes) {
		t.Fatalf("the receiver has %d items, expected %d with their attributes", view.ItemCount, itemCount)
	}
}
