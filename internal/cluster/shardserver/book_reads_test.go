package shardserver

import (
	"fmt"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

const bookBurstCount = maxBookReadLegCount + 32

// runBookBurst submits bookBurstCount requests with credential 1, and then an action of credential 2. It returns the
// answered requests, and how many of them were answered before that action.
func (c *testCluster) runBookBurst(newRequest func(index uint32) *meridianv1.Request) (calls []*testCall, precedingCount int) {
	for index := range uint32(bookBurstCount) {
		calls = append(calls, c.submitAs(1, routing.ClassInteractive, newRequest(index)))
	}
	other := c.submitAs(2, routing.ClassInteractive, c.newPayout(0, 0))
	other.onAnswer = func() { precedingCount = countDoneCalls(calls) }
	c.requireCommits(other)
	for _, call := range calls {
		c.waitForReply(call, time.Minute)
	}
	return calls, precedingCount
}

func (c *testCluster) newLoggedBookRead(commodity uint32) *meridianv1.Request {
	request := newDepthRead(commodity)
	request.GetRead().Accounts = []*meridianv1.AccountQuery{{Account: c.newAccount(c.slotMap.Ranges[0].Slots), Wallets: true}}
	return request
}

func TestLoggedReadsOfEvictedBooksLeaveTheLogToOthers(t *testing.T) {
	c := newClusterWithEvictedBooks(t)
	// The reads of a book that does not exist load nothing, and so open the window.
	for _, firstCommodity := range []uint32{1, coldBookCount + 1, 1} {
		reads, precedingCount := c.runBookBurst(func(index uint32) *meridianv1.Request {
			return c.newLoggedBookRead(firstCommodity + index%coldBookCount)
		})
		for _, read := range reads {
			if result := read.response.GetRead(); len(result.GetAccounts()) != 1 || (len(result.GetBook().GetBids()) == 1) != (firstCommodity == 1) {
				t.Fatalf("status %d and response %v, expected the account and the book", read.status, &read.response)
			}
		}
		if precedingCount > maxBookReadLegCount {
			t.Errorf("%d reads were answered before another credential's action, expected at most %d", precedingCount, maxBookReadLegCount)
		}
	}
}

func TestReadsWithoutLoadsOpenTheirWindowOnlyToItsBound(t *testing.T) {
	c := newTestClusterWithShardCount(t, 1)
	for _, expectedCount := range []int{windowLoadBytes / priorAccountBytes, maxBookReadLegCount} {
		var reads []*testCall
		for range bookBurstCount {
			reads = append(reads, c.submitAs(1, routing.ClassInteractive, c.newLoggedBookRead(1)))
		}
		if queuedCount := len(c.groups[1].server.proposer.queued[routing.ClassInteractive]); queuedCount != expectedCount {
			t.Fatalf("%d reads started at once, expected %d", queuedCount, expectedCount)
		}
		for _, read := range reads {
			c.waitForReply(read, time.Minute)
		}
	}
}

func TestLoadsOfBooksNarrowTheWindowOfTheirReads(t *testing.T) {
	const initialCount = windowLoadBytes / priorAccountBytes
	c := newClusterWithEvictedBooks(t)
	p := c.groups[1].server.proposer
	c.execute(c.newLoggedBookRead(1))
	window := &p.deferred.windows.bookRead
	if window.loadedBytes < 64*coldBookOrderCount || window.accountCount == 0 {
		t.Fatalf("the sample has %v bytes and %v accounts, expected those of the read", window.loadedBytes, window.accountCount)
	}
	// The same read of a book that is ten times as large.
	window.loadedBytes *= 10
	for range initialCount {
		c.submitAs(1, routing.ClassInteractive, c.newLoggedBookRead(1))
	}
	if queuedCount := len(p.queued[routing.ClassInteractive]); queuedCount > initialCount*3/4 {
		t.Errorf("%d reads started at once, expected at most %d", queuedCount, initialCount*3/4)
	}
}

func TestKnownIssueActionsOnEvictedBooksHaveNoWindow(t *testing.T) {
	c := newClusterWithEvictedBooks(t)
	newPlayerAction := c.logInPlayer()
	calls, precedingCount := c.runBookBurst(func(index uint32) *meridianv1.Request {
		request := newPlayerAction()
		request.GetAction().Body = &meridianv1.Action_CancelOrders{CancelOrders: &meridianv1.CancelOrders{Commodity: 1 + index%coldBookCount, OrderIds: []uint64{1}}}
		return request
	})
	if code := calls[0].response.GetError().GetCode(); code != meridianv1.Code_CODE_ORDER_NOT_FOUND {
		t.Fatalf("code %v, expected CODE_ORDER_NOT_FOUND", code)
	}
	var violation error
	if precedingCount > maxBookReadLegCount {
		violation = fmt.Errorf("%d cancellations on evicted books were answered before another credential's action", precedingCount)
	}
	knownissue.ExpectFailure(t, violation)
}
