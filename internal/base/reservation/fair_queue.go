package reservation

import "slices"

// fairQueue serves credentials round-robin, and the reservations of each in the order of arrival.
//
// A credential whose reservations have given up keeps its position for a retry, until it is served or the class is idle.
// Otherwise it would starve whenever a rotation takes longer than its timeout.
type fairQueue struct {
	// lanes is in the order of the next turns.
	lanes             []*lane
	lanesByCredential map[uint64]*lane
	waitingCount      int
}

type lane struct{ reservations []*Reservation }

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
		target = &lane{}
		q.lanes, q.lanesByCredential[r.Owner.Credential] = append(q.lanes, target), target
	}
	index := len(target.reservations)
	for r.IsUrgent && index > 0 && !target.reservations[index-1].IsUrgent {
		index--
	}
	target.reservations = slices.Insert(target.reservations, index, r)
	q.waitingCount++
}

func (q *fairQueue) removeReservation(r *Reservation) {
	source := q.lanesByCredential[r.Owner.Credential]
	index := slices.Index(source.reservations, r)
	source.reservations = slices.Delete(source.reservations, index, index+1)
	q.waitingCount--
}

// finishTurn removes the first reservation of the lane at index, and moves the lane to the end.
func (q *fairQueue) finishTurn(index int) {
	served := q.lanes[index]
	first := served.getFirst()
	q.removeReservation(first)
	if q.lanes = slices.Delete(q.lanes, index, index+1); len(served.reservations) > 0 {
		q.lanes = append(q.lanes, served)
	} else {
		delete(q.lanesByCredential, first.Owner.Credential)
	}
}
