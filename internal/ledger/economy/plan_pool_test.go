package economy

import (
	"testing"

	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func TestPlanPoolKeepsThePlansOfBooksApart(t *testing.T) {
	var pool PlanPool
	order, trade := &command.Command{Order: command.Order{Commodity: 1}}, &command.Command{}
	orderPlan, tradePlan := pool.TakePlan(order), pool.TakePlan(trade)
	pool.FreePlan(orderPlan)
	pool.FreePlan(tradePlan)
	if pool.TakePlan(order) != orderPlan || pool.TakePlan(trade) != tradePlan {
		t.Error("a command did not get the freed plan of its own kind")
	}
}

func TestPlanPoolDropsALargePlan(t *testing.T) {
	var pool PlanPool
	trade := &command.Command{}
	large := pool.TakePlan(trade)
	large.items = make([]itemRow, 2*maxReusedPlanLength+1)
	if pool.FreePlan(large); pool.TakePlan(trade) == large {
		t.Errorf("a plan with %d items was reused", len(large.items))
	}
}
