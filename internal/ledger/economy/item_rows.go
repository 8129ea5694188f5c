package economy

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// This file maintains plan.items: the view of the container trees in which a transaction's operations
// see the results of the earlier ones. Rows are named by index, because the list grows.
//
// The holds keep that view valid until the commit:
//   - A changed, deleted or departing item is held exclusively.
//   - A destination container and all its ancestors are held shared, so none of them moves or is deleted,
//     which keeps the depth valid and rules out cycles.
//   - The contents of a container that moves inside its account are held shared.
//   - Nothing can enter a subtree whose root is held exclusively, since the root would be an ancestor of
//     the destination. What may leave a subtree is held exclusively, so a walk of the subtree waits for it.

// noRow is the row index of the top level of an account.
const noRow = -1

// destination is where an operation puts an item.
type destination struct {
	row         int32
	containerID uint64
	// depth is that of an item put there: 1 at the top level.
	depth int
}

type subtreeNode struct {
	row int32
	// depth is the distance from the root of the subtree.
	depth int
}

func (v *evaluator) findRow(legIndex int32, itemID uint64) int32 {
	return v.itemIndex.find(rowKey{v.plan.legs[legIndex].accountID, itemID})
}

// addRow appends a row of itemID in a leg, whose other fields are zero. The result is valid until the next call.
func (v *evaluator) addRow(legIndex int32, itemID uint64) (int32, *itemRow) {
	row := extend(&v.plan.items)
	*row = itemRow{}
	row.ID, row.leg = itemID, legIndex
	return v.itemIndex.add(rowKey{v.plan.legs[legIndex].accountID, itemID}), row
}

// loadItemRow returns the row of itemID, which it reads from the account if necessary.
func (v *evaluator) loadItemRow(legIndex int32, itemID uint64) (int32, *meridianv1.Error) {
	local := &v.plan.legs[legIndex]
	if index := v.itemIndex.find(rowKey{local.accountID, itemID}); index >= 0 {
		return index, nil
	}
	owner := local.account
	cursor, found := owner.findItem(itemID)
	if !found {
		return noRow, owner.reportMissingItem(itemID)
	}
	if owner.getItemHolds(itemID).exclusiveCount > 0 {
		return noRow, errWait
	}
	// After errWait, nothing reads the rows.
	index, item := v.addRow(legIndex, itemID)
	if item.readFrom(cursor); len(item.Attributes) > 0 {
		item.Attributes = v.plan.copyAttributes(item.Attributes)
	}
	item.storedVersion = item.Version
	var err *meridianv1.Error
	if !local.isLeased && owner.getLeaseStatus() != sessionRevoked {
		if item.isCheckedOut = owner.isCovered(cursor); !item.isCheckedOut && v.economy.entryVersion >= command.EntryVersion3 {
			item.isCheckedOut, err = owner.isContainerCheckedOut(item.Container)
		}
	}
	return index, err
}

// reportMissingItem rejects an item that the account lacks, unless a reserved plan may be bringing it.
func (a account) reportMissingItem(itemID uint64) *meridianv1.Error {
	if a.holds.hasAny(holdsIncoming) {
		return errWait
	}
	return newNotOwnedError(a.id, itemID)
}

// findNamedRow returns the row of itemID, or of the item that the operation at the 1-based index creator has created.
func (v *evaluator) findNamedRow(legIndex int32, itemID uint64, creator uint32) (int32, *meridianv1.Error) {
	if creator != 0 {
		return v.findCreatedRow(legIndex, creator)
	}
	index, err := v.loadItemRow(legIndex, itemID)
	if err == nil && (v.plan.items[index].isGone || v.plan.items[index].storedVersion == 0) {
		err = newNotOwnedError(v.plan.legs[legIndex].accountID, itemID)
	}
	return index, err
}

func (v *evaluator) findCreatedRow(legIndex int32, creator uint32) (int32, *meridianv1.Error) {
	if index := v.findRow(legIndex, v.plan.vote.getItemID(0, creator)); index >= 0 && !v.plan.items[index].isGone {
		return index, nil
	}
	if v.economy.entryVersion < command.EntryVersion3 {
		return noRow, newAccountError(meridianv1.Code_CODE_ITEM_NOT_OWNED, v.plan.legs[legIndex].accountID,
			"the container of container_operation is not in the account")
	}
	return noRow, newAccountError(meridianv1.Code_CODE_ITEM_NOT_OWNED, v.plan.legs[legIndex].accountID,
		"an item that the transaction creates is named after it was deleted or has left the account")
}

