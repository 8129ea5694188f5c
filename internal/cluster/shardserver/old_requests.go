package shardserver

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/cluster/query"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// archiveRetryMs is the delay after which a caller should retry if the archive is unavailable.
const archiveRetryMs = 1000

// requestLookup is the sink of the query that looks for the result of a call before it is logged.
//
// Every replica checks a logged request ID for a duplicate on its apply queue, where a read of a disk or of the archive would
// delay all actions. So the leader answers a repeat itself, and logs any other call with what it has found.
type requestLookup struct {
	server  *Server
	call    routing.Call
	command command.Command
	barrier command.Barrier
	// state and slotMap are of the same instant as the history that the query reads.
	state   shard.RepeatState
	slotMap *command.SlotMap
}

func (l *requestLookup) makeQuery() routing.Call {
	payload := query.EncodeRequestLookup(l.command.Actor, l.command.RequestID, l.command.CredentialID, l.barrier)
	return routing.Call{Slot: l.call.Slot, Class: l.call.Class, Caller: l.call.Caller, Deadline: l.call.Deadline, Payload: payload, Sink: l}
}

// logsRequestLookups reports whether the shard's entries may have inputRequestLookup.
func (s *Server) logsRequestLookups() bool { return s.ClusterVersion() >= clusterversion.Version5 }

// screenRequests returns calls with a query in place of each whose request ID may be in an old part of the history, and with
// the routing.Call.RequestLookup of the others. It copies calls only to change one.
func (s *Server) screenRequests(calls []routing.Call) []routing.Call {
	logsLookups := s.logsRequestLookups()
	if !logsLookups && !s.history.UsesArchive() {
		return calls
	}
	now, screened := s.options.Runtime.WallTime(), calls
	for index, call := range calls {
		requestID, hasID := command.PeekRequestID(call.Payload)
		if !hasID {
			continue
		}
		var mayLog bool
		if actor := command.PeekHeader(call.Payload).Actor; logsLookups {
			call.RequestLookup, mayLog = s.history.ScreenRequest(actor, requestID, now)
		} else {
			mayLog = s.history.IsRecentRequest(actor, requestID, now)
		}
		if mayLog && call.RequestLookup == nil {
			continue
		}
		if &screened[0] == &calls[0] {
			screened = slices.Clone(calls)
		}
		if screened[index] = call; mayLog {
			continue
		}
		if lookup := (&requestLookup{server: s, call: call}); lookup.command.Decode(call.Payload) == nil {
			screened[index] = lookup.makeQuery()
		}
	}
	return screened
}

// appendCall appends the inputs of call to entry.
func appendCall(entry []byte, call *routing.Call) []byte {
	if call.RequestLookup != nil {
		var buffer [64]byte
		entry = appendInput(entry, inputRequestLookup, call.RequestLookup.Append(buffer[:0]))
	}
	return appendInput(entry, inputCommand, call.Payload)
}

// captureRepeatState sets requestLookup.state if call is such a query, which reads view. A sealed shard refuses the repeats
// that need it, and a restored one has yet to revoke its sessions, so both execute them.
func (s *Server) captureRepeatState(call routing.Call, view *history.View) {
	if lookup, isLookup := call.Sink.(*requestLookup); isLookup {
		if s.logsRequestLookups() {
			lookup.call.RequestLookup = view.StartRequestLookup(lookup.command.Actor, lookup.command.RequestID)
		}
		if lookup.state = (shard.RepeatState{}); !s.lifecycle.isSealed && !s.lifecycle.isRestored {
			lookup.state, lookup.slotMap = s.shard.CaptureRepeatState(&lookup.command), s.shard.SlotMap()
		}
	}
}

// DeliverReply implements routing.Sink.
func (l *requestLookup) DeliverReply(_ uint64, status routing.Status, payload []byte) {
	if status != routing.StatusAnswered {
		l.call.Sink.DeliverReply(l.call.Token, status, nil)
		return
	}
	var response *meridianv1.Response
	switch records, err := query.DecodeRequestLookup(payload); {
	case err != nil:
		response = &meridianv1.Response{Error: &meridianv1.Error{Code: meridianv1.Code_CODE_UNAVAILABLE, Message: err.Error(), RetryAfterMs: archiveRetryMs}}
	case len(records) == 1 && records[0].Error.GetClosure().GetSessionsOnly() && l.barrier == command.BarrierNone:
		// An action that another shard has acknowledged may replace this record, as soon as this shard logs it.
		l.barrier = command.BarrierAccount
		l.server.submitCalls([]routing.Call{l.makeQuery()})
		return
	default:
		if response = l.state.MakeResponse(&l.command, records); response == nil {
			l.call.RequestLookup = l.call.RequestLookup.WithRecords(records)
		}
		l.server.addUnknownShards(response.GetSession(), l.slotMap)
	}
	if response == nil {
		l.call.SlotPool = lookupSlots
		l.server.submitCalls([]routing.Call{l.call})
		return
	}
	l.call.Sink.DeliverReply(l.call.Token, routing.StatusAnswered, codec.AppendProto(nil, response))
}
