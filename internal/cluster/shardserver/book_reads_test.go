package shardserver

import (
	"fmt"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

const maxPrecedingCount, bookBurstCount = 256, 288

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

func TestKnownIssueLoggedReadsOfEvictedBooksHaveNoWindow(t *testing.T) {
	c := newClusterWithEvictedBooks(t)
	reads, precedingCount := c.runBookBurst(func(index uint32) *meridianv1.Request { return c.newLoggedBookRead(1 + index%coldBookCount) })
	if result := reads[0].response.GetRead(); len(result.GetAccounts()) != 1 || len(result.GetBook().GetBids()) != 1 {
		t.Fatalf("status %d and response %v, expected the account and the book", reads[0].status, &reads[0].response)
	}
	var violation error
	if precedingCount > maxPrecedingCount {
		violation = fmt.Errorf("%d reads of evicted books were answered before another credential's action", precedingCount)
	}
	knownissue.ExpectFailure(t, violation)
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
	if precedingCount > maxPrecedingCount {
		violation = fmt.Errorf("%d cancellations on evicted books were answered before another credential's action", precedingCount)
	}
	knownissue.ExpectFailure(t, violation)
}
