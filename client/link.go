package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/dovetailforge/meridian/api/access"
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/internal/base/dial"
	"github.com/dovetailforge/meridian/internal/base/eventloop"
	"github.com/dovetailforge/meridian/internal/base/retry"
)

const (
	// connectTimeout allows one retransmission, and keeps a machine without power from prolonging a round of dials.
	connectTimeout   = 1500 * time.Millisecond
	handshakeTimeout = 5 * time.Second
	// defaultAttemptTimeout is the gateway's timeout for a request without timeout_ms.
	defaultAttemptTimeout = 5 * time.Second
	// A read keeps no progress between attempts, so its timeout doubles, up to the gateway's maxAttemptTimeout.
	maxAttemptTimeout = time.Minute - time.Millisecond
	// fullBatchBytes ends a batch. With one more request it is still below wire.MaxRequestBatchBytes.
	fullBatchBytes = 128 << 10
)

// link is an authenticated stream to one node.
type link struct {
	address string
	stream  wire.Stream
	input   inputMonitor
	// socket and tlsConnection are nil for gRPC. onLoop is set once an event loop serves the link instead of a reader and a writer.
	socket        *eventloop.Socket
	tlsConnection *tls.Conn
	onLoop        atomic.Pointer[loopLink]
	// lifetime ends when the link is closed, by a call of cancel, which never blocks.
	lifetime context.Context
	cancel   context.CancelFunc
	wakeup   chan struct{}
	// isRunning is set by startLink.
	isRunning bool
	// isPingDue makes the writer send an empty batch.
	isPingDue atomic.Bool
	// leader is nil for the home link. A direct link has its own sendQueue, under the client's mutex.
	leader    *leader
	sendQueue []uint64
	// receiveTime is when the last batch arrived, and pingTime when a retired link was last pinged.
	receiveTime, pingTime time.Duration
	// hasSentGetRoutes is set once a direct link has asked for is_busy in that way.
	hasSentGetRoutes bool
	// isFollowing is set once the link has sent FollowCluster, and advice is the latest response to that.
	isFollowing bool
	advice      *meridianv1.NodeAdvice
	// isStopping is set by ResponseBatch.is_stopping. departureCount counts the attempts to follow NodeAdvice.should_leave.
	isStopping     bool
	departureCount int
}

// dialLink connects to address and waits until the node has accepted the token. ctx limits only that.
func (c *Client) dialLink(ctx context.Context, address string) (*link, error) {
	dialed := &link{address: address, wakeup: make(chan struct{}, 1)}
	dialed.lifetime, dialed.cancel = context.WithCancel(c.lifetime)
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	stop := context.AfterFunc(ctx, dialed.cancel)
	var err error
	if c.options.Protocol == ProtocolGRPC {
		dialed.stream, err = c.openGRPCStream(dialed)
	} else {
		err = c.openFramedStream(dialed)
	}
	if err == nil {
		err = receiveGreeting(dialed.stream)
	}
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		if !errors.Is(err, context.Canceled) {
			c.rotation.ReportFailure(address)
		}
		dialed.cancel()
		return nil, fmt.Errorf("connect to %s: %w", address, convertStatus(err))
	}
	dialed.input.endFrame()
	return dialed, nil
}

func (c *Client) openFramedStream(dialed *link) error {
	socket, err := dial.Dialer{Timeout: connectTimeout, Rotation: &c.rotation, Connect: c.options.connect}.DialContext(dialed.lifetime, "tcp", dialed.address)
	if err != nil {
		return err
	}
	context.AfterFunc(dialed.lifetime, func() { _ = socket.Close() })
	config := c.tlsConfig.Clone()
	config.NextProtos, config.DynamicRecordSizingDisabled = []string{wire.FramedProtocolWithUploadReports, wire.FramedProtocol}, true
	dialed.socket = eventloop.NewSocket(socket)
	dialed.tlsConnection = tls.Client(monitoredConnection{dialed.socket, &dialed.input}, config)
	dialed.stream = wire.NewFramedStream(dialed.tlsConnection, wire.MaxResponseBatchBytes)
	return dialed.stream.Send([]byte(c.options.Credentials.Token))
}

