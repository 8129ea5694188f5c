package economy

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// burnMoneyUpTo burns as much of operation.Amount as the wallet has. That depends on the exact balance, so it waits
// for the reserved changes of the account's wallets, and makes every later command wait for its own decision.
func (v *evaluator) burnMoneyUpTo(legIndex, operationIndex int32, operation *command.Operation) *meridianv1.Error {
	local := &v.plan.legs[legIndex]
	if local.account.holds.hasAny(holdsWallets) {
		return errWait
	}
	local.holds |= holdsExclusive
	sum, amount := v.getWalletSum(legIndex, operation.Asset), int64(0)
	funds := sum.credit
	funds.Add(local.account.getBalance(operation.Asset))
	if available, isNegative := funds.GetDifference(sum.debit); !isNegative {
		amount = available.Take(operation.Amount)
	}
	sum.debit.Add(amount)
	v.plan.vote.acceptedMoney = append(v.plan.vote.acceptedMoney, operationValue{operationIndex, uint64(amount)})
	if amount > 0 {
		v.addStep(meridianv1.EffectType_EFFECT_TYPE_MONEY_BURNED, legIndex, operationIndex).item.Quantity = amount
	}
	return nil
}
