package shardserver

import (
	"github.com/dovetailforge/meridian/internal/ledger/shard"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// segmentCopyFileName is the file in which a replica prepares the open history segment of its child.
const segmentCopyFileName = "child-segment"

// splitCheckpointCount checkpoints precede a split. Each has only the changes during the previous one, so the last is short
// on every replica, and the one in the pause is shorter.
const splitCheckpointCount = 2

// splitPreparation is the work that a replica does before a split, while it serves. The shard pauses at the split until the
// child has its files, and then has little to write: the rows, the history's index and its open segment are nearly complete.
// A split needs none of that, so a restart forgets it.
type splitPreparation struct {
	// isPreparing is true from PrepareSplit until the split.
	isPreparing bool
	// The open segment is copied once, after the first checkpoint. segmentCopy stays nil if there is nothing to copy, or if that fails.
	hasStartedCopy, isCopying bool
	segmentCopy               *history.SegmentCopy
	// input is the split that the leader logs after checkpointCount more checkpoints.
	input           []byte
	checkpointCount int
}

func (s *Server) getSegmentCopyPath() string {
	return s.options.FS.PathJoin(s.directory, segmentCopyFileName)
}

// PrepareSplit starts the splitPreparation for slotMapVersion with an ordinary checkpoint. It is safe on any goroutine.
func (s *Server) PrepareSplit(slotMapVersion uint64) {
	s.post(func() {
		s.nextSplit.isPreparing = slotMapVersion > s.shard.SlotMap().Version
		s.updateUrgency()
		s.group.RequestCheckpoint()
	})
}

// updateUrgency keeps a follower level with its leader while a split or a merge is near. The new shard needs this replica to elect a
// leader, and often to be that.
func (s *Server) updateUrgency() { s.group.SetUrgent(s.nextSplit.isPreparing || s.merge.id != 0) }

// ProposeSplit starts split if this replica leads, after splitCheckpointCount checkpoints on every replica. It is safe on any goroutine.
// The split is abandoned if the shard cannot drain, so the caller repeats it until Stats shows the new slots.
func (s *Server) ProposeSplit(split shard.Split) {
	s.post(func() {
		if s.leadership != 0 && s.nextSplit.input == nil && !s.shard.HasSplit() && split.SlotMap.Version > s.shard.SlotMap().Version {
			s.nextSplit.input, s.nextSplit.checkpointCount = appendInput(nil, inputSplit, split.Append(nil)), splitCheckpointCount
			s.proposer.addControlInput(inputCheckpoint, 0)
		}
	})
}

// continueSplitPreparation follows each checkpoint.
func (s *Server) continueSplitPreparation() {
	next := &s.nextSplit
	switch {
	case next.isCopying:
	case next.isPreparing && !next.hasStartedCopy && !s.isHandingOver:
		s.copyOpenSegment()
	case next.input != nil && next.checkpointCount > 1:
		next.checkpointCount--
		s.proposer.addControlInput(inputCheckpoint, 0)
	case next.input != nil:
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
