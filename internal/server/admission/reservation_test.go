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

func TestTwoUnreadStreamsAboveTheShareAreExcessive(t *testing.T) {
	node := newTestNode(t, Budgets{})
	first, second := node.connect(1), node.connect(1)
	first.SetOutput(20 << 20)
	for sizeBytes, expected := range map[int]bool{10 << 20: false, 20 << 20: true} {
		if second.SetOutput(sizeBytes); first.IsCredentialOutputExcessive() != expected {
			t.Errorf("20 MiB and %d bytes unread: IsCredentialOutputExcessive is %v, expected %v", sizeBytes, !expected, expected)
		}
	}
}
