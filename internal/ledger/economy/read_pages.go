package economy

import (
	"bytes"
	"cmp"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// maxReadPageBytes bounds the pages that one read keeps resident after it has loaded them. Each item that it names can load 260 KiB.
// It counts their stored size.
const maxReadPageBytes = 4 << 20

// readPages describes the pages that the present read has loaded since its start or its last eviction.
type readPages struct {
	// startBytes is the CountLoadedBytes of the page store at that time.
	startBytes int64
	// accounts holds the accounts that it has read since.
	accounts []*accountState
}

// findUnsortedItemReads returns the reads of items of accountID, which are consecutive in operations, and their start index.
// It returns none if they are in ID order.
func findUnsortedItemReads(accountID uint64, operations []command.Operation) (itemReads []command.Operation, start int) {
	isItemRead := func(index int) bool {
		return operations[index].Account == accountID && operations[index].Type == command.OperationReadItem
	}
	for start < len(operations) && !isItemRead(start) {
		start++
	}
	end, isSorted := start, true
	for ; end < len(operations) && isItemRead(end); end++ {
		isSorted = isSorted && (end == start || operations[end-1].Item <= operations[end].Item)
	}
	if isSorted {
		return nil, len(operations)
	}
	return operations[start:end], start
}

// readItemsInIDOrder is readOperation for each of itemReads. It visits them in ID order, so that it loads each page once, and
// adds their items to view in the order of itemReads.
func (a account) readItemsInIDOrder(
	itemReads []command.Operation, entryVersion byte, dependsOnSession *bool, view *meridianv1.AccountView,
) *meridianv1.Error {
	indexes, items, start := make([]int, len(itemReads)), make([]*meridianv1.Item, len(itemReads)), len(view.Items)
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortStableFunc(indexes, func(left, right int) int { return cmp.Compare(itemReads[left].Item, itemReads[right].Item) })
	for _, index := range indexes {
		previousCount := len(view.Items)
		if err := a.readOperation(&itemReads[index], entryVersion, dependsOnSession, view); err != nil {
			return err
		}
		if len(view.Items) > previousCount {
			items[index] = view.Items[previousCount]
		}
	}
	copy(view.Items[start:], slices.DeleteFunc(items, func(item *meridianv1.Item) bool { return item == nil }))
	return nil
}

func (e *Economy) resetReadPages() {
	e.readPages = readPages{e.pages.CountLoadedBytes(), e.readPages.accounts[:0]}
}

// evictReadPages follows each operation of a read of a, and evicts the clean pages of the read's accounts once it has loaded
// maxReadPageBytes beyond the memory limit. That invalidates all cursors and attributes, so view gets copies of its own.
func (a account) evictReadPages(view *meridianv1.AccountView) {
	e, loaded := a.economy, &a.economy.readPages
	if count := len(loaded.accounts); count == 0 || loaded.accounts[count-1] != a.accountState {
		loaded.accounts = append(loaded.accounts, a.accountState)
	}
	if limitBytes := e.residency.limitBytes; limitBytes == 0 || e.pages.CountLoadedBytes()-loaded.startBytes <= maxReadPageBytes || e.getResidentBytes() <= limitBytes {
		return
	}
	for _, item := range view.Items {
		item.Attributes = bytes.Clone(item.Attributes)
	}
	for _, read := range loaded.accounts {
		// The first call clears the marks of recent use.
		e.pages.GetTree(&read.items).EvictPages()
		e.pages.GetTree(&read.items).EvictPages()
	}
	e.resetReadPages()
}
