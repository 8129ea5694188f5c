package shard

import (
	"math"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy"
)

// backlogOperationCount is the size of a settlement from which the next one starts without waiting
// for a tick. Smaller ones wait, so that the fills of one tick share a transaction.
const backlogOperationCount = 128

// maxLocalSettlementCount bounds the settlements into the shard's own accounts that one entry makes. Each commits at once, and
// starts the next. The remaining payables wait for a tick.
const maxLocalSettlementCount = 48

// settler delivers the payables of the local books in transactions of its own.
type settler struct {
	*sharedState
	transactions *transactionProtocol
	fragments    *fragmentTable
	peers        *peerMonitor

	// settling holds the destinations with a settlement in flight.
	settling map[command.ShardID]struct{}
	// settleAgain lists the destinations whose next settlement starts at the end of the entry.
	settleAgain []command.ShardID
	// awaitsSettlements is true while a settlement that was grouped by an older slot map is in flight.
	awaitsSettlements bool
}

// startSettlements starts a settlement to each shard that is owed payables.
func (s *settler) startSettlements() {
	s.scratch.shards = s.market.AppendDestinations(s.scratch.shards[:0])
	s.settleAgain = append(s.settleAgain, s.scratch.shards...)
}

// continueSettlements starts the settlements in settleAgain, which may grow meanwhile.
func (s *settler) continueSettlements() {
	for index, localCount := 0, 0; index < len(s.settleAgain); index++ {
		if s.settleAgain[index] == s.id && s.hasWorkBudget() {
			if localCount++; localCount > maxLocalSettlementCount {
				continue
			}
		}
		s.startSettlement(s.settleAgain[index])
		s.transactions.evaluateWoken()
	}
	s.settleAgain = s.settleAgain[:0]
}

// startSettlement begins the delivery of payables to the accounts of destination. Only one is in
// flight for each destination, because a second would deliver the same payables again.
func (s *settler) startSettlement(destination command.ShardID) {
	s.awaitsSettlements = s.awaitsSettlements && len(s.settling) > 0
	if _, inFlight := s.settling[destination]; inFlight || s.awaitsSettlements || !s.market.HasPayables(destination) || s.peers.checkPeer(destination) != nil {
		return
	}
	f := s.fragments.allocateFragment(math.MaxInt)
	s.market.BuildSettlement(destination, &f.command)
	if s.entryVersion >= command.EntryVersion4 {
		// The provenance needs it to tell the fills that this settlement covers from those before its commit.
		f.command.Number = uint64(s.clock.Value())
	}
	f.encoded, f.settlementShard = f.command.Append(nil), destination
	s.settling[destination] = struct{}{}
	s.transactions.startTransaction(f)
}

// commitSettlement subtracts from the payables exactly what the accounts accepted.
func (s *settler) commitSettlement(f *fragment, votes [][]byte, timestamp int64) {
	c := &f.command
	s.scratch.amounts = economy.AcceptedMoney(c, f.plan, votes, s.scratch.amounts[:0])
	s.market.CommitSettlement(c, s.scratch.amounts, &s.scratch.effects)
	s.transactions.release(f)
	s.economy.Commit(c, f.plan, votes, nil, &s.scratch.effects)
	s.recordEffects(c, f.id, timestamp)
	delete(s.settling, f.settlementShard)
	if len(c.Operations) >= backlogOperationCount {
		s.settleAgain = append(s.settleAgain, f.settlementShard)
	}
}

// reportBlockedPayees precedes the refusal of the settlement f. The payables of its accounts that wait for a silent shard
// are set aside, because every later settlement would start with them and be refused too.
func (s *settler) reportBlockedPayees(f *fragment) {
	if s.entryVersion < command.EntryVersion4 || f.reserved {
		return
	}
	var accounts []uint64
	for _, leg := range f.entry.Legs {
		if _, isBlocked := s.peers.blockedAccounts[leg.Account]; isBlocked && s.mustPayeeWait(f, leg) {
			accounts = append(accounts, leg.Account)
		}
	}
	switch {
	case len(accounts) == 0:
	case s.isCoordinator(f):
		s.deferPayables(f, accounts)
	default:
		s.sendMessage(getCoordinator(f.id), appendUints(s.beginMessage(messagePayeesBlocked, f.id, 0), accounts...))
	}
}

// mustPayeeWait reports whether the part of the settlement f for leg depends on a reservation. It overwrites the plan of f.
func (s *settler) mustPayeeWait(f *fragment, leg command.Leg) bool {
	part := command.Command{Type: command.TypeSettlement, Legs: []command.Leg{leg}}
	for _, operation := range f.command.Operations {
		if operation.Account == leg.Account {
			part.Operations = append(part.Operations, operation)
		}
	}
	s.fragments.attachPlan(f)
	verdict, _ := s.economy.Evaluate(&part, f.plan)
	return verdict == economy.VerdictWait
}

// readAccounts consumes reader, which holds only account IDs.
func readAccounts(reader *codec.Reader) (accounts []uint64) {
	for reader.Len() > 0 {
		accounts = append(accounts, reader.Uint())
	}
	return accounts
}

// deferPayables keeps the payables that the settlement f has for accounts out of the next one, which need not wait for a tick.
func (s *settler) deferPayables(f *fragment, accounts []uint64) {
	s.market.DeferPayables(&f.command, accounts)
	s.settleAgain = append(s.settleAgain, f.settlementShard)
}
