package correction

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/tickets"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// registration is the selection that another ticket has recorded at position.
type registration struct {
	position  position
	selection storedSelection
}

// recordTicket keeps the selection of a registration, or of a correction whose registration precedes the trace.
func (t *trace) recordTicket(stored metadata, recordPosition position, isRegistration bool) {
	switch {
	case t.isAuxiliary:
	case stored.Ticket == t.ticket:
		if t.hasOwnRecord = true; t.isWithinSelection(stored) {
			t.ownPositions = append(t.ownPositions, recordPosition)
		}
	case isRegistration || len(t.otherRegistrations[stored.Ticket]) == 0:
		earlier := t.otherRegistrations[stored.Ticket]
		// A new trace reads the feed from its start again, and other registrations would win against this ticket's meanwhile.
		if len(earlier) == 0 || !reflect.DeepEqual(earlier[len(earlier)-1].selection, stored.Selection) {
			t.otherTraces[stored.Ticket] = t.newAuxiliaryTrace(stored)
		}
		t.otherRegistrations[stored.Ticket] = append(earlier, registration{recordPosition, stored.Selection})
	}
}

// isWithinSelection reports whether the selection of stored includes that of the trace, so that the trace's flags are not wider.
func (t *trace) isWithinSelection(stored metadata) bool {
	own := t.selection.makeStoredSelection()
	return stored.Selection.includes(&own)
}

func (t *trace) newAuxiliaryTrace(stored metadata) *trace {
	selection := stored.Selection.Selection
	selection.hasUnknownItemIDs = stored.Selection.HasItemHash
	created := newEmptyTrace(t.ledger, stored.Ticket, selection)
	created.isAuxiliary = true
	return created
}

// loadEarlierTickets checks the selection against the ticket's registrations from before its start, which the feed lacks. It also adds a trace for
// each other ticket that was last applied before then, since that may have left faulty units. Such a ticket has claimed no mint after its
// last registration. Those traces are needed only once there is a claim that older units could share.
func (t *trace) loadEarlierTickets(ctx context.Context) error {
	canShareUnits := func(claimed conversion) bool { return claimed.hasInputs }
	hasClaims := len(t.remainders) > 0 || slices.ContainsFunc(slices.Collect(maps.Values(t.conversions)), canShareUnits)
	if t.earlierTickets == nil && (hasClaims || !t.hasOwnRecord && t.listingError == nil) {
		// An outage of the archive must not stop a correction that can share no units with those tickets.
		if t.listingError = t.readEarlierTickets(ctx); t.listingError != nil && (hasClaims || ctx.Err() != nil) {
			return t.listingError
		}
	}
	// A ticket that the feed has was accepted with a later start by an earlier release, and may be continued.
	if own, isApplied := t.earlierTickets[t.ticket]; isApplied && !t.hasOwnRecord {
		if err := t.checkSelection(own.metadata); err != nil {
			return err
		}
	}
	if len(t.earlierTraces) > 0 || !hasClaims {
		return nil
	}
	for ticket, earlier := range t.earlierTickets {
		if ticket != t.ticket {
			earlier.Selection.EndTimestamp = min(earlier.Selection.getEndTimestamp(), earlier.timestamp+1)
			t.earlierTraces[ticket] = t.newAuxiliaryTrace(earlier.metadata)
			t.otherTraces[ticket] = cmp.Or(t.otherTraces[ticket], t.earlierTraces[ticket])
		}
	}
	return nil
}

// earlierTicket is the last registration of a ticket before the start of the selection.
type earlierTicket struct {
	metadata
	timestamp int64
}

func (t *trace) readEarlierTickets(ctx context.Context) error {
	found := map[tickets.ID]earlierTicket{}
	for before := (&meridianv1.Position{Timestamp: t.selection.StartTimestamp}); before != nil; {
		listing := &meridianv1.ListHistory{Account: command.ReservedAccount, Kind: kindRegistration, Before: before}
		response, err := t.ledger.Call(ctx, &meridianv1.Request{Body: &meridianv1.Request_ListHistory{ListHistory: listing}})
		if err != nil {
			return fmt.Errorf("list the tickets from before timestamp %d: %w", t.selection.StartTimestamp, err)
		}
		// The newest registration of each ticket comes first.
		for _, record := range response.History.GetRecords() {
			if stored, isValid := parseMetadata(record, kindRegistration); isValid && found[stored.Ticket].timestamp == 0 {
				found[stored.Ticket] = earlierTicket{stored, record.Timestamp}
			}
		}
		before = response.History.GetNext()
	}
	t.earlierTickets = found
	return nil
}

