package economy

import (
	"cmp"
	"math"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy/paged"
	"github.com/dovetailforge/meridian/internal/ledger/work"
)

// TryRead serves the read c of one local account at this instant, and sets result.Accounts, whose
// memory it reuses, and which is valid until the next call on the Economy. It returns false if a reserved plan may change what c reads, or if c reads the
// state of a lease whose session is draining. It changes no replicated state, and must not be called
// between an Evaluate and its Reserve or Commit.
func (e *Economy) TryRead(c *command.Command, result *meridianv1.ReadResult) bool {
	loadedBytes := e.CountLoadedBytes()
	result.Accounts = result.Accounts[:0]
	e.resetReadPages()
	_, err := readAccount(e.getAccount(c.Actor), c.Operations, command.EntryVersion3, appendReused(&result.Accounts))
	// A leader that only serves reads applies no log entry, after which it would trim.
	if e.CountLoadedBytes() != loadedBytes {
		e.Trim()
	}
	return err == nil
}

// evaluateRead puts the view of each local account into the vote.
func (v *evaluator) evaluateRead() *meridianv1.Error {
	v.economy.resetReadPages()
	for index := range v.plan.legs {
		read := v.plan.legs[index].account
		if err := v.economy.chargeWork(work.ReadAccount); err != nil {
			return err
		}
		dependsOnSession, err := readAccount(read, v.command.Operations, v.economy.entryVersion, &v.view)
		if err != nil {
			return err
		}
		if dependsOnSession {
			v.plan.sessions = append(v.plan.sessions, read.getLeaseHolder())
		}
		encoded, marshalErr := v.view.MarshalVT()
		if marshalErr != nil {
			panicInvariant("account %d: encoding its view: %v", read.id, marshalErr)
		}
		v.plan.vote.views = append(v.plan.vote.views, encoded)
		v.economy.unloadLargePages()
	}
	return nil
}

// CollectViews sets result.Accounts to the views of the read c, in request order, once every vote is yes.
// A view that TakeViews has removed is nil.
func (e *Economy) CollectViews(c *command.Command, plan *Plan, remoteVotes [][]byte, result *meridianv1.ReadResult) {
	result.Accounts, e.decidedPlan = make([]*meridianv1.AccountView, len(c.Legs)), nil
	for _, encoded := range e.mergedVotes.merge(&plan.vote, remoteVotes).views {
		view := new(meridianv1.AccountView)
		if err := view.UnmarshalVT(encoded); err != nil {
			panicInvariant("a vote on a read of account %d has a malformed view: %v", c.Actor, err)
		}
		result.Accounts[slices.IndexFunc(c.Legs, func(named command.Leg) bool { return named.Account == view.Account })] = view
	}
}

// appendReused extends list by one element and returns it, reusing an object beyond the list's length.
// The caller sets all its fields.
func appendReused[Element any](list *[]*Element) *Element {
	length := len(*list)
	*list = slices.Grow(*list, 1)[:length+1]
	if (*list)[length] == nil {
		(*list)[length] = new(Element)
	}
	return (*list)[length]
}

// readAccount fills view from those of operations that read the account. It reports whether the view
// shows a live lease, whose revocation would change it.
func readAccount(
	read account, operations []command.Operation, entryVersion byte, view *meridianv1.AccountView,
) (dependsOnSession bool, err *meridianv1.Error) {
	view.Account, view.HasMoreItems, view.HasMoreOrders, view.ItemCount, view.Version, view.Status = read.id, false, false, 0, 0, nil
	view.Wallets, view.Items, view.Orders, view.Claims = view.Wallets[:0], view.Items[:0], view.Orders[:0], view.Claims[:0]
	view.NextAfterItemId, view.LeaseVersion = 0, 0
	read.economy.verifiedPages.reset()
	itemReads, itemReadsStart := []command.Operation(nil), len(operations)
	// The order decides which of several errors a read gets.
	if len(operations) > 1 && read.economy.entryVersion >= command.EntryVersion9 {
		itemReads, itemReadsStart = findUnsortedItemReads(read.id, operations)
	}
	for index := 0; index < len(operations) && err == nil; index++ {
		if index == itemReadsStart {
			err, index = read.readItemsInIDOrder(itemReads, entryVersion, &dependsOnSession, view), index+len(itemReads)-1
		} else if operations[index].Account == read.id {
			err = read.readOperation(&operations[index], entryVersion, &dependsOnSession, view)
		}
	}
	return dependsOnSession && err == nil, err
}

