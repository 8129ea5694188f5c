package shardserver

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// delayingRouter delays each packet between the shards.
type delayingRouter struct {
	*testCluster
	delay time.Duration
}

func (r delayingRouter) SendPacket(destination command.ShardID, packet []byte) {
	packet = bytes.Clone(packet)
	r.environment.Schedule(r.delay, func() { r.testCluster.SendPacket(destination, packet) })
}

// newTestClusterWithSlowLinks returns three shards. If isBusy, each of their channels always has messages in flight.
func newTestClusterWithSlowLinks(t *testing.T, roundTrip time.Duration, isBusy bool) *testCluster {
	c := newTestClusterWithShardCount(t, 3)
	for _, shardRange := range c.slotMap.Ranges {
		server := c.groups[shardRange.Shard].server
		server.options.Packets = delayingRouter{c, roundTrip / 2}
		server.SetLeadership(0)
		server.SetLeadership(2)
	}
	var startMints func()
	startMints = func() {
		accounts := c.newAccountOnEachShard()
		for index, actor := range accounts {
			c.start(c.newMint(actor, accounts[(index+1)%len(accounts)]))
		}
		c.environment.Schedule(100*time.Millisecond, startMints)
	}
	if isBusy {
		startMints()
	}
	return c
}

func (c *testCluster) newAccountOnEachShard() (accounts []uint64) {
	for _, shardRange := range c.slotMap.Ranges {
		accounts = append(accounts, c.newAccount(shardRange.Slots))
	}
	return accounts
}

// newMints returns an action of accounts[0] that mints 1 into each of the others.
func (c *testCluster) newMints(accounts []uint64) *meridianv1.Request {
	request := c.newMint(accounts[0], accounts[1])
	transaction := request.GetAction().GetTransaction()
	for _, account := range accounts[2:] {
		transaction.Operations = append(transaction.Operations, c.newMint(accounts[0], account).GetAction().GetTransaction().Operations...)
	}
	return request
}

func newWalletsRead(accounts []uint64) *meridianv1.Request {
	request := newWalletRead(accounts[0])
	for _, account := range accounts[1:] {
		request.GetRead().Accounts = append(request.GetRead().Accounts, &meridianv1.AccountQuery{Account: account, Wallets: true})
	}
	return request
}

// expectSuccess repeats request, with a pause of 300 ms, at most 10 times.
func (c *testCluster) expectSuccess(request *meridianv1.Request) {
	c.t.Helper()
	var call *testCall
	for range 10 {
		if call = c.waitForReply(c.start(request), 10*time.Second); call.status == routing.StatusAnswered && call.response.Error == nil {
			return
		}
		c.environment.RunFor(300 * time.Millisecond)
	}
	c.t.Errorf("the tenth attempt has status %d and error %v, expected success", call.status, call.response.Error)
}

func TestRequestsOfSeveralShardsSucceedOverSlowLinks(t *testing.T) {
	for _, test := range []struct {
		roundTrip time.Duration
		isBusy    bool
	}{{400 * time.Millisecond, false}, {time.Second, false}, {1200 * time.Millisecond, true}, {2 * time.Second, true}} {
		t.Run(fmt.Sprintf("%v,busy=%t", test.roundTrip, test.isBusy), func(t *testing.T) {
			c := newTestClusterWithSlowLinks(t, test.roundTrip, test.isBusy)
			for range 3 {
				accounts := c.newAccountOnEachShard()
				c.expectSuccess(newWalletsRead(accounts[:2]))
				c.expectSuccess(newWalletsRead(accounts))
				c.expectSuccess(c.newMints(accounts))
			}
		})
	}
}

func TestLargeViewsAreKeptUntilTheirReadHasCrossedSlowLinks(t *testing.T) {
	c := newTestClusterWithSlowLinks(t, 2*time.Second, true)
	c.environment.RunFor(20 * time.Second) // The estimates of the round trip rise in steps.
	c.expectSuccess(c.newHeavyRead())
}

func TestReadOfASlowShardThatIsLostFailsWithinTheLimit(t *testing.T) {
	c := newTestClusterWithSlowLinks(t, time.Second, false)
	read := newWalletsRead(c.newAccountOnEachShard()[:2])
	c.expectSuccess(read)
	c.environment.RunFor(3 * time.Second)
	c.groups[2].server.SetLeadership(0)
	if call := c.waitForReply(c.start(read), 1500*time.Millisecond); call.response.Error == nil {
		t.Fatalf("response %v, expected an error", &call.response)
	}
}
