package gateway_test

import (
	"errors"
	"io"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/command"
	"github.com/dovetailforge/meridian/internal/gateway"
	"github.com/dovetailforge/meridian/internal/gateway/gatewaytest"
	"github.com/dovetailforge/meridian/internal/routing"
)

func newDeferredBatch(firstTag, requestCount uint64, timeoutMs uint32) *meridianv1.RequestBatch {
	batch := &meridianv1.RequestBatch{}
	for index := range requestCount {
		request := newWalletRead(firstTag + index)
		request.TimeoutMs = timeoutMs
		batch.DeferredRequests = append(batch.DeferredRequests, request)
	}
	return batch
}

func TestNewRequestOvertakesDeferredRequestsAndAllAreAnswered(t *testing.T) {
	const deferredCount, newAccount = 4000, 8
	cluster, node := startCluster(t, gateway.Options{})
	stream := openExchange(t, cluster)
	newRequest := newWalletRead(deferredCount + 1)
	newRequest.GetRead().Accounts[0].Account = newAccount
	if err := errors.Join(stream.Send(newDeferredBatch(1, deferredCount, 60_000)),
		stream.Send(&meridianv1.RequestBatch{Requests: []*meridianv1.Request{newRequest}}), stream.CloseSend()); err != nil {
		t.Fatal(err)
	}
	calls := []*gatewaytest.Call{node.ReceiveCall()}
	for calls[len(calls)-1].Slot != command.AccountSlot(newAccount) {
		calls = append(calls, node.ReceiveCall())
	}
	if len(calls) > deferredCount {
		t.Errorf("the new request followed all %d deferred requests, expected it to overtake some", deferredCount)
	}
	for index := range deferredCount + 1 {
		if index == len(calls) {
			calls = append(calls, node.ReceiveCall())
		}
		calls[index].Answer(&meridianv1.Response{})
	}
	for responseCount := 0; responseCount < len(calls); {
		responseCount += len(mustSucceed(stream.Recv()).Responses)
	}
	if _, err := stream.Recv(); !errors.Is(err, io.EOF) {
		t.Errorf("%v after the last response, expected EOF", err)
	}
}

func TestDeferredRequestExpiresInTheQueue(t *testing.T) {
	cluster, _ := startCluster(t, gateway.Options{Cluster: committingShards{}})
	stream, _ := openFramedStream(t, cluster)
	responses := exchangeFrames(t, stream, mustSucceed(newDeferredBatch(1, 1, 1).MarshalVT()))
	if len(responses) != 1 || responses[0].Error.GetCode() != meridianv1.Code_CODE_DEADLINE_EXCEEDED {
		t.Errorf("responses %v, expected CODE_DEADLINE_EXCEEDED", responses)
	}
}

func TestFullDeferredQueueRefusesRequests(t *testing.T) {
	const requestCount = 100_000
	cluster, _ := startCluster(t, gateway.Options{Cluster: silentShards{}})
	stream := openExchange(t, cluster)
	for index := range uint64(3) {
		if err := stream.Send(newDeferredBatch(1+index*requestCount, requestCount, 60_000)); err != nil {
			t.Fatal(err)
		}
	}
	if response := mustSucceed(stream.Recv()).Responses[0]; response.Error.GetCode() != meridianv1.Code_CODE_OVERLOADED {
		t.Errorf("response %v, expected CODE_OVERLOADED", response)
	}
}

// silentShards answers no call.
type silentShards struct{}

func (silentShards) Submit([]routing.Call) {}
