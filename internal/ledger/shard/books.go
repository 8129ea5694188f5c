package shard

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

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

// decideOnBook decides another shard's transaction. A book is never queued or reserved, so it never declines.
func (s *Shard) decideOnBook(f *fragment, header handoffHeader) {
	c := &f.command
	if refusal := s.checkHandoff(c, f.id); refusal != nil {
		s.sendRefusal(f.id, refusal)
		return
	}
	timestamp := s.clock.IssueTimestamp()
	if refusal := s.executeOnBook(f, f.id, timestamp, header.number); refusal != nil {
		s.sendRefusal(f.id, refusal)
		return
	}
	s.recordEffects(c, f.id, timestamp)
	result := s.beginActionResult(f.id)
	if len(header.vote) > 0 && c.Type != command.TypeHaltBook {
		if result.Order = s.describeOutcome(c, &s.scratch.outcome); result.Order.QuantityDelivered > 0 {
			result.CreatedItemIds = append(result.CreatedItemIds, s.economy.ReadDeliveredItemID(header.vote))
		}
	}
	message := s.beginOutcome(f, header, timestamp, result)
	if c.Type == command.TypeRead {
		message = codec.AppendProto(message, &s.scratch.bookView)
	} else if c.Type != command.TypeHaltBook {
		message = s.scratch.outcome.Append(message)
	}
	s.sendMessage(getCoordinator(f.id), message)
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
