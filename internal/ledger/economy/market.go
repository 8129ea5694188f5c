package economy

import (
	"math"
	"math/bits"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy/paged"
	"github.com/dovetailforge/meridian/internal/ledger/uint128"
)

// evaluateBookCommand reserves the most that the book can take from the actor, and room for the most
// that it can pay, because the book decides last.
func (v *evaluator) evaluateBookCommand(legIndex int32) *meridianv1.Error {
	c, local := v.command, &v.plan.legs[legIndex]
	local.holds |= holdsOrders | holdsItems | holdsIncoming
	var debit uint128.Total
	switch {
	case c.Type == command.TypeAmendOrder:
		debit.Add(c.Order.AdditionalFunds)
	case c.Type == command.TypePlaceOrder && c.Order.Side == meridianv1.Side_SIDE_BUY:
		debit.High, debit.Low = bits.Mul64(uint64(c.Order.Price), uint64(c.Order.Quantity))
	case c.Type == command.TypePlaceOrder:
		if err := v.holdStackForSale(legIndex); err != nil {
			return err
		}
	}
	if containerID := c.OrderOptions.Container; containerID != 0 {
		if _, err := v.holdItemShared(legIndex, containerID); err != nil {
			return err
		}
	}
	debit.Add(c.OrderOptions.MaxBrokerFee)
	if err := local.account.checkDebit(command.MarketCurrency, debit); err != nil {
		return err
	}
	low, high := local.account.getBalanceRange(command.MarketCurrency)
	if high <= command.MaxBalanceForDirectProceeds {
		v.plan.creditLimit = command.MaxDirectProceeds
	} else if low <= command.MaxBalanceForDirectProceeds {
		return errWait
	}
	v.addWalletChange(walletChange{legIndex, command.MarketCurrency, int64(debit.Low), v.plan.creditLimit})
	return nil
}

// holdStackForSale makes the stack of a sell order the plan's first item row.
func (v *evaluator) holdStackForSale(legIndex int32) *meridianv1.Error {
	c := v.command
	index, err := v.loadSubjectRow(legIndex, c.Order.Item, 0)
	if err != nil {
		return err
	}
	row := &v.plan.items[index]
	if row.Type != c.Order.Commodity || len(row.Attributes) > 0 {
		return newItemError(meridianv1.Code_CODE_ITEM_MISMATCH, c.Actor, row.ID,
			"has type %d and %d bytes of attributes, expected type %d and none", row.Type, len(row.Attributes), c.Order.Commodity)
	}
	if row.Quantity < c.Order.Quantity {
		return newQuantityError(c.Actor, row, uint64(c.Order.Quantity))
	}
	return v.checkEmpty(index)
}

// holdItemShared keeps itemID in its position until the decision, and returns its row.
func (v *evaluator) holdItemShared(legIndex int32, itemID uint64) (int32, *meridianv1.Error) {
	index, err := v.loadItemRow(legIndex, itemID)
	if err == nil {
		v.plan.items[index].hold = max(v.plan.items[index].hold, holdShared)
	}
	return index, err
}

// holdDeliveryContainer returns the container of the operation settle if it can take a stack, and otherwise 0 for the top level.
// The holds keep either result valid until the decision: the leg, which is not a deposit, holds the lease.
func (v *evaluator) holdDeliveryContainer(legIndex int32, settle *command.Operation) (uint64, *meridianv1.Error) {
	containerID, depth := settle.Container, 1
	for itemID := containerID; itemID != 0; depth++ {
		index, err := v.holdItemShared(legIndex, itemID)
		if err == errWait {
			return 0, err
		} else if err != nil {
			// The account lacks the container, which must not arrive before the decision.
			v.plan.legs[legIndex].holds |= holdsExclusive
			return 0, nil
		}
		itemID = v.plan.items[index].Container
	}
	// The goods of a regional market must stay at its station, so they enter a hangar that an instance holds too.
	isClosed := v.plan.items[v.findRow(legIndex, containerID)].isCheckedOut && settle.BookID().Market() == 0
	if depth > command.MaxContainerDepth || isClosed {
		return 0, nil
	}
	return containerID, v.changeContents(legIndex, containerID)
}

// AssignDeliveredItemID puts into the vote of plan the ID of the stack that a book may deliver for c, so that
// the book's shard can name it. It does nothing for other commands.
func (e *Economy) AssignDeliveredItemID(c *command.Command, plan *Plan) {
	if c.UsesBook() && !c.ConfiguresBook() {
		plan.vote.createdIDs = append(plan.vote.createdIDs, operationValue{value: e.assignItemID(c.Actor)})
	}
}

