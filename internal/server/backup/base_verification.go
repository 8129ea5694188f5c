package backup

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dovetailforge/meridian/internal/storage/archive"
)

// verifyBase completes a record without a checksum. isComplete is false if a part has never been read, and a later scrub will.
func (v *verifier) verifyBase(ctx context.Context, expected *record, readsContent bool) (isComplete bool, _ error) {
	found, err := v.readRecordedBase(*expected)
	if err != nil {
		return false, err
	} else if found.manifest.ClusterId != v.clusterID {
		return false, unusableError{fmt.Errorf("%s is not the manifest that was written", found.getManifestName())}
	}
	// The listing for an earlier record may lack the parts of this one.
	if v.parts == nil || v.parts.verifyBase(found) != nil {
		if v.parts, err = v.listParts(); err != nil {
			return false, err
		}
	}
	isComplete = true
	if err = v.parts.verifyBase(found); err == nil && found.isIncremental() {
		isComplete, err = v.verifyParts(ctx, found, expected, readsContent)
	} else if shards := found.manifest.Shards; err == nil && readsContent {
		err = runOnAll(ctx, len(shards), v.concurrency, func(ctx context.Context, index int) error {
			return v.readConcatenatedShard(ctx, found, shards[index], func(string, []byte) error { return nil })
		})
	}
	if err == nil && readsContent && isComplete && expected.Checksum == nil {
		if err = v.verifyBasePosition(found); err == nil {
			*expected = found.newRecord()
		}
	}
	return isComplete, err
}

// checkedPart is a part with the check of the copy that a read would start with.
type checkedPart struct {
	name   string
	copies []archive.Object
	partCheck
}

func (p checkedPart) getDueTime() time.Time {
	if p.damage != nil {
		return time.Time{}
	}
	return getScrubTime(p.writeTime, p.readTime)
}

// verifyParts reads those parts of source that are due, and returns the damage of any part, also one that an earlier read has found.
// Its results are those of verifyBase.
func (v *verifier) verifyParts(ctx context.Context, source *base, expected *record, readsContent bool) (isComplete bool, _ error) {
	var parts, due []checkedPart
	for _, part := range source.listParts() {
		copies, _ := v.parts.findCopies(source, part)
		parts = append(parts, checkedPart{part.Name, copies, v.checks.getCheck(v.checks.selectCopy(copies).Name)})
	}
	if readsContent {
		due, expected.HasDueParts = v.selectDueParts(*expected, parts)
	}
	err := runOnAll(ctx, len(due), v.concurrency, func(ctx context.Context, index int) (err error) {
		if err = ctx.Err(); err == nil {
			_, err = v.checks.readPart(v.repository, due[index].copies...)
		}
		return err
	})
	if err != nil {
		return false, err
	}
	isComplete = true
	for _, part := range parts {
		check := v.checks.getCheck(v.checks.selectCopy(part.copies).Name)
		if check.damage != nil {
			return false, check.damage
		}
		isComplete = isComplete && !check.readTime.IsZero()
	}
	return isComplete, nil
}

// selectDueParts returns those of parts, which belong to verified, that are read now. One scrub reads at most maxRunBytes, the most
// overdue first, so that a large base does not hold back the other records.
func (v *verifier) selectDueParts(verified record, parts []checkedPart) (due []checkedPart, hasMore bool) {
	firstPosition, isRetained := v.firstReadPositions[verified.BaseID]
	due = slices.DeleteFunc(slices.Clone(parts), func(part checkedPart) bool {
		ownerPosition, _ := parsePosition(part.name)
		switch {
		case v.isScrub:
			return part.getDueTime().After(time.Now())
		case isRetained && !ownerPosition.isBefore(firstPosition):
			return false
		}
		return verified.isVerified() && isRetained || !part.readTime.IsZero()
	})
	if !v.isScrub {
		return due, isRetained && verified.HasDueParts
	}
	// With a random order, commands that are restarted often still cover all parts.
	rand.Shuffle(len(due), func(left, right int) { due[left], due[right] = due[right], due[left] })
	slices.SortStableFunc(due, func(left, right checkedPart) int { return left.getDueTime().Compare(right.getDueTime()) })
	var sizeBytes int64
	for index, part := range due {
		if sizeBytes += max(part.copies[0].SizeBytes, minPacedReadBytes); sizeBytes > maxRunBytes {
			return due[:index], true
		}
	}
	return due, false
}
