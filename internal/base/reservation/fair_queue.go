package reservation

import (
	"slices"
	"sort"
)

// fairQueue serves credentials round-robin, the callers of each too, and the reservations of a caller in the order of arrival.
//
// A credential whose reservations have given up keeps its position for a retry, until it is served or the class is idle.
// Otherwise it would starve whenever a rotation takes longer than its timeout.
type fairQueue struct {
	// lanes is in the order of the next turns.
	lanes             []*lane
	lanesByCredential map[uint64]*lane
	waitingCount      int
}

// lane holds the reservations of one credential, in the order of their rounds. That of an urgent one is 0.
type lane struct {
	reservations []*Reservation
	// round is the highest that has been served. lastRounds has that of each waiting caller's last reservation.
	round      uint64
	lastRounds map[uint64]uint64
}

// getFirst returns nil for an empty lane.
func (l *lane) getFirst() *Reservation {
	if len(l.reservations) == 0 {
		return nil
	}
	return l.reservations[0]
}

func (q *fairQueue) addReservation(r *Reservation) {
	target := q.lanesByCredential[r.Owner.Credential]
	if target == nil {
		if q.lanesByCredential == nil {
			q.lanesByCredential = map[uint64]*lane{}
		}
		target = &lane{lastRounds: map[uint64]uint64{}}
		q.lanes, q.lanesByCredential[r.Owner.Credential] = append(q.lanes, target), target
	}
	target.insertReservation(r)
	q.waitingCount++
}

// insertReservation gives r the round after that of its caller's last reservation, or else after the present one.
func (l *lane) insertReservation(r *Reservation) {
	if r.round = 0; !r.IsUrgent {
		r.round = max(l.round, l.lastRounds[r.Owner.Caller]) + 1
		l.lastRounds[r.Owner.Caller] = r.round
	}
	index := sort.Search(len(l.reservations), func(index int) bool { return l.reservations[index].round > r.round })
	l.reservations = slices.Insert(l.reservations, index, r)
}

func (q *fairQueue) removeReservation(r *Reservation) {
	source := q.lanesByCredential[r.Owner.Credential]
	index := slices.Index(source.reservations, r)
	source.reservations = slices.Delete(source.reservations, index, index+1)
	if q.waitingCount--; source.lastRounds[r.Owner.Caller] == r.round {
		delete(source.lastRounds, r.Owner.Caller)
	}
}

// finishTurn removes the first reservation of the lane at index, and moves the lane to the end.
func (q *fairQueue) finishTurn(index int) {
	served := q.lanes[index]
	first := served.getFirst()
	served.round = max(served.round, first.round)
	q.removeReservation(first)
	if q.lanes = slices.Delete(q.lanes, index, index+1); len(served.reservations) > 0 {
		q.lanes = append(q.lanes, served)
	} else {
		delete(q.lanesByCredential, first.Owner.Credential)
	}
}
