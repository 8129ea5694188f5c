package shard

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// With fixed timeouts, every attempt that needs a distant or slow shard would fail in the same way. So the timeouts of an
// attempt in progress are at least a multiple of the round trip of its channels. The admission of new ones does not depend on it.
const (
	// replyRoundTripCount round trips are allowed for one exchange, and attemptRoundTripCount for a whole attempt, which has two.
	replyRoundTripCount   = 2
	attemptRoundTripCount = 2 * replyRoundTripCount
	// maxRoundTripMs is the most that a round trip counts for.
	maxRoundTripMs = noQuorumSilenceMs
	// maxToleratedSilenceMs lets a lost shard end an attempt within noQuorumSilenceMs.
	maxToleratedSilenceMs = noQuorumSilenceMs - 100
	// MaxReadTimeMs is the longest logged time from the start of a read to its last confirmation.
	MaxReadTimeMs = (attemptRoundTripCount + replyRoundTripCount) * maxRoundTripMs
)

// getRoundTripMs returns the longest round trip to a shard that f needs.
func (m *peerMonitor) getRoundTripMs(f *fragment) (roundTripMs uint64) {
	m.visitAwaitedShards(f, func(shard command.ShardID) { roundTripMs = max(roundTripMs, m.channels.GetRoundTripMs(shard)) })
	return min(roundTripMs, maxRoundTripMs)
}

// findOverduePeer returns an error if f needs a shard whose silence is longer than its round trip explains. For an action that is
// yet to be handed off, which is final, any silence counts.
func (m *peerMonitor) findOverduePeer(f *fragment) *meridianv1.Error {
	if !m.channels.HasSilentPeer() || f.decidingShard != 0 && f.command.Type != command.TypeRead {
		return m.findSilentPeer(f)
	}
	return m.findInPeers(f, func(shard command.ShardID) *meridianv1.Error {
		if m.channels.GetSilenceMs(shard) < min(replyRoundTripCount*m.channels.GetRoundTripMs(shard), maxToleratedSilenceMs) {
			return nil
		}
		return m.checkSilence(shard)
	})
}