// ReadDeliveredItemID returns the ID that AssignDeliveredItemID put into encodedVote.
func (e *Economy) ReadDeliveredItemID(encodedVote []byte) uint64 {
	e.decidedPlan = nil
	return e.mergedVotes.merge(&noVote, [][]byte{encodedVote}).createdIDs[0].value
}

func (e *Economy) assignItemID(accountID uint64) uint64 {
	counter := e.getItemCounter(command.AccountSlot(accountID))
	itemID := counter.proposeIDs(1, e.identifierFloor)
	e.confirmIDs(counter)
	return itemID
}

func (m *committer) commitBookOutcome(actor *leg, outcome *command.BookOutcome) (deliveredItemID uint64) {
	book, owner := m.command.Order.BookID(), actor.account
	if outcome.QuantityTaken > 0 {
		m.takeStackForSale(actor, outcome)
	}
	owner.addBalance(command.MarketCurrency, outcome.MoneyChange)
	m.addMarketMoneyEffect(actor, book, outcome.MoneyChange)
	if outcome.QuantityDelivered > 0 {
		deliveredItemID = m.deliverStack(actor, book, outcome.QuantityDelivered, 0, 0)
	}
	if m.command.Type == command.TypePlaceOrder && outcome.RestingQuantity > 0 {
		owner.addKey(makeOrderKey(book, outcome.OrderID))
	}
	for _, orderID := range outcome.ClosedOrderIDs {
		owner.deleteEntry(makeOrderKey(book, orderID))
	}
	if outcome.HasPayable {
		owner.addPayableMarkers(book, 1)
	}
	return deliveredItemID
}

// addPayableMarkers changes the count that keeps (book, order ID 0) in the order index, so that a
// payable with no order can be found. The book mirrors the count and a settlement subtracts what it
// has seen, so a settlement in flight never removes the marker of a later payable.
func (a account) addPayableMarkers(book command.BookID, markerCount int64) {
	key := makeOrderKey(book, 0)
	if markerCount += a.getEntry(key).Amount; markerCount > 0 {
		a.setEntry(paged.Record{Key: key, Amount: markerCount, Version: 1})
	} else {
		a.deleteEntry(key)
	}
}

func (m *committer) takeStackForSale(actor *leg, outcome *command.BookOutcome) {
	m.commitContentsVersions()
	row := m.plan.items[0]
	row.Quantity -= outcome.QuantityTaken
	taken := Item{ID: row.ID, Type: row.Type, Quantity: outcome.QuantityTaken}
	switch {
	case row.Quantity > 0:
		taken.Version = row.Version
		actor.account.updateItem(&row.Item)
	case row.Quantity == 0:
		actor.account.deleteItem(row.ID, row.storedVersion)
		m.economy.supply.removeItemID(row.ID)
	default:
		panicInvariant("account %d: the book took %d units, %d more than item %d has", actor.accountID, taken.Quantity, -row.Quantity, row.ID)
	}
	added := m.addItemEffect(meridianv1.EffectType_EFFECT_TYPE_ITEM_TO_MARKET, actor, &taken)
	added.Market, added.Commodity, added.OrderId = m.command.Order.Market, row.Type, outcome.OrderID
}

func (m *committer) addMarketMoneyEffect(local *leg, book command.BookID, change int64) {
	effectType := meridianv1.EffectType_EFFECT_TYPE_MONEY_FROM_MARKET
	if change < 0 {
		effectType, change = meridianv1.EffectType_EFFECT_TYPE_MONEY_TO_MARKET, -change
	}
	if change != 0 {
		added := m.addMoneyEffect(effectType, local, command.MarketCurrency, change)
		added.Market, added.Commodity = book.Split()
	}
}

// deliverStack creates a stack of goods from a book in containerID, which may be 0, and returns its ID. Unless maxStack is 0, it splits it to that size.
func (m *committer) deliverStack(local *leg, book command.BookID, quantity int64, containerID uint64, maxStack int64) uint64 {
	stack := Item{Container: containerID, Version: 1, Quantity: quantity, Type: book.Commodity()}
	if assigned := m.plan.vote.createdIDs; len(assigned) > 0 {
		stack.ID = assigned[0].value
	} else {
		stack.ID = m.economy.assignItemID(local.accountID)
	}
	added := m.addItemEffect(meridianv1.EffectType_EFFECT_TYPE_ITEM_FROM_MARKET, local, &stack)
	if added.Market, added.Commodity = book.Split(); maxStack != 0 {
		m.splitDelivery(local, &stack, maxStack)
	}
	local.account.receiveItem(&stack, containerID, local.isLeased)
	m.economy.supply.addItemID(stack.ID)
	return stack.ID
}

