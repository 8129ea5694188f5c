// Package checker verifies the ledger's promises from the outside: from the records of what clients
// sent and received, and from the history feed. It is written from the public API and the docs, and
// imports no package of the ledger.
//
// The history's timestamps are a claim: that executing the requests one at a time in that order gives
// every result, rejection and read that a client saw, and that the order agrees with real time wherever
// two operations depend on each other. Given the claim, verification is linear and needs no search.
// docs/guarantees.md lists the checks.
package checker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// Options configures a check.
type Options struct {
	// Client reads the history and the final state. It must have no Recorder that writes to RecordPaths.
	Client *client.Client
	// RecordPaths names files that client.Recorder or CompressRecord wrote. They must not change during
	// the check.
	RecordPaths []string
	// ClockError bounds the difference between the clocks of any two recording machines.
	ClockError time.Duration
	// NodeClockError bounds the difference between those clocks and the clocks of a majority of the nodes.
	NodeClockError time.Duration
	// NeverUpgraded states that no earlier release ever ran the cluster. Otherwise a step before the first
	// read that proves an upgrade may also follow that release's rules.
	NeverUpgraded bool
	// FindCredential, if set, returns the name and the role with which a call was sent, or nil. Records hold
	// no name, and without one a closure's credential is compared only with that of other closures.
	FindCredential func(recordPath string, callID uint64) *meridianv1.Credential
	// CompleteRecords states that the records hold every action ever sent to the cluster, imports aside.
	// Any other transaction is then a violation.
	CompleteRecords bool
	// Parallelism is the number of cores to use. 0 means all.
	Parallelism int
	// MaxUnpackedCount is the number of accounts whose items are kept in the larger, faster form. 0 means 131,072.
	MaxUnpackedCount int
	// TemporaryDirectory receives the final reads, about 1 kB for each account. "" means the system's.
	TemporaryDirectory string
	// OnPhase, if set, receives a description of each phase as it starts.
	OnPhase func(description string)
}

// historySource passes the whole history to consume, in serial order, and returns consume's error.
type historySource func(consume func([]*meridianv1.TransactionRecord) error) error

// Verify reads the final state of every account and book that the records name, and then checks the
// records and those reads against the history. It replays those accounts, or all if there are no records.
// An error means that the check did not finish; a broken promise is a violation in the report.
func Verify(ctx context.Context, options Options) (*Report, error) {
	if options.Client == nil {
		return nil, errors.New("checker.Options.Client is nil")
	}
	files, unmapFiles, err := mapFiles(options.RecordPaths)
	if err != nil {
		return nil, err
	}
	defer unmapFiles()
	defer limitHeap()()
	run, err := newVerification(options, files)
	if err != nil {
		return nil, err
	}
	run.getPresentTime = func() int64 { return time.Now().UnixNano() }
	var prefix historyPrefix
	if run.skipsOtherAccounts = len(run.records.calls) > 0; run.skipsOtherAccounts {
		run.startPhase(fmt.Sprintf("Reading the imports of %d accounts", len(run.records.mentions.accounts)))
		if prefix, err = readHistoryPrefix(ctx, options.Client, run.records); err != nil {
			return nil, err
		}
	}
	run.startPhase(fmt.Sprintf("Reading the final state of %d accounts", len(run.records.mentions.accounts)))
	finalReads, unmapFinalReads, err := readFinalState(ctx, options.Client, &run.records.mentions, options.TemporaryDirectory)
	if err != nil {
		return nil, err
	}
	defer unmapFinalReads()
	if err := run.records.addFiles(finalReads); err != nil {
		return nil, err
	}
	return run.checkHistory(func(consume func([]*meridianv1.TransactionRecord) error) error {
		if err := prefix.stream(ctx, options.Client.Feed, consume); err != nil {
			return err
		}
		return streamHistory(ctx, options.Client.Feed, run.records.planSlices(prefix.lastTimestamp), consume)
	})
}

// VerifyEvents checks events, whose call IDs are unique, against history, which holds every committed
// transaction in serial order. It does no I/O, and ignores options.Client and options.RecordPaths.
func VerifyEvents(events []*meridianv1.ClientEvent, history []*meridianv1.TransactionRecord, options Options) (*Report, error) {
	file := recordFile{name: "events"}
	for _, event := range events {
		if err := file.appendEvent(event); err != nil {
			return nil, err
		}
	}
	run, err := newVerification(options, []recordFile{file})
	if err != nil {
		return nil, err
	}
	return run.checkHistory(func(consume func([]*meridianv1.TransactionRecord) error) error { return consume(history) })
}

