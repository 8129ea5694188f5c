package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const (
	// minFeedTimeout is the first limit on the wait for a feed batch. It doubles while no batch arrives.
	minFeedTimeout = 3 * time.Second
	maxFeedTimeout = time.Minute
	// maxFeedAttemptsPerTimeout bounds the nodes that are tried before it doubles.
	maxFeedAttemptsPerTimeout = 3
	// finiteFeedRetryTimeout limits the retries of a StopAtPresent feed, from the first failure after a batch.
	finiteFeedRetryTimeout = 2 * time.Minute
	// feedRoutesInterval is how often a feed asks its node for the addresses of others.
	feedRoutesInterval = time.Second
)

// Feed passes all transactions after request.After to consume, in serial order. When a node fails it
// resumes on another, also one that has joined since, with no gap or repeat. It returns nil at the end that StopAtPresent or EndTimestamp sets,
// and otherwise the error of consume, of ctx or of a refused request. A StopAtPresent feed also fails after
// two minutes of retries without a batch.
func (c *Client) Feed(ctx context.Context, request *meridianv1.FeedRequest, consume func(*meridianv1.FeedBatch) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.lifetime, cancel)()
	reader := feedReader{client: c, request: cmp.Or(request.CloneVT(), new(meridianv1.FeedRequest)), consume: consume}
	reader.request.AcceptRecordParts = true
	var retryDeadline time.Time
	for attempt := 0; ; attempt++ {
		addresses := reader.listAddresses()
		err := convertStatus(reader.readFromNode(ctx, addresses[attempt%len(addresses)]))
		switch {
		case reader.consumeError != nil:
			return reader.consumeError
		case errors.Is(err, io.EOF):
			return nil
		case errors.Is(err, ErrRejected):
			return err
		}
		if reader.failureCount++; reader.failureCount == 1 {
			retryDeadline = time.Now().Add(finiteFeedRetryTimeout)
		}
		if request.GetStopAtPresent() && time.Now().After(retryDeadline) {
			return fmt.Errorf("no node of %v has served the feed for %v: %w", addresses, finiteFeedRetryTimeout, err)
		}
		if c.options.OnFeedRetry != nil && ctx.Err() == nil {
			c.options.OnFeedRetry(err)
		}
		select {
		case <-time.After(addJitter(c.options.Retry.computeBackoff(reader.failureCount))):
		case <-ctx.Done():
			return errors.Join(ctx.Err(), err)
		}
	}
}

type feedReader struct {
	client       *Client
	request      *meridianv1.FeedRequest
	consume      func(*meridianv1.FeedBatch) error
	consumeError error
	// failureCount counts the attempts since the last batch.
	failureCount int
	// leaderAddresses is from the latest routes.
	leaderAddresses atomic.Pointer[[]string]
}

func (r *feedReader) listAddresses() []string {
	addresses := slices.Clone(r.client.addresses)
	if learned := r.leaderAddresses.Load(); learned != nil {
		for _, address := range *learned {
			addresses = append(removeAddress(addresses, address), address)
		}
	}
	return addresses
}

// learnAddresses keeps leaderAddresses current until ctx ends, so that the feed outlasts the nodes of the credentials.
func (r *feedReader) learnAddresses(ctx context.Context, connection *grpc.ClientConn) {
	request := &meridianv1.Request{Body: &meridianv1.Request_GetRoutes{GetRoutes: &meridianv1.GetRoutes{}}}
	for {
		response, _ := meridianv1.NewLedgerClient(connection).Call(ctx, request)
		if routes := response.GetRoutes(); len(routes.GetAddresses()) > 0 {
			r.leaderAddresses.Store(&routes.Addresses)
			request.GetGetRoutes().KnownDigest = routes.Digest
		}
		select {
		case <-time.After(feedRoutesInterval):
		case <-ctx.Done():
			return
		}
	}
}

func (r *feedReader) readFromNode(ctx context.Context, address string) error {
	connection, err := DialGRPC(address, r.client.tlsConfig, r.client.options.Credentials.Token)
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if !r.client.options.DisableRouting {
		go r.learnAddresses(ctx, connection)
	}
	timeout := min(maxFeedTimeout, minFeedTimeout<<min(r.failureCount/min(len(r.client.addresses), maxFeedAttemptsPerTimeout), 8))
	watchdog := time.AfterFunc(timeout, cancel)
	defer watchdog.Stop()
	stream, err := meridianv1.NewLedgerClient(connection).Feed(ctx, r.request)
	for err == nil {
		var batch *meridianv1.FeedBatch
		if batch, err = receiveWholeBatch(stream, func() { watchdog.Reset(timeout) }); err != nil {
			break
		}
		watchdog.Stop()
		if r.failureCount = 0; batch.Position != nil {
			r.request.After = batch.Position.CloneVT()
		}
		r.consumeError = r.consume(batch)
		err = r.consumeError
		watchdog.Reset(timeout)
	}
	return err
}

// receiveWholeBatch returns the next batch of whole records. It joins the parts of a large record, and calls
// reportProgress after each.
func receiveWholeBatch(stream meridianv1.Ledger_FeedClient, reportProgress func()) (*meridianv1.FeedBatch, error) {
	for encoded := []byte(nil); ; reportProgress() {
		batch, err := stream.Recv()
		if err != nil || len(batch.RecordPart) == 0 {
			return batch, err
		}
		if encoded = append(encoded, batch.RecordPart...); batch.Position != nil {
			record := new(meridianv1.TransactionRecord)
			return &meridianv1.FeedBatch{Records: []*meridianv1.TransactionRecord{record}, Position: batch.Position}, record.UnmarshalVT(encoded)
		}
	}
}
