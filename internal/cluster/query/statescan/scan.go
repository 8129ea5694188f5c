// Package statescan reads a shard's accounts and orders as of a timestamp after one of its checkpoints. It holds nothing that an
// action needs: it corrects the rows of the checkpoint with the history. See journal/design/state-export.md.
package statescan

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy"
	"github.com/dovetailforge/meridian/internal/ledger/market"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

const (
	// A page ends at the stored row that takes it to maxPageBytes, in which each row counts as rowBytes plus its attributes.
	maxPageBytes = 1 << 20
	rowBytes     = 48
)

// A cursor has the scan's ClosedTimestamp, and then one of these bytes. An empty cursor is the start of phaseAccounts.
const (
	// phaseAccounts and phaseOrders are followed by the next key, and phaseChanges by the index of the next changed row.
	phaseAccounts byte = iota
	phaseOrders
	phaseChanges
)

// Scan is the state of one shard's part of an export. It is safe for concurrent use.
type Scan struct {
	Rows  rows.Reader
	Slots command.SlotRange
	// The checkpoint has every transaction up to ClosedTimestamp, and of the later ones those in Included, which end at Clock.
	ClosedTimestamp, Clock int64
	Included               map[history.Position]bool

	mutex sync.Mutex
	// changes is nil until the first page.
	changes     changeTable
	changedKeys []rowKey
}

// RecordReader calls visit, in any order, with the effects on the scan's slots from after its ClosedTimestamp up to the cut.
type RecordReader func(visit func(*meridianv1.TransactionRecord)) error

// ReadPage returns the rows from cursor on, and the next cursor, which is empty at the end. It calls readRecords until that has succeeded once.
// It returns ErrScanLost for the cursor of an earlier leader's scan, whose pages have left other rows to their last phase.
func (s *Scan) ReadPage(cursor []byte, readRecords RecordReader) (batch *meridianv1.StateBatch, next []byte, err error) {
	prefix := binary.BigEndian.AppendUint64(nil, uint64(s.ClosedTimestamp))
	position, isOwn := bytes.CutPrefix(cursor, prefix)
	if len(cursor) > 0 && !isOwn {
		return nil, nil, ErrScanLost
	}
	if batch, next, err = s.readPageAt(position, readRecords); len(next) > 0 {
		next = append(prefix, next...)
	}
	return batch, next, err
}

// readPageAt is ReadPage for cursors without their timestamp.
func (s *Scan) readPageAt(cursor []byte, readRecords RecordReader) (batch *meridianv1.StateBatch, next []byte, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.changes == nil {
		if err := s.readChanges(readRecords); err != nil {
			return nil, nil, err
		}
	}
	if len(cursor) == 0 {
		cursor = []byte{phaseAccounts}
	}
	p := &page{Reader: s.Rows, changes: s.changes, firstKey: cursor[1:], batch: &meridianv1.StateBatch{}}
	switch cursor[0] {
	case phaseAccounts:
		err = economy.ScanRows(p, s.Slots, p.newAccountVisitor())
	case phaseOrders:
		err = market.ScanOrders(p, s.Slots, func(order *meridianv1.OrderRow) {
			p.addStoredRow(rowKey{kindOrder, order.Account, order.Id}, row{
				amount: order.RemainingQuantity, asset: order.Commodity, market: order.Market, side: order.Side, price: order.Price, expireTime: order.ExpireTime,
			})
		})
	case phaseChanges:
		return p.batch, s.addChangedRows(p), nil
	default:
		err = errors.New("the cursor of the scan is malformed")
	}
	if p.nextKey == nil {
		return p.batch, []byte{cursor[0] + 1}, err
	}
	return p.batch, append([]byte{cursor[0]}, p.nextKey...), err
}

func (s *Scan) readChanges(readRecords RecordReader) error {
	var records []*meridianv1.TransactionRecord
	if err := readRecords(func(record *meridianv1.TransactionRecord) { records = append(records, record.CloneVT()) }); err != nil {
		return err
	}
	slices.SortStableFunc(records, func(left, right *meridianv1.TransactionRecord) int {
		return history.GetPosition(left).Compare(history.GetPosition(right))
	})
	s.changes = changeTable{}
	for _, record := range records {
		sign := int64(1)
		if s.Included[history.GetPosition(record)] {
			sign = 0
		}
		for _, added := range record.Effects {
			s.changes.addEffect(added, sign)
		}
	}
	s.changedKeys = s.changes.listKeys()
	return nil
}

