package shardserver

import (
	"time"

	"github.com/dovetailforge/meridian/internal/base/memory/hashtable"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
)

// credentialUsage divides proposer.outstanding, proposer.queuedBytes and proposer.bookOutstanding by credential. The proposer's
// mutex protects it, and the callers of the methods in this file hold that.
type credentialUsage struct {
	slots, queuedBytes [routing.ClassCount]routing.CredentialUsage
	bookCalls          routing.CredentialUsage
}

// hasCapacity reports whether the slot pool, the queue and the book of call admit its credential.
func (p *proposer) hasCapacity(call *routing.Call) bool {
	usage, class := &p.credentialUsage, call.Class
	slotLimit := routing.MakeLimit(classLimits[class].outstandingCount)
	if !usesSessionSlots(call) && !usage.slots[class].HasCapacity(call.Caller, uint32(call.SlotPool), p.outstanding[class][call.SlotPool], slotLimit) {
		return false
	}
	return usage.queuedBytes[class].HasCapacity(call.Caller, 0, p.queuedBytes[class], routing.MakeLimit(maxQueuedCallBytes)) && (call.Commodity == 0 ||
		usage.bookCalls.HasCapacity(call.Caller, call.Commodity, int(p.bookOutstanding.Get(hashtable.ID(call.Commodity))), routing.MakeLimit(maxBookCallCount)))
}

// admitToBacklog is entrySizer.admitCall, except that a standing queue admits a credential up to an equal part of its limit.
func (p *proposer) admitToBacklog(call *routing.Call, now time.Duration) bool {
	usage := &p.credentialUsage.queuedBytes[call.Class]
	return p.sizer.admitCall(call.Class, p.queuedBytes[call.Class], now) ||
		usage.GetAmount(call.Caller, 0)*usage.GetHolderCount() <= p.sizer.getMaxBacklogBytes(call.Class)
}

func (p *proposer) addOutstandingCalls(call *routing.Call, change int) {
	p.outstanding[call.Class][call.SlotPool] += change
	p.credentialUsage.slots[call.Class].AddAmount(call.Caller, uint32(call.SlotPool), change)
	if call.Commodity == 0 {
		return
	}
	p.credentialUsage.bookCalls.AddAmount(call.Caller, call.Commodity, change)
	if count := p.bookOutstanding.Get(hashtable.ID(call.Commodity)) + int32(change); count != 0 {
		p.bookOutstanding.Set(hashtable.ID(call.Commodity), count)
	} else {
		p.bookOutstanding.Delete(hashtable.ID(call.Commodity))
	}
}

func (p *proposer) queueCall(call routing.Call) {
	p.queued[call.Class] = append(p.queued[call.Class], call)
	p.addQueuedBytes(&call, len(call.Payload))
}

func (p *proposer) addQueuedBytes(call *routing.Call, change int) {
	p.queuedBytes[call.Class] += change
	p.credentialUsage.queuedBytes[call.Class].AddAmount(call.Caller, 0, change)
}
