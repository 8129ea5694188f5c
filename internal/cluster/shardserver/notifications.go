package shardserver

import (
	"cmp"
	"slices"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/notification"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// releaseDelay is how long new notifications wait for others, while polls wait for them.
const releaseDelay = 4 * time.Millisecond

// notificationState is a replica's log of notifications, and the leader's polls.
//
// The first poll makes the leader log the start of notifications, and it logs their end after notification.RetentionTime
// without one. A cluster without subscribers therefore does no work for them.
type notificationState struct {
	// log is nil unless the shard is notifying.
	log *notification.Log
	// isReleased is true if the shard has not changed since the log's last release.
	isReleased bool

	polls        []waitingPoll
	sparePoll    *notification.Poll
	lastPollTime time.Duration
	// isSwitching is true while the leader's inputNotifying is in flight.
	isSwitching bool
	// isScheduled is true while a timer of releaseDelay runs.
	isScheduled bool
	reply       []byte
}

type waitingPoll struct {
	call routing.Call
	poll *notification.Poll
	// dueTime is when the poll is answered even without a notification.
	dueTime time.Duration
}

// setNotifying applies an inputNotifying.
func (s *Server) setNotifying(isEnabled bool) {
	s.notifications.isSwitching, s.deltaSender.needsExecution = false, true
	if isEnabled != s.shard.IsNotifying() {
		s.shard.SetNotifying(isEnabled)
		s.resetNotificationLog()
	}
}

func (s *Server) resetNotificationLog() {
	s.shard.TakeNotifications()
	if s.notifications.log = nil; s.shard.IsNotifying() {
		s.notifications.log = notification.NewLog(s.options.Runtime.Random(), s.shard.Clock(), s.options.NotificationBytes)
	}
}

// collectNotifications follows each entry and each delta.
func (s *Server) collectNotifications() {
	state := &s.notifications
	if state.log == nil {
		return
	}
	state.log.Add(s.shard.TakeNotifications(), s.options.Runtime.WallTime())
	if state.isReleased = false; len(state.polls) > 0 && state.log.HasPending() && !state.isScheduled {
		state.isScheduled = true
		s.postAfter(releaseDelay, func() {
			state.isScheduled = false
			s.answerPolls(0)
			s.replies.deliver(s.proposer)
		})
	}
}

// addPoll answers or holds the query c, which has command.BarrierNotifications.
func (s *Server) addPoll(call routing.Call, c *command.Command) {
	state := &s.notifications
	poll := cmp.Or(state.sparePoll, &notification.Poll{})
	if state.sparePoll = nil; poll.Decode(c.Payload) != nil {
		s.replies.add(call, routing.StatusUnavailable)
		return
	}
	state.lastPollTime = s.options.Runtime.MonotonicTime()
	state.polls = append(state.polls, waitingPoll{call, poll, state.lastPollTime + notification.HoldTime})
	switch {
	case state.log == nil:
		s.switchNotifying(1)
	case state.log.HasPending() && !state.isReleased:
		s.answerPolls(0)
	default:
		s.answerPolls(len(state.polls) - 1)
	}
}

func (s *Server) switchNotifying(value uint64) {
	if !s.notifications.isSwitching {
		s.notifications.isSwitching = true
		s.proposer.addControlInput(inputNotifying, value)
	}
}

// answerPolls answers those of the polls from firstIndex on that are due or have a reply.
func (s *Server) answerPolls(firstIndex int) {
	state, now := &s.notifications, s.options.Runtime.MonotonicTime()
	if state.log == nil || len(state.polls) == 0 {
		return
	}
	if !state.isReleased {
		state.log.Release(s.shard)
		state.isReleased = true
	}
	remaining := slices.DeleteFunc(state.polls[firstIndex:], func(waiting waitingPoll) bool {
		switch {
		case !state.log.HasReply(waiting.poll) && now < waiting.dueTime:
			return false
		case !s.shard.Slots().Contains(waiting.call.Slot):
			s.replies.add(waiting.call, routing.StatusWrongShard)
		case s.replies.isFull():
			s.replies.add(waiting.call, routing.StatusOverloaded)
		default:
			state.reply = state.log.AppendReply(state.reply[:0], waiting.poll, s.shard)
			s.replies.addEncodedResponse(waiting.call, state.reply)
		}
		state.sparePoll = waiting.poll
		return true
	})
	state.polls = state.polls[:firstIndex+len(remaining)]
}

// tickNotifications is part of the leader's timer.
func (s *Server) tickNotifications(now time.Duration) {
	switch state := &s.notifications; {
	case state.log == nil && len(state.polls) > 0:
		s.switchNotifying(1)
	case state.log != nil && now-state.lastPollTime > notification.RetentionTime:
		s.switchNotifying(0)
	}
	s.answerPolls(0)
}

func (s *Server) failPolls(now time.Duration, status routing.Status) {
	s.notifications.polls = slices.DeleteFunc(s.notifications.polls, func(waiting waitingPoll) bool {
		if waiting.call.Deadline <= now {
			s.replies.add(waiting.call, status)
		}
		return waiting.call.Deadline <= now
	})
}
