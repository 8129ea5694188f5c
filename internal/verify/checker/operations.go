package checker

import (
	"math"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// executeTransaction runs the preconditions and operations that concern the account.
func (e *execution) executeTransaction(transaction *meridianv1.Transaction) {
	for _, precondition := range transaction.Preconditions {
		e.checkPrecondition(precondition)
	}
	e.createdIDs = e.createdIDs[:0]
	var createdCount, burnCount int
	for index, operation := range transaction.Operations {
		var createdID uint64
		if operation.GetMintItem() != nil || operation.GetSplitItem() != nil {
			createdID = getCreatedID(e.step.record.GetResult(), createdCount)
			createdCount++
		}
		e.createdIDs = append(e.createdIDs, createdID)
		if burn := operation.GetBurnMoney(); burn.GetUpTo() {
			if burn.Account == e.account.id {
				e.executeBurnUpTo(burn, burnCount)
			}
			burnCount++
			continue
		}
		switch source, destination := getOperationAccounts(operation); e.account.id {
		case source:
			failureCount := len(e.failures)
			if e.executeOperation(operation, destination, createdID); index == 0 {
				e.exemptPackage(transaction, failureCount)
			}
		case destination:
			e.executeArrival(operation, source, createdID)
		}
	}
}

func (e *execution) checkPrecondition(precondition *meridianv1.Precondition) {
	if window := precondition.GetTime(); window != nil && e.account.id == e.step.action.Actor {
		if timestamp := e.step.timestamp; timestamp < window.StartTime || window.EndTime != 0 && timestamp >= window.EndTime {
			e.fail(meridianv1.Code_CODE_PRECONDITION_FAILED, uint64(timestamp))
		}
	}
	if claim := precondition.GetClaim(); claim.GetAccount() == e.account.id {
		e.isUsed = true
		if e.account.claims[claim.Key] != claim.Holder {
			e.fail(meridianv1.Code_CODE_PRECONDITION_FAILED, claim.Key)
		}
	}
	if expected := precondition.GetItem(); expected.GetAccount() == e.account.id {
		e.isUsed = true
		switch actual, isPresent := e.items.get(expected.ItemId); {
		case !isPresent:
			e.fail(meridianv1.Code_CODE_ITEM_NOT_OWNED, expected.ItemId)
			e.allowFailure(meridianv1.Code_CODE_PRECONDITION_FAILED)
		case expected.Version != nil && *expected.Version != actual.version, expected.Quantity != nil && *expected.Quantity != actual.quantity:
			e.fail(meridianv1.Code_CODE_PRECONDITION_FAILED, expected.ItemId)
		case expected.ContentsVersion != nil:
			e.checkContentsVersion(&actual, *expected.ContentsVersion)
		}
		if expected.IsEmpty && len(e.items.listContents(expected.ItemId)) > 0 {
			e.fail(meridianv1.Code_CODE_CONTAINER_NOT_EMPTY, expected.ItemId)
		}
	}
}

// executeOperation runs an operation whose source is the account.
func (e *execution) executeOperation(operation *meridianv1.Operation, destination, createdID uint64) {
	switch body := operation.Body.(type) {
	case *meridianv1.Operation_MintItem:
		mint := body.MintItem
		minted := item{
			id: createdID, container: e.resolveContainer(mint), version: 1,
			attributes: hashAttributes(mint.Attributes), quantity: mint.Quantity, itemType: mint.Type,
		}
		e.placeItem(minted, mint)
		e.expect(describeArrival(itemMinted, minted))
		return
	case *meridianv1.Operation_MintMoney:
		e.expectMoney(moneyMinted, 0, body.MintMoney.Currency, body.MintMoney.Amount)
		return
	case *meridianv1.Operation_BurnMoney:
		e.expectMoney(moneyBurned, 0, body.BurnMoney.Currency, body.BurnMoney.Amount)
	case *meridianv1.Operation_Pay:
		e.expectMoney(moneySent, destination, body.Pay.Currency, body.Pay.Amount)
	case *meridianv1.Operation_SetClaim:
		e.expect(change{effectType: claimSet, key: body.SetClaim.Key, counterparty: body.SetClaim.Holder})
	case *meridianv1.Operation_SetDrawLocations:
		if !e.isService {
			e.fail(meridianv1.Code_CODE_PERMISSION_DENIED, e.account.id)
		}
		e.expect(change{effectType: drawLocationsSet, list: hashLocations(body.SetDrawLocations.Locations)})
	case *meridianv1.Operation_BurnItem:
		e.executeBurn(body.BurnItem)
	case *meridianv1.Operation_MoveItem:
		e.executeMove(body.MoveItem, destination)
	case *meridianv1.Operation_SplitItem:
		e.executeSplit(body.SplitItem, destination, createdID)
	case *meridianv1.Operation_MergeItems:
		e.executeMerge(body.MergeItems)
	case *meridianv1.Operation_SetAttributes:
		if subject, found := e.takeNamedSubject(body.SetAttributes); found {
			subject.attributes = hashAttributes(body.SetAttributes.Attributes)
			e.items.put(subject)
			e.expectItem(subject, change{effectType: itemAttributesSet, attributes: subject.attributes})
		}
	}
	e.isUsed = true
}

// placement is an operation that names a destination container.
type placement interface {
	GetContainerId() uint64
	GetContainerOperation() uint32
}

func (e *execution) resolveContainer(operation placement) uint64 {
	return e.resolveID(operation.GetContainerId(), operation.GetContainerOperation())
}

// takeSubject returns an item that the operation changes, with its next version.
func (e *execution) takeSubject(id uint64) (subject item, found bool) {
	if subject, found = e.items.getForUpdate(id); !found {
		e.fail(meridianv1.Code_CODE_ITEM_NOT_OWNED, id)
	} else if !e.hasLease && e.account.isCheckedOut(&subject, e.liveEpoch) {
		if e.step.isAfterUpgrade || subject.isListed(e.liveEpoch) {
			e.fail(meridianv1.Code_CODE_ITEM_CHECKED_OUT, id)
		}
		e.allowFailure(meridianv1.Code_CODE_ITEM_CHECKED_OUT)
	}
	return subject, found
}

// placeItem checks the container of placed, which is in this account, and puts placed in it.
func (e *execution) placeItem(placed item, operation placement) {
	if placed.container != 0 {
		e.isUsed = e.isUsed || operation.GetContainerId() != 0
		if !e.checkNameable(placed.container, operation.GetContainerOperation()) {
			return
		}
		container, found := e.takeSubject(placed.container)
		if !found {
			return
		}
		e.checkContainerType(container.itemType)
		depth, isInside := e.items.getDepth(placed.container, placed.id)
		if isInside {
			e.fail(meridianv1.Code_CODE_CONTAINER_CYCLE, placed.id)
			return
		}
		if depth+e.items.getHeight(placed.id, maxDepth) > maxDepth {
			e.fail(meridianv1.Code_CODE_DEPTH_EXCEEDED, placed.id)
		}
	}
	e.items.put(placed)
}

func (e *execution) expectItem(subject item, expected change) {
	expected.item, expected.itemType, expected.version = subject.id, subject.itemType, subject.version
	e.expect(expected)
}

func describeArrival(effectType meridianv1.EffectType, arrived item) change {
	return change{
		effectType: effectType, item: arrived.id, itemType: arrived.itemType, version: arrived.version,
		quantity: arrived.quantity, container: arrived.container, attributes: arrived.attributes,
	}
}

// expectArrival adds the effect on the account that receives from this one.
func (e *execution) expectArrival(effectType meridianv1.EffectType, arrived item, destination, relatedID uint64) {
	expected := describeArrival(effectType, arrived)
	expected.account, expected.counterparty, expected.related = destination, e.account.id, relatedID
	e.changes = append(e.changes, expected)
}

func (e *execution) deleteStack(id uint64) {
	if len(e.items.listContents(id)) > 0 {
		e.fail(meridianv1.Code_CODE_CONTAINER_NOT_EMPTY, id)
	}
	e.items.remove(id)
}

func (e *execution) executeBurn(burn *meridianv1.BurnItem) {
	subject, found := e.takeNamedSubject(burn)
	if !found {
		return
	}
	if burn.WithContents {
		e.burnContents(subject.id, 1)
	}
	quantity := burn.Quantity
	if burn.All {
		quantity = subject.quantity
	}
	switch subject.quantity -= quantity; {
	case subject.quantity < 0:
		e.fail(meridianv1.Code_CODE_INSUFFICIENT_QUANTITY, subject.id)
	case subject.quantity == 0:
		subject.version = 0
		e.deleteStack(subject.id)
	default:
		e.items.put(subject)
	}
	e.expectItem(subject, change{effectType: itemBurned, quantity: quantity})
}

func (e *execution) executeMove(move *meridianv1.MoveItem, destination uint64) {
	if destination != e.account.id {
		if id := e.resolveID(move.ItemId, move.ItemOperation); e.checkNameable(id, move.ItemOperation) {
			e.sendItem(id, destination, e.resolveContainer(move), 1)
		}
	} else if subject, found := e.takeNamedSubject(move); found {
		subject.container = e.resolveContainer(move)
		e.placeItem(subject, move)
		e.expectItem(subject, change{effectType: itemMoved, container: subject.container})
	}
}

// sendItem moves the item id, with its contents, into container of the account destination.
func (e *execution) sendItem(id, destination, container uint64, depth int) {
	subject, found := e.takeSubject(id)
	if !found || depth > maxDepth {
		return
	}
	// What has arrived in this transaction is subject to the catalog only at its first sender.
	if subject.container = container; !e.shippedIDs.contains(id) {
		e.checkTransfer(subject.itemType, catalogVersion.isBoundItem)
	}
	e.markShipped(id)
	e.expectItem(subject, change{effectType: itemSent, quantity: subject.quantity, counterparty: destination})
	e.expectArrival(itemReceived, subject, destination, 0)
	for _, content := range e.items.listContents(id) {
		e.sendItem(content, destination, id, depth+1)
	}
	e.items.remove(id)
}

func (e *execution) executeSplit(split *meridianv1.SplitItem, destination, createdID uint64) {
	subject, found := e.takeNamedSubject(split)
	if !found {
		return
	}
	if subject.quantity -= split.Quantity; subject.quantity <= 0 {
		e.fail(meridianv1.Code_CODE_INSUFFICIENT_QUANTITY, subject.id)
		return
	}
	e.items.put(subject)
	created := item{
		id: createdID, container: e.resolveContainer(split), version: 1,
		attributes: subject.attributes, quantity: split.Quantity, itemType: subject.itemType,
	}
	if destination == e.account.id {
		e.placeItem(created, split)
	}
	e.expectItem(subject, change{effectType: itemSplit, quantity: split.Quantity, related: createdID, counterparty: destination})
	e.expectArrival(itemSplitCreated, created, destination, subject.id)
}

func (e *execution) executeMerge(merge *meridianv1.MergeItems) {
	subject, hasSubject := e.takeNamedSubject(merge)
	source, hasSource := e.takeNamedSubject(mergeSource{merge})
	if !hasSubject || !hasSource {
		return
	}
	if subject.itemType != source.itemType || subject.attributes != source.attributes {
		e.fail(meridianv1.Code_CODE_ITEM_MISMATCH, source.id)
	}
	if subject.quantity > math.MaxInt64-source.quantity {
		e.fail(meridianv1.Code_CODE_OVERFLOW, subject.id)
	}
	subject.quantity += source.quantity
	e.checkStackLimit(subject.itemType, subject.quantity)
	e.items.put(subject)
	e.deleteStack(source.id)
	e.expectItem(subject, change{effectType: itemMerged, quantity: source.quantity, related: source.id})
}

// executeArrival runs an operation that another account, source, directs at this one. The source's
// partition verifies the items that arrive; here they matter only if they go into a container.
func (e *execution) executeArrival(operation *meridianv1.Operation, source, createdID uint64) {
	var target placement
	switch body := operation.Body.(type) {
	case *meridianv1.Operation_Pay:
		e.expectMoney(moneyReceived, source, body.Pay.Currency, body.Pay.Amount)
		return
	case *meridianv1.Operation_MoveItem:
		target, createdID = body.MoveItem, e.resolveID(body.MoveItem.ItemId, body.MoveItem.ItemOperation)
	case *meridianv1.Operation_SplitItem:
		target = body.SplitItem
	}
	container := e.resolveContainer(target)
	if container == 0 {
		return
	}
	if e.step.record == nil && e.account.getItems().find(createdID) != nil {
		// The source lacks an item that this account has. What would arrive is another item, and this one stays in its container.
		createdID = firstPlaceholderID - uint64(len(e.createdIDs))
	}
	e.placeItem(item{id: createdID, container: container, quantity: 1}, target)
	e.markShipped(createdID)
	if e.step.record == nil {
		e.allowFailure(meridianv1.Code_CODE_DEPTH_EXCEEDED) // The height of what arrives is not known here.
		return
	}
	// A later operation may send the container on, with these items in it.
	var hasStarted bool
	for _, effect := range e.step.record.Effects {
		if effect.Account != e.account.id || effect.Counterparty != source || effect.Type != itemReceived && effect.Type != itemSplitCreated {
			continue
		}
		if hasStarted {
			if _, isInside := e.items.getDepth(effect.ContainerId, createdID); !isInside {
				return
			}
		}
		if hasStarted = hasStarted || effect.ItemId == createdID; hasStarted {
			e.markShipped(effect.ItemId)
			e.items.put(item{
				id: effect.ItemId, container: effect.ContainerId, version: effect.Version,
				attributes: hashAttributes(effect.Attributes), quantity: effect.Quantity, itemType: effect.ItemType,
			})
		}
	}
}
