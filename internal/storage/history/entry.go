package history

import (
	"cmp"
	"math"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// Position is a point in the serial order of transactions.
type Position struct {
	Timestamp     int64
	TransactionID uint64
}

// MaxPosition follows every transaction.
var MaxPosition = Position{math.MaxInt64, math.MaxUint64}

// GetPosition returns the position of record.
func GetPosition(record *meridianv1.TransactionRecord) Position {
	return Position{record.Timestamp, record.TransactionId}
}

// Compare returns a negative number if p precedes other, 0 if they are equal, and else a positive number.
func (p Position) Compare(other Position) int {
	if p.Timestamp != other.Timestamp {
		return cmp.Compare(p.Timestamp, other.Timestamp)
	}
	return cmp.Compare(p.TransactionID, other.TransactionID)
}

// Entry is an encoded record. AppendBody makes its body and a Decoder decodes it.
type Entry struct {
	Position
	Body []byte
}

// recordAddress locates a record in a log: the number of the page in which it starts, followed by its index
// in that page. Addresses grow in append order.
type recordAddress uint64

const (
	recordIndexBits   = 6
	maxRecordsPerPage = 1<<recordIndexBits - 1
	maxAddress        = recordAddress(math.MaxInt64)
)

func makeAddress(pageNumber uint64, recordIndex int) recordAddress {
	return recordAddress(pageNumber<<recordIndexBits) + recordAddress(recordIndex)
}

func (a recordAddress) getPageNumber() uint64 { return uint64(a) >> recordIndexBits }

func (a recordAddress) getRecordIndex() int { return int(a % (1 << recordIndexBits)) }
