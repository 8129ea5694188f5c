package shardserver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/ledger/channel"
	"github.com/dovetailforge/meridian/internal/storage/history"
	"github.com/dovetailforge/meridian/internal/storage/store"
)

const (
	// backupDirectoryName is the subdirectory that holds the files of a backup until they are transferred.
	backupDirectoryName = "backup"
	// maxPreparedTime bounds how long a backup that waits for its next step delays the host's checkpoints.
	maxPreparedTime = 20 * time.Second
	// maxPauseTime bounds the pause of the channels. It is well below channel.SilenceThresholdMs.
	maxPauseTime = 200 * time.Millisecond
)

var (
	errBackupInterrupted = errors.New("the backup was interrupted by a change of leader, a split, a merge or a timeout")
	errReplicaStopped    = errors.New("the replica has failed or was closed")
	errNotLeader         = errors.New("this replica does not lead the shard")
)

// Backup is this shard's part of a consistent cut of all shards. Its methods are safe on any goroutine,
// and are called in the order of their declaration. A callback is not called if the replica stops; see BindContext.
//
// The shards influence each other only through channels. Each leader pauses its channels in the task in
// which it begins a checkpoint, and the caller resumes them once all have done so. No checkpoint can then
// hold a message or an acknowledgement that another's has not sent, so the checkpoints together are a state
// that the cluster could have been in, with its undecided transactions. Actions that need one shard go on
// during the pause. The caller verifies the cut from the channels' counts instead of trusting the timing.
type Backup struct {
	server      *Server
	leadership  replica.Leadership
	transmitter *channel.Transmitter
	// holdsCheckpoints defers the host's checkpoints and exports, which then wait in deferred.
	holdsCheckpoints bool
	deferred         []func()
	isCut, isClosed  bool
	// unwritten is the checkpoint of the cut, until the writing of its rows starts.
	unwritten *activeCheckpoint
	// historyState, files and exportError describe the export.
	historyState []byte
	files        ExportedFiles
	exportError  error
}

// ExportedFiles lists the files of a Backup. If the replica is removed, they are truncated and deleted.
type ExportedFiles struct {
	Directory string
	Files     []ExportedFile
}

// ExportedFile is a file of the history or the rows, whose Name is relative to ExportedFiles.Directory.
type ExportedFile struct {
	history.ExportedFile
	SizeBytes int64
}

// IsRowFile reports whether path, as in ExportedFiles, is a file of the rows, of which every shard has some.
func IsRowFile(path string) bool { return strings.HasPrefix(path, storeDirectoryName+"/") }

// BindContext returns a child of ctx that also ends when the replica stops, after which it calls no callback.
func (s *Server) BindContext(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	unregister := context.AfterFunc(s.runContext, func() { cancel(errReplicaStopped) })
	return ctx, func() {
		unregister()
		cancel(nil)
	}
}

// NewBackup returns a backup that the caller closes.
func (s *Server) NewBackup() *Backup { return &Backup{server: s} }

// Prepare calls done once Cut can begin a checkpoint at once.
func (b *Backup) Prepare(done func(error)) {
	s := b.server
	s.post(func() {
		switch {
		case s.leadership == 0:
			done(errNotLeader)
		case s.backup != nil:
			done(errors.New("another backup is in progress"))
		default:
			s.backup, b.leadership, b.transmitter, b.holdsCheckpoints = b, s.leadership, s.transmitter, true
			s.postAfter(maxPreparedTime, b.releaseIfNotCut)
			// After a restore, feed positions are valid up to the lowest clock, and that of an idle shard stands still.
			clock := s.shard.Clock()
			s.proposer.addControlInput(inputAdvanceClock, uint64(clock+1))
			s.pollUntil(func() bool { return s.leadership != b.leadership || s.shard.Clock() > clock && s.isCheckpointIdle() }, func() { done(nil) })
		}
	})
}

