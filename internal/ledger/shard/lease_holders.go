package shard

import (
	"slices"

	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// An experiment: a shard learns of a session at its first checkout, by registering with the location's shard, which then fences only
// the registered shards. It has no checkpoint, split, merge or refusal, so its cost is a lower bound. See journal/many-instances.md.

type parkedCheckout struct {
	encoded []byte
	waiter  Waiter
}

// holderRegistry has the checkouts that wait for a registration, by location, and the registrations of this entry.
type holderRegistry struct {
	parked map[uint64][]parkedCheckout
	unsent map[command.ShardID][]pendingFence
}

// parkCheckout reports whether the checkout c has to wait for a registration.
func (s *Shard) parkCheckout(c *command.Command, encoded []byte, waiter Waiter) bool {
	if c.Type != command.TypeCheckout || s.economy.DecidesCheckout(c.Session, c.Actor) {
		return false
	}
	r, location := &s.sessions.holders, c.Session.Location
	if r.parked == nil {
		r.parked, r.unsent = map[uint64][]parkedCheckout{}, map[command.ShardID][]pendingFence{}
	}
	if r.parked[location] = append(r.parked[location], parkedCheckout{slices.Clone(encoded), waiter}); len(r.parked[location]) == 1 {
		home := s.slotMap.FindShard(command.AccountSlot(location))
		r.unsent[home] = append(r.unsent[home], pendingFence{location: location})
	}
	return true
}

// sendHolderMessages runs at the end of each entry. It sends the registrations, and the fences of the registered shards.
func (m *sessionManager) sendHolderMessages() {
	fences := map[command.ShardID][]pendingFence{}
	for _, location := range m.batcher.unsentLocations {
		state := m.table.byLocation[location]
		for _, shard := range state.unconfirmed {
			// The shard has to register again for the next incarnation.
			fences[shard] = append(fences[shard], pendingFence{location: location, opened: state.revoked, revoked: state.revoked})
		}
	}
	m.batcher.unsentLocations = nil
	for _, shardRange := range m.slotMap.Ranges {
		m.sendFenceBatch(shardRange.Shard, messageFenceBatch, fences[shardRange.Shard])
		m.sendFenceBatch(shardRange.Shard, messageRegistration, m.holders.unsent[shardRange.Shard])
	}
	clear(m.holders.unsent)
}

func (m *sessionManager) handleRegistrations(source command.ShardID, fences []pendingFence) {
	for index, fence := range fences {
		state := m.table.byLocation[fence.location]
		if !slices.Contains(state.holders, source) {
			state.holders = append(state.holders, source)
		}
		fences[index] = m.makeFence(state)
	}
	m.sendFenceBatch(source, messageRegistered, fences)
}

func (s *Shard) handleRegistered(fences []pendingFence) {
	for _, fence := range fences {
		s.economy.FenceSessions(fence.location, fence.opened, 0)
		parked := s.sessions.holders.parked[fence.location]
		delete(s.sessions.holders.parked, fence.location)
		for _, checkout := range parked {
			s.ApplyCommand(checkout.encoded, checkout.waiter)
		}
	}
}
