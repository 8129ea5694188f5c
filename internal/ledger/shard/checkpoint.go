package shard

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/ledger/channel"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

// The format versions of the row at stateKey.
const (
	// stateFormatUnsectioned is the format of the first three releases.
	stateFormatUnsectioned = 1
	// stateFormatSectioned ends with stateSections.
	stateFormatSectioned = 2
)

// stateKey holds everything but the accounts and books: clocks, channels, sessions and fragments.
var stateKey = rows.AppendPrefix(nil, rows.ShardSlot, rows.FirstShardTable)

// BeginCheckpoint implements rows.Checkpointer.
func (s *Shard) BeginCheckpoint(writer rows.Writer) {
	writer.Set(stateKey, s.AppendState(nil))
	s.economy.BeginCheckpoint(writer)
	s.market.BeginCheckpoint(writer)
	s.economyWritten = false
}

// WriteCheckpoint implements rows.Checkpointer.
func (s *Shard) WriteCheckpoint() bool {
	if !s.economyWritten {
		s.economyWritten = s.economy.WriteCheckpoint()
		return false
	}
	return s.market.WriteCheckpoint()
}

// EndCheckpoint implements rows.Checkpointer.
func (s *Shard) EndCheckpoint() {
	s.economy.EndCheckpoint()
	s.market.EndCheckpoint()
}

func appendUints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = codec.AppendUint(buffer, value)
	}
	return buffer
}

// AppendState appends everything but the accounts and books. Replicas at one log index append equal bytes.
func (s *Shard) AppendState(buffer []byte) []byte {
	buffer = appendUints(buffer, stateFormatSectioned, uint64(s.clock.Value()), s.elapsedMs, s.transactionCount)
	buffer = s.channels.Append(s.slotMap.Append(buffer))
	if buffer = codec.AppendBool(codec.AppendBool(buffer, s.settlements.awaitsSettlements), s.splits.split != nil); s.splits.split != nil {
		buffer = s.splits.split.Append(buffer)
	}
	buffer = s.sessions.table.append(buffer)
	buffer = codec.AppendUint(buffer, uint64(len(s.peers.blockedAccounts)))
	for _, account := range slices.Sorted(maps.Keys(s.peers.blockedAccounts)) {
		buffer = appendUints(buffer, account, uint64(s.peers.blockedAccounts[account]))
	}
	buffer = codec.AppendUint(buffer, uint64(len(s.fences.pending)))
	for _, fence := range s.fences.pending {
		buffer = appendUints(buffer, uint64(fence.source), fence.location, fence.opened, fence.revoked)
	}
	buffer = codec.AppendUint(buffer, uint64(s.fragments.byID.Len()))
	s.fragments.prefetchFragments()
	for f := s.fragments.reserved.first; f != nil; f = f.next {
		buffer = s.fragments.appendFragment(buffer, f)
	}
	for _, id := range s.fragments.listFragmentIDs(func(f *fragment) bool { return !f.reserved }) {
		buffer = s.fragments.appendFragment(buffer, s.fragments.findFragment(id))
	}
	return s.appendSections(buffer)
}

// readState restores the row at stateKey, if there is one, except for the fragments, which it returns.
func (s *Shard) readState(stored rows.Reader) (encodedFragments [][]byte, err error) {
	encoded, found := stored.Get(stateKey, nil)
	if !found {
		return nil, nil
	}
	if encodedFragments, err = s.decodeState(encoded); errors.Is(err, codec.ErrMalformed) {
		err = fmt.Errorf("%w: %w", platform.ErrCorrupt, err)
	}
	return encodedFragments, err
}