// evaluateSettlement adds a step for each local operation, with the accepted money in item.Quantity, the
// goods' container in item.Container, and the result of planDeliveryStacks in item.Version.
//
// Changes of the order index need no exclusive hold. The book's shard timestamps a placement before the
// settlement that closes the order, and its channel delivers them in that order. Only after a split of that
// shard can the settlement come first, on the new shard's channel. It then waits for the entry that it removes.
func (v *evaluator) evaluateSettlement() *meridianv1.Error {
	for index := range v.command.Operations {
		operation := &v.command.Operations[index]
		legIndex := v.findLeg(operation.Account)
		if legIndex < 0 {
			continue
		}
		local := &v.plan.legs[legIndex]
		added := v.addStep(meridianv1.EffectType_EFFECT_TYPE_UNSPECIFIED, legIndex, int32(index))
		if operation.Type == command.OperationCloseOrder {
			owner := local.account
			if owner.holds.hasAny(holdsOrders) && owner.getEntry(makeOrderKey(operation.BookID(), operation.Key)).Amount < max(operation.Amount, 1) {
				return errWait
			}
			local.holds |= holdsOrders
			continue
		}
		if operation.Key > 0 {
			local.holds |= holdsItems | holdsIncoming
		}
		accepted, err := v.acceptMoney(legIndex, operation.Amount)
		if err != nil {
			return err
		}
		if operation.Container != 0 {
			if added.item.Container, err = v.holdDeliveryContainer(legIndex, operation); err != nil {
				return err
			}
		}
		added.item.Quantity, added.item.Version = accepted, v.planDeliveryStacks(operation)
		v.plan.vote.acceptedMoney = append(v.plan.vote.acceptedMoney, operationValue{int32(index), uint64(accepted)})
	}
	return v.checkWallets()
}

// acceptMoney credits a leg with as much of amount as fits its wallet. If that is not all, the result
// depends on the exact balance, which must then stay fixed until the decision.
func (v *evaluator) acceptMoney(legIndex int32, amount int64) (accepted int64, err *meridianv1.Error) {
	local, sum := &v.plan.legs[legIndex], v.getWalletSum(legIndex, command.MarketCurrency)
	low, high := local.account.getBalanceRange(command.MarketCurrency)
	accepted = min(amount, math.MaxInt64-high-int64(sum.credit.Low))
	if accepted < amount {
		if low != high {
			return 0, errWait
		}
		local.holds |= holdsExclusive
	}
	sum.credit.Add(accepted)
	return accepted, nil
}

func (m *committer) commitSettlement() {
	m.commitWallets()
	m.commitContentsVersions()
	for index := range m.plan.steps {
		planned := &m.plan.steps[index]
		local, operation := &m.plan.legs[planned.leg], &m.command.Operations[planned.operation]
		switch {
		case operation.Type == command.OperationSettle:
			m.deliverPayable(local, operation, planned.item.Quantity, planned.item.Container, int64(planned.item.Version))
		case operation.Key == 0:
			local.account.addPayableMarkers(operation.BookID(), -operation.Amount)
		default:
			local.account.deleteEntry(makeOrderKey(operation.BookID(), operation.Key))
		}
	}
}

func (m *committer) deliverPayable(local *leg, operation *command.Operation, acceptedMoney int64, containerID uint64, maxStack int64) {
	m.addReportEffects(operation)
	m.addMarketMoneyEffect(local, operation.BookID(), acceptedMoney)
	if operation.Key > 0 {
		m.deliverStack(local, operation.BookID(), int64(operation.Key), containerID, maxStack)
	}
	if acceptedMoney < operation.Amount {
		local.account.addPayableMarkers(operation.BookID(), 1)
	}
}

// addReportEffects adds an effect for each command.OrderReport of the operation settle.
func (m *committer) addReportEffects(settle *command.Operation) {
	for reader := codec.NewReader(settle.Attributes); reader.Len() > 0; {
		report, metadata := command.ReadOrderReport(&reader)
		added := m.effects.Add(meridianv1.EffectType_EFFECT_TYPE_FILL_REPORTED, settle.Account)
		if report.IsExpiry {
			added.Type = meridianv1.EffectType_EFFECT_TYPE_EXPIRY_REPORTED
		}
		added.Market, added.Commodity = settle.BookID().Split()
		added.OrderId, added.Side, added.Price, added.Attributes = report.OrderID, report.Side, report.Price, metadata
		added.Quantity, added.Amount, added.RemainingQuantity = report.Quantity, report.Fee, report.RemainingQuantity
	}
}
