package admission

import (
	"testing"
	"time"
)

func TestQueuedRequestExpiresBehindOneWithALongerTimeout(t *testing.T) {
	for isDeferred, expiryTime := range map[bool]time.Duration{false: 100 * time.Millisecond, true: 200 * time.Millisecond} {
		node, request := newTestNode(t, Budgets{}), newRequest(0)
		connection := node.connect(1)
		connection.SetOutput(int(DefaultBudgets[PoolResponses]))
		request.IsDeferred, request.MaxResponseBytes = isDeferred, 1<<20
		node.expectDecision(connection, request, DecisionQueue)
		request.Tag, request.Timeout = 7, 200*time.Millisecond
		node.expectDecision(connection, request, DecisionQueue)
		node.now = expiryTime - 1
		if due := node.TakeDueRequests(nil, 100); len(due) != 0 {
			t.Errorf("IsDeferred %t: %d requests are due before %v, expected 0", isDeferred, len(due), expiryTime)
		}
		node.now = expiryTime
		if due := node.TakeDueRequests(nil, 100); len(due) != 1 || due[0].Tag != 7 || !due[0].IsExpired {
			t.Errorf("IsDeferred %t: due at %v are %+v, expected tag 7 to expire", isDeferred, expiryTime, due)
		}
	}
}
