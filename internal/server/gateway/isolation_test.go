package gateway_test

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/server/admission"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(gatewaytest.Timeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func getUsedBytes(node *gatewaytest.Node, pool admission.Pool) int64 {
	return node.Gateway.Stats().Admission.UsedBytes[pool]
}

func TestQueuedOrderOfIdleBookDoesNotWaitForSaturatedBook(t *testing.T) {
	const saturatedBook, idleBook = 34, 35
	cluster, node := startCluster(t, gateway.Options{ProcessorCount: 1, Runtime: &manualClock{}})
	stream := openExchangeWithRole(t, cluster, meridianv1.Role_ROLE_OPERATOR)
	sendBurst(t, stream, newBuyOrder, newOrderForBook(0, saturatedBook))
	sendBurst(t, stream, func(tag uint64) *meridianv1.Request { return newOrderForBook(tag, idleBook) }, newOrderForBook(0, idleBook))
	for answeredCount := 0; answeredCount < burstRequestCount; {
		if call := node.ReceiveCall(); call.Commodity == idleBook {
			call.Answer(&meridianv1.Response{})
			answeredCount++
		}
	}
}

func TestUnaryCallWaitsInTheQueue(t *testing.T) {
	budgets := admission.DefaultBudgets
	budgets[admission.PoolInteractive] = 2000
	cluster, node := startCluster(t, gateway.Options{Budgets: budgets, Runtime: &manualClock{}})
	connection := mustSucceed(issueCredentials(cluster, meridianv1.Role_ROLE_READER).DialGRPC(node.Address))
	defer connection.Close()
	responses := make(chan *meridianv1.Response, 2)
	for range cap(responses) {
		go func() {
			response, _ := meridianv1.NewLedgerClient(connection).Call(t.Context(), newWalletRead(1))
			responses <- response
		}()
		waitUntil(t, "a call has started", func() bool { return getUsedBytes(node, admission.PoolInteractive) > 0 })
	}
	waitUntil(t, "a call is queued", func() bool { return getUsedBytes(node, admission.PoolQueued) > 0 })
	for range cap(responses) {
		node.ReceiveCall().Answer(&meridianv1.Response{})
		if response := gatewaytest.Receive(t, responses); response == nil || response.Error != nil {
			t.Errorf("response %v, expected success", response)
		}
	}
}

func TestUnaryCallOvertakesTheQueueOfAStream(t *testing.T) {
	const unaryAccount = 8
	cluster, node := startCluster(t, gateway.Options{ProcessorCount: 1, Runtime: &manualClock{}})
	credentials := issueCredentials(cluster, meridianv1.Role_ROLE_READER)
	connection := mustSucceed(credentials.DialGRPC(node.Address))
	defer connection.Close()
	ledger := meridianv1.NewLedgerClient(connection)
	sendBurst(t, mustSucceed(ledger.Exchange(t.Context())), newWalletRead, newWalletRead(0))
	calls := []*gatewaytest.Call{node.ReceiveCall()}
	var queuedBytes int64
	waitUntil(t, "the burst is queued", func() bool {
		previousBytes := queuedBytes
		time.Sleep(20 * time.Millisecond)
		queuedBytes = getUsedBytes(node, admission.PoolQueued)
		return queuedBytes > 0 && queuedBytes == previousBytes
	})
	usedBytes := node.Gateway.Stats().Admission.UsedBytes
	go func() {
		_, _ = ledger.Call(t.Context(), client.NewRead(nil, &meridianv1.AccountQuery{Account: unaryAccount, Wallets: true}))
	}()
	waitUntil(t, "the unary call has arrived", func() bool { return node.Gateway.Stats().Admission.UsedBytes != usedBytes })
	for last := calls[0]; last.Slot != command.AccountSlot(unaryAccount); last = calls[len(calls)-1] {
		last.Answer(&meridianv1.Response{})
		calls = append(calls, node.ReceiveCall())
	}
	if len(calls) > burstRequestCount/2 {
		t.Errorf("the unary call started after %d of the stream's %d requests, expected at most half", len(calls)-1, burstRequestCount)
	}
}

// inventoryShards answers every call at once with response.
type inventoryShards struct {
	response  []byte
	callCount atomic.Int64
}

func newInventoryShards() *inventoryShards {
	item := &meridianv1.Item{Attributes: make([]byte, 1<<20)}
	read := &meridianv1.ReadResult{Accounts: []*meridianv1.AccountView{{Items: []*meridianv1.Item{item}}}}
	return &inventoryShards{response: mustSucceed((&meridianv1.Response{Read: read}).MarshalVT())}
}

func (s *inventoryShards) Submit(calls []routing.Call) {
	for _, call := range calls {
		s.callCount.Add(1)
		call.Sink.DeliverReply(call.Token, routing.StatusAnswered, s.response)
	}
}

