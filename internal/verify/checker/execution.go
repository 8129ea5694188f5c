package checker

import (
	"hash/maphash"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// guardFailure is a reason to reject a request. cause is the offending item, currency, key or order.
type guardFailure struct {
	code  meridianv1.Code
	cause uint64
	// isCertain is false if the API permits both this rejection and a commit, or another code.
	isCertain bool
}

// execution computes what a request must do to one account or book: the guards that fail and, if none
// does, the effects. It continues after a failure, because the API does not order the guards. It never
// changes the model.
type execution struct {
	step     *step
	failures []guardFailure
	changes  []change
	// outcome is the expected result of a market action.
	outcome orderOutcome

	account       *account
	walletChanges walletChanges
	items         overlay
	// isService is set if the request has no session, and hasLease if it names the account's lease.
	isService, hasLease bool
	// liveEpoch is that of the account's lease, or 0.
	liveEpoch uint64
	// isUsed is set once the request does more to the account than deposit.
	isUsed bool
	// createdIDs holds the ID that each operation creates, or 0.
	createdIDs []uint64
	// shippedIDs holds the items that the operations so far have sent from the account or brought into it.
	shippedIDs set[uint64]
	// contentsNotes is the partition's. guardedItems lists the items whose contents version a commit required.
	contentsNotes contentsNotes
	guardedItems  []uint64
	// exemptions describes what an item allows despite the catalog. An entry ends when its item leaves the account.
	exemptions map[ownedItem]string
	// isNeverUpgraded is Options.NeverUpgraded.
	isNeverUpgraded bool
}

func (e *execution) reset(s *step) {
	e.step, e.failures, e.changes = s, e.failures[:0], e.changes[:0]
}

func (e *execution) fail(code meridianv1.Code, cause uint64) {
	e.failures = append(e.failures, guardFailure{code, cause, true})
}

func (e *execution) allowFailure(code meridianv1.Code) {
	e.failures = append(e.failures, guardFailure{code: code})
}

func (e *execution) hasFailure(code meridianv1.Code) bool {
	return slices.ContainsFunc(e.failures, func(failure guardFailure) bool { return failure.code == code })
}

// expect adds an effect on the account.
func (e *execution) expect(expected change) {
	expected.account = e.account.id
	e.changes = append(e.changes, expected)
}

func (e *execution) expectMoney(effectType meridianv1.EffectType, counterparty uint64, currency uint32, amount int64) {
	e.expect(change{effectType: effectType, counterparty: counterparty, currency: currency, amount: amount})
	if effectType == moneyBurned || effectType == moneySent {
		amount = -amount
	}
	e.walletChanges.add(currency, amount)
}

// fenceSource is the action or the record that has the session and the leases of the evaluated attempt.
// A retry may name newer ones.
type fenceSource interface {
	GetSession() *meridianv1.Session
	GetLeases() []*meridianv1.Lease
}

func (e *execution) executeOnAccount(s *step, attempt fenceSource, a *account, locations locationTable) {
	e.reset(s)
	session, leases := newSessionID(attempt.GetSession()), attempt.GetLeases()
	e.account, e.walletChanges, e.isUsed = a, e.walletChanges[:0], false
	e.isService, e.liveEpoch = session.location == 0, a.getLiveEpoch(locations)
	epoch, isNamed := findLease(leases, a.id)
	e.hasLease, e.shippedIDs = isNamed, nil
	e.items.reset(a)
	e.guardedItems = e.guardedItems[:0]

	if transaction := s.action.GetTransaction(); transaction != nil {
		e.executeTransaction(transaction)
	} else if a.id == s.action.Actor {
		e.executeActorAction(session, locations)
	}
	e.checkCatalogRules()

	if isNamed && !a.isHeldBy(session, epoch, locations) {
		e.allowFailure(meridianv1.Code_CODE_STALE_LEASE) // checkFence reports a commit.
	}
	if !isNamed && !e.isService && s.action.GetCheckout() == nil && (e.isUsed || a.id == s.action.Actor) {
		e.checkUseWithoutLease(session)
	}
	if a.freeze != nil {
		e.allowFailure(meridianv1.Code_CODE_ACCOUNT_FROZEN)
		isOrder := s.action.GetPlaceOrder() != nil || s.action.GetAmendOrder() != nil
		if e.isUsed && s.record != nil && (s.record.Operator == "" || isOrder && s.isAfterUpgrade) {
			e.fail(meridianv1.Code_CODE_ACCOUNT_FROZEN, a.id)
		}
	}
	for _, entry := range e.walletChanges {
		if balance := entry.amount.add(a.getBalance(entry.currency)); balance.isNegative() {
			e.fail(meridianv1.Code_CODE_INSUFFICIENT_FUNDS, uint64(entry.currency))
		} else if balance.exceedsInt64() {
			e.fail(meridianv1.Code_CODE_OVERFLOW, uint64(entry.currency))
		}
	}
}

// executeActorAction executes any body but a Transaction.
func (e *execution) executeActorAction(session sessionID, locations locationTable) {
	a, result := e.account, e.step.record.GetResult()
	switch body := e.step.action.Body.(type) {
	case *meridianv1.Action_Checkout:
		e.executeCheckout(body.Checkout, session, locations)
	case *meridianv1.Action_ExtendLease:
		e.isUsed = true
		e.expect(change{effectType: leaseExtended, epoch: a.epoch, list: e.requireItems(body.ExtendLease.GetItemIds())})
	case *meridianv1.Action_Return:
		e.expect(change{
			effectType: leaseReturned, epoch: a.epoch, list: e.requireItems(body.Return.GetItemIds()), flag: encodeFlag(body.Return.GetRelease()),
		})
	case *meridianv1.Action_FreezeAccount:
		e.expect(change{effectType: accountFrozen, flag: encodeFlag(body.FreezeAccount.GetFrozen())})
	case *meridianv1.Action_PublishCatalog:
		e.executePublication(body.PublishCatalog.GetCatalog())
	case *meridianv1.Action_ImportAccount:
		for _, imported := range body.ImportAccount.GetWallets() {
			e.expectMoney(moneyMinted, 0, imported.Currency, imported.Balance)
		}
		if columns := body.ImportAccount.GetItems(); len(columns.GetTypes()) > 0 {
			e.expect(change{effectType: itemsImported, item: getCreatedID(result, 0), list: hashColumns(columns)})
		}
	case *meridianv1.Action_PlaceOrder, *meridianv1.Action_CancelOrders, *meridianv1.Action_AmendOrder:
		e.isUsed = true
		e.executeMarketAction(result)
	}
}

func (e *execution) executeCheckout(checkout *meridianv1.Checkout, session sessionID, locations locationTable) {
	a := e.account
	e.isUsed = true
	if locations.isRevoked(session, a.id) {
		e.fail(meridianv1.Code_CODE_SESSION_REVOKED, session.location)
	} else if !locations.wasOpened(session) {
		e.allowFailure(meridianv1.Code_CODE_SESSION_REVOKED)
	}
	if e.liveEpoch != 0 && checkout.GetReplaceEpoch() != e.liveEpoch {
		e.fail(meridianv1.Code_CODE_LEASE_HELD, e.liveEpoch)
	}
	epoch := a.epoch + 1
	if record := e.step.record; record != nil && isSuccessor(a.epoch, record.Result.GetEpoch(), record) {
		epoch = record.Result.GetEpoch()
	} else if record != nil {
		e.fail(meridianv1.Code_CODE_STALE_LEASE, record.Result.GetEpoch())
	}
	e.expect(change{
		effectType: leaseGranted, epoch: epoch, counterparty: session.location, key: session.incarnation,
		list: e.requireItems(checkout.GetItemIds()), flag: encodeFlag(checkout.GetAllItems()),
	})
}

// requireItems checks that the account owns the items, and returns their hash.
func (e *execution) requireItems(itemIDs []uint64) uint64 {
	for _, id := range itemIDs {
		if e.account.getItems().find(id) == nil {
			e.fail(meridianv1.Code_CODE_ITEM_NOT_OWNED, id)
		}
	}
	return hashItemIDs(itemIDs)
}

// executeMarketAction checks the actor's guards, and expects the effects that the result states. The
// book's partition verifies the result.
func (e *execution) executeMarketAction(result *meridianv1.ActionResult) {
	action, order := e.step.action, result.GetOrder()
	id := getActionBook(action)
	switch place := action.GetPlaceOrder(); place.GetSide() {
	case sideBuy:
		e.walletChanges.add(marketCurrency, -place.Price*place.Quantity)
	case sideSell:
		e.executeSale(place, order)
	default:
		e.walletChanges.add(marketCurrency, -action.GetAmendOrder().GetAdditionalFunds())
	}
	e.walletChanges.add(marketCurrency, -getMaxBrokerFee(action))
	if container := action.GetPlaceOrder().GetDeliveryContainerId(); container != 0 && e.account.getItems().find(container) == nil {
		e.fail(meridianv1.Code_CODE_ITEM_NOT_OWNED, container)
	}
	e.expect(change{effectType: moneyFromMarket, currency: marketCurrency, book: id, amount: order.GetMoneyChange()})
	if order.GetQuantityDelivered() != 0 {
		e.expect(change{
			effectType: itemFromMarket, item: getCreatedID(result, 0), itemType: id.getCommodity(), version: 1,
			quantity: order.GetQuantityDelivered(), book: id,
		})
	}
}

func (e *execution) executeSale(place *meridianv1.PlaceOrder, order *meridianv1.OrderResult) {
	stack, found := e.takeSubject(place.ItemId)
	if !found {
		return
	}
	if stack.itemType != place.Commodity || stack.attributes != 0 {
		e.fail(meridianv1.Code_CODE_ITEM_MISMATCH, stack.id)
	}
	if len(e.items.listContents(stack.id)) > 0 {
		e.fail(meridianv1.Code_CODE_CONTAINER_NOT_EMPTY, stack.id)
	}
	if stack.quantity < place.Quantity {
		e.fail(meridianv1.Code_CODE_INSUFFICIENT_QUANTITY, stack.id)
	}
	if taken := order.GetQuantityTaken(); taken != 0 {
		if taken == stack.quantity {
			stack.version = 0
		}
		e.expect(change{
			effectType: itemToMarket, item: stack.id, itemType: stack.itemType, version: stack.version,
			quantity: taken, order: e.step.record.TransactionId, book: getBookID(place),
		})
	}
}

// firstPlaceholderID is random, because a request may name any fixed value.
var firstPlaceholderID = maphash.String(digestSeed, "placeholder")>>2 | 1<<63

// getCreatedID returns the ID that the ledger assigned to a new item. For a rejected request it returns
// a placeholder that no item has and no request names.
func getCreatedID(result *meridianv1.ActionResult, index int) uint64 {
	if ids := result.GetCreatedItemIds(); index < len(ids) {
		return ids[index]
	}
	return firstPlaceholderID + uint64(index)
}
