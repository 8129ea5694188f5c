package shardserver

import (
	"time"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/tracing"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

// The functions of this file find the sampled actions in the bytes at hand, so no queue or entry has state for tracing.

func (s *Server) traceCommand(encoded []byte, first tracing.Stage, endTimes ...time.Duration) {
	if requestID, hasID := command.PeekRequestID(encoded); hasID {
		if key := tracing.MakeKey(requestID[:]); key != 0 {
			s.options.Tracer.Record(key, first, endTimes...)
		}
	}
}

func (s *Server) traceHandoffs(packet []byte, first tracing.Stage, endTimes ...time.Duration) {
	shard.VisitHandedOffActions(packet, func(encoded []byte) { s.traceCommand(encoded, first+tracing.SecondShardOffset, endTimes...) })
}

func (s *Server) traceInputs(entry []byte, first tracing.Stage, endTimes ...time.Duration) {
	visitInputs(codec.NewReader(convertSyntheticEntry(entry)[entryHeaderBytes:]),
		func(encoded []byte) { s.traceCommand(encoded, first, endTimes...) },
		func(packet []byte) { s.traceHandoffs(packet, first, endTimes...) })
}

// traceCalls records that calls have reached this replica at now.
func (s *Server) traceCalls(calls []routing.Call, now time.Duration) {
	if s.options.Tracer != nil {
		for index := range calls {
			s.traceCommand(calls[index].Payload, tracing.StageForwarding, now)
		}
	}
}

// tracePacket records that packet has reached this replica.
func (s *Server) tracePacket(packet []byte) {
	if s.options.Tracer != nil {
		s.traceHandoffs(packet, tracing.StageForwarding, s.options.Runtime.MonotonicTime())
	}
}

// traceProposal records that the leader proposes entry.
func (s *Server) traceProposal(entry []byte) {
	if s.options.Tracer != nil {
		s.traceInputs(entry, tracing.StageProposer, s.options.Runtime.MonotonicTime())
	}
}

// traceExecution records that the leader has executed entry since startTime. It precedes the entry's replies and packets.
func (s *Server) traceExecution(index uint64, entry []byte, startTime time.Duration) {
	if s.options.Tracer != nil {
		syncTime, commitTime := s.getCommitTimes(index, startTime)
		s.traceInputs(entry, tracing.StageSync, syncTime, commitTime, startTime, s.options.Runtime.MonotonicTime())
	}
}
