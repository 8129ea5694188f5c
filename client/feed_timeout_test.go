package client

import (
	"context"
	"crypto/tls"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestOnlyAFiniteFeedStopsRetrying(t *testing.T) {
	for _, stopAtPresent := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 2*finiteFeedRetryTimeout)
			defer cancel()
			// The port is out of range, so each dial fails without a socket.
			ledger := &Client{lifetime: t.Context(), addresses: []string{"127.0.0.1:70000"}, tlsConfig: &tls.Config{MinVersion: tls.VersionTLS13}}
			ledger.options.Credentials = &Credentials{}
			ledger.options.Retry = RetryPolicy{MinBackoff: time.Second, MaxBackoff: 10 * time.Second}
			err := ledger.Feed(ctx, &meridianv1.FeedRequest{StopAtPresent: stopAtPresent}, func(*meridianv1.FeedBatch) error { return nil })
			if err == nil || errors.Is(err, ErrRejected) || (ctx.Err() == nil) != stopAtPresent {
				t.Errorf("Feed with StopAtPresent %t returned %v while its context had error %v", stopAtPresent, err, ctx.Err())
			}
		})
	}
}
