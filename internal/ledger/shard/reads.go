package shard

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// The methods in this file change no replicated state. The leader calls them, for linearizable
// results only after it has confirmed its leadership.

// TryRead answers a read of one account or one book at the shard's clock. It reports false if an
// undecided transaction holds what c reads: another shard may have acknowledged that one already.
// A read that MustLogRead must not be passed. The result is valid until the next call.
func (s *Shard) TryRead(c *command.Command, response *meridianv1.Response) bool {
	result, isServed := &s.scratch.readResult, true
	result.Accounts, result.Book = result.Accounts[:0], nil
	switch response.Error = s.feeBooks.checkFeeBooks(c); {
	case response.Error != nil:
	case c.UsesBook():
		if response.Error = s.chargeBookCommand(c, &s.readWork); response.Error == nil {
			s.market.Read(c, &s.scratch.instantBookView)
			result.Book = &s.scratch.instantBookView
		}
		// A leader that only serves reads applies few log entries, after which it would trim.
		s.market.TrimAfterLoads()
	default:
		if s.hasWorkBudget() {
			s.readWork.startCommand(c, s.economy.GetMeter(), &s.limits)
		}
		isServed = s.economy.TryRead(c, result)
		response.Error = s.readWork.finishCommand(s.economy.GetMeter(), &s.limits)
	}
	if response.Error != nil {
		response.Timestamp, response.Read = 0, nil
		return true
	}
	if isServed {
		response.Timestamp, response.Read = s.clock.Value(), result
	}
	return isServed
}

// HasReservations reports whether an undecided transaction may change account.
func (s *Shard) HasReservations(account uint64) bool { return s.economy.HasReservations(account) }

// Clock returns a timestamp that no applied transaction exceeds.
func (s *Shard) Clock() int64 { return s.clock.Value() }

// GetClosedTimestamp returns a timestamp at or below which the shard will apply nothing more. A
// transaction commits above each of its votes, and no later vote is below the clock.
func (s *Shard) GetClosedTimestamp() int64 {
	if oldest := s.fragments.reserved.first; oldest != nil {
		return oldest.voteClock
	}
	return s.clock.Value()
}

// MayNeedLoad reports whether PreloadAccount of account is likely to save a read. It is safe on any goroutine.
func (s *Shard) MayNeedLoad(account uint64) bool { return s.economy.MayNeedLoad(account) }

// MayLoadForRead reports whether TryRead of c is likely to load its account or its book from storage.
func (s *Shard) MayLoadForRead(c *command.Command) bool {
	if c.UsesBook() {
		return s.market.IsEvicted(c.Order.BookID())
	}
	return s.economy.MayNeedLoad(c.Actor)
}

// CountLoadedBytes returns the size of the accounts and books that have been loaded from storage. It differs between replicas.
func (s *Shard) CountLoadedBytes() int64 {
	return s.economy.CountLoadedBytes() + s.market.CountLoadedBytes()
}

// PreloadAccount reads account from storage ahead of its use. It is safe on any goroutine.
func (s *Shard) PreloadAccount(account uint64) { s.economy.PreloadAccount(account) }

// HasUndecidedVote reports whether a transaction for which the shard voted while its Clock was at most clock is undecided.
func (s *Shard) HasUndecidedVote(clock int64) bool { return s.fragments.hasUndecidedVote(clock) }

func (t *fragmentTable) hasUndecidedVote(clock int64) bool {
	return t.reserved.first != nil && t.reserved.first.voteClock <= clock
}
