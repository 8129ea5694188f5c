// Package client is the Go SDK of the Meridian ledger. It owns batching, retries, failover and session
// renewal, and reports one of three outcomes for every call: committed, rejected or unknown.
//
// A game server calls Session.Submit during its tick and Client.Flush at the end of it; neither blocks.
// A service uses the blocking Call. examples/gameserver shows both.
package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/internal/base/dial"
	"github.com/dovetailforge/meridian/internal/base/retry"
)

// Client sends calls to a cluster, over one connection or, with routing, several. It is safe for concurrent use.
//
// Submit encodes a request into a table of pending calls and queues its tag. The link's writer goroutine
// sends the queue as one batch, and its reader goroutine matches responses to calls and runs their
// handlers. One timer, armed only while calls are pending, drives retries, deadlines and failover. A
// call has no goroutine, timer or channel of its own, and in the steady state it allocates nothing.
type Client struct {
	options   Options
	tlsConfig *tls.Config
	rotation  dial.Rotation
	startTime time.Time
	lifetime  context.Context
	cancel    context.CancelFunc
	events    eventLog

	// handlerMutex serializes handlers. It is never acquired while mutex is held.
	handlerMutex sync.Mutex
	// undeliveredResults counts the calls that have left the table and whose handlers have not returned.
	undeliveredResults sync.WaitGroup
	// unknownOpens is keyed by location.
	unknownOpens unknownRequests

	mutex      sync.Mutex
	isClosed   bool
	table      callTable
	sendQueue  []uint64
	retries    retry.Scheduler
	sessionIDs sessionIDSet
	// expiryScanTime is when to look for calls that are past their deadline.
	expiryScanTime time.Duration
	timer          *time.Timer
	// timerDeadline is when timer fires, or 0 if it is stopped.
	timerDeadline time.Duration
	failoverState
	renewalLinkState
	book       addressBook
	relocation relocation
	router     router
	// subscriptions holds those that are not closed.
	subscriptions map[subscriptionKey]*Subscription
	// lastSubscriptionID is that of the latest Subscription.
	lastSubscriptionID uint64
}

// New returns a client that connects in the background. Calls submitted meanwhile are queued.
func New(options Options) (*Client, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	tlsConfig, err := options.Credentials.NewTLSConfig()
	if err != nil {
		return nil, err
	}
	c := &Client{options: options, tlsConfig: tlsConfig, book: newAddressBook(&options), startTime: time.Now()}
	c.events.recorder, c.router.isDisabled = options.Recorder, options.DisableRouting
	c.events.role = parseTokenRole(options.Credentials.Token)
	c.subscriptions = map[subscriptionKey]*Subscription{}
	c.initializeRetries()
	c.linkChanged, c.silenceTimeout = make(chan struct{}), addTimeoutJitter(options.FailoverTimeout)
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.timer = time.AfterFunc(time.Hour, c.runMaintenance)
	c.timer.Stop()
	c.startConnecting(c.book.configured)
	return c, nil
}

// Dial is New followed by WaitUntilConnected.
func Dial(ctx context.Context, options Options) (*Client, error) {
	c, err := New(options)
	if err != nil {
		return nil, err
	}
	if err := c.WaitUntilConnected(ctx); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Client) getElapsedTime() time.Duration { return time.Since(c.startTime) }

// Submit queues request and never blocks. Unless it returns an error, which means that nothing was
// sent, handler receives exactly one result. The caller may reuse request at once.
//
// Submit writes a new RequestId into an action that has none, or whose actor or body has changed since
// Submit gave it one. Any other action is taken to be a retry of an earlier call, so a 1xx or 3xx code leaves
// its outcome unknown. To send the same content as a new action, set RequestId to nil.
func (c *Client) Submit(request *meridianv1.Request, handler Handler) error {
	_, err := c.submitCall(request, handler, nil, !c.options.ManualFlush)
	return err
}

