package gateway_test

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

const (
	receiveLimitKey = "meridian-max-receive-bytes"
	oversizedBytes  = 9 << 20
)

// sizedAnswers answers every read with 26 KB, and every query with oversizedBytes. Its feed has one such record.
type sizedAnswers struct{}

func newSizedRecord(timestamp int64, sizeBytes int) *meridianv1.TransactionRecord {
	return &meridianv1.TransactionRecord{Timestamp: timestamp, TransactionId: 7, Metadata: bytes.Repeat([]byte("abc"), sizeBytes/3)}
}

func (sizedAnswers) Submit(calls []routing.Call) {
	payload := mustSucceed((&meridianv1.Response{Transaction: newSizedRecord(1, 26_000)}).MarshalVT())
	for _, call := range calls {
		call.Sink.DeliverReply(call.Token, routing.StatusAnswered, payload)
	}
}

func (sizedAnswers) AppendResponse(_ context.Context, buffer []byte, _ *meridianv1.Request, _ time.Duration) []byte {
	return append(buffer, mustSucceed((&meridianv1.Response{Transaction: newSizedRecord(1, oversizedBytes)}).MarshalVT())...)
}

func listSizedRecords() []*meridianv1.TransactionRecord {
	return []*meridianv1.TransactionRecord{newSizedRecord(1, 3<<20), newSizedRecord(2, 3<<20), newSizedRecord(3, oversizedBytes), newSizedRecord(4, 9)}
}

func (sizedAnswers) Feed(_ context.Context, _ *meridianv1.FeedRequest, send func(*meridianv1.FeedBatch) error) error {
	return send(&meridianv1.FeedBatch{Records: listSizedRecords(), Position: &meridianv1.Position{Timestamp: 5}})
}

// dialDefaultClient returns a gRPC client with the library's default settings, and a context with its token.
func dialDefaultClient(t *testing.T) (context.Context, meridianv1.LedgerClient, *gatewaytest.Cluster) {
	cluster, _ := startCluster(t, gateway.Options{Cluster: sizedAnswers{}, Queries: sizedAnswers{}})
	reader := issueCredentials(cluster, meridianv1.Role_ROLE_READER)
	transport := grpc.WithTransportCredentials(credentials.NewTLS(mustSucceed(reader.NewTLSConfig())))
	connection := mustSucceed(grpc.NewClient("passthrough:///"+reader.Addresses[0], transport, grpc.WithNoProxy()))
	t.Cleanup(func() { connection.Close() })
	return metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+reader.Token), meridianv1.NewLedgerClient(connection), cluster
}

func newOversizedQuery(tag uint64) *meridianv1.Request {
	return &meridianv1.Request{Tag: tag, Body: &meridianv1.Request_GetItem{GetItem: &meridianv1.GetItem{ItemId: 1}}}
}

// exchangeRequests returns the responses to requests by tag.
func exchangeRequests(t *testing.T, stream meridianv1.Ledger_ExchangeClient, requests ...*meridianv1.Request) map[uint64]*meridianv1.Response {
	if err := stream.Send(&meridianv1.RequestBatch{Requests: requests}); err != nil {
		t.Fatal(err)
	}
	responses := map[uint64]*meridianv1.Response{}
	for len(responses) < len(requests) {
		batch, err := stream.Recv()
		if err != nil {
			t.Fatalf("the stream ended after %d of %d responses: %v", len(responses), len(requests), err)
		}
		for _, response := range batch.Responses {
			responses[response.Tag] = response
		}
	}
	return responses
}

