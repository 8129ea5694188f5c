package shardserver

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// lazyRouter learns that a shard has no leader only when a packet for it is refused.
type lazyRouter struct {
	*testCluster
	isLeaderless map[command.ShardID]bool
}

func (r lazyRouter) GetLeader(shard command.ShardID) platform.NodeID {
	if r.isLeaderless[shard] {
		return 0
	}
	return 1
}

func (r lazyRouter) SendPacket(destination command.ShardID, packet []byte) {
	r.isLeaderless[destination] = !r.groups[destination].server.IsServing()
	r.testCluster.SendPacket(destination, packet)
}

func TestNothingIsHandedToShardThatWasLostWhileItsChannelWasIdle(t *testing.T) {
	c := newTestCluster(t)
	actor, payee := c.newAccount(c.slotMap.Ranges[0].Slots), c.newAccount(c.slotMap.Ranges[1].Slots)
	server := c.groups[1].server
	server.options.Packets = lazyRouter{c, map[command.ShardID]bool{}}
	c.groups[2].server.SetLeadership(0)
	c.environment.RunFor(5 * time.Second)
	if call := c.waitForReply(c.start(c.newMint(actor, payee)), time.Second); call.response.Error.GetCode() != meridianv1.Code_CODE_NO_QUORUM {
		t.Fatalf("response %v, expected CODE_NO_QUORUM", &call.response)
	}
	if count := server.shard.PendingCount(); count != 0 {
		t.Fatalf("%d undecided transactions, expected 0", count)
	}
	c.groups[2].server.SetLeadership(2)
	c.environment.RunFor(time.Second)
	c.execute(c.newMint(actor, payee))
}

func TestNothingIsHandedToAnyOfManyShardsThatWereLostWhileIdle(t *testing.T) {
	c := newTestClusterWithShardCount(t, 128)
	server, lostRanges := c.groups[1].server, c.slotMap.Ranges[1:]
	server.options.Packets = lazyRouter{c, map[command.ShardID]bool{}}
	c.environment.RunFor(time.Second)
	for _, lost := range lostRanges {
		c.groups[lost.Shard].server.SetLeadership(0)
	}
	c.environment.RunFor(2 * time.Second)
	for _, lost := range lostRanges {
		c.start(c.newMint(c.newAccount(c.slotMap.Ranges[0].Slots), c.newAccount(lost.Slots)))
	}
	c.environment.RunFor(time.Second)
	if count := server.shard.PendingCount(); count != 0 {
		t.Fatalf("%d undecided transactions, expected 0", count)
	}
}

func TestUnloggedReadIsServedWhileAnotherLeaseOfItsSessionAwaitsLostShard(t *testing.T) {
	c := newTestCluster(t)
	slots := c.slotMap.Ranges[0].Slots
	location, payer, bystander, payee := c.newAccount(slots), c.newAccount(slots), c.newAccount(slots), c.newAccount(c.slotMap.Ranges[1].Slots)
	newOpen := func() *meridianv1.Request {
		return &meridianv1.Request{Body: &meridianv1.Request_OpenSession{OpenSession: &meridianv1.OpenSession{Location: location, RequestId: c.newRequestID()}}}
	}
	session := c.execute(newOpen()).Session.Session
	for _, player := range []uint64{payer, bystander} {
		c.execute(c.newAction(player, &meridianv1.Action{Session: session, Body: &meridianv1.Action_Checkout{Checkout: &meridianv1.Checkout{}}}))
	}
	c.groups[2].server.SetLeadership(0)
	payment := c.newMint(payer, payee)
	payment.GetAction().Session, payment.GetAction().Leases = session, []*meridianv1.Lease{{Account: payer, Epoch: 1}}
	c.start(payment)
	c.environment.RunFor(10 * commitDelay)
	replacement := newOpen()
	replacement.GetOpenSession().AcceptPartialFence = true
	c.execute(replacement)
	read := newWalletRead(bystander)
	read.GetRead().Accounts[0].Status = true
	if call := c.waitForReply(c.start(read), time.Second); call.status != routing.StatusAnswered || call.response.Read.Accounts[0].Status.Session != nil {
		t.Fatalf("status %d and response %v, expected an account without a lease", call.status, &call.response)
	}
}
