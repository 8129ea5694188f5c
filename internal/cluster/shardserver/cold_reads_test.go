package shardserver

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
)

const coldBookCount, coldBookOrderCount, coldReadCount = 8, 1000, 400

// startColdReads starts reads of evicted books in turn, with credential 1.
func startColdReads(t *testing.T) (c *testCluster, reads []*testCall) {
	c = newClusterWithEvictedBooks(t)
	for index := range uint32(coldReadCount) {
		reads = append(reads, c.submitAs(1, routing.ClassInteractive, newDepthRead(1+index%coldBookCount)))
	}
	return c, reads
}

// newClusterWithEvictedBooks stores books that do not fit the memory together.
func newClusterWithEvictedBooks(t *testing.T) *testCluster {
	c := newTestClusterWithShardCount(t, 1)
	bidder := c.newAccount(c.slotMap.Ranges[0].Slots)
	mint := c.newMint(bidder, bidder)
	mint.GetAction().GetTransaction().Operations[0].GetMintMoney().Amount = 1e12
	c.execute(mint)
	for commodity := range uint32(coldBookCount) {
		var orders []*testCall
		for price := range int64(coldBookOrderCount) {
			bid := &meridianv1.PlaceOrder{Commodity: commodity + 1, Side: meridianv1.Side_SIDE_BUY, Price: price + 1, Quantity: 1}
			orders = append(orders, c.start(c.newAction(bidder, &meridianv1.Action{Body: &meridianv1.Action_PlaceOrder{PlaceOrder: bid}})))
		}
		c.requireCommits(orders...)
	}
	s := c.groups[1].server
	s.options.MemoryLimitBytes, s.memoryLimitBytes = func() int64 { return 1 << 10 }, 1<<10
	c.groups[1].RequestCheckpoint()
	c.environment.RunFor(time.Second)
	return c
}

func newDepthRead(commodity uint32) *meridianv1.Request {
	return &meridianv1.Request{Body: &meridianv1.Request_Read{Read: &meridianv1.Read{Book: &meridianv1.BookQuery{Commodity: commodity, Depth: 1}}}}
}

// runAfterFirstReads runs task on the apply queue, as the first task that is posted after the one that answers the first of reads.
func (c *testCluster) runAfterFirstReads(reads []*testCall, task func()) {
	reads[0].onAnswer = func() { c.groups[1].queue.Post(task) }
}

func TestReadsOfEvictedBooksLeaveTheQueueToOthers(t *testing.T) {
	c, reads := startColdReads(t)
	s, other := c.groups[1].server, c.submitAs(2, routing.ClassInteractive, newDepthRead(1))
	startBytes, firstTaskBytes, precedingCount := s.shard.CountLoadedBytes(), int64(0), 0
	c.runAfterFirstReads(reads, func() { firstTaskBytes = s.shard.CountLoadedBytes() - startBytes })
	other.onAnswer = func() { precedingCount = countDoneCalls(reads) }
	for _, read := range append(reads, other) {
		if bids := c.waitForReply(read, time.Minute).response.GetRead().GetBook().GetBids(); len(bids) != 1 || bids[0].Price != coldBookOrderCount {
			t.Fatalf("status %d and response %v, expected the best bid", read.status, &read.response)
		}
	}
	if totalBytes := s.shard.CountLoadedBytes() - startBytes; totalBytes < 6*maxReadLoadBytes || firstTaskBytes == 0 || firstTaskBytes > 3*maxReadLoadBytes {
		t.Errorf("the reads loaded %d bytes, and %d before another task ran, expected at least 6 and at most 3 times %d", totalBytes, firstTaskBytes, maxReadLoadBytes)
	}
	if precedingCount > coldReadCount/2 {
		t.Errorf("%d reads were answered before that of another credential, expected at most %d", precedingCount, coldReadCount/2)
	}
}

func TestWaitingColdReadsEndWithTheLeadership(t *testing.T) {
	c, reads := startColdReads(t)
	c.runAfterFirstReads(reads, func() { c.groups[1].server.SetLeadership(0) })
	if last := c.waitForReply(reads[coldReadCount-1], time.Second); last.status != routing.StatusUnavailable || countDoneCalls(reads) != coldReadCount {
		t.Errorf("the last read has status %d and %d are answered, expected StatusUnavailable and %d", last.status, countDoneCalls(reads), coldReadCount)
	}
}
