package economy

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/economy/paged"
)

// Item is the state of one item.
type Item struct {
	ID uint64
	// Container is the item that contains this one, or 0.
	Container  uint64
	Version    uint64
	Quantity   int64
	Type       uint32
	Attributes []byte
}

// readFrom sets the item to the record at cursor.
func (i *Item) readFrom(cursor paged.Cursor) {
	var key paged.Key
	key, i.Quantity, i.Version, i.Type, i.Attributes = cursor.Fields()
	i.ID, i.Container = key.High, key.Low
}

func (i *Item) fillRecord(record *paged.Record, containerID uint64) {
	record.Key.High, record.Key.Low = i.ID, containerID
	record.Amount, record.Version, record.Type, record.Attributes = i.Quantity, i.Version, i.Type, i.Attributes
}

// findItem returns the position of itemID, or that at which it would be inserted.
func (a account) findItem(itemID uint64) (cursor paged.Cursor, found bool) {
	cursor, slot := a.getItems().Seek(paged.Key{High: itemID})
	return cursor, slot != nil && slot.Key.High == itemID
}

// mustFindItem returns the position of an item that a reservation or a contained item keeps in place.
func (a account) mustFindItem(itemID uint64) paged.Cursor {
	cursor, slot := a.getItems().Seek(paged.Key{High: itemID})
	if slot == nil || slot.Key.High != itemID {
		panicInvariant("account %d: item %d is missing", a.id, itemID)
	}
	return cursor
}

// isCovered reports whether the latest lease, live or not, lists the item at cursor.
func (a account) isCovered(cursor paged.Cursor) bool { return cursor.IsMarked() != a.coversAll }

// isContainerCheckedOut reports whether the live lease lists containerID, which may be 0, or one of its
// ancestors. It returns errWait if a reserved plan may move one of them and so change the result.
func (a account) isContainerCheckedOut(containerID uint64) (bool, *meridianv1.Error) {
	for containerID != 0 {
		cursor := a.mustFindItem(containerID)
		if a.isCovered(cursor) {
			return true, nil
		}
		if a.getItemHolds(containerID).exclusiveCount > 0 {
			return false, errWait
		}
		containerID = cursor.Key().Low
	}
	return false, nil
}

func (a account) setCovered(cursor paged.Cursor, isCovered bool) {
	if a.isCovered(cursor) == isCovered {
		return
	}
	a.modifyItems()
	cursor.SetMarked(isCovered != a.coversAll)
	if isCovered {
		a.coveredItemCount++
	} else {
		a.coveredItemCount--
	}
}

// visitChildren calls visit for each item directly in containerID, in ID order, until it returns false.
// Scanning a single page is faster than maintaining links, so only larger accounts have them. Most items
// contain nothing, and nonContainers spares them the scan.
func (a account) visitChildren(containerID uint64, visit func(itemID uint64) bool) {
	if a.hasLinks {
		a.visitEntries(containerID, containerID, func(link paged.Cursor) bool { return visit(link.Key().Low) })
		return
	}
	if a.nonContainers&classifyItemID(containerID) != 0 {
		return
	}
	// A command may scan the page once for each of its items.
	if v := &a.economy.evaluator; v.scannedAccount != a.accountState {
		v.scannedAccount = a.accountState
		a.getItems().VerifyLastPageParity()
	}
	slots, containers := a.getItems().LastPage(), uint64(0)
	for index := range slots {
		key := &slots[index].Key
		if key.Low == containerID && !visit(key.High) {
			return
		}
		containers |= classifyItemID(key.Low)
	}
	a.nonContainers = ^(containers | a.classifyVersionedContainers())
}

// classifyItemID returns the bit of itemID in account.nonContainers.
func classifyItemID(itemID uint64) uint64 { return 1 << (itemID % 64) }

func (a account) linkItem(itemID, containerID uint64) {
	a.nonContainers &^= classifyItemID(containerID)
	if a.hasLinks && containerID != 0 {
		a.addKey(paged.Key{High: containerID, Low: itemID})
	}
}

func (a account) unlinkItem(itemID, containerID uint64) {
	if a.hasLinks && containerID != 0 {
		a.deleteEntry(paged.Key{High: containerID, Low: itemID})
	}
}

// receiveItem adds item to the account, in containerID instead of item.Container.
//
// The item may still have a row: its departure committed elsewhere, and the item came back before that
// decision arrived here. The departure keeps its exclusive hold until then, so nothing reads the item,
// its former contents or the item count meanwhile. The old row is kept in the index as displaced, so
// that the stored rows always equal the sum of the applied effects, which the audit relies on.
func (a account) receiveItem(item *Item, containerID uint64, isCovered bool) {
	a.modifyItems()
	cursor, found := a.findItem(item.ID)
	if found {
		displaced := cursor.Record()
		if displaced.Version >= item.Version {
			panicInvariant("account %d: item %d arrives at version %d over version %d", a.id, item.ID, item.Version, displaced.Version)
		}
		a.setEntry(paged.Record{
			Key: paged.Key{High: displacedKey, Low: item.ID}, Amount: displaced.Amount, Version: displaced.Version, Type: displaced.Type,
		})
		a.removeItem(cursor, displaced.Key)
		cursor, _ = a.findItem(item.ID)
	}
	if !a.hasLinks && a.itemCount == paged.PageCapacity {
		a.hasLinks = true
		a.getItems().VerifyLastPageParity()
		for _, slot := range a.getItems().LastPage() {
			a.linkItem(slot.Key.High, slot.Key.Low)
		}
	}
	var record paged.Record
	item.fillRecord(&record, containerID)
	cursor.Insert(&record, isCovered != a.coversAll)
	a.linkItem(item.ID, containerID)
	a.itemCount++
	if isCovered {
		a.coveredItemCount++
	}
}

// deleteItem removes itemID, which was reserved at reservedVersion, unless it has come back since.
func (a account) deleteItem(itemID, reservedVersion uint64) {
	cursor := a.mustFindItem(itemID)
	if key, _, version, _, _ := cursor.Fields(); version == reservedVersion {
		a.removeItem(cursor, key)
	} else {
		a.deleteEntry(paged.Key{High: displacedKey, Low: itemID})
	}
}

// removeItem deletes the item at cursor, which has key.
func (a account) removeItem(cursor paged.Cursor, key paged.Key) {
	a.modifyItems()
	if wasMarked := cursor.Delete(); wasMarked != a.coversAll {
		a.coveredItemCount--
	}
	a.unlinkItem(key.High, key.Low)
	if a.nonContainers&classifyItemID(key.High) == 0 {
		a.deleteEntry(makeContentsKey(key.High))
	}
	a.itemCount--
}

// updateItem replaces the state of an item that stays in the account.
func (a account) updateItem(item *Item) {
	a.modifyItems()
	cursor := a.mustFindItem(item.ID)
	if previousContainer := cursor.Key().Low; previousContainer != item.Container {
		a.unlinkItem(item.ID, previousContainer)
		a.linkItem(item.ID, item.Container)
	}
	var record paged.Record
	item.fillRecord(&record, item.Container)
	cursor.Replace(&record)
}
