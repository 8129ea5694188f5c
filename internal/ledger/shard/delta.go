package shard

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	// deltaFormatVersion is the first byte of a delta. A replica of another version executes the entries instead.
	deltaFormatVersion = 4
	// maxDeltaOutboxBytes is the size of the unacknowledged messages above which no delta is made.
	maxDeltaOutboxBytes = 2 << 20
)

// ErrDeltaVersion reports a delta that ApplyDelta did not use because of its format version.
var ErrDeltaVersion = errors.New("unsupported format version of a delta")

// deltaRecorder is the leader's record of a run of log entries.
//
// A delta takes a replica from the state before those entries to the state after them, at under half the
// cost of executing them (journal/follower-deltas.md). It has the changes of the accounts' rows, the encoded
// history records, the decisions on books, the changed sessions, and, in place of the messages, votes and reservations that
// came and went, the protocol state at its end, in the form that a checkpoint stores.
type deltaRecorder struct {
	isRecording bool
	// slotMap and counters are those at the start.
	slotMap  *command.SlotMap
	counters Counters
	// inputCount counts the commands and messages.
	inputCount int
	books      []byte
}

// ResetDelta forgets the recorded changes, and starts or stops recording.
func (s *Shard) ResetDelta(isRecording bool) {
	s.delta = deltaRecorder{isRecording: isRecording, slotMap: s.slotMap, counters: s.counters, books: s.delta.books[:0]}
	s.sessions.resetChanges(isRecording)
	s.economy.ResetDelta(isRecording)
	s.history.ResetDelta(isRecording)
}

// GetDeltaBytes returns about the size of the changes since ResetDelta, without the protocol state.
func (s *Shard) GetDeltaBytes() int {
	return s.economy.GetDeltaBytes() + len(s.history.Delta()) + len(s.delta.books)
}

// AppendDelta appends the delta of the entries since ResetDelta. It appends nothing if they involve a split,
// or if the protocol state is so large that executing them is cheaper.
func (s *Shard) AppendDelta(buffer []byte) []byte {
	if s.slotMap != s.delta.slotMap || s.split != nil || len(s.partialMessages) > 0 || s.fragments.Len() > s.delta.inputCount ||
		s.channels.GetTotalOutboxBytes()+s.readBudget.heldBytes > maxDeltaOutboxBytes {
		return buffer
	}
	now, start := &s.counters, &s.delta.counters
	buffer = appendUints(append(buffer, deltaFormatVersion), uint64(s.fragments.Len()), now.CommittedCount-start.CommittedCount,
		now.RejectedCount-start.RejectedCount, now.CrossShardCount-start.CrossShardCount, now.AbandonedCount-start.AbandonedCount)
	buffer = codec.AppendBytes(codec.AppendBytes(buffer, s.history.Delta()), s.delta.books)
	buffer = s.sessions.append(codec.AppendSection(buffer, s.economy.AppendDelta), slices.Sorted(maps.Keys(s.sessions.changed)))
	return s.appendState(buffer, nil)
}

// ApplyDelta takes the place of the entries of delta, which must start at the present state, and is not
// kept. The shard then executes nothing and serves no read until Resume. After an error
// other than ErrDeltaVersion, it is unusable.
func (s *Shard) ApplyDelta(delta []byte) error {
	reader := codec.NewReader(delta)
	if reader.Byte() != deltaFormatVersion {
		return ErrDeltaVersion
	}
	s.discardProtocolState()
	s.suspended.pendingCount = int(reader.Uint())
	for _, count := range [...]*uint64{&s.counters.CommittedCount, &s.counters.RejectedCount, &s.counters.CrossShardCount, &s.counters.AbandonedCount} {
		*count += reader.Uint()
	}
	err := errors.Join(s.history.ApplyDelta(reader.Bytes()), s.applyBookDelta(reader.Bytes()), s.economy.ApplyDelta(reader.Section()))
	s.sessions.read(&reader, s.elapsedMs)
	s.suspended.state = append(s.suspended.state[:0], reader.Rest()...)
	s.economy.Trim()
	s.market.Trim()
	s.trimFreeLists()
	return errors.Join(err, reader.Err())
}

// suspendedState is the protocol state of the last delta. It is decoded only if the next entry is executed.
type suspendedState struct {
	state        []byte
	pendingCount int
}

// discardProtocolState forgets what decodeState and restoreFragments add to, except the sessions, and releases all reservations.
func (s *Shard) discardProtocolState() {
	for _, id := range s.listFragmentIDs(func(*fragment) bool { return true }) {
		f := s.findFragment(id)
		s.release(f)
		f.reserved = false
		s.freeFragment(f)
	}
	s.queues.EvaluateWoken()
	clear(s.settling)
	clear(s.partialMessages)
	clear(s.blockedAccounts)
	clear(s.unconfirmedReads)
	s.fences, s.split, s.freezeJobs = nil, nil, freezeJobs{}
}

// Resume makes the shard able to execute entries and to begin a checkpoint, if ApplyDelta was called last.
func (s *Shard) Resume() error {
	encoded := s.suspended.state
	if encoded == nil {
		return nil
	}
	s.suspended = suspendedState{}
	encodedFragments, err := s.decodeState(encoded)
	if err != nil {
		return fmt.Errorf("protocol state of a delta: %w", err)
	}
	return s.restoreFragments(encodedFragments)
}
