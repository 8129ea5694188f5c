package shard

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// decideLocally runs the command of f on a local book, at a new timestamp. The effects in scratch must be empty.
func (s *Shard) decideLocally(f *fragment, creditLimit int64) (timestamp int64, refusal *meridianv1.Error) {
	c := &f.command
	if s.entryVersion < command.EntryVersion3 || c.ConfiguresBook() {
		timestamp, refusal = s.clock.IssueTimestamp(), s.checkFeeRecipient(c)
	} else if timestamp, refusal = s.issueUnexpiredTimestamp(c.Order.Commodity); refusal == nil {
		if refusal = s.checkOrderExpiries(c, timestamp); refusal == nil && c.MayMatch() {
			refusal = s.requireCheckedBook(c.Order.Commodity)
		}
	}
	if refusal != nil {
		return timestamp, refusal
	}
	return timestamp, s.executeOnBook(f, timestamp, creditLimit)
}

// executeOnBook runs a command on a local book, and leaves its view, or its outcome and effects, in scratch.
func (s *Shard) executeOnBook(f *fragment, timestamp, creditLimit int64) *meridianv1.Error {
	c := &f.command
	if c.Type == command.TypeRead {
		s.market.Read(c, &s.scratch.bookView)
		return nil
	}
	return s.market.Execute(c, f.id, timestamp, creditLimit, &s.scratch.outcome, &s.scratch.effects)
}

// decideOnBook decides another shard's transaction. A book is never queued or reserved, so it never declines.
func (s *Shard) decideOnBook(f *fragment, header handoffHeader) {
	c := &f.command
	if refusal := s.checkHandoff(c, f.id); refusal != nil {
		s.sendRefusal(f.id, refusal)
		return
	}
	timestamp, refusal := s.decideLocally(f, header.number)
	if refusal != nil {
		s.sendRefusal(f.id, refusal)
		return
	}
	s.recordEffects(c, f.id, timestamp)
	result := s.beginActionResult(f.id)
	if len(header.vote) > 0 && !c.ConfiguresBook() {
		if result.Order = s.describeOutcome(c, &s.scratch.outcome); result.Order.QuantityDelivered > 0 {
			result.CreatedItemIds = append(result.CreatedItemIds, s.economy.ReadDeliveredItemID(header.vote))
		}
	}
	message := s.beginOutcome(f, header, timestamp, result)
	if c.Type == command.TypeRead {
		message = s.appendBookView(message, f)
	} else if !c.ConfiguresBook() {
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
