package shard

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/channel"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/command/effect"
	"github.com/dovetailforge/meridian/internal/ledger/economy"
	"github.com/dovetailforge/meridian/internal/ledger/market"
	"github.com/dovetailforge/meridian/internal/ledger/ordering"
)

// sharedState is what all components of a Shard use: its identity, its clocks, its accounts and books, and its outputs.
// Its methods write messages, history records and responses.
type sharedState struct {
	id       command.ShardID
	slots    command.SlotRange
	slotMap  *command.SlotMap
	limits   Limits
	economy  *economy.Economy
	market   *market.Market
	channels *channel.Set
	history  History
	observer Observer
	notifier notifier
	failure  error

	entryVersion byte
	clock        ordering.Clock
	// elapsedMs is the sum of the logged ticks: the leaders' monotonic time, without the elections.
	elapsedMs        uint64
	transactionCount uint64
	// identifierFloor is 0 unless the shard was restored from a backup.
	identifierFloor uint64
	// loggedWork is replicated. readWork counts the reads that only the leader serves.
	loggedWork, readWork workBudget

	counters Counters
	scratch  scratch
}

// scratch holds the objects that are reused from one input to the next.
type scratch struct {
	message         []byte
	payload         []byte
	votes           [][]byte
	amounts         []int64
	shards          []command.ShardID
	outcome         command.BookOutcome
	effects         effect.List
	record          meridianv1.TransactionRecord
	session         meridianv1.Session
	leases          []*meridianv1.Lease
	accounts        []uint64
	actionResult    meridianv1.ActionResult
	orderResult     meridianv1.OrderResult
	bookView        meridianv1.BookView
	instantBookView meridianv1.BookView
	readResult      meridianv1.ReadResult
	response        meridianv1.Response
}

func (s *sharedState) fail(err error) {
	if s.failure == nil {
		s.failure = err
	}
}

// issueTransactionID returns a new ID, whose low bits name this shard as its coordinator.
func (s *sharedState) issueTransactionID() uint64 {
	s.transactionCount++
	return s.makeTransactionID(s.transactionCount)
}

func (s *sharedState) makeTransactionID(number uint64) uint64 {
	return number<<shardIDBits | uint64(s.id)
}

func getCoordinator(transactionID uint64) command.ShardID {
	return command.ShardID(transactionID & (1<<shardIDBits - 1))
}

const shardIDBits = 16

func (s *sharedState) isCoordinator(f *fragment) bool { return getCoordinator(f.id) == s.id }

// selectLocalLegs sets the legs of the fragment's queue entry to those on this shard.
func (s *sharedState) selectLocalLegs(f *fragment) {
	f.entry.Legs = f.entry.Legs[:0]
	for _, leg := range f.command.Legs {
		if s.slots.Contains(command.AccountSlot(leg.Account)) {
			f.entry.Legs = append(f.entry.Legs, leg)
		}
	}
}
