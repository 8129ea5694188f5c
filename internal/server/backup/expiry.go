package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dovetailforge/meridian/internal/storage/archive"
)

// prepareExpiry removes the obsolete records of next, once it has read those that replace them.
func (r *stepRunner) prepareExpiry(next step) stepWork {
	snapshot := r.writer.catalog.clone()
	unusable := snapshot.listInteriorBases(next.obsoleteNames)
	var keptNames []string
	verifyKept := r.prepareVerification(next, func() {
		// A scrub may have changed a state meanwhile.
		c := r.writer.catalog
		hasLostKept := slices.ContainsFunc(next.records, func(kept record) bool {
			current := c.findRecord(kept.getName())
			return current == nil || !current.isUsable() && current.State != kept.State
		})
		hasRepaired := slices.ContainsFunc(unusable, func(base record) bool {
			current := c.findRecord(base.BaseID)
			return !slices.Contains(keptNames, base.BaseID) && current != nil && !current.isLost()
		})
		if !hasLostKept && !hasRepaired {
			r.removeRecords(slices.DeleteFunc(next.obsoleteNames, func(name string) bool { return slices.Contains(keptNames, name) })...)
		}
	})
	return func(ctx context.Context) (_ func(), err error) {
		var reports []func()
		v := r.writer.newVerifier(ctx)
		v.readsAll, v.isScrub = true, true
		for _, base := range unusable {
			keepReason := v.verifyRemovable(ctx, snapshot, base, func(verified record, damage error) {
				reports = append(reports, func() { r.writer.applyVerification(verified, damage) })
			})
			if keepReason != nil {
				keptNames, err = append(keptNames, base.BaseID), errors.Join(err, fmt.Errorf("%v is not deleted: %w", base, keepReason))
			}
		}
		if len(keptNames) < len(next.obsoleteNames) {
			apply, keptError := verifyKept(ctx)
			reports, err = append(reports, apply), errors.Join(err, keptError)
		}
		return func() {
			for _, report := range reports {
				report()
			}
		}, err
	}
}

// listInteriorBases returns the bases with one of obsoleteNames that follow a base that stays. Only their damage makes them obsolete.
func (c *catalog) listInteriorBases(obsoleteNames []string) []record {
	isKept := func(base record) bool { return !slices.Contains(obsoleteNames, base.BaseID) }
	return slices.DeleteFunc(slices.Clone(c.Bases[max(0, slices.IndexFunc(c.Bases, isKept)):]), isKept)
}

// verifyRemovable reads removed again. It returns nil if that is still unusable, and no earlier base of c needs one of its parts as a copy.
func (v *verifier) verifyRemovable(ctx context.Context, c *catalog, removed record, report func(verified record, damage error)) error {
	isLost := false
	err := v.verifyRecords(ctx, []record{removed}, func(verified record, damage error) {
		isLost = damage != nil && verified.isLost()
		report(verified, damage)
	})
	if err != nil {
		return err
	} else if !isLost {
		return errors.New("it is no longer damaged")
	}
	listing, err := v.listParts()
	if err != nil {
		return err
	}
	isOwned := func(object archive.Object) bool {
		ownerID, _ := parsePartName(object.Name)
		return ownerID == removed.BaseID
	}
	for _, earlier := range c.Bases {
		if !earlier.First.isBefore(removed.First) || earlier.isUnfinished() {
			continue
		}
		found, err := v.readRecordedBase(earlier)
		if errors.Is(err, errUnusable) && earlier.isLost() && v.isAbsent(base{id: earlier.BaseID}.getManifestName()) {
			continue
		} else if err != nil {
			return err
		}
		for _, part := range found.listParts() {
			copies, err := listing.findCopies(found, part)
			if err != nil && !earlier.isLost() {
				return err
			} else if !slices.ContainsFunc(copies, isOwned) {
				continue
			}
			// Another of the later copies may be removed in the same step.
			if original, err := listing.findPart(part); err != nil {
				return fmt.Errorf("it repairs %v: %w", earlier, err)
			} else if _, err := v.checks.readPart(v.repository, original); err != nil {
				return fmt.Errorf("it repairs %v: %w", earlier, err)
			}
		}
	}
	return nil
}

// findReplacement returns the last verified base from firstIndex to before baseIndex, and the verified runs with which it restores the
// time of the base at baseIndex. It returns nil if there are none.
func (c *catalog) findReplacement(firstIndex, baseIndex int) []record {
	index, replaced := findLastIndex(c.Bases[:baseIndex], record.isVerified), c.Bases[baseIndex]
	if index < max(0, firstIndex) || c.Bases[index].First.chain != replaced.First.chain || replaced.EndTime != 0 && c.Bases[index].EndTime > replaced.EndTime {
		return nil
	}
	replacement, reached := []record{c.Bases[index]}, c.Bases[index].First
	for _, run := range c.Runs {
		if !reached.isBefore(run.Last) {
			continue
		} else if !run.isVerified() || reached.getNext().isBefore(run.First) {
			break
		}
		if replacement, reached = append(replacement, run), run.Last; replaced.First.isBefore(reached) && run.EndTime >= replaced.EndTime {
			return replacement
		}
	}
	return nil
}

// scheduleScrubOfLost makes each damaged or unreadable record due for a scrub.
func (c *catalog) scheduleScrubOfLost() {
	for _, records := range [][]record{c.Bases, c.Runs} {
		for index := range records {
			if records[index].isLost() {
				records[index].VerifyTime = time.Time{}
			}
		}
	}
}
