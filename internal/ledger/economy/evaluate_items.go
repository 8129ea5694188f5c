package economy

import (
	"bytes"
	"math"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// addItemStep appends a step about the row at index, whose effect has quantity.
func (v *evaluator) addItemStep(effectType meridianv1.EffectType, operation, index int32, quantity int64) *step {
	row := &v.plan.items[index]
	added := v.addStep(effectType, row.leg, operation)
	added.item.ID, added.item.Type, added.item.Quantity = row.ID, row.Type, quantity
	if !row.isGone {
		added.item.Version = row.Version
	}
	return added
}

func (v *evaluator) checkItem(legIndex int32, operation *command.Operation) *meridianv1.Error {
	index, err := v.findNamedRow(legIndex, operation.Item, 0)
	if err != nil {
		return err
	}
	row := &v.plan.items[index]
	row.hold = max(row.hold, holdShared)
	if operation.Key != 0 && row.Version != operation.Key {
		return newItemError(meridianv1.Code_CODE_PRECONDITION_FAILED, operation.Account, row.ID,
			"has version %d, expected %d", row.Version, operation.Key)
	}
	if operation.Amount != 0 && row.Quantity != operation.Amount {
		return newItemError(meridianv1.Code_CODE_PRECONDITION_FAILED, operation.Account, row.ID,
			"has quantity %d, expected %d", row.Quantity, operation.Amount)
	}
	if operation.Target == 0 && operation.Asset == 0 {
		return nil
	}
	// The hold on the contents version also keeps an empty item empty.
	if err := v.checkContentsVersion(legIndex, row.ID, operation.Target); err != nil || operation.Asset == 0 {
		return err
	}
	return v.checkEmpty(index)
}

func newQuantityError(accountID uint64, row *itemRow, neededQuantity uint64) *meridianv1.Error {
	return newItemError(meridianv1.Code_CODE_INSUFFICIENT_QUANTITY, accountID, row.ID,
		"has quantity %d, expected at least %d", row.Quantity, neededQuantity)
}

func (v *evaluator) burnItem(legIndex, operationIndex int32, operation *command.Operation) *meridianv1.Error {
	index, err := v.loadSubjectRow(legIndex, operation.Item, operation.ItemOperation)
	if err != nil {
		return err
	}
	row, quantity := &v.plan.items[index], operation.Amount
	if quantity == 0 {
		quantity = row.Quantity
	}
	if quantity > row.Quantity {
		return newQuantityError(operation.Account, row, uint64(quantity))
	}
	if row.Quantity -= quantity; row.Quantity == 0 {
		row.isGone, err = true, v.checkEmpty(index)
	}
	v.addItemStep(meridianv1.EffectType_EFFECT_TYPE_ITEM_BURNED, operationIndex, index, quantity)
	return err
}

// burnSubtree destroys an item and its contents, each item before its container.
func (v *evaluator) burnSubtree(legIndex, operationIndex int32, operation *command.Operation) *meridianv1.Error {
	root, err := v.loadSubjectRow(legIndex, operation.Item, operation.ItemOperation)
	if err != nil {
		return err
	}
	if err := v.collectSubtree(root); err != nil {
		return err
	}
	for _, node := range slices.Backward(v.subtree) {
		row := &v.plan.items[node.row]
		if row.ID&placeholderBit != 0 {
			return newItemError(meridianv1.Code_CODE_CONTAINER_NOT_EMPTY, operation.Account, v.plan.items[root].ID,
				"contains an item that this transaction brings from another account")
		}
		if err := v.modifyRow(node.row); err != nil {
			return err
		}
		row.isGone = true
		v.addItemStep(meridianv1.EffectType_EFFECT_TYPE_ITEM_BURNED, operationIndex, node.row, row.Quantity)
	}
	v.plan.vote.movedItemCount += len(v.subtree)
	return nil
}

func (v *evaluator) setAttributes(legIndex, operationIndex int32, operation *command.Operation) *meridianv1.Error {
	index, err := v.loadSubjectRow(legIndex, operation.Item, operation.ItemOperation)
	if err != nil {
		return err
	}
	v.plan.items[index].Attributes = operation.Attributes
	v.addItemStep(meridianv1.EffectType_EFFECT_TYPE_ITEM_ATTRIBUTES_SET, operationIndex, index, 0).item.Attributes = operation.Attributes
	return nil
}

func (v *evaluator) mergeItems(legIndex, operationIndex int32, operation *command.Operation) *meridianv1.Error {
	index, err := v.loadSubjectRow(legIndex, operation.Item, operation.ItemOperation)
	if err != nil {
		return err
	}
	sourceIndex, err := v.loadSubjectRow(legIndex, operation.Key, operation.SourceOperation)
	if err != nil {
		return err
	}
	row, source := &v.plan.items[index], &v.plan.items[sourceIndex]
	if row.Type != source.Type || !bytes.Equal(row.Attributes, source.Attributes) {
		return newItemError(meridianv1.Code_CODE_ITEM_MISMATCH, operation.Account, source.ID,
			"of type %d differs in type or attributes from item %d of type %d", source.Type, row.ID, row.Type)
	}
	if err := v.checkEmpty(sourceIndex); err != nil {
		return err
	}
	if source.Quantity > math.MaxInt64-row.Quantity {
		return newItemError(meridianv1.Code_CODE_OVERFLOW, operation.Account, row.ID,
			"has quantity %d, and %d more would exceed 2^63 - 1", row.Quantity, source.Quantity)
	}
	row.Quantity, source.isGone = row.Quantity+source.Quantity, true
	v.addItemStep(meridianv1.EffectType_EFFECT_TYPE_ITEM_MERGED, operationIndex, index, source.Quantity).relatedItemID = source.ID
	return v.checkMergedStack(row)
}

func (v *evaluator) splitItem(legIndex, operationIndex int32, operation *command.Operation) *meridianv1.Error {
	index, err := v.loadSubjectRow(legIndex, operation.Item, operation.ItemOperation)
	if err != nil {
		return err
	}
	row := &v.plan.items[index]
	if operation.Amount >= row.Quantity {
		return newQuantityError(operation.Account, row, uint64(operation.Amount)+1)
	}
	row.Quantity -= operation.Amount
	stack := Item{
		ID: v.proposeItemIDs(legIndex, operationIndex, 1), Version: 1, Quantity: operation.Amount,
		Type: row.Type, Attributes: row.Attributes,
	}
	v.addItemStep(meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT, operationIndex, index, stack.Quantity).relatedItemID = stack.ID
	if isShipment(operation) {
		if err := v.chargeMovedItem(&stack); err != nil {
			return err
		}
		v.plan.vote.cargo = append(v.plan.vote.cargo, cargoItem{Item: stack})
		v.addShipment(operationIndex, 1)
		return nil
	}
	return v.createItem(meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT_CREATED, legIndex, operationIndex, stack.ID, stack.Type, stack.Attributes)
}

// addShipment records that an operation sends the last itemCount elements of the vote's cargo.
func (v *evaluator) addShipment(operationIndex int32, itemCount int) {
	vote := &v.plan.vote
	vote.shipments = append(vote.shipments, shipment{operationIndex, len(vote.cargo) - itemCount, len(vote.cargo)})
}

func (v *evaluator) moveItem(legIndex, operationIndex int32, operation *command.Operation) *meridianv1.Error {
	index, err := v.loadSubjectRow(legIndex, operation.Item, operation.ItemOperation)
	if err != nil {
		return err
	}
	if isShipment(operation) {
		return v.sendSubtree(index, operationIndex)
	}
	target, err := v.holdDestination(legIndex, operation, index)
	if err != nil {
		return err
	}
	if err := v.collectSubtree(index); err != nil {
		return err
	}
	vote := &v.plan.vote
	for _, node := range v.subtree {
		depth := target.depth + node.depth
		if depth > command.MaxContainerDepth {
			return newDepthError(operation.Account, v.plan.items[index].ID, depth)
		}
		// The hold keeps the item count, which Decide checks, exact.
		row := &v.plan.items[node.row]
		if row.hold = max(row.hold, holdShared); row.ID&placeholderBit != 0 {
			vote.placements = append(vote.placements, operationValue{int32(row.ID &^ placeholderBit), uint64(depth)})
		} else {
			vote.movedItemCount++
		}
	}
	v.placeRow(index, target)
	v.addItemStep(meridianv1.EffectType_EFFECT_TYPE_ITEM_MOVED, operationIndex, index, 0).item.Container = target.containerID
	return nil
}

// sendSubtree takes the row root and its contents out of their account, as the shipment of an operation.
func (v *evaluator) sendSubtree(root, operationIndex int32) *meridianv1.Error {
	if err := v.collectSubtree(root); err != nil {
		return err
	}
	for _, node := range v.subtree {
		if err := v.modifyRow(node.row); err != nil {
			return err
		}
		row := &v.plan.items[node.row]
		cargo := extend(&v.plan.vote.cargo)
		cargo.Item, cargo.depth, row.isGone = row.Item, node.depth, true
		if row.ID&placeholderBit != 0 {
			v.markForwarded(row.leg, int32(row.ID&^placeholderBit))
		}
	}
	v.addShipment(operationIndex, len(v.subtree))
	v.addStep(meridianv1.EffectType_EFFECT_TYPE_ITEM_SENT, v.plan.items[root].leg, operationIndex)
	return nil
}

func (v *evaluator) markForwarded(legIndex, operationIndex int32) {
	arrival := slices.IndexFunc(v.plan.steps, func(planned step) bool {
		return planned.leg == legIndex && planned.operation == operationIndex
	})
	v.plan.steps[arrival].isForwarded = true
}

// receiveShipment holds the destination of the items that operation sends to a leg. It waits for no
// row of theirs: this shard does not know them yet.
func (v *evaluator) receiveShipment(legIndex, operationIndex int32, operation *command.Operation) *meridianv1.Error {
	row, depth, err := v.createRow(legIndex, operation, placeholderBit|uint64(operationIndex))
	if err != nil {
		return err
	}
	v.plan.vote.placements = append(v.plan.vote.placements, operationValue{operationIndex, uint64(depth)})
	v.addStep(meridianv1.EffectType_EFFECT_TYPE_ITEM_RECEIVED, legIndex, operationIndex).item.Container = row.Container
	return nil
}