// loadSubjectRow returns the row of an item that the command names and changes.
func (v *evaluator) loadSubjectRow(legIndex int32, itemID uint64, creator uint16) (int32, *meridianv1.Error) {
	index, err := v.findNamedRow(legIndex, itemID, uint32(creator))
	if err != nil {
		return noRow, err
	}
	if err := v.modifyRow(index); err != nil {
		return index, err
	}
	return index, v.changeContents(legIndex, v.plan.items[index].Container)
}

// modifyRow holds a row exclusively and gives it its version after the transaction.
func (v *evaluator) modifyRow(index int32) *meridianv1.Error {
	row := &v.plan.items[index]
	local := &v.plan.legs[row.leg]
	if row.isCheckedOut {
		return v.newCheckedOutError(row)
	}
	// The container of a departing item looks empty once that item has come back; see account.receiveItem.
	// It must not be deleted or sent away before the departure has incremented its contents version.
	if owner := local.account; owner.isHeld() && (owner.getItemHolds(row.ID).sharedCount > 0 || owner.getContentsHolds(row.ID).exclusiveCount > 0) {
		return errWait
	}
	row.hold, row.Version = holdExclusive, row.storedVersion+1
	local.holds |= holdsItems
	return nil
}

func (v *evaluator) newCheckedOutError(row *itemRow) *meridianv1.Error {
	owner := v.plan.legs[row.leg].account
	return newItemError(meridianv1.Code_CODE_ITEM_CHECKED_OUT, owner.id, row.ID,
		"is checked out to location %d under epoch %d", owner.session.Location, owner.epoch)
}

// holdDestination resolves the destination of operation in a leg, and holds it with its ancestors.
// movedRow is the row that moves there from elsewhere in the account, or noRow.
func (v *evaluator) holdDestination(legIndex int32, operation *command.Operation, movedRow int32) (destination, *meridianv1.Error) {
	if operation.Container == 0 && operation.ContainerOperation == 0 {
		return destination{row: noRow, depth: 1}, nil
	}
	container, err := v.findNamedRow(legIndex, operation.Container, operation.ContainerOperation)
	if err != nil {
		return destination{}, err
	}
	result := destination{row: container, containerID: v.plan.items[container].ID, depth: 1}
	for ancestor := container; err == nil; ancestor, err = v.loadItemRow(legIndex, v.plan.items[ancestor].Container) {
		row := &v.plan.items[ancestor]
		if ancestor == movedRow {
			return result, newItemError(meridianv1.Code_CODE_CONTAINER_CYCLE, operation.Account, row.ID,
				"cannot move into container %d, which is itself or part of its contents", result.containerID)
		}
		row.hold = max(row.hold, holdShared)
		if result.depth++; row.Container == 0 {
			if v.plan.items[container].isCheckedOut {
				return result, v.newCheckedOutError(&v.plan.items[container])
			}
			return result, v.changeContents(legIndex, result.containerID)
		}
	}
	return result, err
}

// unlinkPlacedRow takes a row out of the list of the container into which an earlier operation put it.
func (v *evaluator) unlinkPlacedRow(index int32) {
	row := &v.plan.items[index]
	link := &v.plan.items[v.findRow(row.leg, row.Container)].firstPlaced
	for *link != index+1 {
		link = &v.plan.items[*link-1].nextPlaced
	}
	*link = row.nextPlaced
}

// placeRow puts a row into target.
func (v *evaluator) placeRow(index int32, target destination) {
	row := &v.plan.items[index]
	if row.isPlaced && row.Container != 0 {
		v.unlinkPlacedRow(index)
	}
	row.Container, row.isPlaced = target.containerID, true
	if target.row != noRow {
		container := &v.plan.items[target.row]
		row.nextPlaced, container.firstPlaced = container.firstPlaced, index+1
	}
}

