package checker

import (
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestSettlementsNameTheOrdersThatTheyDeliver(t *testing.T) {
	const account, commodity = 7, 1
	sale := &meridianv1.SettledOrder{Commodity: commodity, OrderId: 1, Side: sideSell, Price: 46, Quantity: 1}
	purchase := &meridianv1.SettledOrder{Commodity: commodity, OrderId: 2, Side: meridianv1.Side_SIDE_BUY, Price: 20, Quantity: 1}
	money := &meridianv1.Effect{Type: moneyFromMarket, Commodity: commodity, Amount: 46}
	goods := &meridianv1.Effect{Type: itemFromMarket, Commodity: commodity, Quantity: 1}
	type effects = []*meridianv1.Effect
	type orders = []*meridianv1.SettledOrder
	for name, test := range map[string]struct {
		settlements        []*meridianv1.Notification
		expectedDifference string
	}{
		"together":              {[]*meridianv1.Notification{{Effects: effects{money, goods}, SettledOrders: orders{sale, purchase}}}, ""},
		"money after goods":     {[]*meridianv1.Notification{{Effects: effects{goods}, SettledOrders: orders{purchase}}, {Effects: effects{money}, SettledOrders: orders{sale}}}, ""},
		"newest first":          {[]*meridianv1.Notification{{Effects: effects{money, goods}, SettledOrders: orders{purchase, sale}}}, "no unsettled fills"},
		"named before delivery": {[]*meridianv1.Notification{{Effects: effects{goods}, SettledOrders: orders{sale, purchase}}}, "delivers none of its proceeds"},
		"never named":           {[]*meridianv1.Notification{{Effects: effects{goods}, SettledOrders: orders{purchase}}, {Effects: effects{money}}}, "the named orders account for"},
		"named after delivery":  {[]*meridianv1.Notification{{Effects: effects{money, goods}, SettledOrders: orders{purchase}, HasMoreSettledOrders: true}, {Effects: effects{money}, SettledOrders: orders{sale}}}, "no unsettled fills"},
		"named twice":           {[]*meridianv1.Notification{{Effects: effects{money}, SettledOrders: orders{sale}}, {Effects: effects{goods}, SettledOrders: orders{sale, purchase}}}, "no unsettled fills"},
	} {
		m, difference := newSettledOrderModel(), ""
		for _, order := range []*meridianv1.SettledOrder{sale, purchase} {
			for _, effectType := range []meridianv1.EffectType{orderRested, orderFilled} {
				m.applyEffect(&meridianv1.Effect{Type: effectType, Account: account, Commodity: commodity, OrderId: order.OrderId, Side: order.Side, Price: order.Price, Quantity: 1}, true)
			}
		}
		for _, n := range test.settlements {
			n.Account = account
			difference += m.matchReport(n)
			sum := sumDeliveries(n, commodity)
			m.applyEffect(&meridianv1.Effect{Type: payableSettled, Account: account, Commodity: commodity, Amount: sum.money, Quantity: sum.goods}, true)
		}
		if (difference == "") != (test.expectedDifference == "") || !strings.Contains(difference, test.expectedDifference) {
			t.Errorf("%s: difference %q, expected %q", name, difference, test.expectedDifference)
		}
	}
}
