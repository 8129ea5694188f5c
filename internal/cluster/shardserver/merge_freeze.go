package shardserver

import (
	"errors"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/cluster/notification"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
	"github.com/dovetailforge/meridian/internal/storage/store"
)

// reopenedExportDelay lets a node that starts open its replica of the merged shard, if it has one, before a frozen parent derives it again.
const reopenedExportDelay = mergeRetryDelay / 4

// frozenParent is the final state of one parent of a merge on this node.
type frozenParent struct {
	server      *Server
	merge       *shard.Merge
	frozenIndex uint64
	slots       command.SlotRange
	manifest    manifest
	backlog     notification.Backlog
	// directory has the export of the checkpoint.
	directory string
	// slotCopy, and shardRows with the rows of rows.ShardSlot, are set for the upper parent.
	slotCopy  *store.SlotCopy
	shardRows *rows.Memory
}

// freeze follows the entry that has frozen the shard. The group goes on, so that it can repair its replicas until the merged shard exists.
func (s *Server) freeze() {
	s.shard.SetFrozenIndex(s.appliedIndex)
	s.noteFrozenState()
	s.failParkedReads(maxDeadline, routing.StatusWrongShard)
	s.failQueries(maxDeadline, routing.StatusWrongShard)
	s.failWaitingCalls(maxDeadline, routing.StatusUnavailable)
	s.flushOutput()
	if s.backup != nil {
		s.backup.releaseIfNotCut()
		s.backup.writeRows()
	}
	s.requestUrgentCheckpoint()
}

func (s *Server) noteFrozenState() {
	merge, frozenIndex := s.shard.GetFrozenMerge()
	s.merge.id, s.merge.copiesRows = merge.ID, merge.Upper == s.id
	s.merge.frozenIndex.Store(frozenIndex)
}

// openMergeState is part of Open.
func (s *Server) openMergeState() error {
	if s.shard.IsFrozen() {
		s.noteFrozenState()
		s.merge.hasExported = true
		s.postAfter(reopenedExportDelay, func() {
			merge, _ := s.shard.GetFrozenMerge()
			s.merge.hasExported = merge == nil || s.options.Merges.isCreated(merge.Merged)
			s.continueMerge()
		})
	} else if backlogs, isFound := s.options.Merges.takeBacklogs(s.id); isFound && s.shard.IsMerging() {
		s.queries.publisher.Inherit(backlogs[0], backlogs[1])
	}
	return s.removeMergeFiles()
}

func (s *Server) removeMergeFiles() error {
	fs := s.options.FS
	return errors.Join(fs.RemoveAll(fs.PathJoin(s.directory, mergeDirectoryName)), fs.RemoveAll(s.getSlotCopyDirectory()))
}

// skipFrozenInput consumes an input of a frozen shard, and reports true, unless that input changes no state.
func (s *Server) skipFrozenInput(kind inputType, reader *codec.Reader) bool {
	switch {
	case kind == inputCommand || kind == inputDigest || inputPayloads[kind] == 0:
		return false
	case inputPayloads[kind] == payloadBytes:
		reader.Bytes()
	default:
		reader.Uint()
	}
	s.ticks.inFlight = s.ticks.inFlight && kind != inputTick && kind != inputGraceTick
	return true
}

// runFrozenTick repeats the lower parent's acceptance, whose acknowledgement it cannot log. The merged shard delivers all other messages.
func (s *Server) runFrozenTick() {
	if merge, _ := s.shard.GetFrozenMerge(); merge.Lower == s.id {
		s.transmitter.Retransmit(merge.Upper)
	}
}

// exportFrozenState passes the frozen state to Options.Merges, if a checkpoint has it. Otherwise one is on its way.
func (s *Server) exportFrozenState() {
	merge, frozenIndex := s.shard.GetFrozenMerge()
	if s.checkpoints.durable.appliedIndex < frozenIndex || s.checkpoints.active != nil {
		return
	}
	parent := &frozenParent{
		server: s, merge: merge, frozenIndex: frozenIndex, slots: s.shard.Slots(), manifest: s.checkpoints.durable,
		backlog: s.queries.publisher.CopyBacklog(), directory: s.options.FS.PathJoin(s.directory, mergeDirectoryName), slotCopy: s.merge.slotCopy,
	}
	// No checkpoint may replace the exported one meanwhile.
	s.merge.hasExported, s.merge.slotCopy, s.isHandingOver = true, nil, true
	s.exportCheckpoint(parent.directory, s.history.ExportForMerging, func(_ replica.Checkpoint, err error) {
		if parent.slotCopy != nil {
			err, parent.shardRows = errors.Join(err, parent.slotCopy.Stop()), readShardRows(s.store)
		}
		s.post(func() {
			if err != nil {
				s.retryExport(err)
			} else {
				s.options.Merges.addParent(parent)
			}
			s.finishHandOver()
		})
	})
}

func readShardRows(stored rows.Reader) *rows.Memory {
	copied := rows.NewMemory()
	stored.Scan(rows.AppendPrefix(nil, rows.ShardSlot, 0), nil, func(key, value []byte) bool {
		copied.Set(key, value)
		return true
	})
	copied.Commit()
	return copied
}

// retryExport is safe on any goroutine.
func (s *Server) retryExport(cause error) {
	s.reportMergeError(cause)
	s.postAfter(mergeRetryDelay, func() {
		s.merge.hasExported = false
		s.continueMerge()
	})
}
