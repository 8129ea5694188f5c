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

func TestQueuedRequestThatWouldTimeOutDoesNotStart(t *testing.T) {
	const latency = 100 * time.Millisecond
	for _, test := range []struct {
		timeout, wait         time.Duration
		isDeferred, isExpired bool
	}{
		{200 * time.Millisecond, 40 * time.Millisecond, false, false}, {200 * time.Millisecond, 60 * time.Millisecond, false, true},
		{5 * time.Second, 4500 * time.Millisecond, true, false}, {5 * time.Second, 4700 * time.Millisecond, true, true},
	} {
		node, request := newTestNode(t, Budgets{}), newRequest(0)
		connection := node.connect(1)
		ticket := node.expectDecision(connection, &Request{CostBytes: 4 * minLimitBytesPerProcessor, Class: request.Class, IsAction: true}, DecisionStart)
		node.now = time.Second
		request.Timeout, request.IsDeferred = test.timeout, test.isDeferred
		node.expectDecision(connection, request, DecisionQueue)
		node.now += test.wait
		connection.FinishRequest(&ticket, node.now-latency, 0)
		connection.Publish()
		if due := node.TakeDueRequests(nil, 1); len(due) != 1 || due[0].IsExpired != test.isExpired {
			t.Errorf("%+v: the due requests are %+v", test, due)
		}
	}
}

func TestRetryThatWouldTimeOutIsRefused(t *testing.T) {
	const latency, callTimeout = 100 * time.Millisecond, time.Second
	node, request := newTestNode(t, Budgets{}), newRequest(0)
	refused, other := node.connect(1), node.connect(1)
	ticket := node.expectDecision(refused, &Request{CostBytes: 4 * minLimitBytesPerProcessor, Class: request.Class, IsAction: true}, DecisionStart)
	request.Timeout = callTimeout
	node.expectDecision(refused, request, DecisionQueue)
	node.now = callTimeout / 2
	refused.FinishRequest(&ticket, node.now-latency, 0)
	refused.Publish()
	if due := node.TakeDueRequests(nil, 1); len(due) != 1 || !due[0].IsExpired {
		t.Fatalf("the due requests are %+v, expected one that has expired", due)
	}

	request.Timeout = tailLatencyFactor*latency - 1
	node.expectDecision(refused, request, DecisionRefuseQueue)
	node.expectDecision(other, request, DecisionStart)
	request.Timeout++
	node.expectDecision(refused, request, DecisionStart)
	node.now, request.Timeout = node.now+maxWait, latency
	node.expectDecision(refused, request, DecisionStart)
}
