package client_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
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
	t.Parallel()
	cluster := gatewaytest.NewCluster(t)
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
}

// fixedStatus lists one node, and reports each call.
type fixedStatus struct {
	meridianv1.UnimplementedClusterServer
	address atomic.Value
	onCall  func()
}

func (s *fixedStatus) GetStatus(context.Context, *meridianv1.GetStatusRequest) (*meridianv1.ClusterStatus, error) {
	s.onCall()
	return &meridianv1.ClusterStatus{Nodes: []*meridianv1.NodeStatus{{Location: &meridianv1.NodeLocation{ClientAddress: s.address.Load().(string)}}}}, nil
}

func TestFeedOutlastsTheOnlyLeader(t *testing.T) {
	t.Parallel()
	cluster := gatewaytest.NewCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), gatewaytest.Timeout)
	defer cancel()
	var callCount atomic.Int64
	status := &fixedStatus{}
	leader := cluster.StartNode(gateway.Options{Queries: idleFeed{}}, func(g *gateway.Gateway) {
		meridianv1.RegisterClusterServer(g.Registrar(meridianv1.Role_ROLE_READER), status)
		status.onCall = func() {
			if callCount.Add(1) == 2 { // The second call follows the response to the first.
				go g.Close()
			}
		}
	})
	ledger := cluster.Dial(client.Options{})
	status.address.Store(cluster.StartNode(gateway.Options{Queries: failingFeed{}}).Address)
	if err := ledger.Feed(ctx, &meridianv1.FeedRequest{}, func(*meridianv1.FeedBatch) error { return nil }); err != nil {
		t.Fatalf("Feed returned %v after the end of %s, expected the end of the other node's feed", err, leader.Address)
	}
}

// interruptedFeed fails failureCount times, each after a call of waitForStatus, and then ends.
type interruptedFeed struct {
	gateway.Queries
	failureCount  *atomic.Int64
	waitForStatus func()
}

func (f interruptedFeed) Feed(context.Context, *meridianv1.FeedRequest, func(*meridianv1.FeedBatch) error) error {
	if f.failureCount.Add(-1) < 0 {
		return nil
	}
	f.waitForStatus()
	return errors.New("the connection is lost")
}

// The learned address stands for one that a client behind a load balancer cannot reach.
func TestFeedRetriesAConfiguredAddressBeforeALearnedOne(t *testing.T) {
	t.Parallel()
	cluster := gatewaytest.NewCluster(t)
	ctx, cancel := context.WithTimeout(t.Context(), gatewaytest.Timeout)
	defer cancel()
	var callCount, failureCount atomic.Int64
	failureCount.Store(1)
	learned, endWait := context.WithCancel(ctx)
	defer endWait()
	status := &fixedStatus{onCall: func() {
		if callCount.Add(1) == 2 { // The second call follows the response to the first.
			endWait()
		}
	}}
	feed := interruptedFeed{failureCount: &failureCount, waitForStatus: func() { <-learned.Done() }}
	cluster.StartNode(gateway.Options{Queries: feed}, func(g *gateway.Gateway) {
		meridianv1.RegisterClusterServer(g.Registrar(meridianv1.Role_ROLE_READER), status)
	})
	var retryCount int
	ledger := cluster.Dial(client.Options{OnFeedRetry: func(error) { retryCount++ }})
	learnedNode := cluster.StartNode(gateway.Options{Queries: idleFeed{}})
	status.address.Store(learnedNode.Address)
	learnedNode.Gateway.Close()
	if err := ledger.Feed(ctx, &meridianv1.FeedRequest{}, func(*meridianv1.FeedBatch) error { return nil }); err != nil || retryCount != 1 {
		t.Fatalf("Feed returned %v after %d retries, expected nil after 1", err, retryCount)
	}
}
