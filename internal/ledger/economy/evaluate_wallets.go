package economy

import (
	"math"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/uint128"
)

// walletSum is the total of a command's debits and credits of one wallet.
type walletSum struct {
	leg           int32
	currency      uint32
	debit, credit uint128.Total
}

// getWalletSum returns the totals of a wallet. The result is valid until the next call.
func (v *evaluator) getWalletSum(legIndex int32, currency uint32) *walletSum {
	key := rowKey{v.plan.legs[legIndex].accountID, uint64(currency)}
	index := v.walletIndex.find(key)
	if index < 0 {
		index = v.walletIndex.add(key)
		*extend(&v.walletSums) = walletSum{leg: legIndex, currency: currency}
	}
	return &v.walletSums[index]
}

// getBalanceRange returns the least and the most that a wallet can hold, however its reserved plans end.
func (a account) getBalanceRange(currency uint32) (low, high int64) {
	balance, pending := a.getBalance(currency), a.getWalletHolds(currency)
	return balance - pending.debit, balance + pending.credit
}

// checkWallets applies the escrow test to the net change of each wallet, and adds it to the plan.
func (v *evaluator) checkWallets() *meridianv1.Error {
	for index := range v.walletSums {
		sum := &v.walletSums[index]
		owner, change := v.plan.legs[sum.leg].account, walletChange{leg: sum.leg, currency: sum.currency}
		var err *meridianv1.Error
		if debit, isCredit := sum.debit.GetDifference(sum.credit); isCredit {
			credit, _ := sum.credit.GetDifference(sum.debit)
			change.credit, err = int64(credit.Low), owner.checkCredit(sum.currency, credit)
		} else {
			change.debit, err = int64(debit.Low), owner.checkDebit(sum.currency, debit)
		}
		if err != nil {
			return err
		}
		v.addWalletChange(change)
		// Changes that cancel out are still effects in the history, so a read must wait for them too.
		v.plan.legs[sum.leg].holds |= holdsWallets
	}
	return nil
}

func (v *evaluator) addWalletChange(change walletChange) {
	if change.debit != 0 || change.credit != 0 {
		v.plan.wallets = append(v.plan.wallets, change)
		v.plan.legs[change.leg].holds |= holdsWallets
	}
}

func (a account) checkDebit(currency uint32, debit uint128.Total) *meridianv1.Error {
	low, high := a.getBalanceRange(currency)
	if debit.IsAtMost(low) {
		return nil
	}
	if debit.IsAtMost(high) {
		return errWait
	}
	err := newAccountError(meridianv1.Code_CODE_INSUFFICIENT_FUNDS, a.id,
		"a debit of %v in currency %d exceeds the balance of at most %d", debit, currency, high)
	err.Currency = currency
	return err
}

func (a account) checkCredit(currency uint32, credit uint128.Total) *meridianv1.Error {
	low, high := a.getBalanceRange(currency)
	if credit.IsAtMost(math.MaxInt64 - high) {
		return nil
	}
	if credit.IsAtMost(math.MaxInt64 - low) {
		return errWait
	}
	err := newAccountError(meridianv1.Code_CODE_OVERFLOW, a.id,
		"a credit of %v in currency %d would take the balance above 2^63 - 1", credit, currency)
	err.Currency = currency
	return err
}
