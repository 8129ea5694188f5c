package market

import (
	"bytes"
	"cmp"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/command/effect"
	"github.com/dovetailforge/meridian/internal/ledger/uint128"
)

// orderDetails holds what few orders have, outside the cache line of the order. It is never modified.
type orderDetails struct {
	container uint64
	metadata  []byte
}

// newOrderDetails returns nil if container and metadata are unset. It copies metadata.
func newOrderDetails(container uint64, metadata []byte) *orderDetails {
	if container == 0 && len(metadata) == 0 {
		return nil
	}
	return &orderDetails{container: container, metadata: bytes.Clone(metadata)}
}

// getContainer returns the order's delivery container, or 0.
func (t *orderTerms) getContainer() uint64 {
	if t.details == nil {
		return 0
	}
	return t.details.container
}

// delivery is the part of a trader's payable goods that goes into one container.
type delivery struct {
	container uint64
	goods     uint128.Total
}

// getDeliveries returns the deliveries of t, in container order.
func (b *book) getDeliveries(t *trader) []delivery {
	if !t.hasDeliveries {
		return nil
	}
	return b.deliveries[t.account]
}

func (b *book) setDeliveries(t *trader, deliveries []delivery) {
	if t.hasDeliveries = len(deliveries) > 0; !t.hasDeliveries {
		delete(b.deliveries, t.account)
		return
	}
	if b.deliveries == nil {
		b.deliveries = map[uint64][]delivery{}
	}
	b.deliveries[t.account] = deliveries
}

func findDelivery(deliveries []delivery, container uint64) (index int, found bool) {
	return slices.BinarySearchFunc(deliveries, container, func(d delivery, container uint64) int { return cmp.Compare(d.container, container) })
}

// addOrderProceeds makes money and goods from the order with terms payable to the trader at traderIndex.
func (b *book) addOrderProceeds(traderIndex uint32, terms *orderTerms, money, goods int64) {
	container := terms.getContainer()
	if container == 0 || goods == 0 {
		b.addPayable(traderIndex, money, goods)
		return
	}
	b.addPayable(traderIndex, money, 0)
	t := b.traders.at(traderIndex)
	deliveries := b.getDeliveries(t)
	index, found := findDelivery(deliveries, container)
	if !found {
		deliveries = slices.Insert(deliveries, index, delivery{container: container})
		b.setDeliveries(t, deliveries)
	}
	deliveries[index].goods.Add(goods)
}

// addActorGoods gives the actor goods from its order with terms. It is small enough to be inlined.
func (e *execution) addActorGoods(terms *orderTerms, goods int64) {
	if goods > 0 {
		e.routeActorGoods(terms, goods)
	}
}

// routeActorGoods makes goods for a container payable, because only a settlement's vote prepares a container for them.
func (e *execution) routeActorGoods(terms *orderTerms, goods int64) {
	if terms.getContainer() == 0 {
		e.goods.Add(goods)
		return
	}
	b := e.book
	b.addOrderProceeds(b.findOrAddTrader(e.actor), terms, 0, goods)
	deferred := b.addEffect(e.effects, meridianv1.EffectType_EFFECT_TYPE_PAYABLE_DEFERRED, e.actor)
	deferred.Quantity, deferred.ContainerId, e.hasDeliveries = goods, terms.getContainer(), true
}

// appendDeliveries adds to the settlement c an operation for each delivery of t, which has some. It reports whether
// they cover all its goods, and leave room for one more operation.
func (b *book) appendDeliveries(t *trader, c *command.Command) (isComplete bool) {
	// A delivery depends on the account's items and lease.
	c.Legs[slices.IndexFunc(c.Legs, func(leg command.Leg) bool { return leg.Account == t.account })].Deposit = false
	isComplete = true
	for _, owed := range b.getDeliveries(t) {
		c.Operations = append(c.Operations, command.NewBookOperation(command.OperationSettle, b.id, t.account, 0, uint64(owed.goods.Saturate())))
		c.Operations[len(c.Operations)-1].Container = owed.container
		if len(c.Operations) == command.MaxOperationCount {
			return false
		}
		isComplete = isComplete && owed.goods.FitsInt64()
	}
	return isComplete
}

// settleDelivery applies an operation that appendDeliveries made.
func (b *book) settleDelivery(t *trader, operation *command.Operation, builtAt uint64, effects *effect.List) {
	deliveries := b.getDeliveries(t)
	index, _ := findDelivery(deliveries, operation.Container)
	if deliveries[index].goods.Subtract(int64(operation.Key)); deliveries[index].goods.IsZero() {
		b.setDeliveries(t, slices.Delete(deliveries, index, index+1))
	}
	settled := b.addEffect(effects, meridianv1.EffectType_EFFECT_TYPE_PAYABLE_SETTLED, t.account)
	settled.Quantity, settled.ContainerId, settled.Key = int64(operation.Key), operation.Container, builtAt
}
