package market

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
	"github.com/dovetailforge/meridian/internal/ledger/uint128"
)

// BookTotals is what one book's rows hold. Money is in command.MarketCurrency, and quantities are
// units of the item type Commodity.
type BookTotals struct {
	Commodity      uint32
	OpenOrderCount int
	// EscrowMoney and EscrowQuantity belong to resting orders. They exclude the payables.
	EscrowMoney, EscrowQuantity   *big.Int
	PayableMoney, PayableQuantity *big.Int
	BurnedFees                    *big.Int
}

// ScanRows sums the stored rows of each book in slots, for an audit. It may run on any goroutine.
func ScanRows(reader rows.Reader, slots command.SlotRange, visit func(BookTotals)) error {
	headers, _, err := scanHeaders(reader)
	if err != nil {
		return err
	}
	for _, header := range headers {
		if !slots.Contains(header.id.Slot()) {
			continue
		}
		var escrowMoney, escrowGoods uint128.Total
		payableMoney, payableGoods := new(big.Int), new(big.Int)
		err := scanContents(reader, &header.bookHeader, contentsVisitor{
			visitOrder: func(_ uint64, terms orderTerms) {
				money, goods := terms.getEscrow()
				escrowMoney.Add(money)
				escrowGoods.Add(goods)
			},
			visitPayable: func(_, _ uint64, stored payable, deliveries []delivery) {
				payableMoney.Add(payableMoney, stored.money.Big())
				payableGoods.Add(payableGoods, stored.goods.Big())
				for _, owed := range deliveries {
					payableGoods.Add(payableGoods, owed.goods.Big())
				}
			},
			visitReport: func(uint64, uint64, command.OrderReport, []byte) {},
			visitCandle: func(candle) {},
		})
		if err != nil {
			return err
		}
		visit(BookTotals{
			Commodity: header.id.Commodity(), OpenOrderCount: header.openOrderCount, EscrowMoney: escrowMoney.Big(),
			EscrowQuantity: escrowGoods.Big(), PayableMoney: payableMoney, PayableQuantity: payableGoods,
			BurnedFees: header.burnedFees.Big(),
		})
	}
	return nil
}

// ScanOrders passes the stored resting orders of the books in slots to visit, in the order of their keys. It may run on any goroutine.
func ScanOrders(reader rows.Reader, slots command.SlotRange, visit func(*meridianv1.OrderRow)) error {
	headers, _, err := scanHeaders(reader)
	slices.SortFunc(headers, func(left, right storedHeader) int {
		return bytes.Compare(appendRowKey(nil, left.id, 0, 0), appendRowKey(nil, right.id, 0, 0))
	})
	for _, header := range headers {
		if err != nil || header.openOrderCount == 0 || !slots.Contains(header.id.Slot()) {
			continue
		}
		reader.Scan(appendRowKey(nil, header.id, orderRow, 0), appendRowKey(nil, header.id, orderRow+1, 0), func(key, value []byte) bool {
			row := codec.NewReader(value)
			terms := readOrderTerms(&row)
			if err = checkEndOfRow(key, &row); err == nil && terms.quantity != 0 {
				visit(&meridianv1.OrderRow{
					Account: terms.account, Id: terms.id, Market: header.id.Market(), Commodity: header.id.Commodity(), Side: terms.side, Price: terms.price,
					RemainingQuantity: terms.quantity, ExpireTime: terms.expireTime,
				})
			}
			return err == nil
		})
	}
	return err
}

// scanHeaders returns the headers of all stored books, which may include some of other shards. hasLayoutRow is false
// before the first checkpoint.
func scanHeaders(reader rows.Reader) (headers []storedHeader, hasLayoutRow bool, err error) {
	layout, found := reader.Get(layoutKey, nil)
	if !found {
		return nil, false, nil
	}
	if len(layout) != 1 || layout[0] != layoutVersion {
		return nil, false, fmt.Errorf("the market's rows have layout version %x, expected %d", layout, layoutVersion)
	}
	reader.Scan(appendHeaderKey(nil, 0), rows.AppendPrefix(nil, rows.ShardSlot, headerTable+1), func(key, value []byte) bool {
		var header storedHeader
		header, err = decodeHeader(key, value)
		headers = append(headers, header)
		return err == nil
	})
	return headers, true, err
}

// contentsVisitor receives a book's orders, payables and reports in sequence order, and its candles in ring order.
type contentsVisitor struct {
	visitOrder   func(sequence uint64, terms orderTerms)
	visitPayable func(sequence, account uint64, stored payable, deliveries []delivery)
	visitReport  func(sequence, account uint64, stored command.OrderReport, metadata []byte)
	visitCandle  func(stored candle)
}

// scanContents decodes the rows of a book, and checks their numbers against header.
func scanContents(reader rows.Reader, header *bookHeader, visitor contentsVisitor) (err error) {
	var openOrderCount int
	var payableCount int32
	var candleCount uint64
	lower, upper := appendRowKey(nil, header.id, 0, 0), append(appendRowKey(nil, header.id, math.MaxUint8, math.MaxUint64), 0)
	reader.Scan(lower, upper, func(key, value []byte) bool {
		if len(key) != len(lower) {
			err = newRowError(key)
			return false
		}
		suffix := key[len(key)-rowSuffixBytes:]
		number, row := binary.BigEndian.Uint64(suffix[1:]), codec.NewReader(value)
		switch rowKind(suffix[0]) {
		case orderRow:
			terms := readOrderTerms(&row)
			if !command.IsKnownSide(terms.side) {
				row.Fail()
				break
			}
			visitor.visitOrder(number, terms)
			if terms.quantity != 0 {
				openOrderCount++
			}
		case payableRow:
			account, stored := readPayable(&row)
			visitor.visitPayable(number, account, stored, readDeliveries(&row))
			payableCount++
		case reportRow:
			account := row.Uint()
			stored, metadata := command.ReadOrderReport(&row)
			visitor.visitReport(number, account, stored, metadata)
		case candleRow:
			visitor.visitCandle(readCandle(&row))
			candleCount++
		default:
			row.Fail()
		}
		err = checkEndOfRow(key, &row)
		return err == nil
	})
	expectedCandleCount := min(header.candleCount, command.MaxCandleCount)
	if err == nil && (openOrderCount != header.openOrderCount || payableCount != header.payableCount || candleCount != expectedCandleCount) {
		err = fmt.Errorf("the book of %v has rows for %d open orders, %d payables and %d candles, expected %d, %d and %d: %w", header.id,
			openOrderCount, payableCount, candleCount, header.openOrderCount, header.payableCount, expectedCandleCount, codec.ErrMalformed)
	}
	return err
}
