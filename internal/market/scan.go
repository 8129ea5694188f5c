package market

import (
	"encoding/binary"
	"fmt"
	"math/big"

	"github.com/dovetailforge/meridian/internal/codec"
	"github.com/dovetailforge/meridian/internal/command"
	"github.com/dovetailforge/meridian/internal/rows"
	"github.com/dovetailforge/meridian/internal/uint128"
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
	headers, err := scanHeaders(reader, slots)
	if err != nil {
		return err
	}
	for _, header := range headers {
		var escrowMoney, escrowGoods uint128.Total
		payableMoney, payableGoods := new(big.Int), new(big.Int)
		err := scanContents(reader, &header, contentsVisitor{
			visitOrder: func(_ uint64, terms orderTerms) {
				money, goods := terms.getEscrow()
				escrowMoney.Add(money)
				escrowGoods.Add(goods)
			},
			visitPayable: func(_, _ uint64, stored payable) {
				payableMoney.Add(payableMoney, stored.money.Big())
				payableGoods.Add(payableGoods, stored.goods.Big())
			},
			visitCandle: func(candle) {},
		})
		if err != nil {
			return err
		}
		visit(BookTotals{
			Commodity: header.commodity, OpenOrderCount: header.openOrderCount, EscrowMoney: escrowMoney.Big(),
			EscrowQuantity: escrowGoods.Big(), PayableMoney: payableMoney, PayableQuantity: payableGoods,
			BurnedFees: header.burnedFees.Big(),
		})
	}
	return nil
}

// scanHeaders returns the headers of the books in slots. The first row of another table tells it which
// slot to seek next, so it seeks at most once for each slot and skips empty ones.
func scanHeaders(reader rows.Reader, slots command.SlotRange) (headers []bookHeader, err error) {
	upper := rows.AppendPrefix(nil, slots.Last, headerTable+1)
	for nextSlot := slots.First; nextSlot <= slots.Last && err == nil; {
		lower := rows.AppendPrefix(nil, nextSlot, headerTable)
		nextSlot = slots.Last + 1
		reader.Scan(lower, upper, func(key, value []byte) bool {
			if table := rows.Table(key[tableOffset]); table != headerTable {
				if nextSlot = command.Slot(binary.BigEndian.Uint16(key)); table > headerTable {
					nextSlot++
				}
				return false
			}
			var header bookHeader
			header, err = decodeHeader(key, value)
			headers = append(headers, header)
			return err == nil
		})
	}
	return headers, err
}

// contentsVisitor receives a book's orders and payables in sequence order, and its candles in ring order.
type contentsVisitor struct {
	visitOrder   func(sequence uint64, terms orderTerms)
	visitPayable func(sequence, account uint64, stored payable)
	visitCandle  func(stored candle)
}

// scanContents decodes the rows of a book, and checks their numbers against header.
func scanContents(reader rows.Reader, header *bookHeader, visitor contentsVisitor) (err error) {
	var openOrderCount, payableCount int
	var candleCount uint64
	lower, upper := appendRowKey(nil, header.commodity, orderRow, 0), appendRowKey(nil, header.commodity, rowKindLimit, 0)
	reader.Scan(lower, upper, func(key, value []byte) bool {
		if len(key) != rowKeyLength {
			err = newRowError(key)
			return false
		}
		number, row := binary.BigEndian.Uint64(key[numberOffset:]), codec.NewReader(value)
		switch rowKind(key[kindOffset]) {
		case orderRow:
			terms := readOrderTerms(&row)
			visitor.visitOrder(number, terms)
			if terms.quantity != 0 {
				openOrderCount++
			}
		case payableRow:
			account, stored := readPayable(&row)
			visitor.visitPayable(number, account, stored)
			payableCount++
		default:
			visitor.visitCandle(readCandle(&row))
			candleCount++
		}
		err = checkEndOfRow(key, &row)
		return err == nil
	})
	expectedCandleCount := min(header.candleCount, command.MaxCandleCount)
	if err == nil && (openOrderCount != header.openOrderCount || payableCount != header.payableCount || candleCount != expectedCandleCount) {
		err = fmt.Errorf("book %d has rows for %d open orders, %d payables and %d candles, expected %d, %d and %d: %w", header.commodity,
			openOrderCount, payableCount, candleCount, header.openOrderCount, header.payableCount, expectedCandleCount, codec.ErrMalformed)
	}
	return err
}
