package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const (
	defaultSessionTimeout = 10 * time.Second
	renewalsPerTimeout    = 4
	maxReportedLeaseCount = 1 << 16
)

// SessionOptions configures a Session. Only Location is required.
type SessionOptions struct {
	Location uint64
	// Timeout is how long the session survives without a renewal. The default is 10 s.
	Timeout time.Duration
	// AcceptPartialFence lets OpenSession succeed while a shard is down, although the location's earlier sessions may
	// still commit there. UnconfirmedShards names such shards. A checkout always fences its own account. It is off by default,
	// because the old process could then still act (journal/design/session-fences.md).
	AcceptPartialFence bool
	// OnLeaseLost runs when the ledger refuses an action because this lease is stale, or a notification ends it. It runs
	// before that handler and under the same rules. The instance must stop using the account's items.
	OnLeaseLost func(lease *meridianv1.Lease)
	// OnRevoked runs once, on its own goroutine, when the instance must stop using the session.
	//
	// With code 301 the session has expired, was replaced or was closed by someone else, and no shard can commit under it.
	// With ErrRenewalRefused its credential was refused. The Session then sends nothing more, but its leases are
	// not lost until it expires or is replaced, and an action with an unknown outcome may still commit.
	OnRevoked func(err error)
	// OnNotification, if set, subscribes the session. It receives each change that others make to a leased account once, in
	// that account's order. It runs like a Handler, and may keep notification.
	OnNotification func(notification *meridianv1.Notification)
	// OnGap is required with OnNotification, and runs in the same way. The game must read the leased accounts in gap
	// again, with their status, and may then ignore their notifications up to the read's timestamp.
	OnGap func(gap Gap)
}

// Session is one incarnation of a location's instance. It renews itself until it is closed or revoked.
//
// It never opens a new incarnation, which would fence out a legitimate replacement, and never moves an
// action to a newer lease: each action names the leases under which the game computed it. The ledger
// alone decides whether they are live, so a revoked session still sends what it is given.
type Session struct {
	client  *Client
	options SessionOptions
	result  *meridianv1.SessionResult
	// subscription is nil without SessionOptions.OnNotification.
	subscription *Subscription
	// renewalPhase keeps instances that start or recover together from renewing, and changing nodes, together.
	renewalPhase time.Duration

	// failedRenewalCount counts the consecutive renewals without a result. Only their handler uses it.
	failedRenewalCount uint
	// outage lasts from the first of those renewals until one succeeds, and is otherwise nil.
	outage    context.Context
	endOutage context.CancelFunc
	// unknownCheckouts is keyed by account.
	unknownCheckouts unknownRequests
	// isRenewalRefused is set before OnRevoked gets ErrRenewalRefused.
	isRenewalRefused atomic.Bool

	mutex   sync.Mutex
	err     error
	renewal *time.Timer
	// cancelOpen ends the wait for the subscription. It is nil once OpenSession returns the session.
	cancelOpen context.CancelFunc
	// lostEpochs holds, for each account, the latest epoch that was passed to OnLeaseLost.
	lostEpochs map[uint64]uint64
}

// ErrSessionClosed is the Err of a session after Close.
var ErrSessionClosed = errors.New("session is closed")

// ErrRenewalRefused is wrapped by the Err of a session whose credential was refused. Its Submit and Call return it.
var ErrRenewalRefused = errors.New("the session cannot be renewed, and keeps its leases until it expires or is replaced")