func TestDefaultGRPCClientGetsEveryResponse(t *testing.T) {
	ctx, ledger, _ := dialDefaultClient(t)
	const oversizedTag = 1000
	requests := []*meridianv1.Request{newOversizedQuery(oversizedTag)}
	for tag := range uint64(400) {
		requests = append(requests, newWalletRead(tag+1))
	}
	for tag, response := range exchangeRequests(t, mustSucceed(ledger.Exchange(ctx)), requests...) {
		if tag != oversizedTag && response.Transaction == nil {
			t.Fatalf("read %d has error %v", tag, response.Error)
		}
		if failure := response.Error; tag == oversizedTag &&
			(failure.GetCode() != meridianv1.Code_CODE_LIMIT_EXCEEDED || !strings.Contains(failure.Message, receiveLimitKey)) {
			t.Fatalf("the oversized response has error %v, expected one that names %s", failure, receiveLimitKey)
		}
	}
}

func TestRaisedReceiveLimitAdmitsOversizedMessages(t *testing.T) {
	ctx, ledger, cluster := dialDefaultClient(t)
	raisedContext, raisedLimit := metadata.AppendToOutgoingContext(ctx, receiveLimitKey, "16777216"), grpc.MaxCallRecvMsgSize(16<<20)
	if response := exchangeRequests(t, mustSucceed(ledger.Exchange(raisedContext, raisedLimit)), newOversizedQuery(1))[1]; response.Transaction == nil {
		t.Errorf("the response has error %v", response.Error)
	}
	if batches, err := receiveFeed(ledger.Feed(raisedContext, &meridianv1.FeedRequest{}, raisedLimit)); len(batches) != len(listSizedRecords()) {
		t.Errorf("the feed ended after %d batches: %v", len(batches), err)
	}
	if _, err := cluster.Dial(client.Options{Protocol: client.ProtocolGRPC}).Call(t.Context(), newOversizedQuery(0)); err != nil {
		t.Errorf("the SDK's call over gRPC failed: %v", err)
	}
	_, err := receiveFeed(ledger.Feed(metadata.AppendToOutgoingContext(ctx, receiveLimitKey, "16MiB"), &meridianv1.FeedRequest{}))
	if !strings.Contains(err.Error(), `"16MiB", expected an integer`) {
		t.Errorf("a malformed limit returned %v", err)
	}
}

func receiveFeed(stream meridianv1.Ledger_FeedClient, err error) (batches []*meridianv1.FeedBatch, _ error) {
	for err == nil {
		var batch *meridianv1.FeedBatch
		if batch, err = stream.Recv(); err == nil {
			batches = append(batches, batch)
		}
	}
	return batches, err
}

func TestOversizedFeedRecordIsRefusedOrSentInParts(t *testing.T) {
	ctx, ledger, cluster := dialDefaultClient(t)
	batches, err := receiveFeed(ledger.Feed(ctx, &meridianv1.FeedRequest{}))
	if len(batches) != 2 || batches[1].Position.Timestamp != 2 || !strings.Contains(err.Error(), receiveLimitKey) {
		t.Fatalf("the feed ended after %d batches with %v, expected 2 and an error that names %s", len(batches), err, receiveLimitKey)
	}
	batches, _ = receiveFeed(ledger.Feed(ctx, &meridianv1.FeedRequest{AcceptRecordParts: true}))
	var timestamps []int64
	for _, batch := range batches {
		timestamps = append(timestamps, batch.Position.GetTimestamp())
	}
	if expected := slices.Concat([]int64{1, 2}, make([]int64, oversizedBytes>>20), []int64{3, 5}); !slices.Equal(timestamps, expected) {
		t.Fatalf("the batches have the positions %v, expected %v", timestamps, expected)
	}
	var records []*meridianv1.TransactionRecord
	err = cluster.Dial(client.Options{}).Feed(t.Context(), &meridianv1.FeedRequest{}, func(batch *meridianv1.FeedBatch) error {
		records = append(records, batch.Records...)
		return nil
	})
	if err != nil || !slices.EqualFunc(records, listSizedRecords(), (*meridianv1.TransactionRecord).EqualVT) {
		t.Fatalf("the SDK's feed has %d records and error %v, expected the 4 that were sent", len(records), err)
	}
}
