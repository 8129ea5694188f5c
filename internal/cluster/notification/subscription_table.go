package notification

import (
	"cmp"
	"slices"

	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// subscriptionTable holds the subscriptions of a Hub. Apart from removeEnded, no method takes time in proportion to their number.
type subscriptionTable struct {
	// byLocation lists those that have not ended, oldest first.
	byLocation map[uint64][]*subscription
	// ordered is in the order of serial numbers. It keeps the ended ones until removeEnded.
	ordered    []*subscription
	lastSerial uint64
	liveCount  int
}

func (t *subscriptionTable) addSubscription(added *subscription) {
	t.lastSerial++
	t.liveCount++
	added.serial, t.ordered = t.lastSerial, append(t.ordered, added)
	t.byLocation[added.session.Location] = append(t.byLocation[added.session.Location], added)
}

// findSubscription returns the one of session on stream, or nil.
func (t *subscriptionTable) findSubscription(stream Stream, session command.Session) *subscription {
	for _, s := range t.byLocation[session.Location] {
		if s.stream == stream && s.session == session {
			return s
		}
	}
	return nil
}

// unlinkSubscription takes ended, which may never have been added, out of byLocation.
func (t *subscriptionTable) unlinkSubscription(ended *subscription) {
	location := ended.session.Location
	index := slices.Index(t.byLocation[location], ended)
	if index < 0 {
		return
	}
	t.liveCount--
	if t.byLocation[location] = slices.Delete(t.byLocation[location], index, index+1); len(t.byLocation[location]) == 0 {
		delete(t.byLocation, location)
	}
}

// removeEnded returns the number of subscriptions that it removed from ordered.
func (t *subscriptionTable) removeEnded() int {
	previousCount := len(t.ordered)
	t.ordered = slices.DeleteFunc(t.ordered, (*subscription).isEnded)
	return previousCount - len(t.ordered)
}

// listBetween returns the part of ordered whose serial numbers are above afterSerial and at most lastSerial.
func (t *subscriptionTable) listBetween(afterSerial, lastSerial uint64) []*subscription {
	return t.ordered[t.countUpTo(afterSerial):t.countUpTo(lastSerial)]
}

func (t *subscriptionTable) countUpTo(serial uint64) int {
	if serial >= t.lastSerial {
		return len(t.ordered)
	}
	count, _ := slices.BinarySearchFunc(t.ordered, serial+1, func(s *subscription, serial uint64) int { return cmp.Compare(s.serial, serial) })
	return count
}
