package gateway

import (
	"bytes"
	"slices"
	"sync"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy"
	"github.com/dovetailforge/meridian/internal/server/quota"
)

// maxLargeMoveTime is how long an unanswered large move delays the next. It may be waiting for a lost shard.
const maxLargeMoveTime = 5 * time.Second

var (
	largeMoveMessage       = []byte(economy.LargeMoveMessage)
	largeMoveDelayResponse = encodeQueueFailure("the transaction waited too long in the node's queue of large moves")
)

// limitedMove is the sink of a command with HasMoveLimit. Only the shards know the size of its items. If one refuses it for
// that size, it has reserved nothing, and waits in the largeMoveQueue.
type limitedMove struct {
	exchange *exchange
	// call has the exchange as its Sink.
	call routing.Call
	// mintCharge is renewed when the move leaves the queue, because it mints only then.
	mintCharge quota.Charge
	// timer ends the wait in the queue, and then the turn of the move. largeMoveQueue.mutex protects it.
	timer *time.Timer
}

// DeliverReply implements routing.Sink.
func (m *limitedMove) DeliverReply(token uint64, status routing.Status, payload []byte) {
	if isLargeMoveRefusal(payload) {
		m.exchange.gateway.largeMoves.addMove(m)
	} else {
		m.exchange.DeliverReply(token, status, payload)
	}
}

// isLargeMoveRefusal decodes only a payload that contains the message. The burned_amounts of a result can have the same bytes.
func isLargeMoveRefusal(payload []byte) bool {
	if !bytes.Contains(payload, largeMoveMessage) {
		return false
	}
	response := &meridianv1.Response{}
	return response.UnmarshalVT(payload) == nil && response.Error.GetMessage() == economy.LargeMoveMessage
}

// unlimitedMove is the sink of a limitedMove that has left the queue.
type unlimitedMove limitedMove

// DeliverReply implements routing.Sink.
func (m *unlimitedMove) DeliverReply(token uint64, status routing.Status, payload []byte) {
	m.exchange.DeliverReply(token, status, payload)
	m.exchange.gateway.largeMoves.finishMove((*limitedMove)(m))
}

// largeMoveQueue submits one command at a time without HasMoveLimit. The credentials are served round-robin, and the moves of
// each in the order of arrival. It is safe for concurrent use.
type largeMoveQueue struct {
	mutex   sync.Mutex
	running *limitedMove
	// waiting is in the order of the credentials' turns. A credential whose moves timed out keeps its position for a retry, until
	// the queue is idle. Otherwise its only move would starve whenever a rotation takes longer than the move may wait.
	waiting []credentialMoves
}

type credentialMoves struct {
	caller routing.Caller
	moves  []*limitedMove
}

func (q *largeMoveQueue) findCredentialIndex(move *limitedMove) int {
	return slices.IndexFunc(q.waiting, func(entry credentialMoves) bool { return entry.caller == move.call.Caller })
}

// addMove queues move for at most half of its remaining time, which leaves the other half for its execution.
func (q *largeMoveQueue) addMove(move *limitedMove) {
	// The copy also releases the payloads of the rest of the batch.
	move.call.Payload = command.RemoveMoveLimit(move.call.Payload)
	gateway := move.exchange.gateway
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if index := q.findCredentialIndex(move); index >= 0 {
		q.waiting[index].moves = append(q.waiting[index].moves, move)
	} else {
		q.waiting = append(q.waiting, credentialMoves{move.call.Caller, []*limitedMove{move}})
	}
	move.timer = time.AfterFunc((move.call.Deadline-gateway.options.Runtime.MonotonicTime())/2, func() {
		if q.removeMove(move) {
			gateway.counters.overloadedCount.Add(1)
			move.exchange.finishRequest(move.call.Token, largeMoveDelayResponse, false)
		}
	})
	q.startNextMove()
}

// removeMove reports whether move was waiting.
func (q *largeMoveQueue) removeMove(move *limitedMove) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := q.findCredentialIndex(move)
	if index < 0 {
		return false
	}
	moveIndex := slices.Index(q.waiting[index].moves, move)
	if moveIndex < 0 {
		return false
	}
	q.waiting[index].moves = slices.Delete(q.waiting[index].moves, moveIndex, moveIndex+1)
	return true
}

// finishMove ends the turn of move, unless it has ended.
func (q *largeMoveQueue) finishMove(move *limitedMove) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.running == move {
		move.timer.Stop()
		q.running = nil
		q.startNextMove()
	}
}

// startNextMove submits a waiting move if none is running. The caller holds the mutex.
func (q *largeMoveQueue) startNextMove() {
	if q.running != nil {
		return
	}
	index := slices.IndexFunc(q.waiting, func(entry credentialMoves) bool { return len(entry.moves) > 0 })
	if index < 0 {
		q.waiting = nil
		return
	}
	move, remaining := q.waiting[index].moves[0], q.waiting[index].moves[1:]
	q.waiting[index].moves[0] = nil
	if q.waiting = slices.Delete(q.waiting, index, index+1); len(remaining) > 0 {
		q.waiting = append(q.waiting, credentialMoves{move.call.Caller, remaining})
	}
	move.timer.Stop()
	q.running, move.timer = move, time.AfterFunc(maxLargeMoveTime, func() { q.finishMove(move) })
	call := move.call
	call.Sink = (*unlimitedMove)(move)
	// Submit may deliver the reply, which needs the mutex.
	go func() {
		if move.exchange.ctx.Err() != nil {
			call.Sink.DeliverReply(call.Token, routing.StatusUnavailable, nil)
		} else {
			gateway := move.exchange.gateway
			gateway.quotas.RenewCharge(move.exchange.credential, move.mintCharge)
			gateway.options.Cluster.Submit([]routing.Call{call})
		}
	}()
}
