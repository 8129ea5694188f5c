package shardserver

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/query"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/quotashare"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
	"github.com/dovetailforge/meridian/internal/storage/store"
)

const (
	// restoreDirectoryName is the subdirectory in which a replica prepares its state from a backup.
	restoreDirectoryName = "restore"
	sealedRetryMs        = 1000
	// lineageManifestVersion is the first version of the manifest that has more of lifecycle than its two flags.
	lineageManifestVersion = 3
)

// lifecycle is the replicated state that keeps a cluster and its restored copy from both being in use.
type lifecycle struct {
	// isSealed makes the shard refuse actions and sessions for ever.
	isSealed bool
	// isRestored is true from a restore until the first entry, which revokes all sessions.
	isRestored bool
	// origin is valid while isRestored is true.
	origin RestoreOrigin
	// identifierFloor is the argument of shard.Shard.SetIdentifierFloor.
	identifierFloor uint64
	lineage         query.Lineage
}

// RestoreOrigin is what all shards of one restore have in common.
type RestoreOrigin struct {
	ID uint32
	// IdleTimestamp is the time of the backup's cut. In a first entry of command.EntryVersion3, it stands for the
	// clock of an idle shard in a backup from before lineageManifestVersion, which did not advance the clocks.
	IdleTimestamp int64
}

func (l *lifecycle) appendTo(buffer []byte) []byte {
	buffer = codec.AppendBool(codec.AppendBool(buffer, l.isSealed), l.isRestored)
	buffer = codec.AppendInt(codec.AppendUint(buffer, uint64(l.origin.ID)), l.origin.IdleTimestamp)
	return l.lineage.Append(codec.AppendUint(buffer, l.identifierFloor))
}

func readLifecycle(reader *codec.Reader, manifestVersion uint64) lifecycle {
	l := lifecycle{isSealed: reader.Bool(), isRestored: reader.Bool()}
	if manifestVersion >= lineageManifestVersion {
		l.origin = RestoreOrigin{uint32(reader.Uint()), reader.Int()}
		l.identifierFloor, l.lineage = reader.Uint(), query.ReadLineage(reader)
	}
	return l
}

// Seal logs the sealing of the shard if this replica leads, unless checkOnly is set. It passes done the
// present state, so the caller repeats it. It is safe on any goroutine.
func (s *Server) Seal(checkOnly bool, done func(*meridianv1.SealShardResponse)) {
	s.post(func() {
		if !checkOnly && !s.lifecycle.isSealed {
			s.proposer.addControlInput(inputSeal, 0)
		}
		slots := s.shard.Slots()
		done(&meridianv1.SealShardResponse{Sealed: s.isSealComplete(), FirstSlot: uint32(slots.First), LastSlot: uint32(slots.Last)})
	})
}

// isSealComplete reports whether the shard is sealed and has decided every action that it logged before. A restore
// revokes all sessions, and so aborts an undecided action that this cluster may go on to acknowledge.
func (s *Server) isSealComplete() bool {
	return s.lifecycle.isSealed && !s.shard.HasUndecidedActions()
}

// applySealedCommand applies only a command that changes no account. The refusal has a code of an unknown
// outcome, because the command may repeat one that committed before the sealing.
func (s *Server) applySealedCommand(encoded []byte, waiter shard.Waiter) {
	if commandType := command.PeekHeader(encoded).Type; commandType.IsReadOnly() || !commandType.IsKnown() {
		s.shard.ApplyCommand(encoded, waiter)
	} else if waiter != 0 {
		(*observer)(s).Respond(waiter, &meridianv1.Response{Error: &meridianv1.Error{
			Code: meridianv1.Code_CODE_UNAVAILABLE, Message: "the cluster is sealed and commits no more actions", RetryAfterMs: sealedRetryMs,
		}})
	}
}

// beginRestoredEntry is shard.Shard.BeginEntry for the first entry of a restored shard.
func (s *Server) beginRestoredEntry(entryVersion byte, wallTime int64) {
	if entryVersion >= command.EntryVersion4 {
		// BeginEntry expires orders, which assigns transaction IDs and advances the clock.
		s.recordRestore(wallTime, 0)
	}
	if s.shard.BeginEntry(entryVersion, wallTime); entryVersion == command.EntryVersion3 {
		s.recordRestore(wallTime, s.lifecycle.origin.IdleTimestamp)
	}
	s.lifecycle.isRestored, s.lifecycle.origin = false, RestoreOrigin{}
	s.shard.RevokeAllSessions()
	// Until its first checkpoint, a replica may need the backup again.
	s.group.RequestCheckpoint()
}