// createRow adds the row of a new item, or of the placeholder of a shipment, at the destination of operation. The row
// has only its ID and its container, and is valid until the next is added.
func (v *evaluator) createRow(legIndex int32, operation *command.Operation, itemID uint64) (row *itemRow, depth int, err *meridianv1.Error) {
	target, err := v.holdDestination(legIndex, operation, noRow)
	if err != nil {
		return nil, 0, err
	}
	local := &v.plan.legs[legIndex]
	if target.depth > command.MaxContainerDepth {
		return nil, 0, newDepthError(local.accountID, target.containerID, target.depth)
	}
	local.holds |= holdsItems | holdsIncoming
	index, row := v.addRow(legIndex, itemID)
	row.hold = holdExclusive
	v.placeRow(index, target)
	return row, target.depth, nil
}

// createItem adds the row and the step of a new item with itemID, as the result of operation.
func (v *evaluator) createItem(
	effectType meridianv1.EffectType, legIndex, operationIndex int32, itemID uint64, itemType uint32, attributes []byte,
) *meridianv1.Error {
	operation := &v.command.Operations[operationIndex]
	row, _, err := v.createRow(legIndex, operation, itemID)
	if err != nil {
		return err
	}
	for _, item := range [...]*Item{&row.Item, &v.addStep(effectType, legIndex, operationIndex).item} {
		item.ID, item.Container, item.Version, item.Quantity = itemID, row.Container, 1, operation.Amount
		item.Type, item.Attributes = itemType, attributes
	}
	return nil
}

// mayHaveContents reports whether visitChildRows of row could find an item. It is false for most rows.
func (v *evaluator) mayHaveContents(row *itemRow) bool {
	owner := v.plan.legs[row.leg].account
	return row.firstPlaced != 0 || owner.hasLinks || owner.nonContainers&classifyItemID(row.ID) == 0
}

// visitChildRows calls visit for each item directly in the row parent, until it returns false.
func (v *evaluator) visitChildRows(parent int32, visit func(itemID uint64) bool) {
	for link := v.plan.items[parent].firstPlaced; link != 0; link = v.plan.items[link-1].nextPlaced {
		if child := &v.plan.items[link-1]; !child.isGone && !visit(child.ID) {
			return
		}
	}
	if row := &v.plan.items[parent]; row.storedVersion != 0 {
		legIndex := row.leg
		v.plan.legs[legIndex].account.visitChildren(row.ID, func(itemID uint64) bool {
			index := v.findRow(legIndex, itemID)
			return index >= 0 && (v.plan.items[index].isGone || v.plan.items[index].isPlaced) || visit(itemID)
		})
	}
}

// checkEmpty requires that the row at index, which is held exclusively, contains nothing.
func (v *evaluator) checkEmpty(index int32) (err *meridianv1.Error) {
	if !v.mayHaveContents(&v.plan.items[index]) {
		return nil
	}
	owner, containerID := v.plan.legs[v.plan.items[index].leg].account, v.plan.items[index].ID
	v.visitChildRows(index, func(itemID uint64) bool {
		if owner.getItemHolds(itemID).exclusiveCount > 0 {
			err = errWait
			return true
		}
		err = newItemError(meridianv1.Code_CODE_CONTAINER_NOT_EMPTY, owner.id, containerID, "is not empty")
		return false
	})
	return err
}

// collectSubtree sets v.subtree to the row root and its contents, each after its container.
func (v *evaluator) collectSubtree(root int32) (err *meridianv1.Error) {
	legIndex := v.plan.items[root].leg
	v.subtree = append(truncate(v.subtree), subtreeNode{row: root})
	err = v.chargeMovedItem(&v.plan.items[root].Item)
	for position := 0; position < len(v.subtree) && err == nil; position++ {
		parent := v.subtree[position]
		if !v.mayHaveContents(&v.plan.items[parent.row]) {
			continue
		}
		v.visitChildRows(parent.row, func(itemID uint64) bool {
			var child int32
			if child, err = v.loadItemRow(legIndex, itemID); err != nil {
				return false
			}
			*extend(&v.subtree) = subtreeNode{child, parent.depth + 1}
			if v.visitedItemCount+len(v.subtree) > command.MaxTransactionItemCount {
				err = newItemCountError(v.plan.legs[legIndex].accountID)
			} else {
				err = v.chargeMovedItem(&v.plan.items[child].Item)
			}
			return err == nil
		})
	}
	v.visitedItemCount += len(v.subtree)
	return err
}
