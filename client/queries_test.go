package client_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

// failingFeed has the transactions with timestamps 1 to 5, and fails after sending each.
type failingFeed struct{ gateway.Queries }

func (failingFeed) Feed(_ context.Context, request *meridianv1.FeedRequest, send func(*meridianv1.FeedBatch) error) error {
	timestamp := request.After.GetTimestamp() + 1
	if timestamp > 5 {
		return nil
	}
	batch := &meridianv1.FeedBatch{Records: []*meridianv1.TransactionRecord{{Timestamp: timestamp}}, Position: &meridianv1.Position{Timestamp: timestamp}}
	return errors.Join(send(batch), errors.New("the shard's leader changed"))
}

func TestFeedResumesWithoutGapOrRepeat(t *testing.T) {
	cluster := gatewaytest.NewCluster(t)
	for range 2 {
		cluster.StartNode(gateway.Options{Queries: failingFeed{}})
	}
	ledger := cluster.Dial(client.Options{})
	var timestamps []int64
	err := ledger.Feed(t.Context(), &meridianv1.FeedRequest{StopAtPresent: true}, func(batch *meridianv1.FeedBatch) error {
		timestamps = append(timestamps, batch.Records[0].Timestamp)
		return nil
	})
	if expected := []int64{1, 2, 3, 4, 5}; err != nil || !slices.Equal(timestamps, expected) {
		t.Fatalf("feed %v, %v, expected %v", timestamps, err, expected)
	}
	consumerError := errors.New("disk full")
	if err := ledger.Feed(t.Context(), &meridianv1.FeedRequest{}, func(*meridianv1.FeedBatch) error { return consumerError }); !errors.Is(err, consumerError) {
		t.Errorf("Feed: %v, expected the consumer's error", err)
	}
}

func TestFeedOutlastsTheNodesOfItsCredentials(t *testing.T) {
	cluster := gatewaytest.NewCluster(t)
	adviceRequests := make(chan struct{}, 100)
	adviser := &feedAdviser{onCall: func() { adviceRequests <- struct{}{} }}
	first := cluster.StartNode(gateway.Options{Queries: idleFeed{}, Adviser: adviser})
	var retryCount int
	ledger := cluster.Dial(client.Options{OnFeedRetry: func(error) { retryCount++ }})
	adviser.address.Store(cluster.StartNode(gateway.Options{Queries: failingFeed{}}).Address)
	ctx, cancel := context.WithTimeout(t.Context(), gatewaytest.Timeout)
	defer cancel()
	go func() {
		for range 2 { // The second request follows the response to the first.
			select {
			case <-adviceRequests:
			case <-ctx.Done():
			}
		}
		first.Gateway.Close()
	}()
	if err := ledger.Feed(ctx, &meridianv1.FeedRequest{}, func(*meridianv1.FeedBatch) error { return nil }); err != nil || retryCount == 0 {
		t.Fatalf("Feed returned %v after %d reported retries, expected the end of the successor's feed and a report", err, retryCount)
	}
}

// idleFeed sends nothing.
type idleFeed struct{ gateway.Queries }

func (idleFeed) Feed(ctx context.Context, _ *meridianv1.FeedRequest, _ func(*meridianv1.FeedBatch) error) error {
	<-ctx.Done()
	return ctx.Err()
}
