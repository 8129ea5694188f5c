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

// maxPendingCounts holds the Limit.Base of the calls that one node has pending on one shard.
var maxPendingCounts = [ClassCount]int{ClassSession: sessionSlotCount, ClassInteractive: 40960, ClassCheckout: 8192, ClassBulk: 4096}

// reservedPendingCounts holds the Limit.Reserve of each class. With maxPendingCounts, they sum to the range of a token's index.
var reservedPendingCounts = [ClassCount]int{ClassInteractive: 2048, ClassCheckout: 1024, ClassBulk: 1024}

// The resources of a class in pendingTable.credentialUsage.
const (
	pendingCallsResource = iota
	pendingBytesResource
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
	shard        command.ShardID
	calls        []pendingCall
	freeIndexes  []uint16
	sequence     uint32
	usage        [ClassCount]struct{ callCount, byteCount int }
	sessionSlots SessionSlots
	// credentialUsage divides usage by credential.
	credentialUsage [ClassCount]CredentialUsage
}

func (t *pendingTable) getCount() int { return len(t.calls) - len(t.freeIndexes) }

// add stores call and returns its token, or 0 if its class has no room.
func (t *pendingTable) add(call *Call, node platform.NodeID) uint64 {
	usage, credentials := &t.usage[call.Class], &t.credentialUsage[call.Class]
	countLimit := Limit{Base: maxPendingCounts[call.Class], Reserve: reservedPendingCounts[call.Class]}
	if !credentials.HasCapacity(call.Caller, pendingCallsResource, usage.callCount, countLimit) ||
		!credentials.HasCapacity(call.Caller, pendingBytesResource, usage.byteCount, MakeLimit(maxPendingBytesPerClass)) ||
		call.Class == ClassSession && !t.sessionSlots.AdmitCall(call) {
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
	usage, credentials := &t.usage[call.Class], &t.credentialUsage[call.Class]
	usage.callCount += callCount
	usage.byteCount += callCount * len(call.Payload)
	credentials.AddAmount(call.Caller, pendingCallsResource, callCount)
	credentials.AddAmount(call.Caller, pendingBytesResource, callCount*len(call.Payload))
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
	if call.Class == ClassSession {
		t.sessionSlots.ReleaseCall(&call.Call)
	}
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
