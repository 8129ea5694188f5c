package admission

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/routing"
)

// Package overload tests the limit and the sharing under simulated load. These tests cover single decisions.

const testCostBytes = 1 << 10

type testNode struct {
	*Controller
	t   *testing.T
	now time.Duration
}

func newTestNode(t *testing.T, budgets Budgets) *testNode {
	node := &testNode{t: t}
	node.Controller = NewController(Options{GetTime: func() time.Duration { return node.now }, ProcessorCount: 1, Budgets: budgets})
	return node
}

func (n *testNode) connect(credentialID uint64) *Connection {
	connection := &Connection{}
	n.InitializeConnection(connection, credentialID, nil)
	return connection
}

func newRequest(key uint64) *Request {
	return &Request{Key: key, Timeout: time.Minute, CostBytes: testCostBytes, Class: routing.ClassInteractive, IsAction: true}
}

// startAll starts copies of request until one gets another decision, which it returns.
func (n *testNode) startAll(connection *Connection, request *Request) (tickets []Ticket, last Decision) {
	defer connection.Publish()
	for range 1_000_000 {
		ticket, decision := connection.AdmitRequest(request, nil, n.now)
		if decision != DecisionStart {
			return tickets, decision
		}
		tickets = append(tickets, ticket)
	}
	n.t.Fatalf("%d copies of %+v started, expected a limit", len(tickets), request)
	return nil, 0
}

func (n *testNode) expectDecision(connection *Connection, request *Request, expected Decision) Ticket {
	n.t.Helper()
	ticket, decision := connection.AdmitRequest(request, nil, n.now)
	if connection.Publish(); decision != expected {
		n.t.Fatalf("decision %d on %+v, expected %d", decision, request, expected)
	}
	return ticket
}

func cancelAll(connection *Connection, tickets []Ticket) {
	for index := range tickets {
		connection.CancelRequest(&tickets[index])
	}
	connection.Publish()
}

func TestBudgetLeavesRoomForWhoeverHoldsLess(t *testing.T) {
	for _, class := range []routing.Class{routing.ClassSession, routing.ClassCheckout, routing.ClassBulk} {
		node, request := newTestNode(t, Budgets{}), &Request{CostBytes: 64 << 10, Class: class}
		budgetBytes := DefaultBudgets[class]
		connection := node.connect(1)
		node.startAll(connection, request)
		if _, decision := node.startAll(connection, request); decision != DecisionRefuseBudget || node.GetStats().UsedBytes[class] > budgetBytes/3 {
			t.Errorf("class %d: decision %d with %+v, expected a refusal at a third of %d", class, decision, node.GetStats(), budgetBytes)
		}
		node.expectDecision(node.connect(1), request, DecisionStart)
		for range 100 {
			node.startAll(node.connect(1), request)
		}
		if usedBytes := node.GetStats().UsedBytes[class]; usedBytes > budgetBytes/2 {
			t.Errorf("class %d: one credential holds %d bytes, expected at most half of %d", class, usedBytes, budgetBytes)
		}
		node.expectDecision(node.connect(2), request, DecisionStart)
	}
}

func TestLargeResponseDoesNotTakeTheLastMemory(t *testing.T) {
	node, large, small := newTestNode(t, Budgets{}), newRequest(0), newRequest(0)
	large.MaxResponseBytes, small.MaxResponseBytes = 1<<20, SmallOutputBytes
	for _, credentialID := range []uint64{1, 3} {
		node.connect(credentialID).SetOutput((int(DefaultBudgets[PoolResponses]) - 5<<20) / 2)
	}
	connection := node.connect(2)
	node.expectDecision(connection, large, DecisionQueue)
	node.expectDecision(connection, small, DecisionStart)
}

func TestLargeResponsesLimitTheReadsInFlight(t *testing.T) {
	for responseBytes, maxCount := range map[int32]int{1 << 20: 5, 20 << 20: 1} {
		node, request := newTestNode(t, Budgets{}), newRequest(0)
		request.MaxResponseBytes = responseBytes
		if tickets, _ := node.startAll(node.connect(1), request); len(tickets) == 0 || len(tickets) > maxCount {
			t.Errorf("%d reads of %d bytes started on one processor, expected 1 to %d", len(tickets), responseBytes, maxCount)
		}
		request.MaxResponseBytes = SmallOutputBytes
		node.expectDecision(node.connect(2), request, DecisionStart)
	}
}

