package market

import (
	"fmt"
	"math"
	"math/bits"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	// maxReportedOrderCount bounds the list of one report.
	maxReportedOrderCount = 256
	// maxSettlementReportBytes of reports end a settlement.
	maxSettlementReportBytes = 256 << 10
	// reportedOrderBytes is the estimated resident size of an element of a report, with a share of the report.
	reportedOrderBytes = 256
)

// report lists the fills and expiries behind a payable, for the notification of its settlement. Like the
// amounts of the payable, it may grow while a settlement is in flight, and the settlement subtracts what it delivers.
type report struct {
	orders []*meridianv1.SettledOrder
	// omittedCount counts the fills and expiries that found orders full.
	omittedCount uint64
}

// SetReporting starts or stops adding to the reports. Those that exist are still settled.
func (m *Market) SetReporting(isReporting bool) { m.isReporting = isReporting }

// getReport returns nil if t has none.
func (b *book) getReport(t *trader) *report {
	if !t.hasReport {
		return nil
	}
	return b.reports[t.account]
}

func (b *book) addReport(t *trader, added *report) {
	if b.reports == nil {
		b.reports = map[uint64]*report{}
	}
	t.hasReport, b.reports[t.account] = true, added
	b.reportedOrderCount += len(added.orders)
}

// reportOrder adds a fill or an expiry of terms.quantity to the report of t, whose payable has just been enqueued.
func (b *book) reportOrder(t *trader, terms *orderTerms, fee, remainder int64, isExpired bool) {
	if !t.hasReport {
		b.addReport(t, &report{})
	}
	r := b.reports[t.account]
	if count := len(r.orders); count > 0 && !isExpired {
		if last := r.orders[count-1]; last.OrderId == terms.id && last.Price == terms.price {
			last.Quantity, last.Fee, last.RemainingQuantity = last.Quantity+terms.quantity, last.Fee+fee, remainder
			return
		}
	}
	if len(r.orders) == maxReportedOrderCount {
		r.omittedCount++
		return
	}
	added := &meridianv1.SettledOrder{
		Commodity: b.commodity, OrderId: terms.id, Side: terms.side, Price: terms.price, Quantity: terms.quantity,
		Fee: fee, RemainingQuantity: remainder, Expired: isExpired,
	}
	if terms.details != nil {
		added.Metadata = terms.details.metadata
	}
	r.orders = append(r.orders, added)
	b.reportedOrderCount++
}

// encodeOrders returns the report as fields of a meridianv1.Notification.
func (r *report) encodeOrders() []byte {
	return codec.AppendProto(nil, &meridianv1.Notification{SettledOrders: r.orders, HasMoreSettledOrders: r.omittedCount > 0})
}

func decodeReport(encodedOrders []byte, omittedCount uint64) (*report, error) {
	var fields meridianv1.Notification
	err := fields.UnmarshalVT(encodedOrders)
	return &report{orders: fields.SettledOrders, omittedCount: omittedCount}, err
}

// isPaidInMoney reports whether the proceeds of order are money. Otherwise they are goods.
func isPaidInMoney(order *meridianv1.SettledOrder) bool { return (order.Side == sell) != order.Expired }

// getMoneyProceeds returns the money that order adds to a payable, saturated at math.MaxInt64.
func getMoneyProceeds(order *meridianv1.SettledOrder) int64 {
	if !isPaidInMoney(order) {
		return 0
	}
	high, value := bits.Mul64(uint64(order.Price), uint64(order.Quantity))
	if high != 0 {
		return math.MaxInt64
	}
	return int64(min(value-uint64(order.Fee), math.MaxInt64))
}

// isMoneyComplete reports whether acceptedMoney is all the money that the payable had when settle was built.
// An Amount of math.MaxInt64 may be saturated.
func isMoneyComplete(settle *command.Operation, acceptedMoney int64) bool {
	return acceptedMoney == settle.Amount && settle.Amount < math.MaxInt64
}

// findFirstUnpaid returns the index of the first order of r that gets none of acceptedMoney, or len(r.orders). settle carries r.
// From that index on, the orders that are paid in money wait for a later settlement.
//
// acceptedMoney pays first for the money that r does not list, such as the rest of an order that an earlier
// settlement named, and then for the orders, oldest first.
func (r *report) findFirstUnpaid(settle *command.Operation, acceptedMoney int64) int {
	if isMoneyComplete(settle, acceptedMoney) {
		return len(r.orders)
	}
	unlistedMoney := settle.Amount
	for _, order := range r.orders {
		unlistedMoney = max(0, unlistedMoney-getMoneyProceeds(order))
	}
	remainingMoney := acceptedMoney - unlistedMoney
	for index, order := range r.orders {
		money := getMoneyProceeds(order)
		if money > 0 && remainingMoney <= 0 {
			return index
		}
		remainingMoney -= money
	}
	return len(r.orders)
}

func decodeSettledReport(settle *command.Operation) *report {
	settled, err := decodeReport(settle.Attributes, settle.Target)
	if err != nil {
		panic(fmt.Sprintf("market: settlement with an invalid report of account %d in book %d: %v", settle.Account, settle.Asset, err))
	}
	return settled
}

// AppendSettledOrders appends to notification, an encoded meridianv1.Notification, the orders whose proceeds the
// operation settle has delivered. effects are those of its settlement on its account.
func (*Market) AppendSettledOrders(notification []byte, settle *command.Operation, effects []*meridianv1.Effect) []byte {
	if len(settle.Attributes) == 0 {
		return notification
	}
	acceptedMoney, hasEffect := int64(0), false
	for _, e := range effects {
		if e.Commodity == settle.Asset {
			acceptedMoney, hasEffect = acceptedMoney+e.Amount, true
		}
	}
	if isMoneyComplete(settle, acceptedMoney) {
		return append(notification, settle.Attributes...)
	}
	settled := decodeSettledReport(settle)
	firstUnpaid := settled.findFirstUnpaid(settle, acceptedMoney)
	settled.orders = append(settled.orders[:firstUnpaid], slices.DeleteFunc(settled.orders[firstUnpaid:], isPaidInMoney)...)
	if !hasEffect {
		settled.omittedCount = 0
	}
	return append(notification, settled.encodeOrders()...)
}

// settleReport subtracts from the report of t the orders that AppendSettledOrders names for settle. The omitted ones
// remain while the wallet refuses money, which may be theirs.
func (b *book) settleReport(t *trader, settle *command.Operation, acceptedMoney int64) {
	settled := decodeSettledReport(settle)
	r, count := b.getReport(t), len(settled.orders)
	if r == nil || count > len(r.orders) {
		panic(fmt.Sprintf("market: settlement of %d reported orders that account %d lacks in book %d", count, t.account, b.commodity))
	}
	firstUnpaid, keptCount := settled.findFirstUnpaid(settle, acceptedMoney), 0
	for index, order := range r.orders[:count] {
		if index < firstUnpaid || !isPaidInMoney(order) {
			// Fills since BuildSettlement may have added to the last order.
			order.Quantity, order.Fee = order.Quantity-settled.orders[index].Quantity, order.Fee-settled.orders[index].Fee
		}
		if order.Quantity != 0 {
			r.orders[keptCount] = order
			keptCount++
		}
	}
	r.orders = slices.Delete(r.orders, keptCount, count)
	b.reportedOrderCount -= count - keptCount
	if isMoneyComplete(settle, acceptedMoney) {
		r.omittedCount -= settled.omittedCount
	}
	if len(r.orders) == 0 && r.omittedCount == 0 {
		t.hasReport = false
		delete(b.reports, t.account)
	}
}
