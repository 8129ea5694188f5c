package movequeue

import (
	"sync"
	"time"

	"github.com/dovetailforge/meridian/internal/base/reservation"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
)

const (
	// limitedMoveBytes is the reservation.Limit.Base of the moves with a limit.
	limitedMoveBytes = 4 * mediumLimitBytes
	// stallTimeout is how long a move that is neither released nor renewed delays others. It may wait for a lost shard.
	stallTimeout = 5 * time.Second
	// A move is forgotten if no call has named it for waiterTimeout while it waits, or for holderTimeout.
	waiterTimeout, holderTimeout = 2 * PollInterval, time.Minute
)

// Queue holds the reservations of one shard's leader. It needs no timer, because whoever waits repeats its call. It is safe
// for concurrent use.
type Queue struct {
	getTime func() time.Duration
	// The classes are separate, so that the largest moves do not delay the others.
	limited, unlimited *reservation.Class

	// mutex is held during every call of a class, and so during its callbacks.
	mutex     sync.Mutex
	moves     map[uint64]*move
	replies   []routing.Reply
	sweepTime time.Duration
}

type move struct {
	class      *reservation.Class
	held       reservation.Reservation
	amount     int
	expiryTime time.Duration
	isGranted  bool
	// sink and token are those of the unanswered OperationReserve. Without one, sink is nil.
	sink  routing.Sink
	token uint64
}

// NewQueue returns an empty Queue. getTime returns a monotonic time.
func NewQueue(getTime func() time.Duration) *Queue {
	newClass := func(limit reservation.Limit) *reservation.Class {
		return reservation.NewClass(reservation.Options{Limit: limit, GetTime: getTime, StallTimeout: stallTimeout})
	}
	return &Queue{
		getTime: getTime, moves: map[uint64]*move{},
		limited: newClass(reservation.MakeLimit(limitedMoveBytes)), unlimited: newClass(reservation.Limit{Base: 1}),
	}
}

// HandleCall serves a call for whose payload IsRequest is true. A call that waits gets routing.StatusDeadlineExceeded only
// after its deadline, with a later call, so its sender must have a timer, as a routing.Router has.
func (q *Queue) HandleCall(call routing.Call) {
	request, err := decodeRequest(call.Payload)
	if err != nil {
		call.Sink.DeliverReply(call.Token, routing.StatusUnavailable, nil)
		return
	}
	q.mutex.Lock()
	now := q.getTime()
	q.removeExpiredMoves(now)
	if found := q.moves[request.MoveID]; request.Operation == OperationReserve {
		q.reserveMove(request, &call, now)
	} else {
		if found != nil && request.Operation == OperationRelease {
			q.removeMove(request.MoveID)
		} else if found != nil && found.isGranted {
			found.renew(now)
		}
		q.replies = append(q.replies, routing.Reply{Sink: call.Sink, Token: call.Token})
	}
	replies := q.replies
	q.replies = nil
	q.mutex.Unlock()
	for _, reply := range replies {
		reply.Sink.DeliverReply(reply.Token, reply.Status, nil)
	}
}

// GetWaitingCount returns the number of moves that wait.
func (q *Queue) GetWaitingCount() int {
	return q.limited.GetStats().WaitingCount + q.unlimited.GetStats().WaitingCount
}

func (q *Queue) reserveMove(request Request, call *routing.Call, now time.Duration) {
	m := q.moves[request.MoveID]
	if m == nil {
		m = &move{class: q.limited, amount: request.LimitBytes}
		if request.LimitBytes > mediumLimitBytes {
			m.class, m.amount = q.unlimited, 1
		}
		m.held = reservation.Reservation{
			Owner: call.Caller.GetCredentialOwner(), IsUrgent: request.IsUrgent,
			OnGrant: func() { q.grantMove(m) }, OnEviction: func() { delete(q.moves, request.MoveID) },
		}
		m.held.Owner.Caller = request.MoveID >> randomIDBits
		q.moves[request.MoveID] = m
	}
	q.answerMove(m, routing.StatusDeadlineExceeded)
	m.sink, m.token, m.expiryTime = call.Sink, call.Token, now+waiterTimeout
	if m.isGranted || m.class.Reserve(&m.held, m.amount) {
		q.grantMove(m)
	}
}

func (q *Queue) grantMove(m *move) {
	m.isGranted = true
	m.renew(q.getTime())
	q.answerMove(m, routing.StatusAnswered)
}

func (m *move) renew(now time.Duration) {
	m.held.BeginWait(now)
	m.expiryTime = now + holderTimeout
}

func (q *Queue) answerMove(m *move, status routing.Status) {
	if m.sink != nil {
		q.replies, m.sink = append(q.replies, routing.Reply{Sink: m.sink, Token: m.token, Status: status}), nil
	}
}

func (q *Queue) removeMove(moveID uint64) {
	m := q.moves[moveID]
	delete(q.moves, moveID)
	q.answerMove(m, routing.StatusDeadlineExceeded)
	m.class.Release(&m.held)
}

// removeExpiredMoves forgets the moves of gateways that have stopped.
func (q *Queue) removeExpiredMoves(now time.Duration) {
	if now < q.sweepTime {
		return
	}
	q.sweepTime = now + PollInterval/2
	// A removal can grant another move, which renews it.
	var expiredIDs []uint64
	for moveID, m := range q.moves {
		if now >= m.expiryTime {
			expiredIDs = append(expiredIDs, moveID)
		}
	}
	for _, moveID := range expiredIDs {
		if q.moves[moveID] != nil {
			q.removeMove(moveID)
		}
	}
}