// decodeState restores what AppendState wrote, except for the fragments, which it returns.
func (s *Shard) decodeState(encoded []byte) (encodedFragments [][]byte, err error) {
	reader := codec.NewReader(encoded)
	version := reader.Uint()
	if version != stateFormatUnsectioned && version != stateFormatSectioned {
		return nil, fmt.Errorf("state format version %d, expected %d or %d", version, stateFormatUnsectioned, stateFormatSectioned)
	}
	s.clock.Observe(int64(reader.Uint()))
	s.elapsedMs, s.transactionCount = reader.Uint(), reader.Uint()
	s.slotMap = command.ReadSlotMap(&reader)
	s.channels = channel.ReadSet(s.id, &reader)
	if s.settlements.awaitsSettlements = reader.Bool(); reader.Bool() {
		s.splits.split = readSplit(&reader)
	}
	s.sessions.table.read(&reader, s.elapsedMs)
	for range reader.Count() {
		account := reader.Uint()
		s.peers.blockedAccounts[account] = command.ShardID(reader.Uint())
	}
	for range reader.Count() {
		s.fences.pending = append(s.fences.pending, pendingFence{command.ShardID(reader.Uint()), reader.Uint(), reader.Uint(), reader.Uint()})
	}
	for range reader.Count() {
		encodedFragments = append(encodedFragments, reader.Bytes())
	}
	if version == stateFormatUnsectioned {
		return encodedFragments, s.readUnsectioned(&reader)
	}
	return encodedFragments, s.readSections(&reader)
}

func (t *fragmentTable) appendFragment(buffer []byte, f *fragment) []byte {
	encoded := appendUints(codec.AppendBytes(t.scratch.payload[:0], f.encoded), f.id, f.startMs, uint64(f.entry.Position.Timestamp),
		uint64(f.voteClock), uint64(f.maxProposal), uint64(f.proposalCount), uint64(f.voteCount), uint64(f.decidingShard), uint64(f.settlementShard))
	encoded = codec.AppendBool(codec.AppendBool(codec.AppendBool(encoded, f.entry.Sequenced), f.handedOff), f.reserved)
	encoded = codec.AppendUint(encoded, uint64(len(f.participants)))
	for _, p := range f.participants {
		encoded = codec.AppendBytes(codec.AppendUint(encoded, uint64(p.shard)), p.vote)
	}
	if f.reserved {
		encoded = f.plan.Append(encoded)
	} else if f.entry.HasWaited() {
		encoded = codec.AppendBool(encoded, true)
	}
	t.scratch.payload = encoded
	return codec.AppendBytes(buffer, encoded)
}

func (t *transactionProtocol) restoreFragments(encodedFragments [][]byte) error {
	for _, encoded := range encodedFragments {
		if err := t.restoreFragment(encoded); err != nil {
			return fmt.Errorf("restore a pending transaction: %w", err)
		}
	}
	return nil
}

func (t *transactionProtocol) restoreFragment(encoded []byte) error {
	reader, f := codec.NewReader(encoded), t.fragments.allocateFragment(len(encoded))
	if f.decode(reader.Bytes()) != nil {
		reader.Fail()
	}
	f.id, f.startMs, f.entry.Position.Timestamp = reader.Uint(), reader.Uint(), int64(reader.Uint())
	f.entry.Position.TransactionID = f.id
	voteClock := int64(reader.Uint())
	f.maxProposal, f.proposalCount, f.voteCount = int64(reader.Uint()), int(reader.Uint()), int(reader.Uint())
	f.decidingShard, f.settlementShard = command.ShardID(reader.Uint()), command.ShardID(reader.Uint())
	f.entry.Sequenced, f.handedOff = reader.Bool(), reader.Bool()
	reserved := reader.Bool()
	for range reader.Count() {
		f.participants = append(f.participants, participant{command.ShardID(reader.Uint()), reader.Bytes()})
	}
	if err := reader.Err(); err != nil {
		return fmt.Errorf("%w: %w", platform.ErrCorrupt, err)
	}
	t.selectLocalLegs(f)
	t.fragments.trackFragment(f)
	if f.settlementShard != 0 {
		t.settlements.settling[f.settlementShard] = struct{}{}
	}
	if !reserved {
		if reader.Len() > 0 && reader.Bool() {
			t.fragments.queues.MarkWaiting(&f.entry, t.endsWhenItVotes(f))
		}
		t.fragments.queues.Insert(&f.entry)
		return nil
	}
	t.fragments.attachPlan(f)
	if err := t.economy.RestorePlan(&f.command, reader.Rest(), f.plan); err != nil {
		return fmt.Errorf("transaction %d: %w", f.id, err)
	}
	t.reserve(f)
	f.voteClock = voteClock
	return nil
}
