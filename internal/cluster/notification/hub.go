package notification

import (
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

const (
	// maxSubscriptionCount bounds the subscriptions of a node.
	maxSubscriptionCount = 1 << 17
	// maxLocationSubscriptionCount bounds those of one location. Beyond it the oldest ends, whose stream is usually dead.
	maxLocationSubscriptionCount = 4
	// confirmationTimeout is how long the response to a Subscribe waits for a shard.
	confirmationTimeout = holdTime
	// tickInterval is the period of the timer. At every progressTickCount-th tick, each subscription gets its resume timestamp.
	tickInterval      = 250 * time.Millisecond
	progressTickCount = 4
	// retryAfterMs is the least delay before a subscription that the Hub has refused or ended is sent again.
	retryAfterMs = 1000
)

// Stream is a subscriber's connection. Its methods must not block, and must copy their arguments to keep them.
type Stream interface {
	// RespondToSubscribe receives the one response to the Subscribe with token.
	RespondToSubscribe(token uint64, response *meridianv1.Response)
	// PushBatch receives an encoded meridianv1.NotificationBatch. One that is not urgent has only a resume timestamp.
	PushBatch(batch []byte, isUrgent bool)
	// IsFull reports whether the subscriber has too much unread output for further notifications.
	IsFull() bool
	// IsClosed reports whether the connection has ended.
	IsClosed() bool
	// GetCredentialID returns that of the subscriber.
	GetCredentialID() uint64
}

// Counters count the events since a Hub was created.
type Counters struct {
	SubscriptionCount           int64
	NotificationCount, GapCount uint64
}

// Hub serves the subscriptions of one node. Its exported methods are safe for concurrent use, and the others run on its queue.
type Hub struct {
	cluster routing.Cluster
	runtime platform.Runtime
	queue   platform.Queue

	subscriptions subscriptionTable
	unconfirmed   []*subscription
	// revokedCredentials has the IDs that any shard has revoked. A node that is cut off from the topology learns of them only here.
	revokedCredentials map[uint64]bool
	// touched lists the subscriptions that the present task must flush.
	touched []*subscription
	// pollers covers all slots, or is empty if there is no subscription at a tick. The timer runs while it is not empty.
	pollers []*poller
	// duePollers wait for sendPolls, which last ran at pollTime.
	duePollers []*poller
	pollTime   time.Duration
	// All pollers have served the subscriptions up to joinedSerial, and have had all notifications up to through.
	joinedSerial uint64
	through      int64
	tickCount    int
	// The leaders' filters keep the locations of staleCount ended subscriptions, until a new filterGeneration replaces them.
	staleCount       int
	filterGeneration uint64
	scratch          []byte

	subscriptionCount           atomic.Int64
	notificationCount, gapCount atomic.Uint64
}

// NewHub returns a Hub, which sends nothing until it has a subscription.
func NewHub(cluster routing.Cluster, runtime platform.Runtime) *Hub {
	return &Hub{
		cluster: cluster, runtime: runtime, queue: runtime.NewQueue("notifications"),
		subscriptions: subscriptionTable{byLocation: map[uint64][]*subscription{}}, revokedCredentials: map[uint64]bool{},
	}
}

// Close stops the Hub, and sends nothing to its streams.
func (h *Hub) Close() { h.queue.Close() }

// GetCounters returns the present counts.
func (h *Hub) GetCounters() Counters {
	return Counters{h.subscriptionCount.Load(), h.notificationCount.Load(), h.gapCount.Load()}
}

// Subscribe starts the subscription of session, or resumes it if resumeTimestamp is above 0. The caller has checked the
// stream's right to it. id is Subscribe.subscription_id.
func (h *Hub) Subscribe(stream Stream, token uint64, session command.Session, id uint64, resumeTimestamp int64) {
	added := &subscription{hub: h, stream: stream, token: token, session: session, id: id, after: resumeTimestamp}
	h.queue.Post(func() {
		h.addSubscription(added)
		h.flushSubscriptions()
	})
}

func (h *Hub) addSubscription(added *subscription) {
	if h.revokedCredentials[added.stream.GetCredentialID()] {
		added.end(shard.NewRevokedCredentialError())
		return
	}
	previous := h.subscriptions.findSubscription(added.stream, added.session)
	if previous != nil && answerWithoutReplacement(previous, added) {
		return
	}
	location, keptCount := added.session.Location, 0
	for _, other := range slices.Backward(h.subscriptions.byLocation[location]) {
		if other == previous {
			// An error would make the subscriber repeat the subscription that replaces this one.
			other.isSuperseded = true
			other.end(newRetryError(meridianv1.Code_CODE_UNAVAILABLE, "the stream has subscribed to the session of location %d again", location))
		} else if keptCount++; keptCount >= maxLocationSubscriptionCount {
			other.end(newRetryError(meridianv1.Code_CODE_OVERLOADED, "location %d has %d newer subscriptions on this node", location, maxLocationSubscriptionCount))
		}
	}
	if h.flushSubscriptions(); h.subscriptions.liveCount >= maxSubscriptionCount {
		added.end(newRetryError(meridianv1.Code_CODE_OVERLOADED, "the node already serves %d subscriptions", maxSubscriptionCount))
		return
	}
	added.confirmationDeadline = h.runtime.MonotonicTime() + confirmationTimeout
	h.subscriptions.addSubscription(added)
	h.unconfirmed = append(h.unconfirmed, added)
	if len(h.pollers) == 0 {
		for _, shardRange := range h.cluster.GetSlotMap().Ranges {
			h.pollers = append(h.pollers, &poller{hub: h, slots: shardRange.Slots})
		}
		h.queue.PostAfter(tickInterval, h.runTick)
	}
	for _, p := range h.pollers {
		p.admitJoiner()
	}
}

// answerWithoutReplacement answers the Subscribe of added, and returns true, if that must not replace previous, which has
// the same stream and session. A replay from a resume timestamp that an unavailable shard holds back would cause a gap.
func answerWithoutReplacement(previous, added *subscription) bool {
	switch {
	case added.id < previous.id:
		added.end(&meridianv1.Error{
			Code:    meridianv1.Code_CODE_INVALID_ARGUMENT,
			Message: fmt.Sprintf("subscribe.subscription_id is %d, but the stream already has subscription %d of that session", added.id, previous.id),
		})
	case added.id == previous.id && added.id != 0 && previous.isConfirmed:
		added.stream.RespondToSubscribe(added.token, &meridianv1.Response{Timestamp: previous.after})
	default:
		return false
	}
	return true
}

func newRetryError(code meridianv1.Code, format string, arguments ...any) *meridianv1.Error {
	return &meridianv1.Error{Code: code, Message: fmt.Sprintf(format, arguments...), RetryAfterMs: retryAfterMs}
}

// endDeadSubscriptions ends the subscriptions of location whose incarnation is at most ended or is above opened. A session
// may have opened since the shard read opened, unless its subscription is one of those up to polledSerial.
func (h *Hub) endDeadSubscriptions(location, ended, opened, polledSerial uint64) {
	for _, s := range h.subscriptions.byLocation[location] {
		if incarnation := s.session.Incarnation; incarnation <= ended || incarnation > opened && s.serial <= polledSerial {
			s.end(&meridianv1.Error{
				Code: meridianv1.Code_CODE_SESSION_REVOKED, Account: location, Message: fmt.Sprintf("incarnation %d of location %d is not live", incarnation, location),
			})
		}
	}
}

// revokeCredentials consumes reader, which holds credential IDs, ends their subscriptions and returns their number. It precedes
// the notifications of the same reply, which may have committed after a revocation.
func (h *Hub) revokeCredentials(reader *codec.Reader) (readCount uint64) {
	knownCount := len(h.revokedCredentials)
	for ; reader.Len() > 0; readCount++ {
		h.revokedCredentials[reader.Fixed64()] = true
	}
	if len(h.revokedCredentials) > knownCount {
		for _, s := range h.subscriptions.ordered {
			if h.revokedCredentials[s.stream.GetCredentialID()] {
				s.gaps = nil
				s.end(shard.NewRevokedCredentialError())
			}
		}
	}
	return readCount
}

// flushSubscriptions passes the touched subscriptions' output to their streams, and removes those that have ended.
func (h *Hub) flushSubscriptions() {
	for _, s := range h.touched {
		if s.flush(); s.isEnded() {
			h.subscriptions.unlinkSubscription(s)
		}
	}
	clear(h.touched)
	h.touched = h.touched[:0]
	h.subscriptionCount.Store(int64(h.subscriptions.liveCount))
}

// updateProgress computes joinedSerial and through, and confirms the subscriptions that need not wait any longer.
func (h *Hub) updateProgress() {
	h.joinedSerial, h.through = math.MaxUint64, math.MaxInt64
	for _, p := range h.pollers {
		h.joinedSerial, h.through = min(h.joinedSerial, p.joinedSerial), min(h.through, p.through)
	}
	now := h.runtime.MonotonicTime()
	h.unconfirmed = slices.DeleteFunc(h.unconfirmed, func(s *subscription) bool {
		if !s.isEnded() && (s.serial <= h.joinedSerial || now >= s.confirmationDeadline) {
			s.confirm()
		}
		return s.isConfirmed || s.isEnded()
	})
}

func (h *Hub) runTick() {
	h.updateProgress()
	h.tickCount++
	if h.staleCount += h.subscriptions.removeEnded(); h.staleCount > h.subscriptions.liveCount {
		h.staleCount = 0
		h.filterGeneration++
	}
	for _, s := range h.subscriptions.ordered {
		if s.stream.IsClosed() {
			s.end(newRetryError(meridianv1.Code_CODE_UNAVAILABLE, "the stream has ended"))
		} else if s.gaps != nil || h.tickCount%progressTickCount == 0 {
			s.touch()
		}
	}
	if h.flushSubscriptions(); len(h.subscriptions.ordered) > 0 {
		h.queue.PostAfter(tickInterval, h.runTick)
		return
	}
	for _, p := range h.pollers {
		p.isStopped = true
	}
	h.pollers, h.unconfirmed = nil, nil
}
