package gateway

import (
	"context"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/query"
	"github.com/dovetailforge/meridian/internal/server/admission"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

var errFeedReplaced = refusalError{newFailure(meridianv1.Code_CODE_OVERLOADED,
	"the node serves %d feeds, and large records to %d of each credential, and gave this one to another caller: it was not read, or its credential had the most",
	admission.MaxFeedCount, admission.MaxFeedPermitCount)}

// feedSender sends batch, and calls reportProgress after each part of it.
type feedSender = func(batch *meridianv1.FeedBatch, reportProgress func()) error

// serveFeed returns once the feed has ended, even if its caller has stopped reading. interruptSend must make a blocked
// send fail. If it is nil, the return of the caller of serveFeed must do that.
func (g *Gateway) serveFeed(ctx context.Context, request *meridianv1.FeedRequest, send feedSender, interruptSend func()) *meridianv1.Error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	feed := &admission.Feed{CredentialID: auth.GetCredential(ctx).GetId(), Cancel: func() { cancel(errFeedReplaced) }}
	if !g.feeds.AddFeed(feed, g.options.Runtime.MonotonicTime()) {
		return newFailure(meridianv1.Code_CODE_OVERLOADED, "the node already serves %d feeds, and the credential has its share", admission.MaxFeedCount)
	}
	defer g.feeds.RemoveFeed(feed)
	result := make(chan error, 1)
	go func() {
		limiter := feedLimiter{g, feed}
		defer limiter.ReleasePermit()
		beginSend := func() { feed.BeginSend(g.options.Runtime.MonotonicTime()) }
		result <- g.options.Queries.Feed(query.WithLargeRecordLimiter(ctx, limiter), request, func(batch *meridianv1.FeedBatch) error {
			beginSend()
			defer feed.EndSend()
			return send(batch, beginSend)
		})
	}()
	var err error
	select {
	case err = <-result:
	case <-ctx.Done():
		if interruptSend != nil {
			interruptSend()
			err = <-result
		}
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return describeInterruption(err)
}

// feedLimiter implements query.LargeRecordLimiter.
type feedLimiter struct {
	gateway *Gateway
	feed    *admission.Feed
}

func (l feedLimiter) TryAcquirePermit() bool {
	return l.gateway.feeds.TryAcquirePermit(l.feed, l.gateway.options.Runtime.MonotonicTime())
}

func (l feedLimiter) ReleasePermit() { l.gateway.feeds.ReleasePermit(l.feed) }
