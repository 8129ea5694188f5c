package gateway_test

import (
	"context"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

// blockingQueries answers each GetItem, once the test releases it, with its item ID as the timestamp.
type blockingQueries struct {
	gateway.Queries
	started, released chan struct{}
}

func (q blockingQueries) AppendResponse(_ context.Context, buffer []byte, request *meridianv1.Request, _ time.Duration) []byte {
	q.started <- struct{}{}
	<-q.released
	return append(buffer, mustSucceed((&meridianv1.Response{Timestamp: int64(request.GetGetItem().ItemId)}).MarshalVT())...)
}

func TestNoQueryWaitsForAnother(t *testing.T) {
	const queryCount = 700 // More than the pool keeps idle.
	queries := blockingQueries{started: make(chan struct{}, queryCount), released: make(chan struct{}, queryCount)}
	cluster, _ := startCluster(t, gateway.Options{Queries: queries})
	ledger := cluster.Dial(client.Options{})
	for round := range 2 {
		var results [queryCount]gatewaytest.Results
		for index := range results {
			query := &meridianv1.GetItem{ItemId: uint64(round*queryCount + index)}
			results[index] = gatewaytest.Submit(t, ledger, &meridianv1.Request{Body: &meridianv1.Request_GetItem{GetItem: query}})
			gatewaytest.Receive(t, queries.started)
		}
		for range results {
			queries.released <- struct{}{}
		}
		for index, result := range results {
			if actual, expected := result.Expect(t, client.OutcomeCommitted, codeOK).Response().Timestamp, int64(round*queryCount+index); actual != expected {
				t.Fatalf("answer %d, expected %d", actual, expected)
			}
		}
	}
}
