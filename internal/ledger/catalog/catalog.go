// Package catalog looks up the game's rules for item types, currencies and markets. Package command validates a catalog, package
// economy applies it, and package shard distributes it.
package catalog

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// Rule is what a catalog allows for one item type or currency.
type Rule struct {
	MaxStack                               int64
	IsDefined, IsTransferable, IsContainer bool
}

// ruleTable maps ranges of IDs to rules. Its zero value defines every ID and restricts none.
type ruleTable struct {
	// lastIDs is ascending and ends with math.MaxUint32. rules[i] applies to the IDs above lastIDs[i-1] up to lastIDs[i].
	lastIDs []uint32
	rules   []Rule
	// directIndexes has, for each low ID, an index in distinctRules. It replaces a search, which misses the CPU cache
	// several times, with one load. It ends before the first ID whose rule does not fit distinctRules.
	directIndexes []uint8
	distinctRules []Rule
}

// maxDirectID bounds ruleTable.directIndexes to 128 KiB.
const maxDirectID = 1<<17 - 1

// undefinedRule restricts nothing but mints, so that the existing units of a removed type stay usable.
var undefinedRule = Rule{MaxStack: math.MaxInt64, IsTransferable: true, IsContainer: true}

// addRange defines the IDs from first to last, which follow all earlier ones.
func (t *ruleTable) addRange(first, last uint32, rule Rule) {
	t.extendTo(first-1, undefinedRule)
	t.extendTo(last, rule)
}

// extendTo applies rule to the IDs up to last that the table does not cover yet.
func (t *ruleTable) extendTo(last uint32, rule Rule) {
	switch end := len(t.rules) - 1; {
	case end >= 0 && t.lastIDs[end] >= last:
	case end >= 0 && t.rules[end] == rule:
		t.lastIDs[end] = last
	default:
		t.lastIDs, t.rules = append(t.lastIDs, last), append(t.rules, rule)
	}
}

func (t *ruleTable) finish() {
	if len(t.rules) == 0 {
		return
	}
	for rangeIndex := 0; rangeIndex < len(t.rules) && len(t.directIndexes) <= maxDirectID; rangeIndex++ {
		index := slices.Index(t.distinctRules, t.rules[rangeIndex])
		if index < 0 && len(t.distinctRules) > math.MaxUint8 {
			break
		} else if index < 0 {
			index, t.distinctRules = len(t.distinctRules), append(t.distinctRules, t.rules[rangeIndex])
		}
		for len(t.directIndexes) <= int(min(t.lastIDs[rangeIndex], maxDirectID)) {
			t.directIndexes = append(t.directIndexes, uint8(index))
		}
	}
	t.extendTo(math.MaxUint32, undefinedRule)
}

func (t *ruleTable) findRule(id uint32) Rule {
	if uint(id) < uint(len(t.directIndexes)) {
		return t.distinctRules[t.directIndexes[id]]
	}
	return t.searchRule(id)
}

func (t *ruleTable) searchRule(id uint32) Rule {
	if len(t.rules) == 0 {
		return Rule{MaxStack: math.MaxInt64, IsDefined: true, IsTransferable: true, IsContainer: true}
	}
	index, _ := slices.BinarySearch(t.lastIDs, id)
	return t.rules[index]
}

// Rules is one version of the catalog. It is immutable.
type Rules struct {
	version               uint64
	encoded               []byte
	itemTypes, currencies ruleTable
	escrowAccounts        []*meridianv1.IdRange
	marketLocations       map[uint32]uint64
}

// lastDecoded lets the replicas of a process share one copy of a catalog, in memory and in the CPU cache.
var lastDecoded atomic.Pointer[Rules]

// Decode returns the rules of an encoded meridianv1.Catalog that a command.Compiler has validated and sorted. It copies encoded.
func Decode(encoded []byte) (*Rules, error) {
	if shared := lastDecoded.Load(); shared != nil && bytes.Equal(shared.encoded, encoded) {
		return shared, nil
	}
	var catalog meridianv1.Catalog
	if err := catalog.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("catalog of %d bytes: %w", len(encoded), err)
	}
	rules := &Rules{version: catalog.Version, encoded: slices.Clone(encoded), escrowAccounts: catalog.EscrowAccounts}
	for _, rule := range catalog.ItemTypes {
		rules.itemTypes.addRange(rule.Type, cmp.Or(rule.LastType, rule.Type), Rule{
			MaxStack: cmp.Or(rule.MaxStack, math.MaxInt64), IsDefined: true, IsTransferable: rule.Transferable == nil || *rule.Transferable, IsContainer: rule.Container,
		})
	}
	for _, rule := range catalog.Currencies {
		rules.currencies.addRange(rule.Currency, rule.Currency, Rule{IsDefined: true, IsTransferable: rule.Transferable == nil || *rule.Transferable})
	}
	rules.marketLocations = make(map[uint32]uint64, len(catalog.Markets))
	for _, rule := range catalog.Markets {
		rules.marketLocations[rule.Market] = rule.Location
	}
	rules.itemTypes.finish()
	rules.currencies.finish()
	lastDecoded.Store(rules)
	return rules, nil
}

// Version returns the catalog's version, or 0 if r is nil.
func (r *Rules) Version() uint64 {
	if r == nil {
		return 0
	}
	return r.version
}

// Encoded returns the argument of Decode, or nil if r is nil. The caller does not modify it.
func (r *Rules) Encoded() []byte {
	if r == nil {
		return nil
	}
	return r.encoded
}

// FindItemRule returns the rule of itemType.
func (r *Rules) FindItemRule(itemType uint32) Rule { return r.itemTypes.findRule(itemType) }

// FindCurrencyRule returns the rule of currency, of which IsDefined and IsTransferable apply.
func (r *Rules) FindCurrencyRule(currency uint32) Rule { return r.currencies.findRule(currency) }

// FindMarketLocation returns the location of market, or 0 if it has none, and whether orders may use it.
func (r *Rules) FindMarketLocation(market uint32) (location uint64, isDefined bool) {
	if market == 0 || len(r.marketLocations) == 0 {
		return 0, true
	}
	location, isDefined = r.marketLocations[market]
	return location, isDefined
}

// IsEscrowAccount reports whether the catalog lists account in escrow_accounts.
func (r *Rules) IsEscrowAccount(account uint64) bool {
	return slices.ContainsFunc(r.escrowAccounts, func(accounts *meridianv1.IdRange) bool { return accounts.First <= account && account <= accounts.Last })
}
