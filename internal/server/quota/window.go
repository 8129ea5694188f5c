package quota

import (
	"cmp"
	"slices"
	"time"

	"github.com/dovetailforge/meridian/internal/ledger/quotashare"
)

// chargeInterval is the resolution of a window. A mint counts for a period from the end of the interval of its deadline.
const chargeInterval = 100 * time.Millisecond

// Charge holds amounts that are minted no later than deadline.
type Charge struct {
	amounts  quotashare.Amounts
	deadline time.Duration
}

func (c Charge) getExpiryTime() time.Duration {
	return c.deadline.Truncate(chargeInterval) + chargeInterval + quotashare.Period
}

// chargeGroup holds the sum of the charges that have one expiry time.
type chargeGroup struct {
	amounts    quotashare.Amounts
	expiryTime time.Duration
}

// window holds the charges that have not expired, in the order of their expiry, and their sum.
type window struct {
	charges []chargeGroup
	sum     quotashare.Amounts
}

func (w *window) findGroup(charge Charge) (index int, isFound bool) {
	return slices.BinarySearchFunc(w.charges, charge.getExpiryTime(), func(group chargeGroup, expiryTime time.Duration) int {
		return cmp.Compare(group.expiryTime, expiryTime)
	})
}

func (w *window) addCharge(charge Charge) {
	index, isFound := w.findGroup(charge)
	if !isFound {
		w.charges = slices.Insert(w.charges, index, chargeGroup{expiryTime: charge.getExpiryTime()})
	}
	w.charges[index].amounts, w.sum = w.charges[index].amounts.Add(charge.amounts), w.sum.Add(charge.amounts)
}

// removeCharge undoes addCharge. It returns false for a charge that has expired, and for the zero value.
func (w *window) removeCharge(charge Charge) bool {
	index, isFound := w.findGroup(charge)
	if !isFound || charge == (Charge{}) {
		return false
	}
	group := &w.charges[index]
	if group.amounts, w.sum = group.amounts.Subtract(charge.amounts), w.sum.Subtract(charge.amounts); group.amounts == (quotashare.Amounts{}) {
		w.charges = slices.Delete(w.charges, index, index+1)
	}
	return true
}

func (w *window) expireCharges(now time.Duration) {
	for ; len(w.charges) > 0 && w.charges[0].expiryTime <= now; w.charges = w.charges[1:] {
		w.sum = w.sum.Subtract(w.charges[0].amounts)
	}
}
