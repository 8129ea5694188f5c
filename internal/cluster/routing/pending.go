package routing

import (
	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// A token names a pending call: 16 bits of shard ID, a 32-bit sequence number and a 16-bit table index.
const (
	tokenShardShift    = 48
	tokenSequenceShift = 16

	maxPendingBytesPerClass = 32 << 20
)

// maxPendingCounts bounds the calls that one node has pending on one shard. The sum fits a token's index.
var maxPendingCounts = [ClassCount]int{ClassSession: sessionSlotCount, ClassInteractive: 40960, ClassCheckout: 8192, ClassBulk: 4096}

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
	shard        command.ShardID
	calls        []pendingCall
	freeIndexes  []uint16
	sequence     uint32
	usage        [ClassCount]struct{ callCount, byteCount int }
	sessionSlots SessionSlots
}

func (t *pendingTable) getCount() int { return len(t.calls) - len(t.freeIndexes) }

// add stores call and returns its token, or 0 if its class has no room.
func (t *pendingTable) add(call *Call, node platform.NodeID) uint64 {
	usage := &t.usage[call.Class]
	if usage.callCount >= maxPendingCounts[call.Class] || usage.byteCount >= maxPendingBytesPerClass ||
		call.Class == ClassSession && !t.sessionSlots.AdmitCall(call) {
		return 0
	}
	usage.callCount++
	usage.byteCount += len(call.Payload)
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
	usage := &t.usage[call.Class]
	if call.Class == ClassSession {
		t.sessionSlots.ReleaseCall(&call.Call)
	}
	usage.callCount--
	usage.byteCount -= len(call.Payload)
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
