// Package movequeue bounds the large moves that a shard's replicas hold at once, whichever nodes submit them.
//
// A shard refuses a move that exceeds its deterministic budget, and reports the size. The gateway then reserves that size
// on the leader of each of the move's shards, in ascending order of their slots, and submits the move again with the
// reservation as its limit. A waiting move holds no item, and the order is the same for all, so no two block each other.
//
// Any other command that exceeds a shard's budget of work takes the same path, and counts as a move.
//
// Reservations bound only memory and time. They are not replicated, and a lost one changes no result.
package movequeue

import (
	"math"
	"time"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	// PollInterval is the longest timeout of an OperationReserve. The gateway repeats it, which shows that it is alive.
	PollInterval = time.Second
	// Unlimited is the limit of a move that runs alone on its shards.
	Unlimited = math.MaxInt32

	smallLimitBytes, mediumLimitBytes = 256 << 10, 2 << 20
	randomIDBits                      = 48
)

// SelectLimit returns the limit for a move that a shard has refused at movedBytes. An evaluation stops at its limit, so the
// move can be larger, and be refused again.
func SelectLimit(movedBytes int) (limitBytes int) {
	switch {
	case movedBytes <= smallLimitBytes:
		return smallLimitBytes
	case movedBytes <= mediumLimitBytes:
		return mediumLimitBytes
	}
	return Unlimited
}

// Operation is what a Request asks for.
type Operation uint8

// The operations. Each reply has no payload.
const (
	// OperationReserve gets routing.StatusAnswered once the move holds its reservation.
	OperationReserve Operation = 1
	// OperationRenew keeps the reservation of a move that waits for another shard from being evicted.
	OperationRenew Operation = 2
	// OperationRelease ends a reservation or a wait.
	OperationRelease Operation = 3
)

// Request is the payload of a call to a Queue.
type Request struct {
	Operation Operation
	// MoveID is new for each LimitBytes of a move. Its lowest randomIDBits are random, and the others identify the sender. Where
	// an earlier release makes all random, each move counts as a sender.
	MoveID     uint64
	LimitBytes int
	// IsUrgent is set if the move already holds a reservation on another shard.
	IsUrgent bool
}

// header is that of a command without a slot, parts or actor.
var header = [...]byte{byte(command.TypeMoveReservation), 0, 0, 0, 0}

// IsRequest reports whether payload is a Request, and no command.
func IsRequest(payload []byte) bool { return len(payload) >= len(header) && payload[0] == header[0] }

// Encode returns the payload.
func (r Request) Encode() []byte {
	payload := append(append(make([]byte, 0, 24), header[:]...), byte(r.Operation))
	return codec.AppendBool(codec.AppendUint(codec.AppendFixed64(payload, r.MoveID), uint64(r.LimitBytes)), r.IsUrgent)
}

func decodeRequest(payload []byte) (Request, error) {
	reader := codec.NewReader(payload[len(header):])
	request := Request{Operation: Operation(reader.Byte()), MoveID: reader.Fixed64(), LimitBytes: int(min(reader.Uint(), Unlimited)), IsUrgent: reader.Bool()}
	return request, reader.Err()
}
