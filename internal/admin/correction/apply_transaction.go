package correction

import (
	"context"
	"fmt"
	"math"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/idempotency"
	"github.com/dovetailforge/meridian/internal/admin/tickets"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// maxOperationCount also bounds the preconditions, of which each burn has one.
const maxOperationCount = min(command.MaxOperationCount, command.MaxPreconditionCount)

// maxRoundTransactionCount bounds the transactions that one round builds for the restorations of a step, which a low max_stack can make very many.
const maxRoundTransactionCount = 256

// transactionBuilder builds the transactions of a step.
type transactionBuilder struct {
	account      uint64
	transactions []*client.Transaction
	// movedItemCount counts the items that the last transaction moves, contents included.
	movedItemCount int
	// changes has, for each item, the indexes of the transactions that raise its version.
	changes map[uint64][]int
	// isTruncated is true if another round must follow.
	isTruncated bool
}

// reserveOperation returns the transaction for an operation that moves movedItemCount items.
func (b *transactionBuilder) reserveOperation(movedItemCount int) *client.Transaction {
	b.movedItemCount += movedItemCount
	if last := len(b.transactions) - 1; last < 0 || b.transactions[last].OperationCount() == maxOperationCount || b.movedItemCount > command.MaxTransactionItemCount {
		b.transactions, b.movedItemCount = append(b.transactions, client.NewTransaction(client.Party{Account: b.account}, kindCorrection)), movedItemCount
	}
	return b.transactions[len(b.transactions)-1]
}

// recordChange records that the last transaction raises the version of itemID.
func (b *transactionBuilder) recordChange(itemID uint64) {
	b.changes[itemID] = slices.Compact(append(b.changes[itemID], len(b.transactions)-1))
}

// countEarlierChanges returns by how much the transactions before the last raise the version of itemID.
func (b *transactionBuilder) countEarlierChanges(itemID uint64) uint64 {
	count, _ := slices.BinarySearch(b.changes[itemID], len(b.transactions)-1)
	return uint64(count)
}

// sendCorrection sends the transactions of step in order, and finishes pending if all of them commit.
func (a *applier) sendCorrection(ctx context.Context, pending *task, step Step) error {
	b := &transactionBuilder{account: pending.account, changes: map[uint64][]int{}}
	if err := a.addBurns(ctx, b, pending, step); err != nil {
		return err
	}
	pending.omission = nil
	if err := a.addWalletChanges(ctx, b, pending, step); err != nil {
		return err
	}
	a.addRestorations(b, pending, step)
	var firstIndex int
	if earlier := a.corrections[pending.account]; earlier != nil {
		firstIndex = earlier.transactionCount
	}
	for index, transaction := range b.transactions {
		transaction.SetMetadata(a.encodeMetadata(a.planTimestamp, index == len(b.transactions)-1 && !b.isTruncated))
		if isCommitted, err := a.sendTransaction(ctx, pending, transaction.Request(), firstIndex+index); !isCommitted {
			return err
		}
		pending.hasCommit = true
	}
	pending.isFinished = !b.isTruncated
	return nil
}

// sendTransaction sends request as the ticket's correction with index of the account. It does not commit if a concurrent call has used that index.
func (a *applier) sendTransaction(ctx context.Context, pending *task, request *meridianv1.Request, index int) (isCommitted bool, _ error) {
	// No tickets.ID has lower case, so these request IDs differ from those of every compensation.
	seed := tickets.ID(fmt.Sprintf("%s:%d:%s", kindCorrection, index, a.ticket))
	state, err := idempotency.Key{Actor: pending.account, Kind: kindCorrection, MakeRequestID: seed.MakeRequestID}.FindState(ctx, a.ledger)
	if err != nil {
		return false, err
	}
	if state.Record != nil {
		return false, a.checkConcurrentCorrection(pending, state.Record)
	}
	request.GetAction().RequestId = state.RequestID
	if _, err = a.ledger.Call(ctx, request); err != nil && client.GetCode(err) != meridianv1.Code_CODE_REQUEST_ID_CONFLICT {
		return false, fmt.Errorf("correct account %d: %w", pending.account, err)
	}
	return err == nil, nil
}

// checkConcurrentCorrection fails unless the next round will find record, which has used the request ID, as a correction in the feed.
func (a *applier) checkConcurrentCorrection(pending *task, record *meridianv1.TransactionRecord) error {
	if _, isCorrection := parseMetadata(record, kindCorrection); !isCorrection || record.Timestamp < a.selection.StartTimestamp {
		return fmt.Errorf("transaction %d has used ticket %q for account %d, and is no correction of this selection: give the ticket's earliest --since if it has corrections from before this one, or else use a new ticket", record.TransactionId, a.ticket, pending.account)
	}
	return nil
}

// addWalletChanges adds the chargebacks, and as much of each refund as the catalog and, after a rejection, the wallet allow.
func (a *applier) addWalletChanges(ctx context.Context, b *transactionBuilder, pending *task, step Step) error {
	for _, wallet := range step.Wallets {
		amount := wallet.Amount
		if amount > 0 && !a.findCurrencyRule(wallet.Currency).IsDefined {
			amount, pending.omission = 0, fmt.Errorf("the refund to account %d stays due: the catalog lacks currency %d", b.account, wallet.Currency)
		} else if amount > 0 && pending.failureCount > 0 {
			balance, err := a.ledger.GetBalance(ctx, b.account, wallet.Currency)
			if err != nil {
				return fmt.Errorf("read the balance of account %d: %w", b.account, err)
			}
			if amount > math.MaxInt64-balance {
				amount, pending.omission = math.MaxInt64-balance, fmt.Errorf("a part of the refund to account %d stays due: its wallet of currency %d is full", b.account, wallet.Currency)
			}
		}
		if amount > 0 {
			b.reserveOperation(0).MintMoney(b.account, wallet.Currency, amount)
		} else if amount < 0 {
			b.reserveOperation(0).BurnMoneyUpTo(b.account, wallet.Currency, -amount)
		}
	}
	return nil
}

// addRestorations adds the restorations, in stacks that the catalog allows.
func (a *applier) addRestorations(b *transactionBuilder, pending *task, step Step) {
	maxTransactionCount := len(b.transactions) + maxRoundTransactionCount
	for _, restoration := range step.Restorations {
		rule := a.findItemRule(restoration.ItemType)
		if !rule.IsDefined {
			pending.omission = fmt.Errorf("a restoration to account %d stays due: the catalog lacks item type %d", b.account, restoration.ItemType)
			continue
		}
		for remaining := restoration.Quantity; remaining > 0; remaining -= min(remaining, rule.MaxStack) {
			if b.isTruncated = len(b.transactions) == maxTransactionCount; b.isTruncated {
				return
			}
			restored := client.Stack{Type: restoration.ItemType, Quantity: min(remaining, rule.MaxStack), Attributes: restoration.Attributes}
			b.reserveOperation(0).MintItem(restored, client.Destination{Account: b.account})
		}
	}
}