func (c *Client) openGRPCStream(dialed *link) (wire.Stream, error) {
	transport := &monitoredCredentials{TransportCredentials: credentials.NewTLS(c.tlsConfig), monitor: &dialed.input}
	connection, err := access.DialGRPCWithTransport(dialed.address, transport, c.options.Credentials.Token, dial.Dialer{Rotation: &c.rotation, Connect: c.options.connect})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(dialed.lifetime, func() { _ = connection.Close() })
	exchange, err := meridianv1.NewLedgerClient(connection).Exchange(metadata.AppendToOutgoingContext(dialed.lifetime, wire.UploadReportsKey, "true"))
	if handshakeError := transport.handshakeError.Load(); err != nil && handshakeError != nil {
		return nil, *handshakeError
	} else if err != nil {
		return nil, err
	}
	stream := wire.NewGRPCStream(exchange)
	_ = stream.Send(nil) // The node answers a ping. gRPC reports the cause of a failed Send in Receive.
	return stream, nil
}

func receiveGreeting(stream wire.Stream) error {
	encoded, err := stream.Receive()
	if err != nil {
		return err
	}
	var greeting meridianv1.ResponseBatch
	if err := greeting.UnmarshalVT(encoded); err != nil {
		return err
	}
	if len(greeting.Responses) > 0 {
		return &Error{Outcome: OutcomeRejected, Detail: greeting.Responses[0].Error}
	}
	return nil
}

// convertStatus turns a gRPC status that no retry can fix into an *Error.
func convertStatus(err error) error {
	code, isPermanent := map[codes.Code]meridianv1.Code{
		codes.Unauthenticated:  meridianv1.Code_CODE_UNAUTHENTICATED,
		codes.PermissionDenied: meridianv1.Code_CODE_PERMISSION_DENIED,
		codes.InvalidArgument:  meridianv1.Code_CODE_INVALID_ARGUMENT,
	}[status.Code(err)]
	if !isPermanent {
		return err
	}
	return &Error{Outcome: OutcomeRejected, Detail: &meridianv1.Error{Code: code, Message: status.Convert(err).Message()}}
}

func (c *Client) wakeWriter() {
	if c.link != nil && len(c.sendQueue) > 0 {
		c.link.wakeWriter()
	}
}

func (l *link) wakeWriter() {
	if onLoop := l.onLoop.Load(); onLoop != nil {
		onLoop.connection.ScheduleWrite(0)
		return
	}
	select {
	case l.wakeup <- struct{}{}:
	default:
	}
}

// exchangePing closes a link that has no reader or writer yet, unless the node answers a ping within timeout.
func (l *link) exchangePing(timeout time.Duration) error {
	timer := time.AfterFunc(timeout, l.cancel)
	err := l.stream.Send(nil)
	if err == nil {
		err = receiveGreeting(l.stream)
	}
	if !timer.Stop() {
		err = context.DeadlineExceeded
	}
	if err != nil {
		l.cancel()
	}
	return err
}

func (l *link) sendPing() {
	l.isPingDue.Store(true)
	l.wakeWriter()
}

// startLink does nothing for a link that already runs. The caller holds the client's mutex.
func (c *Client) startLink(target *link) {
	if !target.isRunning {
		target.isRunning = true
		go c.runLink(target)
	}
}

// runLink sends batches until target is closed, unless an event loop takes it over. replaceLink wakes it for that.
func (c *Client) runLink(target *link) {
	if c.runOnEventLoop(target) {
		return
	}
	go c.runReader(target)
	for range target.wakeup {
		if target.lifetime.Err() != nil {
			return
		}
		// The reader drops the link, after the input that precedes the error. That may be the refusal of the credential.
		if c.writeBatch(target) != nil {
			return
		}
	}
}

