package client_test

import (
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
)

// waitingFeed sends empty batches for the duration of each attempt, and then calls finish.
type waitingFeed struct {
	gateway.Queries
	attemptCount *atomic.Int64
	getDuration  func(attempt int64) time.Duration
	finish       func(ctx context.Context, attempt int64) error
}

func (f waitingFeed) Feed(ctx context.Context, request *meridianv1.FeedRequest, send func(*meridianv1.FeedBatch) error) error {
	attempt := f.attemptCount.Add(1)
	for endTime := time.Now().Add(f.getDuration(attempt)); time.Now().Before(endTime); time.Sleep(time.Second) {
		if err := send(&meridianv1.FeedBatch{Position: request.After}); err != nil {
			return err
		}
	}
	return f.finish(ctx, attempt)
}

func runFiniteFeed(t *testing.T, feed waitingFeed) (duration time.Duration, err error) {
	runSimulation(t, func(t *testing.T, cluster *gatewaytest.Cluster) {
		feed.attemptCount = new(atomic.Int64)
		cluster.StartNode(gateway.Options{Queries: feed})
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		request, startTime := &meridianv1.FeedRequest{After: &meridianv1.Position{Timestamp: 1}, StopAtPresent: true}, time.Now()
		err = cluster.Dial(client.Options{}).Feed(ctx, request, func(*meridianv1.FeedBatch) error { return nil })
		duration = time.Since(startTime)
	})
	return duration, err
}

func TestWaitForItsTurnDoesNotEndAFiniteFeed(t *testing.T) {
	_, err := runFiniteFeed(t, waitingFeed{
		getDuration: func(attempt int64) time.Duration { return time.Duration(attempt-1) * 5 * time.Minute },
		finish: func(_ context.Context, attempt int64) error {
			if attempt < 3 {
				return errors.New("the node is stopping")
			}
			return nil
		},
	})
	if err != nil {
		t.Errorf("Feed returned %v, expected the end of the third attempt", err)
	}
}

func TestFiniteFeedThatNeverAdvancesEndsDespiteEmptyBatches(t *testing.T) {
	for _, waitDuration := range []time.Duration{2 * time.Second, 30 * time.Second, 5 * time.Minute} {
		t.Run(waitDuration.String(), func(t *testing.T) {
			duration, err := runFiniteFeed(t, waitingFeed{
				getDuration: func(int64) time.Duration { return waitDuration },
				finish: func(ctx context.Context, _ int64) error {
					<-ctx.Done()
					return ctx.Err()
				},
			})
			if maxDuration := 4 * (time.Minute + waitDuration); err == nil || !strings.Contains(err.Error(), "has sent no batch within") || duration > maxDuration {
				t.Errorf("Feed returned %v after %v, expected its timeout within %v", err, duration, maxDuration)
			}
		})
	}
}
