// Package shard is the deterministic state machine of one shard. It composes the economy, the market,
// the ordering queues and the channels, and does no I/O of its own.
package shard

import (
	"cmp"
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/ledger/channel"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy"
	"github.com/dovetailforge/meridian/internal/ledger/market"
	"github.com/dovetailforge/meridian/internal/ledger/ordering"
	"github.com/dovetailforge/meridian/internal/ledger/quotashare"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

// EntryVersion is the format version of new log entries.
const EntryVersion = command.EntryVersion9

// Waiter identifies, on the leader, a caller that awaits a response. It is 0 on the followers, and
// never affects the replicated state.
type Waiter uint64

// History stores this shard's part of each transaction, and the results under their request IDs.
type History interface {
	// Append copies record.
	Append(record *meridianv1.TransactionRecord)
	// FindRequest returns the records that hold a result or a rejection of a request ID, the latest first.
	FindRequest(actor uint64, id command.RequestID) []*meridianv1.TransactionRecord
	// PrefetchRequest and PrefetchTail start to load what FindRequest and the next recordCount appends use into the CPU cache.
	PrefetchRequest(actor uint64, id command.RequestID)
	PrefetchTail(recordCount int)
}

// Observer receives what only the leader acts on. Its methods may call the Shard's read methods.
type Observer interface {
	// Respond answers waiter, which is not 0. response is valid only during the call.
	Respond(waiter Waiter, response *meridianv1.Response)
	// ExpectOutcome reports that waiter, which is not 0, may get the response of transactionID from VisitResponses,
	// in a packet of decidingShard. Respond still follows.
	ExpectOutcome(waiter Waiter, transactionID uint64, decidingShard command.ShardID)
	// KeepView receives an encoded meridianv1.AccountView or BookView that is withheld from the log. It may keep view.
	KeepView(key ViewKey, view []byte)
	// CompleteRead is Respond for the read c, whose result has nil in place of each withheld view.
	CompleteRead(waiter Waiter, transactionID uint64, c *command.Command, response *meridianv1.Response)
	// Redirect tells waiter, which is not 0, that another shard owns the command's slot.
	Redirect(waiter Waiter)
	// RetryReads reports that a read of account that had to wait may now succeed.
	RetryReads(account uint64)
}

// Config holds a Shard's identity and storage.
type Config struct {
	ID command.ShardID
	// SlotMap is used only if Rows holds no checkpoint.
	SlotMap          *command.SlotMap
	Rows             rows.Reader
	History          History
	Observer         Observer
	MemoryLimitBytes int64
	Limits           Limits
	// Notify, if set, receives each Notification on every replica, in the order of execution.
	Notify func(Notification)
}

// Limits lets tests lower the sizes at which a shard changes its protocol. 0 selects the default. They must be equal on all replicas.
type Limits struct{ MaxLoggedViewBytes, MaxMessageBytes, MaxFenceMessagesPerTick, FreeWorkUnits, MaxTickWorkUnits int }

// Shard executes a log of inputs: commands, packets from other shards and the leader's clock readings.
//
// It passes each input to a component. A component owns the state of one mechanism, embeds the sharedState, and
// names the other components that it uses.
type Shard struct {
	sharedState
	transactions transactionProtocol
	fragments    fragmentTable
	requests     requestResolver
	peers        peerMonitor
	moveBudget   moveBudget
	readBudget   readBudget
	reads        readResponder
	books        bookExecutor
	settlements  settler
	sessions     sessionManager
	fences       fenceManager
	freezes      freezeManager
	feeBooks     feeBookIndexer
	catalogs     catalogManager
	splits       splitter
	merges       merger
	lookahead    Lookahead

	partialMessages    partialMessages
	revokedCredentials credentialSet
	quotaShares        quotashare.Table
	// economyWritten is true once the checkpoint in progress holds all of the economy.
	economyWritten bool
}

// Counters count the events since the replica was opened. They are not replicated state.
type Counters struct {
	// CommittedCount and RejectedCount count the actions that this shard coordinated.
	CommittedCount, RejectedCount uint64
	// CrossShardCount counts the committed actions that involved another shard.
	CrossShardCount uint64
	// AbandonedCount counts the attempts that ended with no result.
	AbandonedCount uint64
}

// newShard returns a Shard with connected components, and without an economy or a market.
func newShard(config Config) *Shard {
	s := &Shard{partialMessages: partialMessages{}}
	s.sharedState = sharedState{
		id: config.ID, slotMap: config.SlotMap, history: config.History, observer: config.Observer, notifier: notifier{notify: config.Notify},
		channels: channel.NewSet(config.ID),
		limits: Limits{
			cmp.Or(config.Limits.MaxLoggedViewBytes, defaultMaxLoggedViewBytes), cmp.Or(config.Limits.MaxMessageBytes, defaultMaxMessageBytes),
			cmp.Or(config.Limits.MaxFenceMessagesPerTick, defaultMaxFenceMessagesPerTick),
			cmp.Or(config.Limits.FreeWorkUnits, freeWorkUnits), cmp.Or(config.Limits.MaxTickWorkUnits, maxTickWorkUnits),
		},
	}
	shared := &s.sharedState
	s.transactions = transactionProtocol{
		sharedState: shared, maxHandoffWaitMs: defaultMaxHandoffWaitMs, fragments: &s.fragments, requests: &s.requests,
		peers: &s.peers, moveBudget: &s.moveBudget, readBudget: &s.readBudget, reads: &s.reads, books: &s.books,
		settlements: &s.settlements, sessions: &s.sessions, freezes: &s.freezes, splits: &s.splits, lookahead: &s.lookahead,
		catalogs: &s.catalogs,
	}
	s.fragments = fragmentTable{sharedState: shared, queues: ordering.NewQueues(s.transactions.evaluateFragment)}
	s.requests = requestResolver{sharedState: shared, transactions: &s.transactions, fragments: &s.fragments, peers: &s.peers, freezes: &s.freezes, catalogs: &s.catalogs}
	s.peers = peerMonitor{sharedState: shared, blockedAccounts: map[uint64]command.ShardID{}, fragments: &s.fragments, splits: &s.splits}
	s.moveBudget = moveBudget{sharedState: shared, fragments: &s.fragments, peers: &s.peers}
	s.readBudget = readBudget{sharedState: shared, reads: &s.reads, feeBooks: &s.feeBooks}
	s.reads = readResponder{sharedState: shared, unconfirmed: map[uint64]*unconfirmedRead{}, peers: &s.peers}
	s.books = bookExecutor{sharedState: shared, readBudget: &s.readBudget, freezes: &s.freezes, feeBooks: &s.feeBooks}
	s.settlements = settler{
		sharedState: shared, settling: map[command.ShardID]struct{}{}, transactions: &s.transactions, fragments: &s.fragments,
		peers: &s.peers,
	}
	s.sessions = sessionManager{sharedState: shared, table: newSessionTable(), requests: &s.requests, fences: &s.fences}
	s.fences = fenceManager{sharedState: shared, fragments: &s.fragments, sessions: &s.sessions}
	s.freezes = freezeManager{sharedState: shared}
	s.catalogs = catalogManager{sharedState: shared, fragments: &s.fragments}
	s.feeBooks = feeBookIndexer{sharedState: shared, nextSlot: command.SlotCount, fragments: &s.fragments, splits: &s.splits}
	s.splits = splitter{
		sharedState: shared, fragments: &s.fragments, peers: &s.peers, settlements: &s.settlements, sessions: &s.sessions,
		fences: &s.fences, feeBooks: &s.feeBooks, freezes: &s.freezes, merges: &s.merges,
	}
	s.merges = merger{sharedState: shared, fragments: &s.fragments, fences: &s.fences, splits: &s.splits}
	s.lookahead.shard = s
	return s
}

// Open returns the shard in the state of the checkpoint in config.Rows, or a new one if there is none.
func Open(config Config) (*Shard, error) {
	s := newShard(config)
	encodedFragments, err := s.readState(config.Rows)
	if err != nil {
		return nil, fmt.Errorf("shard %d: read the checkpoint: %w", config.ID, err)
	}
	if s.slotMap == nil {
		return nil, fmt.Errorf("shard %d has neither a checkpoint nor a slot map: %w", config.ID, platform.ErrCorrupt)
	}
	var found bool
	if s.slots, found = s.slotMap.FindSlots(s.id); !found {
		return nil, fmt.Errorf("shard %d is not in version %d of the slot map: %w", s.id, s.slotMap.Version, platform.ErrCorrupt)
	}
	s.economy, err = economy.Open(economy.Config{Rows: config.Rows, Slots: s.slots})
	if err != nil {
		return nil, fmt.Errorf("shard %d: open the economy: %w", s.id, err)
	}
	if s.market, err = market.Open(market.Config{Rows: config.Rows, Slots: s.slots}); err != nil {
		return nil, fmt.Errorf("shard %d: open the market: %w", s.id, err)
	}
	s.economy.SetCatalog(s.catalogs.rules)
	s.market.SetCatalog(s.catalogs.rules)
	s.SetMemoryLimit(config.MemoryLimitBytes)
	s.market.SetSlotMap(s.slotMap)
	if s.splits.split != nil && s.splits.split.Child == s.id {
		s.becomeChild()
	}
	if err := s.transactions.restoreFragments(encodedFragments); err != nil {
		return nil, fmt.Errorf("shard %d: %w", s.id, err)
	}
	return s, nil
}

// BeginEntry starts a log entry that has the format version and carries the leader's wallTime.
func (s *Shard) BeginEntry(version byte, wallTime int64) {
	if s.IsFrozen() {
		return
	}
	if s.entryVersion = version; version < command.EntryVersion4 {
		s.feeBooks.nextSlot, s.feeBooks.indexedSlots = 0, nil
	}
	s.channels.SetTimestampReader(getTimestampReader(version))
	s.economy.SetEntryVersion(version)
	s.market.SetEntryVersion(version)
	s.clock.SetWallTime(wallTime)
	s.readBudget.entryBytes, s.moveBudget.entryBytes, s.transactions.entryReads = 0, 0, entryReads{}
	s.releaseLargeScratch()
	s.fragments.freePlans.PrefetchPlans(false)
	s.fragments.freePlans.PrefetchPlans(true)
	if s.merges.phase == mergeCombined {
		s.startMergedShard()
	}
	s.books.expireOrders()
}

// ApplyCommand executes an encoded command, which must stay unchanged afterwards.
func (s *Shard) ApplyCommand(encoded []byte, waiter Waiter) {
	s.trimAfterLoads()
	s.lookahead.advanceTo(encoded)
	f, err := s.lookahead.decodeFragment(encoded)
	switch c := &f.command; {
	case err != nil:
		s.fail(fmt.Errorf("logged command: %w", err))
	case !s.OwnsSlot(c.Slot):
		if waiter != 0 {
			s.observer.Redirect(waiter)
		}
	case s.IsCredentialRevoked(c.CredentialID):
		s.respondWithError(waiter, 0, NewRevokedCredentialError())
	case c.Type.IsAction() && s.requests.answerDuplicate(c, waiter):
	case c.Type.IsAction() || c.Type == command.TypeRead || c.Barrier == command.BarrierAccount:
		f.waiter = waiter
		s.transactions.startTransaction(f)
		s.transactions.evaluateWoken()
		return
	default:
		s.applyControlCommand(c, waiter)
	}
	s.fragments.freeFragment(f)
	s.transactions.evaluateWoken()
}

// applyControlCommand executes a command that is not a transaction.
func (s *Shard) applyControlCommand(c *command.Command, waiter Waiter) {
	switch c.Type {
	case command.TypeResolve:
		s.requests.resolveRequest(c, waiter)
	case command.TypeOpenSession:
		s.sessions.openSession(c, waiter)
	case command.TypeRenewSession:
		s.sessions.renewSession(c, waiter)
	case command.TypeCloseSession:
		s.sessions.closeSession(c, waiter)
	case command.TypeSetQuotaShare:
		s.setQuotaShare(c, waiter)
	default:
		s.fail(fmt.Errorf("a command of type %d cannot be logged", c.Type))
	}
}

// ApplyPacket executes the new messages of a channel packet, which must stay unchanged afterwards. It returns
// an error that channel.IsLostEntry accepts for a packet that it ignores. Any other error is a Failure.
func (s *Shard) ApplyPacket(packet []byte) error {
	if source, _, _ := channel.PeekPacketHeader(packet); s.isUnreachable(source) {
		return nil
	}
	if s.entryVersion >= command.EntryVersion4 {
		s.channels.RecordRoundTrip(packet)
	}
	err := s.channels.Receive(packet, s.applyMessage)
	if err != nil && !channel.IsLostEntry(err) {
		s.fail(fmt.Errorf("channel packet of %d bytes: %w", len(packet), err))
	} else if err != nil && s.entryVersion >= command.EntryVersion4 {
		source, _, _ := channel.PeekPacketHeader(packet)
		s.channels.Close(source)
	}
	if s.failure != nil {
		return s.failure
	}
	s.transactions.evaluateWoken()
	return err
}

// Failure returns the error of the first input that the shard could not execute, or nil. The caller checks it
// after each input. The state is then undefined, and must be neither stored, sent nor used for a response.
func (s *Shard) Failure() error { return s.failure }

// AdvanceClock advances the clock to timestamp and to the entry's wall time.
func (s *Shard) AdvanceClock(timestamp int64) { s.clock.Observe(max(timestamp, s.clock.WallTime())) }

// EndEntry finishes a log entry.
func (s *Shard) EndEntry() {
	if s.lookahead.reset(); s.IsFrozen() {
		return
	}
	s.freezes.continueFreezeJobs()
	s.settlements.continueSettlements()
	s.fences.completeFences()
	s.sessions.sendUnsentFences()
	s.catalogs.confirmCatalog()
	s.splits.announceShard()
	s.splits.continueSplit()
	s.merges.continueMerge()
	s.economy.Trim()
	s.market.Trim()
}

// Channels returns the shard's channels, for the leader's transmitter.
func (s *Shard) Channels() *channel.Set { return s.channels }

// Slots returns the slots that the shard owns.
func (s *Shard) Slots() command.SlotRange { return s.slots }

// SlotMap returns the latest slot map that the shard has logged.
func (s *Shard) SlotMap() *command.SlotMap { return s.slotMap }

// Counters returns the event counts.
func (s *Shard) Counters() Counters { return s.counters }

// PendingCount returns the number of undecided transactions.
func (s *Shard) PendingCount() int { return s.fragments.byID.Len() }

// HasUndecidedActions reports whether an action that this shard coordinates may still commit.
func (s *Shard) HasUndecidedActions() bool { return s.fragments.attempts.Len() > 0 }
