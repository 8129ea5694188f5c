package client_test

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
	"github.com/dovetailforge/meridian/internal/server/steering"
)

// slowRecordFeed sends an empty batch, and ends after longer than the SDK's first timeout, as when it fetches a large record.
type slowRecordFeed struct{ gateway.Queries }

func (slowRecordFeed) Feed(ctx context.Context, _ *meridianv1.FeedRequest, send func(*meridianv1.FeedBatch) error) error {
	if err := send(&meridianv1.FeedBatch{Position: &meridianv1.Position{Timestamp: 1}}); err != nil {
		return err
	}
	select {
	case <-time.After(4 * time.Second):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func TestFeedTimeoutGrowsDespiteEmptyBatches(t *testing.T) {
	runSimulation(t, func(t *testing.T, cluster *gatewaytest.Cluster) {
		for range 2 {
			cluster.StartNode(gateway.Options{Queries: slowRecordFeed{}})
		}
		ctx, cancel := context.WithTimeout(t.Context(), gatewaytest.Timeout)
		defer cancel()
		var retryCount int
		ledger := cluster.Dial(client.Options{OnFeedRetry: func(error) { retryCount++ }})
		request := &meridianv1.FeedRequest{After: &meridianv1.Position{Timestamp: 1}}
		if err := ledger.Feed(ctx, request, func(*meridianv1.FeedBatch) error { return nil }); err != nil {
			t.Fatalf("Feed returned %v after %d retries", err, retryCount)
		}
	})
}

// feedAdviser answers only unary calls, which a feed makes. It advises one node, and reports each call.
type feedAdviser struct {
	address atomic.Value
	onCall  func()
}

func (a *feedAdviser) GetResponse(uint64) []byte {
	a.onCall()
	encoded, _ := (&meridianv1.Response{NodeAdvice: &meridianv1.NodeAdvice{Addresses: []string{a.address.Load().(string)}}}).MarshalVT()
	return encoded
}

func (*feedAdviser) AddFollower(context.Context, steering.Stream, uint64, uint64) {}

// interruptedFeed fails failureCount times, each after a call of waitForAdvice, and then ends.
type interruptedFeed struct {
	gateway.Queries
	failureCount  *atomic.Int64
	waitForAdvice func()
}

func (f interruptedFeed) Feed(context.Context, *meridianv1.FeedRequest, func(*meridianv1.FeedBatch) error) error {
	if f.failureCount.Add(-1) < 0 {
		return nil
	}
	f.waitForAdvice()
	return errors.New("the connection is lost")
}

// The learned address stands for one that a client behind a load balancer cannot reach.
func TestFeedRetriesAConfiguredAddressBeforeALearnedOne(t *testing.T) {
	runSimulation(t, func(t *testing.T, cluster *gatewaytest.Cluster) {
		ctx, cancel := context.WithTimeout(t.Context(), gatewaytest.Timeout)
		defer cancel()
		var callCount, failureCount atomic.Int64
		failureCount.Store(1)
		learned, endWait := context.WithCancel(ctx)
		defer endWait()
		feed := interruptedFeed{failureCount: &failureCount, waitForAdvice: func() { <-learned.Done() }}
		adviser := &feedAdviser{onCall: func() {
			if callCount.Add(1) == 2 { // The second call follows the response to the first.
				endWait()
			}
		}}
		cluster.StartNode(gateway.Options{Queries: feed, Adviser: adviser})
		var retryCount int
		ledger := cluster.Dial(client.Options{OnFeedRetry: func(error) { retryCount++ }})
		learnedNode := cluster.StartNode(gateway.Options{Queries: idleFeed{}})
		adviser.address.Store(learnedNode.Address)
		learnedNode.Gateway.Close()
		if err := ledger.Feed(ctx, &meridianv1.FeedRequest{}, func(*meridianv1.FeedBatch) error { return nil }); err != nil || retryCount != 1 {
			t.Fatalf("Feed returned %v after %d retries, expected nil after 1", err, retryCount)
		}
	})
}

// largeRecordFeed sends one batch that needs no parts, and ends.
type largeRecordFeed struct{ gateway.Queries }

func (largeRecordFeed) Feed(_ context.Context, _ *meridianv1.FeedRequest, send func(*meridianv1.FeedBatch) error) error {
	record := &meridianv1.TransactionRecord{Effects: []*meridianv1.Effect{{Attributes: make([]byte, 4000<<10)}}}
	return send(&meridianv1.FeedBatch{Records: []*meridianv1.TransactionRecord{record}, Position: &meridianv1.Position{Timestamp: 1}})
}

// errRetry is the cause of a feed's context in the tests that end at its first retry.
var errRetry = errors.New("the feed has failed, and would try again")

// readUntilRetry reads the feed of a new node through proxy, and returns errRetry at its first failure.
func readUntilRetry(t *testing.T, cluster *gatewaytest.Cluster, proxy *slowProxy, options gateway.Options) error {
	node := cluster.StartNode(options)
	node.Address = proxy.start(t, cluster, node.Address)
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	defer time.AfterFunc(gatewaytest.Timeout, func() { cancel(context.DeadlineExceeded) }).Stop()
	ledger := cluster.Dial(client.Options{OnFeedRetry: func(error) { cancel(errRetry) }})
	err := ledger.Feed(ctx, &meridianv1.FeedRequest{}, func(*meridianv1.FeedBatch) error { return nil })
	return cmp.Or(context.Cause(ctx), err)
}

func TestFeedWaitsForABatchThatArrivesSlowly(t *testing.T) {
	runSimulation(t, func(t *testing.T, cluster *gatewaytest.Cluster) {
		// The batch takes 5 s, and the first timeout is 3 s.
		if err := readUntilRetry(t, cluster, &slowProxy{}, gateway.Options{Queries: largeRecordFeed{}}); err != nil {
			t.Error(err)
		}
	})
}

func TestFeedTimesOutWithinAStalledBatch(t *testing.T) {
	runSimulation(t, func(t *testing.T, cluster *gatewaytest.Cluster) {
		// gRPC's keepalive would also end the connection, but later.
		defer checkDelay(t, "the retry", time.Now(), 7*time.Second)
		if err := readUntilRetry(t, cluster, &slowProxy{downloadLimitBytes: 1 << 20}, gateway.Options{Queries: largeRecordFeed{}}); !errors.Is(err, errRetry) {
			t.Errorf("error %v, expected a retry", err)
		}
	})
}

func TestAdviceDoesNotPostponeTheFeedTimeout(t *testing.T) {
	runSimulation(t, func(t *testing.T, cluster *gatewaytest.Cluster) {
		adviser := &feedAdviser{onCall: func() {}}
		adviser.address.Store(strings.Repeat("a", 2000) + ":70000") // It is as long as eight host names can be.
		defer checkDelay(t, "the retry", time.Now(), 4*time.Second)
		if err := readUntilRetry(t, cluster, &slowProxy{}, gateway.Options{Queries: idleFeed{}, Adviser: adviser}); !errors.Is(err, errRetry) {
			t.Errorf("error %v, expected a retry", err)
		}
	})
}
