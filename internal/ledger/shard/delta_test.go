package shard

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

func (s *testShard) listCheckpointRows() (list []string) {
	s.saveCheckpoint()
	s.rows.Scan(nil, nil, func(key, value []byte) bool {
		list = append(list, fmt.Sprintf("%x=%x", key, value))
		return true
	})
	return list
}

// addFollowers gives each shard a follower. The result passes them their deltas and compares the checkpoints.
func (c *testCluster) addFollowers() (compareFollowers func()) {
	followers := map[command.ShardID]*testShard{}
	for id, leader := range c.shards {
		followers[id] = &testShard{cluster: c, rows: rows.NewMemory()}
		followers[id].open(id)
		leader.Shard.ResetDelta(true)
	}
	return func() {
		c.t.Helper()
		for _, id := range testShardIDs {
			leader, follower := c.shards[id], followers[id]
			// A shard makes no delta that has more pending transactions than inputs.
			leader.delta.inputCount += leader.PendingCount()
			if err := errors.Join(follower.Shard.ApplyDelta(leader.AppendDelta(nil)), follower.Resume()); err != nil {
				c.t.Fatal(err)
			}
			leader.Shard.ResetDelta(true)
			if actual, expected := follower.listCheckpointRows(), leader.listCheckpointRows(); !slices.Equal(actual, expected) || follower.Counters() != leader.Counters() {
				c.t.Fatalf("shard %d: the follower has rows %v and %+v, expected %v and %+v", id, actual, follower.Counters(), expected, leader.Counters())
			}
		}
	}
}

func TestDeltasReproduceBooksSessionsAndPendingTransactions(t *testing.T) {
	c := newTestCluster(t)
	compareFollowers := c.addFollowers()
	commodity, seller, bidder := c.findCommodity(3), c.newAccount(1, 0), c.newAccount(2, 5000)
	stack, expireTime := c.mintItem(seller, commodity, 10), c.wallTime+1e9
	session := c.execute(c.newOpenSession(c.newAccount(3, 0))).Session.Session
	for _, request := range []*meridianv1.Request{
		c.newOrder(bidder, &meridianv1.PlaceOrder{Commodity: commodity, Side: meridianv1.Side_SIDE_BUY, Price: 100, Quantity: 10, ExpireTime: expireTime}),
		c.newOrder(seller, &meridianv1.PlaceOrder{Commodity: commodity, Side: meridianv1.Side_SIDE_SELL, Price: 1, Quantity: 4, ItemId: stack}),
		c.newTransaction(seller, pay(seller, bidder, 1e6)),
		c.newTransaction(bidder, pay(bidder, seller, 7), moveItem(seller, bidder, stack)),
		c.newCheckout(bidder, session, 0),
		c.newOpenSession(session.Location),
	} {
		c.submit(request)
		for range 3 {
			for _, link := range [][]command.ShardID{{1, 2}, {2, 1}, {1, 3}, {2, 3}, {3, 1}, {3, 2}} {
				compareFollowers()
				c.deliver(link...)
			}
		}
	}
	c.wallTime = expireTime
	c.tick(3, payableRetryIntervalMs)
	compareFollowers()
	c.deliverAmong()
	compareFollowers()
	c.requireBalance(bidder, 5000-400-7)
}
