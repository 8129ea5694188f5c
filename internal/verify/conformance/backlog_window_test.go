package conformance

import (
	"bytes"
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
		// No answer to these shows that the part of a shard with the player, or with the other book, is back.
		if part := slots.ComputeAccountSlot(actor) >> 8; part != slots.ComputeAccountSlot(player.Account)>>8 && part != slots.ComputeBookSlot(35)>>8 {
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

func TestCallsForAnUnavailableBookOrPayeeDoNotDelayOthersOfTheirActor(t *testing.T) {
	t.Parallel()
	for name, newRequest := range map[string]func(target uint32) *meridianv1.Request{
		"book": func(target uint32) *meridianv1.Request {
			return client.NewPlaceOrder(player, &meridianv1.PlaceOrder{Commodity: target})
		},
		"payee": func(target uint32) *meridianv1.Request {
			return client.NewTransaction(player, "pay").Pay(player.Account, uint64(target), 1, 1).Request()
		},
		"recipient of a mint": func(target uint32) *meridianv1.Request {
			return client.NewTransaction(player, "grant").MintMoney(uint64(target), 1, 1).Request()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInParallel(t, func(t *testing.T, tested sdk) { requireNoError(t, retryBehindUnavailableTarget(t, tested, newRequest)) })
		})
	}
}

// retryBehindUnavailableTarget returns an error if the retry of a request for an available target waits for those for an unavailable one.
func retryBehindUnavailableTarget(t *testing.T, tested sdk, newRequest func(target uint32) *meridianv1.Request) error {
	// The client has 100 tokens for retries, and gets 4 more a second.
	const unavailableTarget, availableTarget, unavailableCount, maxRefusedCount = 34, 35, 400, 120
	c := startScriptedCluster(t, 1)
	d := c.connectDriver(tested, clientOptions{})
	// The second refusal of one call, after an answer to its actor, shows that its other shard is the unavailable one.
	d.submitTick(newRequest(unavailableTarget), newGrant(player))
	first := c.receiveAttempts(2)
	first[0].sendError(codeNoQuorum)
	retry := c.receiveAttempt()
	first[1].sendSuccess()
	retry.sendResponse(&meridianv1.Response{Error: &meridianv1.Error{Code: codeNoQuorum, RetryAfterMs: 60_000}})

	var requests []*meridianv1.Request
	for range unavailableCount {
		requests = append(requests, newRequest(unavailableTarget))
	}
	d.submitTick(append(requests, newRequest(availableTarget), newGrant(player))...)
	attempts := c.receiveAttempts(unavailableCount + 2)
	for _, refused := range attempts[:unavailableCount+1] {
		refused.sendError(codeNoQuorum)
	}
	attempts[unavailableCount+1].sendSuccess()
	expectedID := attempts[unavailableCount].GetAction().RequestId
	retry = c.receiveAttempt()
	for refusedCount := 0; !bytes.Equal(retry.GetAction().RequestId, expectedID); refusedCount++ {
		if refusedCount == maxRefusedCount {
			return fmt.Errorf("the call for available shards was not sent again before %d calls for an unavailable one", refusedCount)
		}
		retry.sendError(codeNoQuorum)
		retry = c.receiveAttempt()
	}
	return nil
}

func TestCallsOfAnUnavailableShardDoNotDelayThoseOfOneThatGetsNoNewCalls(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		// The client has 100 tokens for retries, and gets 4 more a second.
		const unavailableCount, maxRefusedCount = 400, 120
		c := startScriptedCluster(t, 1)
		d := c.connectDriver(tested, clientOptions{})
		// The calls of one actor alone would be limited to half of the window.
		var requests []*meridianv1.Request
		for index := range uint64(unavailableCount) {
			requests = append(requests, newGrant(client.Party{Account: 100 + index%10}))
		}
		d.submitTick(append(requests, newGrant(player))...)
		attempts := c.receiveAttempts(unavailableCount + 1)
		for _, refused := range attempts[:unavailableCount] {
			refused.sendError(codeNoQuorum)
		}
		attempts[unavailableCount].sendResponse(&meridianv1.Response{Error: &meridianv1.Error{Code: codeNoQuorum, RetryAfterMs: 100}})
		for refusedCount, retry := 0, c.receiveAttempt(); retry.GetAction().Actor != player.Account; refusedCount, retry = refusedCount+1, c.receiveAttempt() {
			if refusedCount == maxRefusedCount {
				t.Fatalf("the player's call was not sent again before %d calls of an unavailable shard", refusedCount)
			}
			retry.sendError(codeNoQuorum)
		}
	})
}
