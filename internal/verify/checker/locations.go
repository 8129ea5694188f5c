package checker

import (
	"cmp"
	"slices"
	"sort"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// locationTable is the model of sessions, built from the history. Every partition has its own copy.
type locationTable map[uint64]*location

type location struct {
	lastIncarnation uint64
	revoked         revokedSlots
	// ends holds, for each incarnation, the timestamp of the first record that ends it for another cause than expiry.
	ends []sessionEnd
}

type sessionEnd struct {
	incarnation uint64
	timestamp   int64
}

// revokedSlots gives the highest revoked incarnation in each slot, as runs in slot order. Neighbors differ, so a session that
// every shard has revoked takes two elements, however many shards there are. It is 0 before the first run.
type revokedSlots []revokedRun

// revokedRun ends where the next begins.
type revokedRun struct{ firstSlot, incarnation uint64 }

// countRunsUpTo returns the number of runs that begin at or before slot.
func (r revokedSlots) countRunsUpTo(slot uint64) int {
	return sort.Search(len(r), func(index int) bool { return r[index].firstSlot > slot })
}

func (r revokedSlots) getIncarnation(slot uint64) uint64 {
	if count := r.countRunsUpTo(slot); count > 0 {
		return r[count-1].incarnation
	}
	return 0
}

// raise makes the incarnation of the slots from firstSlot to lastSlot at least incarnation.
func (r *revokedSlots) raise(firstSlot, lastSlot, incarnation uint64) {
	runs := *r
	for _, slot := range [...]uint64{firstSlot, lastSlot + 1} {
		if count := runs.countRunsUpTo(slot); count == 0 || runs[count-1].firstSlot != slot {
			runs = slices.Insert(runs, count, revokedRun{slot, runs.getIncarnation(slot)})
		}
	}
	for index := runs.countRunsUpTo(firstSlot) - 1; index < len(runs) && runs[index].firstSlot <= lastSlot; index++ {
		runs[index].incarnation = max(runs[index].incarnation, incarnation)
	}
	if *r = slices.CompactFunc(runs, func(left, right revokedRun) bool { return left.incarnation == right.incarnation }); len(*r) < cap(runs)/4 {
		*r = slices.Clone(*r)
	}
}

func getSlot(account uint64) uint32 { return uint32(account * 0x9E3779B97F4A7C15 >> 50) }

func (t locationTable) getLocation(id uint64) *location {
	if t[id] == nil {
		t[id] = &location{}
	}
	return t[id]
}

// A restore raises every counter by at least a second's worth, and the transaction IDs above minRestoredTransactionID.
const minRestoreIncrease, minRestoredTransactionID = 1 << 18, 1 << 53

// isSuccessor reports whether record may assign the epoch or incarnation next after previous.
func isSuccessor(previous, next uint64, record *meridianv1.TransactionRecord) bool {
	return next == previous+1 || record.TransactionId > minRestoredTransactionID && next > previous && next-previous >= minRestoreIncrease
}

// findEnd returns the index in ends that has incarnation or would have it.
func (l *location) findEnd(incarnation uint64) (index int, hasEnded bool) {
	return slices.BinarySearchFunc(l.ends, incarnation, func(end sessionEnd, incarnation uint64) int { return cmp.Compare(end.incarnation, incarnation) })
}

func (l *location) recordEnd(incarnation uint64, timestamp int64) {
	if index, hasEnded := l.findEnd(incarnation); !hasEnded {
		l.ends = slices.Insert(l.ends, index, sessionEnd{incarnation, timestamp})
	}
}

// applyTransaction applies an ".open_session", a ".close_session" or a ".revocation". It returns false if a new incarnation
// is not the successor of the last one.
func (t locationTable) applyTransaction(record *meridianv1.TransactionRecord) (isValid bool) {
	if record.Kind == kindOpenSession {
		opened := t.getLocation(record.Actor)
		isValid = isSuccessor(opened.lastIncarnation, record.Result.GetEpoch(), record)
		opened.recordEnd(opened.lastIncarnation, record.Timestamp)
		opened.lastIncarnation = record.Result.GetEpoch()
		return isValid
	}
	if record.Kind == kindCloseSession {
		t.getLocation(record.Actor).recordEnd(record.Result.GetEpoch(), record.Timestamp)
	}
	for _, effect := range record.Effects {
		if effect.Type != sessionRevoked {
			continue
		}
		if record.TransactionId > minRestoredTransactionID {
			t.getLocation(effect.Counterparty).recordEnd(effect.Key, 0) // A restore may have revoked it.
		}
		t.getLocation(effect.Counterparty).revoked.raise(uint64(effect.FirstSlot), uint64(effect.LastSlot), effect.Key)
	}
	return true
}

func (t locationTable) wasOpened(session sessionID) bool {
	found := t[session.location]
	return found != nil && session.incarnation >= 1 && session.incarnation <= found.lastIncarnation
}

// isRevoked reports whether session has lost its right to hold account.
func (t locationTable) isRevoked(session sessionID, account uint64) bool {
	found := t[session.location]
	return found != nil && found.revoked.getIncarnation(uint64(getSlot(account))) >= max(1, session.incarnation)
}
