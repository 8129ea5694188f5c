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
	if buffer = codec.AppendBool(codec.AppendBool(buffer, s.awaitsSettlements), s.split != nil); s.split != nil {
		buffer = s.split.Append(buffer)
	}
	buffer = s.sessions.append(buffer)
	buffer = codec.AppendUint(buffer, uint64(len(s.blockedAccounts)))
	for _, account := range slices.Sorted(maps.Keys(s.blockedAccounts)) {
		buffer = appendUints(buffer, account, uint64(s.blockedAccounts[account]))
	}
	buffer = codec.AppendUint(buffer, uint64(len(s.fences)))
	for _, fence := range s.fences {
		buffer = appendUints(buffer, uint64(fence.source), fence.location, fence.opened, fence.revoked)
	}
	buffer = codec.AppendUint(buffer, uint64(s.fragments.Len()))
	s.prefetchFragments()
	for f := s.reserved.first; f != nil; f = f.next {
		buffer = s.appendFragment(buffer, f)
	}
	for _, id := range s.listFragmentIDs(func(f *fragment) bool { return !f.reserved }) {
		buffer = s.appendFragment(buffer, s.findFragment(id))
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
	if s.awaitsSettlements = reader.Bool(); reader.Bool() {
		s.split = readSplit(&reader)
	}
	s.sessions.read(&reader, s.elapsedMs)
	for range reader.Count() {
		account := reader.Uint()
		s.blockedAccounts[account] = command.ShardID(reader.Uint())
	}
	for range reader.Count() {
		s.fences = append(s.fences, pendingFence{command.ShardID(reader.Uint()), reader.Uint(), reader.Uint(), reader.Uint()})
	}
	for range reader.Count() {
		encodedFragments = append(encodedFragments, reader.Bytes())
	}
	if version == stateFormatUnsectioned {
		return encodedFragments, s.readUnsectioned(&reader)
	}
	return encodedFragments, s.readSections(&reader)
}

func (s *Shard) appendFragment(buffer []byte, f *fragment) []byte {
	encoded := appendUints(codec.AppendBytes(s.scratch.payload[:0], f.encoded), f.id, f.startMs, uint64(f.entry.Position.Timestamp),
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
	s.scratch.payload = encoded
	return codec.AppendBytes(buffer, encoded)
}

func (s *Shard) restoreFragments(encodedFragments [][]byte) error {
	for _, encoded := range encodedFragments {
		if err := s.restoreFragment(encoded); err != nil {
			return fmt.Errorf("restore a pending transaction: %w", err)
		}
	}
	return nil
}

func (s *Shard) restoreFragment(encoded []byte) error {
	reader, f := codec.NewReader(encoded), s.allocateFragment()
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
	s.selectLocalLegs(f)
	s.trackFragment(f)
	if f.settlementShard != 0 {
		s.settling[f.settlementShard] = struct{}{}
	}
	if !reserved {
		if reader.Len() > 0 && reader.Bool() {
			s.queues.MarkWaiting(&f.entry, s.endsWhenItVotes(f))
		}
		s.queues.Insert(&f.entry)
		return nil
	}
	s.attachPlan(f)
	if err := s.economy.RestorePlan(&f.command, reader.Rest(), f.plan); err != nil {
		return fmt.Errorf("transaction %d: %w", f.id, err)
	}
	s.reserve(f)
	f.voteClock = voteClock
	return nil
}