func newInventoryRead(tag uint64) *meridianv1.Request {
	request := client.NewRead(nil, &meridianv1.AccountQuery{Account: 7, ItemLimit: 1000})
	request.Tag = tag
	return request
}

func TestUnreadResponsesAreBoundedAndFreedWithTheirConnections(t *testing.T) {
	const streamCount, readCount = 10, 200
	for name, newRead := range map[string]func(uint64) *meridianv1.Request{"expected size": newInventoryRead, "unexpected size": newWalletRead} {
		t.Run(name, func(t *testing.T) {
			shards := newInventoryShards()
			cluster, node := startCluster(t, gateway.Options{Cluster: shards, Runtime: &manualClock{}})
			connection := mustSucceed(issueCredentials(cluster, meridianv1.Role_ROLE_READER).DialGRPC(node.Address))
			defer connection.Close()
			batch := &meridianv1.RequestBatch{}
			for tag := range uint64(readCount) {
				batch.Requests = append(batch.Requests, newRead(1+tag))
			}
			for range streamCount {
				if err := mustSucceed(meridianv1.NewLedgerClient(connection).Exchange(t.Context())).Send(batch); err != nil {
					t.Fatal(err)
				}
			}
			waitUntil(t, "all reads have arrived", func() bool { return node.Gateway.Stats().RequestCount == streamCount*readCount })
			if _, err := cluster.Dial(client.Options{Retry: singleAttempt}).Call(t.Context(), newInventoryRead(0)); err != nil {
				t.Errorf("read with another credential: %v", err)
			}
			stats := node.Gateway.Stats()
			keptCount, heldBytes := shards.callCount.Load()-stats.OverloadedCount, stats.Admission.UsedBytes[admission.PoolResponses]
			if keptCount > streamCount*readCount/5 || heldBytes > admission.DefaultBudgets[admission.PoolResponses] {
				t.Errorf("%d responses of 1 MiB were accepted and %d bytes are held, expected only the budget and the transport's buffers", keptCount, heldBytes)
			}
			if name == "expected size" && stats.OverloadedCount > 0 {
				t.Errorf("%d responses were discarded, expected their reads to wait", stats.OverloadedCount)
			}
			// The other client is still connected, and has read its response.
			_ = connection.Close()
			waitUntil(t, "all memory is free", func() bool { return node.Gateway.Stats().Admission.UsedBytes == [admission.PoolCount]int64{} })
		})
	}
}

// floodingFeed sends batches until send fails.
type floodingFeed struct {
	endlessQueries
	activeCount atomic.Int64
}

func (f *floodingFeed) Feed(_ context.Context, _ *meridianv1.FeedRequest, send func(*meridianv1.FeedBatch) error) (err error) {
	f.activeCount.Add(1)
	defer f.activeCount.Add(-1)
	for batch := (&meridianv1.FeedBatch{RecordPart: make([]byte, 256<<10)}); err == nil; {
		err = send(batch)
	}
	return err
}

func TestUnreadFeedsYieldToAnotherCredential(t *testing.T) {
	for _, protocol := range []string{"gRPC", "HTTP"} {
		t.Run(protocol, func(t *testing.T) {
			feeds := &floodingFeed{}
			cluster, node := startCluster(t, gateway.Options{Queries: feeds, Runtime: &manualClock{}})
			openFeed := func(credentials *client.Credentials) error {
				connection := mustSucceed(credentials.DialGRPC(node.Address))
				t.Cleanup(func() { _ = connection.Close() })
				_, err := mustSucceed(meridianv1.NewLedgerClient(connection).Feed(t.Context(), &meridianv1.FeedRequest{})).Recv()
				return err
			}
			greedy := issueCredentials(cluster, meridianv1.Role_ROLE_READER)
			transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: mustSucceed(greedy.NewTLSConfig()).RootCAs}}
			for range gateway.MaxFeedCount {
				if protocol == "HTTP" {
					request := mustSucceed(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+node.Address+"/v1/feed", strings.NewReader("{}")))
					request.Header.Set("Authorization", "Bearer "+greedy.Token)
					defer func(body io.Closer) { _ = body.Close() }(mustSucceed(transport.RoundTrip(request)).Body)
				} else if err := openFeed(greedy); err != nil {
					t.Fatal(err)
				}
			}
			if err := openFeed(greedy); status.Code(err) != codes.ResourceExhausted {
				t.Errorf("one more feed of the same credential: %v, expected ResourceExhausted", err)
			}
			if err := openFeed(issueCredentials(cluster, meridianv1.Role_ROLE_READER)); err != nil {
				t.Fatalf("feed of another credential: %v", err)
			}
			waitUntil(t, "the replaced feed has ended", func() bool { return feeds.activeCount.Load() == gateway.MaxFeedCount })
		})
	}
}
