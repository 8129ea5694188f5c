package market

import (
	"encoding/hex"
	"testing"

	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

const storedBookCount = 200

func (f *fixture) placeSellOrder(commodity uint32) {
	c := newPlacement(seller, sell, 10, int64(commodity))
	c.Order.Commodity = commodity
	f.runCommand(c)
}

// newFixtureWithStoredBooks returns a fixture with storedBookCount books, each in a slot with an account's row.
func newFixtureWithStoredBooks(t *testing.T) *fixture {
	f := newFixture(t)
	for commodity := uint32(1); commodity <= storedBookCount; commodity++ {
		f.placeSellOrder(commodity)
		f.rows.Set(appendBookID(rows.AppendPrefix(nil, command.BookSlot(commodity), rows.FirstEconomyTable), command.BookID(commodity)), nil)
	}
	f.restartMarket()
	return f
}

type countingReader struct {
	rows.Reader
	seekCount int
}

func (r *countingReader) Get(key, buffer []byte) ([]byte, bool) {
	r.seekCount++
	return r.Reader.Get(key, buffer)
}

func (r *countingReader) Scan(lower, upper []byte, visit func(key, value []byte) bool) {
	r.seekCount++
	r.Reader.Scan(lower, upper, visit)
}

func TestOpenSeeksTwice(t *testing.T) {
	reader := &countingReader{Reader: newFixtureWithStoredBooks(t).rows}
	requireEqual(t, "book count", openMarket(t, Config{Rows: reader, Slots: allSlots}).books.Len(), storedBookCount)
	requireEqual(t, "seek count", reader.seekCount, 2)
}

func TestLayoutVersion2Opens(t *testing.T) {
	memory := rows.NewMemory()
	decode := func(text string) []byte {
		decoded, err := hex.DecodeString(text)
		requireEqual(t, "decoding error", err, nil)
		return decoded
	}
	for key, value := range map[string]string{
		"20d72100000022010000000000000001": "010000000000000001020a2200",
		"ffff20":                           "02",
		"ffff2000000022":                   "010001010000000000",
	} {
		memory.Set(decode(key), decode(value))
	}
	memory.Commit()
	f := newFixture(t)
	f.placeSellOrder(ore)
	expected := f.readBook(seller)
	f.Market = openMarket(t, Config{Rows: memory, Slots: allSlots})
	requireEqual(t, "book", f.readBook(seller), expected)
}
