package traffic

import (
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/resumption"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	subscriberInterval = 100 * time.Millisecond
	// maxStreamSilence is the time without progress after which a subscriber tries another node.
	maxStreamSilence = 4 * time.Second
)

// subscriber follows the notifications of one session, as an SDK does.
type subscriber struct {
	clients *Clients
	session *meridianv1.Session
	filter  resumption.Filter
	stream  *stream
	isEnded bool
}

// stream is one connection of a subscriber. It implements notification.Stream. What the node writes
// waits in unread, so it is lost if the connection is.
type stream struct {
	callID           uint64
	isNodeAlive      func() bool
	isClosed, isFull bool
	hasResponse      bool
	response         *meridianv1.Response
	unread           []*meridianv1.NotificationBatch
	silenceTime      time.Duration
	fail             func(format string, arguments ...any)
}

func (s *stream) RespondToSubscribe(_ uint64, response *meridianv1.Response) {
	if s.hasResponse {
		s.fail("call %d gets a second reply", s.callID)
	}
	if s.hasResponse = true; s.isNodeAlive() {
		s.response = response.CloneVT()
	}
}

func (s *stream) PushBatch(encoded []byte, _ bool) {
	batch := &meridianv1.NotificationBatch{}
	if err := batch.UnmarshalVT(encoded); err != nil {
		s.fail("call %d: decode a batch: %v", s.callID, err)
	} else if s.isNodeAlive() {
		s.unread = append(s.unread, batch)
	}
}

func (s *stream) IsFull() bool { return s.isFull }

func (s *stream) IsClosed() bool { return s.isClosed }

func (s *stream) GetCredentialID() uint64 { return 0 }

func (c *Clients) startSubscriber(session *meridianv1.Session) {
	if c.isSubscribing {
		added := &subscriber{clients: c, session: session}
		c.subscribers = append(c.subscribers, added)
		added.run()
	}
}

// AreSubscribersCurrent reports whether each subscription has ended, or has passed every response.
func (c *Clients) AreSubscribersCurrent() bool {
	return !slices.ContainsFunc(c.subscribers, func(s *subscriber) bool { return !s.isEnded && s.filter.GetResumeTimestamp() < c.lastTimestamp })
}

// run reads the stream, and sometimes stops reading it or loses it.
func (s *subscriber) run() {
	c, current := s.clients, s.stream
	if current == nil || current.isClosed || !current.isNodeAlive() || current.silenceTime > maxStreamSilence || !c.isStopped && c.drawChance(0.02) {
		s.connect()
	} else if current.isFull = !c.isStopped && (current.isFull && c.drawChance(0.7) || c.drawChance(0.01)); !current.isFull {
		s.readStream()
	}
	if s.isEnded {
		s.stream.isClosed = true
		return
	}
	s.stream.silenceTime += subscriberInterval / 2
	c.Environment.Schedule(c.Environment.DrawDuration(0, subscriberInterval), s.run)
}

func (s *subscriber) connect() {
	c, timestamp := s.clients, s.filter.GetResumeTimestamp()
	if s.stream != nil {
		s.stream.isClosed = true
	}
	s.stream = &stream{callID: uint64(len(c.events) + 1), fail: c.Fail}
	request := &meridianv1.Request{Body: &meridianv1.Request_Subscribe{Subscribe: &meridianv1.Subscribe{Session: s.session, ResumeTimestamp: timestamp}}}
	c.events = append(c.events, &meridianv1.ClientEvent{CallId: s.stream.callID, Time: c.Environment.WallTime(), Request: request})
	c.Logger.Debug("request", "call", s.stream.callID, "request", request)
	s.stream.isNodeAlive = c.Subscribe(s.stream, command.Session{Location: s.session.Location, Incarnation: s.session.Incarnation}, timestamp)
}

func (s *subscriber) readStream() {
	c, current := s.clients, s.stream
	if response := current.response; response != nil {
		c.events = append(c.events, &meridianv1.ClientEvent{CallId: current.callID, Time: c.Environment.WallTime(), Response: response, AttemptCount: 1})
		c.Logger.Debug("response", "call", current.callID, "response", response)
		s.filter.Advance(response.Timestamp)
		s.handleError(response.Error)
	}
	for _, batch := range current.unread {
		if batch.ResumeTimestamp > 0 {
			current.silenceTime = 0
		}
		receivedCount := len(batch.Notifications)
		s.filter.RemoveRepeats(batch)
		c.events = append(c.events, &meridianv1.ClientEvent{Time: c.Environment.WallTime(), Notifications: batch})
		c.Logger.Debug("notifications", "call", current.callID, "batch", batch)
		c.Counts["repeated notification"] += receivedCount - len(batch.Notifications)
		c.Counts["notification gap"] += min(1, len(batch.Gaps))
		for _, notification := range batch.Notifications {
			if notification.LeaseEnded {
				c.Counts["notified takeover"]++
			} else if notification.Effects[0].Type == meridianv1.EffectType_EFFECT_TYPE_FILL_REPORTED {
				c.Counts["notified fill"]++
			}
		}
		s.handleError(batch.Error)
	}
	current.response, current.unread = nil, nil
}

func (s *subscriber) handleError(failure *meridianv1.Error) {
	if failure != nil {
		s.stream.isClosed, s.isEnded = true, failure.Code == meridianv1.Code_CODE_SESSION_REVOKED
	}
}
