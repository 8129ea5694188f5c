package admission

import "testing"

func TestFirstResponseOfAKindReservesExactlyItsCopies(t *testing.T) {
	node, request := newTestNode(t, Budgets{}), newRequest(0)
	connection := node.connect(1)
	request.MaxResponseBytes, request.ResponseKind = 1<<20, ResponseOrders
	ticket := node.expectDecision(connection, request, DecisionStart)
	connection.FinishRequest(&ticket, 0, 100)
	request.ResponseKind = ResponseItems
	const expectedBytes = 32<<10 + 4*(1<<20-32<<10)
	if ticket = node.expectDecision(connection, request, DecisionStart); ticket.reservedBytes != expectedBytes {
		t.Errorf("%d bytes reserved for the first response of a kind, expected %d", ticket.reservedBytes, expectedBytes)
	}
}
