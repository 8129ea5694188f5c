package query

import (
	"cmp"
	"context"
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

const (
	defaultProvenanceSize = 100
	// maxProvenanceBytes of protobuf end a page early.
	maxProvenanceBytes = 1 << 20
	// A page that has taken 1/timeoutDivisor of the request's timeout starts no further round of calls.
	timeoutDivisor = 4
	// headerBatchCount records get their actors' fields in one round of calls.
	headerBatchCount = 32
)

// provenance builds one page of the walk from an item back to the stacks that it was made from.
//
// The walk merges traces, each of which lists records in descending order. A record links further traces, which start at
// or before it, so taking the newest record of all traces yields the serial order. The traces that are left are the cursor.
type provenance struct {
	provenanceCursor
	loader *traceLoader
	limit  int
	// endTime is the monotonic time after which the page starts no further round of calls.
	endTime time.Duration
	// knownTraces has the traces of the cursor, and those that have ended during this page.
	knownTraces map[traceKey]*trace

	records []*meridianv1.TransactionRecord
	// The first completeCount records have their effects and their actors' fields, and sizeBytes is their size.
	completeCount, sizeBytes int
	// pendingEffects has the effects of each of the other records.
	pendingEffects []effectGroups
	// pendingBytes estimates the size of those records. It counts an effect once for each trace that reports it.
	pendingBytes int
}

func (s *Service) getProvenance(ctx context.Context, request *meridianv1.GetProvenance, response *meridianv1.Response) error {
	if err := validatePageSize(request.GetLimit()); err != nil {
		return err
	}
	now := s.runtime.MonotonicTime()
	p := provenance{
		limit: int(cmp.Or(request.GetLimit(), defaultProvenanceSize)), endTime: now + (s.getDeadline(ctx)-now)/timeoutDivisor,
		loader: newTraceLoader(s, request.GetOmitAncestors()), knownTraces: map[traceKey]*trace{},
	}
	var err error
	if p.provenanceCursor, err = s.openCursor(ctx, request, response); err != nil {
		return err
	}
	for _, open := range p.traces {
		p.knownTraces[open.traceKey] = open
	}
	if err := p.collectRecords(ctx); err != nil {
		return err
	}
	response.Timestamp, response.Item, response.History = p.timestamp, nil, &meridianv1.HistoryPage{Records: p.records}
	if len(p.traces) > 0 {
		response.History.Next = exportPosition(&p.traces[len(p.traces)-1].before)
		response.History.Cursor, err = p.encode()
	}
	return err
}

func (s *Service) openCursor(ctx context.Context, request *meridianv1.GetProvenance, response *meridianv1.Response) (provenanceCursor, error) {
	if len(request.GetCursor()) > 0 {
		return decodeProvenanceCursor(request)
	}
	// Finding the item waits until the shards have applied its acknowledged transactions.
	if err := s.getItem(ctx, &meridianv1.GetItem{ItemId: request.GetItemId()}, response); err != nil {
		return provenanceCursor{}, err
	}
	first := newItemTrace(request.ItemId, response.Item.Account, history.Position{Timestamp: response.Timestamp + 1})
	return provenanceCursor{itemID: request.ItemId, omitsAncestors: request.OmitAncestors, timestamp: response.Timestamp, traces: []*trace{first}}, nil
}

// collectRecords fills the page. It stops only between two transactions, and never before its first round of calls.
func (p *provenance) collectRecords(ctx context.Context) (err error) {
	for hasLoaded := false; err == nil && len(p.traces) > 0; {
		newest := p.traces[len(p.traces)-1]
		isBetweenRecords := len(p.records) == 0 || newest.before.Compare(history.GetPosition(p.records[len(p.records)-1])) <= 0
		pendingCount := len(p.records) - p.completeCount
		if isBetweenRecords && (pendingCount == headerBatchCount || pendingCount > 0 && p.sizeBytes+p.pendingBytes > maxProvenanceBytes) {
			err = p.completeRecords(ctx)
			continue
		}
		if isBetweenRecords && (len(p.records) == p.limit || p.sizeBytes > maxProvenanceBytes) {
			break
		}
		if p.advanceNewestTrace() {
			continue
		}
		if isBetweenRecords && hasLoaded && p.loader.service.runtime.MonotonicTime() > p.endTime {
			break
		}
		hasLoaded, err = true, p.loader.loadListings(ctx, p.traces, p.limit-len(p.records))
	}
	if err != nil {
		return err
	}
	return p.completeRecords(ctx)
}

// advanceNewestTrace takes the next record of the newest trace, or lowers its bound. It reports false if that needs a call.
func (p *provenance) advanceNewestTrace() bool {
	newest := p.traces[len(p.traces)-1]
	listing := p.loader.findListing(newest)
	if listing == nil {
		return false
	}
	p.traces = p.traces[:len(p.traces)-1]
	switch record := listing.findRecord(newest); {
	case record == nil && listing.next == nil:
		newest.hasEnded = true
	case record == nil:
		newest.before = *listing.next
	case newest.before != getBoundIncluding(record):
		newest.before = getBoundIncluding(record)
	default:
		p.addEffects(record, newest.takeRecord(record, p.itemID))
		for _, linked := range p.loader.listLinks(newest, listing, record) {
			p.addTrace(linked, history.GetPosition(record))
		}
	}
	if !newest.hasEnded {
		p.insertTrace(newest)
	}
	return true
}

// addTrace adds a trace that the record at position links, unless the walk has that trace's records already.
func (p *provenance) addTrace(added *trace, position history.Position) {
	if known := p.knownTraces[added.traceKey]; known != nil && (!known.hasEnded || known.before == position) {
		return
	}
	p.knownTraces[added.traceKey] = added
	p.insertTrace(added)
}

func (p *provenance) insertTrace(inserted *trace) {
	index, _ := slices.BinarySearchFunc(p.traces, inserted, compareTraces)
	p.traces = slices.Insert(p.traces, index, inserted)
}

// addEffects adds effects, of the transaction of part, to the page.
func (p *provenance) addEffects(part *meridianv1.TransactionRecord, effects []*meridianv1.Effect) {
	if len(effects) == 0 {
		return
	}
	if len(p.records) == 0 || history.GetPosition(p.records[len(p.records)-1]) != history.GetPosition(part) {
		p.records, p.pendingEffects = append(p.records, copyHeader(part)), append(p.pendingEffects, effectGroups{})
	}
	last := &p.records[len(p.records)-1]
	if (*last).Result == nil && part.Result != nil {
		*last = copyHeader(part)
	}
	for _, added := range effects {
		p.pendingBytes += added.SizeVT()
	}
	p.pendingEffects[len(p.pendingEffects)-1].addEffects(effects)
}

// copyHeader returns a copy of record without its effects.
func copyHeader(record *meridianv1.TransactionRecord) *meridianv1.TransactionRecord {
	own := record.Effects
	record.Effects = nil
	header := record.CloneVT()
	record.Effects = own
	return header
}

// completeRecords adds the effects, and the fields that only the actor's shard stores, to the records that lack them.
func (p *provenance) completeRecords(ctx context.Context) error {
	records := p.records[p.completeCount:]
	err := p.loader.runCalls(ctx, len(records), func(ctx context.Context, index int) (err error) {
		record := records[index]
		record.Effects, err = p.loader.service.orderEffects(ctx, record, p.pendingEffects[index])
		if err != nil || record.Actor == 0 || record.Result != nil {
			return err
		}
		request := shardRequest{
			operation: operationListPlacement, key: record.Actor, filter: record.TransactionId,
			before: getBoundIncluding(record), minTimestamp: record.Timestamp, limit: 1,
		}
		_, headers, err := p.loader.service.queryRecords(ctx, makeAccountTarget(record.Actor), request)
		if len(headers) > 0 {
			records[index], headers[0].Effects = headers[0], record.Effects
		}
		return err
	})
	for _, record := range records {
		p.sizeBytes += record.SizeVT()
	}
	p.completeCount, p.pendingEffects, p.pendingBytes = len(p.records), nil, 0
	return err
}
