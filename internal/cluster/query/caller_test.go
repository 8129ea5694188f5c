package query_test

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/query"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
)

// callerRecorder refuses every call, and keeps the Caller of the last.
type callerRecorder struct {
	routing.Cluster
	platform.Runtime
	lastCaller routing.Caller
}

func (r *callerRecorder) MonotonicTime() time.Duration { return 0 }

func (r *callerRecorder) Submit(calls []routing.Call) {
	for _, call := range calls {
		r.lastCaller = call.Caller
		call.Sink.DeliverReply(call.Token, routing.StatusNoQuorum, nil)
	}
}

func TestQueriesIdentifyTheirCredential(t *testing.T) {
	recorder, expected := &callerRecorder{}, routing.MakeCaller(7)
	request := &meridianv1.Request{Body: &meridianv1.Request_ListHistory{ListHistory: &meridianv1.ListHistory{Account: 1}}}
	query.NewService(recorder, recorder).AppendResponse(routing.WithCaller(t.Context(), expected), nil, request, time.Minute)
	if recorder.lastCaller != expected {
		t.Errorf("the query's call has caller %v, expected %v", recorder.lastCaller, expected)
	}
}
