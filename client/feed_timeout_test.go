package client

import (
	"context"
	"crypto/tls"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestOnlyAFiniteFeedStopsRetrying(t *testing.T) {
	for _, stopAtPresent := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 2*finiteFeedRetryTimeout)
			defer cancel()
			// The port is out of range, so each dial fails without a socket.
			ledger := &Client{lifetime: t.Context(), book: addressBook{configured: []string{"127.0.0.1:70000"}}, tlsConfig: &tls.Config{MinVersion: tls.VersionTLS13}}
			ledger.options.Credentials = &Credentials{}
			ledger.options.Retry = RetryPolicy{MinBackoff: time.Second, MaxBackoff: 10 * time.Second}
			err := ledger.Feed(ctx, &meridianv1.FeedRequest{StopAtPresent: stopAtPresent}, func(*meridianv1.FeedBatch) error { return nil })
			if err == nil || errors.Is(err, ErrRejected) || (ctx.Err() == nil) != stopAtPresent {
				t.Errorf("Feed with StopAtPresent %t returned %v while its context had error %v", stopAtPresent, err, ctx.Err())
			}
		})
	}
}

// delayedLedger serves a feed that advances after each of delays, and is silent afterwards.
type delayedLedger struct {
	meridianv1.LedgerClient
	grpc.ClientStream
	delays    []time.Duration
	cancelled <-chan struct{}
}

func (l *delayedLedger) Feed(ctx context.Context, _ *meridianv1.FeedRequest, _ ...grpc.CallOption) (meridianv1.Ledger_FeedClient, error) {
	l.cancelled = ctx.Done()
	return l, nil
}

func (l *delayedLedger) Recv() (*meridianv1.FeedBatch, error) {
	var arrival <-chan time.Time
	if len(l.delays) > 0 {
		arrival, l.delays = time.After(l.delays[0]), l.delays[1:]
	}
	select {
	case now := <-arrival:
		return &meridianv1.FeedBatch{Position: &meridianv1.Position{Timestamp: now.UnixNano()}}, nil
	case <-l.cancelled:
		return nil, context.Canceled
	}
}

func TestFeedTimeoutIsResetOnlyAfterSteadyProgress(t *testing.T) {
	shortDelays := slices.Repeat([]time.Duration{100 * time.Millisecond}, 100)
	for expected, delays := range map[time.Duration][]time.Duration{
		minFeedTimeout: shortDelays,
		maxFeedTimeout: append([]time.Duration{2 * minFeedTimeout}, shortDelays...),
	} {
		synctest.Test(t, func(t *testing.T) {
			var lastBatchTime time.Time
			reader := feedReader{client: &Client{book: addressBook{configured: []string{"node"}}}, request: &meridianv1.FeedRequest{}, failureCount: 10}
			reader.consume = func(*meridianv1.FeedBatch) error {
				lastBatchTime = time.Now()
				return nil
			}
			err := reader.readBatches(t.Context(), &delayedLedger{delays: slices.Repeat(delays, 10)})
			if actual := time.Since(lastBatchTime); actual != expected {
				t.Errorf("readBatches returned %v after %v of silence, expected %v", err, actual, expected)
			}
		})
	}
}

func TestFeedTimeoutIsResetForABusyConsumer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lastBatchTime time.Time
		reader := feedReader{client: &Client{book: addressBook{configured: []string{"node"}}}, request: &meridianv1.FeedRequest{}, failureCount: 10}
		reader.consume = func(*meridianv1.FeedBatch) error {
			time.Sleep(100 * time.Millisecond)
			lastBatchTime = time.Now()
			return nil
		}
		err := reader.readBatches(t.Context(), &delayedLedger{delays: make([]time.Duration, 1000)})
		if actual := time.Since(lastBatchTime); actual != minFeedTimeout {
			t.Errorf("readBatches returned %v after %v of silence, expected %v", err, actual, minFeedTimeout)
		}
	})
}

// The batches precede After, so the feed does not advance, as while it waits for the permit for a large record.
func TestFeedTimeoutAfterEmptyBatchesKeepsTheFailureCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const failureCount = 2
		request := &meridianv1.FeedRequest{After: &meridianv1.Position{Timestamp: time.Now().Add(time.Hour).UnixNano()}}
		reader := feedReader{client: &Client{book: addressBook{configured: []string{"node"}}}, request: request, failureCount: failureCount}
		after := request.After
		reader.consume = func(*meridianv1.FeedBatch) error {
			request.After = after
			return nil
		}
		err := reader.readBatches(t.Context(), &delayedLedger{delays: slices.Repeat([]time.Duration{time.Second}, 60)})
		if reader.failureCount != failureCount {
			t.Errorf("readBatches returned %v with failureCount %d, expected %d", err, reader.failureCount, failureCount)
		}
	})
}