// findPriorityEnd returns the position up to which this ticket ignores the claims of ticket, or the zero position.
//
// If this ticket was applied first once both selections had started, it may have reversed anything before the other's registration, and the other
// has compared its exact selection with that. A conflict there comes from a hashed list, or is the other's to defer, and must not undo a correction.
func (t *trace) findPriorityEnd(ticket tickets.ID) position {
	registrations := t.otherRegistrations[ticket]
	if len(t.ownPositions) == 0 {
		return position{}
	} else if len(registrations) == 0 {
		// The other was last applied before this one's start. Release 57a4dd7e accepted this ticket without comparing the two.
		return t.ownPositions[0]
	}
	latest := &registrations[len(registrations)-1].selection
	// The index is valid, since a selection includes itself.
	first := registrations[slices.IndexFunc(registrations, func(listed registration) bool { return listed.selection.includes(latest) })].position
	for _, own := range slices.Backward(t.ownPositions) {
		if own.timestamp < latest.StartTimestamp || !first.isAfter(own) {
			continue
		} else if t.earlierTraces[ticket] != nil {
			// The registration may only repeat an earlier one, which no conflict refuses.
			return own
		}
		return first
	}
	return position{}
}

// claimRange is the claims of a trace after start, up to end.
type claimRange struct {
	claimant   *trace
	start, end position
}

func (c claimRange) containsKey(key claimKey) bool {
	return key.position.isAfter(c.start) && !key.position.isAfter(c.end)
}

// listClaimRanges returns the claims of the other tickets that this one must respect. Before the end of its priority, those are
// the claims of a registration from before its start, which its earlier plans have respected too.
func (t *trace) listClaimRanges() (ranges []claimRange) {
	for _, ticket := range slices.Sorted(maps.Keys(t.otherTraces)) {
		priorityEnd := t.findPriorityEnd(ticket)
		if earlier := t.earlierTraces[ticket]; earlier != nil && len(t.ownPositions) > 0 && priorityEnd.isAfter(t.ownPositions[0]) {
			ranges = append(ranges, claimRange{earlier, t.ownPositions[0], priorityEnd})
		}
		ranges = append(ranges, claimRange{t.otherTraces[ticket], priorityEnd, position{math.MaxInt64, math.MaxUint64}})
	}
	return ranges
}

// getTracedPosition returns the position up to which the trace needs no record.
func (t *trace) getTracedPosition() position {
	start := position{t.selection.StartTimestamp - 1, math.MaxUint64}
	return slices.MaxFunc([]position{start, {t.position.GetTimestamp(), t.position.GetTransactionId()}}, position.compare)
}

// catchUpOtherTraces brings the traces of ranges to the present, in one pass over the feed.
func (t *trace) catchUpOtherTraces(ctx context.Context, ranges []claimRange) error {
	request := &meridianv1.FeedRequest{StartTimestamp: math.MaxInt64, StopAtPresent: true, SkipImports: true}
	for _, claims := range ranges {
		request.StartTimestamp = min(request.StartTimestamp, claims.claimant.getTracedPosition().timestamp)
	}
	return t.ledger.Feed(ctx, request, func(batch *meridianv1.FeedBatch) error {
		for _, claims := range ranges {
			other := claims.claimant
			traced := other.getTracedPosition()
			for _, record := range batch.Records {
				if !getPosition(record).isAfter(traced) {
					continue
				}
				if err := other.traceRecord(ctx, record); err != nil {
					return fmt.Errorf("trace ticket %q for shared units: %w", other.ticket, err)
				}
			}
			if (position{batch.Position.GetTimestamp(), batch.Position.GetTransactionId()}).isAfter(traced) {
				other.position = batch.Position.CloneVT()
			}
		}
		return nil
	})
}
