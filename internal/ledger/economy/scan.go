package economy

import (
	"encoding/binary"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy/paged"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

const accountIDBytes = 8

// Visitor receives the stored state from ScanRows. A nil function is skipped.
type Visitor struct {
	// Wallet receives each wallet with a nonzero balance.
	Wallet func(account uint64, currency uint32, balance int64)
	// Item receives each item. The items always equal the sum of the applied effects, so an item that came
	// back before its departure was applied appears twice, once without its container and attributes.
	// item.Attributes is valid only during the call.
	Item func(account uint64, item Item)
	// Claim receives each claim with a holder, and Frozen each frozen account.
	Claim  func(account, key, holder uint64)
	Frozen func(account uint64)
	Supply func(Supply)
	Digest func(ItemDigest)
}

// ScanRows streams the accounts of slots from a snapshot, each account's rows together, and then the
// shard's supply counters and item digest. It is safe on any goroutine.
func ScanRows(reader rows.Reader, slots command.SlotRange, visitor Visitor) error {
	if visitor.Wallet == nil {
		visitor.Wallet = func(uint64, uint32, int64) {}
	}
	if visitor.Item == nil {
		visitor.Item = func(uint64, Item) {}
	}
	stored := account{new(accountState), &Economy{pages: paged.NewStore(reader)}}
	visitRow := func(keySuffix, value []byte) error { return visitor.visitAccountRow(stored, keySuffix, value) }
	if err := scanSlots(reader, slots, accountTable, visitRow); err != nil {
		return err
	}
	if visitor.Supply != nil {
		if err := scanSupplyBlocks(reader, func(block *supplyBlock) { block.visitCounters(visitor.Supply) }); err != nil {
			return err
		}
	}
	var digest digestRow
	_, err := loadRow(reader, &digest)
	if err == nil && visitor.Digest != nil {
		visitor.Digest(digest.ItemDigest)
	}
	return err
}

// visitAccountRow visits the row of an account or of one of its pages, which it decodes into stored.
func (v *Visitor) visitAccountRow(stored account, keySuffix, value []byte) error {
	if len(keySuffix) < accountIDBytes {
		return codec.ErrMalformed
	}
	stored.initialize(binary.BigEndian.Uint64(keySuffix))
	defer stored.evictTrees()
	var err error
	switch {
	case len(keySuffix) == accountIDBytes:
		err = decodeValue(value, stored.readValue)
	case keySuffix[accountIDBytes] == itemPageTag:
		err = stored.getItems().ReadPage(value)
	case keySuffix[accountIDBytes] == indexPageTag:
		err = stored.getIndex().ReadPage(value)
	default:
		err = codec.ErrMalformed
	}
	if err != nil {
		return err
	}
	if stored.isFrozen && v.Frozen != nil {
		v.Frozen(stored.id)
	}
	if stored.marketBalance != 0 {
		v.Wallet(stored.id, command.MarketCurrency, stored.marketBalance)
	}
	stored.getItems().VisitLastPage(func(cursor paged.Cursor) {
		var item Item
		item.readFrom(cursor)
		v.Item(stored.id, item)
	})
	stored.getIndex().VisitLastPage(func(cursor paged.Cursor) {
		switch entry := cursor.Record(); entry.Key.High {
		case walletKey:
			v.Wallet(stored.id, uint32(entry.Key.Low), entry.Amount)
		case claimKey:
			if v.Claim != nil {
				v.Claim(stored.id, entry.Key.Low, entry.Version)
			}
		case displacedKey:
			v.Item(stored.id, Item{ID: entry.Key.Low, Version: entry.Version, Quantity: entry.Amount, Type: entry.Type})
		}
	})
	return nil
}
