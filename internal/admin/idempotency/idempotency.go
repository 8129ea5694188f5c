// Package idempotency lets an operator's tool apply an action at most once, with no state of its own.
//
// One derived request ID is not enough for that: a stored rejection, a closure or another caller's action
// would block it for ever. An action therefore has a sequence of IDs, and uses the first that is not
// blocked. A blocked ID stays blocked, so all runs of a tool, also concurrent ones, choose the same.
package idempotency

import (
	"context"
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// Key identifies an action without a session.
type Key struct {
	Actor uint64
	// Kind is the kind of the action's record.
	Kind string
	// MakeRequestID returns the ID with the index generation, which starts at 0.
	MakeRequestID func(generation uint32) []byte
}

// State is what the ledger has stored for a Key.
type State struct {
	// RequestID is the ID under which the action has committed, or must be sent.
	RequestID []byte
	// Record is set if the action has committed.
	Record *meridianv1.TransactionRecord
}

// FindState looks up the request IDs of the key until one is unused or holds the committed action.
func (k Key) FindState(ctx context.Context, ledger *client.Client) (State, error) {
	for generation := uint32(0); ; generation++ {
		requestID := k.MakeRequestID(generation)
		switch record, err := findFinalRecord(ctx, ledger, k.Actor, requestID); {
		// An instance's closure does not block the ID, so another run may be using it.
		case client.GetCode(err) == meridianv1.Code_CODE_NOT_FOUND || record.GetError().GetClosure().GetSessionsOnly():
			return State{RequestID: requestID}, nil
		case err != nil:
			return State{}, fmt.Errorf("look up request %x of account %d: %w", requestID, k.Actor, err)
		case record.Result != nil && record.Kind == k.Kind && record.Session == nil:
			return State{RequestID: requestID, Record: record}, nil
		}
	}
}

// findFinalRecord returns the record of a request ID. A session's record does not block the ID for a run that looked
// it up earlier, so the ID is then closed first.
func findFinalRecord(ctx context.Context, ledger *client.Client, actor uint64, requestID []byte) (*meridianv1.TransactionRecord, error) {
	lookup := &meridianv1.Request{Body: &meridianv1.Request_GetTransaction{GetTransaction: &meridianv1.GetTransaction{Actor: actor, RequestId: requestID}}}
	response, err := ledger.Call(ctx, lookup)
	if err != nil || !command.IsSessionRecord(response.Transaction) {
		return response.GetTransaction(), err
	}
	resolution := client.NewResolve(actor, requestID)
	resolution.GetResolveRequest().WithoutSession = true
	if _, err := ledger.Call(ctx, resolution); err != nil && client.GetCode(err)/100 != 4 {
		return nil, err
	}
	response, err = ledger.Call(ctx, lookup)
	return response.GetTransaction(), err
}

// HasBody reports whether Record was committed by an action with the body of request.
func (s State) HasBody(request *meridianv1.Request) bool {
	compiled, refusal := new(command.Compiler).Compile(request, "")
	return refusal == nil && s.Record != nil && compiled.Fingerprint == s.Record.Fingerprint
}
