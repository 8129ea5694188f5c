package market

import (
	"encoding/binary"
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
	"github.com/dovetailforge/meridian/internal/ledger/uint128"
)

// The keys of a global book, with big-endian integers, are
//
//	rows.ShardSlot, headerTable, commodity
//	slot, contentsTable, commodity, rowKind, number
//
// where number is the sequence number of an order, payable or report, or the ring index of a candle. The header
// starts with the format version of all the book's rows. The store provides the checksums. A regional book has
// its market after the commodity, regionalContentsTable for contentsTable, and its bestPrices after the format version.
//
// The headers are adjacent, so that Open reads few blocks. Both halves of a split keep all of them, and ignore
// those of the other's slots.
const (
	formatVersion = 1
	layoutVersion = 2

	headerTable           = rows.FirstMarketTable
	contentsTable         = rows.FirstMarketTable + 1
	regionalContentsTable = rows.FirstMarketTable + 2

	commodityOffset = 3
	marketOffset    = 7
	// rowSuffixBytes is the length of rowKind and number.
	rowSuffixBytes = 9
)

type rowKind byte

const (
	orderRow   rowKind = 1
	payableRow rowKind = 2
	candleRow  rowKind = 3
	reportRow  rowKind = 4
)

// layoutKey precedes the headers, and holds layoutVersion. Every checkpoint has it.
var layoutKey = rows.AppendPrefix(nil, rows.ShardSlot, headerTable)

func appendBookID(key []byte, id command.BookID) []byte {
	if key = binary.BigEndian.AppendUint32(key, id.Commodity()); id.Market() == 0 {
		return key
	}
	return binary.BigEndian.AppendUint32(key, id.Market())
}

func appendHeaderKey(key []byte, id command.BookID) []byte {
	return appendBookID(append(key, layoutKey...), id)
}

func appendRowKey(key []byte, id command.BookID, kind rowKind, number uint64) []byte {
	table := contentsTable
	if id.Market() != 0 {
		table = regionalContentsTable
	}
	return binary.BigEndian.AppendUint64(append(appendBookID(rows.AppendPrefix(key, id.Slot(), table), id), byte(kind)), number)
}

func appendVarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = codec.AppendUint(buffer, value)
	}
	return buffer
}

// storedHeader is the header row of a book. Only a regional book has prices.
type storedHeader struct {
	bookHeader
	prices bestPrices
}

func (b *book) appendHeader(buffer []byte) []byte {
	h := &b.bookHeader
	if buffer = append(buffer, formatVersion); h.id.Market() != 0 {
		prices := b.computeBestPrices()
		buffer = prices.ask.append(prices.bid.append(buffer))
	}
	buffer = codec.AppendBool(buffer, h.isHalted)
	buffer = appendVarints(buffer, h.lastSequence, uint64(h.openOrderCount), uint64(h.payableCount), uint64(h.nextExpireTime), h.candleCount)
	// A header of the first release ends after burnedFees.
	if buffer = h.burnedFees.Append(buffer); h.isChecked || h.fees != nil {
		buffer = codec.AppendBool(buffer, h.isChecked)
	}
	if h.fees != nil {
		buffer = appendVarints(buffer, uint64(h.fees.SaleRatePpm), uint64(h.fees.BrokerRatePpm), h.fees.Recipient)
	}
	return buffer
}

func decodeHeader(key, value []byte) (header storedHeader, err error) {
	reader := codec.NewReader(value)
	if version := reader.Byte(); version != formatVersion {
		return header, fmt.Errorf("market row %x has format version %d, expected %d", key, version, formatVersion)
	}
	var market uint32
	if len(key) == marketOffset+4 {
		market, header.prices = binary.BigEndian.Uint32(key[marketOffset:]), bestPrices{readBestLevel(&reader), readBestLevel(&reader)}
	}
	if market == 0 && len(key) != marketOffset {
		return header, newRowError(key)
	}
	header.bookHeader = bookHeader{
		id: command.MakeBookID(market, binary.BigEndian.Uint32(key[commodityOffset:])), isHalted: reader.Bool(), lastSequence: reader.Uint(),
		openOrderCount: int(reader.Uint()), payableCount: int32(reader.Uint()), nextExpireTime: int64(reader.Uint()),
		candleCount: reader.Uint(), burnedFees: uint128.ReadTotal(&reader),
	}
	header.isChecked = reader.Len() > 0 && reader.Bool()
	if reader.Len() > 0 {
		header.fees = &meridianv1.BookFees{SaleRatePpm: uint32(reader.Uint()), BrokerRatePpm: uint32(reader.Uint()), Recipient: reader.Uint()}
	}
	return header, checkEndOfRow(key, &reader)
}

func (t *orderTerms) append(buffer []byte) []byte {
	buffer = appendVarints(codec.AppendFixed64(buffer, t.id), t.account, uint64(t.side), uint64(t.price), uint64(t.quantity), uint64(t.expireTime))
	if t.prepaidFee != 0 || t.details != nil {
		buffer = codec.AppendUint(buffer, uint64(t.prepaidFee))
	}
	if t.details != nil {
		buffer = codec.AppendBytes(codec.AppendUint(buffer, t.details.container), t.details.metadata)
	}
	return buffer
}

func readOrderTerms(reader *codec.Reader) orderTerms {
	terms := orderTerms{
		id: reader.Fixed64(), account: reader.Uint(), side: meridianv1.Side(reader.Uint()),
		price: int64(reader.Uint()), quantity: int64(reader.Uint()), expireTime: int64(reader.Uint()),
	}
	if reader.Len() > 0 {
		terms.prepaidFee = uint32(reader.Uint())
	}
	if reader.Len() > 0 {
		terms.details = newOrderDetails(reader.Uint(), reader.Bytes())
	}
	return terms
}

func (p *payable) append(buffer []byte, account uint64, deliveries []delivery) []byte {
	buffer = p.goods.Append(p.money.Append(codec.AppendUint(buffer, account)))
	buffer = codec.AppendBool(codec.AppendUint(buffer, uint64(p.markerCount)), p.isSetAside)
	for _, owed := range deliveries {
		buffer = owed.goods.Append(codec.AppendUint(buffer, owed.container))
	}
	return buffer
}

func readPayable(reader *codec.Reader) (account uint64, stored payable) {
	return reader.Uint(), payable{money: uint128.ReadTotal(reader), goods: uint128.ReadTotal(reader), markerCount: uint32(reader.Uint()), isSetAside: reader.Bool()}
}

// readDeliveries reads the rest of a payable's row.
func readDeliveries(reader *codec.Reader) (deliveries []delivery) {
	for reader.Len() > 0 && reader.Err() == nil {
		deliveries = append(deliveries, delivery{container: reader.Uint(), goods: uint128.ReadTotal(reader)})
	}
	return deliveries
}

func (c *candle) append(buffer []byte) []byte {
	return appendVarints(buffer, uint64(c.startTime), uint64(c.open), uint64(c.high), uint64(c.low), uint64(c.close), uint64(c.volume))
}

func readCandle(reader *codec.Reader) candle {
	return candle{
		startTime: int64(reader.Uint()), open: int64(reader.Uint()), high: int64(reader.Uint()),
		low: int64(reader.Uint()), close: int64(reader.Uint()), volume: int64(reader.Uint()),
	}
}

func newRowError(key []byte) error { return fmt.Errorf("market row %x: %w", key, codec.ErrMalformed) }

func checkEndOfRow(key []byte, reader *codec.Reader) error {
	if reader.Err() != nil || reader.Len() != 0 {
		return newRowError(key)
	}
	return nil
}
