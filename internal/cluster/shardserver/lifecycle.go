package shardserver

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
	"github.com/dovetailforge/meridian/internal/storage/store"
)

const (
	// restoreDirectoryName is the subdirectory in which a replica prepares its state from a backup.
	restoreDirectoryName = "restore"
	sealedRetryMs        = 1000
)

// lifecycle is the replicated state that keeps a cluster and its restored copy from both being in use.
type lifecycle struct {
	// isSealed makes the shard refuse actions and sessions for ever.
	isSealed bool
	// isRestored is true from a restore until the first entry, which revokes all sessions.
	isRestored bool
}

// Seal logs the sealing of the shard if this replica leads, unless checkOnly is set. It passes done the
// present state, so the caller repeats it. It is safe on any goroutine.
func (s *Server) Seal(checkOnly bool, done func(*meridianv1.SealShardResponse)) {
	s.post(func() {
		if !checkOnly && !s.lifecycle.isSealed {
			s.intake.addControlInput(inputSeal, 0)
		}
		slots := s.shard.Slots()
		done(&meridianv1.SealShardResponse{Sealed: s.lifecycle.isSealed, FirstSlot: uint32(slots.First), LastSlot: uint32(slots.Last)})
	})
}

// applySealedCommand applies only a command that changes no account. The refusal has a code of an unknown
// outcome, because the command may repeat one that committed before the sealing.
func (s *Server) applySealedCommand(encoded []byte, waiter shard.Waiter) {
	if command.PeekHeader(encoded).Type.IsReadOnly() {
		s.shard.ApplyCommand(encoded, waiter)
	} else if waiter != 0 {
		(*observer)(s).Respond(waiter, &meridianv1.Response{Error: &meridianv1.Error{
			Code: meridianv1.Code_CODE_UNAVAILABLE, Message: "the cluster is sealed and commits no more actions", RetryAfterMs: sealedRetryMs,
		}})
	}
}

// revokeRestoredSessions starts the first entry of a restored shard.
func (s *Server) revokeRestoredSessions() {
	s.lifecycle.isRestored = false
	s.shard.RevokeAllSessions()
	// Until its first checkpoint, a replica may need the backup again.
	s.group.RequestCheckpoint()
}

// Restore gives the replica in directory the state of a backup, at the start of a new log, unless it has
// state already. copyFiles fills the directory that it is given with the synced files of a Backup.
func Restore(fs vfs.FS, directory string, copyFiles func(outputDirectory string) error) error {
	if _, err := fs.Stat(fs.PathJoin(directory, storeDirectoryName)); err == nil {
		return nil
	}
	staging := fs.PathJoin(directory, restoreDirectoryName)
	if err := errors.Join(fs.RemoveAll(staging), fs.RemoveAll(fs.PathJoin(directory, historyDirectoryName))); err != nil {
		return err
	}
	// The history of a shard without records has no file, and so no directory in the backup.
	if err := errors.Join(copyFiles(staging), fs.MkdirAll(fs.PathJoin(staging, historyDirectoryName), 0o700)); err != nil {
		return err
	}
	if err := resetManifest(fs, fs.PathJoin(staging, storeDirectoryName)); err != nil {
		return fmt.Errorf("prepare the restored rows: %w", err)
	}
	parent, err := fs.OpenDir(directory)
	if err != nil {
		return err
	}
	defer parent.Close()
	// The rows go last, because their presence marks the restore as complete.
	for _, name := range []string{historyDirectoryName, storeDirectoryName} {
		if err := errors.Join(fs.Rename(fs.PathJoin(staging, name), fs.PathJoin(directory, name)), parent.Sync()); err != nil {
			return err
		}
	}
	return fs.RemoveAll(staging)
}

// resetManifest detaches a checkpoint from the log and the membership of its former group.
func resetManifest(fs vfs.FS, storeDirectory string) error {
	rows, err := store.Open(store.Options{FS: fs, Directory: storeDirectory})
	if err != nil {
		return err
	}
	previous, err := readManifest(rows)
	if err == nil {
		restored, batch := manifest{historyState: previous.historyState, lifecycle: lifecycle{isRestored: true}}, store.NewBatch()
		batch.Set(manifestKey, restored.encode())
		err = rows.Commit(batch)
	}
	return errors.Join(err, rows.Close())
}
