package conformance

import (
	"fmt"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/slots"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

func TestBacklogOfOneBookLeavesHalfOfTheWindowToOtherCalls(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) { requireNoError(t, retryBehindOneBook(t, tested, newGrant(player))) })
}

func TestKnownIssueBacklogOfOneBookDelaysTheOrdersOfAnother(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		knownissue.ExpectFailure(t, retryBehindOneBook(t, tested, client.NewPlaceOrder(player, &meridianv1.PlaceOrder{Commodity: 35})))
	})
}

// retryBehindOneBook returns an error if the retry of request waits for the backlog of commodity 34.
func retryBehindOneBook(t *testing.T, tested sdk, request *meridianv1.Request) error {
	const orderCount, maxAnsweredCount = 160, 60
	c := startScriptedCluster(t, 1)
	d := c.connectDriver(tested, clientOptions{})
	var orders []*meridianv1.Request
	for actor := uint64(100); len(orders) < orderCount; actor++ {
		// No answer to these shows that the player's part of a shard is back.
		if slots.ComputeAccountSlot(actor)>>8 != slots.ComputeAccountSlot(player.Account)>>8 {
			orders = append(orders, client.NewPlaceOrder(client.Party{Account: actor}, &meridianv1.PlaceOrder{Commodity: 34}))
		}
	}
	d.submitTick(append(orders, request)...)
	attempts := c.receiveAttempts(orderCount + 1)
	for _, order := range attempts[:orderCount] {
		order.sendError(codeNoQuorum)
	}
	// The request joins the backlog as its last call, and the book answers one order at a time.
	retry := c.receiveAttempt()
	attempts[orderCount].sendResponse(&meridianv1.Response{Error: &meridianv1.Error{Code: codeNoQuorum, RetryAfterMs: 20}})
	for answeredCount := 0; retry.GetAction().Actor != player.Account; answeredCount++ {
		if answeredCount == maxAnsweredCount {
			return fmt.Errorf("the request was not sent again after %d of %d orders", answeredCount, orderCount)
		}
		retry.sendSuccess()
		retry = c.receiveAttempt()
		time.Sleep(5 * time.Millisecond) // The request waits 20 to 30 ms, and each order at most 15 ms.
	}
	return nil
}

func TestOrdersOfAnUnavailableActorDoNotDelayOthersOfTheirBook(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		// The client has 100 tokens for retries, and gets 4 more a second.
		const unavailableCount, maxRefusedCount = 400, 120
		c := startScriptedCluster(t, 1)
		d := c.connectDriver(tested, clientOptions{})
		newOrder := func(actor client.Party) *meridianv1.Request {
			return client.NewPlaceOrder(actor, &meridianv1.PlaceOrder{Commodity: 34})
		}
		var requests []*meridianv1.Request
		for range unavailableCount {
			requests = append(requests, newOrder(client.Party{Account: 8}))
		}
		d.submitTick(append(requests, newOrder(player), newGrant(player))...)
		attempts := c.receiveAttempts(unavailableCount + 2)
		for _, order := range attempts[:unavailableCount] {
			order.sendError(codeNoQuorum)
		}
		attempts[unavailableCount].sendResponse(&meridianv1.Response{Error: &meridianv1.Error{Code: codeNoQuorum, RetryAfterMs: 100}})
		// The grant shows that the player's shard answers again.
		attempts[unavailableCount+1].sendSuccess()
		for refusedCount, retry := 0, c.receiveAttempt(); retry.GetAction().Actor != player.Account; refusedCount, retry = refusedCount+1, c.receiveAttempt() {
			if refusedCount == maxRefusedCount {
				t.Fatalf("the player's order was not sent again before %d orders of an unavailable shard", refusedCount)
			}
			retry.sendError(codeNoQuorum)
		}
	})
}