// OpenSession starts the location's next incarnation, and returns once the earlier ones can commit on no shard.
// Unless they are already fenced, that needs every shard, or SessionOptions.AcceptPartialFence.
//
// After an unknown outcome it may be called again. It then continues the earlier call, whose delayed copies therefore
// cannot revoke the result. An unknown outcome with code 301 means that the session opened, and has since ended.
// A failure of its subscription is also an unknown outcome.
func (c *Client) OpenSession(ctx context.Context, options SessionOptions) (*Session, error) {
	if milliseconds := options.Timeout.Milliseconds(); options.Timeout != 0 && (milliseconds < 1 || milliseconds > math.MaxUint32) {
		return nil, fmt.Errorf("session timeout %v: expected 1 to %d ms", options.Timeout, uint32(math.MaxUint32))
	}
	if (options.OnNotification == nil) != (options.OnGap == nil) {
		return nil, errors.New("session options: expected both OnNotification and OnGap, or neither")
	}
	response, err := c.continueOpen(ctx, options)
	if response == nil && err == nil {
		response, err = c.sendOpen(ctx, options, nil)
	}
	if err != nil {
		return nil, err
	}
	options.Timeout = cmp.Or(time.Duration(response.GetSession().GetTimeoutMs())*time.Millisecond, options.Timeout, defaultSessionTimeout)
	session := &Session{client: c, options: options, result: response.Session, renewalPhase: rand.N(options.Timeout)}
	if options.OnNotification == nil {
		session.scheduleRenewal()
	} else if err := session.startSubscription(ctx); err != nil {
		return nil, err
	}
	return session, nil
}

// ID returns the session's location and incarnation. The caller must not modify it.
func (s *Session) ID() *meridianv1.Session { return s.result.GetSession() }

// UnconfirmedShards returns the shards that had not revoked the earlier incarnations when the session opened.
// It is empty without SessionOptions.AcceptPartialFence.
func (s *Session) UnconfirmedShards() []uint32 { return s.result.GetUnconfirmedShards() }

// Err returns nil while the session is live as far as the client knows, and otherwise why it ended.
func (s *Session) Err() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.err
}

// Submit is Client.Submit. It sets the session of an action.
func (s *Session) Submit(request *meridianv1.Request, handler Handler) error {
	if s.isRenewalRefused.Load() {
		return ErrRenewalRefused
	}
	_, err := s.client.submitCall(s.bindRequest(request), handler, s, !s.client.options.ManualFlush)
	return err
}

// Call is Client.Call. It sets the session of an action.
func (s *Session) Call(ctx context.Context, request *meridianv1.Request) (*meridianv1.Response, error) {
	if s.isRenewalRefused.Load() {
		return nil, ErrRenewalRefused
	}
	return s.client.awaitCall(ctx, s.bindRequest(request), s)
}

func (s *Session) bindRequest(request *meridianv1.Request) *meridianv1.Request {
	if action := request.GetAction(); action != nil {
		action.Session = s.ID()
	}
	return request
}

// Checkout takes the account's next lease and blocks until it is granted. After an unknown outcome it may be called
// again: it first resolves the earlier call, and gets code 405 with the current epoch if that took the lease.
func (s *Session) Checkout(ctx context.Context, account uint64, checkout *meridianv1.Checkout) (*meridianv1.Lease, error) {
	if err := s.unknownCheckouts.resolveRequests(ctx, s.client, account); err != nil {
		return nil, err
	}
	request := NewCheckout(account, checkout)
	response, err := s.Call(ctx, request)
	if err != nil {
		s.unknownCheckouts.addIfUnknown(account, request.GetAction().RequestId, err)
		return nil, err
	}
	return &meridianv1.Lease{Account: account, Epoch: response.GetAction().GetEpoch()}, nil
}

// Close stops renewal and revokes the session, which returns all its items to their owners.
func (s *Session) Close(ctx context.Context) error {
	s.endSession(ErrSessionClosed)
	_, err := s.client.Call(ctx, &meridianv1.Request{Body: &meridianv1.Request_CloseSession{CloseSession: &meridianv1.CloseSession{Session: s.ID()}}})
	if GetCode(err) == meridianv1.Code_CODE_SESSION_REVOKED {
		return nil
	}
	return err
}

// endSession reports whether the session was live.
func (s *Session) endSession(cause error) bool {
	if s.subscription != nil {
		s.subscription.Close()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		return false
	}
	s.err = cause
	s.renewal.Stop()
	return true
}

func (s *Session) reportRevocation(cause error) {
	if !s.endSession(cause) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.cancelOpen != nil {
		s.cancelOpen()
	} else if s.options.OnRevoked != nil {
		go s.options.OnRevoked(cause)
	}
}

