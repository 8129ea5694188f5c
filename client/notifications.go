package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/resumption"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// minResubscribeDelay follows a subscription that has failed.
const minResubscribeDelay = 100 * time.Millisecond

// Gap is a set of accounts whose notifications may be missing.
type Gap struct{ slots []*meridianv1.SlotRange }

// Contains reports whether the game must read account again, if it leases it.
func (g Gap) Contains(account uint64) bool {
	slot := uint32(command.AccountSlot(account))
	return slices.ContainsFunc(g.slots, func(slots *meridianv1.SlotRange) bool { return slots.First <= slot && slot <= slots.Last })
}

// subscription is the part of a Session that receives notifications.
type subscription struct {
	// filter is under the client's handlerMutex. resumeTimestamp repeats its value for other goroutines.
	filter          resumption.Filter
	resumeTimestamp atomic.Int64
	// isPending is true from when a Subscribe becomes due until its result.
	isPending atomic.Bool
	// lossCount counts the new links and the ends of the subscription. A Subscribe from before one may have been lost with it.
	lossCount atomic.Uint64
}

func (s *Session) newSubscribe() *meridianv1.Request {
	return &meridianv1.Request{Body: &meridianv1.Request_Subscribe{Subscribe: &meridianv1.Subscribe{
		Session: s.ID(), ResumeTimestamp: s.subscription.resumeTimestamp.Load(),
	}}}
}

// startSubscription blocks until every later change has a notification.
func (s *Session) startSubscription(ctx context.Context) error {
	c, state := s.client, &s.subscription
	state.isPending.Store(true)
	c.mutex.Lock()
	c.subscribers = append(c.subscribers, s)
	c.mutex.Unlock()
	response, err := c.Call(ctx, s.newSubscribe())
	if err != nil {
		return err
	}
	c.handlerMutex.Lock()
	defer c.handlerMutex.Unlock()
	s.finishSubscribe(response, 0)
	return nil
}

// finishSubscribe takes the response to a Subscribe that was submitted when lossCount had the value submitLossCount.
func (s *Session) finishSubscribe(response *meridianv1.Response, submitLossCount uint64) {
	state := &s.subscription
	state.filter.Advance(response.GetTimestamp())
	state.resumeTimestamp.Store(state.filter.GetResumeTimestamp())
	if state.isPending.Store(false); state.lossCount.Load() != submitLossCount {
		s.resumeSubscription(0)
	}
}

// resumeSubscription sends a Subscribe after delay, unless one is pending. It takes no lock.
func (s *Session) resumeSubscription(delay time.Duration) {
	if !s.subscription.isPending.Swap(true) {
		time.AfterFunc(delay, s.sendSubscribe)
	}
}

func (s *Session) sendSubscribe() {
	if s.Err() != nil {
		return
	}
	lossCount := s.subscription.lossCount.Load()
	_, err := s.client.submitCall(s.newSubscribe(), HandlerFunc(func(result Result) {
		switch result.Outcome {
		case OutcomeCommitted:
			s.finishSubscribe(result.Response(), lossCount)
		case OutcomeRejected:
			s.reportRevocation(result.Err())
		default:
			time.AfterFunc(minResubscribeDelay, s.sendSubscribe)
		}
	}), nil, true)
	if errors.Is(err, ErrQueueFull) {
		time.AfterFunc(minResubscribeDelay, s.sendSubscribe)
	}
}

// resumeSubscriptions follows a change of the home link. The caller holds the mutex.
func (c *Client) resumeSubscriptions() {
	for _, s := range c.subscribers {
		s.subscription.lossCount.Add(1)
		s.resumeSubscription(0)
	}
}

func (c *Client) removeSubscriber(s *Session) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.subscribers = slices.DeleteFunc(c.subscribers, func(other *Session) bool { return other == s })
}

func (c *Client) findSubscriber(session *meridianv1.Session) *Session {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := slices.IndexFunc(c.subscribers, func(s *Session) bool { return s.ID().EqualVT(session) }); index >= 0 {
		return c.subscribers[index]
	}
	return nil
}

// notificationHandler is the Handler of a completion whose Result.Encoded is a NotificationBatch.
type notificationHandler Client

// HandleResult implements Handler.
func (h *notificationHandler) HandleResult(result Result) {
	batch := &meridianv1.NotificationBatch{}
	if batch.UnmarshalVT(result.Encoded) != nil {
		return
	}
	if s := (*Client)(h).findSubscriber(batch.Session); s != nil {
		s.deliverBatch(batch)
	}
}

func (s *Session) deliverBatch(batch *meridianv1.NotificationBatch) {
	state := &s.subscription
	state.filter.RemoveRepeats(batch)
	state.resumeTimestamp.Store(state.filter.GetResumeTimestamp())
	s.client.events.recordNotifications(batch)
	if len(batch.Gaps) > 0 {
		s.options.OnGap(Gap{batch.Gaps})
	}
	for _, notification := range batch.Notifications {
		if notification.LeaseEnded {
			s.reportLostLease(&meridianv1.Lease{Account: notification.Account, Epoch: notification.Epoch})
		}
		s.options.OnNotification(notification)
	}
	switch failure := batch.Error; {
	case failure == nil:
	case getCodeClass(failure.Code) == classNoResult:
		state.lossCount.Add(1)
		s.resumeSubscription(addJitter(max(minResubscribeDelay, time.Duration(failure.RetryAfterMs)*time.Millisecond)))
	default:
		s.reportRevocation(&Error{Outcome: OutcomeRejected, Detail: failure})
	}
}