func TestResponseKindsHaveSeparateEstimates(t *testing.T) {
	node, request := newTestNode(t, Budgets{}), newRequest(0)
	connection := node.connect(1)
	request.MaxResponseBytes, request.ResponseKind = 1<<20, ResponseOrders
	ticket := node.expectDecision(connection, request, DecisionStart)
	connection.FinishRequest(&ticket, 0, 100)
	if ticket = node.expectDecision(connection, request, DecisionStart); ticket.reservedBytes > 200 {
		t.Errorf("%d bytes reserved after a response of 100, expected about as many", ticket.reservedBytes)
	}
	request.ResponseKind = ResponseItems
	if ticket = node.expectDecision(connection, request, DecisionStart); ticket.reservedBytes < request.MaxResponseBytes {
		t.Errorf("%d bytes reserved for the first response of a kind, expected at least %d", ticket.reservedBytes, request.MaxResponseBytes)
	}
}

func TestSmallResponseNeedsNoMemory(t *testing.T) {
	node := newTestNode(t, Budgets{})
	stalled, reading := node.connect(1), node.connect(1)
	stalled.SetOutput(int(DefaultBudgets[PoolResponses]))
	for _, test := range []struct {
		connection    *Connection
		responseBytes int
		expected      bool
	}{{stalled, testCostBytes, true}, {stalled, 2 * testCostBytes, false}, {reading, SmallOutputBytes - 1, true}, {reading, SmallOutputBytes, false}} {
		ticket := node.expectDecision(test.connection, newRequest(0), DecisionStart)
		if hasMemory := test.connection.FinishRequest(&ticket, 0, test.responseBytes); hasMemory != test.expected {
			t.Errorf("hasMemory is %t for %d bytes, expected %t", hasMemory, test.responseBytes, test.expected)
		}
	}
	if !stalled.IsOutputOverBudget() || reading.IsOutputOverBudget() {
		t.Error("expected only the stalled connection to be over the budget")
	}
}

func TestInteractiveBudgetQueuesRequestsBelowTheLimit(t *testing.T) {
	budgets := DefaultBudgets
	budgets[PoolInteractive] = 32 * testCostBytes
	node := newTestNode(t, budgets)
	if tickets, decision := node.startAll(node.connect(1), newRequest(0)); len(tickets) != 10 || decision != DecisionQueue {
		t.Errorf("decision %d after %d requests, expected DecisionQueue after 10", decision, len(tickets))
	}
}

func TestDeferredRequestsDoNotFillTheQueueOfOthers(t *testing.T) {
	budgets := DefaultBudgets
	budgets[PoolQueued], budgets[PoolDeferred] = 3*queuedOverheadBytes, 3*queuedOverheadBytes
	node, deferred := newTestNode(t, budgets), newRequest(0)
	connection := node.connect(1)
	deferred.IsDeferred = true
	node.expectDecision(connection, deferred, DecisionQueue)
	node.expectDecision(connection, deferred, DecisionRefuseQueue)
	if _, decision := node.startAll(connection, newRequest(0)); decision != DecisionQueue {
		t.Errorf("decision %d at the limit, expected DecisionQueue", decision)
	}
	node.expectDecision(connection, newRequest(0), DecisionRefuseQueue)
}

func TestOnlySessionCallsIgnoreDeferral(t *testing.T) {
	node := newTestNode(t, Budgets{})
	connection := node.connect(1)
	node.expectDecision(connection, &Request{Class: routing.ClassSession, IsDeferred: true}, DecisionStart)
	node.expectDecision(connection, &Request{Class: routing.ClassCheckout, IsDeferred: true}, DecisionQueue)
}

func TestQueuedRequestsExpire(t *testing.T) {
	for _, test := range []struct {
		timeout, expectedWait time.Duration
		isDeferred            bool
	}{{time.Second, time.Second / 2, false}, {time.Minute, maxWait, false}, {time.Minute, time.Minute, true}} {
		node, request := newTestNode(t, Budgets{}), newRequest(0)
		connection := node.connect(1)
		request.CostBytes = 4 * minLimitBytesPerProcessor
		node.expectDecision(connection, request, DecisionStart)
		request.Timeout, request.IsDeferred = test.timeout, test.isDeferred
		node.expectDecision(connection, request, DecisionQueue)
		node.now = test.expectedWait - 1
		earlyCount := len(node.TakeDueRequests(nil, 1))
		node.now++
		if due := node.TakeDueRequests(nil, 1); earlyCount != 0 || len(due) != 1 || !due[0].IsExpired || node.HasQueuedRequests() {
			t.Errorf("%+v: %d requests were due early, and then %+v, expected one expiry at expectedWait", test, earlyCount, due)
		}
	}
}

