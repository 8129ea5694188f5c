package checker

import (
	"slices"
	"sync/atomic"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// upgradeBoundary separates the steps that the first release may have executed from those that it cannot.
//
// The history does not say which release wrote a record. But an upgrade stops all nodes and is final, and
// only later releases return contents versions. So the first read with one proves that the upgrade is over.
// A step before that may follow the rules of either release. Lease versions prove the upgrade from the second release.
type upgradeBoundary struct {
	// returnTime is that of the first such read. timestamp is the highest of any call that was sent by then.
	returnTime, timestamp int64
}

func (v *verification) findUpgradeBoundary(provesUpgrade func(*meridianv1.ReadResult) bool) upgradeBoundary {
	calls := v.records.calls
	var firstReturnTime atomic.Int64
	firstReturnTime.Store(never)
	runRanges(v.parallelism, 0, len(calls), func(_, start, end int) {
		for index := start; index < end; index++ {
			c := &calls[index]
			if c.kind != callRead || c.returnTime >= firstReturnTime.Load() || !provesUpgrade(v.records.getResponse(c).GetRead()) {
				continue
			}
			for first := firstReturnTime.Load(); c.returnTime < first && !firstReturnTime.CompareAndSwap(first, c.returnTime); {
				first = firstReturnTime.Load()
			}
		}
	})
	if firstReturnTime.Load() == never {
		return upgradeBoundary{never, never}
	}
	boundary := upgradeBoundary{returnTime: firstReturnTime.Load()}
	for index := range calls {
		if !v.precedes(boundary.returnTime, calls[index].invokeTime) {
			boundary.timestamp = max(boundary.timestamp, calls[index].timestamp)
		}
	}
	return boundary
}

func hasContentsVersion(result *meridianv1.ReadResult) bool {
	return slices.ContainsFunc(result.GetAccounts(), func(view *meridianv1.AccountView) bool {
		return len(view.Items) > 0 && view.Items[0].ContentsVersion != 0
	})
}

func hasLeaseVersion(result *meridianv1.ReadResult) bool {
	return slices.ContainsFunc(result.GetAccounts(), func(view *meridianv1.AccountView) bool { return view.LeaseVersion != 0 })
}

// isAfterSecondUpgrade reports whether neither of the first two releases can have answered c.
func (v *verification) isAfterSecondUpgrade(c *call) bool {
	return v.neverUpgraded || v.secondUpgrade.returnTime != never && v.precedes(v.secondUpgrade.returnTime, c.invokeTime)
}

// isAfterUpgrade reports whether the first release cannot have executed a step with this timestamp, whose
// request was first sent at invokeTime. An invokeTime of always means that no record holds the request.
func (v *verification) isAfterUpgrade(timestamp, invokeTime int64) bool {
	return v.neverUpgraded || timestamp > v.upgrade.timestamp && (invokeTime == always || v.precedes(v.upgrade.returnTime, invokeTime))
}
