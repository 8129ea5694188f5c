package shardserver

import (
	"time"

	"github.com/dovetailforge/meridian/internal/ledger/shard"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// segmentCopyFileName is the file in which a replica prepares the open history segment of its child.
const segmentCopyFileName = "child-segment"

// splitCheckpointCount checkpoints precede a split. Each has only the changes during the previous one, so the last is short
// on every replica, and the one in the pause is shorter.
const splitCheckpointCount = 2

// splitsPerCheckpoint is about how many splits of other shards take effect during one of those checkpoints. A shard whose split
// awaits others starts each that much earlier, so it neither delays the sequence nor has many changes left at its turn.
const splitsPerCheckpoint = 3

// splitPreparation is the work that a replica does before a split, while it serves. The shard pauses at the split until the
// child has its files, and then has little to write: the rows, the history's index and its open segment are nearly complete.
// A split needs none of that, so a restart forgets it.
type splitPreparation struct {
	// isPreparing is true from PrepareSplit until the split.
	isPreparing bool
	// slotMapVersion is the argument of PrepareSplit.
	slotMapVersion uint64
	// The open segment is copied once, after the first checkpoint. segmentCopy stays nil if there is nothing to copy, or if that fails.
	hasStartedCopy, isCopying bool
	segmentCopy               *history.SegmentCopy
	// input is the split that the leader logs after checkpointCount more checkpoints, once the shard has the slot map of awaitedVersion.
	input                []byte
	checkpointCount      int
	awaitedVersion       uint64
	isAwaitingCheckpoint bool
}

func (s *Server) getSegmentCopyPath() string {
	return s.options.FS.PathJoin(s.directory, segmentCopyFileName)
}

// PrepareSplit starts the splitPreparation for slotMapVersion with a checkpoint. It is safe on any goroutine.
func (s *Server) PrepareSplit(slotMapVersion uint64) {
	s.post(func() {
		if s.startSplitPreparation(slotMapVersion); s.nextSplit.isPreparing {
			s.checkpoints.active.endPacing()
		}
		s.group.RequestCheckpoint()
	})
}

// startSplitPreparation also follows a split, because a replica that lags may have been told of the next one before it.
func (s *Server) startSplitPreparation(slotMapVersion uint64) {
	s.nextSplit.slotMapVersion, s.nextSplit.isPreparing = slotMapVersion, slotMapVersion > s.shard.SlotMap().Version
	s.checkpoints.isUrgent = s.checkpoints.isUrgent || s.nextSplit.isPreparing
	s.updateUrgency()
}

// updateUrgency keeps a follower level with its leader while a split or a merge is near. The new shard needs this replica to elect a
// leader, and often to be that.
func (s *Server) updateUrgency() { s.group.SetUrgent(s.nextSplit.isPreparing || s.merge.id != 0) }

// ProposeSplit is ProposeSplitAfter for a split that awaits no other.
func (s *Server) ProposeSplit(split shard.Split) { s.ProposeSplitAfter(split, 0) }

// ProposeSplitAfter starts split if this replica leads, after splitCheckpointCount checkpoints on every replica, and once the shard
// has the slot map of awaitedVersion. It is safe on any goroutine. The split is abandoned if the shard cannot drain, so the caller
// repeats it until Stats shows the new slots.
func (s *Server) ProposeSplitAfter(split shard.Split, awaitedVersion uint64) {
	s.post(func() {
		if s.leadership == 0 || s.shard.HasSplit() || split.SlotMap.Version <= s.shard.SlotMap().Version {
			return
		}
		next := &s.nextSplit
		if next.input == nil {
			next.checkpointCount, next.isAwaitingCheckpoint = splitCheckpointCount, false
		}
		next.input, next.awaitedVersion = appendInput(nil, inputSplit, split.Append(nil)), awaitedVersion
		s.proposeSplitStep()
	})
}

// WithdrawSplit discards the split of ProposeSplitAfter, unless that has been proposed. It is safe on any goroutine.
func (s *Server) WithdrawSplit() { s.post(func() { s.nextSplit.input = nil }) }

// continueSplitPreparation follows each checkpoint.
func (s *Server) continueSplitPreparation() {
	switch next := &s.nextSplit; {
	case next.isCopying:
	case next.isPreparing && !next.hasStartedCopy && !s.isHandingOver:
		s.copyOpenSegment()
	default:
		next.isAwaitingCheckpoint = false
		s.proposeSplitStep()
	}
}

// advanceSplit follows each entry, which began at startTime. A checkpoint before a split gets as much time as the entry took.
// On a saturated shard, its steps would otherwise wait for seconds, and each checkpoint would leave as many changes for the pause as it wrote.
func (s *Server) advanceSplit(startTime time.Duration) {
	if active := s.checkpoints.active; active != nil && s.nextSplit.isPreparing {
		now := s.options.Runtime.MonotonicTime()
		for endTime := 2*now - startTime; now < endTime && !s.writeCheckpointStep(active); {
			now = s.options.Runtime.MonotonicTime()
		}
	}
	s.proposeSplitStep()
}

// proposeSplitStep proposes the next checkpoint of the leader's split, or the split, if that is due.
func (s *Server) proposeSplitStep() {
	next, version := &s.nextSplit, s.shard.SlotMap().Version
	switch {
	case next.input == nil || next.isAwaitingCheckpoint:
	case version+uint64(next.checkpointCount*splitsPerCheckpoint) < next.awaitedVersion:
	case next.checkpointCount > 0:
		next.checkpointCount, next.isAwaitingCheckpoint = next.checkpointCount-1, true
		s.proposer.addControlInput(inputCheckpoint, 0)
	default:
		s.proposer.addEncodedInput(next.input)
		next.input = nil
	}
}

// copyOpenSegment counts as an export, so the handover of a split waits for it.
func (s *Server) copyOpenSegment() {
	state := s.checkpoints.durable.historyState
	s.nextSplit.hasStartedCopy, s.nextSplit.isCopying = true, true
	s.checkpoints.exportCount.Add(1)
	s.runInBackground(func() {
		// The export of the split meets any lasting error again, and reports it.
		copied, _ := s.history.CopyOpenSegment(state, s.getSegmentCopyPath())
		s.post(func() {
			s.checkpoints.exportCount.Add(-1)
			if s.nextSplit.segmentCopy, s.nextSplit.isCopying = copied, false; s.checkpoints.active == nil {
				s.continueSplitPreparation()
			}
		})
	})
}
