package correction

import (
	"context"
	"fmt"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/idempotency"
	"github.com/dovetailforge/meridian/internal/admin/tickets"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// maxOperationCount also bounds the preconditions, of which each burn has one.
const maxOperationCount = min(command.MaxOperationCount, command.MaxPreconditionCount)

// transactionBuilder builds the next transaction of a step.
type transactionBuilder struct {
	*client.Transaction
	account uint64
	// isTruncated is true if an operation did not fit, so that another transaction must follow.
	isTruncated bool
}

func (b *transactionBuilder) hasRoom() bool {
	b.isTruncated = b.isTruncated || b.OperationCount() == maxOperationCount
	return !b.isTruncated
}

// sendCorrection sends as much of step as one transaction holds, and finishes pending if that is all.
func (a *applier) sendCorrection(ctx context.Context, pending *task, step Step) error {
	isInBook := func(held Holding) bool { return held.ItemID == 0 }
	if pending.failureCount == 0 && slices.ContainsFunc(step.Burns, func(burn Burn) bool { return slices.ContainsFunc(burn.Holdings, isInBook) }) {
		return errNewOrder
	}
	b := &transactionBuilder{Transaction: client.NewTransaction(client.Party{Account: pending.account}, kindCorrection), account: pending.account}
	if err := a.addBurns(ctx, b, pending, step); err != nil {
		return err
	}
	a.addMints(b, step)
	if b.OperationCount() == 0 {
		pending.isFinished = true
		return nil
	}
	var index int
	if earlier := a.corrections[pending.account]; earlier != nil {
		index = earlier.transactionCount
	}
	// No tickets.ID has lower case, so these request IDs differ from those of every compensation.
	seed := tickets.ID(fmt.Sprintf("%s:%d:%s", kindCorrection, index, a.ticket))
	state, err := idempotency.Key{Actor: pending.account, Kind: kindCorrection, MakeRequestID: seed.MakeRequestID}.FindState(ctx, a.ledger)
	if err != nil {
		return err
	}
	if state.Record != nil {
		return a.checkConcurrentCorrection(pending, state.Record)
	}
	request := b.SetMetadata(a.encodeMetadata(a.planTimestamp, !b.isTruncated)).Request()
	request.GetAction().RequestId = state.RequestID
	switch _, err = a.ledger.Call(ctx, request); {
	case err == nil:
		pending.hasCommit, pending.isFinished = true, !b.isTruncated
	case client.GetCode(err) != meridianv1.Code_CODE_REQUEST_ID_CONFLICT:
		return fmt.Errorf("correct account %d: %w", pending.account, err)
	}
	return nil
}

// checkConcurrentCorrection fails unless the next round will find record, which has used the request ID, as a correction in the feed.
func (a *applier) checkConcurrentCorrection(pending *task, record *meridianv1.TransactionRecord) error {
	if _, isCorrection := parseMetadata(record, kindCorrection); !isCorrection || record.Timestamp < a.selection.StartTimestamp {
		return fmt.Errorf("transaction %d has used ticket %q for account %d, and is no correction of this selection: use a new ticket", record.TransactionId, a.ticket, pending.account)
	}
	return nil
}

// addMints adds the changes of the wallets, and the restorations in stacks that the catalog allows.
func (a *applier) addMints(b *transactionBuilder, step Step) {
	for _, wallet := range step.Wallets {
		switch {
		case !b.hasRoom():
		case wallet.Amount > 0:
			b.MintMoney(b.account, wallet.Currency, wallet.Amount)
		default:
			b.BurnMoneyUpTo(b.account, wallet.Currency, -wallet.Amount)
		}
	}
	for _, restoration := range step.Restorations {
		maxStack := restoration.Quantity
		if a.rules != nil {
			maxStack = a.rules.FindItemRule(restoration.ItemType).MaxStack
		}
		for remaining := restoration.Quantity; remaining > 0 && b.hasRoom(); remaining -= min(remaining, maxStack) {
			b.MintItem(client.Stack{Type: restoration.ItemType, Quantity: min(remaining, maxStack), Attributes: restoration.Attributes}, client.Destination{Account: b.account})
		}
	}
}
