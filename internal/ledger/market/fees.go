package market

import (
	"cmp"
	"fmt"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// rateScale is the denominator of the rates in meridianv1.BookFees.
const rateScale = 1_000_000

// applyRate returns value * ratePPM - prepaidFee, both in millionths, rounded up to whole units, and the millionths
// that the rounding added. prepaidFee is below rateScale.
func applyRate(value int64, ratePPM, prepaidFee uint32) (fee int64, nextPrepaidFee uint32) {
	rate := int64(ratePPM)
	millionths := value%rateScale*rate + rateScale - 1 - int64(prepaidFee)
	return value/rateScale*rate + millionths/rateScale, uint32(rateScale - 1 - millionths%rateScale)
}

// takeSaleFee returns the fee for a fill of value, and updates sellOrder.prepaidFee.
func (b *book) takeSaleFee(sellOrder *orderTerms, value int64) (fee int64) {
	if b.fees == nil {
		return value / command.FeeDivisor
	}
	fee, sellOrder.prepaidFee = applyRate(value, b.fees.SaleRatePpm, sellOrder.prepaidFee)
	return fee
}

// hasBrokerFee accepts a nil book.
func (b *book) hasBrokerFee() bool { return b != nil && b.fees.GetBrokerRatePpm() != 0 }

// getBrokerFee returns the fee of an order whose resting value grows by addedValue, which may be negative.
func (b *book) getBrokerFee(addedValue int64) (fee int64) {
	if addedValue > 0 && b.fees != nil {
		fee, _ = applyRate(addedValue, b.fees.BrokerRatePpm, 0)
	}
	return fee
}

func (b *book) validateBrokerFee(c *command.Command, addedValue int64) *meridianv1.Error {
	fee := b.getBrokerFee(addedValue)
	if fee <= c.OrderOptions.MaxBrokerFee {
		return nil
	}
	return &meridianv1.Error{
		Code: meridianv1.Code_CODE_INSUFFICIENT_FUNDS, Account: c.Actor, OrderId: c.Order.OrderID, Currency: command.MarketCurrency,
		Message: fmt.Sprintf("the broker fee in the book of %v is %d, but max_broker_fee is %d", b.id, fee, c.OrderOptions.MaxBrokerFee),
	}
}

func (e *execution) chargeBrokerFee(addedValue int64) {
	if e.brokerFee = e.book.getBrokerFee(addedValue); e.brokerFee > 0 {
		paid := e.book.addEffect(e.effects, meridianv1.EffectType_EFFECT_TYPE_BROKER_FEE_PAID, e.actor)
		paid.OrderId, paid.Amount, paid.Key = e.outcome.OrderID, e.brokerFee, e.book.fees.Recipient
	}
}

// collectFees makes an action's fees payable to the book's recipient, or burns them.
func (b *book) collectFees(fees int64) (burnedFees int64) {
	if recipient := b.fees.GetRecipient(); recipient != 0 {
		b.addPayable(b.findOrAddTrader(recipient), fees, 0)
		return 0
	}
	b.burnedFees.Add(fees)
	return fees
}

func (e *execution) setFees(c *command.Command) {
	b := e.book
	if b.fees = nil; c.Flag {
		b.fees = &meridianv1.BookFees{}
		if err := b.fees.UnmarshalVT(c.Payload); err != nil {
			panic(fmt.Sprintf("market: the fees of the book of %v are malformed: %v", b.id, err))
		}
	}
	added := b.addEffect(e.effects, meridianv1.EffectType_EFFECT_TYPE_BOOK_FEES_SET, 0)
	added.Flag, added.Amount, added.Quantity, added.Key = c.Flag, int64(b.fees.GetSaleRatePpm()), int64(b.fees.GetBrokerRatePpm()), b.fees.GetRecipient()
}

// FeeRecipient is an account to which Book pays fees.
type FeeRecipient struct {
	Account uint64
	Book    command.BookID
}

// ListFeeRecipients returns, sorted and possibly repeated, the recipients in accountSlots: those of the present schedules,
// and those of replaced schedules that still have a payable. settlements are the undecided ones. An account whose entries one of them
// removes is included if more money stays payable, which may be a fee. It loads no book.
func (m *Market) ListFeeRecipients(accountSlots command.SlotRange, settlements []*command.Command) (recipients []FeeRecipient) {
	settledMoney, closesOrder := map[FeeRecipient]int64{}, map[FeeRecipient]bool{}
	for _, settlement := range settlements {
		for index := range settlement.Operations {
			operation := &settlement.Operations[index]
			switch payee := (FeeRecipient{operation.Account, operation.BookID()}); {
			case !accountSlots.Contains(command.AccountSlot(payee.Account)):
			case operation.Type == command.OperationCloseOrder:
				closesOrder[payee] = true
			case operation.Container == 0:
				settledMoney[payee] = operation.Amount
			}
		}
	}
	addRecipient := func(account uint64, b *book) {
		if account != 0 && accountSlots.Contains(command.AccountSlot(account)) {
			recipients = append(recipients, FeeRecipient{account, b.id})
		}
	}
	for _, b := range m.books.All() {
		addRecipient(b.fees.GetRecipient(), b)
	}
	for _, queue := range append([]payableQueue{m.setAside}, m.queues...) {
		for _, entry := range queue.getEntries() {
			t := entry.getTrader()
			if t == nil || t.openOrders.first != noIndex {
				continue
			}
			// Only a fee is payable without an order or a marker.
			payee, isUnindexed := FeeRecipient{t.account, entry.book.id}, t.markerCount == 0 && t.closedOrders.first == noIndex
			if isUnindexed || closesOrder[payee] && !t.money.IsAtMost(settledMoney[payee]) {
				addRecipient(t.account, entry.book)
			}
		}
	}
	slices.SortFunc(recipients, func(left, right FeeRecipient) int {
		return cmp.Or(cmp.Compare(left.Account, right.Account), cmp.Compare(left.Book, right.Book))
	})
	return recipients
}
