package shardserver

import (
	"slices"
	"time"

	"github.com/dovetailforge/meridian/internal/base/memory/hashtable"
	"github.com/dovetailforge/meridian/internal/base/reservation"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
)

var (
	queuedBytesLimit, bookCallLimit = reservation.MakeLimit(maxQueuedCallBytes), reservation.MakeLimit(maxBookCallCount)
	slotLimits                      = makeSlotLimits()
)

func makeSlotLimits() (limits [routing.ClassCount][slotPoolCount]reservation.Limit) {
	for class := range limits {
		for pool := range limits[class] {
			limits[class][pool] = reservation.MakeLimit(classLimits[class].outstandingCount)
		}
	}
	limits[routing.ClassSession][writeSlots] = routing.SessionSlotLimit
	checkoutLimit := &limits[routing.ClassCheckout][writeSlots]
	checkoutLimit.CallerReserve = checkoutLimit.Reserve / 2
	return limits
}

// callUsage holds a leader's classes in the node's tree of reservations. The proposer's mutex protects it, and the callers of
// the methods in this file hold that.
type callUsage struct {
	slots       [routing.ClassCount][slotPoolCount]reservation.Usage
	queuedBytes [routing.ClassCount]reservation.Usage
	// books has the books with unanswered calls, by commodity. spareBooks holds empty elements.
	books      hashtable.Table[hashtable.ID, *reservation.Usage]
	spareBooks []*reservation.Usage
}

// hasCapacity reports whether the slot pool, the queue and the book of call admit it.
func (u *callUsage) hasCapacity(call *routing.Call) bool {
	class, credential := call.Class, call.Caller.GetCredentialOwner()
	if !u.slots[class][call.SlotPool].HasCapacity(call.Caller.GetOwner(), 1, &slotLimits[class][call.SlotPool]) ||
		!u.queuedBytes[class].HasCapacity(credential, 1, &queuedBytesLimit) {
		return false
	}
	if call.Commodity == 0 {
		return true
	}
	book := u.books.Get(hashtable.ID(call.Commodity))
	return book == nil || book.HasCapacity(credential, 1, &bookCallLimit)
}

func (u *callUsage) addOutstandingCalls(call *routing.Call, change int) {
	u.slots[call.Class][call.SlotPool].AddAmount(call.Caller.GetOwner(), change)
	if call.Commodity == 0 {
		return
	}
	commodity := hashtable.ID(call.Commodity)
	book := u.books.Get(commodity)
	if book == nil {
		if last := len(u.spareBooks) - 1; last >= 0 {
			book, u.spareBooks = u.spareBooks[last], u.spareBooks[:last]
		} else {
			book = &reservation.Usage{}
		}
		u.books.Set(commodity, book)
	}
	if book.AddAmount(call.Caller.GetCredentialOwner(), change); book.GetTotalAmount() == 0 {
		u.books.Delete(commodity)
		u.spareBooks = append(u.spareBooks, book)
	}
}

func (u *callUsage) addQueuedBytes(call *routing.Call, change int) {
	u.queuedBytes[call.Class].AddAmount(call.Caller.GetCredentialOwner(), change)
}

// admitToBacklog is entrySizer.admitCall, except that a standing queue admits a credential up to an equal part of its limit.
func (p *proposer) admitToBacklog(call *routing.Call, now time.Duration) bool {
	usage := &p.usage.queuedBytes[call.Class]
	return p.sizer.admitCall(call.Class, usage.GetTotalAmount(), now) ||
		usage.GetCredentialAmount(call.Caller.GetCredentialOwner())*usage.GetCredentialCount() <= p.sizer.getMaxBacklogBytes(call.Class)
}

func (p *proposer) queueCall(call routing.Call) {
	p.queued[call.Class] = slices.Insert(p.queued[call.Class], findQueueIndex(p.queued[call.Class], call.Payload), call)
	p.usage.addQueuedBytes(&call, len(call.Payload))
}
