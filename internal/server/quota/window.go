package quota

import (
	"time"

	"github.com/dovetailforge/meridian/internal/ledger/quotashare"
)

// chargeInterval is the resolution of a window. A mint counts for a period from the end of its interval.
const chargeInterval = 100 * time.Millisecond

// Charge holds amounts that were minted in one chargeInterval.
type Charge struct {
	amounts    quotashare.Amounts
	expiryTime time.Duration
}

// window holds the charges of the last quotashare.Period, oldest first, and their sum.
type window struct {
	charges []Charge
	sum     quotashare.Amounts
}

func (w *window) addCharge(amounts quotashare.Amounts, now time.Duration) Charge {
	expiryTime := now.Truncate(chargeInterval) + chargeInterval + quotashare.Period
	if len(w.charges) == 0 || w.charges[len(w.charges)-1].expiryTime < expiryTime {
		w.charges = append(w.charges, Charge{expiryTime: expiryTime})
	}
	last := &w.charges[len(w.charges)-1]
	last.amounts, w.sum = last.amounts.Add(amounts), w.sum.Add(amounts)
	return Charge{amounts, expiryTime}
}

// addChargeWithin adds nothing if the sum would exceed limit.
func (w *window) addChargeWithin(limit, amounts quotashare.Amounts, now time.Duration) (Charge, bool) {
	if w.sum.Add(amounts).Exceeds(limit) {
		return Charge{}, false
	}
	return w.addCharge(amounts, now), true
}

func (w *window) expireCharges(now time.Duration) {
	for ; len(w.charges) > 0 && w.charges[0].expiryTime <= now; w.charges = w.charges[1:] {
		w.sum = w.sum.Subtract(w.charges[0].amounts)
	}
}

// renewCharge makes charge count from now, unless it has expired or another attempt has renewed it.
func (w *window) renewCharge(charge Charge, now time.Duration) (renewed Charge, isRenewed bool) {
	w.expireCharges(now)
	for index := range w.charges {
		if previous := &w.charges[index]; previous.expiryTime == charge.expiryTime && !charge.amounts.Exceeds(previous.amounts) {
			previous.amounts, w.sum = previous.amounts.Subtract(charge.amounts), w.sum.Subtract(charge.amounts)
			return w.addCharge(charge.amounts, now), true
		}
	}
	return Charge{}, false
}
