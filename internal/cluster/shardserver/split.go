package shardserver

import (
	"errors"
	"fmt"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// splitDirectoryName is the subdirectory in which a replica prepares its child's state.
const splitDirectoryName = "child"

// foreignRowsDelay is the time for a new shard to answer the calls that waited for it.
const foreignRowsDelay = time.Second

// Child is the initial state of the shard that a split creates. It is equal on all the parent's replicas.
type Child struct {
	Parent command.ShardID
	shard.Split
	// Directory is the child's checkpoint, as of the parent's entry at Index.
	Directory string
	Index     uint64
	// RecentRequests is history.Options.RecentRequests for the child's first open on this node, or nil.
	RecentRequests *history.RecentRequests
}

// deferDuringHandOver reports whether the state of a split or a merge is being handed over, and if so runs task afterwards.
// The parent's state must stay at the split's entry until a checkpoint holds it.
func (s *Server) deferDuringHandOver(task func()) bool {
	if s.isHandingOver {
		s.deferred = append(s.deferred, task)
	}
	return s.isHandingOver
}

// handOverSplit checkpoints the state of a split that was just taken, and passes a copy to the node.
// A crash at any point repeats it, because the split stays in the state until a later checkpoint.
func (s *Server) handOverSplit() {
	s.isHandingOver = true
	s.checkpoints.active.endPacing()
	if !s.isCheckpointIdle() {
		s.postAfter(pollInterval, s.handOverSplit)
		return
	}
	child := Child{Parent: s.id, Split: *s.shard.GetTakenSplit(), Directory: s.options.FS.PathJoin(s.directory, splitDirectoryName), Index: s.appliedIndex}
	s.beginCheckpoint(s.checkpoints.durable.host, func(error) {
		prepared := s.nextSplit.segmentCopy
		child.RecentRequests = s.history.CopyRecentRequests(s.checkpoints.durable.historyState)
		exportHistory := func(state []byte, directory string) error {
			return s.history.ExportWithCopy(state, directory, prepared)
		}
		s.exportCheckpoint(child.Directory, exportHistory, func(_ replica.Checkpoint, err error) {
			if err != nil {
				s.fail(fmt.Errorf("export the state of the new shard %d: %w", child.Child, err))
				return
			}
			s.options.OnSplit(child, func() { s.post(func() { s.finishSplit(child.Directory) }) })
		})
	})
}

func (s *Server) finishSplit(childDirectory string) {
	if err := errors.Join(s.options.FS.RemoveAll(childDirectory), s.options.FS.RemoveAll(s.getSegmentCopyPath())); err != nil {
		s.fail(err)
		return
	}
	s.shard.FinishSplit()
	nextVersion := s.nextSplit.slotMapVersion
	s.nextSplit = splitPreparation{}
	s.startSplitPreparation(nextVersion)
	s.checkpoints.hasForeignRows = true
	s.publishStats(0)
	s.group.RequestCheckpoint()
	s.finishHandOver()
}

// finishHandOver runs the deferred tasks.
func (s *Server) finishHandOver() {
	deferred := s.deferred
	s.isHandingOver, s.deferred = false, nil
	for _, task := range deferred {
		task()
	}
}

// deleteForeignRowsLater keeps deleteForeignRows out of the open of a new shard, for which calls wait.
func (s *Server) deleteForeignRowsLater() {
	s.checkpoints.hasForeignRows = true
	s.postAfter(foreignRowsDelay, s.group.RequestCheckpoint)
}

// deleteForeignRows deletes the rows that a split left outside slots. The durable checkpoint must not
// hold a split that this replica may still have to hand over.
func (s *Server) deleteForeignRows(slots command.SlotRange) error {
	for _, foreign := range [...][2]command.Slot{{0, slots.First}, {slots.Last + 1, command.SlotCount}} {
		if foreign[0] == foreign[1] {
			continue
		}
		if err := s.store.DeleteSlots(command.SlotRange{First: foreign[0], Last: foreign[1] - 1}); err != nil {
			return fmt.Errorf("delete the rows of slots %d to %d: %w", foreign[0], foreign[1]-1, err)
		}
	}
	return nil
}
