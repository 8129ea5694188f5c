package gateway_test

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/cluster/query/querytest"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

// tradeFeeds starts each feed at a trade, which is the last transaction.
type tradeFeeds struct {
	gateway.Queries
	tradeTimestamp int64
	// startedCount and failedCount count the sends of the trade.
	startedCount, failedCount, emptyBatchCount atomic.Int64
	// resumed, if set, blocks the sends of the trade until it is closed.
	resumed chan struct{}
}

// commitPlainTrade commits a trade of 20,000 items without attributes, which has only 280 KB as stored.
func commitPlainTrade(cluster *querytest.Cluster) (timestamp int64) {
	const itemCount = 20_000
	owner, items := client.Party{Account: 1}, &meridianv1.ItemColumns{
		Types: slices.Repeat([]uint32{1}, itemCount), Quantities: slices.Repeat([]int64{1}, itemCount),
		ContainerIndexes: append([]uint32{0}, slices.Repeat([]uint32{1}, itemCount-1)...),
	}
	body := &meridianv1.Action_ImportAccount{ImportAccount: &meridianv1.ImportAccount{Items: items}}
	containerID := cluster.Commit(client.NewAction(owner, &meridianv1.Action{Body: body})).Action.CreatedItemIds[0]
	return cluster.Commit(client.NewTransaction(owner, "trade").MoveItem(1, containerID, client.Destination{Account: 2}).Request()).Timestamp
}

func commitLargeTrade(cluster *querytest.Cluster) (timestamp int64) {
	owner, stack := client.Party{Account: 1}, client.Stack{Type: 1, Quantity: 1, Attributes: make([]byte, command.MaxAttributeBytes)}
	containerID := cluster.Commit(client.NewTransaction(owner, "mint").MintItem(stack, client.Destination{Account: 1}).Request()).Action.CreatedItemIds[0]
	for range 16 {
		mint := client.NewTransaction(owner, "mint")
		for range 500 {
			mint.MintItem(stack, client.Destination{Account: 1, ContainerID: containerID})
		}
		cluster.Commit(mint.Request())
	}
	return cluster.Commit(client.NewTransaction(owner, "trade").MoveItem(1, containerID, client.Destination{Account: 2}).Request()).Timestamp
}

func (f *tradeFeeds) Feed(ctx context.Context, _ *meridianv1.FeedRequest, send func(*meridianv1.FeedBatch) error) error {
	return f.Queries.Feed(ctx, &meridianv1.FeedRequest{StartTimestamp: f.tradeTimestamp, StopAtPresent: true}, func(batch *meridianv1.FeedBatch) error {
		if len(batch.Records) == 0 {
			f.emptyBatchCount.Add(1)
			return send(batch)
		}
		if f.startedCount.Add(1); f.resumed != nil {
			<-f.resumed
		}
		err := send(batch)
		if err != nil {
			f.failedCount.Add(1)
		}
		return err
	})
}

// assertCountsWhileWaiting requires that a feed waits for memory, and sends empty batches meanwhile.
func (f *tradeFeeds) assertCountsWhileWaiting(t *testing.T, expectedStartedCount, expectedFailedCount int64) {
	t.Helper()
	initialCount := f.emptyBatchCount.Load()
	waitUntil(t, "a feed has sent 10 empty batches", func() bool {
		return f.emptyBatchCount.Load() >= initialCount+10 || f.startedCount.Load() > expectedStartedCount
	})
	if startedCount, failedCount := f.startedCount.Load(), f.failedCount.Load(); startedCount != expectedStartedCount || failedCount != expectedFailedCount {
		t.Fatalf("%d sends of the trade started and %d failed, expected %d and %d", startedCount, failedCount, expectedStartedCount, expectedFailedCount)
	}
}

// openUnreadFeed returns a function that reads at least byteCount more bytes of the feed, and returns io.EOF at its regular end.
func openUnreadFeed(t *testing.T, protocol string, credentials *client.Credentials) func(byteCount int64) error {
	reader := newThrottledClient(t, credentials, math.MaxInt64)
	if protocol == "HTTP" {
		response := mustSucceed(reader.newJSONSender(false)("/v1/feed", "{}"))
		t.Cleanup(func() { _ = response.Body.Close() })
		return func(byteCount int64) error {
			var text strings.Builder
			_, err := io.CopyN(&text, response.Body, byteCount)
			if strings.Contains(text.String(), `"error"`) {
				return io.ErrUnexpectedEOF
			}
			return err
		}
	}
	ctx, ledger := reader.dialLedger(64<<10, 64<<10)
	stream := mustSucceed(ledger.Feed(ctx, &meridianv1.FeedRequest{AcceptRecordParts: true}))
	return func(byteCount int64) error {
		for byteCount > 0 {
			batch, err := stream.Recv()
			if err != nil {
				return err
			}
			byteCount -= int64(batch.SizeVT())
		}
		return nil
	}
}