// listRestoredQuotaReleases returns, before the first entry of a restored shard, the calls that release the quota shares of the old
// cluster's nodes. They are ordinary commands, which the replicas of every release execute alike. A share whose call fails expires.
func (s *Server) listRestoredQuotaReleases(isLeader bool) (calls []routing.Call) {
	if !isLeader || !s.lifecycle.isRestored {
		return nil
	}
	deadline := s.options.Runtime.MonotonicTime() + quotashare.LeaseDuration
	for _, release := range s.shard.ListQuotaReleases() {
		calls = append(calls, routing.Call{
			Slot: release.Slot, Class: routing.ClassInteractive, Caller: routing.MakeCaller(release.CredentialID),
			Payload: release.Append(nil), Sink: discardingSink{}, Deadline: deadline,
		})
	}
	return calls
}

// recordRestore adds the restore to the lineage, and moves the clock and the counters beyond those of the old cluster.
func (s *Server) recordRestore(wallTime, idleTimestamp int64) {
	state := &s.lifecycle
	restore := query.Restore{ID: max(state.origin.ID, query.MinRestoreID), CutTimestamp: s.shard.GetClosedTimestamp(), LastTimestamp: s.shard.Clock()}
	if s.shard.PendingCount() == 0 {
		restore.CutTimestamp = max(restore.CutTimestamp, idleTimestamp)
	}
	s.shard.AdvanceClock(max(restore.CutTimestamp, wallTime))
	restore.StartTimestamp = s.shard.Clock()
	// Running queries hold the previous slice.
	state.lineage = append(slices.Clip(state.lineage), restore)
	state.identifierFloor = shard.ComputeIdentifierFloor(state.identifierFloor, wallTime)
	s.shard.SetIdentifierFloor(state.identifierFloor)
}

// Restore gives the replica in directory the state of a backup, at the start of a new log, unless it has
// rows already. copyFiles fills the directory that it is given with the synced files of a Backup. If the replica has
// lost the rows of an earlier restore and copyFiles fails, the error wraps platform.ErrCorrupt.
func Restore(fs vfs.FS, directory string, origin RestoreOrigin, copyFiles func(outputDirectory string) error) error {
	storeDirectory, historyDirectory := fs.PathJoin(directory, storeDirectoryName), fs.PathJoin(directory, historyDirectoryName)
	if hasRows, err := store.HasRows(fs, storeDirectory); hasRows || err != nil {
		return err
	}
	staging := fs.PathJoin(directory, restoreDirectoryName)
	if err := fs.RemoveAll(staging); err != nil {
		return err
	}
	if err := copyFiles(staging); err != nil {
		if _, historyError := fs.Stat(historyDirectory); historyError == nil {
			return fmt.Errorf("the restored rows in %s are missing: %w: %w", storeDirectory, platform.ErrCorrupt, err)
		}
		return fmt.Errorf("%w: %w", replica.ErrInitialStateUnavailable, err)
	}
	// The history of a shard without records has no file, and so no directory in the backup.
	if err := errors.Join(fs.MkdirAll(fs.PathJoin(staging, historyDirectoryName), 0o700), fs.RemoveAll(storeDirectory), fs.RemoveAll(historyDirectory)); err != nil {
		return err
	}
	if err := resetManifest(fs, fs.PathJoin(staging, storeDirectoryName), origin); err != nil {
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
func resetManifest(fs vfs.FS, storeDirectory string, origin RestoreOrigin) error {
	rows, err := store.Open(store.Options{FS: fs, Directory: storeDirectory})
	if err != nil {
		return err
	}
	previous, err := readManifest(rows)
	if err == nil {
		if previous.version >= lineageManifestVersion {
			origin.IdleTimestamp = 0
		}
		restored, batch := manifest{historyState: previous.historyState, lifecycle: previous.lifecycle}, store.NewBatch()
		restored.version, restored.entryVersion = previous.version, previous.entryVersion
		restored.lifecycle.isSealed, restored.lifecycle.isRestored, restored.lifecycle.origin = false, true, origin
		batch.Set(manifestKey, restored.encode())
		err = rows.Commit(batch)
	}
	return errors.Join(err, rows.Close())
}
