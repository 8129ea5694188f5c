package economy

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy/paged"
)

// This file maintains meridianv1.Item.ContentsVersion. Only a value above firstContentsVersion, or one with an exemption
// (catalog_exemptions.go), is stored, in the account's index. It is deleted when the item leaves the account.
//
// Increments commute, so plans that change the contents of one container do not wait for each other. They
// conflict with the plans that check its contents version, and with those that change the container itself.

const firstContentsVersion = 1

// contentsHold is a plan's hold on the contents version of a container: holdShared checks the value, and
// holdExclusive increments it. Holds of the same mode are compatible.
type contentsHold = claimHold

func makeContentsKey(containerID uint64) paged.Key {
	return paged.Key{High: contentsKey, Low: containerID}
}

func (a account) getContentsVersion(containerID uint64) uint64 {
	cursor, found := a.findEntry(makeContentsKey(containerID))
	if !found {
		return firstContentsVersion
	}
	_, _, version, _, _ := cursor.Fields()
	return version
}

func (a account) incrementContentsVersion(containerID uint64) {
	a.modify()
	a.nonContainers &^= classifyItemID(containerID)
	entry := paged.Record{Key: makeContentsKey(containerID), Amount: 1, Version: firstContentsVersion + 1}
	if cursor, found := a.findEntry(entry.Key); found {
		_, _, version, _, _ := cursor.Fields()
		entry.Version = version + 1
		cursor.Replace(&entry)
	} else {
		cursor.Insert(&entry, false)
	}
}

// classifyVersionedContainers returns the union of classifyItemID of the items that have a stored contents version.
func (a account) classifyVersionedContainers() (classes uint64) {
	a.visitEntries(contentsKey, contentsKey, func(cursor paged.Cursor) bool {
		classes |= classifyItemID(cursor.Key().Low)
		return true
	})
	return classes
}

// setContentsVersions sets ContentsVersion in items, which are in ID order and not empty.
func (a account) setContentsVersions(items []*meridianv1.Item) {
	for _, item := range items {
		item.ContentsVersion = firstContentsVersion
	}
	// A filtered page omits containers. At the entry of one, the search starts again from the next item.
	for hasSkipped := true; hasSkipped; {
		hasSkipped = false
		a.getIndex().Ascend(makeContentsKey(items[0].Id), makeContentsKey(items[len(items)-1].Id), func(cursor paged.Cursor) bool {
			entry := cursor.Record()
			for items[0].Id < entry.Key.Low {
				items = items[1:]
			}
			if hasSkipped = items[0].Id != entry.Key.Low; !hasSkipped {
				items[0].ContentsVersion = entry.Version
			}
			return !hasSkipped
		})
	}
}

func (a account) getContentsHolds(containerID uint64) rowHolds {
	if a.indexItemHolds(); a.holds.rowCount == 0 {
		return rowHolds{}
	}
	return a.economy.held.contents.Get(rowKey{a.id, containerID})
}

// checkContentsVersion requires that the container, whose row is held, has expectedVersion, unless that is 0.
func (v *evaluator) checkContentsVersion(legIndex int32, containerID, expectedVersion uint64) *meridianv1.Error {
	owner := v.plan.legs[legIndex].account
	if owner.getContentsHolds(containerID).exclusiveCount > 0 {
		return errWait
	}
	if version := owner.getContentsVersion(containerID); expectedVersion != 0 && version != expectedVersion {
		return newItemError(meridianv1.Code_CODE_PRECONDITION_FAILED, owner.id, containerID,
			"has contents_version %d, expected %d", version, expectedVersion)
	}
	v.plan.contents = append(v.plan.contents, contentsHold{legIndex, holdShared, containerID})
	return nil
}

// changeContents plans to increment the contents version of containerID, which may be 0, and of its
// ancestors. The caller holds an item in the container exclusively, or the container shared, and either
// keeps the ancestors from moving.
func (v *evaluator) changeContents(legIndex int32, containerID uint64) *meridianv1.Error {
	if containerID == 0 || v.economy.entryVersion < command.EntryVersion3 {
		return nil
	}
	owner := v.plan.legs[legIndex].account
	for containerID != 0 && v.changedContainers.find(rowKey{owner.id, containerID}) < 0 {
		if owner.isHeld() && owner.getContentsHolds(containerID).sharedCount > 0 {
			return errWait
		}
		v.changedContainers.add(rowKey{owner.id, containerID})
		v.plan.contents = append(v.plan.contents, contentsHold{legIndex, holdExclusive, containerID})
		if index := v.findRow(legIndex, containerID); index >= 0 {
			containerID = v.plan.items[index].Container
		} else {
			containerID = owner.mustFindItem(containerID).Key().Low
		}
	}
	return nil
}

// dropUnstoredContainers cancels the increments of the containers that the plan creates, deletes or sends away.
func (v *evaluator) dropUnstoredContainers() {
	contents, keptCount := v.plan.contents, 0
	for _, held := range contents {
		if index := v.findRow(held.leg, held.key); index < 0 || !v.plan.items[index].isGone && v.plan.items[index].storedVersion != 0 {
			contents[keptCount] = held
			keptCount++
		}
	}
	v.plan.contents = v.plan.contents[:keptCount]
}

func (m *committer) commitContentsVersions() {
	for _, held := range m.plan.contents {
		if held.hold == holdExclusive {
			m.plan.legs[held.leg].account.incrementContentsVersion(held.key)
		}
	}
}
