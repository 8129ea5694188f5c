package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/slots"
	"github.com/dovetailforge/meridian/internal/base/resumption"
)

const (
	// minResubscribeDelay follows a subscription that has failed.
	minResubscribeDelay = 100 * time.Millisecond
	// subscriptionProbeInterval is how often a subscription without a Session, whose renewals would reveal a failed node, is sent again.
	// A node that still serves the subscription only confirms it.
	subscriptionProbeInterval = defaultSessionTimeout / renewalsPerTimeout
)

// Gap is a set of accounts whose notifications may be missing.
type Gap struct{ Slots []*meridianv1.SlotRange }

// Contains reports whether the game must read account again, if it leases it.
func (g Gap) Contains(account uint64) bool {
	slot := uint32(slots.ComputeAccountSlot(account))
	return slices.ContainsFunc(g.Slots, func(missing *meridianv1.SlotRange) bool { return missing.First <= slot && slot <= missing.Last })
}

// SubscriptionOptions configures a Subscription. OnNotification and OnGap are required, and are those of SessionOptions.
type SubscriptionOptions struct {
	// ResumeTimestamp is that of an earlier Subscription of the session, or 0 to start at the present.
	ResumeTimestamp int64
	OnNotification  func(notification *meridianv1.Notification)
	OnGap           func(gap Gap)
	// OnEnd runs once, like a Handler, when the session has ended or the credential is refused.
	OnEnd func(err error)
}

// Subscription receives the notifications of one session. It follows its client to any node, and resumes there.
type Subscription struct {
	client  *Client
	session *meridianv1.Session
	options SubscriptionOptions
	// id distinguishes its batches from those of a closed Subscription of session, which the node serves until it is replaced.
	id uint64
	// filter is under the client's handlerMutex. resumeTimestamp repeats its value for other goroutines.
	filter          resumption.Filter
	resumeTimestamp atomic.Int64
	// isPending is true from when a Subscribe becomes due until its result.
	isPending, isClosed atomic.Bool
	// lossCount counts the new links and the ends of the subscription. A Subscribe from before one may have been lost with it.
	lossCount atomic.Uint64
}

// subscriptionKey identifies a session.
type subscriptionKey struct{ location, incarnation uint64 }

func makeSubscriptionKey(session *meridianv1.Session) subscriptionKey {
	return subscriptionKey{session.GetLocation(), session.GetIncarnation()}
}

// Subscribe follows the notifications of a session that another process has opened, and blocks until every later change
// has one. An instance sets SessionOptions.OnNotification instead. A client can have one open Subscription of each session.
func (c *Client) Subscribe(ctx context.Context, session *meridianv1.Session, options SubscriptionOptions) (*Subscription, error) {
	if options.OnNotification == nil || options.OnGap == nil {
		return nil, errors.New("subscription options: OnNotification or OnGap is nil")
	}
	s := c.newSubscription(session, options)
	if err := s.start(ctx); err != nil {
		return nil, err
	}
	time.AfterFunc(subscriptionProbeInterval, s.probeNode)
	return s, nil
}

func (c *Client) newSubscription(session *meridianv1.Session, options SubscriptionOptions) *Subscription {
	s := &Subscription{client: c, session: session.CloneVT(), options: options}
	s.filter.Advance(options.ResumeTimestamp)
	s.resumeTimestamp.Store(options.ResumeTimestamp)
	s.isPending.Store(true)
	return s
}

func (s *Subscription) start(ctx context.Context) error {
	c, key := s.client, makeSubscriptionKey(s.session)
	c.mutex.Lock()
	_, isFollowed := c.subscriptions[key]
	if !isFollowed && !s.isClosed.Load() {
		c.lastSubscriptionID++
		s.id, c.subscriptions[key] = c.lastSubscriptionID, s
	}
	c.mutex.Unlock()
	if isFollowed {
		return fmt.Errorf("the client already follows incarnation %d of location %d", key.incarnation, key.location)
	}
	response, err := c.Call(ctx, s.newSubscribe())
	if err != nil {
		s.Close()
		return err
	}
	c.handlerMutex.Lock()
	defer c.handlerMutex.Unlock()
	s.finishSubscribe(response, 0)
	return nil
}

// ResumeTimestamp returns the timestamp up to which every notification has been passed on, or lies in a reported gap.
func (s *Subscription) ResumeTimestamp() int64 { return s.resumeTimestamp.Load() }

// Close stops the callbacks. One that is running on another goroutine may still finish.
func (s *Subscription) Close() { s.closeOnce() }

