package economy

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// loadColumns decodes the items of the import c, unless the plan has them already.
func (p *Plan) loadColumns(c *command.Command) error {
	if p.columns != nil {
		return nil
	}
	p.columns = new(meridianv1.ItemColumns)
	return p.columns.UnmarshalVT(c.Payload)
}

func (v *evaluator) evaluateImport(legIndex int32) *meridianv1.Error {
	if err := v.plan.loadColumns(v.command); err != nil {
		return newAccountError(meridianv1.Code_CODE_INVALID_ARGUMENT, v.command.Actor, "items: %v", err)
	}
	if itemCount := len(v.plan.columns.Types); itemCount > 0 {
		v.plan.legs[legIndex].holds |= holdsItems | holdsIncoming
		v.proposeItemIDs(legIndex, 0, itemCount)
	}
	return v.evaluateOperations()
}

func (m *committer) commitImport(actor *leg) {
	m.commitOperations(&m.plan.vote)
	if len(m.plan.vote.createdIDs) == 0 {
		return
	}
	if err := m.plan.loadColumns(m.command); err != nil {
		panicInvariant("account %d: the evaluated import does not decode: %v", actor.accountID, err)
	}
	columns := m.plan.columns
	firstID, attributes, supply := m.plan.vote.createdIDs[0].value, columns.Attributes, &m.economy.supply
	actor.account.modifyItems()
	actor.account.getItems().Grow(len(columns.Types), len(attributes))
	for index, itemType := range columns.Types {
		item := Item{ID: firstID + uint64(index), Version: 1, Quantity: columns.Quantities[index], Type: itemType}
		if len(columns.ContainerIndexes) > 0 && columns.ContainerIndexes[index] != 0 {
			item.Container = firstID + uint64(columns.ContainerIndexes[index]) - 1
		}
		if len(columns.AttributeLengths) > 0 {
			length := columns.AttributeLengths[index]
			item.Attributes, attributes = attributes[:length], attributes[length:]
		}
		actor.account.receiveItem(&item, item.Container, actor.isLeased)
		supply.addItemID(item.ID)
		supply.addChange(supplyChange{asset: itemType, reason: m.command.Reason, amount: item.Quantity})
	}
	added := m.addItemEffect(meridianv1.EffectType_EFFECT_TYPE_ITEMS_IMPORTED, actor, &Item{ID: firstID})
	added.Items = columns
}
