package shard

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// bookExecutor runs commands on the local books, and closes their expired orders.
type bookExecutor struct {
	*sharedState
	readBudget *readBudget
	freezes    *freezeManager
	feeBooks   *feeBookIndexer

	// entryExpiryCount counts the expired orders that the commands of the present entry have closed.
	entryExpiryCount int
}

// decideLocally runs the command of f on a local book, at a new timestamp. The effects in scratch must be empty.
func (b *bookExecutor) decideLocally(f *fragment, creditLimit int64) (timestamp int64, refusal *meridianv1.Error) {
	c := &f.command
	if c.UsesRegionalMarkets() && b.entryVersion < command.EntryVersion7 {
		// The shard has yet to learn of the cluster version that the gateway has seen.
		timestamp, refusal = b.clock.IssueTimestamp(), newUnavailableError("shard %d is upgrading, and has no regional markets yet", b.id)
	} else if b.entryVersion < command.EntryVersion3 || c.ConfiguresBook() {
		timestamp, refusal = b.clock.IssueTimestamp(), b.feeBooks.checkFeeRecipient(c)
	} else if timestamp, refusal = b.issueUnexpiredTimestamp(c); refusal == nil {
		if refusal = b.checkOrderExpiries(c, timestamp); refusal == nil && c.MayMatch() {
			refusal = b.freezes.requireCheckedBook(c.Order.BookID())
		}
	}
	if refusal != nil {
		return timestamp, refusal
	}
	return timestamp, b.executeOnBook(f, timestamp, creditLimit)
}

// executeOnBook runs a command on a local book, and leaves its view, or its outcome and effects, in scratch.
func (b *bookExecutor) executeOnBook(f *fragment, timestamp, creditLimit int64) *meridianv1.Error {
	c := &f.command
	if refusal := b.chargeBookCommand(c, &b.loggedWork); refusal != nil {
		return refusal
	}
	if c.Type == command.TypeRead {
		b.market.Read(c, &b.scratch.bookView)
		return nil
	}
	return b.market.Execute(c, f.id, timestamp, creditLimit, &b.scratch.outcome, &b.scratch.effects)
}

// checkHandoff returns the reason why a book must not decide the command c of transactionID, or nil.
func (b *bookExecutor) checkHandoff(c *command.Command, transactionID uint64) *meridianv1.Error {
	if !b.slots.Contains(command.BookSlot(c.Order.Commodity)) {
		return newUnavailableError("the book of commodity %d has left shard %d", c.Order.Commodity, b.id)
	}
	if c.Type == command.TypeRead {
		return b.readBudget.checkReadBudget(transactionID)
	}
	return nil
}

func (b *bookExecutor) describeOutcome(c *command.Command, outcome *command.BookOutcome) *meridianv1.OrderResult {
	b.scratch.orderResult = meridianv1.OrderResult{
		OrderId: outcome.OrderID, FilledQuantity: outcome.FilledQuantity, FilledValue: outcome.FilledValue,
		Fee: outcome.Fee, RestingQuantity: outcome.RestingQuantity, MoneyChange: outcome.MoneyChange,
		QuantityTaken: outcome.QuantityTaken, QuantityDelivered: outcome.QuantityDelivered,
	}
	if c.Type == command.TypeCancelOrders {
		b.scratch.orderResult.CancelledOrderCount = uint32(len(outcome.ClosedOrderIDs))
	}
	return &b.scratch.orderResult
}