// writeBatch sends one batch of the queued calls, and a ping if one is due.
func (c *Client) writeBatch(target *link) (err error) {
	batch := wire.GetBuffer()
	defer batch.Release()
	var storage [8]*link
	var directLinks []*link
	if batch.Bytes, directLinks = c.buildBatch(target, batch.Bytes, storage[:0]); len(batch.Bytes) > 0 {
		c.events.flushEvents()
		err = target.stream.Send(batch.Bytes)
	}
	if err == nil && target.isPingDue.Swap(false) {
		err = target.stream.Send(nil)
	}
	for _, direct := range directLinks {
		direct.flush()
	}
	return err
}

// flush sends the queue of the link without blocking. The caller does not hold the client's mutex.
func (l *link) flush() {
	if onLoop := l.onLoop.Load(); onLoop != nil {
		onLoop.HandleWritable()
	} else {
		l.wakeWriter()
	}
}

// buildBatch moves calls from the queue of target to batch. For the home link, it first passes calls on to direct
// links, and appends those to directLinks.
func (c *Client) buildBatch(target *link, batch []byte, directLinks []*link) ([]byte, []*link) {
	now := c.getElapsedTime()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if target.leader != nil {
		if !target.hasSentGetRoutes && len(target.sendQueue) > 0 {
			batch, target.hasSentGetRoutes = c.router.appendGetRoutes(c.appendFollowRequest(batch, target)), true
		}
		return c.appendCalls(batch, target, &target.sendQueue, now), nil
	}
	if c.link != target {
		return batch, nil
	}
	batch = c.appendFollowRequest(batch, target)
	c.addRetriesToBatch(now)
	if c.router.isRefreshDue(now) && len(c.sendQueue) > 0 {
		batch = c.router.appendRefresh(batch, now)
	}
	directLinks = c.routeCalls(now, directLinks)
	return c.appendCalls(batch, target, &c.sendQueue, now), directLinks
}

// appendCalls moves calls from sendQueue, which belongs to target, to batch.
func (c *Client) appendCalls(batch []byte, target *link, sendQueue *[]uint64, now time.Duration) []byte {
	tags, takenCount, isCopy := *sendQueue, 0, c.isRenewalLink(target)
	for ; takenCount < len(tags) && len(batch) < fullBatchBytes; takenCount++ {
		queued := c.table.findCall(tags[takenCount])
		if queued == nil || queued.deadline <= now || !isCopy && !queued.usesLink(target) {
			continue
		}
		var storage [24]byte
		suffix := wire.AppendVarintField(storage[:0], tagField, queued.tag)
		timeout := min(queued.deadline-now, retry.ComputeBackoff(defaultAttemptTimeout, maxAttemptTimeout, queued.timeoutCount+1))
		suffix = wire.AppendVarintField(suffix, requestTimeoutField, uint64(timeout.Milliseconds()+1))
		if queued.backlog.IsDeferred {
			batch = wire.AppendDeferredRequest(batch, queued.request, suffix)
		} else {
			batch = wire.AppendElement(batch, queued.request, suffix)
		}
		if !isCopy {
			queued.state = stateSent
			queued.attemptCount++
		}
	}
	if *sendQueue = tags[:copy(tags, tags[takenCount:])]; len(*sendQueue) > 0 {
		target.wakeWriter()
	}
	return batch
}

// runReader delivers responses until source fails or is replaced.
func (c *Client) runReader(source *link) {
	var completions []completion
	for {
		batch, err := source.stream.Receive()
		if err == nil {
			completions, err = c.handleBatch(source, batch, completions)
		}
		if err != nil {
			c.dropLink(source, err)
			return
		}
	}
}

// handleBatch runs the handlers of the calls that a response batch ends. It returns scratch for reuse.
func (c *Client) handleBatch(source *link, batch []byte, scratch []completion) ([]completion, error) {
	completions, err := c.matchResponses(source, batch, scratch[:0])
	c.deliverResults(completions)
	return completions, err
}
