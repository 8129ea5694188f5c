package economy

import (
	"encoding/binary"
	"unsafe"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/memory/slab"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy/paged"
	"github.com/dovetailforge/meridian/internal/ledger/economy/writeback"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

// accountOverheadBytes is the memory of an account without records, with its map and queue entries.
const accountOverheadBytes = int64(unsafe.Sizeof(accountState{})) + 64

// The byte that follows an account's row key in the keys of its pages.
const (
	itemPageTag  = 1
	indexPageTag = 2
)

// The values of Key.High in account.index. Lower values are item IDs, in container links.
const (
	// walletKey has the currency in Low and the balance in Amount.
	walletKey = 1 << 63
	// claimKey has the claim's key in Low and its holder in Version.
	claimKey = 1<<63 + 1<<32
	// displacedKey has an item ID in Low; see account.receiveItem.
	displacedKey = 1<<63 + 2<<32
	// firstOrderKey plus the command.BookID of a global book has an order ID in Low.
	firstOrderKey = 1<<63 + 3<<32
	lastOrderKey  = firstOrderKey + 1<<32 - 1
	// contentsKey has an item ID in Low, its contents version in Version, and any exemption in Attributes.
	contentsKey = lastOrderKey + 1
	// drawLocationsKey has command.DrawLocations in Attributes.
	drawLocationsKey = contentsKey + 1
	// firstRegionalOrderKey plus the command.BookID of a regional book has an order ID in Low.
	firstRegionalOrderKey = 1<<63 + 1<<40
	lastRegionalOrderKey  = firstRegionalOrderKey + (command.MaxMarket+1)<<32 - 1
)

// account refers to a resident account of an Economy.
type account struct {
	*accountState
	economy *Economy
}

// accountState is a resident account. Its row holds the scalar fields and the last page of each tree, which
// for most accounts is everything. It fills five cache lines and has no pointer, so the garbage collector
// does not scan it.
type accountState struct {
	id    uint64
	epoch uint64
	// session holds the lease of epoch, unless it is zero (released) or revoked.
	session command.Session
	// marketBalance is the wallet of command.MarketCurrency. Other wallets are in index.
	marketBalance int64
	state         writeback.State
	isFrozen      bool
	flags         residencyFlags
	// coversAll inverts the items' marks: an item is under the lease if its mark differs from coversAll.
	coversAll bool
	// hasLinks is true once items has outgrown one page; index then has a link for each contained item.
	hasLinks         bool
	otherWalletCount uint32
	address          slab.Address

	holds accountHolds

	// nonContainers has a bit for each class of item IDs that is known to contain nothing and to have no stored
	// contents version. It is a cache that is not stored; see visitChildren.
	nonContainers    uint64
	itemCount        uint64
	coveredItemCount uint32
	// leaseChangeCount counts the grants, extensions and returns since command.EntryVersion4. It may wrap around.
	leaseChangeCount uint32
	inventoryVersion uint64
	// items has the key (item ID, container ID).
	items paged.Root
	index paged.Root
}

// modify must be called before any change to the account or its index, and modifyItems before any change to its items.
func (a account) modify() {
	if !a.state.IsOpen() {
		a.openRow()
	}
}

func (a account) openRow() {
	// A reserved plan may have held the account since getAccount.
	a.verifyScalars()
	if !a.economy.tracker.IsModified(&a.state) {
		a.selectItemPinning()
	}
	a.economy.tracker.ModifyTableRow(&a.state, a.address, a.getPinnedBytes())
}

// getPinnedBytes returns the memory that the account keeps while it is dirty.
func (a *accountState) getPinnedBytes() int64 {
	if a.flags&pinsItems == 0 {
		return accountOverheadBytes + a.index.LastPageBytes()
	}
	return accountOverheadBytes + a.items.LastPageBytes() + a.index.LastPageBytes()
}

func (a *accountState) isEmpty() bool {
	return a.marketBalance == 0 && a.epoch == 0 && a.inventoryVersion == 0 && !a.isFrozen && a.index.IsEmpty()
}

func (a account) getItems() paged.Tree {
	if a.items.IsUnloaded() {
		a.reloadItems()
	}
	return a.economy.pages.GetTree(&a.items)
}

func (a account) getIndex() paged.Tree { return a.economy.pages.GetTree(&a.index) }

// initialize makes the state that of the empty account accountID.
func (a *accountState) initialize(accountID uint64) {
	*a = accountState{id: accountID}
	var prefix paged.Prefix
	a.AppendKey(prefix[:0])
	prefix[len(prefix)-1] = itemPageTag
	a.items = paged.MakeRoot(prefix)
	prefix[len(prefix)-1] = indexPageTag
	a.index = paged.MakeRoot(prefix)
}

// evictTrees releases the memory of the account's trees, which have no dirty page.
func (a account) evictTrees() {
	a.economy.pages.GetTree(&a.items).Evict()
	a.getIndex().Evict()
}

// accountRows is the Economy as the writeback.Table of its accounts.
type accountRows Economy

// GetRow implements writeback.Table.
func (r *accountRows) GetRow(address slab.Address) (*writeback.State, writeback.Row[*paged.Store]) {
	resident := r.accounts.getState(address)
	return &resident.state, resident
}

// AppendKey implements writeback.Row.
func (a *accountState) AppendKey(buffer []byte) []byte { return appendAccountKey(buffer, a.id) }

func appendAccountKey(buffer []byte, accountID uint64) []byte {
	return binary.BigEndian.AppendUint64(rows.AppendPrefix(buffer, command.AccountSlot(accountID), accountTable), accountID)
}

// AppendValue implements writeback.Row. An empty account is not stored.
func (a *accountState) AppendValue(buffer []byte, pages *paged.Store) []byte {
	if a.isEmpty() {
		return buffer
	}
	return pages.GetTree(&a.index).Append(pages.GetTree(&a.items).Append(a.appendScalars(append(buffer, formatVersion))))
}

// appendScalars appends the stored fields other than the trees. HashRow covers the same.
func (a *accountState) appendScalars(buffer []byte) []byte {
	for _, flag := range [...]bool{a.isFrozen, a.coversAll, a.hasLinks} {
		buffer = codec.AppendBool(buffer, flag)
	}
	for _, value := range [...]uint64{
		a.epoch, a.session.Location, a.session.Incarnation, uint64(a.marketBalance),
		// leaseChangeCount takes bits that are 0 in the rows of the earlier releases.
		uint64(a.leaseChangeCount)<<32 | uint64(a.otherWalletCount),
		a.itemCount, uint64(a.coveredItemCount), a.inventoryVersion,
	} {
		buffer = codec.AppendUint(buffer, value)
	}
	return buffer
}

func (a account) readValue(reader *codec.Reader) {
	a.readScalars(reader)
	a.economy.pages.GetTree(&a.items).Read(reader)
	a.getIndex().Read(reader)
}

func (a *accountState) readScalars(reader *codec.Reader) {
	a.isFrozen, a.coversAll, a.hasLinks = reader.Bool(), reader.Bool(), reader.Bool()
	a.epoch, a.session = reader.Uint(), command.Session{Location: reader.Uint(), Incarnation: reader.Uint()}
	a.marketBalance = int64(reader.Uint())
	counts := reader.Uint()
	a.leaseChangeCount, a.otherWalletCount = uint32(counts>>32), uint32(counts)
	a.itemCount, a.coveredItemCount, a.inventoryVersion = reader.Uint(), uint32(reader.Uint()), reader.Uint()
}

// findEntry returns the position of key in the index, or that at which it would be inserted.
func (a account) findEntry(key paged.Key) (cursor paged.Cursor, found bool) {
	cursor, slot := a.getIndex().Seek(key)
	return cursor, slot != nil && slot.Key == key
}

// getEntry returns the index entry of key, or the zero record.
func (a account) getEntry(key paged.Key) paged.Record {
	if cursor, found := a.findEntry(key); found {
		return cursor.Record()
	}
	return paged.Record{}
}

// setEntry adds entry to the index, or replaces the entry with its key.
func (a account) setEntry(entry paged.Record) {
	a.modify()
	if cursor, found := a.findEntry(entry.Key); found {
		cursor.Replace(&entry)
	} else {
		cursor.Insert(&entry, false)
	}
}

// addKey adds an index entry that has no value. Its fields are those that take no stored byte.
func (a account) addKey(key paged.Key) { a.setEntry(paged.Record{Key: key, Amount: 1, Version: 1}) }

// deleteEntry removes key from the index if it is there.
func (a account) deleteEntry(key paged.Key) {
	if cursor, found := a.findEntry(key); found {
		a.modify()
		cursor.Delete()
	}
}

// visitEntries calls visit for each index entry whose Key.High is from first to last inclusive, until
// it returns false.
func (a account) visitEntries(first, last uint64, visit func(paged.Cursor) bool) {
	a.getIndex().Ascend(paged.Key{High: first}, paged.Key{High: last, Low: ^uint64(0)}, visit)
}

func (a account) getBalance(currency uint32) int64 {
	if currency == command.MarketCurrency {
		return a.marketBalance
	}
	return a.getEntry(paged.Key{High: walletKey, Low: uint64(currency)}).Amount
}

// addBalance adds delta to a wallet. Evaluation has shown that the result is from 0 to 2^63 - 1.
func (a account) addBalance(currency uint32, delta int64) {
	if delta == 0 {
		return
	}
	// The checksums come before the range, so that damaged memory has the replica rebuilt instead of stopping the node.
	a.modify()
	previous, key := a.getBalance(currency), paged.Key{High: walletKey, Low: uint64(currency)}
	balance := previous + delta
	if balance < 0 {
		a.getIndex().VerifyPage(key)
		panicInvariant("account %d: currency %d: balance %d plus %d is out of range", a.id, currency, previous, delta)
	}
	switch {
	case currency == command.MarketCurrency:
		a.marketBalance = balance
	case balance == 0:
		a.deleteEntry(key)
		a.otherWalletCount--
	default:
		a.setEntry(paged.Record{Key: key, Amount: balance, Version: 1})
		if previous == 0 {
			a.otherWalletCount++
		}
	}
}

func (a account) getClaimHolder(key uint64) uint64 {
	return a.getEntry(paged.Key{High: claimKey, Low: key}).Version
}

func (a account) setClaimHolder(key, holder uint64) {
	if holder == 0 {
		a.deleteEntry(paged.Key{High: claimKey, Low: key})
	} else {
		a.setEntry(paged.Record{Key: paged.Key{High: claimKey, Low: key}, Amount: 1, Version: holder})
	}
}
