package checker

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// contentsNote is what the model keeps for the few items whose contents version needs more than a count.
type contentsNote struct {
	// uncertainCount is the part of item.contentsChangeCount that the first release, which counted nothing, may have executed.
	uncertainCount uint32
	// guardCall is the latest call, in real time, that committed with a precondition on the contents version.
	guardCall *call
}

// contentsNotes is keyed by item ID. An entry ends when its item leaves the account.
type contentsNotes map[uint64]contentsNote

// getRange returns the values that the contents version of held may have.
func (n contentsNotes) getRange(held *item) (minVersion, maxVersion uint64) {
	maxVersion = 1 + uint64(held.contentsChangeCount)
	if held.contentsChangeCount == 0 {
		return maxVersion, maxVersion
	}
	return maxVersion - uint64(n[held.id].uncertainCount), maxVersion
}

// observeVersion reports whether held may have version. If so, that value replaces the range.
func (n contentsNotes) observeVersion(held *item, version uint64) (isValid bool) {
	minVersion, maxVersion := n.getRange(held)
	if version < minVersion || version > maxVersion {
		return false
	}
	if minVersion < maxVersion {
		held.contentsChangeCount, n[held.id] = uint32(version-1), contentsNote{guardCall: n[held.id].guardCall}
	}
	return true
}

// checkContentsVersion runs the part of a precondition that concerns what is inside actual.
func (e *execution) checkContentsVersion(actual *item, expectedVersion uint64) {
	s := e.step
	switch minVersion, maxVersion := e.contentsNotes.getRange(actual); {
	case minVersion == expectedVersion && maxVersion == expectedVersion:
	case s.isAfterUpgrade && (expectedVersion < minVersion || expectedVersion > maxVersion):
		e.fail(meridianv1.Code_CODE_PRECONDITION_FAILED, actual.id)
	default:
		e.allowFailure(meridianv1.Code_CODE_PRECONDITION_FAILED)
	}
	if s.record != nil && s.isAfterUpgrade {
		e.guardedItems = append(e.guardedItems, actual.id)
	}
}

// noteGuards follows the execution of the committed transaction s, and precedes its effects.
func (p *partition) noteGuards(s *step) {
	for _, id := range p.execution.guardedItems {
		if note := p.contentsNotes[id]; note.guardCall == nil || note.guardCall.invokeTime < s.invokeTime {
			note.guardCall = s.call
			p.contentsNotes[id] = note
		}
	}
}

// appendContainers appends, with repeats, the containers above each item of a that effects name.
func (a *account) appendContainers(containers []uint64, effects []*meridianv1.Effect) []uint64 {
	var previous uint64
	appendAbove := func(id uint64) {
		held := a.items.find(id)
		if held == nil || held.container == previous {
			return
		}
		previous = held.container
		for depth := 1; held != nil && held.container != 0 && depth < maxDepth; depth++ {
			containers, held = append(containers, held.container), a.items.find(held.container)
		}
	}
	for _, effect := range effects {
		if effect.Account == a.id && isItemEffect(effect) && len(a.getItems().links) > 0 {
			if appendAbove(effect.ItemId); effect.Type == itemMerged {
				appendAbove(effect.RelatedItemId)
			}
		}
	}
	return containers
}

// raiseContentsVersions follows the effects of s. p.containers holds the containers from before them.
func (p *partition) raiseContentsVersions(s *step, a *account, effects []*meridianv1.Effect) {
	if p.containers = a.appendContainers(p.containers, effects); len(p.containers) == 0 {
		return
	}
	slices.Sort(p.containers)
	slices.Sort(p.arrivedItems)
	for _, id := range slices.Compact(p.containers) {
		container := a.items.find(id)
		if _, hasArrived := slices.BinarySearch(p.arrivedItems, id); hasArrived || container == nil {
			continue
		}
		container.contentsChangeCount++
		note := p.contentsNotes[id]
		if !s.isAfterUpgrade {
			note.uncertainCount++
			p.contentsNotes[id] = note
		} else if note.guardCall != nil && p.precedes(s.returnTime, note.guardCall.invokeTime) {
			p.reportStep(PromiseRealTimeOrder, s, "it changed the contents of item %d, and returned before the start of %v, which required them unchanged",
				id, p.describeCall(note.guardCall))
		}
	}
}