// Cut begins the checkpoint and pauses the channels.
func (b *Backup) Cut(done func(*meridianv1.ShardCut, error)) {
	s := b.server
	s.post(func() {
		if !b.holdsCheckpoints || b.isCut || s.leadership != b.leadership || !s.isCheckpointIdle() || s.isHandingOver || s.shard.HasSplit() || s.shard.IsMerging() {
			done(nil, errBackupInterrupted)
			return
		}
		b.isCut = true
		b.transmitter.SetPaused(true)
		s.postAfter(maxPauseTime, b.resumeChannels)
		done(s.describeCut(), nil)
		s.postAfter(maxPreparedTime, b.writeRows)
		b.unwritten = s.cutCheckpoint(s.checkpoints.durable.host, func(error) {
			historyState := s.checkpoints.durable.historyState
			b.historyState = historyState
			s.exportCheckpoint(s.getBackupDirectory(), s.history.ExportForCopying, func(_ replica.Checkpoint, err error) {
				var files ExportedFiles
				if err == nil {
					// The replica cannot be closed, and so not deleted, during this background task.
					files, err = s.listExportedFiles(s.getBackupDirectory(), historyState)
				}
				s.post(func() {
					b.files, b.exportError = files, err
					b.reportDamage(err)
					b.releaseCheckpoints()
				})
			})
		})
	})
}

// Resume resumes the channels. If done gets no error, the checkpoint has every action that the shard
// acknowledged before Cut, and no replica disputes its state.
func (b *Backup) Resume(done func(error)) {
	s := b.server
	s.post(func() {
		b.resumeChannels()
		s.group.ConfirmLeadership(b.leadership, func(confirmed bool) {
			if !confirmed || !b.isCut {
				done(errBackupInterrupted)
				return
			}
			s.confirmState(func(err error) {
				// Only a leader learns of the other replicas' digests.
				if err == nil && s.leadership != b.leadership {
					err = errBackupInterrupted
				}
				done(err)
			})
		})
	})
}

// Export completes the checkpoint, and passes done its files. This is the expensive
// step, and the shards need not take it at the same time.
func (b *Backup) Export(done func(ExportedFiles, error)) {
	s := b.server
	s.post(func() {
		b.writeRows()
		s.pollUntil(b.hasReleased, func() { done(b.files, b.exportError) })
	})
}

// Verify reads the exported files whose Name isSkipped does not accept, and returns platform.ErrCorrupt for a wrong checksum. The replica then passes its
// leadership on and is rebuilt. It blocks, and does not delay the replica's checkpoints or its removal.
func (b *Backup) Verify(isSkipped func(name string) bool) error {
	err := b.server.verifyExportExcept(b.files.Directory, b.historyState, isSkipped)
	b.server.post(func() {
		// Close deletes the files.
		if !b.isClosed {
			b.reportDamage(err)
		}
	})
	return err
}

func (b *Backup) reportDamage(err error) {
	if errors.Is(err, platform.ErrCorrupt) {
		b.server.group.ReportLatentDamage(err)
	}
}

// verifyExport verifies the checksums of the files that exportCheckpoint has put in directory. It blocks.
func (s *Server) verifyExport(directory string, historyState []byte) error {
	return s.verifyExportExcept(directory, historyState, func(string) bool { return false })
}

func (s *Server) verifyExportExcept(directory string, historyState []byte, isSkipped func(name string) bool) error {
	fs := s.options.FS
	if err := s.store.VerifyExportExcept(fs.PathJoin(directory, storeDirectoryName), func(name string) bool { return isSkipped(storeDirectoryName + "/" + name) }); err != nil {
		return err
	}
	historyDirectory := fs.PathJoin(directory, historyDirectoryName)
	if err := history.VerifyFilesExcept(fs, historyState, historyDirectory, func(name string) bool { return isSkipped(historyDirectoryName + "/" + name) }); err != nil {
		return fmt.Errorf("verify export %s: %w", historyDirectory, err)
	}
	return nil
}

func (s *Server) listExportedFiles(directory string, historyState []byte) (ExportedFiles, error) {
	exported, fs := ExportedFiles{Directory: directory}, s.options.FS
	files, err := s.history.DescribeExport(historyState, fs.PathJoin(directory, historyDirectoryName))
	for index := range files {
		files[index].Name = historyDirectoryName + "/" + files[index].Name
	}
	names, storeError := fs.List(fs.PathJoin(directory, storeDirectoryName))
	if err = errors.Join(err, storeError); err != nil {
		return exported, err
	}
	for _, name := range names {
		files = append(files, history.ExportedFile{Name: storeDirectoryName + "/" + name, IsImmutable: store.IsTable(name)})
	}
	slices.SortFunc(files, func(left, right history.ExportedFile) int { return strings.Compare(left.Name, right.Name) })
	for _, file := range files {
		info, err := fs.Stat(fs.PathJoin(directory, file.Name))
		if err != nil {
			return exported, err
		}
		exported.Files = append(exported.Files, ExportedFile{file, info.Size()})
	}
	return exported, nil
}

