package checker

import (
	"regexp"
	"strconv"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

var hangarPattern = regexp.MustCompile(`^location=([1-9]\d*)(;|$)`)

// markLocation replaces the high half of hash, that of attributes, with a hash of the location that they name. The model
// then needs no other field to know where an item is.
func markLocation(hash uint64, attributes []byte) uint64 {
	if attributes[0] != 'l' {
		return hash
	}
	if match := hangarPattern.FindSubmatch(attributes); match != nil {
		if location, err := strconv.ParseUint(string(match[1]), 10, 64); err == nil {
			return mixBits(location)<<32 | hash>>32
		}
	}
	return hash
}

func (i *item) isHangarAt(location uint64) bool {
	return i != nil && i.container == 0 && i.attributes>>32 == mixBits(location)<<32>>32
}

// findMarketRule returns nil if market is not listed.
func (c catalogVersion) findMarketRule(market uint32) *meridianv1.MarketRule {
	for _, rule := range c.GetMarkets() {
		if rule.Market == market {
			return rule
		}
	}
	return nil
}

// checkMarketRules checks a new or amended order of the account.
func (e *execution) checkMarketRules(action *meridianv1.Action) {
	market, place := getActionBook(action).getMarket(), action.GetPlaceOrder()
	if market == 0 {
		return
	}
	e.checkRule(meridianv1.Code_CODE_UNDEFINED_TYPE, market, func(c catalogVersion) bool { return len(c.GetMarkets()) > 0 && c.findMarketRule(market) == nil })
	if place == nil {
		return
	}
	items := e.account.getItems()
	outermost := items.find(place.ItemId)
	for depth := 1; outermost != nil && outermost.container != 0 && depth < maxDepth; depth++ {
		outermost = items.find(outermost.container)
	}
	isSale := place.Side == sideSell
	needsHangar := !isSale || place.DeliveryContainerId != 0 || !place.ImmediateOrCancel && !place.FillOrKill
	e.checkRule(meridianv1.Code_CODE_WRONG_LOCATION, market, func(c catalogVersion) bool {
		location := c.findMarketRule(market).GetLocation()
		return location != 0 && (isSale && !outermost.isHangarAt(location) || needsHangar && !items.find(place.DeliveryContainerId).isHangarAt(location))
	})
}
