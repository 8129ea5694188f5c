package economy

import (
	"fmt"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/economy/paged"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

// An account's row includes the last page of its items, which attributes can make 260 KiB. A deposit, a read of a wallet
// or a reservation must not keep that in memory. So a large page is decoded only for a use of the items, and is unloaded
// again unless it has changed. A checkpoint copies an unchanged one from the stored row, off the apply queue.

const (
	// defaultLargePageBytes exceeds the size of every page without attributes.
	defaultLargePageBytes = 10 << 10
	// The large pages of accounts without a live lease take up to 1/largePageDivisor of the memory limit, unless they have changed.
	largePageDivisor = 8
	// Copying a page into a checkpoint takes no memory, but counts as 1/copiedPageDivisor of its size, which bounds the checkpoint.
	copiedPageDivisor = 16
)

// largePageQueue lists the large pages in the order of their loads. Some may have been evicted with their accounts.
type largePageQueue struct {
	pages      []largePage
	totalBytes int64
}

type largePage struct {
	accountID uint64
	sizeBytes int64
}

// readValueWithoutItems is readValue that leaves the items unloaded.
func (a account) readValueWithoutItems(reader *codec.Reader) {
	a.readScalars(reader)
	a.items.Skip(reader)
	a.getIndex().Read(reader)
}

func (a account) reloadItems() {
	e := a.economy
	reader := codec.NewReader(e.readAccountRow(a.id))
	reader.Byte()
	new(accountState).readScalars(&reader)
	if e.pages.GetTree(&a.items).Reload(&reader); reader.Err() != nil {
		panicCorrupt(fmt.Errorf("items of account %d: %w", a.id, reader.Err()))
	}
	queue, sizeBytes := &e.residency.largePages, a.items.LastPageBytes()
	queue.pages, queue.totalBytes = append(queue.pages, largePage{a.id, sizeBytes}), queue.totalBytes+sizeBytes
}

// unloadLargePages keeps the large pages within their part of the memory limit. It invalidates all cursors and attributes.
func (e *Economy) unloadLargePages() {
	for queue := &e.residency.largePages; queue.totalBytes > e.residency.limitBytes/largePageDivisor; queue.pages = queue.pages[1:] {
		queue.totalBytes -= queue.pages[0].sizeBytes
		resident := e.accounts.get(queue.pages[0].accountID)
		if e.residency.limitBytes > 0 && resident != nil && !e.hasLiveLease(resident) && (resident.flags&pinsItems == 0 || e.tracker.IsClean(&resident.state)) {
			e.pages.GetTree(&resident.items).Unload()
		}
	}
}

// selectItemPinning precedes the account's first change in a generation. Encoding a page that is small, or that stays
// resident for a lease, is cheaper than copying it.
func (a account) selectItemPinning() {
	switch e := a.economy; {
	case !a.items.IsUnloaded() && (a.items.LastPageBytes() <= e.residency.largePageBytes || e.hasLiveLease(a.accountState)):
		a.flags |= pinsItems
	case a.flags&pinsItems == 0 || e.tracker.IsClean(&a.state):
		a.flags &^= pinsItems
		e.residency.coldDirtyBytes += a.items.EstimateStoredBytes() / copiedPageDivisor
	}
}

func (a account) modifyItems() {
	if a.modify(); a.flags&pinsItems == 0 {
		a.flags |= pinsItems
		a.economy.tracker.AddDirtyBytes(a.getItems().LastPageBytes())
	}
}

// AppendPatch implements writeback.PartialRow. A patch is the row with the hash of the items in their place.
func (a *accountState) AppendPatch(buffer []byte, pages *paged.Store) ([]byte, rows.Merge) {
	if a.flags&pinsItems != 0 {
		return a.AppendValue(buffer, pages), nil
	}
	return pages.GetTree(&a.index).Append(codec.AppendFixed64(a.appendScalars(append(buffer, formatVersion)), a.items.Hash())), mergeAccountPatch
}

// mergeAccountPatch is the rows.Merge of AppendPatch.
func mergeAccountPatch(buffer, stored, patch []byte) ([]byte, error) {
	var decoded accountState
	storedReader, patchReader := codec.NewReader(stored), codec.NewReader(patch)
	for _, reader := range [...]*codec.Reader{&storedReader, &patchReader} {
		reader.Byte()
		decoded.readScalars(reader)
	}
	itemsStart, scalars := len(stored)-storedReader.Len(), patch[:len(patch)-patchReader.Len()]
	if decoded.items.Skip(&storedReader); storedReader.Err() != nil {
		return nil, storedReader.Err()
	}
	if expectedHash := patchReader.Fixed64(); decoded.items.Hash() != expectedHash {
		return nil, fmt.Errorf("the stored items have the hash %016x, expected %016x", decoded.items.Hash(), expectedHash)
	}
	return append(append(append(buffer, scalars...), stored[itemsStart:len(stored)-storedReader.Len()]...), patchReader.Rest()...), nil
}
