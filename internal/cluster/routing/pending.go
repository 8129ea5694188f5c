package routing

import (
	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/base/reservation"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// A token names a pending call: 16 bits of shard ID, a 32-bit sequence number and a 16-bit table index.
const (
	tokenShardShift    = 48
	tokenSequenceShift = 16

	maxPendingBytesPerClass = 32 << 20
)

var (
	// pendingCallLimits bounds the calls that one node has pending on one shard. They sum to the range of a token's index.
	pendingCallLimits = [ClassCount]reservation.Limit{
		ClassSession: SessionSlotLimit, ClassInteractive: {Base: 40960, Reserve: 2048},
		ClassCheckout: {Base: 8192, Reserve: 1024, CallerReserve: 512}, ClassBulk: {Base: 4096, Reserve: 1024},
	}
	pendingBytesLimit = reservation.MakeLimit(maxPendingBytesPerClass)
)

// pendingCall is a call that has not been answered.
type pendingCall struct {
	Call
	// token is 0 in a free element.
	token uint64
	// node is where the call was sent, or 0 while it is held.
	node platform.NodeID
}

// pendingTable holds one shard's pending calls in reused elements. It is not safe for concurrent use.
type pendingTable struct {
	shard       command.ShardID
	calls       []pendingCall
	freeIndexes []uint16
	sequence    uint32
	usage       [ClassCount]struct{ calls, bytes reservation.Usage }
}

func (t *pendingTable) getCount() int { return len(t.calls) - len(t.freeIndexes) }

// add stores call and returns its token, or 0 if its class has no room.
func (t *pendingTable) add(call *Call, node platform.NodeID) uint64 {
	call.IdentifyLocation()
	if usage := &t.usage[call.Class]; !usage.calls.HasCapacity(call.Caller.GetOwner(), 1, &pendingCallLimits[call.Class]) ||
		!usage.bytes.HasCapacity(call.Caller.GetCredentialOwner(), 1, &pendingBytesLimit) {
		return 0
	}
	t.addUsage(call, 1)
	index := uint16(len(t.calls))
	if last := len(t.freeIndexes) - 1; last >= 0 {
		index, t.freeIndexes = t.freeIndexes[last], t.freeIndexes[:last]
	} else {
		t.calls = append(t.calls, pendingCall{})
	}
	t.sequence++
	token := uint64(t.shard)<<tokenShardShift | uint64(t.sequence)<<tokenSequenceShift | uint64(index)
	t.calls[index] = pendingCall{Call: *call, token: token, node: node}
	return token
}

func (t *pendingTable) addUsage(call *Call, callCount int) {
	usage := &t.usage[call.Class]
	usage.calls.AddAmount(call.Caller.GetOwner(), callCount)
	usage.bytes.AddAmount(call.Caller.GetCredentialOwner(), callCount*len(call.Payload))
}

// prefetch starts to load the call with token into the CPU cache.
func (t *pendingTable) prefetch(token uint64) {
	if index := int(uint16(token)); index < len(t.calls) {
		cpucache.Prefetch(&t.calls[index])
	}
}

// find returns the call with token, or nil if it has been answered.
func (t *pendingTable) find(token uint64) *pendingCall {
	if index := int(uint16(token)); index < len(t.calls) && t.calls[index].token == token {
		return &t.calls[index]
	}
	return nil
}

func (t *pendingTable) remove(call *pendingCall) {
	t.addUsage(&call.Call, -1)
	t.freeIndexes = append(t.freeIndexes, uint16(call.token))
	*call = pendingCall{}
	if t.getCount() == 0 {
		// Scans then cost no more than the present load needs.
		t.calls, t.freeIndexes = t.calls[:0], t.freeIndexes[:0]
	}
}

// extract removes the calls that match, and appends them to extracted.
func (t *pendingTable) extract(extracted []Call, matches func(*pendingCall) bool) []Call {
	for index := 0; index < len(t.calls); index++ {
		if call := &t.calls[index]; call.token != 0 && matches(call) {
			extracted = append(extracted, call.Call)
			t.remove(call)
		}
	}
	return extracted
}
