package backup

import (
	"slices"
	"time"
)

// The time between two reads of a record's content is its age at the earlier one, within these bounds. Young objects
// are thus read more often, since a store that does not sync loses those.
const (
	minScrubInterval = checkInterval
	maxScrubInterval = 24 * time.Hour
)

// stepKind is a kind of background work. One step of each kind runs at a time.
type stepKind int

const (
	// stepDelete deletes the objects that no record refers to.
	stepDelete stepKind = iota
	// stepResolve verifies the abandoned bases that have got a manifest, and removes the others.
	stepResolve
	// stepUpload takes a base.
	stepUpload
	// stepVerify reads, at full speed, the unverified records that the latest restore needs.
	stepVerify
	// stepCheck compares the records that the latest restore needs with a listing, and then sets the cluster's metric.
	stepCheck
	// stepExpire reads, at full speed, the records that planExpiry keeps, and then removes the records that they make obsolete.
	stepExpire
	// stepScrubLatest reads a record that the latest restore needs again, and stepScrubEarlier any other.
	stepScrubLatest
	stepScrubEarlier
	stepKindCount
)

func (k stepKind) String() string {
	return [stepKindCount]string{"deletion", "check of an abandoned base", "base", "verification", "check", "retention", "scrub", "scrub"}[k]
}

type step struct {
	kind stepKind
	// records are those to verify.
	records []record
	// obsoleteNames are the records to remove if all of records are intact.
	obsoleteNames []string
	// firstReadPositions is that of verifier.
	firstReadPositions map[string]position
}

// planInput is all that planStep uses beside the catalog.
type planInput struct {
	now time.Time
	// clusterTime is a past time of the cluster. The local clock may be ahead, and must not shorten the retention.
	clusterTime             int64
	baseInterval, retention time.Duration
	// isChainOpen is true if the command is the writer, and can continue the last chain.
	isChainOpen bool
	// isCurrent is true if the last increment reached the present.
	isCurrent bool
	// hasGarbage is true if the location may have objects without a record, and hasUploadFailed if the last base failed.
	hasGarbage, hasUploadFailed bool
	// isLocationFull is true if the store has recently refused a write for lack of space.
	isLocationFull bool
	// A kind is not planned while it runs, or while it is delayed after its last step.
	isRunning, isDelayed [stepKindCount]bool
}

// planStep returns the next step to start. It is a pure function.
func planStep(c *catalog, input planInput) (_ step, isDue bool) {
	for kind := range stepKindCount {
		if input.isRunning[kind] || input.isDelayed[kind] {
			continue
		}
		next := step{kind: kind}
		switch kind {
		case stepDelete:
			isDue = input.hasGarbage
		case stepResolve:
			// The earlier writer cancels its upload when it next verifies its epoch.
			next.records = slices.DeleteFunc(slices.Clone(c.Bases), func(base record) bool {
				return base.State != stateAbandoned || !input.isLocationFull && input.now.Sub(base.WriteTime).Abs() < checkInterval
			})
		case stepUpload:
			// The deletion frees space, and would take the parts of a base that is not in its copy of the catalog for garbage.
			isDue = input.isChainOpen && !input.isRunning[stepDelete] && isBaseDue(c, input)
		case stepVerify:
			next.records = slices.DeleteFunc(c.findRestoreSet(record.isUsable), record.isVerified)
		case stepCheck:
			if input.isCurrent {
				next.records = c.findRestoreSet(record.isVerified)
			}
		case stepExpire:
			next.records, next.obsoleteNames = planExpiry(c, input)
			next.firstReadPositions = planRetainedReads(c, next.records, next.obsoleteNames)
		default:
			next.records = planScrub(c, input.now, kind == stepScrubLatest)
		}
		if isDue || len(next.records) > 0 {
			return next, true
		}
	}
	return step{}, false
}

// isBaseDue reports whether the newest base has failed, is too old, or does not lead to the last increment.
func isBaseDue(c *catalog, input planInput) bool {
	needed := c.findRestoreSet(record.isUsable)
	// Bases at one position are not in the order of their times.
	return needed == nil || input.hasUploadFailed || needed[0].First != c.Bases[len(c.Bases)-1].First || input.now.Sub(needed[0].WriteTime) >= input.baseInterval
}

// selectParent returns the newest base whose manifest has been seen, or the zero value. An unusable one still has intact parts.
func selectParent(c *catalog) (parent record) {
	for _, candidate := range c.Bases {
		if !candidate.isUnfinished() && (parent.First != candidate.First || !candidate.WriteTime.Before(parent.WriteTime)) {
			parent = candidate
		}
	}
	return parent
}

// planRetainedReads returns, for each base of kept, a position from which on the parts of all owners are read before obsoleteNames
// are removed. Both arguments are results of planExpiry.
//
// The oldest kept base must be intact wherever it differs from a removed one. If those are its ancestors, they all have its parts
// from before them, so a damage there leaves nothing that their removal could lose. The newest base is read where it is new.
// A base that replaces a later one is read whole.
func planRetainedReads(c *catalog, kept []record, obsoleteNames []string) map[string]position {
	positions, isObsolete := map[string]position{}, map[string]bool{}
	for _, name := range obsoleteNames {
		isObsolete[name] = true
	}
	for index, retained := range kept {
		if retained.BaseID == "" {
			continue
		}
		oldest := retained
		for index > 0 && isObsolete[oldest.ParentID] {
			delete(isObsolete, oldest.ParentID)
			oldest = *c.findRecord(oldest.ParentID)
		}
		if slices.ContainsFunc(c.Bases, func(other record) bool {
			return isObsolete[other.BaseID] && (index > 0 || other.BaseID > retained.BaseID)
		}) {
			oldest = record{}
		}
		positions[retained.BaseID] = oldest.First
	}
	return positions
}

