package checker

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"math"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const (
	kindPublishCatalog = ".publish_catalog"
	kindEnforceCatalog = ".enforce_catalog"

	catalogPublished = meridianv1.EffectType_EFFECT_TYPE_CATALOG_PUBLISHED
	catalogEnforced  = meridianv1.EffectType_EFFECT_TYPE_CATALOG_ENFORCED
)

// catalogVersion is a published catalog. Its zero value is the state before the first.
type catalogVersion struct {
	*meridianv1.Catalog
	// returnTime is that of the first successful response to its publication, or never.
	returnTime int64
}

// catalogList holds the versions that a step may follow: from the last enforced to the last published. It is nil before the
// first publication. The elements never change.
type catalogList []catalogVersion

// applyCatalogRecord updates the list of the steps that follow s.
func (r *replay) applyCatalogRecord(s *step) {
	record := s.record
	if record.Kind != kindPublishCatalog && record.Kind != kindEnforceCatalog {
		return
	}
	if len(record.Effects) != 1 {
		r.reportStep(PromiseHistory, s, "it has %d effects, expected 1", len(record.Effects))
		return
	}
	if r.catalogs == nil {
		r.catalogs = catalogList{{}}
	}
	effect := record.Effects[0]
	if record.Kind == kindEnforceCatalog {
		if index := slices.IndexFunc(r.catalogs, func(c catalogVersion) bool { return c.GetVersion() == effect.Key }); index > 0 {
			r.catalogs = r.catalogs[index:]
		} else {
			r.reportStep(PromiseSerialOrder, s, "version %d of the catalog is not published, or is enforced already", effect.Key)
		}
		return
	}
	published := catalogVersion{&meridianv1.Catalog{}, never}
	if published.UnmarshalVT(effect.Attributes) != nil || published.Version != effect.Key || effect.Key <= r.catalogs.getLatestVersion() {
		r.reportStep(PromiseSerialOrder, s, "it does not hold a catalog of version %d, above version %d", effect.Key, r.catalogs.getLatestVersion())
	}
	sort.Slice(published.ItemTypes, func(left, right int) bool { return published.ItemTypes[left].Type < published.ItemTypes[right].Type })
	for c := range r.requests.iterateChain(r.requests.findFirstIndex(r.requests.getRecordKey(record))) {
		if c.succeeded() && c.kind != callGetTransaction {
			published.returnTime = min(published.returnTime, c.returnTime)
		}
	}
	r.catalogs = append(slices.Clip(r.catalogs), published)
}

func (l catalogList) getLatestVersion() uint64 {
	if len(l) == 0 {
		return 0
	}
	return l[len(l)-1].GetVersion()
}

// dropSupersededCatalogs removes the versions before one whose publication had succeeded when the request of s was first sent.
func (v *verification) dropSupersededCatalogs(s *step) {
	for index := len(s.catalogs) - 1; index > 0; index-- {
		if v.precedes(s.catalogs[index].returnTime, s.invokeTime) {
			s.catalogs = s.catalogs[index:]
			return
		}
	}
}

// findItemRule returns nil if itemType is not listed.
func (c catalogVersion) findItemRule(itemType uint32) *meridianv1.ItemTypeRule {
	rules := c.GetItemTypes()
	index := sort.Search(len(rules), func(index int) bool { return rules[index].Type > itemType }) - 1
	if index < 0 || itemType > max(rules[index].Type, rules[index].LastType) {
		return nil
	}
	return rules[index]
}

func (c catalogVersion) findCurrencyRule(currency uint32) *meridianv1.CurrencyRule {
	for _, rule := range c.GetCurrencies() {
		if rule.Currency == currency {
			return rule
		}
	}
	return nil
}

func (c catalogVersion) isBoundItem(itemType uint32) bool {
	rule := c.findItemRule(itemType)
	return rule != nil && rule.Transferable != nil && !*rule.Transferable
}

func (c catalogVersion) isBoundCurrency(currency uint32) bool {
	rule := c.findCurrencyRule(currency)
	return rule != nil && rule.Transferable != nil && !*rule.Transferable
}

