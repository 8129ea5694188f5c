package shardserver

import (
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// collectNotifications follows each entry, on every replica, and precedes the answers to polls.
func (s *Server) collectNotifications() {
	s.queries.publisher.EndEntry()
	if split := s.shard.GetTakenSplit(); split != nil {
		moved, _ := split.SlotMap.FindSlots(split.Child)
		s.queries.publisher.RecordSplit(moved.Last)
	}
}

// addPoll takes the confirmed query c, which has command.BarrierNotifications. runReadyQueries answers it.
func (s *Server) addPoll(call routing.Call, c *command.Command) {
	clock, err := s.queries.publisher.AddPoll(call, c.Payload)
	if err != nil {
		s.replies.add(call, routing.StatusUnavailable)
	}
	s.queries.advanceTo = max(s.queries.advanceTo, clock)
}

// replyToPoll is a notification.ReplyFunc.
func (s *Server) replyToPoll(call routing.Call, status routing.Status, payload []byte) {
	switch {
	case status != routing.StatusAnswered:
		s.replies.add(call, status)
	case s.replies.isFull():
		s.replies.add(call, routing.StatusOverloaded)
	default:
		s.replies.addEncodedResponse(call, payload)
	}
}
