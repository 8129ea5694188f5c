package shardserver

import (
	"errors"
	"slices"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/notification"
	"github.com/dovetailforge/meridian/internal/cluster/query"
	"github.com/dovetailforge/meridian/internal/cluster/query/statescan"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// queryState holds the leader's queries that wait for their barrier.
type queryState struct {
	timed []timedQuery
	// advanceTo is the highest timestamp that a query needs and that no logged input has asked for.
	advanceTo int64
	// awaitingCheckpoint holds the queries for the next checkpoint that begins.
	awaitingCheckpoint []routing.Call
	imports            query.ImportCache
	scans              statescan.Table
	// publisher holds the polls, and on every replica the recent notifications.
	publisher *notification.Publisher
}

// timedQuery waits until its barrier is met for timestamp, or for the credential revokedID.
type timedQuery struct {
	call      routing.Call
	timestamp int64
	barrier   command.Barrier
	revokedID uint64
}

func (s *Server) isBarrierMet(waiting timedQuery) bool {
	switch waiting.barrier {
	case command.BarrierVoted:
		return !s.shard.HasUndecidedVote(waiting.timestamp)
	case command.BarrierRevoked:
		return s.shard.IsRevocationComplete(waiting.revokedID)
	case command.BarrierClosed:
		return waiting.timestamp <= s.shard.GetClosedTimestamp()
	default:
		return waiting.timestamp <= s.shard.Clock()
	}
}

// tryQuery runs or schedules a confirmed query, and reports false if it must wait for its account.
func (s *Server) tryQuery(call routing.Call, c *command.Command) bool {
	switch c.Barrier {
	case command.BarrierAdvance, command.BarrierClosed:
		timestamp := max(int64(c.Number), s.options.Runtime.WallTime(), s.shard.Clock())
		s.queries.timed = append(s.queries.timed, timedQuery{call: call, timestamp: timestamp, barrier: c.Barrier})
		s.queries.advanceTo = max(s.queries.advanceTo, timestamp)
	case command.BarrierVoted:
		s.queries.timed = append(s.queries.timed, timedQuery{call: call, timestamp: s.shard.Clock(), barrier: c.Barrier})
	case command.BarrierRevoked:
		s.logRevocation(c.Number)
		s.queries.timed = append(s.queries.timed, timedQuery{call: call, barrier: c.Barrier, revokedID: c.Number})
	case command.BarrierNotifications:
		s.addPoll(call, c)
	case command.BarrierKeptView:
		s.serveKeptView(call, c)
	case command.BarrierArchiveManifest:
		s.logManifestProposal(call, c)
	case command.BarrierCheckpoint:
		s.queries.awaitingCheckpoint = append(s.queries.awaitingCheckpoint, call)
		s.requestUrgentCheckpoint()
	default:
		if c.Barrier == command.BarrierAccount && s.shard.HasReservations(c.Actor) {
			return false
		}
		source := s.captureSource()
		s.captureRepeatState(call, source.History)
		s.runQueries(source, call)
	}
	return true
}

func (s *Server) advanceClockForQueries() {
	if s.queries.advanceTo > s.shard.Clock() {
		s.proposer.addControlInput(inputAdvanceClock, uint64(s.queries.advanceTo))
	}
	s.queries.advanceTo = 0
}

// runReadyQueries starts the timed queries whose barrier is met, and answers the polls that are ready.
func (s *Server) runReadyQueries() {
	s.queries.publisher.AnswerPolls(s.replyToPoll)
	s.queries.timed = slices.DeleteFunc(s.queries.timed, func(waiting timedQuery) bool {
		isReady := s.isBarrierMet(waiting)
		if isReady {
			s.runQueries(s.captureSource(), waiting.call)
		}
		return isReady
	})
}

// captureSource returns the shard's present history and clocks. The caller closes its History.
func (s *Server) captureSource() query.Source {
	catalog, enforcedCatalogVersion := s.shard.GetCatalog()
	return query.Source{
		Catalog: catalog, EnforcedCatalogVersion: enforcedCatalogVersion,
		Fail: s.fail, Imports: &s.queries.imports, Scans: &s.queries.scans, Time: s.options.Runtime.MonotonicTime(),
		Shard: s.id, Slots: s.shard.Slots(), SlotMapVersion: s.shard.SlotMap().Version, SlotMapRangeCount: len(s.shard.SlotMap().Ranges),
		Clock: s.shard.Clock(), ClosedTimestamp: s.shard.GetClosedTimestamp(), History: s.history.NewView(),
		Lineage: s.lifecycle.lineage, IsRestoring: s.lifecycle.isRestored,
	}
}

// runQueries answers calls from source in the background, and then closes source. Only a source with rows has several calls.
func (s *Server) runQueries(source query.Source, calls ...routing.Call) {
	limiter, runtime := s.options.QueryLimiter, s.options.Runtime
	mayRequeue := limiter != nil && source.Rows == nil
	if source.History.IsLocalOnly = mayRequeue; mayRequeue && calls[0].Class != routing.ClassBulk {
		source.History.MaxRecordBytes = largeRecordBytes
	}
	s.backgroundCount.Add(1)
	startQuery := limiter.startQuery
	if calls[0].SlotPool == lookupSlots {
		startQuery = limiter.startLookup
	}
	startQuery(runtime, func() { s.answerQueries(source, calls...) })
}

// answerQueries answers calls and closes source. If the call exceeds a limit of source.History, it passes both to another queue instead.
func (s *Server) answerQueries(source query.Source, calls ...routing.Call) {
	limiter, runtime := s.options.QueryLimiter, s.options.Runtime
	isRequeued := false
	defer func() {
		if !isRequeued {
			s.closeSource(source)
		}
	}()
	defer s.recoverFailedRead()
	for _, call := range calls {
		switch _, limitError := s.runQuery(source, call); {
		case errors.Is(limitError, history.ErrLargeRecord):
			isRequeued = true
			limiter.startLargeQuery(runtime, largeQueryKey{call.Caller, call.SlotPool}, func() int { return s.runLargeQuery(source, call) })
		case errors.Is(limitError, history.ErrArchiveReadNeeded):
			source.History.IsLocalOnly = false
			startQuery := limiter.startArchiveQuery
			if call.SlotPool == lookupSlots {
				startQuery = limiter.startArchiveLookup
			}
			if isRequeued = startQuery(runtime, func() { s.answerQueries(source, call) }); !isRequeued {
				s.proposer.refusedCount.Add(1)
				s.proposer.answerCall(call, routing.StatusOverloaded, nil)
			}
		}
	}
}

func (s *Server) closeSource(source query.Source) {
	if snapshot, isSnapshot := source.Rows.(interface{ Close() error }); isSnapshot {
		_ = snapshot.Close() // It was only read.
	}
	source.History.Close()
	s.backgroundCount.Add(-1)
}

// runLargeQuery answers call without a limit on its records, closes source, and returns the size of the result.
func (s *Server) runLargeQuery(source query.Source, call routing.Call) (resultBytes int) {
	defer s.closeSource(source)
	defer s.recoverFailedRead()
	source.History.MaxRecordBytes, source.History.IsLocalOnly = 0, false
	resultBytes, _ = s.runQuery(source, call)
	return resultBytes
}

// runQuery answers call, unless it returns limitError: history.ErrLargeRecord or history.ErrArchiveReadNeeded.
func (s *Server) runQuery(source query.Source, call routing.Call) (resultBytes int, limitError error) {
	status := routing.StatusUnavailable
	var result []byte
	defer func() {
		if limitError == nil {
			s.proposer.answerCall(call, status, result)
		}
	}()
	defer recoverSnapshotRead()
	var c command.Command
	switch {
	case c.Decode(call.Payload) != nil:
	case !source.Slots.Contains(c.Slot):
		status = routing.StatusWrongShard
	case s.options.Runtime.MonotonicTime() >= call.Deadline:
		status = routing.StatusDeadlineExceeded
	default:
		source.History.SetDeadline(call.Deadline)
		var err error
		result, err = query.Execute(source, c.Payload)
		if errors.Is(err, history.ErrLargeRecord) || errors.Is(err, history.ErrArchiveReadNeeded) {
			return 0, err
		}
		if status = routing.StatusAnswered; err != nil {
			status = routing.StatusDeadlineExceeded
		}
	}
	return len(result), nil
}

func (s *Server) failQueries(now time.Duration, status routing.Status) {
	s.queries.scans.RemoveIdleScans(now)
	s.queries.publisher.FailPolls(now, status, s.replyToPoll)
	s.queries.awaitingCheckpoint = s.failExpiredCalls(s.queries.awaitingCheckpoint, now, status)
	if active := s.checkpoints.active; active != nil {
		active.queries = s.failExpiredCalls(active.queries, now, status)
	}
	s.queries.timed = slices.DeleteFunc(s.queries.timed, func(waiting timedQuery) bool {
		if waiting.call.Deadline <= now {
			s.replies.add(waiting.call, status)
		}
		return waiting.call.Deadline <= now
	})
}
