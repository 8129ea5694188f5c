package gateway

import (
	"math"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/cluster/query"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
	"github.com/dovetailforge/meridian/internal/server/quota"
)

const (
	// maxClockError bounds the difference between two nodes' readings of the cluster's time.
	maxClockError = time.Second
	// responseErrorField is the number of Response.error.
	responseErrorField = 2
)

// getChargeTimeout returns how long the mint of call may take to commit. A short timeout of the call does not shorten that, so
// that a leader whose clock is ahead does not refuse every attempt.
func (g *Gateway) getChargeTimeout(call routing.Call) time.Duration {
	return max(call.Deadline-g.options.Runtime.MonotonicTime(), defaultRequestTimeout) + maxClockError
}

// attachCharge makes the shards refuse compiled once charge no longer covers it, and makes the reply to call settle charge.
func (e *exchange) attachCharge(call *routing.Call, compiled *command.Command, mint quota.Mint, charge quota.Charge) {
	call.Sink = &chargedMint{exchange: e, mint: mint, charge: charge}
	options := &e.gateway.options
	if options.GetTimeBounds == nil || options.Runtime.ClusterVersion().Active() < clusterversion.Version8 {
		return
	}
	// The time is read first, so a pause between the two readings makes the deadline earlier. An unknown time gives none.
	if _, latestTime := options.GetTimeBounds(); latestTime < math.MaxInt64-int64(2*maxRequestTimeout) {
		compiled.CommitDeadline = max(1, latestTime+int64(e.gateway.quotas.GetRemainingTime(charge)-maxClockError))
	}
}

// chargedMint is the sink of a mint under a quota.
type chargedMint struct {
	exchange *exchange
	mint     quota.Mint
	charge   quota.Charge
}

// DeliverReply implements routing.Sink.
func (m *chargedMint) DeliverReply(token uint64, status routing.Status, payload []byte) {
	if status == routing.StatusAnswered && isStoredResult(payload) {
		m.exchange.gateway.quotas.SettleCharge(m.exchange.credential, m.mint, m.charge)
	}
	m.exchange.DeliverReply(token, status, payload)
}

// isStoredResult reports whether an encoded Response has a commit or a guard's rejection, after which no attempt of its action commits.
func isStoredResult(response []byte) bool {
	for fields := (wire.Scanner{Remaining: response}); fields.Scan(); {
		if fields.Number == responseErrorField {
			failure := &meridianv1.Error{}
			return failure.UnmarshalVT(fields.Bytes) == nil && failure.Code/100 == 4 && failure.Code != meridianv1.Code_CODE_REQUEST_CLOSED
		}
	}
	return true
}

// submitWithinQuota submits the call of compiled once the node has leased enough of the quota for mint.
func (e *exchange) submitWithinQuota(call routing.Call, compiled *command.Command, mint quota.Mint) {
	encoded := compiled.Append(nil)
	lookup, lookupPayload := newQuotaLookup(call.Sink, compiled)
	e.gateway.quotas.AwaitCharge(e.credential, mint, e.gateway.getChargeTimeout(call), func(result quota.Result) {
		switch failure := result.Failure; {
		case result.Status != routing.StatusAnswered:
			call.Sink.DeliverReply(call.Token, result.Status, nil)
			return
		case failure.GetCode() == meridianv1.Code_CODE_QUOTA_EXCEEDED:
			lookup.failure, call.Sink, call.Payload = failure, lookup, lookupPayload
		case failure != nil:
			call.Sink.DeliverReply(call.Token, routing.StatusAnswered, encodeFailure(failure))
			return
		default:
			var charged command.Command
			_ = charged.Decode(encoded) // Append has encoded it.
			e.attachCharge(&call, &charged, mint, result.Charge)
			if call.Payload = charged.Append(nil); charged.HasMoveLimit {
				call.Sink = &limitedMove{exchange: e, call: call, sink: call.Sink}
			}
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
