package market

import (
	"math"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const treasury = 9

func (f *fixture) setFees(fees *meridianv1.BookFees) {
	f.runCommand(&command.Command{Type: command.TypeSetBookFees, Order: command.Order{Commodity: ore}, Flag: fees != nil, Payload: codec.AppendProto(nil, fees)})
}

func withOptions(c *command.Command, options command.OrderOptions) *command.Command {
	c.OrderOptions = options
	return c
}

func newFillOrKill(actor uint64, side meridianv1.Side, price, quantity int64) *command.Command {
	return withOptions(newPlacement(actor, side, price, quantity), command.OrderOptions{IsFillOrKill: true})
}

func TestFillOrKillFillsWholeOrChangesNothing(t *testing.T) {
	const notFilled = meridianv1.Code_CODE_ORDER_NOT_FILLED
	f := newFixture(t)
	f.requireRejection(newFillOrKill(buyer, buy, 10, 1), notFilled)
	requireEqual(t, "usage after a rejection", f.Usage(), Usage{})
	f.placeOrder(seller, sell, 10, 2)
	f.placeOrder(bystander, sell, 11, 2)
	f.placeOrder(seller, sell, 12, 2)
	expected, expired := f.readBook(seller), newFillOrKill(buyer, buy, 10, 1)
	expired.Order.ExpireTime = f.timestamp
	f.requireRejection(expired, notFilled)
	f.requireRejection(newFillOrKill(buyer, buy, 11, 5), notFilled)
	f.requireRejection(newFillOrKill(bystander, buy, 12, 3), notFilled) // It meets its own order.
	requireEqual(t, "book", f.readBook(seller), expected)
	requireEqual(t, "filled value", f.runCommand(newFillOrKill(buyer, buy, 12, 5)).FilledValue, 54)
}

func TestFillOrKillObservesTheLimitsOfMatching(t *testing.T) {
	f := newFixture(t)
	for range command.MaxFillCount + 1 {
		f.placeOrder(seller, sell, 10, 1)
	}
	f.requireRejection(newFillOrKill(buyer, buy, 10, command.MaxFillCount+1), meridianv1.Code_CODE_ORDER_NOT_FILLED)
	requireEqual(t, "filled quantity", f.runCommand(newFillOrKill(buyer, buy, 10, command.MaxFillCount)).FilledQuantity, command.MaxFillCount)

	f = newFixture(t)
	f.placeOrder(buyer, buy, 1<<62, 1)
	f.placeOrder(buyer, buy, 1<<62, 1)
	f.requireRejection(newFillOrKill(seller, sell, 1, 2), meridianv1.Code_CODE_ORDER_NOT_FILLED)
}

func TestSmallFillsPayTheFeeOfOneLargeFill(t *testing.T) {
	for name, testCase := range map[string]struct {
		fees        *meridianv1.BookFees
		expectedFee int64
	}{"default": {nil, 0}, "1%": {&meridianv1.BookFees{SaleRatePpm: 10_000}, 990}, "1 ppm": {&meridianv1.BookFees{SaleRatePpm: 1}, 1}} {
		f := newFixture(t)
		f.setFees(testCase.fees)
		f.placeOrder(seller, sell, 99, 1000)
		for index := range 1000 {
			if f.placeOrder(buyer, buy, 99, 1); index%7 == 0 {
				f.restartMarket()
			}
		}
		requireEqual(t, name+": maker's payable", f.readBook(seller).PayableMoney, 99_000-testCase.expectedFee)
		for range 1000 {
			f.placeOrder(buyer, buy, 99, 1)
		}
		requireEqual(t, name+": taker's fee", f.placeOrder(seller, sell, 99, 1000).Fee, testCase.expectedFee)
	}
}

func TestRecipientReceivesBothFeesOfTheLargestValue(t *testing.T) {
	f := newFixture(t)
	fees := &meridianv1.BookFees{SaleRatePpm: command.MaxFeeRatePPM, BrokerRatePpm: command.MaxFeeRatePPM, Recipient: treasury}
	f.setFees(fees)
	f.restartMarket()
	requireEqual(t, "fees", f.readBook(0).Fees, fees)
	f.runCommand(withOptions(newPlacement(seller, sell, math.MaxInt64, 1), command.OrderOptions{MaxBrokerFee: 1 << 61}))
	f.placeOrder(buyer, buy, math.MaxInt64, 1)
	requireEqual(t, "recipient's payable", f.readBook(treasury).PayableMoney, 1<<62)
	requireEqual(t, "burned fees", f.findBook(ore).burnedFees.IsZero(), true)
}

func TestBrokerFeeAppliesToTheValueThatComesToRest(t *testing.T) {
	const insufficientFunds = meridianv1.Code_CODE_INSUFFICIENT_FUNDS
	limitFee := func(c *command.Command, maxFee int64) *command.Command {
		return withOptions(c, command.OrderOptions{MaxBrokerFee: maxFee})
	}
	f := newFixture(t)
	f.placeOrder(seller, sell, 100, 4)
	f.setFees(&meridianv1.BookFees{BrokerRatePpm: 15_000})
	requireEqual(t, "fee of an order that does not rest", f.placeOrder(buyer, buy, 100, 1).Fee, 0)
	f.requireRejection(limitFee(newPlacement(buyer, buy, 100, 10), 10), insufficientFunds)
	outcome := f.runCommand(limitFee(newPlacement(buyer, buy, 100, 10), 50))
	requireEqual(t, "fee and money change", []int64{outcome.Fee, outcome.MoneyChange}, []int64{11, -1011})

	f.requireRejection(limitFee(newAmendment(buyer, outcome.OrderID, 200, 7, 700), 10), insufficientFunds)
	requireEqual(t, "money change at a higher price", f.runCommand(limitFee(newAmendment(buyer, outcome.OrderID, 200, 7, 700), 11)).MoneyChange, -711)
	requireEqual(t, "money change at a lower price", f.runCommand(newAmendment(buyer, outcome.OrderID, 150, 7, 0)).MoneyChange, 350)
	requireEqual(t, "refund", f.runCommand(newCancellation(buyer)).MoneyChange, 1050)
	requireEqual(t, "burned fees", f.findBook(ore).burnedFees.Saturate(), 22)
}