func (s *Subscription) closeOnce() (wasOpen bool) {
	s.client.mutex.Lock()
	defer s.client.mutex.Unlock()
	if key := makeSubscriptionKey(s.session); s.client.subscriptions[key] == s {
		delete(s.client.subscriptions, key)
	}
	return !s.isClosed.Swap(true)
}

func (s *Subscription) reportEnd(err error) {
	if s.closeOnce() && s.options.OnEnd != nil {
		s.options.OnEnd(err)
	}
}

func (s *Subscription) newSubscribe() *meridianv1.Request {
	subscribe := &meridianv1.Subscribe{Session: s.session, SubscriptionId: s.id, ResumeTimestamp: s.resumeTimestamp.Load()}
	return &meridianv1.Request{Body: &meridianv1.Request_Subscribe{Subscribe: subscribe}}
}

// finishSubscribe takes the response to a Subscribe that was submitted when lossCount had the value submitLossCount.
func (s *Subscription) finishSubscribe(response *meridianv1.Response, submitLossCount uint64) {
	s.filter.Advance(response.GetTimestamp())
	s.resumeTimestamp.Store(s.filter.GetResumeTimestamp())
	if s.isPending.Store(false); s.lossCount.Load() != submitLossCount {
		s.scheduleSubscribe(0)
	}
}

// scheduleSubscribe sends a Subscribe after delay, unless one is pending. It takes no lock.
func (s *Subscription) scheduleSubscribe(delay time.Duration) {
	if !s.isPending.Swap(true) {
		time.AfterFunc(delay, s.sendSubscribe)
	}
}

func (s *Subscription) probeNode() {
	if !s.isClosed.Load() {
		s.scheduleSubscribe(0)
		time.AfterFunc(subscriptionProbeInterval, s.probeNode)
	}
}

func (s *Subscription) sendSubscribe() {
	if s.isClosed.Load() {
		return
	}
	lossCount := s.lossCount.Load()
	_, err := s.client.submitCall(s.newSubscribe(), HandlerFunc(func(result Result) {
		switch result.Outcome {
		case OutcomeCommitted:
			s.finishSubscribe(result.Response(), lossCount)
		case OutcomeRejected:
			s.reportEnd(result.Clone().Err())
		default:
			time.AfterFunc(minResubscribeDelay, s.sendSubscribe)
		}
	}), nil, true)
	if errors.Is(err, ErrQueueFull) {
		time.AfterFunc(minResubscribeDelay, s.sendSubscribe)
	} else if err != nil {
		s.Close()
	}
}

// resumeSubscriptions follows a change of the home link. The caller holds the mutex.
func (c *Client) resumeSubscriptions() {
	for _, s := range c.subscriptions {
		s.lossCount.Add(1)
		s.scheduleSubscribe(0)
	}
}

// completeNotifications returns the completion that delivers an encoded NotificationBatch. The caller holds the mutex.
func (c *Client) completeNotifications(batch []byte) completion {
	c.undeliveredResults.Add(1)
	return completion{result: Result{Encoded: batch}, handler: (*notificationHandler)(c)}
}

// notificationHandler is the Handler of a completion whose Result.Encoded is a NotificationBatch.
type notificationHandler Client

// HandleResult implements Handler.
func (h *notificationHandler) HandleResult(result Result) {
	batch := &meridianv1.NotificationBatch{}
	if batch.UnmarshalVT(result.Encoded) != nil {
		return
	}
	h.mutex.Lock()
	s := h.subscriptions[makeSubscriptionKey(batch.Session)]
	h.mutex.Unlock()
	if s != nil && s.id == batch.SubscriptionId {
		s.deliverBatch(batch)
	}
}

func (s *Subscription) deliverBatch(batch *meridianv1.NotificationBatch) {
	s.filter.RemoveRepeats(batch)
	s.client.events.recordNotifications(batch)
	if len(batch.Gaps) > 0 {
		s.options.OnGap(Gap{batch.Gaps})
	}
	for _, notification := range batch.Notifications {
		if s.isClosed.Load() {
			return
		}
		s.options.OnNotification(notification)
	}
	s.resumeTimestamp.Store(s.filter.GetResumeTimestamp())
	switch failure := batch.Error; {
	case failure == nil:
	case getCodeClass(failure.Code) == classNoResult:
		s.lossCount.Add(1)
		s.scheduleSubscribe(addJitter(max(minResubscribeDelay, time.Duration(failure.RetryAfterMs)*time.Millisecond)))
	default:
		s.reportEnd(&Error{Outcome: OutcomeRejected, Detail: failure})
	}
}