// readOperation adds the result of operation to view, and sets dependsOnSession if operation reads the lease.
func (a account) readOperation(operation *command.Operation, entryVersion byte, dependsOnSession *bool, view *meridianv1.AccountView) *meridianv1.Error {
	if a.isReadBlocked(operation) {
		return errWait
	}
	if operation.Type.Has(command.ReadsLease) {
		status := a.getLeaseStatus()
		if status == sessionDraining {
			return newSessionUnavailableError(a.id, a.session, status)
		}
		*dependsOnSession = status != sessionRevoked
	}
	previousItemCount := len(view.Items)
	a.addToView(operation, *dependsOnSession, view)
	a.verifyRead(operation, view.Items[previousItemCount:])
	if err := a.economy.chargeWork(work.ExaminedRow); err != nil {
		return err
	}
	if items := view.Items[previousItemCount:]; len(items) > 0 && entryVersion >= command.EntryVersion3 {
		if err := a.addContainerState(items, *dependsOnSession); err != nil {
			return err
		}
	}
	a.evictReadPages(view)
	return nil
}

// isReadBlocked reports whether a reserved plan may change what operation reads.
func (a account) isReadBlocked(operation *command.Operation) bool {
	holds := &a.holds
	if !holds.hasAny(holdsWrite) {
		return false
	}
	if holds.hasAny(holdsExclusive) {
		return true
	}
	switch operation.Type {
	case command.OperationReadWallets:
		return holds.hasAny(holdsWallets)
	case command.OperationReadInventory:
		return holds.hasAny(holdsItems)
	case command.OperationReadItem:
		_, found := a.findItem(operation.Item)
		return a.getItemHolds(operation.Item).exclusiveCount > 0 || a.getContentsHolds(operation.Item).exclusiveCount > 0 ||
			!found && holds.hasAny(holdsIncoming)
	case command.OperationReadOrders:
		return holds.hasAny(holdsOrders)
	case command.OperationReadClaim:
		return a.getClaimHolds(operation.Key).exclusiveCount > 0
	case command.OperationReadStatus:
	default:
		panicInvariant("operation type %d is not a read", operation.Type)
	}
	return false
}

func (a account) addToView(operation *command.Operation, isLeaseLive bool, view *meridianv1.AccountView) {
	switch operation.Type {
	case command.OperationReadWallets:
		a.addWalletsToView(view)
	case command.OperationReadInventory:
		if operation.Target != 0 {
			view.LeaseVersion = a.getLeaseVersion(isLeaseLive)
		}
		if operation.Asset != 0 || operation.Key != 0 {
			a.addMatchingItemsToView(operation, isLeaseLive, view)
		} else {
			a.addInventoryToView(operation.Item, int(operation.Amount), isLeaseLive, view)
		}
	case command.OperationReadItem:
		if cursor, found := a.findItem(operation.Item); found {
			a.addItemToView(cursor, isLeaseLive, view)
		}
	case command.OperationReadStatus:
		view.Status = &meridianv1.AccountStatus{Epoch: a.epoch, Frozen: a.isFrozen, DrawLocations: a.getDrawLocations().ListRanges()}
		if isLeaseLive {
			view.Status.Session = &meridianv1.Session{Location: a.session.Location, Incarnation: a.session.Incarnation}
		}
	case command.OperationReadOrders:
		afterBook := command.MakeBookID(uint32(operation.Container), operation.Asset)
		a.addOrdersToView(afterBook, operation.Key, cmp.Or(int(operation.Amount), command.MaxOrderPageSize), operation.Target != 0, view)
	case command.OperationReadClaim:
		if holder := a.getClaimHolder(operation.Key); holder != 0 {
			claim := appendReused(&view.Claims)
			claim.Key, claim.Holder = operation.Key, holder
		}
	default:
		panicInvariant("operation type %d is not a read", operation.Type)
	}
}

