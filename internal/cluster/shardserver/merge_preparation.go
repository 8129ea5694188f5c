package shardserver

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
	"github.com/dovetailforge/meridian/internal/storage/diskio/pacing"
	"github.com/dovetailforge/meridian/internal/storage/store"
)

const (
	// mergeDirectoryName is the subdirectory in which a parent of a merge prepares its part of the new shard. slotCopyDirectoryName,
	// in the upper parent, has the store.SlotCopy.
	mergeDirectoryName    = "merge"
	slotCopyDirectoryName = "merge-rows"
	// mergeRetryDelay follows a failure to prepare or to combine the files of a merge.
	mergeRetryDelay = time.Second
	// minFreeBytesAfterCopy is what the copy of the rows must leave of the disk, unless the shard is already frozen.
	minFreeBytesAfterCopy = 256 << 20
)

// MergeProgress is what a replica reports about a merge.
type MergeProgress struct {
	// PreparedID is the argument of PrepareMerge once that is complete, or 0.
	PreparedID uint64
	// FrozenIndex is the log entry that froze the shard, or 0.
	FrozenIndex uint64
	// LastError describes the failure of the last attempt to prepare or combine the files, or is "".
	LastError string
}

// mergeState is a replica's part in a shard.Merge. The new shard's store is that of the lower parent with the rows of the upper, which
// copies them while it serves. None of this is needed for a merge to finish, so a restart forgets it.
type mergeState struct {
	// id is the argument of PrepareMerge, and copiesRows says that this is the upper parent.
	id         uint64
	copiesRows bool
	// isCopying is true while a background task writes or deletes the copy, and cancelCopy ends a write early.
	isCopying  bool
	cancelCopy context.CancelFunc
	slotCopy   *store.SlotCopy
	// input is the merge that the leader logs after its next checkpoint.
	input []byte
	// hasExported is true from the start of the frozen state's export, until an error.
	hasExported bool

	preparedID, frozenIndex atomic.Uint64
	// lastError holds MergeProgress.LastError.
	lastError atomic.Value
}

// GetMergeProgress is safe on any goroutine.
func (s *Server) GetMergeProgress() MergeProgress {
	lastError, _ := s.merge.lastError.Load().(string)
	return MergeProgress{s.merge.preparedID.Load(), s.merge.frozenIndex.Load(), lastError}
}

// PrepareMerge starts the work that shortens the pause of the merge mergeID, or with 0 discards that. A repeat changes nothing.
// It is safe on any goroutine.
func (s *Server) PrepareMerge(mergeID uint64, isUpper bool) {
	s.post(func() {
		m := &s.merge
		if m.id == mergeID || s.shard.IsFrozen() {
			return
		}
		if m.id, m.copiesRows = mergeID, isUpper && mergeID != 0; !m.copiesRows && m.isCopying {
			m.cancelCopy()
		}
		s.updateUrgency()
		m.lastError.Store("")
		if m.preparedID.Store(0); mergeID != 0 {
			s.group.RequestCheckpoint()
		} else {
			s.continueMerge()
		}
	})
}

// ProposeMerge logs merge if this replica leads. The upper parent, which then starts to drain, first has every replica take a
// checkpoint. It is safe on any goroutine. The caller repeats it until the shard is frozen.
func (s *Server) ProposeMerge(merge shard.Merge) {
	s.post(func() {
		if s.leadership == 0 || s.shard.IsFrozen() {
			return
		}
		if input := appendInput(nil, inputMerge, merge.Append(nil)); merge.Lower == s.id || s.shard.IsMerging() {
			s.proposer.addEncodedInput(input)
		} else {
			s.merge.input = input
		}
		s.proposer.addControlInput(inputCheckpoint, 0)
	})
}

// continueMerge follows each checkpoint, and each other step of a merge.
func (s *Server) continueMerge() {
	m := &s.merge
	if m.input != nil && s.leadership != 0 {
		s.proposer.addEncodedInput(m.input)
	}
	m.input = nil
	switch {
	case m.isCopying || m.hasExported:
	case m.copiesRows && m.slotCopy == nil:
		s.copyRows()
	case !m.copiesRows && m.slotCopy != nil:
		s.discardRowCopy()
	case s.shard.IsFrozen():
		s.exportFrozenState()
	default:
		m.lastError.Store("")
		m.preparedID.Store(m.id)
	}
}

func (s *Server) getSlotCopyDirectory() string {
	return s.options.FS.PathJoin(s.directory, slotCopyDirectoryName)
}

func (s *Server) copyRows() {
	m, fs, directory, slots, isFrozen := &s.merge, s.options.FS, s.getSlotCopyDirectory(), s.shard.Slots(), s.shard.IsFrozen()
	ctx, cancel := context.WithCancel(s.runContext)
	m.isCopying, m.cancelCopy = true, cancel
	s.runInBackground(func() {
		defer cancel()
		err := errors.Join(fs.RemoveAll(directory), fs.MkdirAll(directory, 0o700))
		if availableBytes := s.getAvailableBytes(); !isFrozen && availableBytes < s.store.DiskBytes()+minFreeBytesAfterCopy {
			err = fmt.Errorf("the copy of the rows needs free space: the disk has %d bytes free, and the rows take %d", availableBytes, s.store.DiskBytes())
		}
		var copied *store.SlotCopy
		if err == nil {
			copied, err = s.store.CopySlots(ctx, slots, directory, s.options.CheckpointBudget.NewThrottle(s.getCopyUrgency))
		}
		if err != nil {
			_ = fs.RemoveAll(directory)
			s.reportMergeError(err)
			s.postAfter(mergeRetryDelay, func() { s.finishCopy(nil) })
		} else {
			s.post(func() { s.finishCopy(copied) })
		}
	})
}

func (s *Server) finishCopy(copied *store.SlotCopy) {
	s.merge.isCopying, s.merge.slotCopy = false, copied
	s.continueMerge()
}

// getAvailableBytes returns the free space of the disk, or the maximum value if that is unknown.
func (s *Server) getAvailableBytes() int64 {
	if usage, err := s.options.FS.GetDiskUsage(s.directory); err == nil {
		return int64(min(usage.AvailBytes, math.MaxInt64))
	}
	return math.MaxInt64
}

func (s *Server) getCopyUrgency() int {
	if s.merge.frozenIndex.Load() != 0 {
		return pacing.MaxUrgency
	}
	return 0
}

func (s *Server) discardRowCopy() {
	m, discarded := &s.merge, s.merge.slotCopy
	m.isCopying = true
	s.runInBackground(func() {
		// After a failure, the next copy or the next start deletes the files.
		_, _ = discarded.Stop(), s.options.FS.RemoveAll(s.getSlotCopyDirectory())
		s.post(func() { s.finishCopy(nil) })
	})
}

// reportMergeError takes an error after which the work is repeated. The other replicas may finish the merge meanwhile. It is safe on any goroutine.
func (s *Server) reportMergeError(err error) {
	if errors.Is(err, context.Canceled) {
		return
	}
	s.merge.lastError.Store(strings.ToValidUTF8(strings.ReplaceAll(err.Error(), "\n", "; "), "?"))
	switch {
	case errors.Is(err, platform.ErrCorrupt):
		s.reportDamage(err)
	case s.isReplayer():
		s.options.Runtime.Fatal(err)
	case s.options.Logger != nil:
		s.options.Logger.Warn("cannot prepare the files of a merge; trying again", "shard", s.id, "error", err)
	}
}
