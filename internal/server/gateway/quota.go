package gateway

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/cluster/query"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
	"github.com/dovetailforge/meridian/internal/server/quota"
)

// submitWithinQuota submits the call of compiled once the node has leased enough of the quota for mint.
func (e *exchange) submitWithinQuota(call routing.Call, compiled *command.Command, mint quota.Mint) {
	call.Payload = compiled.Append(nil)
	lookup, lookupPayload := newQuotaLookup(call.Sink, compiled)
	hasMoveLimit := compiled.HasMoveLimit
	e.gateway.quotas.AwaitCharge(e.credential, mint, func(result quota.Result) {
		switch failure := result.Failure; {
		case result.Status != routing.StatusAnswered:
			call.Sink.DeliverReply(call.Token, result.Status, nil)
			return
		case failure.GetCode() == meridianv1.Code_CODE_QUOTA_EXCEEDED:
			lookup.failure, call.Sink, call.Payload = failure, lookup, lookupPayload
		case failure != nil:
			call.Sink.DeliverReply(call.Token, routing.StatusAnswered, encodeFailure(failure))
			return
		case hasMoveLimit:
			call.Sink = &limitedMove{exchange: e, call: call, mintCharge: result.Charge}
		}
		e.gateway.options.Cluster.Submit([]routing.Call{call})
	})
}

// quotaLookup is the sink of the query that replaces an action beyond a quota. The action may be a retry,
// which mints nothing and is due its stored response.
type quotaLookup struct {
	sink routing.Sink
	// action has only the fields that identify the request.
	action  command.Command
	failure *meridianv1.Error
}

// newQuotaLookup returns the sink and the payload of the call that replaces the action compiled.
func newQuotaLookup(sink routing.Sink, compiled *command.Command) (*quotaLookup, []byte) {
	lookup := &quotaLookup{sink: sink, action: command.Command{
		Type: compiled.Type, Actor: compiled.Actor, RequestID: compiled.RequestID, Fingerprint: compiled.Fingerprint, Session: compiled.Session,
	}}
	// The barrier waits for an earlier attempt that holds the actor: a handed-off one is answered before it is logged.
	return lookup, query.EncodeRequestLookup(compiled.Actor, compiled.RequestID, compiled.CredentialID, command.BarrierAccount)
}

// DeliverReply implements routing.Sink.
func (l *quotaLookup) DeliverReply(token uint64, status routing.Status, payload []byte) {
	if status != routing.StatusAnswered {
		l.sink.DeliverReply(token, status, nil)
		return
	}
	records, err := query.DecodeRequestLookup(payload)
	if err != nil {
		l.sink.DeliverReply(token, routing.StatusUnavailable, nil)
		return
	}
	response := shard.MakeStoredResponse(&l.action, records)
	if response == nil {
		response = &meridianv1.Response{Error: l.failure}
	}
	l.sink.DeliverReply(token, routing.StatusAnswered, codec.AppendProto(nil, response))
}
