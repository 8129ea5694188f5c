package shardserver

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/cluster/query"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

// archiveRetryMs is the delay after which a caller should retry if the archive is unavailable.
const archiveRetryMs = 1000

// requestLookup is the sink of the query that looks for the result of a call before it is logged.
//
// Every replica checks a logged request ID for a duplicate, and must wait for the archive if it has deleted
// that record. So the leader answers such a call itself, and a slow or unavailable archive delays only that call.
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

// replaceOldRequests returns calls with a query in place of each whose result some replica may have only in the archive.
func (s *Server) replaceOldRequests(calls []routing.Call) []routing.Call {
	if !s.history.UsesArchive() {
		return calls
	}
	now, replaced := s.options.Runtime.WallTime(), make([]routing.Call, len(calls))
	for index, call := range calls {
		replaced[index] = call
		if requestID, hasID := command.PeekRequestID(call.Payload); !hasID || s.history.IsRecentRequest(command.PeekHeader(call.Payload).Actor, requestID, now) {
			continue
		}
		if lookup := (&requestLookup{server: s, call: call}); lookup.command.Decode(call.Payload) == nil {
			replaced[index] = lookup.makeQuery()
		}
	}
	return replaced
}

// captureRepeatState sets requestLookup.state if call is such a query. A sealed shard refuses the repeats that need it,
// and a restored one has yet to revoke its sessions, so both execute them.
func (s *Server) captureRepeatState(call routing.Call) {
	if lookup, isLookup := call.Sink.(*requestLookup); isLookup {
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
		response = l.state.MakeResponse(&l.command, records)
		l.server.addUnknownShards(response.GetSession(), l.slotMap)
	}
	if response == nil {
		l.server.submitCalls([]routing.Call{l.call})
		return
	}
	l.call.Sink.DeliverReply(l.call.Token, routing.StatusAnswered, codec.AppendProto(nil, response))
}
