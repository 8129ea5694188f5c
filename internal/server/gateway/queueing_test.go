package gateway_test

import (
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/server/admission"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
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
	cluster, node := startCluster(t, gateway.Options{ProcessorCount: 1})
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
	answerCalls(node, calls, deferredCount+1)
	countCodes(stream, deferredCount+1)
	if _, err := stream.Recv(); !errors.Is(err, io.EOF) {
		t.Errorf("%v after the last response, expected EOF", err)
	}
}

func TestDeferredRequestExpiresInTheQueue(t *testing.T) {
	cluster, _ := startCluster(t, gateway.Options{Cluster: silentShards{}, ProcessorCount: 1})
	stream, _ := openFramedStream(t, cluster)
	responses := exchangeFrames(t, stream, mustSucceed(newDeferredBatch(1, burstRequestCount, 1).MarshalVT()))
	if len(responses) == 0 {
		t.Fatal("no response, expected CODE_DEADLINE_EXCEEDED")
	}
	for _, response := range responses {
		if response.Error.GetCode() != meridianv1.Code_CODE_DEADLINE_EXCEEDED {
			t.Fatalf("response %v, expected CODE_DEADLINE_EXCEEDED", response)
		}
	}
}

// A transaction is decoded only when its request leaves the queue.
func TestMalformedTransactionOfQueuedRequestIsRejected(t *testing.T) {
	cluster, _ := startCluster(t, gateway.Options{Cluster: silentShards{}})
	stream, request, transaction := openExchangeWithRole(t, cluster, meridianv1.Role_ROLE_OPERATOR), newBuyOrder(9), &meridianv1.Transaction{}
	transaction.ProtoReflect().SetUnknown([]byte{0xff})
	request.GetAction().Body = &meridianv1.Action_Transaction{Transaction: transaction}
	if err := stream.Send(&meridianv1.RequestBatch{DeferredRequests: []*meridianv1.Request{request}}); err != nil {
		t.Fatal(err)
	}
	responses := mustSucceed(stream.Recv()).Responses
	if len(responses) != 1 || responses[0].Tag != request.Tag || !strings.HasPrefix(responses[0].Error.GetMessage(), "decode request") {
		t.Errorf("responses %v, expected a decoding error with tag %d", responses, request.Tag)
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

// burstRequestCount is several times the minimum limit of one processor.
const burstRequestCount = 8000

func sendBurst(t *testing.T, stream meridianv1.Ledger_ExchangeClient, newRequest func(tag uint64) *meridianv1.Request, last *meridianv1.Request) {
	batch := &meridianv1.RequestBatch{}
	for index := range uint64(burstRequestCount - 1) {
		batch.Requests = append(batch.Requests, newRequest(1+index))
	}
	last.Tag, batch.Requests = burstRequestCount, append(batch.Requests, last)
	if err := stream.Send(batch); err != nil {
		t.Fatal(err)
	}
}

func newBuyOrder(tag uint64) *meridianv1.Request { return newOrderForBook(tag, 34) }

func newOrderForBook(tag uint64, commodity uint32) *meridianv1.Request {
	order := &meridianv1.PlaceOrder{Commodity: commodity, Side: meridianv1.Side_SIDE_BUY, Price: 1, Quantity: 1}
	action := &meridianv1.Action{Actor: 7, RequestId: []byte("0123456789abcdef"), Body: &meridianv1.Action_PlaceOrder{PlaceOrder: order}}
	return &meridianv1.Request{Tag: tag, Body: &meridianv1.Request_Action{Action: action}}
}

func TestBurstIsQueuedAndDoesNotDelayOtherWork(t *testing.T) {
	checkout := client.NewCheckout(7, &meridianv1.Checkout{AllItems: true})
	checkout.GetAction().Session, checkout.GetAction().RequestId = &meridianv1.Session{Location: 1, Incarnation: 1}, []byte("0123456789abcdef")
	for _, test := range []struct {
		name       string
		newRequest func(tag uint64) *meridianv1.Request
		other      *meridianv1.Request
	}{
		{name: "renewal after reads", newRequest: newWalletRead, other: newRenewal(1)},
		{name: "checkout after reads", newRequest: newWalletRead, other: checkout},
		{name: "order of an idle book after orders of one book", newRequest: newBuyOrder, other: newOrderForBook(0, 34+1021)},
		{name: "read after orders of one book", newRequest: newBuyOrder, other: newWalletRead(0)},
	} {
		t.Run(test.name, func(t *testing.T) {
			cluster, node := startCluster(t, gateway.Options{ProcessorCount: 1, Runtime: &manualClock{}})
			stream := openExchangeWithRole(t, cluster, meridianv1.Role_ROLE_OPERATOR)
			sendBurst(t, stream, test.newRequest, test.other)
			calls := []*gatewaytest.Call{node.ReceiveCall()}
			for last := calls[0]; last.Class == calls[0].Class && last.Commodity == calls[0].Commodity; last = calls[len(calls)-1] {
				calls = append(calls, node.ReceiveCall())
			}
			if len(calls) > burstRequestCount*2/3 {
				t.Errorf("%d of %d requests started before any answer, expected at most the limit", len(calls), burstRequestCount)
			}
			answerCalls(node, calls, burstRequestCount)
			if counts := countCodes(stream, burstRequestCount); counts[codeOK] != burstRequestCount {
				t.Errorf("response counts %v, expected %d of CODE_OK", counts, burstRequestCount)
			}
		})
	}
}

func TestQueuedRequestIsRefusedAfterHalfOfItsTimeout(t *testing.T) {
	const timeout = time.Second
	clock := &manualClock{}
	cluster, node := startCluster(t, gateway.Options{ProcessorCount: 1, Runtime: clock})
	stream := openExchangeWithRole(t, cluster, meridianv1.Role_ROLE_OPERATOR)
	sendBurst(t, stream, func(tag uint64) *meridianv1.Request {
		request := newWalletRead(tag)
		request.TimeoutMs = uint32(timeout.Milliseconds())
		return request
	}, newRenewal(1))
	calls := []*gatewaytest.Call{node.ReceiveCall()}
	for calls[len(calls)-1].Class != routing.ClassSession {
		calls = append(calls, node.ReceiveCall())
	}
	clock.time.Store(int64(timeout / 2))
	answerCalls(node, calls, len(calls))
	counts := countCodes(stream, burstRequestCount)
	if refusedCount := counts[meridianv1.Code_CODE_OVERLOADED]; refusedCount == 0 || refusedCount != burstRequestCount-len(calls) {
		t.Errorf("response counts %v, expected CODE_OVERLOADED for all but the %d requests that started at once", counts, len(calls))
	}
}

func TestQueueOfStalledClusterRefusesItsOldestRequests(t *testing.T) {
	clock := &manualClock{}
	cluster, node := startCluster(t, gateway.Options{ProcessorCount: 1, Runtime: clock})
	stream := openExchangeWithRole(t, cluster, meridianv1.Role_ROLE_OPERATOR)
	sendBurst(t, stream, newWalletRead, newRenewal(1))
	queuedCount := burstRequestCount - 1
	for node.ReceiveCall().Class != routing.ClassSession {
		queuedCount--
	}
	queuedBytes := node.Gateway.Stats().Admission.UsedBytes[admission.PoolQueued]
	clock.time.Store(int64(3 * time.Second))
	if counts := countCodes(stream, queuedCount); queuedCount == 0 || counts[meridianv1.Code_CODE_OVERLOADED] != queuedCount {
		t.Errorf("response counts %v, expected CODE_OVERLOADED for %d queued requests", counts, queuedCount)
	}
	if finalBytes := node.Gateway.Stats().Admission.UsedBytes[admission.PoolQueued]; queuedBytes == 0 || finalBytes != 0 {
		t.Errorf("PoolQueued went from %d to %d, expected from above 0 to 0", queuedBytes, finalBytes)
	}
}

// answerCalls answers the calls in received, and then further ones until it has answered totalCount.
func answerCalls(node *gatewaytest.Node, received []*gatewaytest.Call, totalCount int) {
	for _, call := range received {
		call.Answer(&meridianv1.Response{})
	}
	for range totalCount - len(received) {
		node.ReceiveCall().Answer(&meridianv1.Response{})
	}
}

func countCodes(stream meridianv1.Ledger_ExchangeClient, responseCount int) map[meridianv1.Code]int {
	counts := map[meridianv1.Code]int{}
	for responseCount > 0 {
		for _, response := range mustSucceed(stream.Recv()).Responses {
			counts[response.Error.GetCode()]++
			responseCount--
		}
	}
	return counts
}

// manualClock is a Runtime whose monotonic time only the test advances.
type manualClock struct {
	platform.Runtime
	time    atomic.Int64
	version clusterversion.Gate
}

func (c *manualClock) ClusterVersion() *clusterversion.Gate { return &c.version }

func (c *manualClock) MonotonicTime() time.Duration { return time.Duration(c.time.Load()) }

func TestQueuedMintCountsAgainstTheQuotaFromItsStart(t *testing.T) {
	budgets, clock := admission.DefaultBudgets, &manualClock{Runtime: platform.NewSystem(nil)}
	budgets[admission.PoolInteractive] = 2000
	cluster, node := startCluster(t, gateway.Options{Budgets: budgets, Runtime: clock})
	credentials := cluster.IssueCredentials(&meridianv1.Credential{Role: meridianv1.Role_ROLE_SERVICE, MoneyQuota: 5})
	stream := mustSucceed(meridianv1.NewLedgerClient(dialGRPC(t, credentials, credentials.Token)).Exchange(t.Context()))
	sendMint := func() {
		mint := gatewaytest.NewMint(7, 5)
		mint.Tag, mint.TimeoutMs, mint.GetAction().RequestId = 2, 60_000, client.NewRequestID()
		mustSucceed(0, stream.Send(&meridianv1.RequestBatch{DeferredRequests: []*meridianv1.Request{mint}}))
	}
	mustSucceed(0, stream.Send(&meridianv1.RequestBatch{Requests: []*meridianv1.Request{newWalletRead(1)}}))
	read := node.ReceiveCall()
	sendMint()
	waitUntil(t, "the mint is queued", func() bool { return getUsedBytes(node, admission.PoolDeferred) > 0 })
	clock.time.Store(int64(50 * time.Second))
	read.Answer(&meridianv1.Response{})
	node.ReceiveCall().Answer(&meridianv1.Response{})
	countCodes(stream, 2)
	clock.time.Store(int64(61 * time.Second))
	sendMint()
	// An action beyond a quota is replaced by a lookup.
	if second := node.ReceiveCall(); second.Command.Type != command.TypeQuery {
		t.Error("the whole quota was minted twice within 11 s")
	}
}
