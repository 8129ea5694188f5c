package conformance

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

func TestBacklogOfOneBookLeavesHalfOfTheWindowToOtherCalls(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		const orderCount, maxAnsweredCount = 160, 60
		c := startScriptedCluster(t, 1)
		d := c.connectDriver(tested, clientOptions{})
		var orders []*meridianv1.Request
		for index := range uint64(orderCount) {
			orders = append(orders, client.NewPlaceOrder(client.Party{Account: 100 + index}, &meridianv1.PlaceOrder{Commodity: 34}))
		}
		d.submitTick(append(orders, newGrant(player))...)
		attempts := c.receiveAttempts(orderCount + 1)
		for _, order := range attempts[:orderCount] {
			order.sendError(codeNoQuorum)
		}
		// The grant joins the backlog as its last call, and the book answers one order at a time.
		retry := c.receiveAttempt()
		attempts[orderCount].sendError(codeNoQuorum)
		for answeredCount := 0; retry.GetAction().GetPlaceOrder() != nil; answeredCount++ {
			if answeredCount == maxAnsweredCount {
				t.Fatalf("the grant was not sent again after %d of %d orders", answeredCount, orderCount)
			}
			retry.sendSuccess()
			retry = c.receiveAttempt()
			time.Sleep(5 * time.Millisecond) // The grant's backoff is at most 15 ms.
		}
	})
}
