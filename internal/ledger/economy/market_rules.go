package economy

import (
	"github.com/dovetailforge/meridian/api/hangar"
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// checkMarketRule checks a new or amended order against the catalog's meridianv1.MarketRule. The plan has the rows
// of its stack and of its delivery container.
func (v *evaluator) checkMarketRule() *meridianv1.Error {
	c, rules := v.command, v.economy.rules
	location, isDefined := rules.FindMarketLocation(c.Order.Market)
	if !isDefined {
		return newAccountError(meridianv1.Code_CODE_UNDEFINED_TYPE, c.Actor, "market %d is not defined in version %d of the catalog", c.Order.Market, rules.Version())
	}
	if location == 0 || c.Type != command.TypePlaceOrder {
		return nil
	}
	actor := v.findLeg(c.Actor)
	if c.Order.Side == meridianv1.Side_SIDE_SELL {
		if err := v.checkStackLocation(actor, location); err != nil {
			return err
		}
		// The book takes only the units that fill, so nothing returns.
		if c.OrderOptions.Container == 0 && (c.Flag || c.OrderOptions.IsFillOrKill) {
			return nil
		}
	}
	return v.checkDeliveryLocation(actor, location)
}

// checkStackLocation requires that the outermost container of the stack for sale is a hangar at location. It holds all the
// containers, so that none moves or changes its attributes before the decision.
func (v *evaluator) checkStackLocation(actor int32, location uint64) *meridianv1.Error {
	c := v.command
	outermost := v.findRow(actor, c.Order.Item)
	for containerID := v.plan.items[outermost].Container; containerID != 0; containerID = v.plan.items[outermost].Container {
		var err *meridianv1.Error
		if outermost, err = v.holdItemShared(actor, containerID); err != nil {
			return err
		}
	}
	// A stack for sale has no attributes, so one at the top level has no location.
	if hangar.ParseLocation(v.plan.items[outermost].Attributes) != location {
		return newItemError(meridianv1.Code_CODE_WRONG_LOCATION, c.Actor, c.Order.Item,
			"is not inside a hangar at location %d, which market %d requires", location, c.Order.Market)
	}
	return nil
}

// checkDeliveryLocation accepts only a hangar itself, because a container inside it, such as a ship, may leave while the order rests.
func (v *evaluator) checkDeliveryLocation(actor int32, location uint64) *meridianv1.Error {
	c := v.command
	if c.OrderOptions.Container == 0 {
		return newAccountError(meridianv1.Code_CODE_WRONG_LOCATION, c.Actor,
			"delivery_container_id is 0, but market %d requires a hangar at location %d", c.Order.Market, location)
	}
	if row := &v.plan.items[v.findRow(actor, c.OrderOptions.Container)]; row.Container != 0 || hangar.ParseLocation(row.Attributes) != location {
		return newItemError(meridianv1.Code_CODE_WRONG_LOCATION, c.Actor, row.ID,
			`is not a top-level item with the attributes "location=%d", which market %d requires of delivery_container_id`, location, c.Order.Market)
	}
	return nil
}
