package movequeue

import (
	"slices"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/routing"
)

// testQueue uses the ID of a move as the token of its OperationReserve, and 0 for other calls.
type testQueue struct {
	*Queue
	t          *testing.T
	now        time.Duration
	grantedIDs []uint64
}

func newTestQueue(t *testing.T) *testQueue {
	q := &testQueue{t: t}
	q.Queue = NewQueue(func() time.Duration { return q.now })
	return q
}

func (q *testQueue) DeliverReply(token uint64, status routing.Status, _ []byte) {
	if token != 0 && status == routing.StatusAnswered {
		q.grantedIDs = append(q.grantedIDs, token)
	}
}

func (q *testQueue) reserveMoves(limitBytes int, moveIDs ...uint64) {
	for _, moveID := range moveIDs {
		q.HandleCall(routing.Call{Payload: Request{Operation: OperationReserve, MoveID: moveID, LimitBytes: limitBytes}.Encode(), Sink: q, Token: moveID})
	}
}

func (q *testQueue) sendOperation(operation Operation, moveID uint64) {
	q.HandleCall(routing.Call{Payload: Request{Operation: operation, MoveID: moveID}.Encode(), Sink: q})
}

func (q *testQueue) assertGranted(expectedIDs ...uint64) {
	q.t.Helper()
	if !slices.Equal(q.grantedIDs, expectedIDs) {
		q.t.Fatalf("at %v, moves %v were granted, expected %v", q.now, q.grantedIDs, expectedIDs)
	}
	q.grantedIDs = nil
}

func TestLimitedMovesShareBytesBesideOneUnlimitedMove(t *testing.T) {
	q := newTestQueue(t)
	q.reserveMoves(Unlimited, 1, 2)
	q.reserveMoves(mediumLimitBytes, 3, 4, 5, 6, 7)
	q.assertGranted(1, 3, 4, 5, 6)
	q.sendOperation(OperationRelease, 3)
	q.sendOperation(OperationRelease, 1)
	q.assertGranted(7, 2)
}

func TestHolderIsEvictedUnlessItIsRenewed(t *testing.T) {
	q := newTestQueue(t)
	q.reserveMoves(Unlimited, 1)
	q.assertGranted(1)
	for ; q.now < 2*stallTimeout; q.now += PollInterval {
		if q.reserveMoves(Unlimited, 2); q.now == stallTimeout-PollInterval {
			q.sendOperation(OperationRenew, 1)
		}
		if q.now == 2*stallTimeout-PollInterval {
			q.assertGranted(2)
		}
		q.assertGranted()
	}
	// The late release of the evicted move frees nothing.
	q.reserveMoves(Unlimited, 3)
	q.sendOperation(OperationRelease, 1)
	q.assertGranted()
}

func TestMovesOfAStoppedGatewayAreForgotten(t *testing.T) {
	q := newTestQueue(t)
	q.reserveMoves(Unlimited, 1, 2, 3, 4)
	q.now = PollInterval
	q.reserveMoves(Unlimited, 4)
	q.now = waiterTimeout
	q.sendOperation(OperationRelease, 1)
	q.assertGranted(1, 4)
	q.now += holderTimeout
	if q.sendOperation(OperationRenew, 9); len(q.moves) != 0 {
		t.Errorf("%d moves remain after holderTimeout, expected 0", len(q.moves))
	}
}
