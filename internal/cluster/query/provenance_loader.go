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
	// maxRoundListingCount groups of traces are loaded in one round of calls.
	maxRoundListingCount = 64
	// minListingLength records are requested of a trace. The length doubles with each of its listings in one page.
	minListingLength = 8
)

// groupOperations has the operations that list several traces of a kind in one scan.
var groupOperations = map[traceKind]operation{traceItem: operationListItems, tracePlacement: operationListPlacements}

// traceLoader reads the records of a provenance's traces from the shards, and keeps them for one page.
type traceLoader struct {
	service        *Service
	omitsAncestors bool
	// listings is indexed by getListingKey.
	listings map[traceKey][]*traceListing
	// upcoming has traces that the loaded records link, in the order of compareTraces. They are loaded ahead of their turn.
	upcoming []*trace
	// The inputs of loadedCreations have been added to upcoming, and those of walkedCreations to the walk.
	loadedCreations, walkedCreations map[*meridianv1.TransactionRecord]bool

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
	// settledGoods is the book's effect, if a settlement in records created the item.
	settledGoods *meridianv1.Effect
}

func newTraceLoader(service *Service, omitsAncestors bool) *traceLoader {
	return &traceLoader{
		loadedCreations: map[*meridianv1.TransactionRecord]bool{}, walkedCreations: map[*meridianv1.TransactionRecord]bool{},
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
	return append(links, open.listAncestors(record, listing, l.walkedCreations)...)
}

// loadListings runs one round of calls, for a page that lacks missingCount records. It loads the last of traces, and
// others that are likely to be next. It lowers the bounds of those of traces that it loads, and sorts traces again.
func (l *traceLoader) loadListings(ctx context.Context, traces []*trace, missingCount int) error {
	groups, _ := l.selectUnloaded(nil, traces)
	openCount := len(slices.Concat(groups...))
	groups, l.upcoming = l.selectUnloaded(groups, l.upcoming)
	groupListings := make([][]*traceListing, len(groups))
	err := l.runCalls(ctx, len(groups), func(ctx context.Context, index int) (err error) {
		length := minListingLength * len(groups[index])
		if index == 0 {
			length = max(length, missingCount/len(traces))
		}
		length <<= min(len(l.listings[groups[index][0].getListingKey()]), 8)
		groupListings[index], err = l.loadGroup(ctx, groups[index], min(length, missingCount+1))
		return err
	})
	if err != nil {
		return err
	}
	selected, listings := slices.Concat(groups...), slices.Concat(groupListings...)
	for index, loaded := range selected {
		listing, key := listings[index], loaded.getListingKey()
		l.listings[key] = append(l.listings[key], listing)
		for _, record := range listing.records {
			if !l.omitsAncestors {
				l.upcoming = append(l.upcoming, loaded.listAncestors(record, listing, l.loadedCreations)...)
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

// selectUnloaded appends the last of candidates that have no listing to groups, and returns the candidates that it did not reach.
// The traces with the same kind, account and bound form one group if groupOperations has the kind. Any other trace has its own.
func (l *traceLoader) selectUnloaded(groups [][]*trace, candidates []*trace) (_ [][]*trace, remaining []*trace) {
	isSelected := map[traceKey]bool{}
	for _, selected := range slices.Concat(groups...) {
		isSelected[selected.traceKey] = true
	}
	// groupIndexes has the groups with the bound before, by kind and account.
	groupIndexes, before := map[traceKey]int{}, history.Position{}
	for ; len(candidates) > 0; candidates = candidates[:len(candidates)-1] {
		candidate := candidates[len(candidates)-1]
		if candidate.before != before {
			if len(groups) == maxRoundListingCount {
				break
			}
			clear(groupIndexes)
			before = candidate.before
		}
		groupKey := traceKey{kind: candidate.kind, account: candidate.account}
		switch index, hasGroup := groupIndexes[groupKey]; {
		case isSelected[candidate.traceKey] || l.findListing(candidate) != nil:
		case hasGroup:
			groups[index], isSelected[candidate.traceKey] = append(groups[index], candidate), true
		case len(groups) < maxRoundListingCount:
			if groupOperations[candidate.kind] != 0 {
				groupIndexes[groupKey] = len(groups)
			}
			groups, isSelected[candidate.traceKey] = append(groups, []*trace{candidate}), true
		}
	}
	return groups, candidates
}

// loadGroup returns a listing for each trace of group, from up to limit records together.
func (l *traceLoader) loadGroup(ctx context.Context, group []*trace, limit int) ([]*traceListing, error) {
	to, request := group[0].makeRequest(limit)
	if request.isPaged = true; len(group) > 1 {
		request.operation = groupOperations[group[0].kind]
		if group[0].kind == tracePlacement {
			// The scan ends at the last placement.
			request.limit = min(limit, len(group))
		}
		for _, open := range group {
			request.keys = append(request.keys, open.subject)
		}
		slices.Sort(request.keys)
	}
	reply, records, err := l.service.queryRecords(ctx, to, request)
	if err != nil {
		return nil, err
	}
	shares := map[uint64][]*meridianv1.TransactionRecord{group[0].subject: records}
	if request.operation == operationListPlacements {
		clear(shares)
		for index, record := range records {
			shares[record.TransactionId] = records[index : index+1]
		}
	} else if len(group) > 1 {
		shares = splitByItem(records)
	}
	listings := make([]*traceListing, len(group))
	return listings, l.runCalls(ctx, len(group), func(ctx context.Context, index int) error {
		listings[index] = &traceListing{slots: reply.slots, before: group[index].before, next: reply.next, records: shares[group[index].subject]}
		return l.loadCreation(ctx, listings[index])
	})
}

// loadCreation finds what the ancestors of the listing's item need beyond its records.
func (l *traceLoader) loadCreation(ctx context.Context, listing *traceListing) (err error) {
	if len(listing.records) == 0 || l.omitsAncestors {
		return nil
	}
	oldest := listing.records[len(listing.records)-1]
	for _, found := range oldest.Effects {
		if needsWholeRecord(oldest, found) {
			listing.creation, err = l.findWholeRecord(ctx, oldest)
		} else if isSettledStack(oldest, found) {
			listing.settledGoods, err = l.service.findSettledGoods(ctx, history.GetPosition(oldest), found)
			found.Flag = newPurchasesTrace(listing.settledGoods) == nil
		}
	}
	return err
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
			history.KeepEffects(whole, func(found *meridianv1.Effect) bool {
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