func TestConnectionsTakeTurnsOfOneQuantum(t *testing.T) {
	const turnCount = quantumBytes / testCostBytes
	node := newTestNode(t, Budgets{})
	connections, blocker := []*Connection{node.connect(1), node.connect(1)}, node.connect(2)
	ticket := node.expectDecision(blocker, &Request{CostBytes: 2 * minLimitBytesPerProcessor, Class: routing.ClassInteractive}, DecisionStart)
	for _, connection := range connections {
		for range 2 * turnCount {
			node.expectDecision(connection, newRequest(0), DecisionQueue)
		}
	}
	// The remainder leaves room for one request, and a turn that has begun goes on.
	ticket.costBytes -= minLimitBytesPerProcessor*(reserveDivisor+scopeCount)/reserveDivisor - testCostBytes/2
	cancelAll(blocker, []Ticket{ticket})
	for turn := range 4 {
		due, expected := node.TakeDueRequests(nil, 1000), connections[turn%2]
		if len(due) != turnCount || slices.ContainsFunc(due, func(request QueuedRequest) bool { return request.Connection != expected }) {
			t.Fatalf("turn %d has %d requests, expected %d of connection %d", turn, len(due), turnCount, turn%2)
		}
		for _, started := range due {
			cancelAll(expected, []Ticket{started.Ticket})
		}
	}
}

func TestNewRequestDoesNotOvertakeQueuedOnes(t *testing.T) {
	for _, key := range []uint64{0, 34} {
		node := newTestNode(t, Budgets{})
		connection := node.connect(1)
		tickets, _ := node.startAll(connection, newRequest(key))
		cancelAll(connection, tickets)
		node.expectDecision(connection, newRequest(key), DecisionQueue)
	}
}

func TestQueuedRequestsKeepTheirBytesAndOrder(t *testing.T) {
	const requestCount = 2 * maxChunkBytes / 4
	node := newTestNode(t, Budgets{})
	connection := node.connect(1)
	node.startAll(connection, newRequest(0)) // Queues one request of 0 bytes.
	buffer := make([]byte, requestCount)
	fillBuffer := func(length int) []byte { return append(buffer[:0], bytes.Repeat([]byte{byte(length)}, length)...) }
	for length := 1; length < requestCount; length++ {
		connection.AdmitRequest(newRequest(0), fillBuffer(length), node.now)
	}
	node.now += maxWait
	due := node.TakeDueRequests(nil, 2*requestCount)
	if len(due) != requestCount || connection.IsQueueing() {
		t.Fatalf("%d requests are due and IsQueueing is %t, expected %d and false", len(due), connection.IsQueueing(), requestCount)
	}
	for length, request := range due {
		if expected := fillBuffer(length); !bytes.Equal(request.Encoded, expected) {
			t.Fatalf("request %d has bytes %x, expected %x", length, request.Encoded, expected)
		}
	}
}

func TestSaturatedKeyDelaysNoOtherKey(t *testing.T) {
	const saturatedKey = 34
	node := newTestNode(t, Budgets{})
	connection := node.connect(1)
	node.startAll(connection, newRequest(saturatedKey))
	for key := uint64(saturatedKey + 1); key < 200_000; key++ {
		cancelAll(connection, []Ticket{node.expectDecision(connection, newRequest(key), DecisionStart)})
	}
}

func TestRequestForSaturatedKeyLeavesTheLaneOfItsConnection(t *testing.T) {
	const saturatedKey, otherKey = 34, 35
	node := newTestNode(t, Budgets{})
	connection := node.connect(1)
	node.startAll(connection, newRequest(saturatedKey))
	tickets, _ := node.startAll(connection, newRequest(0))
	node.expectDecision(connection, newRequest(saturatedKey), DecisionQueue)
	node.expectDecision(connection, newRequest(otherKey), DecisionQueue)
	cancelAll(connection, tickets)
	node.expectDecision(connection, newRequest(0), DecisionQueue)
	var keys []uint64
	for _, started := range node.TakeDueRequests(nil, 1000) {
		keys = append(keys, started.Key)
	}
	if !slices.Contains(keys, otherKey) {
		t.Errorf("keys %v started, expected %d among them", keys, otherKey)
	}
}

func TestDeferredRequestDoesNotWaitBehindOneThatLacksResponseMemory(t *testing.T) {
	node, read, action := newTestNode(t, Budgets{}), newRequest(1), newRequest(2)
	read.MaxResponseBytes, read.IsDeferred, action.IsDeferred = 1<<20, true, true
	slowReader, connection := node.connect(1), node.connect(1)
	slowReader.SetOutput(int(DefaultBudgets[PoolResponses] / 2))
	node.expectDecision(connection, read, DecisionQueue)
	node.expectDecision(connection, action, DecisionQueue)
	for _, expected := range []*Request{action, read} {
		if due := node.TakeDueRequests(nil, 10); len(due) != 1 || due[0].Key != expected.Key || due[0].IsExpired {
			t.Fatalf("%+v are due, expected the start of %+v", due, expected)
		}
		slowReader.SetOutput(0)
	}
}
