package economy

import (
	"cmp"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/command/effect"
)

// committer is the state of one call of Commit.
type committer struct {
	economy *Economy
	command *command.Command
	plan    *Plan
	effects *effect.List
	holders []Holder
}

// Commit applies plan to the local legs of c and adds their effects, which alias c, plan and remoteVotes.
// It cannot fail. A reserved plan must be released first, with no Evaluate in between.
//
// If NeedsVotes, remoteVotes holds the votes of the other shards, or the result of AppendArrivals. outcome is the
// book's decision of an order, a cancellation or an amendment; the result is the ID of the stack that it delivered, or 0.
func (e *Economy) Commit(
	c *command.Command, plan *Plan, remoteVotes [][]byte, outcome *command.BookOutcome, effects *effect.List,
) (deliveredItemID uint64) {
	m := &e.committer
	m.command, m.plan, m.effects = c, plan, effects
	e.loadLegs(plan)
	m.listHolders()
	addedBytes := e.tracker.CountAddedBytes()
	switch {
	case c.Type == command.TypeTransaction && len(plan.vote.shipments)+len(plan.vote.placements) == 0:
		m.commitOperations(&plan.vote)
	case c.Type == command.TypeTransaction && plan == e.decidedPlan:
		m.commitOperations(e.decidedVotes)
	case c.Type == command.TypeTransaction:
		m.commitOperations(e.mergedVotes.merge(&plan.vote, remoteVotes))
	case c.Type == command.TypeSettlement:
		m.commitSettlement()
	case c.Type == command.TypeSetBookFees:
		m.commitFeeRecipient()
	case len(plan.legs) > 0 && plan.legs[0].accountID == c.Actor:
		deliveredItemID = m.commitActorCommand(&plan.legs[0], outcome)
	}
	for index := range plan.legs {
		if local := &plan.legs[index]; local.hasItemEffects {
			local.account.modify()
			local.account.inventoryVersion++
		}
	}
	e.countColdChanges(plan, e.tracker.CountAddedBytes()-addedBytes)
	e.decidedPlan = nil
	return deliveredItemID
}

func (m *committer) commitActorCommand(actor *leg, outcome *command.BookOutcome) (deliveredItemID uint64) {
	switch m.command.Type {
	case command.TypeCheckout, command.TypeExtendLease, command.TypeReturn:
		m.commitLeaseCommand(actor)
	case command.TypePlaceOrder, command.TypeCancelOrders, command.TypeAmendOrder:
		return m.commitBookOutcome(actor, outcome)
	case command.TypeImport:
		m.commitImport(actor)
	case command.TypeFreezeAccount:
		actor.account.modify()
		actor.account.isFrozen = m.command.Flag
		m.effects.Add(meridianv1.EffectType_EFFECT_TYPE_ACCOUNT_FROZEN, actor.accountID).Flag = m.command.Flag
	case command.TypePublishCatalog:
		m.commitPublication()
	case command.TypeHaltBook:
	default:
		panicInvariant("command type %d has no commit", m.command.Type)
	}
	return 0
}

// commitOperations writes the final state of the wallets and item rows, and then runs the steps, which
// add the effects and the arriving items. So an item that leaves and comes back in one transaction stays.
func (m *committer) commitOperations(votes *vote) {
	m.commitWallets()
	m.commitContentsVersions()
	for index := range m.plan.items {
		row := &m.plan.items[index]
		local := &m.plan.legs[row.leg]
		switch {
		case row.hold != holdExclusive || row.ID&placeholderBit != 0:
		case row.storedVersion == 0:
			if !row.isGone {
				local.account.receiveItem(&row.Item, row.Container, local.isLeased)
			}
		case row.isGone:
			local.account.deleteItem(row.ID, row.storedVersion)
		default:
			local.account.updateItem(&row.Item)
		}
	}
	for index := range m.plan.steps {
		m.commitStep(&m.plan.steps[index], votes)
	}
	m.commitExemption()
}

func (m *committer) commitWallets() {
	for _, change := range m.plan.wallets {
		m.plan.legs[change.leg].account.addBalance(change.currency, change.credit-change.debit)
	}
}

