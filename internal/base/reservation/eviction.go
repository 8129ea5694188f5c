package reservation

import (
	"cmp"
	"slices"
	"time"
)

func (c *Class) addHolder(r *Reservation) {
	r.state = stateHeld
	c.usage.AddAmount(r.Owner, r.amount)
	if r.OnEviction != nil {
		c.evictable = append(c.evictable, r)
	}
}

func (c *Class) removeHolder(r *Reservation) {
	c.usage.AddAmount(r.Owner, -r.amount)
	if index := slices.Index(c.evictable, r); index >= 0 {
		c.evictable = slices.Delete(c.evictable, index, index+1)
	}
}

// makeCapacity reports whether r fits. It evicts holders only if r fits without them.
func (c *Class) makeCapacity(r *Reservation) (hasCapacity bool) {
	var victims []*Reservation
	for {
		if hasCapacity = c.usage.HasCapacity(r.Owner, r.amount, &c.options.Limit); hasCapacity {
			break
		}
		victim := c.selectVictim(r, victims)
		if victim == nil {
			break
		}
		victims = append(victims, victim)
		c.usage.AddAmount(victim.Owner, -victim.amount)
	}
	for _, victim := range victims {
		if c.usage.AddAmount(victim.Owner, victim.amount); hasCapacity {
			c.removeHolder(victim)
			victim.state = stateEvicted
			victim.OnEviction()
		}
	}
	return hasCapacity
}

// selectVictim returns the largest stalled holder outside selected: of the credential that holds the most, the one that holds
// the most, and of equal ones the oldest. Without one, a preemptible class yields that credential's newest holder to r.
func (c *Class) selectVictim(r *Reservation, selected []*Reservation) *Reservation {
	if len(c.evictable) == 0 {
		return nil
	}
	var stalled, preempted *Reservation
	now, minPreemptedAmount := c.options.GetTime(), c.usage.GetCredentialAmount(r.Owner)+r.amount
	for index, holder := range c.evictable {
		switch {
		case slices.Contains(selected, holder):
		case c.isStalled(index, now):
			if stalled == nil || c.compareHolders(holder, stalled) > 0 {
				stalled = holder
			}
		case c.options.IsPreemptible && c.usage.GetCredentialAmount(holder.Owner)-holder.amount >= minPreemptedAmount:
			if preempted == nil || c.compareHolders(holder, preempted) >= 0 {
				preempted = holder
			}
		}
	}
	return cmp.Or(stalled, preempted)
}

func (c *Class) isStalled(holderIndex int, now time.Duration) bool {
	timeout, waitTime := c.options.StallTimeout, c.evictable[holderIndex].waitTime.Load()
	if holderIndex == 0 {
		timeout = max(timeout, c.options.OldestStallTimeout)
	}
	return waitTime != 0 && now-time.Duration(waitTime-1) >= timeout
}

func (c *Class) compareHolders(left, right *Reservation) int {
	return cmp.Or(cmp.Compare(c.usage.GetCredentialAmount(left.Owner), c.usage.GetCredentialAmount(right.Owner)), cmp.Compare(left.amount, right.amount))
}
