// Package economy holds the rules and the state of accounts: wallets, items, containers, claims, leases
// and the order index. It does no I/O of its own and is deterministic.
//
// A command passes through Evaluate, which checks its guards and fills a Plan; Reserve, which holds what
// the plan needs while other shards vote; Release; and Commit, which cannot fail. Commands that are
// reserved at the same time may get their commit timestamps in either order, so Evaluate answers yes or
// no only if the answer and all effects are the same in every order, and otherwise asks to wait.
package economy

import (
	"fmt"

	"github.com/dovetailforge/meridian/internal/base/memory/hashtable"
	"github.com/dovetailforge/meridian/internal/ledger/catalog"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy/paged"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
	"github.com/dovetailforge/meridian/internal/ledger/work"
)

// The tables. The first two are in the slots that they describe, the others in rows.ShardSlot.
const (
	accountTable     = rows.FirstEconomyTable + 0
	itemCounterTable = rows.FirstEconomyTable + 1
	fenceTable       = rows.FirstEconomyTable + 2
	supplyTable      = rows.FirstEconomyTable + 3
	digestTable      = rows.FirstEconomyTable + 4
)

// formatVersion is the first byte of every stored value and encoded plan.
const formatVersion = 1

// Config holds the parameters of Open.
type Config struct {
	Rows rows.Reader
	// Slots selects the local legs of a command.
	Slots command.SlotRange
	// MemoryLimitBytes is the memory above which Trim evicts clean accounts. 0 means no limit.
	MemoryLimitBytes int64
}

// Usage describes the memory in use.
type Usage struct {
	ResidentBytes int64
	// DirtyBytes is the part of ResidentBytes that changed since the last BeginCheckpoint.
	DirtyBytes int64
	// CheckpointBytes is the part of ResidentBytes that stays resident until the next EndCheckpoint.
	CheckpointBytes int64
	// ColdDirtyBytes estimates the memory that only the next checkpoint keeps resident: that of the accounts without a lease that
	// have changed since the last one began, and did not change in the interval before. ColdCheckpointBytes is that of the
	// checkpoint in progress.
	ColdDirtyBytes, ColdCheckpointBytes int64
	// AccountCount and LocationCount are the numbers of resident accounts and session fences.
	AccountCount, LocationCount int
}

// Economy is the accounts of one shard. It implements rows.Checkpointer. Only PreloadAccount and MayNeedLoad
// may be called concurrently with other methods.
type Economy struct {
	// entryVersion selects the rules of the log entry that is being executed.
	entryVersion byte
	// identifierFloor is below every new epoch and the counter of every new item ID.
	identifierFloor uint64
	// rules is nil without a catalog.
	rules *catalog.Rules

	reader  rows.Reader
	slots   command.SlotRange
	tracker *paged.Tracker
	pages   *paged.Store

	accounts  accountMap
	residency residency
	preloaded preloadCache
	// loadedKey and loadedValue are the last row that readAccountRow has read. loadedAccountID is its account, or 0 if it may be outdated.
	loadedKey, loadedValue []byte
	loadedAccountID        uint64

	// itemCounters is indexed by the offset of a slot in slots. A counter is loaded at its first use.
	itemCounters []itemCounter
	fences       hashtable.IDTable[*fence]
	supply       supplyCounters
	held         heldRows

	meter         work.Meter
	verifiedPages verifiedPages
	readPages     readPages
	evaluator     evaluator
	committer     committer
	prefetchLegs  []prefetchLeg
	// mergedVotes is scratch space for the union of a transaction's votes.
	mergedVotes vote
	// decidedVotes is the union of the votes of the last Decide, and arrivals the scratch space of AppendArrivals.
	decidedVotes *vote
	arrivals     vote
	// decidedPlan is the plan of decidedVotes, until the next call that may change either.
	decidedPlan *Plan
}

// ReleaseScratch drops the references to the plans and votes of earlier commands.
func (e *Economy) ReleaseScratch() {
	e.mergedVotes, e.arrivals, e.decidedVotes = vote{}, vote{}, nil
	e.decidedPlan, e.evaluator.plan, e.committer.plan = nil, nil, nil
}

// Open returns the Economy whose checkpoint is in config.Rows.
func Open(config Config) (*Economy, error) {
	pages := paged.NewStore(config.Rows)
	tracker := pages.Tracker()
	e := &Economy{
		entryVersion: command.EntryVersion9,

		reader: config.Rows, slots: config.Slots, tracker: tracker, pages: pages,
		residency: residency{limitBytes: config.MemoryLimitBytes, largePageBytes: defaultLargePageBytes},
	}
	tracker.SetTable((*accountRows)(e))
	e.evaluator.economy, e.committer.economy = e, e
	e.itemCounters = make([]itemCounter, config.Slots.Last-config.Slots.First+1)
	e.accounts.initialize()
	if err := e.loadFences(); err != nil {
		return nil, fmt.Errorf("economy: loading session fences: %w", err)
	}
	if err := e.supply.open(config.Rows, tracker); err != nil {
		return nil, fmt.Errorf("economy: loading the item digest: %w", err)
	}
	return e, nil
}

func (e *Economy) isLocal(accountID uint64) bool {
	return e.slots.Contains(command.AccountSlot(accountID))
}

// Usage returns the memory in use, in O(1).
func (e *Economy) Usage() Usage {
	return Usage{
		ResidentBytes: e.getResidentBytes(), DirtyBytes: e.tracker.DirtyBytes(),
		CheckpointBytes: e.tracker.CheckpointBytes(), AccountCount: e.accounts.count, LocationCount: e.fences.Len(),
		ColdDirtyBytes: e.residency.coldDirtyBytes, ColdCheckpointBytes: e.residency.coldCheckpointBytes,
	}
}

// BeginCheckpoint implements rows.Checkpointer.
func (e *Economy) BeginCheckpoint(writer rows.Writer) {
	e.supply.flushChanges()
	e.tracker.BeginCheckpoint(writer)
	e.pages.BeginCheckpoint()
	e.residency.coldDirtyBytes, e.residency.coldCheckpointBytes = 0, e.residency.coldDirtyBytes
}

// WriteCheckpoint implements rows.Checkpointer.
func (e *Economy) WriteCheckpoint() (complete bool) { return e.tracker.WriteCheckpoint() }

// EndCheckpoint implements rows.Checkpointer.
func (e *Economy) EndCheckpoint() {
	e.tracker.EndCheckpoint()
	e.preloaded.invalidate()
	e.loadedAccountID, e.residency.coldCheckpointBytes = 0, 0
	e.supply.evictBlocks()
	e.evictFences()
}

// SetEntryVersion selects the rules of a log entry version for the calls that follow.
func (e *Economy) SetEntryVersion(version byte) { e.entryVersion = version }