func (c *Client) submitCall(request *meridianv1.Request, handler Handler, session *Session, flush bool) (tag uint64, err error) {
	if handler == nil || request.GetBody() == nil {
		return 0, errors.New("submit: handler or request body is nil")
	}
	if credentialID := request.GetListHistory().GetCredentialId(); credentialID != 0 {
		handler = requireCredentialFilter(credentialID, handler)
	}
	clearOutdatedID(request)
	wallTime := time.Now()
	now, kind := wallTime.Sub(c.startTime), getCallKind(request)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return 0, ErrClosed
	}
	if c.isQueueFull(kind) {
		return 0, ErrQueueFull
	}
	action, opening := request.GetAction(), request.GetOpenSession()
	hasCallerID := len(action.GetRequestId()) > 0 || len(opening.GetRequestId()) > 0
	needsID := action != nil && !hasCallerID
	if needsID {
		assignRequestID(action, wallTime.UnixNano())
	} else if opening != nil && !hasCallerID {
		opening.RequestId = NewRequestID()
	}
	added, err := c.encodeCall(request, hasCallerID)
	if err != nil {
		return 0, err
	}
	if needsID {
		recordFingerprint(action, added.request)
	}
	timeout := c.options.RequestTimeout
	if request.TimeoutMs != 0 {
		timeout = time.Duration(request.TimeoutMs) * time.Millisecond
	}
	added.kind, added.handler, added.session, added.deadline = kind, handler, session, now+timeout
	added.submitTime, added.isRenewal, added.slot = now, request.GetRenewSession() != nil, findSlot(request)
	added.otherSlot = findOtherSlot(action)
	added.isOrder = request.GetAction().GetPlaceOrder() != nil || request.GetAction().GetAmendOrder() != nil
	added.hasCallerID, added.hasSession = hasCallerID, action.GetSession() != nil || opening != nil
	added.callID = c.events.recordRequest(wallTime.UnixNano(), added.request)
	if c.table.pendingCount == 1 {
		c.endIdleInterval(now)
		c.expiryScanTime = added.deadline
		c.armTimer(now, min(c.livenessTime+c.getPingDelay(), added.deadline))
	}
	c.expiryScanTime = min(c.expiryScanTime, added.deadline)
	c.armTimer(now, min(now+c.getPingDelay(), added.deadline))
	c.queueCall(added)
	if tag = added.tag; added.isRenewal {
		c.updateRenewalLink(tag)
	}
	if flush {
		c.wakeWriter()
	}
	return tag, nil
}

func (c *Client) isQueueFull(kind callKind) bool {
	if kind == kindSession {
		return c.table.pendingCount >= c.options.MaxPendingCount+maxPendingCount
	}
	return c.table.pendingCount >= c.options.MaxPendingCount || c.table.pendingBytes >= c.options.MaxPendingBytes
}

func (c *Client) encodeCall(request *meridianv1.Request, hasCallerID bool) (*call, error) {
	size := request.SizeVT()
	if size > wire.MaxRequestBytes {
		outcome := OutcomeRejected
		if hasCallerID {
			outcome = OutcomeUnknown
		}
		return nil, &Error{Outcome: outcome, Detail: &meridianv1.Error{
			Code:    meridianv1.Code_CODE_LIMIT_EXCEEDED,
			Message: fmt.Sprintf("the request has %d bytes, limit %d", size, wire.MaxRequestBytes),
		}}
	}
	added := c.table.addCall(size)
	if _, err := request.MarshalToSizedBufferVT(added.request); err != nil {
		c.table.removeCall(added)
		return nil, fmt.Errorf("encode request: %w", err)
	}
	return added, nil
}

func (c *Client) queueCall(queued *call) {
	queued.state = stateQueued
	c.router.endAttempt(queued)
	if queued.isRenewal {
		c.sendQueue = slices.Insert(c.sendQueue, 0, queued.tag)
	} else {
		c.sendQueue = append(c.sendQueue, queued.tag)
	}
}

// Flush sends the queued requests as one batch. It never blocks.
func (c *Client) Flush() {
	var onLoop *loopLink
	c.mutex.Lock()
	if c.link != nil && len(c.sendQueue) > 0 {
		if onLoop = c.link.onLoop.Load(); onLoop == nil {
			c.link.wakeWriter()
		}
	}
	c.mutex.Unlock()
	if onLoop != nil {
		onLoop.flushQueue()
	}
}

// PendingCount returns the number of calls that have no result yet.
func (c *Client) PendingCount() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.table.pendingCount
}

// Call is a blocking Submit. Unless the call committed, the error is an *Error, or one of Submit's.
// If ctx ends first, the outcome is unknown. The action keeps its RequestId, even if it is changed afterwards.
func (c *Client) Call(ctx context.Context, request *meridianv1.Request) (*meridianv1.Response, error) {
	return c.awaitCall(ctx, request, nil)
}

func (c *Client) awaitCall(ctx context.Context, request *meridianv1.Request, session *Session) (*meridianv1.Response, error) {
	results := make(chan Result, 1)
	tag, err := c.submitCall(request, HandlerFunc(func(result Result) { results <- result.Clone() }), session, true)
	if err != nil {
		return nil, err
	}
	if action := request.GetAction(); action != nil {
		// Without its spare capacity, the ID counts as chosen by the caller.
		action.RequestId = slices.Clip(action.RequestId)
	}
	stop := context.AfterFunc(ctx, func() {
		c.failCalls(meridianv1.Code_CODE_DEADLINE_EXCEEDED, context.Cause(ctx).Error(), func(pending *call) bool { return pending.tag == tag })
	})
	defer stop()
	result := <-results
	return result.Response(), result.Err()
}

// Close ends the connection and session renewal. The outcome of each pending call is unknown. The
// handlers of all calls run before Close returns.
func (c *Client) Close() {
	c.cancel()
	c.mutex.Lock()
	c.isClosed = true
	c.timer.Stop()
	c.replaceLink(nil)
	c.setLeaders(nil)
	c.mutex.Unlock()
	c.failCalls(meridianv1.Code_CODE_UNAVAILABLE, ErrClosed.Error(), func(*call) bool { return true })
	c.undeliveredResults.Wait()
}
