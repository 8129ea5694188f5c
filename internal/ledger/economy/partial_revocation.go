package economy

import (
	"slices"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// partialRevocation revokes draining incarnations in all slots but those on which a reserved plan relies. Its zero value revokes nothing.
type partialRevocation struct {
	incarnation uint64
	// exceptions is in slot order.
	exceptions []slotException
}

// slotException has the highest incarnation that earlier partial revocations have revoked in slot.
type slotException struct {
	slot        command.Slot
	incarnation uint64
}

func (r *partialRevocation) getIncarnation(slot command.Slot) uint64 {
	if index, found := slices.BinarySearchFunc(r.exceptions, slot, func(e slotException, slot command.Slot) int { return int(e.slot) - int(slot) }); found {
		return r.exceptions[index].incarnation
	}
	return r.incarnation
}

// append appends nothing for the zero value, as the rows before command.EntryVersion4 have.
func (r *partialRevocation) append(buffer []byte) []byte {
	if r.incarnation != 0 {
		buffer = codec.AppendUint(buffer, r.incarnation)
	}
	for _, exception := range r.exceptions {
		buffer = appendUints(buffer, uint64(exception.slot), exception.incarnation)
	}
	return buffer
}

func readPartialRevocation(reader *codec.Reader) (r partialRevocation) {
	if reader.Len() > 0 {
		r.incarnation = reader.Uint()
	}
	for reader.Len() > 0 {
		r.exceptions = append(r.exceptions, slotException{command.Slot(reader.Uint()), reader.Uint()})
	}
	return r
}

// VisitDrainingDependencies calls visit for each draining session on which the reserved plan relies, with the slot of each account
// whose lease it may rely on.
func (p *Plan) VisitDrainingDependencies(visit func(location uint64, slot command.Slot)) {
	for _, session := range p.sessions {
		for index := range p.legs {
			if local := &p.legs[index]; session.incarnation <= session.fence.draining && local.holds&(holdsUse|holdsRead) != 0 {
				visit(session.fence.location, command.AccountSlot(local.accountID))
			}
		}
	}
}

// RevokeOutsideSlots revokes the leases of the draining incarnations of location in all slots but keptSlots, which is ascending. It
// returns the highest of those incarnations, or 0 if that changes nothing.
func (e *Economy) RevokeOutsideSlots(location uint64, keptSlots []command.Slot) (revoked uint64) {
	changed := e.findFence(location)
	next := partialRevocation{incarnation: changed.draining}
	for _, slot := range keptSlots {
		if incarnation := changed.partial.getIncarnation(slot); incarnation < next.incarnation {
			next.exceptions = append(next.exceptions, slotException{slot, incarnation})
		}
	}
	if next.incarnation == changed.partial.incarnation && len(next.exceptions) == len(changed.partial.exceptions) {
		return 0
	}
	e.setFence(location, changed.opened, changed.draining, changed.revoked, next)
	return next.incarnation
}