func (m *committer) commitStep(planned *step, votes *vote) {
	local, operation := &m.plan.legs[planned.leg], &m.command.Operations[planned.operation]
	supply, reason := &m.economy.supply, m.command.Reason
	switch planned.effectType {
	case meridianv1.EffectType_EFFECT_TYPE_MONEY_MINTED:
		m.addMoneyEffect(planned.effectType, local, operation.Asset, operation.Amount)
		supply.addChange(supplyChange{asset: operation.Asset, reason: reason, amount: operation.Amount, isMoney: true})
	case meridianv1.EffectType_EFFECT_TYPE_MONEY_BURNED:
		amount := cmp.Or(planned.item.Quantity, operation.Amount)
		m.addMoneyEffect(planned.effectType, local, operation.Asset, amount)
		supply.addChange(supplyChange{asset: operation.Asset, reason: reason, amount: amount, isMoney: true, isBurned: true})
	case meridianv1.EffectType_EFFECT_TYPE_MONEY_SENT:
		m.addMoneyEffect(planned.effectType, local, operation.Asset, operation.Amount).Counterparty = operation.Target
	case meridianv1.EffectType_EFFECT_TYPE_MONEY_RECEIVED:
		m.addMoneyEffect(planned.effectType, local, operation.Asset, operation.Amount).Counterparty = operation.Account
	case meridianv1.EffectType_EFFECT_TYPE_CLAIM_SET:
		local.account.setClaimHolder(operation.Key, operation.Target)
		added := m.effects.Add(planned.effectType, local.accountID)
		added.Key, added.Counterparty = operation.Key, operation.Target
	case meridianv1.EffectType_EFFECT_TYPE_DRAW_LOCATIONS_SET:
		m.commitDrawLocations(local.account, operation.Attributes)
	case meridianv1.EffectType_EFFECT_TYPE_ITEM_SENT:
		votes.visitShipment(planned.operation, 0, 0, func(item *Item, _ uint64, _ int) {
			added := m.addItemEffect(planned.effectType, local, item)
			added.ContainerId, added.Attributes, added.Counterparty = 0, nil, operation.Target
		})
	case meridianv1.EffectType_EFFECT_TYPE_ITEM_RECEIVED:
		m.commitArrival(planned, local, operation, votes)
	default:
		m.commitItemStep(planned, local, operation)
	}
}

func (m *committer) commitArrival(planned *step, local *leg, operation *command.Operation, votes *vote) {
	votes.visitShipment(planned.operation, planned.item.Container, 0, func(item *Item, containerID uint64, _ int) {
		if !planned.isForwarded {
			local.account.receiveItem(item, containerID, local.isLeased)
		}
		added := m.addItemEffect(planned.effectType, local, item)
		added.ContainerId, added.Counterparty = containerID, operation.Account
		if operation.Type == command.OperationSplitItem {
			added.Type, added.RelatedItemId = meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT_CREATED, votes.getSubjectID(operation)
		}
	})
}

// commitItemStep adds the effect of a step on a single item, and counts what it creates and destroys.
func (m *committer) commitItemStep(planned *step, local *leg, operation *command.Operation) {
	item, supply := &planned.item, &m.economy.supply
	added := m.addItemEffect(planned.effectType, local, item)
	added.RelatedItemId = planned.relatedItemID
	switch planned.effectType {
	case meridianv1.EffectType_EFFECT_TYPE_ITEM_MINTED:
		supply.addChange(supplyChange{asset: item.Type, reason: m.command.Reason, amount: item.Quantity})
		supply.addItemID(item.ID)
	case meridianv1.EffectType_EFFECT_TYPE_ITEM_BURNED:
		supply.addChange(supplyChange{asset: item.Type, reason: m.command.Reason, amount: item.Quantity, isBurned: true})
		if item.Version == 0 {
			supply.removeItemID(item.ID)
		}
	case meridianv1.EffectType_EFFECT_TYPE_ITEM_MERGED:
		supply.removeItemID(planned.relatedItemID)
	case meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT:
		added.Counterparty = operation.Target
		supply.addItemID(planned.relatedItemID)
	case meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT_CREATED:
		added.Counterparty, added.RelatedItemId = operation.Account, m.plan.vote.getSubjectID(operation)
	case meridianv1.EffectType_EFFECT_TYPE_ITEM_MOVED, meridianv1.EffectType_EFFECT_TYPE_ITEM_ATTRIBUTES_SET:
	default:
		panicInvariant("effect type %d has no commit", planned.effectType)
	}
}

func (m *committer) addMoneyEffect(effectType meridianv1.EffectType, local *leg, currency uint32, amount int64) *meridianv1.Effect {
	added := m.effects.Add(effectType, local.accountID)
	added.Currency, added.Amount = currency, amount
	return added
}

func (m *committer) addItemEffect(effectType meridianv1.EffectType, local *leg, item *Item) *meridianv1.Effect {
	local.hasItemEffects = true
	added := m.effects.Add(effectType, local.accountID)
	added.ItemId, added.ItemType, added.Version, added.Quantity = item.ID, item.Type, item.Version, item.Quantity
	added.ContainerId, added.Attributes = item.Container, item.Attributes
	return added
}
