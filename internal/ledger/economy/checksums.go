package economy

import (
	"math"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/digest"
	"github.com/dovetailforge/meridian/internal/base/memory/slab"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy/paged"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
	"github.com/dovetailforge/meridian/internal/ledger/work"
)

// TakeDigest returns a hash of the rows that have changed since its last call or the last BeginCheckpoint, with their
// present values. It does not depend on what is resident.
func (e *Economy) TakeDigest() uint64 {
	e.supply.flushChanges()
	return e.tracker.SealRows()
}

// HashRow implements writeback.Hasher.
func (a *accountState) HashRow() uint64 {
	flags := digest.ConvertFlag(a.isFrozen) | digest.ConvertFlag(a.coversAll)<<1 | digest.ConvertFlag(a.hasLinks)<<2
	fields := digest.HashPair(a.epoch, uint64(a.marketBalance)) + digest.HashPair(a.session.Location, a.session.Incarnation) +
		digest.HashPair(a.itemCount, a.inventoryVersion) + digest.HashPair(a.items.Hash(), a.index.Hash()) +
		digest.HashPair(flags<<32|uint64(a.otherWalletCount), uint64(a.leaseChangeCount)<<32|uint64(a.coveredItemCount))
	return digest.HashPair(a.id, fields)
}

// SealRow implements writeback.Table.
func (r *accountRows) SealRow(address slab.Address) uint64 {
	changed := r.accounts.getState(address)
	hash := changed.HashRow()
	changed.state.Seal(hash)
	return hash
}

// verifyScalars panics with rows.MemoryDamage if a field outside the records has changed without modify.
func (a *accountState) verifyScalars() {
	if !a.state.IsOpen() && !a.state.HasChecksum(a.HashRow()) {
		panic(rows.MemoryDamage{Key: a.AppendKey(nil)})
	}
}

// verifiedPages holds the pages of one account that the present read has verified.
type verifiedPages struct {
	hasIndex bool
	// itemPageEnds holds the exclusive upper bounds of the pages of items, in ascending order.
	itemPageEnds []uint64
}

func (p *verifiedPages) reset() { *p = verifiedPages{itemPageEnds: p.itemPageEnds[:0]} }

// verifyRead verifies the pages from which operation has read items, in ID order, or anything else. No other replica
// repeats an unlogged read, so no digest would show a wrong result. The caller checks the meter.
func (a account) verifyRead(operation *command.Operation, items []*meridianv1.Item) {
	if operation.Type == command.OperationReadWallets && a.otherWalletCount == 0 {
		return // The only wallet is one of the scalars.
	}
	if operation.Type != command.OperationReadInventory && operation.Type != command.OperationReadItem {
		if verified := &a.economy.verifiedPages; !verified.hasIndex {
			verified.hasIndex = true
			a.verifyPage(a.getIndex(), math.MaxUint64)
		}
		return
	}
	pageEnd := a.verifyItemPage(operation.Item)
	for _, item := range items {
		if item.Id >= pageEnd {
			pageEnd = a.verifyItemPage(item.Id)
		}
	}
}

// verifyItemPage verifies the page that covers itemID, unless the present read has, and returns its exclusive upper bound.
func (a account) verifyItemPage(itemID uint64) (pageEnd uint64) {
	verified, pageEnd := &a.economy.verifiedPages, a.getItems().FindPageEnd(paged.Key{High: itemID}).High
	if index, isFound := slices.BinarySearch(verified.itemPageEnds, pageEnd); !isFound {
		verified.itemPageEnds = slices.Insert(verified.itemPageEnds, index, pageEnd)
		a.verifyPage(a.getItems(), itemID)
	}
	return pageEnd
}

func (a account) verifyPage(tree paged.Tree, key uint64) {
	recordCount, attributeBytes := tree.VerifyPage(paged.Key{High: key})
	if a.economy.entryVersion >= command.EntryVersion9 {
		a.economy.meter.Charge(recordCount*work.VerifiedRecord + attributeBytes/work.VerifiedBytesPerUnit)
	}
}

// hashCounter returns the part of the checksum that the counter at index adds.
func (b *supplyBlock) hashCounter(index uint32) uint64 {
	counter := &b.counters[index]
	return digest.HashPair(digest.HashPair(counter.minted.High, counter.minted.Low)+uint64(index), digest.HashPair(counter.burned.High, counter.burned.Low))
}

func (b *supplyBlock) computeChecksum() (sum uint64) {
	for index := range uint32(supplyBlockSize) {
		sum += b.hashCounter(index)
	}
	return sum
}

// HashRow implements writeback.Hasher.
func (b *supplyBlock) HashRow() uint64 { return digest.HashPair(uint64(b.id), b.checksum) }