// addChangedRows follows the other phases, which have given each change its stored rows.
func (s *Scan) addChangedRows(p *page) (next []byte) {
	index, _ := binary.Uvarint(p.firstKey)
	for ; index < uint64(len(s.changedKeys)); index++ {
		if p.sizeBytes >= maxPageBytes {
			return binary.AppendUvarint([]byte{phaseChanges}, index)
		}
		p.addRow(s.changedKeys[index], s.changes[s.changedKeys[index]].computeRow())
	}
	return nil
}

// page is a rows.Reader whose scans of the slots' rows start at firstKey, and end once batch is full.
type page struct {
	rows.Reader
	changes           changeTable
	firstKey, nextKey []byte
	batch             *meridianv1.StateBatch
	sizeBytes         int
}

// Scan implements rows.Reader. The calls for the slots' rows must come in the order of the keys.
func (p *page) Scan(lower, upper []byte, visit func(key, value []byte) bool) {
	if command.Slot(binary.BigEndian.Uint16(lower)) == rows.ShardSlot {
		p.Reader.Scan(lower, upper, visit)
		return
	}
	if bytes.Compare(lower, p.firstKey) < 0 {
		lower = p.firstKey
	}
	if p.nextKey != nil || bytes.Compare(lower, upper) >= 0 {
		return
	}
	p.Reader.Scan(lower, upper, func(key, value []byte) bool {
		// Each stored row counts, so that a page of rows without output ends too.
		if p.sizeBytes++; p.sizeBytes > maxPageBytes {
			p.nextKey = bytes.Clone(key)
			return false
		}
		return visit(key, value)
	})
}

func (p *page) newAccountVisitor() economy.Visitor {
	return economy.Visitor{
		Wallet: func(account uint64, currency uint32, balance int64) {
			p.addStoredRow(rowKey{kindWallet, account, uint64(currency)}, row{amount: balance})
		},
		Item: func(account uint64, item economy.Item) {
			p.addStoredRow(rowKey{kindItem, account, item.ID}, row{
				amount: item.Quantity, asset: item.Type, container: item.Container, version: item.Version, attributes: item.Attributes,
			})
		},
		Claim: func(account, key, holder uint64) {
			p.addStoredRow(rowKey{kindClaim, account, key}, row{amount: 1, container: holder})
		},
		Frozen: func(account uint64) { p.addStoredRow(rowKey{kindFrozen, account, 0}, row{amount: 1}) },
	}
}

func (p *page) addStoredRow(key rowKey, stored row) {
	if changed := p.changes[key]; changed != nil {
		changed.addStoredRow(stored)
	} else {
		p.addRow(key, stored)
	}
}

func (p *page) addRow(key rowKey, r row) {
	if r.amount == 0 {
		return
	}
	p.sizeBytes += rowBytes + len(r.attributes)
	switch batch := p.batch; key.kind {
	case kindWallet:
		batch.Wallets = append(batch.Wallets, &meridianv1.WalletRow{Account: key.account, Currency: uint32(key.id), Balance: r.amount})
	case kindItem:
		batch.Items = append(batch.Items, &meridianv1.ItemRow{
			Account: key.account, Id: key.id, Type: r.asset, Quantity: r.amount, ContainerId: r.container, Version: r.version, Attributes: bytes.Clone(r.attributes),
		})
	case kindOrder:
		batch.Orders = append(batch.Orders, &meridianv1.OrderRow{
			Account: key.account, Id: key.id, Market: r.market, Commodity: r.asset, Side: r.side, Price: r.price, RemainingQuantity: r.amount, ExpireTime: r.expireTime,
		})
	case kindClaim:
		batch.Claims = append(batch.Claims, &meridianv1.ClaimRow{Account: key.account, Key: key.id, Holder: r.container})
	case kindFrozen:
		batch.FrozenAccounts = append(batch.FrozenAccounts, key.account)
	}
}
