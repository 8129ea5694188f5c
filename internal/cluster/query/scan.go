package query

import (
	"slices"

	"github.com/dovetailforge/meridian/internal/storage/history"
)

// maxExpansionFactor times its limit of stored bytes is how much a scan decompresses before it ends early.
const maxExpansionFactor = 2

// scanRange calls visit for each entry of the next range of closed timestamps that request covers, and sets reply.through to
// the end of that range. The range ends at request.limit, or when the call's time runs out. visit may lower reply.through.
func (s *Source) scanRange(request *shardRequest, reply *shardReply, visit func(history.Entry) error) error {
	after := request.minTimestamp - 1
	limit, err := s.History.FindScanLimit(after, request.limit)
	if err != nil {
		return err
	}
	reply.through = max(after, min(limit, request.maxTimestamp, s.ClosedTimestamp))
	lastTimestamp, sizeBytes := after, 0
	return s.History.ScanUntil(after, &reply.through, func(entry history.Entry) error {
		lastTimestamp, sizeBytes = max(lastTimestamp, entry.Timestamp), sizeBytes+len(entry.Body)
		if sizeBytes > maxExpansionFactor*request.limit || s.History.IsPartialResultDue() {
			reply.through = min(reply.through, lastTimestamp)
		}
		return visit(entry)
	})
}

// maxSkippedWindowCount is how many times its limit a scan may read while it skips every record. An
// import of the whole world would otherwise cost a round trip for each limit's worth.
const maxSkippedWindowCount = 32

func (s *Source) scanEntries(request *shardRequest, reply *shardReply) error {
	window := *request
	for range maxSkippedWindowCount {
		err := s.collectEntries(&window, reply)
		if err != nil || len(reply.entries) > 0 || reply.largeRecordBytes != 0 ||
			reply.through >= min(request.maxTimestamp, s.ClosedTimestamp) || s.History.IsPartialResultDue() {
			return err
		}
		window.minTimestamp = reply.through + 1
	}
	return nil
}

// collectEntries puts the entries of the next range of request in reply, in ascending order.
func (s *Source) collectEntries(request *shardRequest, reply *shardReply) error {
	clear(s.buffer.Entries)
	entries, bodies := s.buffer.Entries[:0], s.buffer.Bodies[:0]
	var largeTimestamp int64
	err := s.scanRange(request, reply, func(entry history.Entry) error {
		switch {
		case request.kind != "" && entry.GetKind() == request.kind:
		case request.maxRecordBytes != 0 && len(entry.Body) > request.maxRecordBytes:
			reply.through, reply.largeRecordBytes, largeTimestamp = entry.Timestamp-1, len(entry.Body), entry.Timestamp
		default:
			bodies = append(bodies, entry.Body...)
			entry.Body = bodies[len(bodies)-len(entry.Body):]
			entries = append(entries, entry)
		}
		return nil
	})
	if reply.through+1 != largeTimestamp {
		reply.largeRecordBytes = 0
	}
	entries = slices.DeleteFunc(entries, func(entry history.Entry) bool { return entry.Timestamp > reply.through })
	s.buffer.Entries, s.buffer.Bodies, reply.entries = entries, bodies, entries
	// The parts of a transaction from before a merge stay in slot order.
	slices.SortStableFunc(reply.entries, func(left, right history.Entry) int { return left.Compare(right.Position) })
	return err
}