func (a account) addOrdersToView(afterBook command.BookID, afterOrderID uint64, orderLimit int, includesFeeBooks bool, view *meridianv1.AccountView) {
	a.visitOrderIndex(afterBook, afterOrderID, func(book command.BookID, orderID uint64) bool {
		if orderID == feeBookOrderID && !includesFeeBooks {
			return a.economy.meter.Charge(work.ExaminedRow)
		}
		if view.HasMoreOrders = len(view.Orders) >= orderLimit; !view.HasMoreOrders && (book != afterBook || orderID != afterOrderID) {
			order := appendReused(&view.Orders)
			order.Market, order.Commodity, order.OrderId = book.Market(), book.Commodity(), orderID
		}
		return !view.HasMoreOrders && a.economy.meter.Charge(work.ViewElement)
	})
}

func (a account) addWalletsToView(view *meridianv1.AccountView) {
	if a.marketBalance != 0 {
		wallet := appendReused(&view.Wallets)
		wallet.Currency, wallet.Balance = command.MarketCurrency, a.marketBalance
	}
	if a.otherWalletCount > 0 {
		a.visitEntries(walletKey, walletKey, func(cursor paged.Cursor) bool {
			entry, wallet := cursor.Record(), appendReused(&view.Wallets)
			wallet.Currency, wallet.Balance = uint32(entry.Key.Low), entry.Amount
			return a.economy.meter.Charge(work.ViewElement)
		})
	}
}

func (a account) addInventoryToView(afterItemID uint64, itemLimit int, isLeaseLive bool, view *meridianv1.AccountView) {
	view.ItemCount, view.Version = a.itemCount, a.inventoryVersion
	if afterItemID == math.MaxUint64 {
		return
	}
	a.getItems().Ascend(paged.Key{High: afterItemID + 1}, paged.Key{High: math.MaxUint64}, func(cursor paged.Cursor) bool {
		if view.HasMoreItems = len(view.Items) >= itemLimit; !view.HasMoreItems {
			a.addItemToView(cursor, isLeaseLive, view)
		}
		return !view.HasMoreItems && !a.economy.meter.IsExceeded()
	})
}

func (a account) addItemToView(cursor paged.Cursor, isLeaseLive bool, view *meridianv1.AccountView) {
	record, item := cursor.Record(), appendReused(&view.Items)
	item.Id, item.ContainerId, item.Type, item.Quantity = record.Key.High, record.Key.Low, record.Type, record.Amount
	item.Version, item.Attributes, item.CheckedOut = record.Version, record.Attributes, isLeaseLive && a.isCovered(cursor)
	item.ContentsVersion = 0
	a.economy.meter.Charge(work.ViewElement + len(item.Attributes)/work.AttributeBytesPerUnit)
}

// addContainerState sets the fields of items that depend on their contents and their containers. items is in
// ID order and not empty.
func (a account) addContainerState(items []*meridianv1.Item, isLeaseLive bool) (err *meridianv1.Error) {
	if a.setContentsVersions(items); !isLeaseLive {
		return nil
	}
	// Consecutive items often share their container.
	containerID, isCheckedOut := uint64(0), false
	for _, item := range items {
		if item.CheckedOut || item.ContainerId == 0 {
			continue
		}
		if item.ContainerId != containerID {
			containerID = item.ContainerId
			if isCheckedOut, err = a.isContainerCheckedOut(containerID); err != nil {
				return err
			}
		}
		item.CheckedOut = isCheckedOut
	}
	return nil
}
