package economy

import (
	"fmt"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

// storedRow is a row that can be read back from what its AppendValue wrote after formatVersion.
type storedRow interface {
	AppendKey(buffer []byte) []byte
	readValue(reader *codec.Reader)
}

// decodeValue checks the format version of value, and passes the rest of it to read.
func decodeValue(value []byte, read func(*codec.Reader)) error {
	reader := codec.NewReader(value)
	if version := reader.Byte(); version != formatVersion {
		return fmt.Errorf("format version %d, expected %d", version, formatVersion)
	}
	if read(&reader); reader.Len() != 0 {
		reader.Fail()
	}
	return reader.Err()
}

// loadRow fills row from reader, and leaves it unchanged if it is not stored.
func loadRow(reader rows.Reader, row storedRow) (found bool, err error) {
	key := row.AppendKey(make([]byte, 0, 16))
	value, found := reader.Get(key, nil)
	if !found {
		return false, nil
	}
	if err := decodeValue(value, row.readValue); err != nil {
		return true, fmt.Errorf("row %x: %w", key, err)
	}
	return true, nil
}

// mustLoadRow is loadRow during execution, where a replica with a corrupt row cannot continue.
func mustLoadRow(reader rows.Reader, row storedRow) (found bool) {
	found, err := loadRow(reader, row)
	if err != nil {
		panicCorrupt(err)
	}
	return found
}

// scanTable calls visit for each row of table in slot, with the part of its key after the table.
func scanTable(reader rows.Reader, slot command.Slot, table rows.Table, visit func(suffix, value []byte) error) error {
	return scanSlots(reader, command.SlotRange{First: slot, Last: slot}, table, visit)
}

// scanSlots is scanTable for a range of slots. It skips the other tables' rows in one scan, because
// opening a scan for each of 16,384 slots takes about a second.
func scanSlots(reader rows.Reader, slots command.SlotRange, table rows.Table, visit func(suffix, value []byte) error) (err error) {
	prefix := rows.AppendPrefix(nil, slots.First, table)
	reader.Scan(prefix, rows.AppendPrefix(nil, slots.Last, table+1), func(key, value []byte) bool {
		if rows.Table(key[len(prefix)-1]) != table {
			return true
		}
		if err = visit(key[len(prefix):], value); err != nil {
			err = fmt.Errorf("row %x: %w", key, err)
		}
		return err == nil
	})
	return err
}
