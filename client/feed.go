package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/dovetailforge/meridian/api/access"
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/dial"
)

const (
	// minFeedTimeout is the first limit on the wait for a feed batch. It doubles while the feed does not advance,
	// and applies again once the feed has advanced steadily for the longer timeout.
	minFeedTimeout = 3 * time.Second
	maxFeedTimeout = time.Minute
	// maxFeedAttemptsPerTimeout bounds the nodes that are tried before it doubles.
	maxFeedAttemptsPerTimeout = 3
	// finiteFeedRetryTimeout limits the retries of a StopAtPresent feed, from the first failure after it last advanced.
	finiteFeedRetryTimeout = 2 * time.Minute
	// feedAdviceInterval is how often a feed asks its node which nodes to use.
	feedAdviceInterval = time.Second
)

var errFeedTimeout = errors.New("the node has sent no batch")

// Feed passes all transactions after request.After to consume, in serial order. When a node fails it
// resumes on another, also one that has joined since, with no gap or repeat. It returns nil at the end that StopAtPresent or EndTimestamp sets,
// and otherwise the error of consume, of ctx or of a refused request. A StopAtPresent feed also fails after
// two minutes of retries in which it has not advanced.
func (c *Client) Feed(ctx context.Context, request *meridianv1.FeedRequest, consume func(*meridianv1.FeedBatch) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.lifetime, cancel)()
	reader := feedReader{client: c, request: cmp.Or(request.CloneVT(), new(meridianv1.FeedRequest)), consume: consume}
	reader.request.AcceptRecordParts = true
	var retryDeadline time.Time
	for {
		startTime := time.Now()
		err := convertStatus(reader.readFromNode(ctx, reader.selectAddress()))
		// A node ends a stalled feed sooner, so the rest of a longer attempt was the wait for its turn.
		retryDeadline = retryDeadline.Add(max(0, time.Since(startTime)-maxFeedTimeout))
		switch {
		case reader.consumeError != nil:
			return reader.consumeError
		case errors.Is(err, io.EOF):
			return nil
		case errors.Is(err, ErrRejected):
			return err
		case reader.nextAddress != "":
			continue
		}
		if reader.failureCount++; reader.failureCount == 1 {
			retryDeadline = time.Now().Add(finiteFeedRetryTimeout)
		}
		if request.GetStopAtPresent() && time.Now().After(retryDeadline) {
			return fmt.Errorf("no node of %v has served the feed for %v: %w", slices.Concat(c.book.configured, reader.listLearnedAddresses()), finiteFeedRetryTimeout, err)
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
	// failureCount counts the attempts since the feed last advanced, or was idle for a whole timeout.
	failureCount int
	// These count the attempts on each kind of address.
	configuredAttemptCount, learnedAttemptCount int
	rotation                                    dial.Rotation
	// input counts what the feed's connections receive.
	input inputMonitor
	// learnedAddresses is from the latest NodeAdvice.
	learnedAddresses atomic.Pointer[[]string]
	// nextAddress is set if the latest attempt was ended in order to move there.
	nextAddress string
}

// listLearnedAddresses omits the configured addresses.
func (r *feedReader) listLearnedAddresses() []string {
	learned := r.learnedAddresses.Load()
	if learned == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(*learned), func(address string) bool { return slices.Contains(r.client.book.configured, address) })
}

// selectAddress returns the address for the next attempt. The first retry and every second one after it take a configured address,
// because a client behind a load balancer may reach no other.
func (r *feedReader) selectAddress() string {
	if address := r.nextAddress; address != "" {
		r.nextAddress = ""
		return address
	}
	addresses, attemptCount := r.client.book.configured, &r.configuredAttemptCount
	if learned := r.listLearnedAddresses(); len(learned) > 0 && r.failureCount%2 == 0 {
		addresses, attemptCount = learned, &r.learnedAttemptCount
	}
	*attemptCount++
	return addresses[(*attemptCount-1)%len(addresses)]
}

// followAdvice keeps learnedAddresses current until ctx ends, so that the feed outlasts the nodes of the credentials.
// If the node of connection should be left, it returns the address of one that has answered and should not.
func (r *feedReader) followAdvice(ctx context.Context, connection *grpc.ClientConn) (nextAddress string) {
	for {
		if advice := r.fetchAdvice(ctx, connection); len(advice.GetAddresses()) > 0 {
			if r.learnedAddresses.Store(&advice.Addresses); advice.ShouldLeave && r.isUsable(ctx, advice.Addresses[0]) {
				return advice.Addresses[0]
			}
		}
		select {
		case <-time.After(feedAdviceInterval):
		case <-ctx.Done():
			return ""
		}
	}
}

