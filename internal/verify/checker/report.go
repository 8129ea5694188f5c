package checker

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// Promise names a property that the checker verifies.
type Promise string

// The promises. docs/guarantees.md defines each.
const (
	PromiseDurability      Promise = "durability"
	PromiseAtMostOnce      Promise = "at-most-once"
	PromiseSingleOwnership Promise = "single-ownership"
	PromiseConservation    Promise = "conservation"
	PromiseSerialOrder     Promise = "serial-order"
	PromiseRealTimeOrder   Promise = "real-time-order"
	PromiseFencing         Promise = "fencing"
	PromiseMatching        Promise = "matching"
	PromiseHistory         Promise = "history"
	PromiseTimestamps      Promise = "timestamps"
	PromiseFreeze          Promise = "freeze"
	PromiseClosure         Promise = "closure"
	PromiseTickets         Promise = "tickets"
	PromiseNotifications   Promise = "notifications"
)

const (
	maxViolationsPerPromise = 10
	maxEvidenceBytes        = 4000
)

// Violation is one broken promise.
type Violation struct {
	Promise Promise `json:"promise"`
	// Timestamp locates the violation in the serial order, or is 0.
	Timestamp int64 `json:"timestamp,string"`
	// Evidence names the transaction or call, and the expected and actual values.
	Evidence string `json:"evidence"`
}

func (v Violation) String() string {
	return fmt.Sprintf("%s, timestamp %d: %s", v.Promise, v.Timestamp, v.Evidence)
}

// Report is the result of a check.
type Report struct {
	// CheckedCount is TransactionCount + ReadCount + RejectionCount.
	CheckedCount int `json:"checked_count"`
	// TransactionCount is the length of the history.
	TransactionCount int `json:"transaction_count"`
	// ExecutedCount is the number of transactions that were compared with the execution of their request.
	ExecutedCount int `json:"executed_count"`
	// UnrecordedCount is the number of actions in the history, imports aside, that no record holds.
	UnrecordedCount int `json:"unrecorded_count"`
	// BeforeUpgradeCount is the number of transactions, imports aside, that the first release may have executed.
	// They pass by the rules of either release.
	BeforeUpgradeCount int `json:"before_upgrade_count"`
	ReadCount          int `json:"read_count"`
	RejectionCount     int `json:"rejection_count"`
	NotificationCount  int `json:"notification_count"`
	// UnknownCount is the number of requests whose outcome no client learned, and UnknownCommittedCount
	// the number of those that are in the history.
	UnknownCount          int `json:"unknown_count"`
	UnknownCommittedCount int `json:"unknown_committed_count"`

	ViolationCount  int             `json:"violation_count"`
	CountsByPromise map[Promise]int `json:"violation_counts,omitempty"`
	// Violations holds the earliest few of each promise, in timestamp order. Later ones may be
	// consequences of the first.
	Violations []Violation `json:"violations,omitempty"`
}

// reporter collects counts and violations from any goroutine.
type reporter struct {
	transactionCount, executedCount, unrecordedCount atomic.Int64
	readCount, rejectionCount, beforeUpgradeCount    atomic.Int64
	notificationCount                                atomic.Int64
	unknownCount, unknownCommittedCount              atomic.Int64

	mutex      sync.Mutex
	counts     map[Promise]int
	violations map[Promise][]Violation
}

func compareViolations(left, right Violation) int {
	return cmp.Or(cmp.Compare(left.Timestamp, right.Timestamp), strings.Compare(left.Evidence, right.Evidence))
}

func (r *reporter) reportViolation(promise Promise, timestamp int64, format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.counts == nil {
		r.counts, r.violations = map[Promise]int{}, map[Promise][]Violation{}
	}
	r.counts[promise]++
	kept := r.violations[promise]
	if len(kept) == maxViolationsPerPromise && timestamp >= kept[len(kept)-1].Timestamp {
		return
	}
	evidence := fmt.Sprintf(format, arguments...)
	if len(evidence) > maxEvidenceBytes {
		evidence = evidence[:maxEvidenceBytes] + "..."
	}
	kept = append(kept, Violation{Promise: promise, Timestamp: timestamp, Evidence: evidence})
	slices.SortFunc(kept, compareViolations)
	r.violations[promise] = kept[:min(len(kept), maxViolationsPerPromise)]
}

func (r *reporter) buildReport() *Report {
	report := &Report{
		TransactionCount:      int(r.transactionCount.Load()),
		ExecutedCount:         int(r.executedCount.Load()),
		UnrecordedCount:       int(r.unrecordedCount.Load()),
		BeforeUpgradeCount:    int(r.beforeUpgradeCount.Load()),
		ReadCount:             int(r.readCount.Load()),
		RejectionCount:        int(r.rejectionCount.Load()),
		NotificationCount:     int(r.notificationCount.Load()),
		UnknownCount:          int(r.unknownCount.Load()),
		UnknownCommittedCount: int(r.unknownCommittedCount.Load()),
		CountsByPromise:       r.counts,
	}
	report.CheckedCount = report.TransactionCount + report.ReadCount + report.RejectionCount
	for promise, count := range r.counts {
		report.ViolationCount += count
		report.Violations = append(report.Violations, r.violations[promise]...)
	}
	slices.SortFunc(report.Violations, compareViolations)
	return report
}
