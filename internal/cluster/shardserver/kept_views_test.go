package shardserver

import (
	"bytes"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

const heavyItemCount = 100

// newHeavyRead returns a read of two accounts on each shard, whose items have the index of their account in every attribute byte.
func (c *testCluster) newHeavyRead() *meridianv1.Request {
	read := &meridianv1.Read{}
	for index := range 2 * len(c.slotMap.Ranges) {
		account, transaction := c.newAccount(c.slotMap.Ranges[index%len(c.slotMap.Ranges)].Slots), &meridianv1.Transaction{Kind: "test"}
		for range heavyItemCount {
			mint := &meridianv1.MintItem{Account: account, Type: 1, Quantity: 1, Attributes: bytes.Repeat([]byte{byte(index)}, command.MaxAttributeBytes)}
			transaction.Operations = append(transaction.Operations, &meridianv1.Operation{Body: &meridianv1.Operation_MintItem{MintItem: mint}})
		}
		c.execute(c.newAction(account, &meridianv1.Action{Body: &meridianv1.Action_Transaction{Transaction: transaction}}))
		read.Accounts = append(read.Accounts, &meridianv1.AccountQuery{Account: account, ItemLimit: heavyItemCount})
	}
	return &meridianv1.Request{Body: &meridianv1.Request_Read{Read: read}}
}

func TestLargeViewsOfAReadAreNotLogged(t *testing.T) {
	c := newTestCluster(t)
	request := c.newHeavyRead()
	c.groups[1].loggedBytes, c.groups[2].loggedBytes = 0, 0
	for index, view := range c.execute(request).Read.Accounts {
		if len(view.Items) != heavyItemCount || view.Items[heavyItemCount-1].Attributes[0] != byte(index) {
			t.Fatalf("view %d has %d items, expected the %d of its account", index, len(view.Items), heavyItemCount)
		}
	}
	for id, group := range c.groups {
		if keptBytes := group.server.reads.kept.sizeBytes; group.loggedBytes > command.MaxAttributeBytes || keptBytes != 0 {
			t.Errorf("shard %d logged %d bytes and keeps %d, expected less than one item and nothing", id, group.loggedBytes, keptBytes)
		}
	}
}

func TestReadWhoseViewsWereLostWithTheirLeaderIsRetryable(t *testing.T) {
	c := newTestCluster(t)
	request := c.newHeavyRead()
	call, other := c.start(request), c.groups[2].server
	c.environment.RunUntil(func() bool { return other.reads.kept.sizeBytes > 0 }, time.Second)
	other.SetLeadership(2)
	if status := c.waitForReply(call, time.Second).status; status != routing.StatusOverloaded {
		t.Fatalf("status %d, expected StatusOverloaded", status)
	}
	c.execute(request)
}

func TestViewsOfCancelledReadsMakeRoomAfterTheShortTimeout(t *testing.T) {
	c := newTestCluster(t)
	request := c.newHeavyRead()
	(*observer)(c.groups[2].server).KeepView(shard.ViewKey{}, make([]byte, maxKeptViewBytes))
	c.environment.RunFor(shortKeptViewTimeout)
	if status := c.waitForReply(c.start(request), time.Second).status; status != routing.StatusAnswered {
		t.Fatalf("status %d, expected StatusAnswered", status)
	}
}
