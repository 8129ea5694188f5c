package shard

import (
	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// peerMonitor decides from the channels whether a transaction can expect an answer from the other shards that it needs.
type peerMonitor struct {
	*sharedState
	fragments *fragmentTable
	splits    *splitter

	// blockedAccounts maps an account to the silent shard that one of its reservations waits for.
	blockedAccounts map[uint64]command.ShardID
}

// visitAwaitedShards calls visit for each shard whose loss leaves f undecided. For a participant that has voted, that
// includes the shard of the book, to which the coordinator hands the decision.
func (m *peerMonitor) visitAwaitedShards(f *fragment, visit func(command.ShardID)) {
	m.findInPeers(f, func(shard command.ShardID) *meridianv1.Error {
		visit(shard)
		return nil
	})
	if m.entryVersion >= command.EntryVersion4 && f.reserved && !m.isCoordinator(f) && f.command.UsesBook() {
		if shard := m.slotMap.FindShard(command.BookSlot(f.command.Order.Commodity)); shard != m.id {
			visit(shard)
		}
	}
}

// findInPeers calls check for each other shard that f needs, and returns its first error.
func (m *peerMonitor) findInPeers(f *fragment, check func(command.ShardID) *meridianv1.Error) *meridianv1.Error {
	if !m.isCoordinator(f) {
		return check(getCoordinator(f.id))
	}
	for _, p := range f.participants {
		if refusal := check(p.shard); refusal != nil {
			return refusal
		}
	}
	if f.decidingShard != 0 && f.decidingShard != m.id {
		return check(f.decidingShard)
	}
	return nil
}

// checkPeers returns the reason why a new transaction must not be queued, or nil.
func (m *peerMonitor) checkPeers(f *fragment) *meridianv1.Error { return m.findInPeers(f, m.checkPeer) }

func (m *peerMonitor) checkPeer(shard command.ShardID) *meridianv1.Error {
	if m.splits.split != nil {
		return newUnavailableError("shard %d is splitting", m.id)
	} else if m.splits.isDraining() {
		return newUnavailableError("shard %d is merging", m.id)
	}
	if refusal := m.checkSilence(shard); refusal != nil {
		return refusal
	}
	size := m.channels.GetOutboxBytes(shard)
	if count, ageMs := m.channels.GetBacklog(shard); size > maxOutboxBytes || count > maxBacklogCount && ageMs >= maxBacklogAgeMs {
		return newOverloadedError("shard %d has %d bytes queued for shard %d", m.id, size, shard)
	}
	return nil
}

// findSilentPeer returns an error if f needs a silent shard.
func (m *peerMonitor) findSilentPeer(f *fragment) *meridianv1.Error {
	if !m.channels.HasSilentPeer() {
		return nil
	}
	return m.findInPeers(f, m.checkSilence)
}

// findBlockedAccounts lists the accounts that are reserved by a transaction that needs a silent shard.
func (m *peerMonitor) findBlockedAccounts() {
	clear(m.blockedAccounts)
	if !m.channels.HasSilentPeer() {
		return
	}
	for holder := m.fragments.reserved.first; holder != nil; holder = holder.next {
		m.visitAwaitedShards(holder, func(shard command.ShardID) {
			if m.channels.GetSilenceMs(shard) > 0 {
				for _, leg := range holder.entry.Legs {
					m.blockedAccounts[leg.Account] = shard
				}
			}
		})
	}
}

// findSilentHolder returns an error if an account of f was blocked at the last tick by a shard that is
// still silent. Waiting for that reservation would block every fragment that is queued behind f.
func (m *peerMonitor) findSilentHolder(f *fragment) *meridianv1.Error {
	for _, leg := range f.entry.Legs {
		if shard, isBlocked := m.blockedAccounts[leg.Account]; isBlocked {
			return m.checkSilence(shard)
		}
	}
	return nil
}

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
