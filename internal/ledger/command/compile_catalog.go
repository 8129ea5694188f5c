package command

import (
	"cmp"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
)

// The limits of a catalog. docs/limits.md lists them.
const (
	MaxCatalogBytes     = 1 << 20
	MaxEscrowRangeCount = 64
)

const catalogPath = "action.publish_catalog.catalog"

func (c *Compiler) compilePublishCatalog(publication *meridianv1.PublishCatalog) {
	c.command.Type = TypePublishCatalog
	if c.command.Actor != ReservedAccount {
		c.rejectArgument("actor", "is %d, expected %d in a publish_catalog", c.command.Actor, ReservedAccount)
	}
	c.enterMessage("action.publish_catalog")
	c.compileSwitch(false, publication.GetNote())
	if !c.requireAtMost("catalog", publication.GetCatalog().SizeVT(), MaxCatalogBytes, "bytes") {
		return
	}
	c.enterMessage(catalogPath)
	if c.requireID("version", publication.GetCatalog().GetVersion()); c.failure != nil {
		return
	}
	catalog := publication.Catalog.CloneVT()
	c.sortItemTypeRules(catalog.ItemTypes)
	c.sortCurrencyRules(catalog.Currencies)
	c.sortEscrowAccounts(catalog.EscrowAccounts)
	c.sortMarketRules(catalog.Markets)
	if c.failure == nil {
		c.payload = codec.AppendProto(c.payload[:0], catalog)
		c.command.Number, c.command.Payload = catalog.Version, c.payload
	}
}

// sortItemTypeRules validates rules and sorts them by type.
func (c *Compiler) sortItemTypeRules(rules []*meridianv1.ItemTypeRule) {
	for index, rule := range rules {
		c.enterElement(catalogPath+".item_types", index)
		c.requireID("type", uint64(rule.GetType()))
		c.requireNonNegative("max_stack", rule.GetMaxStack())
		if rule.GetLastType() != 0 && rule.LastType < rule.Type {
			c.rejectArgument("last_type", "is %d, expected 0 or at least type %d", rule.LastType, rule.Type)
		}
	}
	slices.SortFunc(rules, func(left, right *meridianv1.ItemTypeRule) int { return cmp.Compare(left.GetType(), right.GetType()) })
	c.enterMessage(catalogPath)
	for index := 1; index < len(rules); index++ {
		if previous := rules[index-1]; rules[index].GetType() <= max(previous.GetType(), previous.GetLastType()) {
			c.rejectArgument("item_types", "defines type %d twice", rules[index].GetType())
		}
	}
}

// sortCurrencyRules validates rules and sorts them by currency.
func (c *Compiler) sortCurrencyRules(rules []*meridianv1.CurrencyRule) {
	for index, rule := range rules {
		c.enterElement(catalogPath+".currencies", index)
		c.requireID("currency", uint64(rule.GetCurrency()))
	}
	slices.SortFunc(rules, func(left, right *meridianv1.CurrencyRule) int {
		return cmp.Compare(left.GetCurrency(), right.GetCurrency())
	})
	c.enterMessage(catalogPath)
	for index := 1; index < len(rules); index++ {
		if rules[index].GetCurrency() == rules[index-1].GetCurrency() {
			c.rejectArgument("currencies", "defines currency %d twice", rules[index].GetCurrency())
		}
	}
}

// sortMarketRules validates rules and sorts them by market.
func (c *Compiler) sortMarketRules(rules []*meridianv1.MarketRule) {
	markets := make([]uint64, len(rules))
	for index, rule := range rules {
		c.enterElement(catalogPath+".markets", index)
		c.requireID("market", uint64(rule.GetMarket()))
		c.requireMarket("market", rule.GetMarket())
		markets[index] = uint64(rule.GetMarket())
	}
	c.enterMessage(catalogPath)
	if market, found := findDuplicate(markets); found {
		c.rejectArgument("markets", "defines market %d twice", market)
	}
	slices.SortFunc(rules, func(left, right *meridianv1.MarketRule) int { return cmp.Compare(left.GetMarket(), right.GetMarket()) })
}

// sortEscrowAccounts validates ranges and sorts them.
func (c *Compiler) sortEscrowAccounts(ranges []*meridianv1.IdRange) {
	c.enterMessage(catalogPath)
	c.requireAtMost("escrow_accounts", len(ranges), MaxEscrowRangeCount, "elements")
	for index, accounts := range ranges {
		c.enterElement(catalogPath+".escrow_accounts", index)
		if c.requireID("first", accounts.GetFirst()); accounts.GetLast() < accounts.GetFirst() {
			c.rejectArgument("last", "is %d, expected at least first %d", accounts.Last, accounts.First)
		}
	}
	slices.SortFunc(ranges, func(left, right *meridianv1.IdRange) int {
		return cmp.Or(cmp.Compare(left.GetFirst(), right.GetFirst()), cmp.Compare(left.GetLast(), right.GetLast()))
	})
}