// verification is the state that all stages of one check share.
type verification struct {
	*reporter
	clockError      int64
	completeRecords bool
	// timestampError is how far a timestamp may be from a recorded time.
	timestampError uint64
	// getPresentTime returns a time by which the history that has been read had happened, or never.
	getPresentTime func() int64
	neverUpgraded  bool
	upgrade        upgradeBoundary
	secondUpgrade  upgradeBoundary
	findCredential func(recordPath string, callID uint64) *meridianv1.Credential
	// closures holds, for each credential ID, the first *meridianv1.Closure that named it.
	closures sync.Map
	// skipsOtherAccounts is set if only the accounts that the records mention are replayed.
	skipsOtherAccounts bool
	parallelism        int
	maxUnpackedCount   int
	startPhase         func(description string)
	records            *recordSet
	requests           *requestTable
	sessions           *sessionTable
	transactionLookups map[uint64][]*transactionLookup
}

func newVerification(options Options, files []recordFile) (*verification, error) {
	if options.ClockError < 0 || options.NodeClockError < 0 {
		return nil, fmt.Errorf("clock error %v or node clock error %v is negative", options.ClockError, options.NodeClockError)
	}
	run := &verification{
		reporter:         &reporter{},
		clockError:       int64(options.ClockError),
		completeRecords:  options.CompleteRecords,
		timestampError:   uint64(int128{}.add(int64(clusterTimeError)).add(int64(options.ClockError)).add(int64(options.NodeClockError)).saturate()),
		getPresentTime:   func() int64 { return never },
		neverUpgraded:    options.NeverUpgraded,
		findCredential:   options.FindCredential,
		parallelism:      options.Parallelism,
		startPhase:       options.OnPhase,
		maxUnpackedCount: cmp.Or(options.MaxUnpackedCount, defaultMaxUnpackedCount),
	}
	if run.startPhase == nil {
		run.startPhase = func(string) {}
	}
	if run.parallelism <= 0 {
		run.parallelism = runtime.GOMAXPROCS(0)
	}
	run.startPhase(fmt.Sprintf("Indexing %d record files", len(files)))
	run.records = &recordSet{parallelism: run.parallelism, mentions: newMentions()}
	return run, run.records.addFiles(files)
}

func (v *verification) checkHistory(history historySource) (*Report, error) {
	v.startPhase(fmt.Sprintf("Ordering %d calls", len(v.records.calls)))
	v.requests = newRequestTable(v.records)
	if !v.neverUpgraded {
		v.upgrade, v.secondUpgrade = v.findUpgradeBoundary(hasContentsVersion), v.findUpgradeBoundary(hasLeaseVersion)
	}
	v.sessions, v.transactionLookups = v.indexSessions(), v.indexTransactionLookups()
	for _, windows := range v.records.mentions.histories {
		windows.prepareSearch()
	}
	replay := v.startReplay()
	v.startPhase("Replaying the history")
	err := history(replay.addTransactions)
	replay.finish(err == nil)
	if err != nil {
		return nil, fmt.Errorf("reading the history: %w", err)
	}
	v.startPhase("Checking outcomes and listings")
	v.checkCalls(replay)
	return v.buildReport(), nil
}

// precedes reports whether returnTime is certainly before invokeTime, whichever clocks they come from.
func (v *verification) precedes(returnTime, invokeTime int64) bool {
	return returnTime < invokeTime && uint64(invokeTime-returnTime) > uint64(v.clockError)
}

// runTasks calls task for each index below taskCount, on up to workerCount goroutines.
func runTasks(workerCount, taskCount int, task func(workerIndex, taskIndex int)) {
	var group sync.WaitGroup
	var nextIndex atomic.Int64
	for workerIndex := range min(workerCount, taskCount) {
		group.Go(func() {
			for index := int(nextIndex.Add(1)) - 1; index < taskCount; index = int(nextIndex.Add(1)) - 1 {
				task(workerIndex, index)
			}
		})
	}
	group.Wait()
}

// runRanges is runTasks over consecutive ranges that cover the indexes from start to end.
func runRanges(workerCount, start, end int, task func(workerIndex, start, end int)) {
	const rangeLength = 16384
	runTasks(workerCount, (end-start+rangeLength-1)/rangeLength, func(workerIndex, taskIndex int) {
		rangeStart := start + taskIndex*rangeLength
		task(workerIndex, rangeStart, min(end, rangeStart+rangeLength))
	})
}