// checkRule adds a failure with code, which is certain if isBroken holds for every version that the step may follow.
func (e *execution) checkRule(code meridianv1.Code, cause uint32, isBroken func(catalogVersion) bool) {
	brokenCount := 0
	for _, version := range e.step.catalogs {
		if isBroken(version) {
			brokenCount++
		}
	}
	if brokenCount > 0 {
		e.failures = append(e.failures, guardFailure{code, uint64(cause), brokenCount == len(e.step.catalogs)})
	}
}

func (e *execution) checkNewStack(itemType uint32, quantity int64) {
	e.checkRule(meridianv1.Code_CODE_UNDEFINED_TYPE, itemType, func(c catalogVersion) bool {
		return len(c.GetItemTypes()) > 0 && c.findItemRule(itemType) == nil
	})
	e.checkStackLimit(itemType, quantity)
}

func (e *execution) checkStackLimit(itemType uint32, quantity int64) {
	e.checkRule(meridianv1.Code_CODE_STACK_LIMIT_EXCEEDED, itemType, func(c catalogVersion) bool {
		limit := c.findItemRule(itemType).GetMaxStack()
		return limit != 0 && quantity > limit
	})
}

func (e *execution) checkContainerType(itemType uint32) {
	e.checkRule(meridianv1.Code_CODE_NOT_A_CONTAINER, itemType, func(c catalogVersion) bool {
		rule := c.findItemRule(itemType)
		return rule != nil && !rule.Container
	})
}

// checkTransfer checks that the account may give away asset, an item type or a currency.
func (e *execution) checkTransfer(asset uint32, isBound func(catalogVersion, uint32) bool) {
	e.checkRule(meridianv1.Code_CODE_NOT_TRANSFERABLE, asset, func(c catalogVersion) bool {
		isEscrow := slices.ContainsFunc(c.GetEscrowAccounts(), func(accounts *meridianv1.IdRange) bool {
			return accounts.First <= e.account.id && e.account.id <= accounts.Last
		})
		return isBound(c, asset) && !isEscrow && len(e.account.drawLocations) == 0 && e.step.record.GetOperator() == "" && !e.step.isOperatorRejection
	})
}

// checkCatalogRules checks the rules that need no more than the request and the expected changes.
func (e *execution) checkCatalogRules() {
	if e.step.catalogs == nil {
		return
	}
	transaction := e.step.action.GetTransaction()
	e.checkJob(transaction)
	for _, expected := range e.changes {
		switch {
		case expected.effectType == itemMinted && getContract(transaction, "job_delivery") == nil:
			e.checkNewStack(expected.itemType, expected.quantity)
		case expected.effectType == itemMinted && !e.isNeverUpgraded:
			start := len(e.failures)
			e.checkNewStack(expected.itemType, expected.quantity)
			e.relaxFailures(start)
		case expected.effectType == itemFromMarket && e.step.record != nil:
			e.checkStackLimit(expected.itemType, expected.quantity)
		case expected.effectType == moneyMinted:
			e.checkRule(meridianv1.Code_CODE_UNDEFINED_TYPE, expected.currency, func(c catalogVersion) bool {
				return len(c.GetCurrencies()) > 0 && c.findCurrencyRule(expected.currency) == nil
			})
		case expected.effectType == moneySent:
			e.checkTransfer(expected.currency, catalogVersion.isBoundCurrency)
		case expected.effectType == itemSplit && expected.counterparty != e.account.id:
			e.checkTransfer(expected.itemType, catalogVersion.isBoundItem)
		}
	}
	if action := e.step.action; e.account.id == action.Actor {
		e.checkOrderRules(action)
		columns := action.GetImportAccount().GetItems()
		for index, itemType := range columns.GetTypes() {
			if e.checkNewStack(itemType, columns.Quantities[index]); len(columns.ContainerIndexes) > 0 && columns.ContainerIndexes[index] != 0 {
				e.checkContainerType(columns.Types[columns.ContainerIndexes[index]-1])
			}
		}
	}
}

