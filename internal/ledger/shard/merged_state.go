package shard

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/ledger/channel"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy"
	"github.com/dovetailforge/meridian/internal/ledger/market"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

// CombineStates writes the changes that turn the rows of rows.ShardSlot of the frozen lower parent of merge into those of the new
// shard. It reads only those rows of lowerRows and upperRows. The caller adds the rows of the upper parent's slots.
func CombineStates(merge *Merge, lowerRows, upperRows rows.Reader, writer rows.Writer) error {
	lower, lowerError := readFrozenState(merge, merge.Lower, lowerRows)
	upper, upperError := readFrozenState(merge, merge.Upper, upperRows)
	if err := errors.Join(lowerError, upperError); err != nil {
		return err
	}
	unequalLocations, err := economy.MergeShardRows(lowerRows, upperRows, writer)
	if err = errors.Join(err, market.MergeHeaders(lowerRows, upperRows, upper.slots, writer)); err != nil {
		return fmt.Errorf("merge shards %d and %d: %w", merge.Lower, merge.Upper, err)
	}
	s := newShard(Config{ID: merge.Merged, SlotMap: merge.SlotMap})
	s.entryVersion, s.elapsedMs = command.EntryVersion7, max(lower.elapsedMs, upper.elapsedMs)
	for _, parent := range []*Shard{lower, upper} {
		s.clock.Observe(parent.clock.Value())
		s.transactionCount = max(s.transactionCount, parent.transactionCount)
		s.sessions.table.addAll(&parent.sessions.table, s.elapsedMs-parent.elapsedMs, s.elapsedMs)
		for _, section := range stateSections {
			section.inherit(s, parent)
		}
	}
	for _, location := range unequalLocations {
		s.fences.pending = append(s.fences.pending, pendingFence{source: s.id, location: location})
	}
	s.merges.phase, s.merges.merge = mergeCombined, merge
	s.sendMergedMessages(lower, upper)
	writer.Set(stateKey, s.AppendState(nil))
	return nil
}

// readFrozenState returns the parent id of merge without its economy and its market.
func readFrozenState(merge *Merge, id command.ShardID, stored rows.Reader) (*Shard, error) {
	s := newShard(Config{ID: id})
	if _, err := s.readState(stored); err != nil {
		return nil, fmt.Errorf("shard %d: read the checkpoint: %w", id, err)
	}
	if !s.IsFrozen() || s.merges.merge.ID != merge.ID {
		return nil, fmt.Errorf("the checkpoint of shard %d is not frozen for merge %x: %w", id, merge.ID, platform.ErrCorrupt)
	}
	s.slots, _ = s.slotMap.FindSlots(id)
	return s, nil
}

// addAll moves the sessions of other, whose elapsed time is lagMs behind elapsedMs, to t.
func (t *sessionTable) addAll(other *sessionTable, lagMs, elapsedMs uint64) {
	for _, location := range other.listLocations() {
		state := t.getOrAdd(location)
		moved := *other.byLocation[location]
		moved.phase, moved.dueMs, moved.heapIndex = state.phase, state.dueMs, state.heapIndex
		moved.expiryMs, moved.confirmationDeadlineMs = moved.expiryMs+lagMs, moved.confirmationDeadlineMs+lagMs
		*state = moved
		t.schedule(state, elapsedMs)
	}
}

// inheritFreezeJobs takes the jobs of parent, whose rounds get no answer.
func (s *Shard) inheritFreezeJobs(parent *Shard) {
	parent.freezes.jobs.abandonRounds()
	for key, job := range parent.freezes.jobs.byKey {
		s.freezes.jobs.addJob(key, job)
	}
	s.freezes.jobs.queue = append(s.freezes.jobs.queue, parent.freezes.jobs.queue...)
}

func (s *Shard) inheritUpgradeProgress(parent *Shard) {
	s.splits.isAnnounced, s.feeBooks.nextSlot = true, min(s.feeBooks.nextSlot, parent.feeBooks.nextSlot)
}

func (s *Shard) inheritQuotaShares(parent *Shard) {
	s.quotaShares.AddLeases(&parent.quotaShares, s.elapsedMs-parent.elapsedMs, func(credentialID uint64) bool {
		return parent.slots.Contains(command.AccountSlot(credentialID))
	})
}

func (s *Shard) inheritRevocations(parent *Shard) {
	for _, id := range parent.revokedCredentials.ids {
		s.revokedCredentials.add(id)
	}
}

// startMergedShard begins the first entry of the new shard. It completes the revocations that only one parent had, and asks again
// for the confirmations that were on their way to the parents.
func (s *Shard) startMergedShard() {
	s.merges.endMerge()
	s.fences.completeFences()
	s.sessions.broadcastAllFences()
}

// sendMergedMessages starts the channel to each other shard with the slot map, and the parents' final packets to that shard.
func (s *Shard) sendMergedMessages(parents ...*Shard) {
	for _, shardRange := range s.slotMap.Ranges {
		if shardRange.Shard == s.id {
			continue
		}
		message := s.slotMap.Append(s.beginMessage(messageMerged, 0, s.clock.Value()))
		for _, parent := range parents {
			message = codec.AppendBytes(message, parent.channels.BuildFinalPacket(shardRange.Shard))
		}
		s.sendMessage(shardRange.Shard, message)
	}
}

// handleMerged ends the channels to the parents of a merge.
//
// A parent had no undecided transaction when it froze, so its final packet has the end of every transaction that it took part
// in. Any fragment that then still needs it is of a transaction that it has never executed, and never will. Aborting that is
// safe even after a handoff.
func (s *Shard) handleMerged(reader *codec.Reader) {
	slotMap := command.ReadSlotMap(reader)
	if reader.Err() != nil {
		return
	}
	s.splits.adoptSlotMap(slotMap)
	for reader.Len() > 0 && s.failure == nil {
		packet := reader.Bytes()
		parent, _, _ := channel.PeekPacketHeader(packet)
		switch err := s.channels.Receive(packet, s.executeMessage); {
		case channel.IsLostEntry(err):
			s.channels.Close(parent)
		case err != nil:
			reader.Fail()
		default:
			s.channels.Remove(parent)
			delete(s.partialMessages, parent)
			s.transactions.abortFragmentsOf(parent)
		}
	}
}

// abortFragmentsOf ends the fragments that need the shard retired.
func (t *transactionProtocol) abortFragmentsOf(retired command.ShardID) {
	for _, id := range t.fragments.listFragmentIDs(func(f *fragment) bool {
		return getCoordinator(f.id) == retired || f.decidingShard == retired && t.isCoordinator(f) ||
			slices.ContainsFunc(f.participants, func(p participant) bool { return p.shard == retired })
	}) {
		f := t.fragments.findFragment(id)
		isDecidedElsewhere := f.handedOff && f.decidingShard != retired || !t.isCoordinator(f) && f.reserved
		if isDecidedElsewhere && !t.isCancellableRead(f) {
			t.fail(fmt.Errorf("shard %d was merged while transaction %d, in which it had voted, was undecided", retired, id))
			return
		}
		t.refuseFragment(f, newUnavailableError("shard %d was merged after the transaction was routed", retired))
	}
}

// isUnreachable reports whether shard was merged, and has no channel any more.
func (s *sharedState) isUnreachable(shard command.ShardID) bool {
	return !s.channels.HasPeer(shard) && s.slotMap.IsRetired(shard)
}