// planExpiry returns the records that must be read and intact for obsoleteNames to be removed, or nil if nothing is obsolete.
//
// Two bases are kept at least: the newest verified one, and the newest before it that is not after the start of the retention period.
// Unusable bases between them are obsolete once the later one is that old. If the location is full, a damaged one is obsolete
// at once, provided that an earlier base restores its times. kept then has that base too.
//
// kept also has the runs after each of the two. An unusable one postpones the removal until later bases replace it, or until a
// base fails. The obsolete bases cannot restore a time after that run either.
func planExpiry(c *catalog, input planInput) (kept []record, obsoleteNames []string) {
	newestIndex, oldestTime := findLastIndex(c.Bases, record.isVerified), input.clusterTime-int64(input.retention)
	if input.retention == 0 || newestIndex < 0 {
		return nil, nil
	}
	isExpired := func(base record) bool { return base.EndTime != 0 && base.EndTime <= oldestTime }
	oldestIndex := findLastIndex(c.Bases[:newestIndex], func(base record) bool { return isExpired(base) && (base.isUsable() || base.State == stateCold) })
	kept = append([]record{c.Bases[newestIndex]}, c.listRunsAfter(newestIndex)...)
	var oldestPosition position
	if oldestIndex >= 0 {
		oldestPosition = c.Bases[oldestIndex].First
		kept = append(append(kept, c.Bases[oldestIndex]), c.listRunsAfter(oldestIndex)...)
	}
	if !input.hasUploadFailed && slices.ContainsFunc(kept, record.isLost) {
		return nil, nil
	}
	for index, base := range c.Bases {
		isBetween := oldestIndex >= 0 && index < newestIndex && base.isLost() && isExpired(kept[0])
		var replacement []record
		if base.State == stateDamaged && input.isLocationFull {
			replacement = c.findReplacement(oldestIndex, index)
		}
		if index < oldestIndex || isBetween || replacement != nil {
			obsoleteNames = append(obsoleteNames, base.BaseID)
		}
		for _, needed := range replacement {
			if !slices.ContainsFunc(kept, func(other record) bool { return other.getName() == needed.getName() }) {
				kept = append(kept, needed)
			}
		}
	}
	for index := 0; index < len(c.Runs)-1 && !oldestPosition.isBefore(c.Runs[index].Last); index++ {
		obsoleteNames = append(obsoleteNames, c.Runs[index].getName())
	}
	if len(obsoleteNames) == 0 {
		return nil, nil
	}
	return slices.DeleteFunc(kept, record.isLost), obsoleteNames
}

// isLost reports whether the last verification has found an object of the record damaged or unreadable.
func (r record) isLost() bool { return r.State == stateDamaged || r.State == stateUnreadable }

// listRunsAfter returns the runs from the base at baseIndex to the next verified one, or to the end if there is none.
func (c *catalog) listRunsAfter(baseIndex int) (runs []record) {
	laterBases := c.Bases[baseIndex+1:]
	nextIndex := slices.IndexFunc(laterBases, record.isVerified)
	for _, run := range c.Runs {
		if c.Bases[baseIndex].First.isBefore(run.Last) && (nextIndex < 0 || !laterBases[nextIndex].First.isBefore(run.First)) {
			runs = append(runs, run)
		}
	}
	return runs
}

func findLastIndex(records []record, isMatch func(record) bool) int {
	index := len(records) - 1
	for index >= 0 && !isMatch(records[index]) {
		index--
	}
	return index
}

// getScrubTime returns when the read that follows one at readTime is due.
func getScrubTime(writeTime, readTime time.Time) time.Time {
	return readTime.Add(min(max(readTime.Sub(writeTime), minScrubInterval), maxScrubInterval))
}

// planScrub returns the record whose next read is most overdue, or nil. It considers those that the latest restore
// needs if isLatest is true, and otherwise the others. An unusable record is read too, since the store may have been repaired.
func planScrub(c *catalog, now time.Time, isLatest bool) (selected []record) {
	isNeeded := map[string]bool{}
	for _, needed := range c.findRestoreSet(record.isUsable) {
		isNeeded[needed.getName()] = true
	}
	earliestTime := now
	for _, records := range [][]record{c.Bases, c.Runs} {
		for _, candidate := range records {
			dueTime := getScrubTime(candidate.WriteTime, candidate.VerifyTime)
			if candidate.HasDueParts {
				dueTime = candidate.VerifyTime
			}
			if candidate.VerifyTime.After(now) {
				// The clock of an earlier writer was ahead.
				dueTime = time.Time{}
			}
			// stepVerify reads what is needed and unverified.
			if dueTime.Before(earliestTime) && !candidate.isUnfinished() && isNeeded[candidate.getName()] == isLatest && (!isLatest || candidate.isVerified()) {
				selected, earliestTime = []record{candidate}, dueTime
			}
		}
	}
	return selected
}