// fetchAdvice returns nil after an error.
func (r *feedReader) fetchAdvice(ctx context.Context, connection *grpc.ClientConn) *meridianv1.NodeAdvice {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	response, _ := meridianv1.NewLedgerClient(connection).Call(ctx, newFollowRequest(r.client.book.clientKey))
	return response.GetNodeAdvice()
}

func (r *feedReader) isUsable(ctx context.Context, address string) bool {
	connection, err := r.dialNode(address)
	if err != nil {
		return false
	}
	defer connection.Close()
	advice := r.fetchAdvice(ctx, connection)
	return advice != nil && !advice.ShouldLeave
}

func (r *feedReader) dialNode(address string) (*grpc.ClientConn, error) {
	// connectTimeout keeps an unreachable address from using the timeout for a batch, which grows with each retry.
	dialer := dial.Dialer{Timeout: connectTimeout, Rotation: &r.rotation, Connect: r.client.options.connect}
	transport := &monitoredCredentials{TransportCredentials: credentials.NewTLS(r.client.tlsConfig), monitor: &r.input}
	return access.DialGRPCWithTransport(address, transport, r.client.options.Credentials.Token, dialer)
}

func (r *feedReader) readFromNode(ctx context.Context, address string) error {
	connection, err := r.dialNode(address)
	if err != nil {
		return err
	}
	defer connection.Close()
	// Another attempt follows only if this one fails, or leaves the node.
	defer r.rotation.ReportFailure(address)
	var follower sync.WaitGroup
	defer follower.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if !r.client.options.DisableRouting {
		follower.Go(func() {
			r.nextAddress = r.followAdvice(ctx, connection)
			cancel()
		})
	}
	return r.readBatches(ctx, meridianv1.NewLedgerClient(connection))
}

// readBatches reads one stream of ledger, until it fails or exceeds the timeout for a batch.
func (r *feedReader) readBatches(ctx context.Context, ledger meridianv1.LedgerClient) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := min(maxFeedTimeout, minFeedTimeout<<min(r.failureCount/min(len(r.client.book.configured), maxFeedAttemptsPerTimeout), 8))
	watchdog, startTime := &feedWatchdog{input: &r.input, cancel: func() { cancel(errFeedTimeout) }}, time.Now()
	watchdog.restartTimeout(timeout)
	defer watchdog.stopTimeout()
	stream, err := ledger.Feed(ctx, r.request)
	// steadyDuration is how long the feed has advanced since a batch took more than half of minFeedTimeout.
	var steadyDuration time.Duration
	failureCountSinceAdvance := r.failureCount
	for previousBatchTime := startTime; err == nil; {
		var batch *meridianv1.FeedBatch
		waitStartTime := time.Now()
		if batch, err = receiveWholeBatch(stream, func() { watchdog.restartTimeout(timeout) }); err != nil {
			break
		}
		watchdog.stopTimeout()
		// A node also sends empty batches before a record that exceeds the timeout, and while a shard holds the feed back.
		hasAdvanced := len(batch.Records) > 0 || batch.Position.GetTimestamp() > r.request.After.GetTimestamp()
		if hasAdvanced || !r.request.StopAtPresent && time.Since(startTime) > timeout {
			r.failureCount = 0
		}
		if hasAdvanced {
			failureCountSinceAdvance = 0
		}
		if time.Since(waitStartTime) > minFeedTimeout/2 {
			steadyDuration = 0
		} else if hasAdvanced {
			steadyDuration += time.Since(previousBatchTime)
		}
		previousBatchTime = time.Now()
		if steadyDuration > timeout {
			timeout = minFeedTimeout
		}
		if batch.Position != nil {
			r.request.After = batch.Position.CloneVT()
		}
		if r.consumeError = checkCredentialFilter(r.request.CredentialId, batch.Records); r.consumeError == nil {
			r.consumeError = r.consume(batch)
		}
		err = r.consumeError
		watchdog.restartTimeout(timeout)
	}
	if ctx.Err() != nil {
		// The empty batches may have been the wait for a large record, which needs a longer timeout.
		r.failureCount = failureCountSinceAdvance
	}
	if errors.Is(context.Cause(ctx), errFeedTimeout) && status.Code(err) == codes.Canceled {
		return fmt.Errorf("%w within %v; `meridian status` names a shard that is unavailable or damaged", errFeedTimeout, timeout)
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
