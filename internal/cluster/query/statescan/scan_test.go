package statescan

import (
	"errors"
	"math"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

func newRecord(timestamp int64, effect *meridianv1.Effect) *meridianv1.TransactionRecord {
	effect.Account, effect.ItemId, effect.ItemType = 7, 1, 3
	return &meridianv1.TransactionRecord{Timestamp: timestamp, TransactionId: 1, Effects: []*meridianv1.Effect{effect}}
}

// The checkpoint has the later deposit and the item's return, but neither the earlier deposit nor the item's departure.
func TestCheckpointWithLaterTransactionsOnlyIsCorrected(t *testing.T) {
	records := []*meridianv1.TransactionRecord{
		newRecord(40, &meridianv1.Effect{Type: meridianv1.EffectType_EFFECT_TYPE_MONEY_RECEIVED, Currency: 1, Amount: 20}),
		newRecord(30, &meridianv1.Effect{Type: meridianv1.EffectType_EFFECT_TYPE_ITEM_RECEIVED, Quantity: 4, ContainerId: 9, Version: 4}),
		newRecord(20, &meridianv1.Effect{Type: meridianv1.EffectType_EFFECT_TYPE_MONEY_RECEIVED, Currency: 1, Amount: 300}),
		newRecord(10, &meridianv1.Effect{Type: meridianv1.EffectType_EFFECT_TYPE_ITEM_SENT, Quantity: 5, Version: 2}),
	}
	scan := &Scan{Included: map[history.Position]bool{history.GetPosition(records[0]): true, history.GetPosition(records[1]): true}}
	err := scan.readChanges(func(visit func(*meridianv1.TransactionRecord)) error {
		for _, record := range records {
			visit(record)
		}
		return nil
	})
	p := &page{changes: scan.changes, batch: &meridianv1.StateBatch{}}
	for range 2 { // A page is read again after a lost reply.
		p.addStoredRow(rowKey{kindWallet, 7, 1}, row{amount: 21})
		p.addStoredRow(rowKey{kindItem, 7, 1}, row{amount: 4, asset: 3, container: 9, version: 4})
		p.addStoredRow(rowKey{kindItem, 7, 1}, row{amount: 5, asset: 3, version: 1})
	}
	scan.addChangedRows(p)
	expected := &meridianv1.StateBatch{
		Wallets: []*meridianv1.WalletRow{{Account: 7, Currency: 1, Balance: 321}},
		Items:   []*meridianv1.ItemRow{{Account: 7, Id: 1, Type: 3, Quantity: 4, ContainerId: 9, Version: 4}},
	}
	if err != nil || !p.batch.EqualVT(expected) {
		t.Errorf("the rows are %v (error %v), expected %v", p.batch, err, expected)
	}
}

func TestTableReleasesRowsOnlyAfterTheirLastUse(t *testing.T) {
	var table Table
	releaseCount := 0
	for id := range uint64(maxScanCount + 1) {
		if err := table.AddScan(id, &Scan{}, 0, func() { releaseCount++ }); (err != nil) != (id == maxScanCount) {
			t.Fatalf("scan %d: error %v", id, err)
		}
	}
	_ = table.UseScan(0, time.Second, func(*Scan) error {
		if table.RemoveIdleScans(math.MaxInt64); releaseCount != maxScanCount {
			t.Errorf("%d scans are released during a page, expected all %d others", releaseCount, maxScanCount)
		}
		return nil
	})
	if err := table.UseScan(0, 0, nil); !errors.Is(err, ErrScanLost) || releaseCount != maxScanCount+1 {
		t.Errorf("error %v after %d releases, expected ErrScanLost after %d", err, releaseCount, maxScanCount+1)
	}
}

func TestScanRefusesTheCursorOfAnotherCheckpoint(t *testing.T) {
	readNoRecords := func(func(*meridianv1.TransactionRecord)) error { return nil }
	first, second := &Scan{Rows: rows.NewMemory(), ClosedTimestamp: 10}, &Scan{Rows: rows.NewMemory(), ClosedTimestamp: 20}
	_, cursor, _ := first.ReadPage(nil, readNoRecords)
	if _, _, err := first.ReadPage(cursor, readNoRecords); err != nil || len(cursor) == 0 {
		t.Fatalf("the scan returned %v for its own cursor %x", err, cursor)
	}
	if _, _, err := second.ReadPage(cursor, readNoRecords); !errors.Is(err, ErrScanLost) {
		t.Errorf("the other scan returned %v, expected ErrScanLost", err)
	}
}