func TestFeedsOfOneCredentialHoldFewCopiesOfALargeRecord(t *testing.T) {
	// The trade reserves about 42 MB, so a credential holds four copies.
	const holderCount, memoryBytes = 4, 320 << 20
	shards := querytest.Start(t, 2)
	tradeTimestamp := commitLargeTrade(shards)
	for _, protocol := range []string{"gRPC", "HTTP"} {
		t.Run(protocol, func(t *testing.T) {
			feeds, clock := &tradeFeeds{Queries: shards.Queries, tradeTimestamp: tradeTimestamp}, &manualClock{}
			cluster, _ := startCluster(t, gateway.Options{Queries: feeds, Runtime: clock, FeedMemoryBytes: memoryBytes})
			credentials := issueCredentials(cluster, meridianv1.Role_ROLE_READER)
			assertComplete := func(name string, readFeed func(int64) error) {
				t.Helper()
				result := make(chan error, 1)
				go func() { result <- readFeed(math.MaxInt64) }()
				if err := gatewaytest.Receive(t, result); !errors.Is(err, io.EOF) {
					t.Fatalf("%s ended with %v, expected io.EOF", name, err)
				}
			}
			var holders []func(int64) error
			for index := range holderCount {
				holders = append(holders, openUnreadFeed(t, protocol, credentials))
				mustSucceed(0, holders[index](1<<20))
			}
			waiter := openUnreadFeed(t, protocol, credentials)
			feeds.assertCountsWhileWaiting(t, holderCount, 0)
			assertComplete("the feed of another credential", openUnreadFeed(t, protocol, issueCredentials(cluster, meridianv1.Role_ROLE_READER)))

			clock.time.Add(int64(6 * time.Second))
			mustSucceed(0, holders[1](3<<20))
			feeds.assertCountsWhileWaiting(t, holderCount+1, 0)
			clock.time.Add(int64(6 * time.Second))
			assertComplete("the waiting feed", waiter)
			waitUntil(t, "a stalled feed has ended", func() bool { return feeds.failedCount.Load() == 1 })
			assertComplete("the feed with the oldest reservation", holders[0])
			assertComplete("the slow feed", holders[1])
		})
	}
}

func TestFeedsHoldFewCopiesOfALargeRecord(t *testing.T) {
	const expectedCount = 3
	for name, commitTrade := range map[string]func(*querytest.Cluster) int64{"plain": commitPlainTrade, "attributes": commitLargeTrade} {
		t.Run(name, func(t *testing.T) {
			shards := querytest.Start(t, 2)
			feeds := &tradeFeeds{Queries: shards.Queries, tradeTimestamp: commitTrade(shards), resumed: make(chan struct{})}
			cluster, node := startCluster(t, gateway.Options{Queries: feeds, Runtime: &manualClock{}, FeedMemoryBytes: 16 << 20})
			results := make(chan error, gateway.MaxFeedCount)
			for range gateway.MaxFeedCount {
				reader := issueCredentials(cluster, meridianv1.Role_ROLE_READER)
				ledger := meridianv1.NewLedgerClient(dialGRPC(t, reader, reader.Token))
				feed := mustSucceed(ledger.Feed(t.Context(), &meridianv1.FeedRequest{AcceptRecordParts: true}))
				go func() {
					var err error
					for err == nil {
						_, err = feed.Recv()
					}
					results <- err
				}()
			}
			waitUntil(t, "all feeds hold or await memory", func() bool {
				return feeds.startedCount.Load()+int64(node.Gateway.Stats().FeedMemory.WaitingCount) >= gateway.MaxFeedCount
			})
			if startedCount := feeds.startedCount.Load(); startedCount != expectedCount {
				t.Errorf("%d feeds of different credentials hold a decoded copy of the trade, expected %d", startedCount, expectedCount)
			}
			close(feeds.resumed)
			for range gateway.MaxFeedCount {
				if err := gatewaytest.Receive(t, results); !errors.Is(err, io.EOF) {
					t.Errorf("a feed ended with %v, expected io.EOF", err)
				}
			}
			if startedCount := feeds.startedCount.Load(); startedCount < gateway.MaxFeedCount {
				t.Errorf("%d feeds sent the trade, expected %d", startedCount, gateway.MaxFeedCount)
			}
			waitUntil(t, "the memory is released", func() bool { return node.Gateway.Stats().FeedMemory.HeldAmount == 0 })
		})
	}
}
