package shard

import (
	"slices"

	"github.com/dovetailforge/meridian/internal/codec"
	"github.com/dovetailforge/meridian/internal/command"
	"github.com/dovetailforge/meridian/internal/ordering"
)

// epochs orders transactions as Calvin does. Every shard sequences its own requests into epochs, and
// tells every other shard when it closes one. The global order is by epoch, then by sequencing shard.
// A shard evaluates an epoch once all shards have closed it, and then closes its next one.
type epochs struct {
	// closed holds the last epoch that each shard has closed; merged is the lowest of them.
	closed map[command.ShardID]uint64
	merged uint64
	// unmergedIDs lists the fragments of later epochs.
	unmergedIDs []uint64
}

// queueInEpoch queues f at its final position, where it waits until epoch is merged.
func (s *Shard) queueInEpoch(f *fragment, epoch uint64) {
	f.startMs, f.entry.Sequenced = s.elapsedMs, false
	f.entry.Position = ordering.Position{Timestamp: int64(epoch<<shardIDBits) | int64(getCoordinator(f.id)), TransactionID: f.id}
	s.queues.Insert(&f.entry)
	s.trackFragment(f)
	s.epochs.unmergedIDs = append(s.epochs.unmergedIDs, f.id)
}

// advanceEpochs evaluates the epochs that all shards have closed, and closes this shard's next one.
func (s *Shard) advanceEpochs() {
	merged := s.epochs.closed[s.id]
	for _, shardRange := range s.slotMap.Ranges {
		merged = min(merged, s.epochs.closed[shardRange.Shard])
	}
	if merged > s.epochs.merged {
		s.epochs.merged = merged
		slices.Sort(s.epochs.unmergedIDs)
		s.epochs.unmergedIDs = slices.DeleteFunc(s.epochs.unmergedIDs, func(id uint64) bool {
			f := s.findFragment(id)
			if f != nil && uint64(f.entry.Position.Timestamp)>>shardIDBits > merged {
				return false
			}
			if f != nil {
				s.queues.Sequence(&f.entry, f.entry.Position.Timestamp)
			}
			return true
		})
		s.queues.EvaluateWoken()
	}
	if merged < s.epochs.closed[s.id] {
		return
	}
	s.epochs.closed[s.id]++
	for _, shardRange := range s.slotMap.Ranges {
		if shardRange.Shard != s.id {
			s.sendMessage(shardRange.Shard, s.beginMessage(messageEpochClosed, s.epochs.closed[s.id], 0))
		}
	}
}

func (s *Shard) appendEpochs(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, s.epochs.merged)
	for _, shardRange := range s.slotMap.Ranges {
		buffer = codec.AppendUint(buffer, s.epochs.closed[shardRange.Shard])
	}
	return buffer
}

func (s *Shard) readEpochs(reader *codec.Reader) {
	s.epochs.merged = reader.Uint()
	for _, shardRange := range s.slotMap.Ranges {
		s.epochs.closed[shardRange.Shard] = reader.Uint()
	}
}