// handleRefusal takes the rejection of a renewal or of the subscription, in a handler.
func (s *Session) handleRefusal(refusal error) {
	if GetCode(refusal) == meridianv1.Code_CODE_SESSION_REVOKED {
		s.reportRevocation(refusal)
	} else {
		go s.abandonSession(refusal)
	}
}

func (s *Session) handleNotification(notification *meridianv1.Notification) {
	lease := &meridianv1.Lease{Account: notification.Account, Epoch: notification.Epoch}
	if notification.LeaseEnded && s.options.OnLeaseLost != nil && s.markLeaseLost(lease) {
		s.options.OnLeaseLost(lease)
	}
	s.options.OnNotification(notification)
}

// abandonSession handles a refusal of a renewal that does not show the session's end. It stops the session's calls,
// so that OnRevoked precedes none of their attempts. It must not run in a handler.
func (s *Session) abandonSession(refusal error) {
	s.isRenewalRefused.Store(true)
	s.client.failCalls(meridianv1.Code_CODE_UNAUTHENTICATED, refusal.Error(), func(pending *call) bool { return pending.session == s })
	s.reportRevocation(fmt.Errorf("%w: %w", ErrRenewalRefused, refusal))
}

func (s *Session) scheduleRenewal() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err == nil {
		interval := s.options.Timeout / renewalsPerTimeout
		s.renewal = time.AfterFunc(interval-(s.client.getElapsedTime()+s.renewalPhase)%interval, s.renewSession)
	}
}

func (s *Session) renewSession() {
	request := &meridianv1.Request{
		// A short timeout replaces an attempt that is stuck on its way, well before the session expires.
		TimeoutMs: uint32(max(1, (s.options.Timeout / renewalsPerTimeout).Milliseconds())),
		Body:      &meridianv1.Request_RenewSession{RenewSession: &meridianv1.RenewSession{Session: s.ID()}},
	}
	_, err := s.client.submitCall(request, HandlerFunc(s.handleRenewal), nil, true)
	if errors.Is(err, ErrClosed) {
		s.endSession(err)
	} else if err != nil {
		s.scheduleRenewal()
	}
}

func (s *Session) handleRenewal(result Result) {
	switch {
	case result.Code == meridianv1.Code_CODE_SESSION_REVOKED || result.Outcome == OutcomeRejected:
		s.handleRefusal(result.Clone().Err())
	case result.Outcome == OutcomeUnknown && s.Err() == nil:
		// A node that reaches other shards, but not this session's, is never suspected. The shard may also have no
		// majority, so the intervals between changes of the node double.
		if s.failedRenewalCount++; s.outage == nil {
			s.outage, s.endOutage = context.WithCancel(s.client.lifetime)
		}
		if bits.OnesCount(s.failedRenewalCount) == 1 {
			s.client.tryNextNode(s.outage, s.options.Timeout/renewalsPerTimeout/2)
		}
		s.renewSession()
	default:
		if s.outage != nil {
			s.endOutage() // In a slow cluster, the dials of thousands of clients may still be waiting.
		}
		s.failedRenewalCount, s.outage = 0, nil
		s.scheduleRenewal()
	}
}

// reportFence runs the callbacks for a result with a 3xx code.
func (s *Session) reportFence(result Result, staleLease *meridianv1.Lease) {
	switch {
	case result.Code == meridianv1.Code_CODE_SESSION_REVOKED:
		s.reportRevocation(result.Err())
	case staleLease == nil || s.options.OnLeaseLost == nil:
	case staleLease.Epoch <= result.Response().GetError().GetCurrentEpoch() && s.markLeaseLost(staleLease):
		s.options.OnLeaseLost(staleLease)
	}
}

// markLeaseLost reports whether the loss of lease has not been reported yet.
func (s *Session) markLeaseLost(lease *meridianv1.Lease) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lostEpochs[lease.Account] == lease.Epoch {
		return false
	}
	if s.lostEpochs == nil || len(s.lostEpochs) >= maxReportedLeaseCount {
		s.lostEpochs = map[uint64]uint64{}
	}
	s.lostEpochs[lease.Account] = lease.Epoch
	return true
}