func (b *Backup) writeRows() {
	if checkpoint := b.unwritten; checkpoint != nil {
		b.unwritten = nil
		b.server.writeCheckpointRows(checkpoint)
	}
}

// Close ends the backup at any step, and deletes its files.
func (b *Backup) Close() {
	s := b.server
	s.post(func() {
		if s.backup != b || b.isClosed {
			return
		}
		b.isClosed = true
		b.resumeChannels()
		b.releaseIfNotCut()
		b.writeRows()
		s.pollUntil(b.hasReleased, func() {
			s.runInBackground(func() {
				// After a failure, the next backup or the next start deletes the files.
				_ = s.options.FS.RemoveAll(s.getBackupDirectory())
				s.post(func() { s.backup = nil })
			})
		})
	})
}

func (b *Backup) resumeChannels() {
	if b.transmitter != nil && b.transmitter == b.server.transmitter {
		b.transmitter.SetPaused(false)
		b.transmitter.Flush()
		b.server.flushOutput()
	}
}

func (b *Backup) hasReleased() bool { return !b.holdsCheckpoints }

func (b *Backup) releaseIfNotCut() {
	if !b.isCut {
		b.releaseCheckpoints()
	}
}

func (b *Backup) releaseCheckpoints() {
	deferred := b.deferred
	b.holdsCheckpoints, b.deferred = false, nil
	for _, task := range deferred {
		task()
	}
}

// deferDuringBackup reports whether a backup holds the checkpoints, and if so runs task afterwards.
func (s *Server) deferDuringBackup(task func()) bool {
	if s.backup == nil || !s.backup.holdsCheckpoints {
		return false
	}
	s.backup.deferred = append(s.backup.deferred, task)
	return true
}

func (s *Server) getBackupDirectory() string {
	return s.options.FS.PathJoin(s.directory, backupDirectoryName)
}

func (s *Server) isCheckpointIdle() bool {
	return s.checkpoints.active == nil && s.checkpoints.exportCount.Load() == 0
}

func (s *Server) postAfter(delay time.Duration, task func()) {
	s.queue.PostAfter(delay, func() { s.runTask(task) })
}

// pollUntil runs task on the apply queue once condition holds.
func (s *Server) pollUntil(condition func() bool, task func()) {
	if condition() {
		task()
	} else {
		s.postAfter(pollInterval, func() { s.pollUntil(condition, task) })
	}
}

// GetLogPosition passes done the shard's state after every entry that had caused a reply or a packet, on any replica,
// before the call. It is safe on any goroutine.
func (s *Server) GetLogPosition(done func(*meridianv1.ShardCut, error)) {
	s.post(func() {
		leadership, startTime := s.leadership, s.getCutTime()
		if leadership == 0 || s.options.Runtime.WallTime() == 0 {
			done(nil, errNotLeader)
			return
		}
		s.group.ConfirmLeadership(leadership, func(confirmed bool) {
			// The successor of a frozen shard may have acknowledged actions.
			if !confirmed || s.leadership != leadership || s.isStopped() || s.shard.IsFrozen() {
				done(nil, errNotLeader)
				return
			}
			cut := s.describeCut()
			cut.Time, cut.Channels = startTime, nil
			done(cut, nil)
		})
	})
}

func (s *Server) describeCut() *meridianv1.ShardCut {
	slots := s.shard.Slots()
	cut := &meridianv1.ShardCut{
		Shard: uint32(s.id), FirstSlot: uint32(slots.First), LastSlot: uint32(slots.Last),
		SlotMapVersion: s.shard.SlotMap().Version, Clock: s.shard.Clock(), Sealed: s.isSealComplete(),
		Index: s.appliedIndex, Time: s.getCutTime(), ClusterVersion: uint32(s.ClusterVersion()),
	}
	for _, counts := range s.shard.Channels().ListCounts() {
		cut.Channels = append(cut.Channels, &meridianv1.ChannelCounts{
			Peer: uint32(counts.Peer), Queued: counts.Queued, Acknowledged: counts.Acknowledged, Received: counts.Received,
		})
	}
	return cut
}
