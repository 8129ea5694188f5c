package economy

import (
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/catalog"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// The catalog's rules are guards on what a command adds: a mint, a larger stack, new contents, a new owner or a new order. None
// refuses burns, splits, cancellations or settlements, so a stricter version leaves a way out of every existing state. For a
// contract, that takes an exemption (catalog_exemptions.go).

// SetCatalog selects the rules for the evaluations that follow. Plans that are reserved still commit.
func (e *Economy) SetCatalog(rules *catalog.Rules) { e.rules = rules }

// Catalog returns the argument of the last SetCatalog, or nil.
func (e *Economy) Catalog() *catalog.Rules { return e.rules }

// checkCatalog checks the plan of a command whose other guards hold. The economy has a catalog.
func (v *evaluator) checkCatalog() *meridianv1.Error {
	switch c := v.command; {
	case c.Type == command.TypeTransaction:
		return v.checkStepRules()
	case c.MayMatch() && v.economy.isLocal(c.Actor):
		if err := v.checkOrderRules(); err != nil || c.Order.Market == 0 {
			return err
		}
		return v.checkMarketRule()
	case c.Type == command.TypeImport:
		if err := v.checkImportRules(); err != nil {
			return err
		}
		return v.checkStepRules()
	}
	return nil
}

func (v *evaluator) checkStepRules() *meridianv1.Error {
	contractStep := v.command.GetContractStep()
	err := v.checkJobOutputs(contractStep)
	for index := 0; index < len(v.plan.steps) && err == nil; index++ {
		planned := &v.plan.steps[index]
		operation, item := &v.command.Operations[planned.operation], &planned.item
		switch planned.effectType {
		case meridianv1.EffectType_EFFECT_TYPE_ITEM_MINTED:
			if contractStep != command.StepJobDelivery {
				err = v.checkNewStack(operation.Account, item.Type, item.Quantity)
			}
		case meridianv1.EffectType_EFFECT_TYPE_MONEY_MINTED:
			if !v.economy.rules.FindCurrencyRule(operation.Asset).IsDefined {
				err = v.newCurrencyError(meridianv1.Code_CODE_UNDEFINED_TYPE, operation.Account, operation.Asset, "is not defined")
			}
		case meridianv1.EffectType_EFFECT_TYPE_MONEY_SENT:
			if !v.economy.rules.FindCurrencyRule(operation.Asset).IsTransferable && !v.maySendAnything(planned.leg) {
				err = v.newCurrencyError(meridianv1.Code_CODE_NOT_TRANSFERABLE, operation.Account, operation.Asset, "is not transferable")
			}
		case meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT:
			if isShipment(operation) {
				err = v.checkTransfer(planned.leg, item)
			}
		case meridianv1.EffectType_EFFECT_TYPE_ITEM_SENT:
			err = v.checkShipment(planned)
		default:
		}
		if err == nil && item.Container != 0 {
			err = v.checkContainer(planned.leg, item.Container)
		}
	}
	return err
}

func (v *evaluator) checkShipment(sent *step) *meridianv1.Error {
	cargo := v.plan.vote.findShipment(sent.operation)
	if v.hasPackageExemption(sent, cargo) {
		return nil
	}
	for index := range cargo {
		// What arrives in this transaction is checked by its first sender.
		if item := &cargo[index].Item; item.ID&placeholderBit == 0 {
			if err := v.checkTransfer(sent.leg, item); err != nil {
				return err
			}
		}
	}
	return nil
}

func (v *evaluator) checkTransfer(legIndex int32, item *Item) *meridianv1.Error {
	if v.economy.rules.FindItemRule(item.Type).IsTransferable || v.maySendAnything(legIndex) {
		return nil
	}
	return v.newTypeError(meridianv1.Code_CODE_NOT_TRANSFERABLE, v.plan.legs[legIndex].accountID, item.ID, item.Type, "is not transferable")
}

// maySendAnything reports whether a leg may send what is not transferable. The leg has holdsUse, which keeps its draw locations unchanged.
func (v *evaluator) maySendAnything(legIndex int32) bool {
	local := &v.plan.legs[legIndex]
	return len(v.command.Operator) > 0 || v.economy.rules.IsEscrowAccount(local.accountID) || len(local.account.getDrawLocations()) > 0
}

// checkContainer checks containerID, which has a row in the plan.
func (v *evaluator) checkContainer(legIndex int32, containerID uint64) *meridianv1.Error {
	return v.checkContainerType(v.plan.legs[legIndex].accountID, containerID, v.plan.items[v.findRow(legIndex, containerID)].Type)
}

func (v *evaluator) checkContainerType(accountID, itemID uint64, itemType uint32) *meridianv1.Error {
	if v.economy.rules.FindItemRule(itemType).IsContainer {
		return nil
	}
	return v.newTypeError(meridianv1.Code_CODE_NOT_A_CONTAINER, accountID, itemID, itemType, "is not a container")
}

func (v *evaluator) checkNewStack(accountID uint64, itemType uint32, quantity int64) *meridianv1.Error {
	switch rule := v.economy.rules.FindItemRule(itemType); {
	case !rule.IsDefined:
		return v.newTypeError(meridianv1.Code_CODE_UNDEFINED_TYPE, accountID, 0, itemType, "is not defined")
	case quantity > rule.MaxStack:
		return v.newStackLimitError(accountID, 0, itemType, quantity)
	}
	return nil
}

// checkMergedStack checks the row of a stack after a merge. The economy may have no catalog.
func (v *evaluator) checkMergedStack(row *itemRow) *meridianv1.Error {
	if rules := v.economy.rules; rules != nil && row.Quantity > rules.FindItemRule(row.Type).MaxStack {
		return v.newStackLimitError(v.plan.legs[row.leg].accountID, row.ID, row.Type, row.Quantity)
	}
	return nil
}

func (v *evaluator) checkOrderRules() *meridianv1.Error {
	c, rules := v.command, v.economy.rules
	switch rule := rules.FindItemRule(c.Order.Commodity); {
	case !rule.IsTransferable:
		return v.newTypeError(meridianv1.Code_CODE_NOT_TRANSFERABLE, c.Actor, 0, c.Order.Commodity, "is not transferable")
	case !rules.FindCurrencyRule(command.MarketCurrency).IsTransferable:
		return v.newCurrencyError(meridianv1.Code_CODE_NOT_TRANSFERABLE, c.Actor, command.MarketCurrency, "is not transferable")
	case c.Order.Side == meridianv1.Side_SIDE_BUY && c.Order.Quantity > rule.MaxStack:
		return v.newStackLimitError(c.Actor, 0, c.Order.Commodity, c.Order.Quantity)
	case c.OrderOptions.Container != 0:
		return v.checkContainer(v.findLeg(c.Actor), c.OrderOptions.Container)
	}
	return nil
}

func (v *evaluator) checkImportRules() *meridianv1.Error {
	columns := v.plan.columns
	for index, itemType := range columns.Types {
		err := v.checkNewStack(v.command.Actor, itemType, columns.Quantities[index])
		if err == nil && len(columns.ContainerIndexes) > 0 && columns.ContainerIndexes[index] != 0 {
			err = v.checkContainerType(v.command.Actor, 0, columns.Types[columns.ContainerIndexes[index]-1])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (v *evaluator) newStackLimitError(accountID, itemID uint64, itemType uint32, quantity int64) *meridianv1.Error {
	return v.newTypeError(meridianv1.Code_CODE_STACK_LIMIT_EXCEEDED, accountID, itemID, itemType,
		fmt.Sprintf("would have a stack of %d, above max_stack %d", quantity, v.economy.rules.FindItemRule(itemType).MaxStack))
}

// newTypeError names itemID unless it is 0, or the command creates it.
func (v *evaluator) newTypeError(code meridianv1.Code, accountID, itemID uint64, itemType uint32, cause string) *meridianv1.Error {
	subject := fmt.Sprintf("item type %d", itemType)
	if index := v.itemIndex.find(rowKey{accountID, itemID}); index >= 0 && v.plan.items[index].storedVersion != 0 {
		subject = fmt.Sprintf("item %d of type %d", itemID, itemType)
	} else {
		itemID = 0
	}
	err := newAccountError(code, accountID, "%s %s in version %d of the catalog", subject, cause, v.economy.rules.Version())
	err.ItemId, err.ItemType = itemID, itemType
	return err
}

func (v *evaluator) newCurrencyError(code meridianv1.Code, accountID uint64, currency uint32, cause string) *meridianv1.Error {
	err := newAccountError(code, accountID, "currency %d %s in version %d of the catalog", currency, cause, v.economy.rules.Version())
	err.Currency = currency
	return err
}

func (m *committer) commitPublication() {
	added := m.effects.Add(meridianv1.EffectType_EFFECT_TYPE_CATALOG_PUBLISHED, m.command.Actor)
	added.Key, added.Attributes = m.command.Number, m.command.Payload
}
