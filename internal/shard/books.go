package shard

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/codec"
	"github.com/dovetailforge/meridian/internal/command"
)

// handOff gives the decision to f.decidingShard. The coordinator can no longer cancel: that shard may
// have committed. A book is never queued or reserved, so it never waits for another shard.
func (s *Shard) handOff(f *fragment, header int64) {
	if !f.reserved {
		s.reserve(f)
	}
	f.handedOff = true
	message := codec.AppendInt(s.beginMessage(messageHandoff, f.id, s.clock.Value()), header)
	s.sendMessage(f.decidingShard, append(message, f.encoded...))
}

// executeOnBook runs a command on a local book, and leaves its view, or its outcome and effects, in scratch.
func (s *Shard) executeOnBook(f *fragment, transactionID uint64, timestamp, creditLimit int64) *meridianv1.Error {
	c := &f.command
	if c.Type == command.TypeRead {
		s.market.Read(c, &s.scratch.bookView)
		return nil
	}
	refusal := s.market.Execute(c, transactionID, timestamp, creditLimit, &s.scratch.outcome, &s.scratch.effects)
	if refusal == nil {
		s.recordBookChange(bookChangeExecute, f.encoded, int64(transactionID), timestamp, creditLimit)
	}
	return refusal
}

// readHandoffHeader reads what precedes the command in a messageHandoff: the credit limit for a book, or
// else the number of accounts to credit.
func readHandoffHeader(reader *codec.Reader) int64 { return reader.Int() }

// handleHandoff decides another shard's transaction on a local book or local wallets.
func (s *Shard) handleHandoff(transactionID uint64, reader *codec.Reader) {
	header := readHandoffHeader(reader)
	f, err := s.decodeFragment(reader.Rest())
	if err != nil {
		reader.Fail()
		return
	}
	defer s.freeFragment(f)
	c := &f.command
	if !c.UsesBook() {
		s.decideCredits(f, transactionID, header)
		return
	}
	if refusal := s.checkHandoff(c, transactionID); refusal != nil {
		s.sendRefusal(transactionID, refusal)
		return
	}
	timestamp := s.clock.IssueTimestamp()
	s.scratch.effects.Reset()
	if refusal := s.executeOnBook(f, transactionID, timestamp, header); refusal != nil {
		s.sendRefusal(transactionID, refusal)
		return
	}
	s.recordEffects(c, transactionID, timestamp)
	message := s.beginMessage(messageOutcome, transactionID, timestamp)
	if c.Type == command.TypeRead {
		message = codec.AppendProto(message, &s.scratch.bookView)
	} else if c.Type != command.TypeHaltBook {
		message = s.scratch.outcome.Append(message)
	}
	s.sendMessage(getCoordinator(transactionID), message)
}

// checkHandoff returns the reason why a book must not decide the command c of transactionID, or nil.
func (s *Shard) checkHandoff(c *command.Command, transactionID uint64) *meridianv1.Error {
	if !s.slots.Contains(command.BookSlot(c.Order.Commodity)) {
		return newUnavailableError("the book of commodity %d has left shard %d", c.Order.Commodity, s.id)
	}
	if c.Type == command.TypeRead {
		return s.checkReadBudget(transactionID)
	}
	return nil
}

// handleOutcome finishes a transaction that f.decidingShard has committed.
func (s *Shard) handleOutcome(f *fragment, timestamp int64, reader *codec.Reader) {
	if f.command.Type == command.TypeRead {
		s.scratch.bookView.Reset()
		if s.scratch.bookView.UnmarshalVT(reader.Rest()) != nil {
			reader.Fail()
		}
	} else if f.command.UsesBook() && f.command.Type != command.TypeHaltBook {
		s.scratch.outcome.Read(reader)
	}
	s.scratch.effects.Reset()
	s.commitTransaction(f, timestamp)
}

func (s *Shard) describeOutcome(c *command.Command, outcome *command.BookOutcome) *meridianv1.OrderResult {
	s.scratch.orderResult = meridianv1.OrderResult{
		OrderId: outcome.OrderID, FilledQuantity: outcome.FilledQuantity, FilledValue: outcome.FilledValue,
		Fee: outcome.Fee, RestingQuantity: outcome.RestingQuantity, MoneyChange: outcome.MoneyChange,
		QuantityTaken: outcome.QuantityTaken, QuantityDelivered: outcome.QuantityDelivered,
	}
	if c.Type == command.TypeCancelOrders {
		s.scratch.orderResult.CancelledOrderCount = uint32(len(outcome.ClosedOrderIDs))
	}
	return &s.scratch.orderResult
}

// expireOrders removes a bounded number of the orders that the entry's wall time has passed.
func (s *Shard) expireOrders() {
	if next := s.market.NextExpireTime(); next == 0 || next > s.clock.WallTime() {
		return
	}
	s.scratch.effects.Reset()
	s.recordBookChange(bookChangeExpire, nil, s.clock.WallTime())
	if s.market.ExpireOrders(s.clock.WallTime(), &s.scratch.effects) {
		s.recordOwnTransaction(kindExpiry)
	}
}
