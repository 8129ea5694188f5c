// Package query answers the requests that read the history, off the commit path. Execute runs on a
// shard's leader and reads its log. Service runs on any node and combines the answers of the shards.
package query

import (
	"errors"
	"fmt"
	"sync"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/query/statescan"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/command/effect"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// maxScanBytes bounds the stored records that one request scans.
const maxScanBytes = 16 << 20

// maxUntrimmedBytes is the length up to which sending a whole record costs less than trimming it.
const maxUntrimmedBytes = 256

// Source is the state of a shard at the instant when a query's barrier was met.
type Source struct {
	Shard command.ShardID
	Slots command.SlotRange
	// SlotMapVersion and SlotMapRangeCount describe the shard's own slot map.
	SlotMapVersion    uint64
	SlotMapRangeCount int
	// Clock is at least the timestamp of every applied transaction.
	Clock int64
	// ClosedTimestamp is such that History has every part up to it.
	ClosedTimestamp int64
	Lineage         Lineage
	// IsRestoring is true until a restored shard has applied its first entry, which completes Lineage.
	IsRestoring bool
	// History also has the records from before a split, with effects on slots that are now elsewhere.
	History *history.View
	// Rows is set only for command.BarrierCheckpoint. All fields are then as of that checkpoint.
	Rows rows.Reader
	// RetainRows is set with Rows, and keeps that open until release is called.
	RetainRows func() (release func())
	// Scans belongs to the replica, and Time is its monotonic time.
	Scans *statescan.Table
	Time  time.Duration
	// Imports belongs to History's log.
	Imports *ImportCache
	// Catalog and EnforcedCatalogVersion are the results of shard.Shard.GetCatalog.
	Catalog                []byte
	EnforcedCatalogVersion uint64
	// Fail stops the node.
	Fail func(error)

	// buffer holds the entries of a scan or a listing until the reply is encoded.
	buffer *history.EntryBuffer
}

var entryBufferPool = sync.Pool{New: func() any { return new(history.EntryBuffer) }}

// Execute runs the payload of a command.TypeQuery command and returns the payload of its reply. It
// blocks on file I/O. Its only errors are history.ErrLargeRecord, history.ErrArchiveReadNeeded and
// history.ErrDeadlineExceeded: the reply has any other.
func Execute(source Source, payload []byte) ([]byte, error) {
	reply := shardReply{slots: source.Slots, clock: source.Clock, closedTimestamp: source.ClosedTimestamp}
	source.buffer = entryBufferPool.Get().(*history.EntryBuffer)
	defer func() {
		if cap(source.buffer.Bodies) <= history.MaxPooledBytes {
			entryBufferPool.Put(source.buffer)
		}
	}()
	request, err := decodeShardRequest(payload)
	if err == nil {
		err = source.runOperation(&request, &reply)
	}
	if errors.Is(err, history.ErrLargeRecord) || errors.Is(err, history.ErrArchiveReadNeeded) || errors.Is(err, history.ErrDeadlineExceeded) {
		return nil, err
	}
	if errors.Is(err, effect.ErrUnknownType) {
		source.Fail(err)
	}
	if err != nil {
		return fmt.Appendf([]byte{replyFailed}, "shard %d: %v", source.Shard, err), nil
	}
	return reply.encode(), nil
}

func (s *Source) runOperation(request *shardRequest, reply *shardReply) error {
	switch request.operation {
	case operationGetClock:
		reply.next = s.identifyShard()
		if reply.lineage = s.Lineage; s.IsRestoring {
			return errors.New("it has applied no entry since its restore")
		}
		return nil
	case operationFindRequest:
		return s.findRequest(request, reply)
	case operationGetCatalog:
		return s.getCatalog(reply)
	case operationScan:
		return s.scanEntries(request, reply)
	case operationFindPart:
		return s.findPart(request.before, reply)
	case operationListPositions:
		return s.History.Scan(request.minTimestamp-1, request.minTimestamp, func(entry history.Entry) error {
			reply.entries = append(reply.entries, history.Entry{Position: entry.Position})
			return nil
		})
	case operationListItems:
		return s.listItemGroup(request, reply)
	case operationOpenScan:
		return s.openScan(request)
	case operationReadScan:
		return s.readScan(request, reply)
	case operationCloseScan:
		s.Scans.CloseScan(request.key, s.Time)
		return nil
	case operationRenewScan:
		_ = s.Scans.UseScan(request.key, s.Time, func(*statescan.Scan) error { return nil }) // The next page reports a lost scan.
		return nil
	case operationTallyRows:
		return s.tallyRows(reply)
	case operationTallyHistory:
		return s.tallyHistory(request, reply)
	case operationTallySupply:
		return s.tallySupply(request, reply)
	}
	return s.listRecords(request, reply)
}

func (s *Source) listRecords(request *shardRequest, reply *shardReply) error {
	index, accept := s.chooseFilter(request)
	if accept == nil {
		return fmt.Errorf("query operation %d is unknown", request.operation)
	}
	selection := history.Selection{
		Index: index, Key: request.key, Before: request.before, MinTimestamp: request.minTimestamp, Limit: request.limit, Buffer: s.buffer,
		MayEndEarly: request.isPaged,
		Accept: func(record *meridianv1.TransactionRecord) bool {
			return (request.kind == "" || record.Kind == request.kind) && accept(record)
		},
	}
	if request.operation == operationListAccount && request.kind == "" && request.filter == 0 && !request.splitsRecords {
		// Every record in the index of an account has something for it.
		selection.MaxVerbatimBytes = maxUntrimmedBytes
	}
	var listing history.Listing
	var err error
	switch {
	case request.splitsRecords:
		listing, err = s.listRecordParts(selection, request.effectOffset, reply)
	case index == history.IndexItem:
		listing, err = s.listItemRecords(selection)
	default:
		listing, err = s.History.List(selection)
	}
	if err == nil && request.operation == operationListItem && mayCoverImport(listing) && s.Slots.Contains(command.ItemSlot(request.key)) {
		var imported itemImport
		imported, err = s.findImport(request.key)
		if found := imported.entry; found.Body != nil && isInListedRange(found.Position, request.before, listing.Next) && found.Timestamp >= request.minTimestamp &&
			(request.kind == "" || found.GetKind() == request.kind) {
			listing.Entries = append(listing.Entries, found)
		}
	}
	reply.entries, reply.next = listing.Entries, listing.Next
	return err
}

// mayCoverImport reports whether the range of an item's listing reaches below its records, all of which the import precedes. One that
// has ended early, as before the archive, may reach below the import too.
func mayCoverImport(listing history.Listing) bool {
	return listing.Next == nil || len(listing.Entries) == 0 || listing.Next.Compare(listing.Entries[len(listing.Entries)-1].Position) < 0
}

// isInListedRange reports whether position belongs to the listing of the records that precede before, and that continues at next.
func isInListedRange(position, before history.Position, next *history.Position) bool {
	return position.Compare(before) < 0 && (next == nil || position.Compare(*next) >= 0)
}

// chooseFilter returns the index of a list operation, and the function that selects and trims its records.
func (s *Source) chooseFilter(request *shardRequest) (history.Index, func(*meridianv1.TransactionRecord) bool) {
	key := request.key
	switch request.operation {
	case operationListAccount:
		return history.IndexAccount, func(record *meridianv1.TransactionRecord) bool {
			return trimToAccount(record, key) && hasCredential(record, request.filter)
		}
	case operationListBook:
		return history.IndexBook, func(record *meridianv1.TransactionRecord) bool { return trimToBook(record, command.BookID(key)) }
	case operationListRelated:
		return history.IndexRelatedAccount, func(record *meridianv1.TransactionRecord) bool {
			return request.slots.Contains(command.AccountSlot(record.Actor)) && s.Slots.Contains(command.AccountSlot(record.Actor)) &&
				trimToAccount(record, record.Actor) && hasCredential(record, request.filter)
		}
	case operationListItem:
		return history.IndexItem, func(record *meridianv1.TransactionRecord) bool { return trimToItem(record, key) }
	case operationListPurchases:
		return history.IndexBook, func(record *meridianv1.TransactionRecord) bool {
			return trimToPurchases(record, command.BookID(key), request.filter, request.container)
		}
	case operationListPlacement:
		return history.IndexAccount, func(record *meridianv1.TransactionRecord) bool { return trimToPlacement(record, request.filter) }
	case operationListPlacements:
		return history.IndexAccount, func(record *meridianv1.TransactionRecord) bool { return trimToPlacement(record, request.keys...) }
	}
	return 0, nil
}
