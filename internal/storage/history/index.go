package history

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/command/effect"
)

// Index selects one of a log's indexes, each of which maps a key to the addresses of records. The
// values are stored in runs.
type Index uint8

// The indexes.
const (
	// IndexAccount has the committed records with an effect on an account, or with its result as the actor.
	IndexAccount Index = 0
	// IndexBook has the records with an effect on the book with a command.BookID.
	IndexBook Index = 1
	// IndexRelatedAccount has the committed records that list a related account.
	IndexRelatedAccount Index = 2
	// IndexItem has the records, other than imports, that create, change, move or delete an item.
	IndexItem Index = 3
	// IndexImport has the imports that create one or more of the items with the same GetImportKey.
	IndexImport Index = 4
	// indexRequest has the results and rejections, by makeRequestKey.
	indexRequest Index = 5
	// indexLate has the late records, by timestamp.
	indexLate Index = 6

	// indexCount is the number of indexes in a memtable.
	indexCount Index = 7

	// indexRequestFilter is not a tree, but the nodes of a run's filter of the keys with unorderedRequestBit.
	indexRequestFilter Index = 7
	// indexTime and indexSegment are only in archived runs. catalog.go describes their postings.
	indexTime    Index = 8
	indexSegment Index = 9

	// treeCount is the number of trees in a run, which stores them in the order of these values.
	treeCount Index = 10
)

// GetImportKey returns the key of itemID in IndexImport. 64 consecutive IDs share a key.
func GetImportKey(itemID uint64) uint64 { return itemID >> 6 }

// posting is one entry of an index. Runs order postings by ascending key, then by descending address.
type posting struct {
	key     uint64
	address recordAddress
}

func (p posting) isBefore(other posting) bool {
	return p.key < other.key || p.key == other.key && p.address > other.address
}

const (
	// A UUIDv7's key is its milliseconds followed by requestHashBits of hash, so that a new one is above
	// the keys of the runs. Any other ID's key is a hash with unorderedRequestBit set.
	requestHashBits     = 20
	unorderedRequestBit = 1 << 63
	maxOrderedTime      = unorderedRequestBit >> requestHashBits
)

func makeRequestKey(actor uint64, requestID []byte) uint64 {
	var input [8 + requestIDBytes]byte
	binary.LittleEndian.PutUint64(input[:], actor)
	if len(requestID) == requestIDBytes {
		*(*command.RequestID)(input[8:]) = command.RequestID(requestID)
	} else {
		copy(input[8:], requestID)
	}
	hash := xxh3.Hash(input[:])
	if milliseconds, isTimeOrdered := GetRequestTime(requestID); isTimeOrdered && milliseconds < maxOrderedTime {
		return uint64(milliseconds)<<requestHashBits | hash%(1<<requestHashBits)
	}
	return unorderedRequestBit | hash
}

// addAllPostings adds the postings of record to all indexes, and returns its key in indexRequest if it has one.
func (m *memtable) addAllPostings(record *meridianv1.TransactionRecord, address recordAddress, isLate bool) (requestKey uint64, hasRequest bool) {
	if hasRequest = record.Result != nil || record.Error != nil; hasRequest {
		requestKey = makeRequestKey(record.Actor, record.RequestId)
		m.addPosting(indexRequest, requestKey, address)
	}
	if record.Error == nil {
		if m.addRecord(record, address); isLate {
			m.addPosting(indexLate, uint64(record.Timestamp), address)
		}
	}
	return requestKey, hasRequest
}

// addRecord adds the postings of a committed record to the exported indexes.
func (m *memtable) addRecord(record *meridianv1.TransactionRecord, address recordAddress) {
	if record.Result != nil {
		m.addPosting(IndexAccount, record.Actor, address)
	}
	for _, account := range record.RelatedAccounts {
		m.addPosting(IndexRelatedAccount, account, address)
	}
	for _, added := range record.Effects {
		m.addEffect(added, address)
	}
}

func (m *memtable) addEffect(added *meridianv1.Effect, address recordAddress) {
	if effect.IsOnBook(added.Type) {
		m.addPosting(IndexBook, uint64(command.MakeBookID(added.Market, added.Commodity)), address)
		return
	}
	if added.Account != 0 {
		m.addPosting(IndexAccount, added.Account, address)
	}
	switch added.Type {
	case meridianv1.EffectType_EFFECT_TYPE_ITEMS_IMPORTED:
		if itemCount := uint64(len(added.Items.GetTypes())); itemCount > 0 {
			for key := GetImportKey(added.ItemId); key <= GetImportKey(added.ItemId+itemCount-1); key++ {
				m.addPosting(IndexImport, key, address)
			}
		}
		return
	case meridianv1.EffectType_EFFECT_TYPE_ITEM_SPLIT, meridianv1.EffectType_EFFECT_TYPE_ITEM_MERGED:
		m.addPosting(IndexItem, added.RelatedItemId, address)
	default:
		// The effect names at most one item.
	}
	if added.ItemId != 0 {
		m.addPosting(IndexItem, added.ItemId, address)
	}
}

// isRequest reports whether record holds the result or the rejection of (actor, requestID).
func isRequest(record *meridianv1.TransactionRecord, actor uint64, requestID command.RequestID) bool {
	return record.Actor == actor && string(record.RequestId) == string(requestID[:])
}
