package shard

import (
	"github.com/dovetailforge/meridian/internal/channel"
	"github.com/dovetailforge/meridian/internal/codec"
	"github.com/dovetailforge/meridian/internal/command"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// Escrow first, last shard decides. No order is agreed: each shard evaluates fragments as they arrive.
// The coordinator of a two-shard transaction reserves its part and hands the decision to the other
// shard. That decision is durable when its packet arrives, so the coordinator's leader replies before it
// logs the packet: two consensus rounds. Opposing transactions can deadlock, which a timeout breaks.

// deadlockTimeoutMs is how long a participant's fragment may wait before it is refused.
const deadlockTimeoutMs = 100

// hasLastAgent reports whether the coordinator's one participant decides f.
func (f *fragment) hasLastAgent() bool {
	return len(f.participants) == 1 && f.command.Type == command.TypeTransaction
}

func (s *Shard) handToLastAgent(f *fragment) {
	s.reserve(f)
	f.handedOff = true
	s.scratch.payload = f.plan.AppendVote(s.scratch.payload[:0])
	s.sendPrepare(f, f.participants[0].shard, s.scratch.payload)
}

// decideAsLastAgent commits a participant's fragment, whose one element of participants is the coordinator.
func (s *Shard) decideAsLastAgent(f *fragment) {
	timestamp, votes, result := s.clock.IssueTimestamp(), s.collectVotes(f), s.beginActionResult(f.id)
	if refusal := s.economy.Decide(&f.command, &f.plan, votes, result); refusal != nil {
		s.refuseFragment(f, refusal)
		return
	}
	s.scratch.payload = codec.AppendProto(s.scratch.payload[:0], result)
	message := codec.AppendBytes(s.beginMessage(messageDecided, f.id, timestamp), s.scratch.payload)
	s.sendMessage(getCoordinator(f.id), f.plan.AppendVote(message))
	s.scratch.effects.Reset()
	s.economy.Commit(&f.command, &f.plan, votes, nil, &s.scratch.effects)
	s.recordEffects(&f.command, f.id, timestamp)
	s.discardFragment(f)
}

func (s *Shard) handleDecided(f *fragment, timestamp int64, reader *codec.Reader) {
	reader.Bytes()
	f.participants[0].vote = reader.Rest()
	s.scratch.effects.Reset()
	s.commitTransaction(f, timestamp)
}

// RespondEarly answers the callers whose transactions packet decides, before the packet is logged.
func (s *Shard) RespondEarly(packet []byte) {
	channel.PeekMessages(packet, func(message []byte) {
		reader := codec.NewReader(message)
		if messageType(reader.Byte()) != messageDecided {
			return
		}
		if f := s.findFragment(reader.Uint()); f != nil && f.waiter != 0 {
			response := s.beginResponse(int64(reader.Fixed64()))
			response.Action = &meridianv1.ActionResult{}
			if response.Action.UnmarshalVT(reader.Bytes()) == nil {
				s.respond(f.waiter, response)
				f.waiter = 0
			}
		}
	})
}