func (e *execution) checkOrderRules(action *meridianv1.Action) {
	place := action.GetPlaceOrder()
	commodity := place.GetCommodity() | action.GetAmendOrder().GetCommodity()
	if commodity == 0 {
		return
	}
	e.checkRule(meridianv1.Code_CODE_NOT_TRANSFERABLE, commodity, func(c catalogVersion) bool {
		return c.isBoundItem(commodity) || c.isBoundCurrency(marketCurrency)
	})
	if e.checkMarketRules(action); place.GetSide() == sideBuy {
		e.checkStackLimit(commodity, place.Quantity)
	}
	if container := e.account.getItems().find(place.GetDeliveryContainerId()); container != nil {
		e.checkContainerType(container.itemType)
	}
}

// The most stacks into which a settlement splits one delivery, and the most splits of its part on one shard.
const (
	maxDeliveryStackCount   = 1000
	maxSettlementSplitCount = 20_000
)

// checkDeliveredStacks checks that the settlement s splits exactly the stacks that it delivers above max_stack, to that size.
// effects are those on one account.
func (p *partition) checkDeliveredStacks(s *step, effects []*meridianv1.Effect) {
	p.checkSplitDestinations(s, effects)
	if s.catalogs == nil && !slices.ContainsFunc(effects, func(effect *meridianv1.Effect) bool { return effect.Type == itemSplit }) {
		return
	}
	splits := map[uint64][]int64{}
	for _, effect := range effects {
		if effect.Type == itemSplit {
			splits[effect.ItemId] = append(splits[effect.ItemId], effect.Quantity)
		}
	}
	for _, stack := range effects {
		if stack.Type != itemFromMarket {
			continue
		}
		actual := splits[stack.ItemId]
		delete(splits, stack.ItemId)
		isExpected := slices.ContainsFunc(s.catalogs, func(c catalogVersion) bool {
			limit := cmp.Or(c.findItemRule(stack.ItemType).GetMaxStack(), math.MaxInt64)
			splitCount := (stack.Quantity - 1) / limit
			if splitCount >= maxDeliveryStackCount || actual == nil && int64(len(s.record.Effects))/2+splitCount > maxSettlementSplitCount {
				splitCount = 0
			}
			return slices.Equal(actual, slices.Repeat([]int64{limit}, int(max(splitCount, 0))))
		})
		if !isExpected {
			p.reportStep(PromiseMatching, s, "it splits %v off the stack of {%v}, which fits no max_stack that it may follow", actual, stack)
		}
	}
	if len(splits) > 0 {
		p.reportStep(PromiseMatching, s, "it splits the stacks %v, which it has not delivered", splits)
	}
}

// checkSplitDestinations checks that each stack that the settlement s splits off is in the account and the container of its delivery.
func (p *partition) checkSplitDestinations(s *step, effects []*meridianv1.Effect) {
	deliveries := map[uint64]*meridianv1.Effect{}
	for _, effect := range effects {
		stack := deliveries[effect.RelatedItemId]
		if effect.Type == itemFromMarket {
			deliveries[effect.ItemId] = effect
		} else if effect.Type == itemSplitCreated && (stack.GetAccount() != effect.Account || stack.GetContainerId() != effect.ContainerId) {
			p.reportStep(PromiseMatching, s, "it splits off {%v}, which is outside the account or the container of its delivery", effect)
		}
	}
}

func (e *execution) executePublication(catalog *meridianv1.Catalog) {
	if latest := e.step.catalogs.getLatestVersion(); catalog.GetVersion() <= latest {
		e.fail(meridianv1.Code_CODE_PRECONDITION_FAILED, latest)
	}
	expected := change{effectType: catalogPublished, key: catalog.GetVersion()}
	// The ledger chooses the encoding, and the order of the lists.
	for _, effect := range e.step.record.GetEffects() {
		if stored := (&meridianv1.Catalog{}); stored.UnmarshalVT(effect.Attributes) == nil && hashCatalog(stored) == hashCatalog(catalog) {
			expected.attributes = hashAttributes(effect.Attributes)
		}
	}
	e.expect(expected)
}

// hashCatalog returns a hash of the lists of catalog that ignores the order of their elements.
func hashCatalog(catalog *meridianv1.Catalog) (sum uint64) {
	catalog.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		for index := 0; field.IsList() && index < value.List().Len(); index++ {
			encoded, _ := proto.Marshal(value.List().Get(index).Message().Interface()) // A message without strings always encodes.
			sum += maphash.Bytes(digestSeed, fmt.Append(encoded, field.Number()))
		}
		return true
	})
	return sum
}
