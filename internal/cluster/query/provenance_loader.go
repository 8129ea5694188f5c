package query

import (
	"context"
	"slices"
	"sort"
	"sync"

	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

const (
	// maxRoundListingCount listings are loaded in one round of calls.
	maxRoundListingCount = 64
	// minListingLength records are requested of a trace. The length doubles with each of its listings in one page.
	minListingLength = 8
)

// traceLoader reads the records of a provenance's traces from the shards, and keeps them for one page.
type traceLoader struct {
	service        *Service
	omitsAncestors bool
	// listings is indexed by getListingKey.
	listings map[traceKey][]*traceListing
	// upcoming has traces that the loaded records link, in the order of compareTraces. They are loaded ahead of their turn.
	upcoming []*trace

	mutex sync.Mutex
	// wholeRecords lets the stacks that one transaction created share one lookup of it.
	wholeRecords map[history.Position]func() (*meridianv1.TransactionRecord, error)
}

// traceListing is one shard's records of a trace that precede before, down to next, in descending order.
type traceListing struct {
	slots   command.SlotRange
	before  history.Position
	next    *history.Position
	records []*meridianv1.TransactionRecord
	// creation is the whole transaction that created the item, if records has an effect that needsWholeRecord.
	creation *meridianv1.TransactionRecord
}

func newTraceLoader(service *Service, omitsAncestors bool) *traceLoader {
	return &traceLoader{
		service: service, omitsAncestors: omitsAncestors,
		listings: map[traceKey][]*traceListing{}, wholeRecords: map[history.Position]func() (*meridianv1.TransactionRecord, error){},
	}
}

// getListingKey lets the traces of an item's owners on one shard share a listing.
func (t *trace) getListingKey() traceKey {
	if t.kind == traceItem {
		return traceKey{kind: traceItem, subject: t.subject}
	}
	return t.traceKey
}

// findListing returns a listing that continues open, or nil.
func (l *traceLoader) findListing(open *trace) *traceListing {
	for _, listing := range slices.Backward(l.listings[open.getListingKey()]) {
		if open.before.Compare(listing.before) <= 0 && (listing.next == nil || listing.next.Compare(open.before) < 0) &&
			(open.kind != traceItem || listing.slots.Contains(command.AccountSlot(open.account))) {
			return listing
		}
	}
	return nil
}

// findRecord returns the listing's next record of open, or nil.
func (l *traceListing) findRecord(open *trace) *meridianv1.TransactionRecord {
	start := sort.Search(len(l.records), func(index int) bool { return history.GetPosition(l.records[index]).Compare(open.before) < 0 })
	for _, record := range l.records[start:] {
		if open.kind == tracePlacement || len(open.selectEffects(record)) > 0 {
			return record
		}
	}
	return nil
}

// listLinks returns the traces that record, of listing, adds to the walk: the item's previous owner, and its ancestors.
func (l *traceLoader) listLinks(open *trace, listing *traceListing, record *meridianv1.TransactionRecord) (links []*trace) {
	for _, found := range open.selectEffects(record) {
		if found.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_RECEIVED {
			links = append(links, newItemTrace(open.subject, found.Counterparty, getBoundIncluding(record)))
		}
	}
	if l.omitsAncestors {
		return links
	}
	return append(links, open.listAncestors(record, listing.creation)...)
}

// loadListings runs one round of calls, for a page that lacks missingCount records. It loads the last of traces, and
// others that are likely to be next. It lowers the bounds of those of traces that it loads, and sorts traces again.
func (l *traceLoader) loadListings(ctx context.Context, traces []*trace, missingCount int) error {
	selected, _ := l.selectUnloaded(nil, traces)
	openCount := len(selected)
	selected, l.upcoming = l.selectUnloaded(selected, l.upcoming)
	listings := make([]*traceListing, len(selected))
	err := l.runCalls(ctx, len(selected), func(ctx context.Context, index int) (err error) {
		length := minListingLength
		if index == 0 {
			length = max(length, missingCount/len(traces))
		}
		length <<= min(len(l.listings[selected[index].getListingKey()]), 8)
		listings[index], err = l.loadListing(ctx, selected[index], min(length, missingCount+1))
		return err
	})
	if err != nil {
		return err
	}
	for index, loaded := range selected {
		listing, key := listings[index], loaded.getListingKey()
		l.listings[key] = append(l.listings[key], listing)
		for _, record := range listing.records {
			if !l.omitsAncestors {
				l.upcoming = append(l.upcoming, loaded.listAncestors(record, listing.creation)...)
			}
		}
		// The cursor keeps this progress even if the page ends before the trace's turn.
		if record := listing.findRecord(loaded); index < openCount && record != nil {
			loaded.before = getBoundIncluding(record)
		} else if index < openCount && listing.next != nil {
			loaded.before = *listing.next
		}
	}
	slices.SortStableFunc(traces, compareTraces)
	slices.SortStableFunc(l.upcoming, compareTraces)
	return nil
}

// selectUnloaded appends the last of candidates that have no listing to selected, and returns the candidates that it did not reach.
func (l *traceLoader) selectUnloaded(selected, candidates []*trace) (_, remaining []*trace) {
	for ; len(candidates) > 0 && len(selected) < maxRoundListingCount; candidates = candidates[:len(candidates)-1] {
		candidate := candidates[len(candidates)-1]
		if l.findListing(candidate) == nil && !slices.ContainsFunc(selected, func(other *trace) bool { return other.traceKey == candidate.traceKey }) {
			selected = append(selected, candidate)
		}
	}
	return selected, candidates
}

func (l *traceLoader) loadListing(ctx context.Context, open *trace, limit int) (*traceListing, error) {
	to, request := open.makeRequest(limit)
	request.isPaged = true
	reply, records, err := l.service.queryRecords(ctx, to, request)
	if err != nil {
		return nil, err
	}
	listing := &traceListing{slots: reply.slots, before: open.before, next: reply.next, records: records}
	if len(records) > 0 && !l.omitsAncestors {
		oldest := records[len(records)-1]
		if slices.ContainsFunc(oldest.Effects, func(found *meridianv1.Effect) bool { return needsWholeRecord(oldest, found) }) {
			listing.creation, err = l.findWholeRecord(ctx, oldest)
		}
	}
	return listing, err
}

func (l *traceLoader) findWholeRecord(ctx context.Context, part *meridianv1.TransactionRecord) (*meridianv1.TransactionRecord, error) {
	l.mutex.Lock()
	find := l.wholeRecords[history.GetPosition(part)]
	if find == nil {
		find = sync.OnceValues(func() (*meridianv1.TransactionRecord, error) {
			whole, _, err := l.service.findTransaction(ctx, part.Actor, command.RequestID(part.RequestId), part.TransactionId)
			if err != nil {
				return nil, err
			}
			keepEffects(whole, func(found *meridianv1.Effect) bool {
				return found.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_BURNED || isSellOrderRemoval(found)
			})
			// The copy releases the replies, which may be large.
			return whole.CloneVT(), nil
		})
		l.wholeRecords[history.GetPosition(part)] = find
	}
	l.mutex.Unlock()
	return find()
}

// runCalls runs call concurrently for each index below count.
func (l *traceLoader) runCalls(ctx context.Context, count int, call func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(l.service.concurrency)
	for index := range count {
		group.Go(func() error { return call(ctx, index) })
	}
	return group.Wait()
}
